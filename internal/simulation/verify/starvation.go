package verify

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// stallEffectTime is how long after its end a stall can cause a violation: a lease expires, and its site returns.
const stallEffectTime = leaseDuration + recoveryTime

// checkStalls sets report.Starvation and report.IsInvalid, after Check. It removes no violation, so a stall can
// turn a failed run into one without a verdict, and never into a pass.
func (c *Checker) checkStalls(report *Report) {
	var stalls intervalSet
	var longest time.Duration
	processCount := 0
	for _, value := range c.sites.Range {
		s, _ := value.(*site)
		previousCount := len(stalls)
		for _, stall := range s.stalls {
			if !s.stops.overlaps(stall) { // An injected pause is part of the scenario.
				stalls, longest = append(stalls, stall), max(longest, stall.end.Sub(stall.start))
			}
		}
		processCount += min(len(stalls)-previousCount, 1)
	}
	if len(stalls) == 0 {
		return
	}
	stallCount := len(stalls)
	stalls = mergeIntervals(stalls)
	report.Starvation = fmt.Sprintf("%d of %d site processes stalled %d times for up to %.1f s, from %.0f s to %.0f s",
		processCount, report.SiteProcessCount, stallCount, longest.Seconds(),
		stalls[0].start.Sub(c.run.Start).Seconds(), stalls[len(stalls)-1].end.Sub(c.run.Start).Seconds())
	report.IsInvalid = len(report.Violations) > 0 &&
		!slices.ContainsFunc(report.Violations, func(violation Violation) bool {
			t := c.run.Start.Add(time.Duration(violation.Time * float64(time.Second)))
			window, exists := findStallWindow(violation, interval{t, t})
			return !exists || !stalls.overlaps(window)
		})
}

// checkSockets invalidates a run in which a site lacked a UDP socket, because the scenario did not run as specified.
// A violation that no stall can explain still fails it.
func (c *Checker) checkSockets(report *Report) {
	var first *site
	siteCount := 0
	for _, value := range c.sites.Range {
		if s, _ := value.(*site); s.socketFailure != nil {
			siteCount++
			if first == nil || s.id < first.id {
				first = s
			}
		}
	}
	if first != nil {
		report.SocketFailures = fmt.Sprintf("%d of %d sites could not open a UDP socket, such as %s: %s",
			siteCount, report.SiteCount, first.id, first.socketFailure.Reason)
		report.IsInvalid = report.IsInvalid || len(report.Violations) == 0
	}
}

// findStallWindow returns the times at which a stall can have caused violation, which occurred at moment. No stall can
// cause a violation of safety, because a controller's commands end by themselves (S2).
func findStallWindow(violation Violation, moment interval) (window interval, exists bool) {
	// A time off target counts from its start, which the stall that made it too long may follow.
	recent := interval{moment.start.Add(-stallEffectTime), moment.end.Add(recoveryTime)}
	hasDetail := func(text string) bool { return strings.Contains(violation.Detail, text) }
	switch violation.Promise {
	case Allocation, Convergence, Maintenance, Refusal, Renewal, Tracking:
		return recent, true
	case Fallback:
		return recent, hasDetail("was not in fallback") || hasDetail("held a lease more than")
	case Staleness:
		// A stored timestamp is shown by any later read.
		return interval{0, moment.end}, hasDetail("from that of reading")
	default:
		return interval{}, false
	}
}
