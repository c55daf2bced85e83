package fleet

import (
	"iter"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
)

const (
	// TargetHorizon is the time ahead for which envelopes hold the known changes of target (D2).
	TargetHorizon = lease.Duration
	// MaxIntervalCount bounds the work of a round. It allows two changes in every region.
	MaxIntervalCount = 2 * MaxRegionCount
)

// TargetInterval holds the targets of all scopes from Start to the start of the next interval.
type TargetInterval struct {
	Start   UnixMilli
	Targets []dispatch.Target
}

// ProjectTargets returns the targets that would hold from command on, without changing the state. The first interval
// starts at the command's time. All requests of command must satisfy Change.IsDispatch.
func (s *State) ProjectTargets(command *Command) []TargetInterval {
	intervals, _ := s.ProjectRequests(command, nil)
	return intervals
}

// ClaimFilter selects the power that dispatch serves of the saved claims.
type ClaimFilter interface {
	// Apply returns what is served of active, which lists the claims of the given time. It may change active.
	Apply(active []position.Claim, at UnixMilli) []position.Claim
	// MergeNextChange returns the earlier of next and its own first change after the given time. Zero means none.
	MergeNextChange(next, after UnixMilli) UnixMilli
}

// ProjectRequests is ProjectTargets with a filter, which may be nil. It also reports whether a request would be saved, and
// not refused or repeated.
func (s *State) ProjectRequests(
	command *Command, filter ClaimFilter,
) (intervals []TargetInterval, hasNewRequest bool) {
	if len(command.Requests) == 0 && filter == nil && s.hasConstantTargets(command.Time) {
		served := s.ListActiveClaims(command.Time)
		s.RestrictOffsets(served, command.Time)
		return []TargetInterval{{Start: command.Time, Targets: position.ComputeTargets(served)}}, false
	}
	projection := transaction{State: s.cloneTargetSources(), command: command}
	projection.advanceTargets(command)
	for index := range command.Requests {
		if request := &command.Requests[index]; s.FindResult(&request.Change) == nil {
			projection.applyRequest(request)
		}
	}
	isSaved := func(result *Result) bool { return result.Refusal == nil }
	return projection.listIntervals(command.Time, filter, MaxIntervalCount),
		slices.ContainsFunc(projection.effect.Results, isSaved)
}

// ProjectNearTargets returns the first maxCount intervals of ProjectRequests for a command without requests at now.
func (s *State) ProjectNearTargets(now UnixMilli, filter ClaimFilter, maxCount int) []TargetInterval {
	projection := s.cloneTargetSources()
	projection.advanceTargets(&Command{Time: now})
	return projection.listIntervals(now, filter, maxCount)
}

// listIntervals returns at most maxCount intervals of iterateTargets, up to TargetHorizon after start.
func (s *State) listIntervals(start UnixMilli, filter ClaimFilter, maxCount int) (intervals []TargetInterval) {
	for interval := range s.iterateTargets(start, filter) {
		if interval.Start > start.Add(TargetHorizon) || len(intervals) == maxCount {
			break
		}
		// A timetable is short, so it leaves out a change without an effect, such as that of a hidden schedule.
		if len(intervals) == 0 || !slices.Equal(interval.Targets, intervals[len(intervals)-1].Targets) {
			intervals = append(intervals, interval)
		}
	}
	return intervals
}

// hasConstantTargets reports whether no target changes up to TargetHorizon after now. That holds for most of the
// leader's scans, which then need no copy of the state.
func (s *State) hasConstantTargets(now UnixMilli) bool {
	next, hasSteppedBack := s.GetNextTargetChange(now), now < s.GetAdvancedTime()
	return !hasSteppedBack && (next == 0 || next > now.Add(TargetHorizon))
}

// iterateTargets returns every interval from start, to which s has advanced. It advances s further.
func (s *State) iterateTargets(start UnixMilli, filter ClaimFilter) iter.Seq[TargetInterval] {
	return func(yield func(TargetInterval) bool) {
		for start != 0 {
			served, next := s.ListActiveClaims(start), s.GetNextTargetChange(start)
			if s.RestrictOffsets(served, start); filter != nil {
				served, next = filter.Apply(served, start), filter.MergeNextChange(next, start)
			}
			if !yield(TargetInterval{Start: start, Targets: position.ComputeTargets(served)}) {
				return
			}
			start = next
			s.advanceTargets(&Command{Time: start})
		}
	}
}

// GetDueTargetChange returns the first change of a target that is due at now and that no entry has recorded, or 0.
func (s *State) GetDueTargetChange(now UnixMilli) UnixMilli {
	if next := s.GetNextTargetChange(0); next <= now {
		return next
	}
	return 0
}

// GetTargets returns the target of each scope that has one. The state must have advanced to the given time.
func (s *State) GetTargets(at UnixMilli) []dispatch.Target {
	return position.ComputeTargets(s.ListActiveClaims(at))
}

// cloneTargetSources returns a state with a private copy of everything that a dispatch request changes. It shares
// whatever can refuse such a request, because the sites get the setpoints of a projection even if the request is refused.
func (s *State) cloneTargetSources() *State {
	book := OrderBook{
		Open:   slices.Clone(s.Orders.Open),
		Closed: slices.Clone(s.Orders.getRecentlyClosed()),
		LastID: s.Orders.LastID,
	}
	return &State{
		ClusterVersion: s.ClusterVersion, Regions: s.Regions, Groups: s.Groups, groups: s.groups, Orders: book,
		Calls:     s.Calls.cloneOpen(),
		Awards:    s.Awards.cloneOpen(),
		Tokens:    s.Tokens,
		Schedules: s.Schedules.cloneOpen(), Signals: slices.Clone(s.Signals), LastLostCallID: s.LastLostCallID,
	}
}

// advanceTargets starts and ends everything that is due at the command's time.
func (s *State) advanceTargets(command *Command) {
	s.advanceOrders(command)
	s.Calls.advance(command.Time)
	s.Schedules.advance(command.Time)
	s.Awards.advance(command.Time)
	s.Signals.advance(command.Time)
}

// GetTradingTargets is GetTargets without the standby call.
func (s *State) GetTradingTargets(at UnixMilli) []dispatch.Target {
	isCall := func(claim position.Claim) bool { return claim.Kind == position.KindCall }
	return position.ComputeTargets(slices.DeleteFunc(s.ListActiveClaims(at), isCall))
}

// GetNextTargetChange returns the first change of a target after the given time, to which the state has advanced, or 0.
func (s *State) GetNextTargetChange(UnixMilli) UnixMilli {
	next := s.Awards.mergeNextChange(s.Schedules.mergeNextChange(s.Orders.GetNextTransition()))
	return s.Calls.mergeNextChange(s.Signals.mergeNextChange(next))
}

// GetAdvancedTime returns the time to which the open schedules and awards have advanced.
func (s *State) GetAdvancedTime() UnixMilli {
	if len(s.Awards.Open) > 0 {
		return s.Awards.AdvancedTo
	}
	return s.Schedules.AdvancedTo
}
