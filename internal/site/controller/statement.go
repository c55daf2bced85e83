package controller

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// maxProjectionStepCount covers every change of a timetable, and a level that is reached after each.
	maxProjectionStepCount = 2 * (2*lease.MaxChangeCount + len(lease.Toggles{}) + 2)
	// minRechargeCheckInterval limits the statuses of a battery whose reported charge lags.
	minRechargeCheckInterval = 200 * time.Millisecond
	// tickTolerance is the amount by which timers can stretch a few report intervals.
	tickTolerance = units.Instant(50 * time.Millisecond)
	// projectionHorizon exceeds the time in which a battery charges or empties at a relevant power.
	projectionHorizon = 24 * time.Hour
)

// createStatement returns the battery's power from the newest step on, if the site hears nothing more (D3).
func (c *controller) createStatement() wire.Statement {
	r, target := c.regulator, c.getLeaseGoal(c.regulator.sampledAt.Instant)
	now := r.sampledAt.Instant
	if r.hasUnobservedRecharge(now, r.deviceFaults) {
		statement := wire.Statement{Power: lease.Timetable{Initial: r.power}, CommandTimeout: r.chargeEnd.Sub(now)}
		statement.Power.SetPowerFrom(statement.CommandTimeout.Round(time.Millisecond), 0)
		return statement
	}
	if c.mode == wire.ModeLeased {
		target.leaseEnd = min(c.grantedEnd, c.reportedEnd)
		target.allowanceEnd = min(c.allowanceEnd, target.leaseEnd)
	}
	statement := wire.Statement{
		Power:          r.projectPower(target, &c.timetable, &c.offline),
		IsInDoubt:      c.timetable.awaitsConfirmation(now),
		CommandTimeout: max(r.command.GetEnd().Sub(now), 0),
	}
	if r.deviceFaults&wire.FaultUnreachable != 0 { // The failed writes have ended no earlier command.
		statement.CommandTimeout = max(statement.CommandTimeout, r.chargeEnd.Sub(now), r.dischargeEnd.Sub(now))
	}
	if statement.IsInDoubt {
		confirmed := c.timetable
		confirmed.confirmVersion(now, c.envelope.Version)
		statement.PowerAfterLapse = statement.Power
		statement.Power = r.projectPower(target, &confirmed, &c.offline)
	}
	return statement
}

// keepsStatement reports whether envelope would change neither the running command nor what the site has stated.
func (c *controller) keepsStatement(envelope *lease.Envelope) bool {
	return c.mode == wire.ModeLeased && c.timetable.lapseAt == 0 && c.reportedEnd <= c.grantedEnd+tickTolerance &&
		c.leaseEnd.Sub(c.reports[len(c.reports)-1].sentAt) > 2*CommandTimeout && envelope.IsRenewalOf(&c.envelope)
}

// projectPower runs a copy of the regulator from its newest sample, at a constant load, from each change of
// follower, of offline or of the binding level to the next. The origin of the result is that sample.
func (r *regulator) projectPower(
	target goal, follower *timetableFollower, offline *offlineFollower,
) (result lease.Timetable) {
	if r.refusedSince != 0 && !r.island.isActive() || r.hasInheritedRecharge {
		result.Initial = r.power // The running command is unknown, and no command lasts longer than this.
		result.SetPowerFrom(
			target.getMaxTimeout(r.sampledAt.Instant, r.hasInheritedRecharge).Round(time.Millisecond),
			0,
		)
		return result
	}
	projected, measured := *r, *r.measurements
	projected.measurements = &measured
	start, offset := r.sampledAt.Instant, time.Duration(0)
	setpoints, demands := follower.getSetpoints(start), follower.getDemands(start)
	for range maxProjectionStepCount {
		now := start.Add(offset)
		target.setpoint = setpoints.GetPower(offset)
		target.meter.Demand = lease.NewMeterLimit(demands.GetPower(offset))
		projected.updateRecharge(target)
		present := offline.replaceFallback(now, target)
		power, _ := projected.selectPower(now, present)
		result.SetPowerFrom(offset.Round(time.Millisecond), power)

		next, isLeased := min(setpoints.GetNextChange(offset), demands.GetNextChange(offset)), now < target.leaseEnd
		if isLeased {
			next = min(next, target.leaseEnd.Sub(start))
		} else {
			next = min(next, offset+offline.getNextChange(now))
		}
		if target.allowance != nil && now < target.allowanceEnd {
			next = min(next, target.allowanceEnd.Sub(start))
		}
		level := r.nameplate.Capacity
		if power > 0 || projected.rechargePower > 0 {
			level = min(level, r.restLevel)
		} else if now >= present.leaseEnd && projected.refillLevel != 0 {
			level = projected.refillLevel
		}
		offset += projected.transferCharge(power, level, next-offset)
		if offset >= projectionHorizon {
			break
		}
		if start.Add(offset) == target.leaseEnd {
			power = 0 // No setpoint command outlasts the lease.
		}
		projected.command.Power, projected.command.IssuedAt = power, start.Add(offset)
	}
	return result
}

// transferCharge changes the charge as power does, up to level or for maxDuration, and returns the time that it took.
func (m *measurements) transferCharge(
	power units.Watts,
	level units.WattHours,
	maxDuration time.Duration,
) time.Duration {
	if power == 0 {
		return maxDuration
	}
	gainPerHour := -float64(power) * m.nameplate.Efficiency
	if power > 0 {
		gainPerHour = -float64(power) / m.nameplate.Efficiency
	}
	charge := &m.charge.accepted.value
	hoursToLevel := max(float64(level-*charge)/gainPerHour, 0)
	if hoursToLevel > maxDuration.Hours() {
		*charge += units.WattHours(gainPerHour * maxDuration.Hours())
		return maxDuration
	}
	*charge = level
	return time.Duration(hoursToLevel * float64(time.Hour))
}

// getRechargeDuration returns the time from the newest step to the end of a running recharge, or lease.Never.
// A setpoint may continue the same command beyond it, and the center must still hear that the site is free again.
func (r *regulator) getRechargeDuration() time.Duration {
	deficit := r.restLevel - r.getCharge()
	if r.rechargePower == 0 || r.power >= 0 || deficit <= 0 {
		return lease.Never
	}
	return max(computeTransferTime(deficit, float64(-r.power)*r.nameplate.Efficiency), minRechargeCheckInterval)
}
