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

// findLargeSteps reports, by region, whether the planned setpoints are a large step from the saved ones.
func (l *leader) findLargeSteps(now fleet.UnixMilli) []bool {
	sums := make([]struct{ step, power, rating units.Watts }, len(l.State.Regions))
	for index, setpoint := range l.dispatch.setpoints[0] {
		site, sum := &l.State.Sites[index], &sums[l.dispatch.sites[index].Region]
		sum.step += setpoint - site.GetSetpoint(now)
		sum.power += setpoint
		sum.rating += site.RatedPower
	}
	isLarge := make([]bool, len(sums))
	for region, sum := range sums {
		isLarge[region] = sum.step.Abs() > max(sum.power.Abs()/stepPowerDivisor, sum.rating/stepRatingDivisor)
	}
	return isLarge
}

// saveLapses adds the lapses of the planned setpoints to command (D2). Only a request makes a large step: a site
// already has each change that was known in advance, and a correction should outlast a stall.
func (l *leader) saveLapses(view *View, hasNewRequest bool, command *fleet.Command) {
	state := &l.dispatch
	if !l.State.HasVersion3() {
		return
	}
	regionCount := len(l.State.Regions)
	state.steps = append(state.steps, make([]stepHistory, regionCount-len(state.steps))...)
	kinds, isDue := make([]fleet.LapseKind, regionCount), make([]bool, regionCount)
	// Prolongations are not worth their cost on fast links, and could not reach a very large fleet in time.
	if state.minRoundTrip < minProlongedRoundTrip || l.getFanOutInterval() > prolongationInterval {
		clear(state.steps)
	}
	if hasNewRequest {
		isDue = l.findLargeSteps(command.Time)
	}
	for region := range state.steps {
		history := &state.steps[region]
		kinds[region], isDue[region] = history.selectLapse(view.Now, isDue[region])
		if history.prolongAt != 0 {
			state.wakeAt = min(state.wakeAt, history.prolongAt)
		}
	}
	unresponsive := state.unresponsive
	for index := range units.SiteIndex(len(state.sites)) {
		region, saved := state.sites[index].Region, l.State.Sites[index].Lapse.Kind
		switch {
		case len(unresponsive) > 0 && unresponsive[0] == index:
			// Its setpoints are its own statement, which already includes any lapse (D3).
			unresponsive = unresponsive[1:]
			if saved != fleet.LapseNever {
				command.Lapses.Add(index, fleet.LapseNever)
			}
		case isDue[region], saved == fleet.LapseUnlessProlonged && kinds[region] != saved:
			command.Lapses.Add(index, kinds[region])
		}
	}
}
