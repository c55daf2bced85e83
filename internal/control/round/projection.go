package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// These bound the work of a round with many intervals. See journal/many-intervals.md.
const (
	// nearIntervalCount is the number of the first intervals that every round projects, divides and corrects. It also
	// divides and corrects as many later ones, in turn.
	nearIntervalCount = 16
	// maxProjectionAge is the time for which a round without a request reuses the later intervals.
	maxProjectionAge = time.Second
	// After maxSplitVisitCount visits in nearIntervalCount splits or more, a round leaves later targets to the next.
	maxSplitVisitCount = 20_000
	// visitsPerLaterInterval makes the pause after a round with 512 intervals about as long as the round.
	visitsPerLaterInterval = 200
	// stopCommitTime is the time for which such a round is deferred, so that a stop is committed and sent before it.
	stopCommitTime = 150 * time.Millisecond
)

// projection holds the known targets within fleet.TargetHorizon. Its slices are replaced, and never changed.
type projection struct {
	intervals []fleet.TargetInterval
	// changes holds the change at the start of each interval. That of the first is from no targets.
	changes []dispatch.TargetChange
	// reusableUntil is zero once a request may have changed the intervals.
	reusableUntil fleet.UnixMilli
	// hasYielded is set once the round after this projection has been deferred for a stop.
	hasYielded bool
}

func newProjection(intervals []fleet.TargetInterval) projection {
	projected := projection{intervals: intervals, changes: make([]dispatch.TargetChange, len(intervals))}
	var previous []dispatch.Target
	for position, interval := range intervals {
		projected.changes[position], previous = dispatch.CompareTargets(previous, interval.Targets), interval.Targets
	}
	return projected
}

// projectTargets returns the projection from command on, and whether it saves a request. filter may be nil.
func (l *leader) projectTargets(command *fleet.Command, filter *claimFilter) (_ projection, hasNewRequest bool) {
	known := &l.dispatch.projection
	if len(command.Requests) == 0 && len(known.intervals) > 2*nearIntervalCount &&
		command.Time >= known.intervals[0].Start && command.Time < known.reusableUntil {
		near := l.State.ProjectNearTargets(command.Time, filter.getFilter(), nearIntervalCount)
		last := near[len(near)-1]
		position := findInterval(known.intervals, last.Start.GetOffset())
		if len(near) == nearIntervalCount && known.intervals[position].Start == last.Start &&
			slices.Equal(known.intervals[position].Targets, last.Targets) {
			return projection{
				intervals:     append(near, known.intervals[position+1:]...),
				changes:       append(newProjection(near).changes, known.changes[position+1:]...),
				reusableUntil: known.reusableUntil,
			}, false
		}
	}
	intervals, hasNewRequest := filter.projectRequests(l.State, command)
	projected := newProjection(intervals)
	projected.reusableUntil = command.Time.Add(maxProjectionAge)
	return projected, hasNewRequest
}

// countVisits returns the cost of a round's passes over the later intervals, in the unit of dispatchState.visitCount.
func (p *projection) countVisits() int {
	return max(len(p.intervals)-2*nearIntervalCount, 0) * visitsPerLaterInterval
}

// yieldToStop defers a long round without an order while a stop is to be proposed. It does so once for each round.
func (l *leader) yieldToStop(now units.Instant) {
	isStop := func(request fleet.Request) bool { return request.Change.Stop != nil }
	if known := &l.dispatch.projection; known.countVisits() > 0 && !known.hasYielded &&
		slices.ContainsFunc(l.requests, isStop) {
		known.hasYielded, l.nextCorrectionAt = true, max(l.nextCorrectionAt, now.Add(stopCommitTime))
	}
}

// getFilter returns a nil interface for a nil f.
func (f *claimFilter) getFilter() fleet.ClaimFilter {
	if f == nil {
		return nil
	}
	return f
}

// handleResults takes the results of an applied entry of the given kind. A dispatch round has projected its requests.
func (p *projection) handleResults(kind fleet.Kind, results []*fleet.Result) {
	isRefused := func(result *fleet.Result) bool { return result.Refusal != nil }
	if len(results) > 0 && (kind != fleet.KindDispatch || slices.ContainsFunc(results, isRefused)) {
		p.reusableUntil = 0
	}
}

// intervalWindow selects the intervals that one pass examines: the near ones, and as many later ones.
type intervalWindow struct {
	// nextStart is the start of the first later interval of the next pass.
	nextStart fleet.UnixMilli
}

// takePositions returns the ascending positions in intervals for the next pass.
func (w *intervalWindow) takePositions(intervals []fleet.TargetInterval) (positions []int) {
	first := max(findInterval(intervals, w.nextStart.GetOffset()), nearIntervalCount)
	first = max(min(first, len(intervals)-nearIntervalCount), 0)
	w.nextStart = 0
	for position, interval := range intervals {
		if position >= first+nearIntervalCount {
			w.nextStart = interval.Start
			break
		}
		if position < nearIntervalCount || position >= first {
			positions = append(positions, position)
		}
	}
	return positions
}
