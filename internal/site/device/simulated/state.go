package simulated

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// State is a battery's condition at Time. It runs at Power until Until, and then idles.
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
	powerEnd := min(now, state.Until)
	activeHours, idleHours := powerEnd.Sub(state.Time).Hours(), now.Sub(powerEnd).Hours()
	charge := state.ChargeWh - p.computeDrain(state.Power)*activeHours - p.computeDrain(0)*idleHours
	state.ChargeWh = min(max(charge, 0), float64(p.Capacity))
	state.DischargedWh += float64(max(state.Power, 0)) * activeHours
	state.ChargedWh += float64(max(-state.Power, 0)) * activeHours
	state.Time, state.IsEventResult = now, false
	if now >= state.Until {
		state.Power, state.Until = 0, now
	}
	return state
}

// setPower returns state running at power until end, or until the battery is full or empty.
func (p physics) setPower(state State, power units.Watts, end units.Instant) State {
	state.Power = min(max(power, -p.RatedPower), p.RatedPower)
	drain, available := p.computeDrain(state.Power), state.ChargeWh
	if drain < 0 {
		available -= float64(p.Capacity)
	}
	state.Until = end
	if hours := available / drain; hours < end.Sub(state.Time).Hours() {
		state.Until = state.Time.Add(time.Duration(hours * float64(time.Hour)))
	}
	if state.Power == 0 || state.IsFailed || state.Until <= state.Time {
		state.Power, state.Until = 0, state.Time
	}
	return state
}
