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

// settlingInterval is the period of steps, and so of statuses, while the device's power or self-test settles.
const settlingInterval = 500 * time.Millisecond

// maxLocalDuration is the time for which the power of a device under local control counts without a newer status.
const maxLocalDuration = 5 * time.Minute

// sampleDevice reads the device, and compares its power with the command in effect.
func (r *regulator) sampleDevice(now Time) {
	// After a longer gap, a device whose timer rounds down may have stopped before the end of its command.
	isCommandKnown := now.Instant.Sub(r.sampledAt.Instant) <= lease.ReportInterval+samplingDelay &&
		r.refusedSince == 0 && !r.hasInheritedRecharge && !r.command.IsBackup
	sample, err := r.device.ReadSample()
	r.hasSample = err == nil
	if err != nil {
		sample = device.Sample{Faults: sample.Faults}
		if r.isResponsePending() && r.rechargePower > 0 && r.getExpectedPower(now.Instant) < 0 {
			r.power = r.expectedPower // The device has accepted a recharge that its samples have yet to show.
		}
		if r.hasUnobservedRecharge(now.Instant, sample.Faults) {
			sample.Power = max(r.power, r.chargePower)
		}
	} else {
		r.island.addSample(now.Instant, sample.IsIslanded)
	}
	r.addSample(now, sample, r.getCommandedRange())
	r.updateLocalPower()
	sample.Power = r.power
	approachedPower := sample.Power
	if r.tracker.isSettling || err != nil || !r.hasPower() {
		approachedPower = r.expectedPower // The meter can show a new power before the inverter does.
	}
	r.addLoad(now.Instant, sample, approachedPower)
	isComparable := isCommandKnown && err == nil && r.hasPower()
	if isComparable && !sample.IsIslanded && sample.Faults&wire.FaultsWithoutReserve == 0 {
		r.tracker.addSample(now.Instant, r.power, r.getExpectedPower(now.Instant), sample.IsStarting)
	} else {
		r.tracker.resetDeviation()
		r.tracker.recordUncommandedPower(now.Instant, r.power)
	}
	if sample.IsIslanded { // A later sample may be the first that shows the supply of the building.
		r.tracker.recordUncommandedPower(now.Instant, r.nameplate.RatedPower)
	}
}

// updateLocalPower ignores a change within the noise of a measurement, because each one moves other sites' setpoints.
func (r *regulator) updateLocalPower() {
	rated := r.nameplate.RatedPower
	switch {
	case r.deviceFaults&wire.FaultLocalControl == 0 || !r.hasPower() || lease.IsAtRest(r.power, rated):
		r.localPower = 0
	case (r.power - r.localPower).Abs() > r.tracker.getTolerance(r.power):
		r.localPower = min(max(r.power, -rated), rated)
	}
}

// isResponsePending reports whether the newest sample precedes the device's full response to the last change of the
// command.
func (r *regulator) isResponsePending() bool {
	isStarting := r.tracker.wasStarting && r.power >= -r.tracker.getTolerance(0)
	return r.tracker.isSettling &&
		(isStarting || r.sampledAt.Instant.Sub(r.tracker.changedAt) <= r.nameplate.ResponseDelay)
}

// hasUnobservedRecharge reports whether a device with faults is unreachable, and continues a recharge at now. It is
// taken to keep its last measured power until chargeEnd, so that the other sites make up for that power (D3).
func (r *regulator) hasUnobservedRecharge(now units.Instant, faults wire.Faults) bool {
	return faults&wire.FaultUnreachable != 0 && now < r.chargeEnd && r.rechargePower > 0 && r.power < 0 &&
		!r.hasInheritedRecharge && !r.island.isActive()
}

// getCommandedRange bounds the commands that may have run since the previous sample. An unreachable device continues
// its last command until the timeout, and its backup without one.
func (r *regulator) getCommandedRange() lease.PowerRange {
	powers := createPointRange(r.command.Power)
	if r.deviceFaults&wire.FaultUnreachable == 0 {
		return powers
	}
	if r.sampledAt.Instant < r.chargeEnd {
		powers = extendRange(powers, r.chargePower)
	}
	if r.island.isActive() {
		powers.Max = r.nameplate.RatedPower
	} else if r.sampledAt.Instant < r.dischargeEnd {
		powers = extendRange(powers, r.dischargePower)
	}
	return powers
}

// selectRecoveryProbe returns the command that tests a direction in which the device has delivered nothing, or zero.
// The site offers no power in that direction, so no setpoint could show a recovery.
func (r *regulator) selectRecoveryProbe(now units.Instant, target goal) units.Watts {
	allowed := lease.PowerRange{Min: -r.getRechargePower(now, target)}
	if now < target.leaseEnd && r.rechargePower == 0 {
		allowed = target.power
	}
	probes := r.tracker.getRecoveryProbes(now)
	probe := allowed.Clamp(cmp.Or(probes.Max, probes.Min))
	if probe == 0 || target.setpoint < 0 {
		probe = allowed.Clamp(probes.Min)
	}
	if r.meterLostSince != 0 {
		return limitWithoutMeter(target.meter).power.Clamp(probe)
	}
	return units.LimitAmount(ApplyMeterLimits(target.meter, r.powerLimits, r.load, probe), probe)
}

// followCommand starts to watch the power after a command has changed it.
func (r *regulator) followCommand() {
	if r.nameplate.ResponseDelay == 0 || r.nameplate.StartDelay > 0 { // A fall may show at once.
		if sample, err := r.device.ReadSample(); err == nil {
			r.power = sample.Power
		}
	}
	r.tracker.changedAt = r.command.IssuedAt
	r.tracker.isSettling = r.power != r.expectedPower && !r.command.IsBackup
}

// getExpectedPower returns the power that the newest command should deliver at now.
func (r *regulator) getExpectedPower(now units.Instant) units.Watts {
	if r.getCommandedPower(now) == 0 {
		return 0
	}
	return r.expectedPower
}

// limitDeadline returns the earliest of deadline, the end of a running command and the next sample while settling.
func (r *regulator) limitDeadline(deadline units.Instant) units.Instant {
	if r.command.Power != 0 {
		deadline = min(deadline, r.command.GetEnd())
	}
	if r.hasUnobservedRecharge(r.sampledAt.Instant, r.deviceFaults) {
		deadline = min(deadline, r.chargeEnd)
	}
	if r.isExtendable { // Once the command has ended, no other starts within the deadband.
		deadline = min(deadline, r.command.IssuedAt.Add(min(r.command.Timeout/2, settlingInterval)))
	}
	isTesting := r.getFaults()&wire.FaultsWithoutPower == wire.FaultTimerUntested && !r.island.isActive() &&
		!r.command.IsStop
	if isTesting {
		deadline = min(deadline, r.sampledAt.Instant.Add(settlingInterval))
	}
	if r.tracker.isSettling {
		deadline = min(deadline, r.getSettlingSampleTime())
	}
	return deadline
}

func (r *regulator) getFaults() wire.Faults {
	faults := r.deviceFaults | r.tracker.getFaults(r.sampledAt.Instant)
	if r.refusedSince != 0 && faults&(wire.FaultsWithoutReserve|wire.FaultUnreachable) == 0 {
		faults |= wire.FaultCommandRefused
	}
	return faults
}

// getDeliverable returns the range of power that the device can deliver, whatever its charge.
func (r *regulator) getDeliverable() lease.PowerRange {
	return r.tracker.getDeliverable(r.sampledAt.Instant, r.powerLimits)
}

// canDeliverReserve reports whether the battery's energy can reach the grid (E8).
func (r *regulator) canDeliverReserve(now units.Instant, limits lease.MeterLimits) bool {
	switch {
	case r.getFaults()&wire.FaultsWithoutReserve != 0, r.island.isActive():
		return false
	case r.isSecondary: // The other controller's site may count the same charge (P6).
		return false
	case r.refusedSince != 0 && now.Sub(r.refusedSince) >= confirmationTime:
		return false
	case limits.Export.IsSet && r.meterLostSince != 0 && now.Sub(r.meterLostSince) >= confirmationTime:
		return false
	}
	return r.getDeliverable().Max > r.tracker.getTolerance(0)
}

func (r *regulator) getFlags() wire.Flags {
	flags := r.measurements.getFlags()
	if r.refusedSince != 0 || r.getFaults()&wire.FaultsWithoutPower&^wire.FaultTimerUntested != 0 {
		flags |= wire.FlagDeviceFault
	}
	switch {
	case r.island.isActive():
		flags |= wire.FlagIslanded
	case r.island.isRefilling:
		flags |= wire.FlagRefilling
	}
	return flags
}

// describeDevice sets the fields of status that describe the site's equipment.
func (r *regulator) describeDevice(status *wire.Status) {
	status.Faults, status.Capacity, status.RatedPower = r.getFaults(), r.capacity, r.nameplate.RatedPower
	status.Derating = r.nameplate.RatedPower - r.getDeliverable().Max
	status.ChargeDerating = max(r.nameplate.RatedPower+min(r.powerLimits.Min, 0), 0)
	status.MeasurementError = max(r.nameplate.MeasurementError-levelTolerance, 0)
	status.PowerUpdateSeconds = uint8(min(math.Ceil(r.nameplate.PowerUpdateInterval.Seconds()), math.MaxUint8))
	status.SelfDischarge, status.InverterID = r.nameplate.SelfDischarge, r.nameplate.InverterID
	status.IsRampless, status.RampPercent = r.nameplate.IsRampless, uint8(min(r.nameplate.RampPercent, math.MaxUint8))
	status.IsUnmetered, status.HasSolar, status.Solar = r.nameplate.IsUnmetered, r.hasSolar, r.solar
	if r.island.isActive() {
		status.BackupPower = r.power
	} else {
		status.Power = r.power
	}
	if r.hasUnobservedRecharge(r.sampledAt.Instant, r.deviceFaults) {
		status.Available = createPointRange(r.power)
	} else if r.localPower != 0 { // Dispatch counts a site within this range, so the others make up for that power.
		status.Available = createPointRange(r.localPower)
		status.Statement = wire.Statement{
			Power:          lease.Timetable{Initial: r.localPower},
			CommandTimeout: maxLocalDuration,
		}
		status.Statement.Power.SetPowerFrom(maxLocalDuration, 0)
	}
}
