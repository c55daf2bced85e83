package simulated

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// State is a battery's condition at Time. It runs at Power until NextStepAt or Until, and idles after Until.
// All instants are on the true clock. Every field has a fixed size, because StateFile stores the struct.
type State struct {
	Time, Until                       units.Instant
	Power                             units.Watts
	ChargeWh, ChargedWh, DischargedWh float64
	MeterEpoch                        uint64
	// EventCount is the number of configured events that have taken effect.
	EventCount uint64
	// IsEventResult is true if the last of those events produced this State.
	IsEventResult bool
	IsFailed      bool
	// Target is the power that the battery approaches in steps. NextStepAt is zero once Power equals it.
	Target     units.Watts
	NextStepAt units.Instant
	// IslandLoad is the building's load while IsIslanded.
	IsIslanded bool
	IslandLoad units.Watts
}

// rampStep is the time for which a ramp holds each power, so that the charge stays piecewise linear.
const rampStep = 100 * time.Millisecond

func (s State) hasStepBy(now units.Instant) bool {
	return s.NextStepAt != 0 && s.NextStepAt <= now && s.NextStepAt < s.Until
}

// physics is the piecewise linear model of a battery with the given parameters.
type physics siteconfig.Battery

// computeDrain returns the rate in watts at which the charge falls at the given AC power.
func (p physics) computeDrain(power units.Watts) float64 {
	selfDischarge := float64(p.Capacity) * p.SelfDischargePercentPerDay / 100 / 24
	if power > 0 {
		return selfDischarge + float64(power)/p.Efficiency
	}
	return selfDischarge + float64(power)*p.Efficiency
}

// advanceState returns state evaluated at now.
func (p physics) advanceState(state State, now units.Instant) State {
	for state.hasStepBy(now) {
		state = p.applyRampStep(state)
	}
	return p.integratePower(state, now)
}

// applyRampStep returns the state that starts at state.NextStepAt.
func (p physics) applyRampStep(state State) State {
	state = p.integratePower(state, state.NextStepAt)
	power := state.Target
	if p.RampPercentPerSecond > 0 {
		step := max(units.Watts(float64(p.RatedPower)*p.RampPercentPerSecond/100*rampStep.Seconds()), 1)
		power = min(max(power, state.Power-step), state.Power+step)
	}
	state.NextStepAt = state.Time.Add(rampStep)
	return p.setPower(state, power, state.Until)
}

// integratePower returns state evaluated at now, which is not after its next step.
func (p physics) integratePower(state State, now units.Instant) State {
	powerEnd := min(now, state.Until)
	activeHours, idleHours := powerEnd.Sub(state.Time).Hours(), now.Sub(powerEnd).Hours()
	charge := state.ChargeWh - p.computeDrain(state.Power)*activeHours - p.computeDrain(0)*idleHours
	state.ChargeWh = min(max(charge, 0), float64(p.Capacity))
	state.DischargedWh += float64(max(state.Power, 0)) * activeHours
	state.ChargedWh += float64(max(-state.Power, 0)) * activeHours
	state.Time, state.IsEventResult = now, false
	if now >= state.Until {
		return stopPower(state)
	}
	return state
}

func stopPower(state State) State {
	state.Power, state.Target, state.NextStepAt, state.Until = 0, 0, 0, state.Time
	return state
}

// setTarget returns state under a command for target. Like SunSpec's WRmp, the ramp and the delay apply only to an
// increase of the magnitude. An increase that is under way continues without a new delay.
func (p physics) setTarget(state State, target units.Watts, end units.Instant) State {
	target = min(max(target, -p.RatedPower), p.RatedPower)
	power := target
	if p.RampPercentPerSecond > 0 || p.ResponseDelayMillis > 0 {
		power = units.LimitAmount(state.Power, target)
		if state.NextStepAt == 0 || (target > 0) != (state.Target > 0) {
			state.NextStepAt = state.Time.Add(p.getResponseDelay())
		}
	}
	state.Target = target
	return p.setPower(state, power, end)
}

// getResponseDelay returns the time from a command to the first step of its increase.
func (p physics) getResponseDelay() time.Duration {
	delay := time.Duration(p.ResponseDelayMillis) * time.Millisecond
	if p.RampPercentPerSecond > 0 {
		return delay + rampStep
	}
	return delay
}

// setPower returns state running at power until end, or until the battery is full or empty.
func (p physics) setPower(state State, power units.Watts, end units.Instant) State {
	state.Power = power
	if power == state.Target {
		state.NextStepAt = 0
	}
	drain, available := p.computeDrain(state.Power), state.ChargeWh
	if drain < 0 {
		available -= float64(p.Capacity)
	}
	state.Until = end
	if hours := available / drain; power != 0 && hours < end.Sub(state.Time).Hours() {
		state.Until = state.Time.Add(time.Duration(hours * float64(time.Hour)))
	}
	if state.Target == 0 || state.IsFailed || state.Until <= state.Time {
		return stopPower(state)
	}
	return state
}
