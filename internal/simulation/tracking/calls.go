package tracking

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// Call is a standby call as its sender knows it.
type Call struct {
	Power units.Watts
	Start units.Instant
	// End bounds the time at which the call ends.
	End Interval
}

// AddCall makes call the target of fleetScope, which is one of f.Scopes. Call it after ResolveOrders, by start time.
//
// A call outranks orders, and its sender cannot know whether the fleet has energy for both (D5). The target is
// therefore the call alone or the call plus the ordered discharge, whichever is nearer, and regions have none.
func (f *Fleet) AddCall(fleetScope *Scope, call Call) {
	window := Interval{call.Start, call.End.End}
	f.callStarts = append(f.callStarts, call.Start)
	var targets []Target
	for _, part := range []Interval{{call.Start, call.End.Start}, call.End} {
		for step, power := range fleetScope.IteratePower(part) {
			candidates := []Target{
				{Kind: Active, Power: call.Power}, {Kind: Active, Power: call.Power + f.sumOrderedDischarge(step.Start)},
			}
			if part == call.End {
				candidates = append(candidates, fleetScope.findTarget(step.Start))
			}
			nearest := fleetScope.selectTarget(candidates, power)
			if len(targets) == 0 || targets[len(targets)-1].moveTo(0) != nearest {
				targets = append(targets, nearest.moveTo(step.Start))
			}
		}
	}
	for _, scope := range f.Scopes {
		if scope == fleetScope {
			scope.replaceTargets(window, targets)
		} else {
			scope.replaceTargets(window, []Target{Target{}.moveTo(window.Start)})
		}
	}
}

func (t Target) moveTo(start units.Instant) Target {
	if t.Kind != Active {
		t = Target{}
	}
	t.AnnouncedAt, t.Start = start, start
	return t
}

// sumOrderedDischarge returns the fleet's discharge target at t, or without one the sum of the regions'.
func (f *Fleet) sumOrderedDischarge(t units.Instant) (sum units.Watts) {
	for _, scope := range f.Scopes {
		switch target := scope.findTarget(t); {
		case target.Kind != Active || target.Power < 0:
		case scope.Region == "":
			return target.Power
		default:
			sum += target.Power
		}
	}
	return sum
}

// selectTarget returns the first candidate that power meets, or else the one that it misses least.
func (s *Scope) selectTarget(candidates []Target, power units.Watts) Target {
	getExcess := func(target Target) units.Watts {
		if target.Kind != Active {
			return 0
		}
		return max((target.Power-power).Abs()-s.getTolerance(target.Power), 0)
	}
	return slices.MinFunc(candidates, func(x, y Target) int { return int(getExcess(x) - getExcess(y)) }).moveTo(0)
}

// replaceTargets replaces the timeline within window, and resumes the earlier one at its end.
func (s *Scope) replaceTargets(window Interval, targets []Target) {
	before := slices.DeleteFunc(slices.Clone(s.Targets), func(t Target) bool { return t.Start >= window.Start })
	resumed := s.findTarget(window.End).moveTo(window.End)
	after := slices.DeleteFunc(s.Targets, func(t Target) bool { return t.Start <= window.End })
	if len(targets) == 0 || targets[len(targets)-1].moveTo(window.End) != resumed {
		targets = append(targets, resumed)
	}
	s.Targets = slices.Concat(before, targets, after)
}
