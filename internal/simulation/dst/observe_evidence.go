package dst

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/simulation/tracking"
)

const (
	// deliveryTimeout is the time that a center needs to notice that an envelope got no answer, and to replace it.
	deliveryTimeout = 2 * responseTime
	// saveTimeout is the time that a leader needs to notice that a report is overdue, and to save the previous one.
	saveTimeout = reportInterval + deliveryTimeout
)

// evidence is a message from which a center may derive the power of a site: a status that has reached a node, or a
// committed envelope.
type evidence struct {
	// timetables have their origin at true time zero.
	timetables []lease.Timetable
	version    lease.Version
	// createdAt is the time of the status's sample or of the commit.
	createdAt units.Instant
	// holder is the node that received a status. It is nil for an envelope.
	holder *node
	// mayOutlastLease is true if the site had no lease, or was below its floor.
	mayOutlastLease bool
	// servedTime is the time for which a leader has had the message, and has been able to act on it.
	servedTime time.Duration
	leaderTerm uint64
}

// evidenceObserver bounds the power at which any center may count a silent site (D3). It reads the messages that the
// run delivered, and never what the leader made of them. Without an event that the center cannot observe, it allows
// no error at all, so a false statement or a lost record still fails the check.
type evidenceObserver struct {
	// statuses holds the newest status that a leader surely has, and all later ones. envelopes holds those that this
	// status does not acknowledge, and that a center may still take to be in effect.
	statuses, envelopes []evidence
	// committed is the version of the newest envelope. saved holds its timetable and the statement in the log.
	committed lease.Version
	saved     []lease.Timetable
	// isStatusLost is set if the newest status reached only nodes that were lost before they could save it.
	isStatusLost bool
	// disturbedAt is the newest time at which the controller was stopped or its battery was distrusted.
	disturbedAt units.Instant
	// restated is what a silent site would have stated after its newest envelope, or at the start of its silence.
	restated evidence
}

// newStatedEvidence returns the statement that source made at its own instant origin, under version.
func newStatedEvidence(
	source *siteProcess, statement wire.Statement, origin units.Instant, version lease.Version,
) evidence {
	stated := evidence{version: version, createdAt: source.convertToTrue(origin)}
	stated.timetables = []lease.Timetable{statement.Power.MoveOrigin(-time.Duration(stated.createdAt))}
	if statement.IsInDoubt {
		afterLapse := statement.PowerAfterLapse.MoveOrigin(-time.Duration(stated.createdAt))
		stated.timetables = append(stated.timetables, afterLapse)
	}
	return stated
}

// addStatus records a status that holder has just received.
func (o *evidenceObserver) addStatus(source *siteProcess, holder *node, status *wire.Status) {
	next := newStatedEvidence(source, status.Statement, status.SampledAt, status.Version)
	next.holder, next.mayOutlastLease = holder, status.Mode != wire.ModeLeased || status.Charge < status.RestLevel
	index := len(o.statuses)
	for index > 0 && o.statuses[index-1].createdAt > next.createdAt {
		index--
	}
	if index > 0 || len(o.statuses) == 0 {
		o.statuses = slices.Insert(o.statuses, index, next)
	}
}

// readLog records what the committed state of center says about h.
func (o *evidenceObserver) readLog(h *siteHost, center *centerObserver) {
	state := center.newestVoter.control.State
	if !h.isRegistered() || int(h.index) >= len(state.Sites) {
		return
	}
	site := &state.Sites[h.index]
	o.saved = append(o.saved[:0], lease.NewTimetable(site.Setpoint, site.Changes, center.calendarOffset))
	if o.committed.Before(site.Version) {
		o.committed = site.Version
		envelope := evidence{version: site.Version, createdAt: h.sim.now, timetables: slices.Clone(o.saved)}
		o.envelopes = append(o.envelopes, envelope)
	}
	if part := state.Offline.FindPart(h.index); part != nil {
		o.saved = append(o.saved, part.Current.Setpoints.MoveOrigin(center.calendarOffset))
	} else {
		h.offlineStatedUntil = 0 // The center counts no earlier timetable either.
	}
	if statement := site.Statement; statement != nil {
		o.saved = append(o.saved, lease.NewTimetable(statement.Power, statement.Changes, center.calendarOffset))
	}
}

// discardOutdated removes the evidence that a center has had time to replace with newer evidence.
func (o *evidenceObserver) discardOutdated(center *centerObserver, hasSlowLink bool) {
	s, leader := center.sim, center.leader
	if leader == nil {
		return
	}
	for index := len(o.statuses) - 1; index >= 0; index-- {
		status := &o.statuses[index]
		if s.isFollowing(status.holder, leader) {
			status.servedTime, status.leaderTerm = status.servedTime+trackingInterval, leader.status.Term
		} else if status.leaderTerm == leader.status.Term {
			status.servedTime += trackingInterval
		}
		if status.servedTime > roundTrip {
			o.statuses = o.statuses[index:]
			break
		}
	}
	if len(o.statuses) == 0 {
		return
	}
	known := &o.statuses[0]
	o.isStatusLost = known.servedTime <= saveTimeout && known.leaderTerm != leader.status.Term
	for index := range o.envelopes {
		if !hasSlowLink && !o.isStatusLost {
			o.envelopes[index].servedTime += trackingInterval
		}
	}
	o.envelopes = slices.DeleteFunc(o.envelopes, func(envelope evidence) bool {
		return !known.version.Before(envelope.version) || envelope.servedTime > deliveryTimeout ||
			s.now.Sub(envelope.createdAt) > leaseDuration
	})
}

// powerHull holds the lowest and the highest of some powers. It is empty if there are none.
type powerHull []units.Watts

// cover extends the hull by the powers of timetables within tolerance of now.
func (h powerHull) cover(now units.Instant, tolerance time.Duration, timetables ...lease.Timetable) powerHull {
	for index := range timetables {
		timetable, end := &timetables[index], time.Duration(now)+tolerance
		for at := time.Duration(now) - tolerance; at <= end; at = timetable.GetNextChange(at) {
			if power := timetable.GetPower(at); len(h) == 0 {
				h = powerHull{power, power}
			} else {
				h[0], h[1] = min(h[0], power), max(h[1], power)
			}
		}
	}
	return h
}

// boundError returns the range of the site's power less any power at which a center may count it now. isIsolated says
// that no envelope can bring the site back to its statement, and mustRest that it has no lease and no demand limit.
func (o *evidenceObserver) boundError(
	now units.Instant, power units.Watts, isIsolated, mustRest bool,
) (bound tracking.PowerRange) {
	const clockTolerance = roundTrip / 2
	mayOutlastLease := func(status evidence) bool { return status.mayOutlastLease }
	if len(o.statuses) == 0 || mustRest && power == 0 && !slices.ContainsFunc(o.statuses, mayOutlastLease) {
		return bound
	}
	var counted, undelivered powerHull
	for _, next := range slices.Concat(o.statuses, o.envelopes) {
		counted = counted.cover(now, clockTolerance, next.timetables...)
		if next.holder == nil && o.restated.version.Before(next.version) {
			undelivered = undelivered.cover(now, clockTolerance, next.timetables...)
		}
	}
	// The site itself answers for any power outside explained.
	include := func(counted, explained powerHull) {
		if len(counted) > 0 && len(explained) > 0 {
			nearest := min(max(power, explained[0]), explained[1])
			bound.Low, bound.High = min(bound.Low, nearest-counted[1]), max(bound.High, nearest-counted[0])
		}
	}
	actual, known := powerHull{power, power}, &o.statuses[0]
	include(undelivered, actual)
	if o.isStatusLost {
		include(powerHull{}.cover(now, clockTolerance, o.saved...), actual)
	}
	if o.disturbedAt >= known.createdAt {
		include(counted, actual)
	}
	if isIsolated {
		include(counted, powerHull{}.cover(now, clockTolerance, o.restated.timetables...))
	}
	// A lease ends one report earlier or later than stated, depending on whether the last Receipt arrived.
	if (now.Sub(known.createdAt) - lease.ContactDuration).Abs() <= reportInterval+roundTrip {
		include(counted, powerHull{}.cover(now, reportInterval+roundTrip, known.timetables...))
	}
	return bound
}
