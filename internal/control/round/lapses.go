package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// See journal/step-lapses.md for the measurements behind these values.
const (
	// A zone's step is large if it exceeds both 1/stepPowerDivisor of its power and 1/stepRatingDivisor of its rating.
	stepPowerDivisor  = 10
	stepRatingDivisor = 100
	// A burst starts when burstWindow holds burstStartCount large steps. It ends when that holds fewer than
	// burstKeepCount, or after maxBurstPause without one. Two random orders a second nearly always keep it going. One
	// a second seldom starts it, and a signal never does.
	burstStartCount = 12
	burstKeepCount  = 8
	burstWindow     = 8 * time.Second
	maxBurstPause   = 3 * time.Second
)

// stepHistory holds the recent large steps of one zone.
type stepHistory struct {
	// stepTimes holds the times of up to burstStartCount steps, oldest first.
	stepTimes []units.Instant
	isBurst   bool
}

// addStep records a large step, and returns its lapse. The steps of a burst are final: one of them would so often await
// its confirmation that a stall of the center would return the fleet to an earlier order (D2).
func (h *stepHistory) addStep(now units.Instant) fleet.LapseKind {
	requiredCount := burstStartCount
	if h.isBurst {
		requiredCount = burstKeepCount
	}
	isPaused := len(h.stepTimes) > 0 && now.Sub(h.stepTimes[len(h.stepTimes)-1]) >= maxBurstPause
	h.stepTimes = append(h.stepTimes[max(len(h.stepTimes)+1-burstStartCount, 0):], now)
	first := len(h.stepTimes) - requiredCount
	h.isBurst = !isPaused && first >= 0 && now.Sub(h.stepTimes[first]) < burstWindow
	if h.isBurst {
		return fleet.LapseNever
	}
	return fleet.LapseUnlessConfirmed
}

// hasLargeStep reports whether the setpoints that the round saves are a large step from the saved ones.
func (z *zoneState) hasLargeStep(now time.Duration) bool {
	return z.step.Abs() > max(z.timetable.getPower(now).Abs()/stepPowerDivisor, z.ratedPower/stepRatingDivisor)
}

// isProlonged reports whether a leader of an earlier release has left a lapse to zero in the envelope of site.
func (l *leader) isProlonged(site units.SiteIndex) bool {
	return l.State.Sites[site].Lapse.Kind == fleet.LapseUnlessProlonged
}

// saveLapses adds the lapses of sites, which include those of the command's setpoints, to it (D2). Only a request makes
// a large step: a site
// already has each change that was known in advance, and a correction should outlast a stall.
func (l *leader) saveLapses(view *View, sites []units.SiteIndex, hasNewRequest bool, command *fleet.Command) {
	state := &l.dispatch
	if !l.State.SavesLapses() {
		return
	}
	isLargeStep, kinds := make([]bool, len(state.zones)), make([]fleet.LapseKind, len(state.zones))
	for index, zone := range state.zones {
		if hasNewRequest && zone.hasLargeStep(state.getNow()) {
			isLargeStep[index], kinds[index] = true, zone.history.addStep(view.Now)
		}
	}
	parts := mapParts(l, sites, func(sites []units.SiteIndex) (lapses fleet.SiteValues[fleet.LapseKind]) {
		first, _ := searchSite(command.Setpoints, sites[0])
		setpoints := command.Setpoints[first:]
		if slices.Contains(kinds, fleet.LapseUnlessConfirmed) {
			lapses = slices.Grow(lapses, min(len(setpoints), len(sites)))
		}
		for _, index := range sites {
			for len(setpoints) > 0 && setpoints[0].Site < index {
				setpoints = setpoints[1:]
			}
			input, hasSetpoint := &state.inputs[index], len(setpoints) > 0 && setpoints[0].Site == index
			hasStep := isLargeStep[input.zone.index] && hasSetpoint
			switch {
			// The setpoints of an unresponsive site are its own statement, which already includes any lapse (D3).
			case !input.isResponsive, l.isProlonged(index), hasStep && kinds[input.zone.index] == fleet.LapseNever:
				if l.State.Sites[index].Lapse.Kind != fleet.LapseNever {
					lapses.Add(index, fleet.LapseNever)
				}
			case hasStep:
				lapses.Add(index, fleet.LapseUnlessConfirmed)
			}
		}
		return lapses
	})
	command.Lapses = slices.Concat(parts...)
}
