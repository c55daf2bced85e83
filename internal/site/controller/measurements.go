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

// samplingDelay is the tolerated time from reading the clock to the device's measurement.
const samplingDelay = 500 * time.Millisecond

// measurements holds the newest plausible values of a device.
type measurements struct {
	nameplate    device.Nameplate
	sampledAt    Time
	power        units.Watts
	powerLimits  lease.PowerRange
	capacity     units.WattHours
	deviceFaults wire.Faults

	// load is the confirmed value of loadEstimator. hasLoad describes the newest sample.
	load, solar       units.Watts
	hasLoad, hasSolar bool
	loadEstimator     loadEstimator
	// meterLostSince is the start of the present run of samples with wire.FaultMeterLost, or zero.
	meterLostSince units.Instant

	charge outlierFilter[units.WattHours]
	// chargeInvalidSince is the start of the present run of invalid charge samples, or zero.
	chargeInvalidSince units.Instant

	meter               outlierFilter[device.Meter]
	isMeterValid        bool
	charged, discharged RegisterBalance
	// explainedDischarge is discharged without the allowances of addBackupEnergy.
	explainedDischarge RegisterBalance
	// handover holds the registers up to which the energy of a shared inverter has been reported, and sharedMeter the
	// newest ones that were left to the other controller.
	handover, sharedMeter observation[device.Meter]
	// isSecondary is device.Sample.IsMeterReportedElsewhere of the newest sample.
	isSecondary bool
	// hasMissedIsland is true from a gap in the samples that hid an island until the next valid reading.
	hasMissedIsland bool
	// previousReading is the reading that resumeMeter received, or nil.
	previousReading *wire.Reading
	// continuesEpoch is true if the previous boot reported the registers too recently for a takeover.
	continuesEpoch bool
	// hasDischargeCommand is true from the first such command of this boot.
	hasDischargeCommand bool
	// hasRegisterHistory is false until the first valid registers, unless the meter epoch of a previous boot continues.
	hasRegisterHistory bool
	// localEpoch is the meter epoch of a device that supplies none. It is never on disk, because a disk
	// cannot show whether the meter was reset after it was written (T2).
	localEpoch uint64
	// epochCounter starts at the random boot ID, and supplies each new localEpoch.
	epochCounter uint64
}

func newMeasurements(nameplate device.Nameplate, bootID lease.BootID) *measurements {
	m := &measurements{nameplate: nameplate, localEpoch: uint64(bootID), epochCounter: uint64(bootID)}
	m.powerLimits = lease.PowerRange{Min: -nameplate.RatedPower, Max: nameplate.RatedPower}
	m.capacity, m.loadEstimator = nameplate.Capacity, newLoadEstimator(nameplate)
	m.charge.isReachable = func(earlier, later units.WattHours, elapsed time.Duration) bool {
		return max(later-earlier, earlier-later) <= m.computeMaxChange(elapsed, nameplate.MeasurementError)
	}
	m.meter.isReachable = func(earlier, later device.Meter, elapsed time.Duration) bool {
		charged, discharged := later.Charged-earlier.Charged, later.Discharged-earlier.Discharged
		excess := max(charged-m.charged.getMaxUpdate(nameplate), discharged-m.discharged.getMaxUpdate(nameplate))
		return later.Epoch != earlier.Epoch ||
			min(charged, discharged) >= 0 && excess <= m.computeMaxChange(elapsed, nameplate.MeterError)
	}
	return m
}

// resumeMeter restores the meter filter, so that a restart has the effect of a pause. With isExpired the boot keeps
// its own meter epoch, because another controller may have counted the energy since previous.
func (m *measurements) resumeMeter(previous *wire.Reading, balances *MeterBalances, isExpired bool) {
	m.previousReading = previous
	if !isExpired {
		m.localEpoch, m.hasRegisterHistory, m.continuesEpoch = previous.MeterEpoch, true, true
	}
	m.meter.accepted = observation[device.Meter]{
		device.Meter{Charged: previous.Charged, Discharged: previous.Discharged},
		previous.SampledAt,
	}
	if balances != nil {
		m.charged, m.discharged, m.explainedDischarge = balances.Charged, balances.Discharged, balances.Discharged
	}
}

// addDowntimeEnergy takes the first sample of a boot. A recharge can start after previousReading and outlast its boot.
func (m *measurements) addDowntimeEnergy(now units.Instant, sample device.Sample) {
	previous := m.previousReading
	powers := extendRange(createPointRange(previous.Power), sample.Power)
	if sample.HasCharge && sample.Charge > previous.Charge+m.nameplate.MeasurementError {
		powers.Min = -m.nameplate.RatedPower
	}
	downtime := now.Sub(previous.SampledAt)
	m.addEnergy(powers, min(downtime, maxRechargeTimeout))
	// Another controller reports a charge from its first reading, so the energy of this downtime is in doubt (P6).
	if downtime > CommandTimeout && sample.HasMeter && sample.Meter.Charged > previous.Charged+m.nameplate.MeterError {
		m.localEpoch = m.epochCounter
	}
}

// addBackupEnergy ends a gap in the samples. An island that began in it has discharged without a command.
func (m *measurements) addBackupEnergy(chargeLoss units.WattHours, gap time.Duration, isIslanded bool) {
	rated, maxError := m.nameplate.RatedPower, m.nameplate.MeasurementError
	if !isIslanded {
		maxError = min(maxError, chargeLoss) // Noise of the charge must not explain a large spike of the register.
	}
	hours := float64(max(chargeLoss+maxError, 0)) / float64(rated)
	m.discharged.addPower(rated, min(gap, time.Duration(hours*float64(time.Hour))))
}

func (m *measurements) getBalances() MeterBalances { return MeterBalances{m.charged, m.discharged} }

// addEnergy notes that the battery may have run at the extremes of powers for duration.
func (m *measurements) addEnergy(powers lease.PowerRange, duration time.Duration) {
	m.charged.addPower(-powers.Min, duration)
	m.discharged.addPower(powers.Max, duration)
	// A discharge command can follow the previous sample by one tick, and then ends by itself.
	m.explainedDischarge.addPower(powers.Max, min(duration, lease.ReportInterval+CommandTimeout))
}

// computeDrain returns an upper bound on the charge that power takes from the battery in duration.
func (m *measurements) computeDrain(power units.Watts, duration time.Duration) units.WattHours {
	return units.WattHours(math.Ceil(float64(power) * duration.Hours() / m.nameplate.Efficiency))
}

func (m *measurements) computeMaxChange(elapsed time.Duration, maxError units.WattHours) units.WattHours {
	return m.computeDrain(m.nameplate.RatedPower, elapsed+samplingDelay) + 2*maxError
}

// addSample takes a sample, and the range of the commands that may have run since the previous one.
func (m *measurements) addSample(now Time, sample device.Sample, commanded lease.PowerRange) {
	if m.sampledAt.Instant != 0 {
		powers := extendRange(extendRange(commanded, m.power), sample.Power)
		m.addEnergy(powers, now.Instant.Sub(m.sampledAt.Instant))
	} else if m.previousReading != nil {
		m.addDowntimeEnergy(now.Instant, sample)
	}
	if m.hasGapWithIsland(now.Instant, sample) {
		m.hasMissedIsland = true
	}
	m.sampledAt, m.deviceFaults, m.isSecondary = now, sample.Faults, sample.IsMeterReportedElsewhere
	if m.hasPower() {
		m.power = sample.Power
	}
	if sample.HasCharge {
		m.capacity, m.powerLimits = sample.Capacity, sample.PowerLimits
	}

	// A stall of the process after it read now would make a true change look faster than rated power allows.
	measuredAt := cmp.Or(sample.MeasuredAt, now.Instant)
	isInRange := sample.HasCharge && sample.Charge >= 0 && sample.Charge <= m.nameplate.Capacity
	chargeLoss := m.getCharge() - sample.Charge
	isValid := isInRange && m.charge.addValue(measuredAt, sample.Charge) != verdictInvalid
	if isValid && !m.isChargeValid() && !m.isMeterValid {
		m.addBackupEnergy(chargeLoss, now.Instant.Sub(m.chargeInvalidSince), sample.IsIslanded)
	}
	m.chargeInvalidSince = updateRunStart(m.chargeInvalidSince, now.Instant, !isValid)

	m.isMeterValid = false
	m.hasDischargeCommand = m.hasDischargeCommand || commanded.Max > 0
	awaitsElection := m.awaitsElection(sample)
	if awaitsElection && !m.hasRegisterHistory && m.handover.time == 0 {
		m.meter.accepted = observation[device.Meter]{} // The handover starts with this boot.
		if sample.HasMeter {
			m.meter.accepted = observation[device.Meter]{sample.Meter, measuredAt}
		}
	}
	if sample.IsMeterReportedElsewhere || awaitsElection {
		m.updateHandover(measuredAt, sample)
		m.meter.accepted.time = 0 // The next valid registers start a meter epoch.
	} else if sample.HasMeter && m.hasPower() && min(sample.Meter.Charged, sample.Meter.Discharged) >= 0 {
		m.addRegisters(measuredAt, sample.Meter)
	}
}

// hasGapWithIsland reports whether sample ends a restart, a pause or an outage of the device's link that hid an island.
func (m *measurements) hasGapWithIsland(now units.Instant, sample device.Sample) bool {
	if m.sampledAt.Instant == 0 {
		// The previous boot may have written a command after previousReading.
		return m.previousReading != nil && m.hasRegisterHistory &&
			m.hasUnexplainedDischarge(sample, lease.ReportInterval+CommandTimeout)
	}
	hasGap := m.deviceFaults&wire.FaultUnreachable != 0 || now.Sub(m.sampledAt.Instant) > CommandTimeout
	return hasGap && m.hasUnexplainedDischarge(sample, lease.ReportInterval)
}

// hasUnexplainedDischarge reports whether the register of sample shows a discharge that neither a command nor a measured
// power explains, which must not be sold. The charge proves nothing: it may be coarse, or have been replaced since.
// Rated power for tolerance counts as explained.
func (m *measurements) hasUnexplainedDischarge(sample device.Sample, tolerance time.Duration) bool {
	accepted := m.meter.accepted
	if !sample.HasMeter || sample.IsMeterReportedElsewhere || accepted.time == 0 {
		return false
	}
	excess := sample.Meter.Discharged - accepted.value.Discharged - m.explainedDischarge.getMaxRise()
	// A register never leads the truth, so only the lag of the accepted value adds to excess.
	return excess > m.computeMaxChange(tolerance, 0)+m.nameplate.MeterError
}

// awaitsElection reports whether a new boot withholds its registers, because another controller may be reporting a
// discharge that this one has not commanded (P6). If there is none, the handover recovers that energy.
func (m *measurements) awaitsElection(sample device.Sample) bool {
	isForeign := !m.hasDischargeCommand && !lease.IsAtRest(max(m.power, 0), m.nameplate.RatedPower)
	return sample.IsElectionPending && !m.continuesEpoch && (sample.IsIslanded || isForeign || m.handover.time != 0)
}

// updateHandover takes a sample whose registers another controller is to report.
func (m *measurements) updateHandover(measuredAt units.Instant, sample device.Sample) {
	if m.meter.accepted.time != 0 {
		m.handover, m.sharedMeter = m.meter.accepted, m.meter.accepted
	}
	if sample.IsOtherControllerActive {
		m.handover = m.sharedMeter
	}
	m.sharedMeter = observation[device.Meter]{}
	if sample.HasMeter {
		m.sharedMeter = observation[device.Meter]{sample.Meter, measuredAt}
	}
}

func (m *measurements) addRegisters(measuredAt units.Instant, meter device.Meter) {
	previous := m.meter.accepted.value
	result := m.meter.addValue(measuredAt, meter)
	m.isMeterValid = result != verdictInvalid
	if !m.isMeterValid {
		return
	}
	hasChargedReturned := m.charged.addChange(meter.Charged - previous.Charged)
	hasDischargedReturned := m.discharged.addChange(meter.Discharged - previous.Discharged)
	m.explainedDischarge.addChange(meter.Discharged - previous.Discharged)
	if !m.hasRegisterHistory {
		m.hasRegisterHistory, m.charged.IsIncomplete, m.discharged.IsIncomplete = true, true, true
	}
	if result == verdictStep || hasChargedReturned || hasDischargedReturned {
		m.epochCounter++
		m.localEpoch = m.epochCounter
	}
}

// addLoad follows addSample. approachedPower is the power toward which the battery moves, or else sample.Power.
func (m *measurements) addLoad(now units.Instant, sample device.Sample, approachedPower units.Watts) {
	m.loadEstimator.addSample(now, sample, approachedPower)
	m.load, m.hasLoad, m.hasSolar, m.solar = m.loadEstimator.confirmed, sample.HasLoad, sample.HasSolar, sample.Solar
	if m.loadEstimator.isMeterUnresponsive(now) {
		m.hasLoad = false
		m.deviceFaults |= wire.FaultMeterLost | wire.FaultMeterUnresponsive
	}
	m.meterLostSince = updateRunStart(m.meterLostSince, now, m.deviceFaults&wire.FaultMeterLost != 0)
}

// updateRunStart returns the time since which a condition has held without interruption, or zero if it does not hold.
func updateRunStart(start, now units.Instant, holds bool) units.Instant {
	if !holds {
		return 0
	}
	return cmp.Or(start, now)
}

// getCharge returns the newest plausible charge. It is the present one only if isChargeValid.
func (m *measurements) getCharge() units.WattHours { return m.charge.accepted.value }

func (m *measurements) hasPower() bool { return m.deviceFaults&wire.FaultPowerUnknown == 0 }

func (m *measurements) isChargeValid() bool { return m.chargeInvalidSince == 0 }

// takeMeter returns the registers for the next reading. The first valid reading after a takeover has the
// registers of the handover, so that the meter epoch includes the energy since. isHandover is then true.
func (m *measurements) takeMeter() (_ device.Meter, isHandover bool) {
	handover, meter := m.handover, m.getMeter()
	if !m.isMeterValid || handover.time == 0 {
		return meter, false
	}
	m.handover.time = 0
	charged, discharged := meter.Charged-handover.value.Charged, meter.Discharged-handover.value.Discharged
	maxRise := m.computeMaxChange(m.meter.accepted.time.Sub(handover.time), m.nameplate.MeterError)
	if discharged <= 0 || discharged > maxRise {
		return meter, false
	}
	meter.Discharged = handover.value.Discharged
	if charged > 0 && charged <= maxRise { // The refill after an island starts before the election ends.
		meter.Charged = handover.value.Charged
	}
	return meter, true
}

// getMeter returns the newest plausible registers, with a nonzero epoch.
func (m *measurements) getMeter() device.Meter {
	meter := m.meter.accepted.value
	if meter.Epoch == 0 {
		meter.Epoch = m.localEpoch
	}
	return meter
}

func (m *measurements) getFlags() wire.Flags {
	var flags wire.Flags
	if !m.isChargeValid() {
		flags |= wire.FlagChargeInvalid
	}
	if !m.isMeterValid {
		flags |= wire.FlagMeterInvalid
	}
	if !m.hasLoad && !m.nameplate.IsUnmetered {
		flags |= wire.FlagLoadUnknown
	}
	return flags
}
