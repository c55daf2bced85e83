package fleet

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// CallLog holds the newest calls: the closed ones in the order of their closing, and then the scheduled and the active
// ones, each by start. Finding an active call therefore needs no search.
type CallLog []Call

// Find returns the call with the given ID, or nil. The next change of the log invalidates the result.
func (l CallLog) Find(id CallID) *Call {
	index := slices.IndexFunc(l, func(call Call) bool { return call.ID == id })
	if index < 0 {
		return nil
	}
	return &l[index]
}

func (l CallLog) getLastID() (id CallID) {
	for index := range l {
		id = max(id, l[index].ID)
	}
	return id
}

// selectSuffix returns the longest suffix of elements that match. It shares memory with list.
func selectSuffix[Element any](list []Element, matches func(*Element) bool) []Element {
	first := len(list)
	for first > 0 && matches(&list[first-1]) {
		first--
	}
	return list[first:]
}

// ListOpen returns the scheduled and the active calls.
func (l CallLog) ListOpen() CallLog { return selectSuffix(l, (*Call).IsOpen) }

// ListActive returns the active calls. Their powers add up.
func (l CallLog) ListActive() CallLog {
	return selectSuffix(l, func(call *Call) bool { return call.State == CallActive })
}

// GetActive returns the active call that started last, or nil.
func (l CallLog) GetActive() *Call {
	if len(l) == 0 || l[len(l)-1].State != CallActive {
		return nil
	}
	return &l[len(l)-1]
}

// GetActivePower returns the summed power of the active calls.
func (l CallLog) GetActivePower() (power units.Watts) {
	for _, call := range l.ListActive() {
		power += call.GetPower()
	}
	return power
}

// ListPredecessors returns the calls that have closed since the last time without an active call. The commitment
// returns only when the active calls have ended, so all of them spend the same commitment (D5).
func (l CallLog) ListPredecessors() CallLog {
	active := l.ListActive()
	if len(active) == 0 {
		return nil
	}
	return l.listJoined(active[0].GetExtent().Start)
}

// listLastJoined returns the call that closed last, with its predecessors.
func (l CallLog) listLastJoined() CallLog {
	closedCount := len(l) - len(l.ListOpen())
	if closedCount == 0 {
		return nil
	}
	return l.listJoined(l[closedCount-1].End)
}

// listJoined returns the closed calls that have run until activeSince without a gap between them.
func (l CallLog) listJoined(activeSince UnixMilli) CallLog {
	return selectSuffix(l[:len(l)-len(l.ListOpen())], func(call *Call) bool {
		isJoined := call.End >= activeSince
		activeSince = min(activeSince, call.GetExtent().Start)
		return isJoined
	})
}

// GetEnergyReservedForCalls returns the free charge that no trade may spend: what the active calls have yet to deliver,
// and what their predecessors have released and not delivered, until shares or the contingency cover that (D5).
func (s *State) GetEnergyReservedForCalls(now UnixMilli) (energy units.WattHours) {
	for _, call := range s.Calls.ListActive() {
		energy += call.GetRemainingEnergy(now) + call.Carried
	}
	unused, uncovered := units.WattHours(0), s.Ledger.ActiveCommitment-s.Ledger.Confirmed
	for _, call := range s.Calls.ListPredecessors() {
		released := max(call.Released-call.Returned, 0)
		unused, uncovered = unused+max(released-call.Run.GetEnergy(), 0), uncovered+released
	}
	if s.Ledger.Policy.IsCalled {
		energy += max(s.Ledger.Policy.GetCommitment()-s.Ledger.ActiveCommitment, 0)
	}
	return energy + units.LimitAmount(uncovered, unused)
}

// cloneOpen returns a copy of all that a request or the passing of time can change. It keeps the last ID.
func (l CallLog) cloneOpen() CallLog {
	open := l.ListOpen()
	if lastID := l.getLastID(); lastID > open.getLastID() {
		return append(CallLog{*l.Find(lastID)}, open...)
	}
	return slices.Clone(open)
}

// sortCalls restores the order of the log in a suffix that held the open calls.
func (l CallLog) sortCalls() {
	getRank := func(call *Call) int { return slices.Index([]CallState{CallScheduled, CallActive}, call.State) }
	slices.SortFunc(l, func(a, b Call) int {
		return cmp.Or(cmp.Compare(getRank(&a), getRank(&b)), cmp.Compare(a.Start, b.Start), cmp.Compare(a.ID, b.ID))
	})
}

// advance starts and completes the open calls up to now.
func (l CallLog) advance(now UnixMilli) {
	open := l.ListOpen()
	for index := range open {
		if call := &open[index]; call.State == CallScheduled && call.Start <= now {
			call.SuspendsOrders = slices.ContainsFunc(open, func(other Call) bool {
				return other.SuspendsOrders && other.End > call.Start
			})
			call.State = CallActive
			open.endOverruns(call.Start)
			open.passCarriedEnergy(call)
		}
	}
	for index := range open {
		if call := &open[index]; call.End <= now {
			call.State = CallCompleted
		}
	}
	open.sortCalls()
}

// endOverruns ends each call whose duration has elapsed when another starts, so that consecutive calls never add up.
func (l CallLog) endOverruns(start UnixMilli) {
	for index := range l {
		if call := &l[index]; call.GetDueEnd() <= start {
			call.End = min(call.End, start)
		}
	}
}

// passCarriedEnergy gives a starting call the released energy that the calls before it have carried for it.
func (l CallLog) passCarriedEnergy(successor *Call) {
	for index := range l {
		if call := &l[index]; call.Carried > 0 && call.GetDueEnd() <= successor.Start {
			successor.inheritEnergy(call.Carried)
			call.Carried = 0
		}
	}
}

// mergeNextChange returns the earlier of next and the next start or end of an open call. Zero stands for none.
func (l CallLog) mergeNextChange(next UnixMilli) UnixMilli {
	for _, call := range l.ListOpen() {
		change := call.End
		if call.State == CallScheduled {
			change = call.Start
		}
		next = min(change, cmp.Or(next, change))
	}
	return next
}

// endCalls ends the open calls that match, at now.
func (l CallLog) endCalls(now UnixMilli, matches func(*Call) bool) {
	open := l.ListOpen()
	for index := range open {
		switch call := &open[index]; {
		case !matches(call):
		case call.State == CallScheduled:
			call.State, call.End = CallCancelled, now
		default:
			call.State, call.End = CallEndedEarly, now
		}
	}
	open.sortCalls()
}
