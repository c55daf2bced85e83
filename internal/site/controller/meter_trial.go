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
	// maxTrialInterval bounds that time while it doubles, because the power cannot grow between the trials.
	maxTrialInterval = 15 * time.Minute
	// maxDispatchDelay is the time from a change of the site's range until its setpoint has followed.
	maxDispatchDelay = 2 * lease.RenewalInterval
	// maxRepeatCount bounds the repetitions of the last two stages while the load changes enough to hide them.
	maxRepeatCount = 2
)

// trialStage is a step of a responseTrial.
type trialStage int

const (
	stageNone trialStage = iota
	// stageRise keeps the limit, but a fast rise of the load hides it.
	stageRise
	// A fall of the load can hide both reductions, but then adds to the response to stageReturn.
	stageSmallReduction
	stageLargeReduction
	stageReturn
)

// responseTrial tests the meter while a meter limit sets the battery's power. A load that keeps changing and a meter
// that ignores the battery then look alike: the power grows, and the reading does not return to the limit. So the trial
// changes the power in stages, until the reading shows one of them.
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
	// nextAt is the earliest start of the next trial, and interval its distance from the previous one.
	nextAt   units.Instant
	interval time.Duration

	// stage lasts until stageEnd. stagePowers are the battery's recent powers at its start.
	stage       trialStage
	stageEnd    units.Instant
	stagePowers lease.PowerRange
	// grid is the range of the readings during stage, and trialGrid during the whole trial.
	grid, trialGrid lease.PowerRange
	repeatCount     int
	// startPowers are the battery's recent powers at the start of the trial. They all have one sign.
	startPowers lease.PowerRange
}

func (t *responseTrial) isRunning() bool { return t.stage != stageNone }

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
		t.stage = stageNone
	}
}

// cancelOutside ends a running trial if allowed, the range without the meter limits, excludes its starting power. The
// stages would then not change the power, and a good meter would fail.
func (t *responseTrial) cancelOutside(allowed lease.PowerRange) {
	if start := t.startPowers.Clamp(0); (start - allowed.Clamp(start)).Abs() > t.minStep/4 {
		t.stage = stageNone
	}
}

// changePower returns the power of a running trial. It leaves allowed only toward zero.
func (t *responseTrial) changePower(power units.Watts, allowed lease.PowerRange) units.Watts {
	start := t.startPowers.Clamp(0)
	direction, width := getSign(start), t.startPowers.Max-t.startPowers.Min
	switch {
	case getSign(power) != direction:
		return power
	case t.stage == stageRise:
		return allowed.Clamp(getLargestPower(t.startPowers) + direction*(t.minStep+width))
	case t.stage == stageSmallReduction:
		return units.LimitAmount(power, start-direction*t.minStep)
	case t.stage == stageLargeReduction:
		return units.LimitAmount(power, start-direction*maxMissedStepRatio*t.minStep)
	}
	return units.LimitAmount(allowed.Clamp(start), start)
}

// startIfDue takes the grid import and the battery's recent powers, and reports whether a trial starts.
func (t *responseTrial) startIfDue(now units.Instant, grid units.Watts, powers lease.PowerRange) bool {
	t.provenPower = units.LimitAmount(t.provenPower, powers.Clamp(t.provenPower))
	if !t.isDriven {
		t.provenPower, t.interval = getLargestPower(powers), 0
		t.nextAt = min(t.nextAt, now.Add(trialInterval))
	}
	least := powers.Clamp(0)
	unproven := least - units.LimitAmount(t.provenPower, least)
	if t.isSaturated {
		unproven = least // A wrong meter can pass by chance, and the power cannot grow again.
	}
	if unproven.Abs() < maxMissedStepRatio*t.minStep || now < t.nextAt {
		return false
	}
	t.startPowers, t.trialGrid, t.repeatCount = powers, createPointRange(grid), 0
	if powers.Max-powers.Min <= t.minStep && !t.isSaturated {
		t.startStage(stageRise, now, grid, powers)
	} else {
		t.startStage(stageSmallReduction, now, grid, powers)
	}
	return true
}

func (t *responseTrial) startStage(stage trialStage, now units.Instant, grid units.Watts, powers lease.PowerRange) {
	t.stage, t.stageEnd, t.stagePowers, t.grid = stage, now.Add(t.duration), powers, createPointRange(grid)
}

// isStageShown reports whether the reading has moved by half of the stage's change, in the right direction. It omits
// the part that a reversed meter would show, because the power has also moved the other way.
func (t *responseTrial) isStageShown(grid units.Watts, powers lease.PowerRange) bool {
	afterRise, afterReduction := t.grid.Max-grid, grid-t.grid.Min
	if t.startPowers.Max < 0 {
		afterRise, afterReduction = afterReduction, afterRise
	}
	afterReduction -= max(getLargestPower(powers).Abs()-t.stagePowers.Clamp(0).Abs(), 0)
	switch t.stage {
	case stageRise:
		return afterRise >= t.minStep/2
	case stageSmallReduction:
		return afterReduction >= t.minStep/2
	case stageLargeReduction:
		return afterReduction >= (maxMissedStepRatio-1)*t.minStep/2
	default:
		afterRise -= max(t.stagePowers.Clamp(0).Abs()-powers.Clamp(0).Abs(), 0)
		return afterRise >= maxMissedStepRatio*t.minStep/2
	}
}

// hasLoadChanged reports whether the readings have moved further than the battery can move those of a reversed meter.
func (t *responseTrial) hasLoadChanged() bool {
	maxPowerChange := t.startPowers.Max - t.startPowers.Min + (maxMissedStepRatio+1)*t.minStep
	return t.trialGrid.Max-t.trialGrid.Min > maxPowerChange
}

// addReading continues a running trial, and reports whether the meter has failed it.
func (t *responseTrial) addReading(now units.Instant, grid units.Watts, powers lease.PowerRange) (hasFailed bool) {
	t.grid, t.trialGrid = extendRange(t.grid, grid), extendRange(t.trialGrid, grid)
	switch {
	case t.isStageShown(grid, powers):
		t.interval = min(2*t.interval, maxTrialInterval)
		if !t.isSaturated || t.interval == 0 {
			t.interval = trialInterval
		}
		t.stage, t.provenPower, t.nextAt = stageNone, getLargestPower(t.startPowers), now.Add(t.interval)
	case now < t.stageEnd:
	case t.stage < stageReturn:
		t.startStage(t.stage+1, now, grid, powers)
	case t.repeatCount < maxRepeatCount && t.hasLoadChanged():
		t.repeatCount++
		t.startStage(stageLargeReduction, now, grid, powers)
	default:
		t.stage, t.interval = stageNone, 0
		return true
	}
	return false
}
