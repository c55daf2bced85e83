package controller

import (
	"slices"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device"
)

// loadStepDivisor is the ratio of rated power to the largest change of the load that needs no confirmation.
const loadStepDivisor = 50

// loadEstimator derives the building's load from the grid meter and the battery's power.
//
// The age of a reading is unknown, so it gives only a range: the grid import plus any recent power of the battery.
// An estimate moves no further than into that range. A constant load is in every such range, so the error never
// grows, and the battery's own power cannot feed back through the meter limits.
type loadEstimator struct {
	nameplate device.Nameplate
	// powers holds the battery's power since the oldest instant that a reading can describe, oldest first.
	powers []observation[lease.PowerRange]
	// newest follows every reading. confirmed follows a step only once it has lasted. Both are valid with hasEstimate.
	newest, confirmed units.Watts
	hasEstimate       bool
	// isFromIsland is true from an islanded sample until the next reading of the grid meter.
	isFromIsland bool
	// step is the start of the present run of readings that exclude confirmed on one side, and the smallest change
	// that they all support.
	step observation[units.Watts]

	repetition repetitionCheck
	response   responseCheck
}

func newLoadEstimator(nameplate device.Nameplate) loadEstimator {
	rated, delay := nameplate.RatedPower, nameplate.MeterDelay
	minStep := max(rated/responseStepDivisor, 2)
	trial := responseTrial{duration: delay + nameplate.ResponseDelay + lease.ReportInterval, minStep: minStep}
	return loadEstimator{
		nameplate:  nameplate,
		repetition: repetitionCheck{meterDelay: delay, probePower: max(rated/meterProbeDivisor, 2)},
		response:   responseCheck{meterDelay: delay, minStep: minStep, trial: trial},
	}
}

func extendRange(powers lease.PowerRange, power units.Watts) lease.PowerRange {
	return lease.PowerRange{Min: min(powers.Min, power), Max: max(powers.Max, power)}
}

func createPointRange(power units.Watts) lease.PowerRange {
	return lease.PowerRange{Min: power, Max: power}
}

// addSample updates the estimates. The true power is between sample.Power and approachedPower.
func (e *loadEstimator) addSample(now units.Instant, sample device.Sample, approachedPower units.Watts) {
	powers := e.recordPower(now, extendRange(createPointRange(sample.Power), approachedPower))
	if !sample.HasLoad {
		return
	}
	if sample.IsIslanded || len(e.powers) == 0 || !e.hasEstimate {
		// In an island the grid meter does not respond to the battery, whose power is the load.
		e.newest, e.confirmed, e.hasEstimate, e.isFromIsland = sample.Load, sample.Load, true, sample.IsIslanded
		e.repetition.restartCheck(now, sample.Load-sample.Power, powers)
		e.response.restartCheck(now, sample.Load-sample.Power, powers)
		e.response.trial.stage = stageNone
		return
	}
	grid := sample.Load - sample.Power
	if e.isFromIsland {
		// powers still includes the island's discharge, so no reading can exclude the island's load yet. That load must
		// not start a discharge into the grid (S2), so getRange extends to the lowest load that the reading permits.
		e.newest, e.isFromIsland = min(e.newest, grid+powers.Min), false
	}
	if e.nameplate.MeterDelay > 0 {
		e.repetition.addReading(now, grid, sample.Power, powers)
		if e.repetition.isStuck || e.repetition.unansweredSince != 0 {
			return // The reading is from before the battery's last change, so it adds nothing.
		}
		e.response.addReading(now, grid, powers)
	}
	if !e.isMeterUnresponsive(now) {
		loads := lease.PowerRange{Min: grid + powers.Min, Max: grid + powers.Max}
		e.newest = loads.Clamp(e.newest)
		e.confirmChange(now, loads.Clamp(e.confirmed)-e.confirmed)
	}
}

// recordPower returns the range of the battery's power at the instants that a reading at now can describe.
// It stores nothing for a device without any delay.
func (e *loadEstimator) recordPower(now units.Instant, powers lease.PowerRange) lease.PowerRange {
	maxAge := e.nameplate.MeterDelay + e.nameplate.ResponseDelay
	if maxAge == 0 {
		return powers
	}
	e.powers = append(e.powers, observation[lease.PowerRange]{powers, now})
	// The newest sample before maxAge stays, because its power lasted until some time before the next sample.
	index := slices.IndexFunc(e.powers, func(o observation[lease.PowerRange]) bool { return now.Sub(o.time) < maxAge })
	e.powers = slices.Delete(e.powers, 0, max(index-1, 0))
	for _, earlier := range e.powers {
		powers = extendRange(extendRange(powers, earlier.value.Min), earlier.value.Max)
	}
	return powers
}

// confirmChange applies a large change only after a second measurement. A slow meter repeats one wrong value until
// its next update, so an unchanged reading counts as a second measurement only after the meter's delay.
func (e *loadEstimator) confirmChange(now units.Instant, change units.Watts) {
	if change.Abs() > e.nameplate.RatedPower/loadStepDivisor {
		if getSign(change) != getSign(e.step.value) {
			e.step = observation[units.Watts]{change, now}
		}
		change = getSign(change) * min(change.Abs(), e.step.value.Abs())
		e.step.value = change
		requiredDuration := e.nameplate.MeterDelay
		if e.repetition.reading.time > e.step.time {
			requiredDuration = min(requiredDuration, confirmationTime)
		}
		if now.Sub(e.step.time) < requiredDuration {
			return
		}
	}
	e.confirmed, e.step = e.confirmed+change, observation[units.Watts]{}
}

// getRange returns the loads that are possible while a step is unconfirmed.
func (e *loadEstimator) getRange() lease.PowerRange {
	return extendRange(createPointRange(e.confirmed), e.newest)
}

// isMeterUnresponsive reports whether the readings fail to follow the battery, as those of the grid's meter must.
func (e *loadEstimator) isMeterUnresponsive(now units.Instant) bool {
	return e.repetition.isStuck || now < e.response.faultEnd
}

// addProbe returns power, changed within allowed if limits depend on a reading that has not changed for long.
// A running responseTrial takes precedence.
func (e *loadEstimator) addProbe(
	now units.Instant, power units.Watts, allowed lease.PowerRange, limits lease.MeterLimits,
) units.Watts {
	if e.nameplate.MeterDelay == 0 {
		return power
	}
	trial := &e.response.trial
	trial.recordLimits(now, power, allowed, computeMeterRange(limits, e.getRange()))
	if trial.isRunning() {
		return trial.changePower(power, allowed)
	}
	if !e.repetition.isProbing || limits == (lease.MeterLimits{}) {
		return power
	}
	probe := e.repetition.probePower
	if power < 0 {
		probe = -probe
	}
	for _, probed := range []units.Watts{power - probe, power + probe} {
		if allowed.Clamp(probed) == probed {
			return probed
		}
	}
	return power
}
