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
	f.callStarts = append(f.callStarts, call.Start)
	window := Interval{call.Start, call.End.End}
	var targets []Target
	ambiguities := map[*Scope][]ambiguity{}
	times := f.listChanges(window, call.End.Start)
	for index, start := range times[:len(times)-1] {
		part := Interval{start, times[index+1]}
		candidates := f.listCallCandidates(fleetScope, call, start)
		for _, scope := range f.Scopes {
			if scope == fleetScope {
				ambiguities[scope] = append(ambiguities[scope], ambiguity{part, candidates})
			} else if regional := scope.listPossibleStates(start); len(regional) > 1 || regional[0].isActive {
				ambiguities[scope] = append(ambiguities[scope], ambiguity{part, regional})
			}
		}
		for step, power := range fleetScope.IteratePower(part) {
			var nearest Target
			if selected := fleetScope.selectCandidate(candidates, power); selected.isActive {
				nearest = Target{Kind: Active, Power: selected.power}
			}
			if len(targets) == 0 || targets[len(targets)-1].moveTo(0) != nearest {
				targets = append(targets, nearest.moveTo(step.Start))
			}
		}
	}
	for _, scope := range f.Scopes {
		scope.replaceAmbiguities(window, ambiguities[scope])
		if scope == fleetScope {
			scope.replaceTargets(window, targets)
		} else {
			scope.replaceTargets(window, []Target{Target{}.moveTo(window.Start)})
		}
	}
}

// listChanges returns, in ascending order, the ends of window, extra, and the times between at which a scope changes.
func (f *Fleet) listChanges(window Interval, extra units.Instant) []units.Instant {
	times := []units.Instant{window.Start, window.End, extra}
	for _, scope := range f.Scopes {
		for _, target := range scope.Targets {
			times = append(times, target.Start)
		}
		for _, part := range scope.ambiguities {
			times = append(times, part.Start, part.End)
		}
	}
	times = slices.DeleteFunc(times, func(t units.Instant) bool { return t < window.Start || t > window.End })
	slices.Sort(times)
	return slices.Compact(times)
}

// listPossibleStates returns the scope's candidates at t, or its one certain state.
func (s *Scope) listPossibleStates(t units.Instant) []candidate {
	if candidates := s.findCandidates(t); candidates != nil {
		return candidates
	}
	target := s.findTarget(t)
	return []candidate{{isActive: target.Kind == Active, power: target.Power}}
}

func (f *Fleet) listCallCandidates(fleetScope *Scope, call Call, t units.Instant) []candidate {
	var regionalPower units.Watts
	for _, scope := range f.Scopes {
		if target := scope.findTarget(t); scope != fleetScope && target.Kind == Active {
			regionalPower += max(target.Power, 0)
		}
	}
	candidates := []candidate{{isActive: true, power: call.Power}}
	for _, traded := range fleetScope.listPossibleStates(t) {
		if t >= call.End.Start {
			candidates = append(candidates, traded)
		}
		if !traded.isActive || traded.power < 0 {
			traded.power = regionalPower
		}
		candidates = append(candidates, candidate{isActive: true, power: call.Power + traded.power})
	}
	return candidates
}

func (t Target) moveTo(start units.Instant) Target {
	if t.Kind != Active {
		t = Target{}
	}
	t.AnnouncedAt, t.Start = start, start
	return t
}

// replaceAmbiguities replaces the ambiguities within window.
func (s *Scope) replaceAmbiguities(window Interval, inside []ambiguity) {
	var before, after []ambiguity
	for _, part := range s.ambiguities {
		if part.Start < window.Start {
			before = append(before, ambiguity{Interval{part.Start, min(part.End, window.Start)}, part.candidates})
		}
		if part.End > window.End {
			after = append(after, ambiguity{Interval{max(part.Start, window.End), part.End}, part.candidates})
		}
	}
	s.ambiguities = slices.Concat(before, inside, after)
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
