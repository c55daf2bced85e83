package verify

import (
	"maps"
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

const (
	// stopTimeout is the time in which an undisturbed site must stop.
	stopTimeout = 5 * time.Second
	// selfDischargeDivisor is the ratio of rated power to the most that replaces self-discharge under a stop.
	selfDischargeDivisor = 200
)

// stop is a request for a stop that may be saved.
type stop struct {
	request
	// resumption bounds the time at which it ended.
	resumption interval
}

func (a *analysis) newStop(r request) *stop {
	found := &stop{r, interval{endOfTime, endOfTime}}
	for _, other := range a.requests {
		if r.Stop.ID != 0 && other.ResumedStop == r.Stop.ID && other.Outcome != history.Refused {
			found.resumption.start = min(found.resumption.start, other.SentAt)
			if other.Outcome == history.Saved {
				found.resumption.end = min(found.resumption.end, other.repliedAt)
			}
		}
	}
	return found
}

func (a *analysis) indexStop(r request) {
	found := a.newStop(r)
	for _, s := range a.sites {
		if r.Stop.Site == s.id || r.Stop.Site == "" && s.isInScope(r.Stop.Region) {
			s.operatorStops = append(s.operatorStops, found)
		}
	}
}

// listSuspensions returns the times at which the site may be drained or stopped.
func (s *site) listSuspensions() intervalSet {
	suspensions := s.listDrains()
	for _, stop := range s.operatorStops {
		suspensions = append(suspensions, interval{stop.SentAt, stop.resumption.end})
	}
	return mergeIntervals(suspensions)
}

func (s *site) mayBeStopped(window interval) bool {
	return slices.ContainsFunc(s.operatorStops, func(stop *stop) bool {
		return interval{stop.SentAt, stop.resumption.end}.overlaps(window)
	})
}

// checkStops checks that each saved stop reaches the sites in time, holds until its end, and was answered truly (G3).
func (a *analysis) checkStops() {
	delays := map[units.Instant][]time.Duration{} // By scheduled time, which the stops of one event share.
	for _, s := range a.sites {
		for _, stop := range s.operatorStops {
			if stop.Outcome != history.Saved {
				continue
			}
			end := min(stop.resumption.start, a.run.SettledAt).Add(-s.clockError)
			a.checkStopReply(s, stop, end)
			restingSince := a.checkStoppedSite(s, stop, end)
			due := interval{stop.SentAt, stop.SentAt.Add(stopTimeout)}
			if due.end > end || s.isDisturbed(due, nil) || a.disruptions.overlaps(due) {
				continue
			}
			delays[stop.ScheduledAt] = append(delays[stop.ScheduledAt], restingSince.Sub(stop.ScheduledAt))
			if a.countCheck(Stop, restingSince > due.end) {
				a.addViolation(Stop, due.end, "site %s has not stopped within %s", s.id, stopTimeout)
			}
		}
	}
	a.reportStopLatencies(delays)
}

// checkCohortStops is checkStops for synthetic sites, whose sums do not show the reply's sites.
func (a *syntheticAnalysis) checkCohortStops() {
	delays := map[units.Instant][]time.Duration{}
	for _, r := range a.requests {
		if r.Stop == nil || r.Outcome != history.Saved {
			continue
		}
		end, due := min(a.newStop(r).resumption.start, a.run.SettledAt), interval{r.SentAt, r.SentAt.Add(stopTimeout)}
		for _, c := range a.cohorts {
			if !tracking.ContainsPath(r.Stop.Region, c.Region) {
				continue
			}
			stopTimes := a.listStopTimes(c, interval{r.SentAt, end})
			if due.end > end || c.silences.overlaps(due) || a.disruptions.overlaps(due) {
				continue
			}
			for _, at := range stopTimes {
				delays[r.ScheduledAt] = append(delays[r.ScheduledAt], at.Sub(r.ScheduledAt))
			}
			if count := c.SiteCount - c.findTotals(due.end).StoppedCount; a.countCheck(Stop, count > 0) {
				a.addViolation(Stop, due.end, "%d sites %s have not stopped within %s", count, c.member.id, stopTimeout)
			}
		}
	}
	a.reportStopLatencies(delays)
}

// listStopTimes returns the time in window at which each site of c stopped, and checks that none starts again.
func (a *syntheticAnalysis) listStopTimes(c *cohort, window interval) []units.Instant {
	times := slices.Repeat([]units.Instant{window.start}, c.findTotals(window.start).StoppedCount)
	for _, change := range c.changes {
		if change.time <= window.start || change.time >= window.end {
			continue
		}
		if a.countCheck(Stop, change.StoppedCount < 0) {
			a.addViolation(Stop, change.time, "%d sites %s run again under a stop", -change.StoppedCount, c.member.id)
		}
		for range change.StoppedCount {
			times = append(times, change.time)
		}
	}
	for len(times) < c.SiteCount {
		times = append(times, window.end)
	}
	return times
}

func (a *analysis) reportStopLatencies(delays map[units.Instant][]time.Duration) {
	for _, scheduledAt := range slices.Sorted(maps.Keys(delays)) {
		slices.Sort(delays[scheduledAt])
		a.report.StopLatencies = append(a.report.StopLatencies, summarizeDurations(delays[scheduledAt]))
	}
}

// checkStoppedSite checks the time from the site's first envelope under stop until end. It returns the time from which
// the site had that envelope and no power, or end.
func (a *analysis) checkStoppedSite(s *site, stop *stop, end units.Instant) (restingSince units.Instant) {
	first := slices.IndexFunc(s.states, func(current state) bool { return !current.Version.Before(stop.Version) })
	if first < 0 || s.states[first].start >= end {
		return end
	}
	for _, current := range s.states[first : s.findStateIndex(end)+1] {
		if a.countCheck(Stop, !current.IsOperatorStop && !current.IsStop || current.Share != s.states[first].Share) {
			a.addViolation(Stop, current.start, "site %s has an envelope without its stop, or with a new share", s.id)
			break
		}
	}
	restingSince = s.states[first].start
	if index := s.battery.findIndex(
		restingSince,
	); s.isRunning(
		&s.battery[index],
	) { // The command precedes the envelope.
		restingSince = min(s.battery.getEnd(index), end)
	}
	if part := s.findRunningSegment(interval{restingSince, end}); a.countCheck(Stop, part != nil) {
		a.addViolation(Stop, part.start, "site %s runs at %d W under a stop", s.id, part.power)
	}
	return restingSince
}

// checkStopReply checks that a site does no more than the reply said.
func (a *analysis) checkStopReply(s *site, stop *stop, end units.Instant) {
	listed, isListed := stop.Stop.Running[s.id]
	isRetired := s.retiredAt < stop.repliedAt // Its fallback is outside the fleet, unlike its setpoints.
	if !stop.Stop.HasReport || listed.ShavesPeaks || isRetired && s.findState(stop.repliedAt).HasImportLimit {
		return
	}
	window := interval{max(stop.repliedAt, listed.TradesUntil).Add(s.clockError), end}
	for part := s.findRunningSegment(window); part != nil; part = s.findRunningSegment(window) {
		mayRecharge := (isListed || isRetired) && part.power < 0 && s.isBelowRestLevel(part)
		if a.countCheck(Stop, !mayRecharge) {
			a.addViolation(Stop, max(part.start, window.start),
				"site %s runs at %d W, which the reply to its stop excluded", s.id, part.power)
			return
		}
		window.start = s.battery.getEnd(s.battery.findIndex(part.start))
	}
	a.countCheck(Stop, false)
}

// findRunningSegment returns the first segment in window for which isRunning holds, or nil.
func (s *site) findRunningSegment(window interval) *segment {
	for index := s.battery.findIndex(window.start); index < len(s.battery); index++ {
		part := &s.battery[index]
		if max(part.start, window.start) >= window.end {
			break
		}
		if s.isRunning(part) {
			return part
		}
	}
	return nil
}

// isRunning exempts only the backup in a blackout, and the replacement of self-discharge.
func (s *site) isRunning(part *segment) bool {
	return part.getGridPower() != 0 && (!isSlowCharge(part.power, s.RatedPower) || !s.isBelowRestLevel(part))
}

func isSlowCharge(power, ratedPower units.Watts) bool {
	return power < 0 && -power <= max(ratedPower/selfDischargeDivisor, 1)
}

// isBelowRestLevel is also true for a restarted controller, which holds the charge that it found (S3).
func (s *site) isBelowRestLevel(part *segment) bool {
	current := s.findState(part.start)
	return current.mode == modeHold || part.getCharge(part.start) <= current.getTotalFloor()+s.getRestBand()
}
