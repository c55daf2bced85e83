package fleet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
)

// historyFixture applies one change each 10 ms.
type historyFixture struct {
	*State
	now UnixMilli
}

func newHistoryFixture(version ClusterVersion) *historyFixture {
	f := &historyFixture{State: NewState(), now: 1_000_000}
	f.Apply(1, 1, &Command{ClusterVersion: version, Time: f.now})
	return f
}

func (f *historyFixture) applyChange(change Change) {
	f.now += 10
	change.Key = fmt.Sprint(f.Version.Index)
	request := Request{Change: change, Admission: &Admission{Revision: f.Schedules.Revision}}
	f.Apply(f.Version.Index+1, 1, &Command{Kind: KindDispatch, Time: f.now, Requests: []Request{request}})
}

func (f *historyFixture) settleUntil(until UnixMilli) {
	f.applyChange(
		Change{UpdateSettlement: &SettlementUpdate{SettlementProgress: SettlementProgress{StoredUntil: until}}},
	)
}

func TestOnlySettledTradesAreEvicted(t *testing.T) {
	for name, test := range map[string]struct {
		usualCount  int
		buildChange func(f *historyFixture) Change
		countTrades func(*State) int
	}{
		"orders": {
			maxClosedOrderCount,
			func(*historyFixture) Change { return Change{PlaceOrder: &OrderRequest{Power: 1}} },
			func(s *State) int { return len(s.Orders.Closed) },
		},
		"calls": {
			maxCallCount,
			func(*historyFixture) Change {
				return Change{PlaceCall: &CallRequest{Power: 1, Duration: time.Millisecond}}
			},
			func(s *State) int { return len(s.Calls) },
		},
		"schedules": {
			maxClosedIntervalCount / 1_000,
			func(f *historyFixture) Change {
				f.now += 1_000
				request := &ScheduleRequest{}
				for start := f.now + 10; len(request.Intervals) < 1_000; start++ {
					request.Intervals = append(request.Intervals, ScheduleInterval{Start: start, End: start + 1})
				}
				return Change{SetSchedule: request}
			},
			func(s *State) int { return len(s.Schedules.Closed) },
		},
		"signals": {
			maxSignalSpanCount,
			func(f *historyFixture) Change {
				f.now += signalSpanLength
				return Change{SetSignal: &SignalValue{Power: 1, Timeout: time.Millisecond}}
			},
			func(s *State) int { return len(s.SignalHistory) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			old, f := newHistoryFixture(3), newHistoryFixture(4)
			start := f.now
			for range test.usualCount + 50 {
				old.applyChange(test.buildChange(old))
				f.applyChange(test.buildChange(f))
			}
			require.Equal(t, test.usualCount, test.countTrades(old.State), "cluster version 3")
			if change := test.buildChange(old); change.SetSignal == nil { // A signal takes a day to fill its history.
				old.Calendar.Time = start
				require.ErrorContains(t, old.CheckHistorySpace(&change, 0), "until every voter is upgraded")
				old.Calendar.Time = old.now.Add(6 * time.Minute)
				require.NoError(t, old.CheckHistorySpace(&change, 0), "the oldest trades are stored")
			}
			f.settleUntil(start)
			require.GreaterOrEqual(t, test.countTrades(f.State), test.usualCount+49)
			f.settleUntil(f.now)
			require.Equal(t, test.usualCount, test.countTrades(f.State))
		})
	}
}

func TestCancelledCallsEvictNoCallThatRan(t *testing.T) {
	f := newHistoryFixture(4)
	f.applyChange(Change{PlaceCall: &CallRequest{Power: 1, Duration: time.Millisecond}})
	announcement := Change{PlaceCall: &CallRequest{Power: 1, Duration: time.Second, Start: f.now.Add(time.Hour)}}
	for id := CallID(2); f.CheckHistorySpace(&announcement, 0) == nil; id++ {
		f.applyChange(announcement)
		f.applyChange(Change{EndCall: id})
	}
	require.True(t, f.NeedsSettlementUpdate(SettlementProgress{}))
	f.settleUntil(0)
	require.NoError(t, f.CheckHistorySpace(&announcement, 0), "cancelled calls need no settlement")
	f.settleUntil(f.now)
	require.Len(t, f.Calls, maxCallCount+1)
	require.NotNil(t, f.Calls.Find(1))
}

func TestProgressFromBeforeAClockStepIsIgnored(t *testing.T) {
	f := newHistoryFixture(4)
	f.applyChange(Change{UpdateSettlement: &SettlementUpdate{SettlementProgress{StoredUntil: f.now}, time.Minute}})
	require.Zero(t, f.Settlement)
}

func TestAuditOutboxDropsNothingFromVersion4(t *testing.T) {
	for version, expectedCount := range map[ClusterVersion]int{3: 3, 4: 5} {
		f := newHistoryFixture(version)
		for range 5 {
			f.Audit.AddChange(&Change{Actor: strings.Repeat("x", 8<<20)}, &Result{}, nil)
		}
		require.Len(t, f.Audit.Changes, expectedCount)
	}
}

func TestEditRemembersAHigherPowerFromVersion4(t *testing.T) {
	for version, expected := range map[ClusterVersion]int{3: 0, 4: 300} {
		f := newHistoryFixture(version)
		f.applyChange(Change{AddSites: []SiteDefinition{{ID: "a", Region: "north", Capacity: 1_000, RatedPower: 300}}})
		f.applyChange(Change{EditSite: &SiteEdit{Site: "a", RatedPower: 200}})
		f.applyChange(Change{EditSite: &SiteEdit{Site: "a", RatedPower: 100}})
		require.EqualValues(t, expected, f.Sites[0].FormerPower)
	}
}

func TestStepIntoAClosedMonthIsRefusedFromVersion4(t *testing.T) {
	for version, expectedSteps := range map[ClusterVersion]time.Duration{3: -time.Hour, 4: 0} {
		f := newHistoryFixture(version)
		f.applyChange(Change{CloseMonth: &commercial.MonthClosure{Month: "1969-12"}})
		f.Apply(9, 1, &Command{
			Time: f.now, ClockSteps: ClockSteps{Held: -time.Hour},
			Requests: []Request{{Change: Change{Key: "step", AcceptClockStep: new(-time.Hour)}}},
		})
		require.Equal(t, expectedSteps, f.Calendar.AcceptedSteps)
	}
}

// The month ends at time 0 in UTC, and up to 12 hours later at a site.
func TestStepIntoAClosedLocalMonthIsRefused(t *testing.T) {
	for _, test := range []struct {
		closedAt, target time.Duration
		isRefused        bool
	}{
		{7 * time.Hour, 6 * time.Hour, true},
		{7 * time.Hour, 7 * time.Hour, false},
		{48 * time.Hour, 11 * time.Hour, true},
		{48 * time.Hour, 12 * time.Hour, false},
		{time.Hour, -(31*24 + 14) * time.Hour, true},
		{time.Hour, -(31*24 + 15) * time.Hour, false},
	} {
		state, closure := NewState(), commercial.MonthClosure{Month: "1969-12"}
		require.NoError(t, state.ClosedMonths.Add(closure, "", UnixMilli(0).Add(test.closedAt)))
		require.Equal(t, test.isRefused, state.checkStepTarget(UnixMilli(0).Add(test.target)) != nil, "%+v", test)
	}
}

func TestEditRemembersAFormerRegionFromVersion4(t *testing.T) {
	for version, expected := range map[ClusterVersion][]FormerRegion{3: nil, 4: {{Region: 0, Until: 1_000_020}}} {
		f := newHistoryFixture(version)
		f.applyChange(Change{AddSites: []SiteDefinition{{ID: "a", Region: "north", Capacity: 1_000, RatedPower: 300}}})
		f.Ledger.Rows[0].State, f.Ledger.Rows[0].Service = escrow.Expired, escrow.OutOfService
		f.applyChange(Change{EditSite: &SiteEdit{Site: "a", Region: "south"}})
		f.applyChange(Change{EditSite: &SiteEdit{Site: "a", RatedPower: 100}})
		require.Equal(t, expected, f.Sites[0].FormerRegions)
	}
}
