package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/lease"
)

const (
	// anticipationHorizon is the time ahead within which a step of a timetable may be too near to be withdrawn.
	// It covers a commit, the link and several lost packets.
	anticipationHorizon = time.Second
	// A correction first considers minCandidateCount sites, and then candidateGrowthFactor times as many until
	// they suffice.
	minCandidateCount     = 256
	candidateGrowthFactor = 4
	// anticipationVisitCount is the number of visits, beyond one for each site, after which a round anticipates no
	// more.
	anticipationVisitCount = 50_000
)

// correctTimetables removes the error of the summed timetables at the start of each interval, and at each change of
// that sum within a lease, so that an outage of the center misses none. options.IsExact applies to the first only.
func (l *leader) correctTimetables(view *View, options dispatch.Options) {
	state := &l.dispatch
	horizon := state.getNow() + lease.Duration
	state.removeOutdatedSteps()
	maxVisitCount := state.visitCount + len(state.inputs) + anticipationVisitCount
	for _, position := range state.correctionWindow.takePositions(state.intervals) {
		interval := state.intervals[position]
		if len(interval.Targets) == 0 {
			continue
		}
		at, end := interval.Start.GetOffset(), getIntervalEnd(state.intervals, position)
		for at < end {
			isComplete := l.correctPower(view, position, at, options)
			if !isComplete && state.isDistantStep(position, at, anticipationHorizon) {
				break // Each further offset would visit every site.
			}
			at, options.IsExact = state.findNextChange(at), false
			if at > horizon || state.visitCount > maxVisitCount {
				break
			}
		}
	}
}

// recordOutdatedSteps notes the changes of previous, the counted timetable of a silent site, that next lacks.
func (s *dispatchState) recordOutdatedSteps(previous, next *lease.Timetable) {
	for _, change := range previous.Changes {
		if next.GetNextChange(change.Offset-1) != change.Offset {
			s.outdatedSteps = append(s.outdatedSteps, change.Offset)
		}
	}
}

// removeOutdatedSteps removes the steps that made up for a change that a site no longer states. A correction would add
// opposite steps at other sites instead, and no two sites step at quite the same time.
func (s *dispatchState) removeOutdatedSteps() {
	offsets := slices.DeleteFunc(s.outdatedSteps, func(at time.Duration) bool {
		return !s.isDistantStep(findInterval(s.intervals, at), at, rampLeadTime)
	})
	s.outdatedSteps = offsets[:0]
	if len(offsets) == 0 {
		return
	}
	slices.Sort(offsets)
	for index := range s.stepping.listBelow(len(s.inputs)) {
		for _, change := range s.inputs[index].timetable.Changes {
			if _, isOutdated := slices.BinarySearch(offsets, change.Offset); isOutdated {
				position := findInterval(s.intervals, change.Offset)
				s.removeStep(index, change.Offset, s.findTargetEnd(s.inputs[index].Region, position))
			}
		}
	}
}

// isDistantStep reports whether the offset at is over leadTime ahead, and after the start of the interval at position.
func (s *dispatchState) isDistantStep(position int, at, leadTime time.Duration) bool {
	return at > s.getNow()+leadTime && at > s.intervals[position].Start.GetOffset()
}

// findNextChange returns the first offset after at where the summed timetables of any zone change, or lease.Never.
func (s *dispatchState) findNextChange(at time.Duration) time.Duration {
	next := lease.Never
	for _, zone := range s.zones {
		next = min(next, zone.timetable.getNextChange(at))
	}
	return next
}

// correctPower removes the error at the offset at of the interval at position. Only a correction that considers
// every site may use power that a site cannot spare or sustain. It reports whether no error is left.
func (l *leader) correctPower(view *View, position int, at time.Duration, options dispatch.Options) (isComplete bool) {
	state, targets := &l.dispatch, l.dispatch.intervals[position].Targets
	candidateCount := 0
	countCandidates := func(zone *zoneState) int {
		if candidateCount == 0 || !dispatch.HasTarget(targets, zone.scope) {
			return 0
		}
		siteCount := max(len(state.inputs), 1)
		return (candidateCount*len(zone.sites) + siteCount - 1) / siteCount
	}
	hasOnTop := slices.ContainsFunc(targets, func(target dispatch.Target) bool { return target.OnTop != 0 })
	for avoidsRegions := state.hasSuspectDownlink(view.Now); ; {
		isAll := l.selectSites(view, position, at, countCandidates)
		if avoidsRegions {
			state.holdSuspectMembers(view.Now)
		}
		// A mere suspicion justifies no later tier, but a target with OnTop is never corrected within the first alone.
		options.UsesFirstTierOnly = !isAll || avoidsRegions && !hasOnTop
		isComplete = dispatch.AdjustWithOptions(state.sites, targets, state.setpoints, options)
		if isComplete || isAll && !options.UsesFirstTierOnly {
			break
		}
		avoidsRegions = avoidsRegions && !isAll
		candidateCount = max(candidateCount*candidateGrowthFactor, minCandidateCount)
	}
	state.applySetpoints(position, at)
	for _, zone := range state.zones {
		zone.cursor += countCandidates(zone)
	}
	return isComplete
}
