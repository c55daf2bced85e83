package simulated

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// getMeterDelay returns the longest time from a change of the grid power until the meter shows it.
func (p physics) getMeterDelay() time.Duration {
	return time.Duration(p.MeterDelayMillis+p.MeterIntervalMillis) * time.Millisecond
}

// retainState adds the present state to pastStates, and drops those that the meter can no longer report.
func (b *Battery) retainState() {
	if delay := b.physics.getMeterDelay(); delay > 0 {
		b.pastStates = append(b.pastStates[b.findPastState(b.state.Time.Add(-delay)):], b.state)
	}
}

// findPastState returns the index in pastStates of the state in effect at instant, or else 0.
func (b *Battery) findPastState(instant units.Instant) int {
	for index, state := range slices.Backward(b.pastStates) {
		if state.Time <= instant {
			return index
		}
	}
	return 0
}

// readGridMeter returns the grid import that the building's meter shows at the time of present.
func (b *Battery) readGridMeter(present State) units.Watts {
	measured := present
	if len(b.pastStates) > 0 && !present.IsIslanded {
		interval := max(time.Duration(b.physics.MeterIntervalMillis)*time.Millisecond, 1)
		age := time.Duration(present.Time)%interval + time.Duration(b.physics.MeterDelayMillis)*time.Millisecond
		past := b.pastStates[b.findPastState(present.Time.Add(-age))]
		measured = b.physics.advanceState(past, max(present.Time.Add(-age), past.Time))
	}
	return b.getLoad(measured, present.Time.Sub(measured.Time)) - measured.Power
}

// getLoad returns the building's load in state, which is age before the present.
func (b *Battery) getLoad(state State, age time.Duration) units.Watts {
	switch {
	case state.IsIslanded:
		return state.IslandLoad
	case b.physics.LoadProfile != nil:
		return b.physics.Load + b.physics.LoadProfile.GetLoad(b.config.ReadWall().Add(-age))
	}
	return b.physics.Load
}
