package fleet

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// maxHistoryFactor is the multiple of its usual size at which a history of trades takes no further one.
	maxHistoryFactor = 6
	// settlementInterval is the length of the intervals that settlement stores.
	settlementInterval = UnixMilli(5 * time.Minute / time.Millisecond)
	// assumedSettlementDelay exceeds the usual time from the end of such an interval until it is stored.
	assumedSettlementDelay = 30 * time.Second
)

// SettlementProgress says what settlement has stored. It is zero before cluster version 4.
type SettlementProgress struct {
	// StoredUntil is the time before which settlement has stored every trade.
	StoredUntil UnixMilli
	// Awaited covers the stored intervals that a site's backlog may yet complete.
	Awaited RunPeriod
}

// SettlementUpdate is the leader's own change. It needs cluster version 4, and has no saved result or audit record.
type SettlementUpdate struct {
	// SettlementProgress is zero if settlement has failed.
	SettlementProgress
	// AcceptedSteps is that of the calendar time in which the progress was measured.
	AcceptedSteps time.Duration
}

// GetSettlementProgress returns Settlement. Before cluster version 4, no leader reports its progress, so the intervals
// that have ended are taken to be stored after assumedSettlementDelay.
func (s *State) GetSettlementProgress() SettlementProgress {
	if s.DefersEviction() || s.Calendar.Time == 0 {
		return s.Settlement
	}
	storedAt := s.Calendar.Time.Add(-assumedSettlementDelay)
	return SettlementProgress{StoredUntil: storedAt - storedAt%settlementInterval}
}

// deferEvictions leaves the removal of trades to applySettlementUpdate, and that of audit records to the audit log.
func (s *State) deferEvictions() {
	s.Orders.DefersEviction, s.Schedules.DefersEviction, s.Audit.DefersEviction = true, true, true
}

// NeedsSettlementUpdate reports whether an update with progress could change the state.
func (s *State) NeedsSettlementUpdate(progress SettlementProgress) bool {
	return s.DefersEviction() && (progress.StoredUntil != 0 && progress != s.Settlement || len(s.Calls) > maxCallCount)
}

// applySettlementUpdate removes the old trades that settlement has stored, or that never ran.
func (t *transaction) applySettlementUpdate(update *SettlementUpdate) {
	var storedUntil UnixMilli
	if update.StoredUntil != 0 && update.AcceptedSteps == t.Calendar.Steps.Accepted {
		t.Settlement, storedUntil = update.SettlementProgress, update.StoredUntil
	}
	orders, schedules := &t.Orders.Closed, &t.Schedules.Closed
	*orders = deleteOldest(*orders, len(*orders)-maxClosedOrderCount, func(order Order) bool {
		return !hasRunAfter(order.ListRuns(), storedUntil)
	})
	*schedules = deleteOldest(*schedules, t.Schedules.countSurplus(), func(schedule Schedule) bool {
		return schedule.GetEnd() <= storedUntil
	})
	t.Awards.Closed = deleteOldest(t.Awards.Closed, t.Awards.countSurplus(), func(award Award) bool {
		return award.GetEnd() <= storedUntil
	})
	t.SignalHistory = deleteOldest(
		t.SignalHistory,
		len(t.SignalHistory)-maxSignalSpanCount,
		func(span SignalSpan) bool {
			return span.End <= storedUntil
		},
	)
	t.StoredReachBounds.addStored(t.ReachBounds.Closed, storedUntil)
	t.ReachBounds.removeStored(storedUntil)
	// Cancelled calls do not displace those that ran, which alarms and the utility's reports still need.
	t.Calls = deleteOldest(
		t.Calls,
		len(t.Calls)-maxCallCount,
		func(call Call) bool {
			return call.State == CallCancelled && !t.isNeededByOpenADR(&call, t.command.Time)
		},
	)
	surplus := len(t.Calls) - maxCallCount
	for index := range t.Calls {
		if t.Calls[index].State == CallCancelled {
			surplus--
		}
	}
	t.Calls = deleteOldest(t.Calls, surplus, func(call Call) bool {
		return !hasRunAfter(call.ListRuns(), storedUntil) && !t.isNeededByOpenADR(&call, t.command.Time)
	})
}

func hasRunAfter(runs []RunPeriod, after UnixMilli) bool {
	return slices.ContainsFunc(runs, func(run RunPeriod) bool { return run.Start < run.End && run.End > after })
}

// deleteOldest removes those of the first count elements that match. It does not modify list.
func deleteOldest[List ~[]Element, Element any](list List, count int, matches func(Element) bool) List {
	if count <= 0 {
		return list
	}
	return append(slices.DeleteFunc(slices.Clone(list[:count]), matches), list[count:]...)
}

// CheckHistorySpace returns an error if change adds a trade to a history that settlement must first shorten.
// pendingCount bounds the trades that are submitted and have yet to be applied.
func (s *State) CheckHistorySpace(change *Change, pendingCount int) error {
	if s.IsUpgrading() {
		return s.checkImmediateEviction(change, pendingCount+1)
	}
	checkCount := func(name string, count, usualCount int) error {
		if count < maxHistoryFactor*usualCount {
			return nil
		}
		return fmt.Errorf("%d %s wait for settlement, which is the limit", count, name)
	}
	switch {
	case change.PlaceOrder != nil:
		return checkCount("orders", len(s.Orders.Closed), maxClosedOrderCount)
	case change.PlaceCall != nil:
		return checkCount("standby calls", len(s.Calls), maxCallCount)
	case change.SetAward != nil && !change.SetAward.IsAmendment:
		return checkCount("awards", len(s.Awards.Closed), maxClosedAwardCount)
	case change.SetSignal != nil:
		return checkCount("spans of signals", len(s.SignalHistory), maxSignalSpanCount)
	case change.SetSchedule != nil && change.SetSchedule.ID == 0:
		intervalCount := 0
		for index := range s.Schedules.Closed {
			intervalCount += len(s.Schedules.Closed[index].Intervals)
		}
		return errors.Join(checkCount("schedules", len(s.Schedules.Closed), maxClosedOrderCount),
			checkCount("intervals of schedules", intervalCount, maxClosedIntervalCount))
	default:
		return nil
	}
}

// checkImmediateEviction is CheckHistorySpace before cluster version 4, when a full history drops its oldest trade for
// each of addedCount new ones, and for each open one that closes.
func (s *State) checkImmediateEviction(change *Change, addedCount int) error {
	storedUntil := s.GetSettlementProgress().StoredUntil
	var name string
	var dropsUnstored bool
	switch {
	case storedUntil == 0: // Cluster version 2 saves no time.
	case change.PlaceOrder != nil:
		evicted := listEvicted(s.Orders.Closed, len(s.Orders.Open)+addedCount, maxClosedOrderCount)
		name, dropsUnstored = "orders", slices.ContainsFunc(evicted, func(order Order) bool {
			return hasRunAfter(order.ListRuns(), storedUntil)
		})
	case change.PlaceCall != nil:
		evicted := listEvicted(s.Calls, 1, maxCallCount)
		name, dropsUnstored = "standby calls", len(evicted) > 0 && hasRunAfter(evicted[0].ListRuns(), storedUntil)
	case change.SetSchedule != nil && change.SetSchedule.ID == 0:
		added := make([]Schedule, addedCount)
		added[0].Intervals = change.SetSchedule.Intervals
		book := ScheduleBook{Closed: slices.Concat(s.Schedules.Closed, s.Schedules.Open, added)}
		evicted := s.Schedules.Closed[:min(book.countSurplus(), len(s.Schedules.Closed))]
		name, dropsUnstored = "schedules", slices.ContainsFunc(evicted, func(schedule Schedule) bool {
			return schedule.GetEnd() > storedUntil
		})
	}
	if dropsUnstored {
		return fmt.Errorf("the %s that wait for settlement are at their limit until every voter is upgraded", name)
	}
	return nil
}

// listEvicted returns the elements that leave a history of at most maxCount when addedCount are appended.
func listEvicted[Element any](history []Element, addedCount, maxCount int) []Element {
	return history[:min(max(len(history)+addedCount-maxCount, 0), len(history))]
}
