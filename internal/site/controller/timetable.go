package controller

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// timetableFollower holds the setpoints of the newest envelope, and applies that envelope's lapse (D2).
// The zero value holds zero power.
type timetableFollower struct {
	hasEnvelope bool
	// origin is the send time of the envelope's anchor.
	origin    units.Instant
	setpoints lease.Timetable
	lapse     lease.Lapse
	// demands is the demand limit. lapseDemands replaces it with a lapse, because the earlier setpoints rely on it.
	demands, lapseDemands lease.Timetable
	// lapseAt is the time from which the setpoints of lapse apply, or zero if the envelope is final.
	lapseAt units.Instant
	// confirmed is the newest version that a node has confirmed.
	confirmed lease.Version
}

// applyEnvelope starts to follow envelope. roundTrip is the newest wait for an answer of the node.
func (f *timetableFollower) applyEnvelope(
	now, origin units.Instant, envelope *lease.Envelope, roundTrip time.Duration,
) {
	demands := envelope.Meter.GetDemandTimetable()
	switch {
	case !f.hasEnvelope || !envelope.Lapse.IsConfirmable():
		f.lapseDemands = demands
	case envelope.Lapse.Step != f.lapse.Step:
		f.lapseDemands = f.demands.MoveOrigin(origin.Sub(f.origin))
	default:
		f.lapseDemands = f.lapseDemands.MoveOrigin(origin.Sub(f.origin))
	}
	f.demands, f.hasEnvelope = demands, true
	f.origin, f.setpoints, f.lapse, f.lapseAt = origin, envelope.GetTimetable(), envelope.Lapse, 0
	if f.lapse.Timeout > 0 && !f.isConfirmed() {
		f.startTimeout(now, roundTrip)
	}
}

// startTimeout adds roundTrip, because a slow link delays the confirmation and varies the time between two envelopes.
func (f *timetableFollower) startTimeout(now units.Instant, roundTrip time.Duration) {
	f.lapseAt = now.Add(min(f.lapse.Timeout, lease.Duration) + min(roundTrip, lease.ReportInterval))
}

// prolongStep handles a repetition of the applied envelope.
func (f *timetableFollower) prolongStep(now units.Instant, roundTrip time.Duration) {
	if f.lapse.NeedsProlongation() && now < f.lapseAt {
		f.startTimeout(now, roundTrip)
	}
}

func (f *timetableFollower) isConfirmed() bool {
	return f.lapse.IsConfirmable() && !f.confirmed.Before(f.lapse.Step)
}

// confirmVersion cancels a pending lapse. One that has begun lasts until the next envelope, as the site has stated.
func (f *timetableFollower) confirmVersion(now units.Instant, version lease.Version) {
	if f.confirmed.Before(version) {
		f.confirmed = version
	}
	if f.isConfirmed() && !f.hasLapsed(now) {
		f.lapseAt = 0
	}
}

// cancelLapse returns the site to the setpoints of its envelope for the rest of the lease.
func (f *timetableFollower) cancelLapse() { f.lapseAt = 0 }

func (f *timetableFollower) hasLapsed(now units.Instant) bool {
	return f.lapseAt != 0 && now >= f.lapseAt
}

func (f *timetableFollower) awaitsConfirmation(now units.Instant) bool {
	return now < f.lapseAt && f.lapse.IsConfirmable()
}

// getSetpoints returns the setpoints, with their origin at now, if nothing more arrives.
func (f *timetableFollower) getSetpoints(now units.Instant) lease.Timetable {
	return f.applyLapse(now, &f.setpoints, &f.lapse.Setpoints)
}

// getDemands is getSetpoints for the power of the demand limit, which is lease.NoLimit while that is suspended.
func (f *timetableFollower) getDemands(now units.Instant) lease.Timetable {
	if !f.hasEnvelope {
		return lease.Timetable{Initial: lease.NoLimit}
	}
	return f.applyLapse(now, &f.demands, &f.lapseDemands)
}

// getNextChange returns the time from now to the next change of the setpoint or of the demand limit, or lease.Never.
func (f *timetableFollower) getNextChange(now units.Instant) time.Duration {
	setpoints, demands := f.getSetpoints(now), f.getDemands(now)
	return min(setpoints.GetNextChange(0), demands.GetNextChange(0))
}

func (f *timetableFollower) applyLapse(now units.Instant, final, lapsed *lease.Timetable) lease.Timetable {
	timetable := final.MoveOrigin(now.Sub(f.origin))
	if f.lapseAt != 0 {
		timetable.ReplaceFrom(f.lapseAt.Sub(now), new(lapsed.MoveOrigin(now.Sub(f.origin))))
	}
	return timetable
}
