package standby

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

var startTime = time.Date(2027, 7, 14, 16, 0, 0, 0, time.UTC)

type fixture struct {
	Tracker
	view round.View
}

// newFixture returns sites that each hold 100 Wh under a lease of one hour.
func newFixture(siteCount int) *fixture {
	f := &fixture{view: round.View{State: fleet.NewState(), Time: startTime}}
	f.view.State.Ledger = escrow.Ledger{
		Rows: slices.Repeat(
			[]escrow.Row{{Confirmed: 100, Counted: true}},
			siteCount,
		),
		Enforced:         units.WattHours(100 * siteCount),
		ActiveCommitment: 150,
		Confirmed:        units.WattHours(100 * siteCount),
	}
	f.view.Records = slices.Repeat(
		[]contact.StatusRecord{{Status: wire.Status{Mode: wire.ModeLeased, LeaseEnd: units.Instant(time.Hour)}}},
		siteCount,
	)
	f.ObserveView(&f.view)
	return f
}

func (f *fixture) observeRepeatedly(count int, step time.Duration) {
	for range count {
		f.view.Now, f.view.Time = f.view.Now.Add(step), f.view.Time.Add(step)
		f.ObserveView(&f.view)
	}
}

// requireRows compares the CSV rows of one-minute intervals, from unobserved_ms to max_deficit_wh.
func (f *fixture) requireRows(t *testing.T, expected ...string) {
	t.Helper()
	slices.SortFunc(f.Spans, func(a, b Span) int { return cmp.Compare(a.StartUnixMilli, b.StartUnixMilli) })
	var output strings.Builder
	end := startTime.Add(time.Duration(len(expected)) * time.Minute)
	report := BuildReport(f.Spans, Period{From: startTime, To: end, Interval: time.Minute, Now: end})
	require.NoError(t, report.WriteCSV(&output))
	var actual []string
	for _, line := range strings.Fields(output.String())[1:] {
		actual = append(actual, strings.Join(strings.Split(line, ",")[2:7], ","))
	}
	require.Equal(t, expected, actual)
}

func TestDecreaseOfOneMillisecondIsTheMinimumOfItsInterval(t *testing.T) {
	f := newFixture(2)
	f.observeRepeatedly(70, time.Second)
	f.view.State.Ledger.Enforced, f.view.Records[0].Status.Mode = 140, wire.ModeFallback
	f.observeRepeatedly(1, time.Millisecond)
	f.view.State.Ledger.Enforced, f.view.Records[0].Status.Mode = 200, wire.ModeLeased
	f.observeRepeatedly(110, time.Second)
	f.requireRows(t, "0,150,200,200,0", "0,150,140,100,10", "0,150,200,200,0", "59999,150,200,200,0")
}

func TestLargeFleetMissesNoBriefLossOfALease(t *testing.T) {
	const siteCount = 50_000
	f := newFixture(siteCount)
	f.view.Records[7].Status.LeaseEnd = units.Instant(10 * time.Second)
	f.observeRepeatedly(999, 10*time.Millisecond)
	require.EqualValues(t, 100*siteCount, f.Spans[0].MinLeased)
	f.observeRepeatedly(1, 10*time.Millisecond)
	require.EqualValues(t, 100*(siteCount-1), f.Spans[0].MinLeased, "at the end of a lease")
	f.view.Records[30_000].Status.Mode = wire.ModeHold
	f.VisitSites(&f.view, slices.Values([]units.SiteIndex{30_000}))
	f.observeRepeatedly(1, time.Millisecond)
	require.EqualValues(t, 100*(siteCount-2), f.Spans[0].MinLeased, "at the renewal of a restarted site")
}

func TestPausedLeaderLeavesTimeUnobserved(t *testing.T) {
	f := newFixture(2)
	f.observeRepeatedly(20, time.Second)
	f.observeRepeatedly(1, 2*time.Minute)
	f.observeRepeatedly(5, time.Second)
	f.requireRows(t, "40000,150,200,200,0", "60000,,,,", "55000,150,200,200,0")
}

func TestCalendarStepsAddNoObservedTime(t *testing.T) {
	f := newFixture(2)
	for _, step := range []time.Duration{0, -10 * time.Second, 20 * time.Second} {
		f.view.Time = f.view.Time.Add(step)
		f.ObserveView(&f.view)
		f.observeRepeatedly(10, time.Second)
	}
	f.requireRows(t, "40000,150,200,200,0")
}

func TestRepeatedMinuteDoesNotReplaceARecord(t *testing.T) {
	f := newFixture(2)
	f.observeRepeatedly(70, time.Second)
	f.view.Time = f.view.Time.Add(-20 * time.Second)
	f.observeRepeatedly(20, time.Second)
	require.Len(t, f.Spans, 4)
	first, repeated := f.Spans[1], f.Spans[3]
	require.Equal(t, first.StartUnixMilli, repeated.StartUnixMilli)
	require.NotEqual(t, first.EncodeRecord(1, 1).Key, repeated.EncodeRecord(1, 1).Key)
	f.observeRepeatedly(1, time.Second)
	require.Equal(t, repeated.EncodeRecord(1, 1).Key, f.Spans[3].EncodeRecord(1, 1).Key)
}

func TestSpanThatChangedDuringItsSaveIsKept(t *testing.T) {
	f := newFixture(2)
	f.observeRepeatedly(100, time.Second)
	saved := slices.Clone(f.Spans)
	f.observeRepeatedly(30, time.Second)
	f.RemoveSpans(saved)
	f.requireRows(t, "60000,,,,", "0,150,200,200,0", "50000,150,200,200,0")
}

func TestOlderRecordWithARaisedCommitmentIsNoBreach(t *testing.T) {
	span, err := DecodeSpan(
		[]byte(`{"start":1,"end":2,"max_commitment_wh":130,"min_enforced_wh":115,"max_deficit_wh":0}`),
	)
	require.NoError(t, err)
	require.EqualValues(t, 115, span.MinCommitment)
}

func BenchmarkObserveView(b *testing.B) {
	for _, siteCount := range []int{4_000, 100_000} {
		b.Run(fmt.Sprint(siteCount), func(b *testing.B) {
			f := newFixture(siteCount)
			for b.Loop() {
				f.ObserveView(&f.view)
			}
		})
	}
}

func TestCalledEnergyIsNoDeficit(t *testing.T) {
	f := newFixture(2)
	state := f.view.State
	state.Ledger.Policy.Commitment, state.Refill.Commitment = 150, 150
	state.Ledger.SpendCommitment(120)
	call := fleet.Call{
		ID:    1,
		State: fleet.CallActive,
		End:   fleet.UnixMilli(startTime.Add(30 * time.Second).UnixMilli()),
	}
	call.Power, call.Start = 14_400, fleet.UnixMilli(startTime.UnixMilli())
	state.Calls = fleet.CallLog{call}
	state.Ledger.Enforced = 80
	f.observeRepeatedly(59, time.Second)
	end := startTime.Add(time.Minute)
	row := BuildReport(f.Spans, Period{From: startTime, To: end, Interval: time.Minute, Now: end}).Intervals[0]
	require.EqualValues(t, "called", row.Status)
	require.EqualValues(t, 120, row.Reserve.MaxCalled)
	require.Zero(t, row.Reserve.MaxDeficit)
}

func TestCommitmentThatRestsOnExpiredSitesIsUncertain(t *testing.T) {
	f := newFixture(2)
	ledger := &f.view.State.Ledger
	ledger.Rows[0].Counted, ledger.Confirmed = false, 100
	f.observeRepeatedly(59, time.Second)
	end := startTime.Add(time.Minute)
	row := BuildReport(f.Spans, Period{From: startTime, To: end, Interval: time.Minute, Now: end}).Intervals[0]
	require.EqualValues(t, "uncertain", row.Status)
	require.EqualValues(t, 50, row.Reserve.MaxPossibleDeficit)
	require.Zero(t, row.Reserve.MaxDeficit)
}

// recoverFleet starts the first term of a recovery. Each site has a saved share of 100 Wh.
func (f *fixture) recoverFleet(commitment units.WattHours) {
	ledger := &f.view.State.Ledger
	for index := range ledger.Rows {
		ledger.Rows[index] = escrow.Row{Granted: 100}
	}
	ledger.ActiveCommitment, ledger.Enforced, ledger.Confirmed = commitment, 0, 0
	f.view.State.Version.Epoch = lease.FirstEpoch + 1
	f.DiscardSpans()
	f.ObserveView(&f.view)
}

func (f *fixture) acknowledgeShare(site int, share units.WattHours) {
	ledger := &f.view.State.Ledger
	row := &ledger.Rows[site]
	row.Acknowledged.Version, row.Confirmed, row.Counted = f.view.State.Version, share, true
	ledger.Enforced, ledger.Confirmed = ledger.Enforced+share, ledger.Confirmed+share
}

func TestSharesAreUnobservedUntilTheirSitesReturnAfterARecovery(t *testing.T) {
	for name, test := range map[string]struct {
		commitment   units.WattHours
		shares       []units.WattHours
		expectedRow  string
		expectedKind client.StandbyStatus
	}{
		"all return":          {150, []units.WattHours{100, 100}, "6000,150,200,200,0", client.StandbyMetWhileObserved},
		"one stays silent":    {150, []units.WattHours{100}, "30000,150,150,100,0", client.StandbyUncertain},
		"one has lost charge": {150, []units.WattHours{10}, "6000,150,110,10,40", client.StandbyDeficit},
		"an earlier deficit":  {250, []units.WattHours{100, 100}, "0,250,200,0,50", client.StandbyDeficit},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(2)
			f.recoverFleet(test.commitment)
			f.observeRepeatedly(5, time.Second)
			for site, share := range test.shares {
				f.acknowledgeShare(site, share)
			}
			f.observeRepeatedly(55, time.Second)
			f.Spans = f.Spans[:1]
			f.requireRows(t, test.expectedRow)
			period := Period{From: startTime, To: f.view.Time, Interval: time.Minute, Now: f.view.Time}
			require.Equal(t, test.expectedKind, BuildReport(f.Spans, period).Intervals[0].Status)
		})
	}
}

// An earlier call has left 20 Wh to refill. The next one is for 100 Wh in 100 s, and ends after 10 s.
func TestCalledEnergyIsWhatCallsHaveDelivered(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		f := newFixture(2)
		state := f.view.State
		state.Refill.Commitment, state.Ledger.Policy.Commitment, state.Ledger.ActiveCommitment = 150, 150, 130
		f.DiscardSpans()
		f.ObserveView(&f.view)
		start := fleet.UnixMilli(startTime.UnixMilli())
		call := fleet.Call{ID: 1, State: fleet.CallActive, HasSpent: true, End: start.Add(100 * time.Second)}
		call.Power, call.Start, call.Duration = 3_600, start, 100*time.Second
		state.Calls, state.Ledger.ActiveCommitment = fleet.CallLog{call}, 30
		f.observeRepeatedly(5, time.Second)
		if changesLeader {
			f.DiscardSpans()
		}
		f.observeRepeatedly(5, time.Second)
		state.Calls[0].State, state.Calls[0].End = fleet.CallEndedEarly, start.Add(10*time.Second)
		f.observeRepeatedly(5, time.Second)
		require.EqualValues(t, 30, f.Spans[0].MaxCalled, "changesLeader %v", changesLeader)
		state.Ledger.ActiveCommitment = 145
		f.observeRepeatedly(50, time.Second)
		require.EqualValues(t, 5, f.Spans[1].MaxCalled, "changesLeader %v", changesLeader)
	}
}
