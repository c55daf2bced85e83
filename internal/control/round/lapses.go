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
	// Large steps are frequent from the time at which burstWindow holds burstStartCount of them, until it holds fewer
	// than burstEndCount. Two random orders a second usually reach that, and one rarely does.
	burstStartCount = 14
	burstEndCount   = 10
	burstWindow     = 7 * time.Second
	// minProlongedRoundTrip is the shortest round trip that gets prolongations. Below it, frequent steps are in doubt for
	// under 2% of the time, which is not worth the loss of an order in a stall.
	minProlongedRoundTrip = 25 * time.Millisecond
	// maxProlongedSiteCount is the largest fleet that gets prolongations.
	maxProlongedSiteCount = 70_000
	// prolongationInterval leaves the rest of fleet.ProlongationTimeout for the commit and for retries.
	prolongationInterval = fleet.ProlongationTimeout / 2
)

// stepHistory holds the recent large steps of one region.
type stepHistory struct {
	// stepTimes holds the times of the steps in burstWindow, oldest first.
	stepTimes []units.Instant
	// prolongAt is the time of the next prolongation. It is zero unless large steps are frequent.
	prolongAt units.Instant
}

// selectLapse records a round. It returns the region's kind of lapse, and whether the round must save that lapse.
func (h *stepHistory) selectLapse(now units.Instant, isLargeStep bool) (kind fleet.LapseKind, isDue bool) {
	h.stepTimes = slices.DeleteFunc(h.stepTimes, func(at units.Instant) bool { return now.Sub(at) > burstWindow })
	if isLargeStep {
		h.stepTimes = append(h.stepTimes, now)
	}
	startsBurst := len(h.stepTimes) >= burstStartCount
	continuesBurst := h.prolongAt != 0 && len(h.stepTimes) >= burstEndCount
	if !startsBurst && !continuesBurst {
		h.prolongAt = 0
		return fleet.LapseUnlessConfirmed, isLargeStep
	}
	isDue = isLargeStep || now >= h.prolongAt
	if isDue {
		h.prolongAt = now.Add(prolongationInterval)
	}
	return fleet.LapseUnlessProlonged, isDue
}

// hasLargeStep reports whether the setpoints that the round saves are a large step from the saved ones.
func (r *regionState) hasLargeStep(now time.Duration) bool {
	return r.step.Abs() > max(r.timetable.getPower(now).Abs()/stepPowerDivisor, r.ratedPower/stepRatingDivisor)
}

// saveLapses adds the lapses of the command's setpoints to it (D2). Only a request makes a large step: a site
// already has each change that was known in advance, and a correction should outlast a stall.
func (l *leader) saveLapses(view *View, hasNewRequest bool, command *fleet.Command) {
	state := &l.dispatch
	if !l.State.HasVersion3() {
		return
	}
	kinds, isDue := make([]fleet.LapseKind, len(state.regions)), make([]bool, len(state.regions))
	for index := range state.regions {
		region := &state.regions[index]
		wasProlonged := region.history.prolongAt != 0
		// Prolongations are not worth their cost on fast links, and could not reach a very large fleet in time.
		if state.sweep.minRoundTrip < minProlongedRoundTrip || len(state.inputs) > maxProlongedSiteCount {
			region.history = stepHistory{}
		}
		isLargeStep := hasNewRequest && region.hasLargeStep(state.getNow())
		kinds[index], isDue[index] = region.history.selectLapse(view.Now, isLargeStep)
		isProlonged := region.history.prolongAt != 0
		if isProlonged {
			state.wakeAt = min(state.wakeAt, region.history.prolongAt)
		}
		if isProlonged && isDue[index] || wasProlonged && !isProlonged {
			state.unsaved.addAll(region.sites)
		}
	}
	setpoints := command.Setpoints
	if slices.Contains(isDue, true) {
		command.Lapses = make(fleet.SiteValues[fleet.LapseKind], 0, len(setpoints))
	}
	for index := range state.unsaved.listBelow(len(state.inputs)) {
		for len(setpoints) > 0 && setpoints[0].Site < index {
			setpoints = setpoints[1:]
		}
		input, hasSetpoint := &state.inputs[index], len(setpoints) > 0 && setpoints[0].Site == index
		switch kind := kinds[input.Region]; {
		case !input.isResponsive:
			// Its setpoints are its own statement, which already includes any lapse (D3).
			if l.State.Sites[index].Lapse.Kind != fleet.LapseNever {
				command.Lapses.Add(index, fleet.LapseNever)
			}
		case isDue[input.Region] && (hasSetpoint || kind == fleet.LapseUnlessProlonged),
			kind != fleet.LapseUnlessProlonged && l.State.Sites[index].Lapse.Kind == fleet.LapseUnlessProlonged:
			command.Lapses.Add(index, kind)
		}
	}
}
