package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// See journal/step-lapses.md for the measurements behind these values.
const (
	// A region's step is large if it exceeds both 1/stepPowerDivisor of its power and 1/stepRatingDivisor of its rating.
	stepPowerDivisor  = 10
	stepRatingDivisor = 100
	// A burst starts when burstWindow holds burstStartCount large steps. It ends when that holds fewer than
	// burstKeepCount, or after maxBurstPause without one. Two random orders a second nearly always keep it going. One
	// a second seldom starts it, and a signal never does.
	burstStartCount = 12
	burstKeepCount  = 8
	burstWindow     = 8 * time.Second
	maxBurstPause   = 3 * time.Second
	// minProlongedRoundTrip is the shortest round trip that gets prolongations. Below it, frequent steps are in doubt for
	// under 2% of the time, which is not worth the loss of an order in a stall.
	minProlongedRoundTrip = 25 * time.Millisecond
	// maxProlongedSiteCount is the largest fleet that gets prolongations.
	maxProlongedSiteCount = 70_000
)

// stepHistory holds the recent large steps of one region.
type stepHistory struct {
	// stepTimes holds the times of up to burstStartCount steps, oldest first.
	stepTimes []units.Instant
	// kind is the lapse that the newest round has selected, or LapseNever before this leader's first round.
	kind fleet.LapseKind
}

func (h *stepHistory) addStep(now units.Instant) {
	h.stepTimes = append(h.stepTimes[max(len(h.stepTimes)+1-burstStartCount, 0):], now)
}

// getBurstEnd returns the time until which a burst lasts without a further step, or zero.
func (h *stepHistory) getBurstEnd() units.Instant {
	count, requiredCount := len(h.stepTimes), burstStartCount
	if h.kind == fleet.LapseUnlessProlonged {
		requiredCount = burstKeepCount
	}
	if count < requiredCount {
		return 0
	}
	return min(h.stepTimes[count-requiredCount].Add(burstWindow), h.stepTimes[count-1].Add(maxBurstPause))
}

// hasLargeStep reports whether the setpoints that the round saves are a large step from the saved ones.
func (r *regionState) hasLargeStep(now time.Duration) bool {
	return r.step.Abs() > max(r.timetable.getPower(now).Abs()/stepPowerDivisor, r.ratedPower/stepRatingDivisor)
}

// selectLapse records a round in the history of region, and marks its sites as unsaved if their kind of lapse changes.
func (l *leader) selectLapse(now units.Instant, region *regionState, isLargeStep bool) {
	state, history := &l.dispatch, &region.history
	if history.kind == fleet.LapseNever && slices.ContainsFunc(region.sites, l.isProlonged) {
		history.stepTimes = slices.Repeat([]units.Instant{now}, burstStartCount) // The previous leader was in a burst.
	}
	if isLargeStep {
		history.addStep(now)
	}
	kind, burstEnd := fleet.LapseUnlessConfirmed, history.getBurstEnd()
	// Prolongations are not worth their cost on fast links, and could not reach a very large fleet in time.
	if now < burstEnd && state.sweep.minRoundTrip >= minProlongedRoundTrip &&
		len(state.inputs) <= maxProlongedSiteCount {
		kind, state.wakeAt = fleet.LapseUnlessProlonged, min(state.wakeAt, burstEnd)
	}
	if kind != history.kind {
		history.kind = kind
		state.unsaved.addAll(region.sites)
	}
}

func (l *leader) isProlonged(site units.SiteIndex) bool {
	return l.State.Sites[site].Lapse.Kind == fleet.LapseUnlessProlonged
}

// saveLapses adds the lapses of the command's setpoints to it (D2). Only a request makes a large step: a site
// already has each change that was known in advance, and a correction should outlast a stall. In a burst, every
// responsive site has a prolonged lapse, which stays saved through later setpoints.
func (l *leader) saveLapses(view *View, hasNewRequest bool, command *fleet.Command) {
	state := &l.dispatch
	if !l.State.HasVersion3() {
		return
	}
	isLargeStep := make([]bool, len(state.regions))
	for index := range state.regions {
		isLargeStep[index] = hasNewRequest && state.regions[index].hasLargeStep(state.getNow())
		l.selectLapse(view.Now, &state.regions[index], isLargeStep[index])
	}
	setpoints := command.Setpoints
	if slices.Contains(isLargeStep, true) {
		command.Lapses = make(fleet.SiteValues[fleet.LapseKind], 0, len(setpoints))
	}
	for index := range state.unsaved.listBelow(len(state.inputs)) {
		for len(setpoints) > 0 && setpoints[0].Site < index {
			setpoints = setpoints[1:]
		}
		input, hasSetpoint := &state.inputs[index], len(setpoints) > 0 && setpoints[0].Site == index
		switch kind := state.regions[input.Region].history.kind; {
		case !input.isResponsive:
			// Its setpoints are its own statement, which already includes any lapse (D3).
			if l.State.Sites[index].Lapse.Kind != fleet.LapseNever {
				command.Lapses.Add(index, fleet.LapseNever)
			}
		case l.isProlonged(index) != (kind == fleet.LapseUnlessProlonged),
			kind == fleet.LapseUnlessConfirmed && isLargeStep[input.Region] && hasSetpoint:
			command.Lapses.Add(index, kind)
		}
	}
}
