package round

import (
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

// A site's slack is the time for which it can rest, and still spend its energy before a held power has spent that of
// its scope. A site that rests longer is left with energy when the others are empty, and the target then lacks power
// before the end of its estimate. So sites with little slack go first. See journal/pooled-dispatch.md.

// maxUrgency is the slack, in units of rotationInterval, below which a site goes first. It covers the present turns of
// the other sites, and the passing of their blocks.
const maxUrgency = 1 << turnCountBits

// scopeEnergy holds the sums of one scope's responsive sites.
type scopeEnergy struct {
	// power and previousPower are those at this rotation and at the previous one.
	power, previousPower units.Watts
	// energy is what the sites can spend in the direction of the held power.
	energy units.WattHours
}

func (e *scopeEnergy) getHeldPower() units.Watts { return units.LimitAmount(e.power, e.previousPower) }

// updateUrgencies sets turns.urgency of every site. It reads statuses only in the scopes that hold a power.
func (s *dispatchState) updateUrgencies(view *View, scopes []*scopeTurns, hasAvoidedNodes bool) {
	state := &s.rotation
	for index, scope := range scopes {
		var power units.Watts
		zone := s.zones[index]
		if scope.blockSize > 0 {
			power = zone.timetable.getPower(s.getNow())
		}
		scope.power, scope.previousPower = scope.power+power, scope.previousPower+zone.rotatedPower
		zone.rotatedPower = power
	}
	durations := make([]time.Duration, len(s.inputs))
	for index := range s.inputs {
		input := &s.inputs[index]
		scope := scopes[input.zone.index]
		direction := dispatch.GetDirection(scope.getHeldPower())
		limit := [...]units.Watts{input.Available.Max, -input.Available.Min}[direction]
		if scope.getHeldPower() != 0 && limit > 0 {
			energy := view.getSpendableEnergy(units.SiteIndex(index), direction)
			scope.energy, durations[index] = scope.energy+energy, computeRunTime(energy, limit)
		}
	}
	for index, duration := range durations {
		siteTurns, scope := &state.turns[index], scopes[s.inputs[index].zone.index]
		wasUrgent := state.isUrgent(units.SiteIndex(index))
		siteTurns[dispatch.Discharge].urgency, siteTurns[dispatch.Charge].urgency = 0, 0
		if power := scope.getHeldPower(); duration > 0 {
			slack := max(computeRunTime(scope.energy, power.Abs())-duration, 0)
			siteTurns[dispatch.GetDirection(power)].urgency = uint8(max(maxUrgency-slack/rotationInterval, 0))
		}
		if hasAvoidedNodes && state.isUrgent(units.SiteIndex(index)) != wasUrgent {
			s.backlog.changed.sites.add(units.SiteIndex(index))
		}
	}
}

func (r *rotation) isUrgent(index units.SiteIndex) bool {
	return int(index) < len(r.turns) &&
		r.turns[index][dispatch.Discharge].urgency+r.turns[index][dispatch.Charge].urgency > 0
}

// getSpendableEnergy returns a site's charge above its floors, or the room above its charge.
func (v *View) getSpendableEnergy(index units.SiteIndex, direction dispatch.Direction) units.WattHours {
	status := &v.Records[index].Status
	if direction == dispatch.Charge {
		return max(v.GetCapacity(index)-status.Charge, 0)
	}
	return max(status.Charge-status.RestLevel, 0)
}

// computeRunTime returns the time for which energy lasts at power, which is positive. The result is at most a year.
func computeRunTime(energy units.WattHours, power units.Watts) time.Duration {
	const maxHours = 365 * 24
	return time.Duration(min(float64(energy)/float64(power), maxHours) * float64(time.Hour))
}
