package controller

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// confirmationGrace, plus the wait for the previous Receipt, is the time that a confirming Receipt may take.
	confirmationGrace = 600 * time.Millisecond
	// isolatedStepInterval is the time without a step after which the next step is confirmed by an early report.
	isolatedStepInterval = 2 * lease.ReportInterval
	// While the mean time between steps is below burstStepInterval, a step is confirmed only once it has lasted, or if
	// the confirmed timetable is maxConfirmedAge old. Each confirmation risks a doubt that lasts a whole lease.
	burstStepInterval = 1500 * time.Millisecond
	maxConfirmedAge   = 20 * time.Second
	// stepIntervalWeight is the number of steps over which that mean is taken.
	stepIntervalWeight = 4
	// The early reports of a fleet are spread over earlyRoundTripCount round trips, within these bounds, so that
	// a cut finds few Receipts in transit.
	earlyRoundTripCount  = 8
	minEarlyReportWindow = 100 * time.Millisecond
	maxEarlyReportWindow = 700 * time.Millisecond
	// changeTimeTolerance covers the error with which a node dates anchors, so that a renewal alone is no step.
	changeTimeTolerance = 250 * time.Millisecond
)

// anchoredTimetable is the timetable of one envelope on the site's clock. The zero value holds zero power.
type anchoredTimetable struct {
	version   lease.Version
	origin    units.Instant
	setpoints lease.Timetable
}

// getRemainder returns the setpoints with their origin at now.
func (a *anchoredTimetable) getRemainder(now units.Instant) lease.Timetable {
	return a.setpoints.MoveOrigin(now.Sub(a.origin))
}

// differsFrom reports whether the setpoints from now on differ.
func (a *anchoredTimetable) differsFrom(other *anchoredTimetable, now units.Instant) bool {
	if a.version == other.version {
		return false
	}
	first, second := a.getRemainder(now), other.getRemainder(now)
	return first.Initial != second.Initial ||
		!slices.EqualFunc(first.Changes.List(), second.Changes.List(), func(x, y lease.PowerChange) bool {
			return x.Power == y.Power && (x.Offset-y.Offset).Abs() <= changeTimeTolerance
		})
}

// timetableSelector decides which timetable the site follows. A step, which is an envelope with other setpoints, takes
// effect at once, but is provisional until a Receipt answers a later report. Without that Receipt the site returns to
// the confirmed timetable, which it follows without contact (D2, D3). See journal/site-statements.md.
type timetableSelector struct {
	// applied is from the newest envelope, and reported is the one that the next Receipt confirms.
	applied, reported, confirmed anchoredTimetable
	// provisionalEnd is the time from which confirmed replaces applied.
	provisionalEnd units.Instant
	// steppedAt is the time of the newest step, and confirmableAt that from which a report asks to confirm it.
	steppedAt, confirmableAt units.Instant
	meanStepInterval         time.Duration
	// reportedAt is the time of the newest report that asked to confirm applied.
	reportedAt units.Instant
	// earlyReportAt is the time of an additional report that confirms a step, or zero.
	earlyReportAt units.Instant
}

// applyTimetable starts to follow next. receiptWait is the time that the previous Receipt took.
func (s *timetableSelector) applyTimetable(now, nextTick units.Instant, next anchoredTimetable, receiptWait time.Duration) {
	isStep := next.differsFrom(s.getFollowed(now), now)
	s.applied = next
	if !isStep {
		return
	}
	stepInterval := now.Sub(s.steppedAt)
	s.meanStepInterval += (stepInterval - s.meanStepInterval) / stepIntervalWeight
	window := min(max(earlyRoundTripCount*receiptWait, minEarlyReportWindow), maxEarlyReportWindow)
	phase := max(nextTick.Sub(now), 0) * window / lease.ReportInterval
	reportWait := lease.ReportInterval
	switch {
	case s.steppedAt == 0 || stepInterval >= isolatedStepInterval:
		s.meanStepInterval, reportWait = isolatedStepInterval, window
		s.confirmableAt, s.earlyReportAt = now, now.Add(phase)
	case s.meanStepInterval < burstStepInterval:
		s.confirmableAt = now.Add(reportWait - maxEarlyReportWindow)
		s.earlyReportAt = s.confirmableAt.Add(phase * maxEarlyReportWindow / window)
	default:
		s.confirmableAt = now
	}
	s.steppedAt = now
	s.provisionalEnd = now.Add(reportWait + confirmationGrace + min(receiptWait, lease.ReportInterval))
}

// recordReport decides what the Receipt of a report confirms. If none is expected, a late one confirms nothing new,
// so that the statement in the report is certain.
func (s *timetableSelector) recordReport(now units.Instant, expectsReceipt bool) {
	s.reported = s.confirmed
	if expectsReceipt && (now >= s.confirmableAt || now.Sub(s.reportedAt) >= maxConfirmedAge) {
		s.reported, s.reportedAt, s.earlyReportAt = s.applied, now, 0
	}
}

func (s *timetableSelector) getFollowed(now units.Instant) *anchoredTimetable {
	if now < s.provisionalEnd {
		return &s.applied
	}
	return &s.confirmed
}

func (s *timetableSelector) handleReceipt() { s.confirmed = s.reported }

// isInDoubt reports whether the setpoints depend on the arrival of a Receipt.
func (s *timetableSelector) isInDoubt(now units.Instant) bool {
	return s.reported.differsFrom(&s.confirmed, now)
}

// isStepWithdrawn reports whether the site has left the setpoints of its newest envelope for lack of a Receipt.
func (s *timetableSelector) isStepWithdrawn(now units.Instant) bool {
	return s.applied.differsFrom(s.getFollowed(now), now)
}

// getSetpoints returns the setpoints, with their origin at now, if nothing more arrives.
func (s *timetableSelector) getSetpoints(now units.Instant) lease.Timetable {
	setpoints, finalSetpoints := s.applied.getRemainder(now), s.confirmed.getRemainder(now)
	setpoints.ReplaceFrom(s.provisionalEnd.Sub(now), &finalSetpoints)
	return setpoints
}
