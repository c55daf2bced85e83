package round

import (
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/lease"
)

const (
	// anticipationHorizon is the time ahead for which timetables make up for the known changes of other sites.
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
// that sum within anticipationHorizon. isExact removes errors within the deadband too.
func (l *leader) correctTimetables(view *View, isExact bool) {
	state := &l.dispatch
	horizon := state.getNow() + anticipationHorizon
	maxVisitCount := state.visitCount + len(state.inputs) + anticipationVisitCount
	for position, interval := range state.intervals {
		if len(interval.Targets) == 0 {
			continue
		}
		at, end := interval.Start.GetOffset(), getIntervalEnd(state.intervals, position)
		for at < end {
			l.correctPower(view, position, at, isExact)
			at, isExact = state.findNextChange(at), false
			if at > horizon && at < end {
				state.wakeAt = min(state.wakeAt, view.Now.Add(at-horizon))
			}
			if at > horizon || state.visitCount > maxVisitCount {
				break
			}
		}
	}
}

// findNextChange returns the first offset after at where the summed timetables of any region change, or lease.Never.
func (s *dispatchState) findNextChange(at time.Duration) time.Duration {
	next := lease.Never
	for region := range s.regions {
		next = min(next, s.regions[region].timetable.getNextChange(at))
	}
	return next
}

// correctPower removes the error at the offset at of the interval at position. Only a correction that considers
// every site may use power that a site cannot spare or sustain.
func (l *leader) correctPower(view *View, position int, at time.Duration, isExact bool) {
	state, targets := &l.dispatch, l.dispatch.intervals[position].Targets
	candidateCount := 0
	countCandidates := func(region int) int {
		if !dispatch.HasTarget(targets, region) {
			return 0
		}
		siteCount := max(len(state.inputs), 1)
		return (candidateCount*len(state.regions[region].sites) + siteCount - 1) / siteCount
	}
	for {
		isAll := l.selectSites(view, position, at, countCandidates)
		options := dispatch.Options{IsExact: isExact, UsesFirstTierOnly: !isAll}
		if dispatch.AdjustWithOptions(state.sites, targets, state.setpoints, options) || isAll {
			break
		}
		candidateCount = max(candidateCount*candidateGrowthFactor, minCandidateCount)
	}
	state.applySetpoints(position, at)
	for region := range state.regions {
		state.regions[region].cursor += countCandidates(region)
	}
}
