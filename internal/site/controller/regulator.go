package controller

import (
	"cmp"
	"math"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

const (
	// CommandTimeout is the longest time for which a battery discharges without its controller.
	// It lets one tick be missed.
	CommandTimeout = 2 * lease.ReportInterval
	// maxRechargeTimeout is the longest timeout of a recharge toward the floor.
	maxRechargeTimeout = 5 * time.Minute

	// guardBandDivisor is the ratio of capacity to guard band, without the measurement error.
	guardBandDivisor = 4000
	// levelTolerance is the distance from the rest level, or from full, within which the charge has reached it.
	levelTolerance units.WattHours = 1

	// holdMarginDelay is the time without a floor from which a site stores the self-discharge of its next downtime.
	holdMarginDelay = lease.Duration

	maxConstraintCount = 15
)

// goal is the input of one regulator step.
type goal struct {
	// floor is the total floor. It is unknown, and the regulator holds its charge, unless hasFloor (S3).
	hasFloor bool
	floor    units.WattHours
	// floors and appliedAt are those of the newest envelope. An island releases a part of floors.
	floors    lease.Floors
	appliedAt units.Instant
	// isTransition is true if floor is not yet applied. It then limits discharge, but starts no recharge.
	isTransition bool
	// isStop overrides every other field: the site is, or may be, out of service (S5).
	isStop bool
	// isStopInDoubt exempts an inherited recharge from isStop, because it shows that the previous boot had no stop.
	isStopInDoubt bool
	// isOperatorStop overrides the setpoint, the meter limits and a recharge to a pending floor (G3).
	isOperatorStop bool
	// setpoint and power apply before leaseEnd.
	setpoint units.Watts
	power    lease.PowerRange
	leaseEnd units.Instant
	// offlinePower, unless zero, is the offline setpoint from leaseEnd until offlineEnd.
	offlinePower units.Watts
	offlineEnd   units.Instant
	// fallbackPower applies from leaseEnd.
	fallbackPower lease.PowerRange
	meter         lease.MeterLimits
	// allowance, unless nil, overrides all of those. Its leased range ends at allowanceEnd (G2).
	allowance    *lease.Allowance
	allowanceEnd units.Instant
}

// getMaxTimeout returns the longest timeout of a command. Only a recharge that does not depend on the load
// may exceed CommandTimeout: the charge can fall at any time, and a stopped controller would not notice.
func (g goal) getMaxTimeout(now units.Instant, isForced bool) time.Duration {
	switch {
	case isForced && g.meter == (lease.MeterLimits{}) && g.allowance == nil:
		return maxRechargeTimeout
	case !isForced && now < g.leaseEnd:
		return min(CommandTimeout, g.leaseEnd.Sub(now))
	}
	return CommandTimeout
}

// regulator turns goals into commands that are safe for their whole timeout (S2).
//
// Discharge ends, and recharge ends, at the rest level: two guard bands above the floor.
type regulator struct {
	*measurements
	device    device.Device
	tracker   powerTracker
	island    island
	guardBand units.WattHours
	// deadband is the distance from the rest level, or from full, within which no command toward it starts.
	deadband units.WattHours
	// rechargeDeficit is the distance below the rest level from which a recharge starts. It exceeds the overshoot of a
	// discharge, and is otherwise small, because a released share lacks it.
	rechargeDeficit units.WattHours
	// isDrained is true from the time at which the charge reaches restLevel, while a rise may be an error of its
	// measurement. No discharge starts then, because it would alternate with a recharge.
	isDrained bool
	// holdLevel is the charge to keep while the floor is unknown.
	holdLevel units.WattHours
	// holdMargin is added to holdLevel from holdMarginAt on, and is zero while the floor is known.
	holdMargin   units.WattHours
	holdMarginAt units.Instant
	// rechargePower is the magnitude of the forced charge, or zero.
	rechargePower units.Watts
	// refillLevel is the charge before a discharge in fallback that is not yet replaced, or zero.
	refillLevel units.WattHours

	// command is the newest command. It is zero after a failed write.
	command device.Command
	// expectedPower is command.Power without the tracker's trim.
	expectedPower units.Watts
	// isExtendable is true if only the higher power of the previous command has limited the timeout of command.
	isExtendable bool
	// refusedSince is the start of the present run of failed writes, or zero.
	refusedSince units.Instant
	// hasInheritedRecharge is true while the regulator lets the previous boot's command run to its timeout (E7).
	hasInheritedRecharge bool
	// dischargePower and dischargeEnd bound all commands that may still be in effect.
	dischargePower units.Watts
	dischargeEnd   units.Instant
	// chargePower, which is negative or zero, and chargeEnd are the same bounds for charging.
	chargePower units.Watts
	chargeEnd   units.Instant
	// localPower is the measured power of a device under local control, or zero.
	localPower units.Watts
	// hasSample is false if the newest read of the device failed.
	hasSample bool
	// restSince is the start of the present rest under a stop, or zero.
	restSince units.Instant
	// startMeasuredAt is the time from which every sample is newer than the battery's last start or reversal.
	startMeasuredAt units.Instant
	// riseAt is the time at which the newest commanded rise of the power starts. It is zero without a StartDelay.
	riseAt units.Instant
	// stopLevel is the result of updateStopLevel, or zero.
	stopLevel units.WattHours
	// chargesWithinAllowance is true if command charges the battery without the exemption for self-discharge.
	chargesWithinAllowance bool
	recentCommands         recentCommands

	// restLevel, held, available and limit are the results of the newest step for wire.Status.
	restLevel units.WattHours
	held      units.WattHours
	available lease.PowerRange
	limit     wire.Limit
}

func newRegulator(battery device.Device, bootID lease.BootID, now units.Instant) *regulator {
	nameplate := battery.GetNameplate()
	measured := newMeasurements(nameplate, bootID)
	// On a slow clock a command lasts up to 1% longer than computed. That is the larger term above about 20C.
	driftEnergy := measured.computeDrain(nameplate.RatedPower, CommandTimeout/100)
	margin := max(nameplate.Capacity/guardBandDivisor, driftEnergy)
	guardBand, deadband := margin+nameplate.MeasurementError, (margin+levelTolerance)/4
	recent := recentCommands{maxAge: nameplate.ResponseDelay + nameplate.PowerUpdateInterval}
	recent.addCommand(-nameplate.RatedPower, now)
	return &regulator{
		measurements:    measured,
		device:          battery,
		tracker:         newPowerTracker(nameplate),
		guardBand:       guardBand,
		deadband:        deadband,
		rechargeDeficit: guardBand - nameplate.SystematicError - deadband,
		holdMarginAt:    now.Add(holdMarginDelay),
		// The last command of the previous boot is unknown.
		dischargePower:       nameplate.RatedPower,
		dischargeEnd:         now.Add(CommandTimeout),
		hasInheritedRecharge: true,
		recentCommands:       recent,
	}
}

// runStep samples the device and commands it. An unchanged command is written only if mustRewrite.
func (r *regulator) runStep(now Time, target goal, mustRewrite bool) {
	previousPower := r.power
	r.sampleDevice(now)
	// Only a charge at about rated power can be the previous boot's recharge toward a floor that this boot does not
	// know.
	r.hasInheritedRecharge = r.hasInheritedRecharge && !target.hasFloor && (!target.isStop || target.isStopInDoubt) &&
		!target.isOperatorStop && r.power < -r.nameplate.RatedPower*9/10
	if r.hasInheritedRecharge {
		// The battery has charged throughout the downtime, so no self-discharge is left to replace.
		r.holdLevel, r.holdMarginAt = max(r.holdLevel, r.getCharge()), math.MaxInt64
		r.chargePower, r.chargeEnd = r.power, now.Instant.Add(maxRechargeTimeout)
	}
	target.floor = r.island.releaseFloors(now.Instant, target)
	restLevel := r.updateRestLevel(target)
	r.updateDrained(restLevel)
	r.restLevel = restLevel
	if !target.isTransition {
		r.updateRecharge(target) // A restLevel above capacity keeps the battery full.
	}
	r.updateStopLevel(target)
	r.recordRunningCommands(now.Instant)
	r.correctExcess(now.Instant, target, previousPower)
	r.recentCommands.removeExpired(now.Instant) // The previous sample may not have shown the newest measurement.
	command, expectedPower := r.planCommand(now.Instant, target)
	r.updateHeld(command, target)
	r.isExtendable = false
	if !r.hasInheritedRecharge && (mustRewrite || !r.isCommandReusable(command) || expectedPower != r.expectedPower) {
		r.writeCommand(command, expectedPower)
		r.isExtendable = r.command.Power > 0 && command.Timeout <
			min(r.computeTimeout(now.Instant, command.Power, false), target.getMaxTimeout(now.Instant, false))
	}
	r.recordAllowanceUse(now.Instant, target)
	r.updateRest(now.Instant, target.isStop)
}

// planCommand returns the next command, and the power that the device should deliver under it.
func (r *regulator) planCommand(now units.Instant, target goal) (device.Command, units.Watts) {
	power, isForced := r.selectPower(now, target)
	if target.isStop { // It has no MinimumReserve, because a device may charge by itself toward a higher one.
		return device.Command{IssuedAt: now, Timeout: CommandTimeout, IsStop: true}, 0
	}
	if !isForced && !target.isOperatorStop {
		power, target.leaseEnd = r.continueOffline(now, power, target)
	}
	command := device.Command{IssuedAt: now, IsBackup: r.island.isActive()}
	if target.hasFloor {
		command.MinimumReserve, command.AllowsHigherReserve = r.selectMinimumReserve(now, target), target.floor == 0
	}
	safeRange, _ := solveConstraints(r.appendBatteryLimits(make([]constraint, 0, maxConstraintCount), now), 0)
	if target.isOperatorStop &&
		!command.IsBackup { // It permits no trim, no probe, and no test without a need for power.
		command.Power, command.IsStop = safeRange.Clamp(power), r.getOperatorStopPower() == 0
	} else {
		command.Power = safeRange.Clamp(
			cmp.Or(r.tracker.computeCommand(now, power), r.selectRecoveryProbe(now, target)),
		)
	}
	if command.IsBackup {
		command.Power, target.leaseEnd = safeRange.Max, 0 // Backup needs no lease.
	}
	if command.Power != 0 {
		command.Timeout = min(r.computeTimeout(now, command.Power, isForced), target.getMaxTimeout(now, isForced))
	}
	if power < 0 && power == -r.getRechargePower(now, target) {
		// A setpoint that equals the recharge power does not end the recharge with the lease.
		rechargeTimeout := min(r.computeTimeout(now, command.Power, true), target.getMaxTimeout(now, true))
		command.Timeout = max(command.Timeout, rechargeTimeout)
	}
	if target.allowance != nil && !command.IsBackup {
		r.applyAllowance(&command, target)
	}
	if command.Power == 0 || command.Timeout < r.nameplate.MinTimeout {
		command.Power, command.Timeout, power = 0, CommandTimeout, 0
	}
	return command, power
}

func (r *regulator) updateRestLevel(target goal) units.WattHours {
	r.holdMargin = 0
	if target.hasFloor {
		return target.floor + 2*r.guardBand
	}
	if r.holdLevel == 0 {
		r.holdLevel = r.getCharge()
	}
	if r.sampledAt.Instant >= r.holdMarginAt {
		r.holdMargin = r.nameplate.Capacity / guardBandDivisor // The last downtime may have used that much.
	}
	// This puts the recharge threshold at holdLevel, so repeated restarts cannot lower the charge in steps.
	return r.holdLevel + r.holdMargin + r.getHoldDeficit()
}

// getHoldDeficit is rechargeDeficit while the floor is unknown.
func (r *regulator) getHoldDeficit() units.WattHours { return r.guardBand - r.guardBand/4 }

// updateDrained precedes the assignment of restLevel. A lower one, or a charge for a setpoint, frees real energy.
func (r *regulator) updateDrained(restLevel units.WattHours) {
	excess, maxRise := r.getCharge()-restLevel, 2*(r.nameplate.MeasurementError-levelTolerance)
	hasGained := restLevel < r.restLevel || r.command.Power < 0 && r.rechargePower == 0 || excess > maxRise
	r.isDrained = r.isChargeValid() && excess <= 0 || r.isDrained && !hasGained
}

// getDischargeLevel returns wire.Status.RestLevel.
func (r *regulator) getDischargeLevel() units.WattHours {
	if r.isDrained {
		return max(r.restLevel, r.getCharge())
	}
	return r.restLevel
}

// updateRecharge starts a slow recharge above the guard band, and a fast one inside it (E7).
func (r *regulator) updateRecharge(target goal) {
	startDeficit, endDeficit := r.rechargeDeficit, levelTolerance
	if !target.hasFloor { // No share is released then, so the recharge ends as soon as holdLevel is measured again.
		startDeficit, endDeficit = r.getHoldDeficit(), r.nameplate.MeasurementError
	}
	switch deficit := r.restLevel - r.getCharge(); {
	case !r.isChargeValid():
	case deficit > r.guardBand+r.holdMargin:
		r.rechargePower = r.nameplate.RatedPower
	case deficit > startDeficit && !target.hasFloor:
		// The center has no statement from a site that restarted without contact, so this power would miss its order.
		r.rechargePower = max(r.rechargePower, r.nameplate.RatedPower/minRechargeDivisor, 1)
	case deficit > startDeficit:
		r.rechargePower = max(r.rechargePower, r.nameplate.RatedPower/lease.MaintenanceDivisor)
	case deficit <= endDeficit,
		// A running recharge continues to the rest level, as the site has stated.
		deficit <= r.deadband && r.getCommandedPower(r.sampledAt.Instant) >= 0:
		r.rechargePower = 0
	}
	if r.rechargePower == 0 && r.isChargeValid() && !r.island.isActive() {
		r.island.isRefilling = false
	}
}

// appendBatteryLimits appends the constraints that also bind a trimmed command.
func (r *regulator) appendBatteryLimits(constraints []constraint, now units.Instant) []constraint {
	if !r.isChargeValid() {
		constraints = append(constraints, constraint{name: wire.LimitUnknownCharge})
	}
	if r.getFaults()&wire.FaultsWithoutPower != 0 {
		constraints = append(constraints, constraint{name: wire.LimitDevice})
	}
	rated, running := r.nameplate.RatedPower, r.getCommandedPower(now)
	return append(constraints,
		constraint{wire.LimitPower, lease.PowerRange{Min: -rated, Max: rated}},
		constraint{wire.LimitDevice, r.powerLimits},
		requireAtLeast(wire.LimitFull, -r.computePowerLimit(r.nameplate.Capacity-r.getCharge(), -running)),
		requireAtMost(wire.LimitFloor, r.computePowerLimit(r.getCharge()-r.getDischargeLevel(), running)),
	)
}

// selectPower returns the power that the grid should see. isForced is true if recharge overrides the setpoint.
func (r *regulator) selectPower(now units.Instant, target goal) (power units.Watts, isForced bool) {
	if target.isStop { // The status of a known stop has the limit of getStopLimit.
		r.available, r.limit, r.refillLevel = lease.PowerRange{}, wire.LimitNoLease, 0
		r.loadEstimator.response.trial.cancelOutside(r.available)
		return 0, false
	}
	if r.island.isActive() {
		r.available, r.limit = lease.PowerRange{}, wire.LimitIsland
		return 0, false
	}
	constraints := r.appendBatteryLimits(make([]constraint, 0, maxConstraintCount), now)
	if target.isOperatorStop {
		allowed, _ := solveConstraints(constraints, 0)
		power = allowed.Clamp(r.getOperatorStopPower())
		r.available, r.limit, r.refillLevel = lease.PowerRange{Min: power, Max: power}, wire.LimitOperatorStop, 0
		r.loadEstimator.response.trial.cancelOutside(r.available)
		return power, false
	}
	if target.allowance != nil {
		constraints = append(constraints, constraint{wire.LimitAllowance, r.getDeliverableAllowance(now, target)})
	}
	constraints = append(constraints, constraint{wire.LimitDevice, r.getDeliverable()})
	if r.rechargePower > 0 {
		minRecharge := max(r.nameplate.RatedPower/minRechargeDivisor, 1)
		if r.island.defersRefill(now, target) {
			// The charge that the island left is the active floor (P1), so self-discharge is still replaced.
			minRecharge = r.getSelfDischargePower()
		}
		constraints = append(constraints, requireAtMost(wire.LimitRecharge, -minRecharge))
	}
	if trial := &r.loadEstimator.response.trial; trial.isRunning() {
		allowed, _ := solveConstraints(constraints, 0)
		trial.cancelOutside(allowed)
	}
	rechargePower := r.getRechargePower(now, target)
	if r.meterLostSince != 0 {
		constraints = append(constraints, limitWithoutMeter(target.meter))
		target.meter = lease.MeterLimits{}
	}
	constraints = appendConnectionLimits(constraints, target.meter, r.loadEstimator.getRange())
	if r.rechargePower > 0 {
		constraints = append(constraints, requireAtMost(wire.LimitRecharge, -rechargePower))
	}
	if now >= target.leaseEnd {
		return r.selectFallbackPower(now, constraints, target)
	}
	r.refillLevel = 0
	constraints = append(constraints, constraint{wire.LimitPower, target.power})
	constraints = appendImportLimit(constraints, wire.LimitDemand, target.meter.Demand, r.loadEstimator.getRange())
	r.available, r.limit = solveConstraints(constraints, target.setpoint)
	power = r.loadEstimator.addProbe(now, r.available.Clamp(target.setpoint), r.available, target.meter)
	// Only the recharge may exceed a meter limit, so a setpoint of the same power does not continue the command.
	exceedsMeterLimit := r.rechargePower > 0 &&
		power < min(computeMeterRange(target.meter, r.loadEstimator.getRange()).Min, 0)
	return power, r.limit == wire.LimitRecharge || exceedsMeterLimit
}

// computePowerLimit returns the largest power toward a level that is distance away. A higher power
// must be sustainable for CommandTimeout. The running power may continue up to the level, so the
// power falls there in one step and does not taper.
func (r *regulator) computePowerLimit(distance units.WattHours, running units.Watts) units.Watts {
	switch {
	case distance <= levelTolerance:
		return 0
	case distance <= r.deadband:
		return max(running, 0)
	}
	return max(running, units.Watts(float64(distance.Over(CommandTimeout))*r.nameplate.Efficiency))
}

// computeTimeout returns the longest time for which a nonzero power does not pass its level by more than the
// varying part of the measurement error. A coarse or old measurement then does not shorten the last commands.
func (r *regulator) computeTimeout(now units.Instant, power units.Watts, isForced bool) time.Duration {
	varyingError := r.nameplate.MeasurementError - r.nameplate.SystematicError - levelTolerance
	charge, restLevel := r.getCharge()+units.WattHours(getSign(power))*varyingError, r.restLevel
	switch {
	case isForced:
		return computeTransferTime(min(restLevel, r.nameplate.Capacity)-charge, float64(-power)*r.nameplate.Efficiency)
	case power < 0:
		return computeTransferTime(r.nameplate.Capacity-charge, float64(-power)*r.nameplate.Efficiency)
	}
	remaining, drain := max(r.dischargeEnd.Sub(now), 0), float64(power)/r.nameplate.Efficiency
	excess := r.computeDrain(max(r.dischargePower-power, 0), remaining)
	// See computeOutstanding. During remaining, a lower power adds nothing to what the previous command may take.
	return min(
		computeTransferTime(charge-restLevel, drain),
		max(computeTransferTime(charge-restLevel-excess, drain), remaining),
	)
}

// computeOutstanding bounds the charge that can leave the battery after the newest sample. A pause before
// the write lets the previous command run for any part of its remaining time, so the bound integrates the
// higher of the two powers.
func (r *regulator) computeOutstanding(next device.Command) units.WattHours {
	power, remaining := max(next.Power, 0), max(r.dischargeEnd.Sub(next.IssuedAt), 0)
	overlap := min(remaining, next.Timeout)
	return r.computeDrain(max(power, r.dischargePower), overlap) +
		r.computeDrain(power, next.Timeout-overlap) + r.computeDrain(r.dischargePower, remaining-overlap)
}

// computeTransferTime returns energy/watts, limited to the range 0 to maxRechargeTimeout.
func computeTransferTime(energy units.WattHours, watts float64) time.Duration {
	return time.Duration(min(max(float64(energy)/watts*float64(time.Hour), 0), float64(maxRechargeTimeout)))
}

func (r *regulator) addDischargeBound(command device.Command) {
	if command.IssuedAt >= r.dischargeEnd {
		r.dischargePower = 0
	}
	if command.Power > 0 {
		r.dischargePower, r.dischargeEnd = max(r.dischargePower, command.Power), max(r.dischargeEnd, command.GetEnd())
	}
}

// updateHeld computes the acknowledgement of E1. A transient invalid charge cannot raise it.
func (r *regulator) updateHeld(command device.Command, target goal) {
	switch {
	case !r.canDeliverReserve(command.IssuedAt, target.meter):
		r.held = 0
	case r.isChargeValid():
		r.held = max(r.getCharge()-r.guardBand-r.computeOutstanding(command), 0)
	case command.IssuedAt.Sub(r.chargeInvalidSince) >= confirmationTime:
		r.held = 0
	}
	if target.hasFloor {
		r.held = min(r.held, target.floor)
	}
}

// isCommandReusable reports whether the present command can stand in for next until the next tick.
func (r *regulator) isCommandReusable(next device.Command) bool {
	isRecent := next.IssuedAt.Sub(r.command.IssuedAt) < lease.ReportInterval
	hasSameLimit := next.GetEnd() == r.command.GetEnd() ||
		next.Timeout == r.command.Timeout && next.Timeout >= CommandTimeout
	return isRecent && hasSameLimit && next.Power == r.command.Power && next.IsStop == r.command.IsStop &&
		next.MinimumReserve == r.command.MinimumReserve
}

func (r *regulator) writeCommand(command device.Command, expectedPower units.Watts) {
	previous := r.getCommandedPower(command.IssuedAt)
	isChange := command.Power != previous || command.IsBackup != r.command.IsBackup
	r.recordStart(command)
	err := r.device.WriteCommand(command)
	r.tracker.recordCommand(command)
	r.refusedSince = updateRunStart(r.refusedSince, command.IssuedAt, err != nil)
	if err != nil {
		r.command, r.expectedPower, r.available = device.Command{}, 0, lease.PowerRange{}
	} else {
		r.command, r.expectedPower, r.dischargePower, r.dischargeEnd = command, expectedPower, 0, 0
		r.chargePower, r.chargeEnd = 0, 0
	}
	if command.Power < 0 {
		r.chargePower, r.chargeEnd = min(r.chargePower, command.Power), max(r.chargeEnd, command.GetEnd())
	}
	r.addDischargeBound(command)
	if err == nil && isChange {
		r.recordRise(previous)
		r.followCommand()
	}
}

func (r *regulator) getCommandedPower(now units.Instant) units.Watts {
	if now >= r.command.GetEnd() {
		return 0
	}
	return r.command.Power
}
