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
	// The early reports of a fleet are spread over earlyRoundTripCount round trips, within these bounds, so that
	// a cut finds few Receipts in transit.
	earlyRoundTripCount  = 8
	minEarlyReportWindow = 100 * time.Millisecond
	maxEarlyReportWindow = 700 * time.Millisecond
	// changeTimeTolerance covers the error with which a node dates anchors, so that a renewal alone is no step.
	changeTimeTolerance = 250 * time.Millisecond
)

// leasedTimetable is the timetable of one envelope on the site's clock. The zero value holds zero power.
type leasedTimetable struct {
	version     lease.Version
	origin, end units.Instant
	setpoints   lease.Timetable
}

// getRemainder returns the setpoints with their origin at now, and zero from the end of the lease.
func (l *leasedTimetable) getRemainder(now units.Instant) lease.Timetable {
	remainder := l.setpoints.MoveOrigin(now.Sub(l.origin))
	remainder.SetPowerFrom(l.end.Sub(now), 0)
	return remainder
}

// differsFrom reports whether the setpoints from now on differ in more than the end of a live lease.
func (l *leasedTimetable) differsFrom(other *leasedTimetable, now units.Instant) bool {
	first, second := l.getRemainder(now), other.getRemainder(now)
	if commonEnd := min(l.end, other.end).Sub(now); commonEnd > 0 {
		first.SetPowerFrom(commonEnd, 0)
		second.SetPowerFrom(commonEnd, 0)
	}
	return first.Initial != second.Initial ||
		!slices.EqualFunc(first.Changes.List(), second.Changes.List(), func(a, b lease.PowerChange) bool {
			return a.Power == b.Power && (a.Offset-b.Offset).Abs() <= changeTimeTolerance
		})
}

// timetableSelector decides which timetable the site follows. A new timetable takes effect at once, but is provisional
// until a Receipt answers a report that named it. Without that Receipt the site returns to the confirmed timetable, which
// it follows without contact to the end of its lease (D2, D3). See journal/site-statements.md.
type timetableSelector struct {
	// applied is from the newest envelope, and reported is the one that the next Receipt confirms.
	applied, reported, confirmed leasedTimetable
	// provisionalEnd is the time from which confirmed replaces applied.
	provisionalEnd units.Instant
	// steppedAt is the time of the newest envelope that changed the setpoints.
	steppedAt units.Instant
	// earlyReportAt is the time of an additional report that confirms an isolated step, or zero.
	earlyReportAt units.Instant
}

// applyTimetable starts to follow next. receiptWait is the time that the previous Receipt took.
func (s *timetableSelector) applyTimetable(now units.Instant, next leasedTimetable, nextTick units.Instant, receiptWait time.Duration) {
	isStep := next.differsFrom(s.getFollowed(now), now)
	isStepPending := now < s.provisionalEnd && s.applied.differsFrom(&s.confirmed, now)
	s.applied = next
	s.reported.end, s.confirmed.end = min(s.reported.end, next.end), min(s.confirmed.end, next.end)
	if !isStep && isStepPending {
		return // The center may miss this acknowledgement, so a renewal does not move the stated end of a step.
	}
	reportWait := lease.ReportInterval
	if isStep && (s.steppedAt == 0 || now.Sub(s.steppedAt) >= isolatedStepInterval) {
		reportWait = min(max(earlyRoundTripCount*receiptWait, minEarlyReportWindow), maxEarlyReportWindow)
		s.earlyReportAt = now.Add(max(nextTick.Sub(now), 0) * reportWait / lease.ReportInterval)
	}
	if isStep {
		s.steppedAt = now
	}
	s.provisionalEnd = now.Add(reportWait + confirmationGrace + min(receiptWait, lease.ReportInterval))
}

func (s *timetableSelector) getFollowed(now units.Instant) *leasedTimetable {
	if now < s.provisionalEnd {
		return &s.applied
	}
	return &s.confirmed
}

// recordReport notes that a report is sent. If no Receipt is expected, a late one confirms nothing new, so that
// the statement in the report is certain.
func (s *timetableSelector) recordReport(expectsReceipt bool) {
	s.reported = s.confirmed
	if expectsReceipt {
		s.reported = s.applied
	}
}

// confirmReported handles a Receipt, and reports whether the newest statement was in doubt.
func (s *timetableSelector) confirmReported(now units.Instant) (wasInDoubt bool) {
	wasInDoubt = s.isInDoubt(now)
	s.confirmed = s.reported
	return wasInDoubt
}

// isInDoubt reports whether the setpoints depend on the arrival of a Receipt.
func (s *timetableSelector) isInDoubt(now units.Instant) bool {
	return s.reported.version != s.confirmed.version && s.reported.differsFrom(&s.confirmed, now)
}

// isStepWithdrawn reports whether the site has left the setpoints of its newest envelope for lack of a Receipt.
func (s *timetableSelector) isStepWithdrawn(now units.Instant) bool {
	return now >= s.provisionalEnd && s.applied.version != s.confirmed.version && s.applied.differsFrom(&s.confirmed, now)
}

// getSetpoints returns the setpoints, with their origin at now, if final follows the provisional timetable.
func (s *timetableSelector) getSetpoints(now units.Instant, final *leasedTimetable) lease.Timetable {
	setpoints, finalSetpoints := s.applied.getRemainder(now), final.getRemainder(now)
	setpoints.ReplaceFrom(s.provisionalEnd.Sub(now), &finalSetpoints)
	return setpoints
}
