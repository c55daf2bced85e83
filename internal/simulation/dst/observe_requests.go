package dst

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

// claimList converts saved requests to claims. It reads only the requests and their answers, never the center's state.
type claimList struct {
	calendar *calendarObserver
	claims   []tracking.Claim
	// answerIDs holds, for each claim, the ID under which a later request can end it.
	answerIDs []uint64
	// starts holds, for each claim, its start in calendar time.
	starts []fleet.UnixMilli
	// signalSequences holds the highest sequence number of each scope's signal.
	signalSequences map[string]uint64
	lastProposedAt  units.Instant
}

// listSavedRequests returns them in the order of their answers.
func (r *trackingRecorder) listSavedRequests() []*request {
	saved := slices.DeleteFunc(slices.Clone(r.sim.requests), func(r *request) bool {
		return r.result == nil || r.result.Refusal != nil
	})
	slices.SortStableFunc(saved, func(x, y *request) int { return cmp.Compare(x.answerIndex, y.answerIndex) })
	return saved
}

func (r *trackingRecorder) listClaims() []tracking.Claim {
	list := claimList{calendar: &r.calendar, signalSequences: map[string]uint64{}}
	for _, next := range r.listSavedRequests() {
		list.addRequest(next)
	}
	return list.claims
}

func (l *claimList) addRequest(r *request) {
	switch change, result := &r.change, r.result; {
	case change.PlaceOrder != nil:
		order := change.PlaceOrder
		claim := tracking.Claim{Region: order.Region, Kind: tracking.Order, Power: order.Power}
		l.addClaim(r, claim, uint64(result.Order), order.Start, order.Duration)
	case change.SetSignal != nil && change.SetSignal.Award != "": // See listAwards.
	case change.SetSignal != nil && change.SetSignal.Sequence >= l.signalSequences[change.SetSignal.Region]:
		signal := change.SetSignal
		l.signalSequences[signal.Region] = signal.Sequence
		claim := tracking.Claim{Region: signal.Region, Kind: tracking.Signal, Power: signal.Power}
		l.addClaim(r, claim, 0, 0, signal.Timeout)
	case change.PlaceCall != nil:
		call := change.PlaceCall
		claim := tracking.Claim{Kind: tracking.Call, ID: uint64(result.Call), Power: call.Power}
		l.addClaim(r, claim, claim.ID, call.Start, call.Duration)
	case change.SetSchedule != nil:
		claim := tracking.Claim{Region: change.SetSchedule.Region, Kind: tracking.Sale, ID: uint64(result.Schedule)}
		claim.Region = cmp.Or(l.cancelClaims(r, tracking.Sale, claim.ID), claim.Region)
		for _, interval := range change.SetSchedule.Intervals {
			claim.Power = interval.Power
			if interval.End > result.Time {
				l.addClaim(r, claim, claim.ID, interval.Start, (interval.End - interval.Start).GetOffset())
			}
		}
	case change.WithdrawSchedule != 0:
		l.cancelClaims(r, tracking.Sale, uint64(change.WithdrawSchedule))
	case change.CancelOrder != 0:
		l.cancelClaims(r, tracking.Order, uint64(change.CancelOrder))
	case change.EndCall != 0:
		l.cancelClaims(r, tracking.Call, uint64(change.EndCall))
	}
}

// addClaim completes claim with its times. A start of zero means at once, and a duration of zero without an end.
func (l *claimList) addClaim(
	r *request, claim tracking.Claim, answerID uint64, start fleet.UnixMilli, duration time.Duration,
) {
	// The request took its place among the future starts when it was proposed, which can be long before its answer.
	proposedAt := min(l.calendar.convertDeadline(r.result.Time, r.acceptedAt).Start, r.answeredAt)
	l.lastProposedAt = max(l.lastProposedAt, proposedAt)
	claim.Request = tracking.Interval{Start: l.lastProposedAt, End: r.answeredAt}
	claim.Start, claim.End = claim.Request, tracking.Interval{Start: tracking.Never, End: tracking.Never}
	if start > r.result.Time {
		claim.Start = l.calendar.convertDeadline(start, claim.Request.Start)
		claim.Start.End = max(claim.Start.End, r.answeredAt)
	}
	if duration != 0 {
		claim.End = l.calendar.convertDeadline(cmp.Or(start, r.result.Time).Add(duration), claim.Start.Start)
	}
	if duration != 0 && (claim.Kind == tracking.Call || claim.Kind == tracking.Signal) {
		// These last for an elapsed time, which differs from the calendar time only if that steps (R6).
		claim.End.Start = min(claim.End.Start, claim.Start.Start.Add(duration))
		claim.End.End = max(claim.End.End, claim.Start.End.Add(duration))
	}
	if claim.Kind == tracking.Call { // No step of the calendar shortens it, and the drift of two clocks is at most 1%.
		claim.End.Start = max(claim.End.Start, claim.Start.Start.Add(duration-duration/100))
	}
	l.claims, l.answerIDs = append(l.claims, claim), append(l.answerIDs, answerID)
	l.starts = append(l.starts, max(start, r.result.Time))
	if claim.Kind == tracking.Order && start <= r.result.Time {
		l.sortNearStarts()
	}
}

// sortNearStarts puts each scheduled order on its side of the newest claim, an order without a start. The conversion
// of its start is an interval that is exact to trackingInterval, but the answer says which replaces the other.
func (l *claimList) sortNearStarts() {
	newest, newestStart := &l.claims[len(l.claims)-1], l.starts[len(l.claims)-1]
	for index := range l.claims[:len(l.claims)-1] {
		claim := &l.claims[index]
		isNear := claim.Start.Start.Add(-trackingInterval) <= newest.Start.Start &&
			newest.Start.Start <= claim.Start.End.Add(trackingInterval)
		if claim.Kind != tracking.Order || claim.Region != newest.Region || claim.Start == claim.Request || !isNear {
			continue
		}
		if l.starts[index] <= newestStart {
			claim.Start.Start = min(claim.Start.Start, newest.Start.Start-1)
		} else {
			claim.Start.Start = max(claim.Start.Start, newest.Start.Start+1)
			claim.Start.End = max(claim.Start.End, claim.Start.Start)
		}
	}
}

// cancelClaims ends the claims of kind that were answered with answerID, and returns their region.
func (l *claimList) cancelClaims(r *request, kind tracking.ClaimKind, answerID uint64) (region string) {
	for index := range l.claims {
		if claim := &l.claims[index]; claim.Kind == kind && l.answerIDs[index] == answerID {
			claim.Cancellation = cmp.Or(claim.Cancellation, tracking.Interval{Start: r.answeredAt, End: r.answeredAt})
			region = claim.Region
		}
	}
	return region
}
