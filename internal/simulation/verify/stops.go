package verify

import (
	"maps"
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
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

func (a *analysis) indexStop(r request) {
	found := &stop{r, interval{endOfTime, endOfTime}}
	for _, other := range a.requests {
		if r.Stop.ID != 0 && other.ResumedStop == r.Stop.ID && other.Outcome != history.Refused {
			found.resumption.start = min(found.resumption.start, other.SentAt)
			if other.Outcome == history.Saved {
				found.resumption.end = min(found.resumption.end, other.repliedAt)
			}
		}
	}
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
	if !stop.Stop.HasReport || listed.ShavesPeaks || s.retiredAt < stop.repliedAt {
		return
	}
	window := interval{max(stop.repliedAt, listed.TradesUntil).Add(s.clockError), end}
	for part := s.findRunningSegment(window); part != nil; part = s.findRunningSegment(window) {
		mayRecharge := isListed && part.power < 0 && s.isBelowRestLevel(part)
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
	isSlowCharge := part.power < 0 && -part.power <= max(s.RatedPower/selfDischargeDivisor, 1)
	return part.getGridPower() != 0 && (!isSlowCharge || !s.isBelowRestLevel(part))
}

// isBelowRestLevel is also true for a restarted controller, which holds the charge that it found (S3).
func (s *site) isBelowRestLevel(part *segment) bool {
	current := s.findState(part.start)
	return current.mode == modeHold || part.getCharge(part.start) <= current.getTotalFloor()+s.getRestBand()
}
