package controller

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// trialInterval is the time from a passed trial to the next, in which the battery can catch up with a fast load.
	trialInterval = 90 * time.Second
	// maxDispatchDelay is the time from a change of the site's range until its setpoint has followed.
	maxDispatchDelay = 2 * lease.RenewalInterval
)

// responseTrial tests the meter while a meter limit sets the battery's power. A load that keeps changing and a meter
// that ignores the battery then look alike: the power grows, and the reading does not return to the limit. So the trial
// changes the power until the reading shows it: a small rise, which keeps the limit but which a fast load would hide,
// then a small reduction, and then a larger one.
type responseTrial struct {
	// duration is the time from a command until every reading reflects it.
	duration time.Duration
	minStep  units.Watts
	// meterRanges holds what the meter limits allowed during maxDispatchDelay.
	meterRanges []observation[lease.PowerRange]
	// isDriven is true while a meter limit sets the power, and isSaturated if it needs all that the battery has.
	isDriven, isSaturated bool
	// provenPower is the power up to which the meter has followed the battery, or no limit has set it.
	provenPower units.Watts
	// nextAt is the earliest start of the next trial.
	nextAt units.Instant

	// change is added to the magnitude of the power until stepEnd. It is zero unless a trial runs.
	change  units.Watts
	stepEnd units.Instant
	// startGrid is the reading at the start, which may reflect any of startPowers. These all have one sign.
	startGrid   units.Watts
	startPowers lease.PowerRange
}

func (t *responseTrial) isRunning() bool { return t.change != 0 }

func getLargestPower(powers lease.PowerRange) units.Watts {
	if powers.Max < -powers.Min {
		return powers.Min
	}
	return powers.Max
}

// recordLimits takes the selected power, the range that all limits allow, and the range that the meter limits allow.
// Dispatch keeps a setpoint within the range that the site stated, so a limit also sets the power through the center.
func (t *responseTrial) recordLimits(now units.Instant, power units.Watts, allowed, meterRange lease.PowerRange) {
	t.meterRanges = slices.DeleteFunc(t.meterRanges, func(o observation[lease.PowerRange]) bool {
		return now.Sub(o.time) > maxDispatchDelay
	})
	t.meterRanges = append(t.meterRanges, observation[lease.PowerRange]{meterRange, now})
	t.isDriven = slices.ContainsFunc(t.meterRanges, func(o observation[lease.PowerRange]) bool {
		return power <= o.value.Min || power >= o.value.Max
	})
	t.isSaturated = t.isDriven && allowed.Min == allowed.Max
	if !t.isDriven {
		t.change = 0
	}
}

// changePower returns the power of a running trial. Only a reduction may leave allowed.
func (t *responseTrial) changePower(power units.Watts, allowed lease.PowerRange) units.Watts {
	start := t.startPowers.Clamp(0)
	switch direction := getSign(start); {
	case getSign(power) != direction:
		return power
	case t.change > 0:
		return allowed.Clamp(getLargestPower(t.startPowers) + direction*t.change)
	default:
		return units.LimitAmount(power, start+direction*t.change)
	}
}

// startIfDue takes the grid import and the battery's recent powers, and reports whether a trial starts.
func (t *responseTrial) startIfDue(now units.Instant, grid units.Watts, powers lease.PowerRange) bool {
	t.provenPower = units.LimitAmount(t.provenPower, powers.Clamp(t.provenPower))
	if !t.isDriven {
		t.provenPower = getLargestPower(powers)
	}
	least := powers.Clamp(0)
	unproven := least - units.LimitAmount(t.provenPower, least)
	if t.isSaturated {
		unproven = least // A wrong meter can pass by chance, and the power cannot grow again.
	}
	if unproven.Abs() < maxMissedStepRatio*t.minStep || now < t.nextAt {
		return false
	}
	t.startGrid, t.startPowers = grid, powers
	t.change, t.stepEnd = -t.minStep, now.Add(t.duration)
	if width := powers.Max - powers.Min; width <= t.minStep && !t.isSaturated {
		t.change = t.minStep + width
	}
	return true
}

// addReading continues a running trial, and reports whether the meter has failed it.
func (t *responseTrial) addReading(now units.Instant, grid units.Watts, powers lease.PowerRange) (hasFailed bool) {
	response := getSign(t.startPowers.Max) * getSign(t.change) * (t.startGrid - grid)
	if t.change < 0 && now < t.stepEnd {
		// A reversed meter may still show the growth of the power.
		response -= max(getLargestPower(powers).Abs()-t.startPowers.Clamp(0).Abs(), 0)
	}
	switch {
	case response >= max(-t.change, t.minStep)/2:
		t.change, t.provenPower, t.nextAt = 0, getLargestPower(t.startPowers), now.Add(trialInterval)
	case now < t.stepEnd:
	case t.change > 0:
		t.change, t.stepEnd = -t.minStep, now.Add(t.duration)
	case t.change == -t.minStep:
		t.change, t.stepEnd = -maxMissedStepRatio*t.minStep, now.Add(t.duration)
	default:
		t.change = 0
		return true
	}
	return false
}
