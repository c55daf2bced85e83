package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// newUnprobedFleet returns the leader of leased sites that have just had contact, and that are too many to probe.
func newUnprobedFleet(siteCount int) (*leader, *View) {
	now, state := units.Instant(time.Hour), fleet.NewState()
	state.Regions, state.Sites = []string{"region"}, make([]fleet.Site, siteCount)
	view := &View{State: state, Now: now, Records: make([]contact.StatusRecord, siteCount)}
	for index := range view.Records {
		state.Ledger.Rows = append(state.Ledger.Rows, escrow.Row{State: escrow.Leased})
		view.Records[index] = contact.StatusRecord{Node: 1, ContactAt: now - 1, SampledAt: now - 1}
	}
	return newLeader(&Engine{State: state}, 1, 0, now), view
}

func TestScheduleOfAnUnprobedFleetWaitsForOneReport(t *testing.T) {
	const siteCount = 70_000
	for silentCount, isConfirmed := range map[int]bool{0: true, siteCount / 10: true, siteCount/10 + 1: false} {
		l, view := newUnprobedFleet(siteCount)
		l.sales.unadmitted = make([]fleet.Change, 1)
		require.False(t, l.confirmSupply(view), "at the request")
		view.Now = view.Now.Add(lease.ReportInterval)
		for index := range siteCount - silentCount {
			view.Records[index].SampledAt = view.Now // Its echo precedes the request.
		}
		require.Equal(t, silentCount == 0, l.confirmSupply(view), "after one report, with %d silent", silentCount)
		view.Now = view.Now.Add(supplyReportTimeout - lease.ReportInterval)
		require.Equal(t, isConfirmed, l.confirmSupply(view), "after the timeout, with %d silent", silentCount)
		require.Len(t, l.listUnansweredSites(view), silentCount)
	}
}

// BenchmarkWaitingSchedule times one poll of a schedule that waits for the sites' reports, under the lock.
func BenchmarkWaitingSchedule(b *testing.B) {
	l, view := newUnprobedFleet(benchmarkSiteCount)
	l.sales.unadmitted = make([]fleet.Change, 1)
	for b.Loop() {
		l.confirmSupply(view)
	}
}

// timeVerdictBesideACut returns the time until the result of a sale that starts after startDelay. The first site stops
// answering just before the request, and resumes after cutDuration.
func timeVerdictBesideACut(
	t *testing.T, startDelay, cutDuration time.Duration, power units.Watts,
) (time.Duration, *fleet.Result) {
	f := newTestFleet(t)
	f.setCut(1, true)
	submittedAt := f.now
	key := f.submitChange(newBlockSale("a", f.getTime().Wall.Add(startDelay), time.Minute, power))
	for f.State.Results.Find(key) == nil {
		require.Less(t, f.now.Sub(submittedAt), 3*time.Second, "time without a result")
		if f.now.Sub(submittedAt) == cutDuration {
			f.setCut(1, false)
			f.sendStatus(0, func(status *wire.Status) { status.ProbeToken = f.leader.checks.token })
		}
		f.advanceTime(testStep)
	}
	return f.now.Sub(submittedAt), f.State.Results.Find(key)
}

func TestImminentScheduleDoesNotWaitForSitesThatItDoesNotNeed(t *testing.T) {
	elapsed, result := timeVerdictBesideACut(t, 800*time.Millisecond, time.Minute, testRatedPower)
	require.Nil(t, result.Refusal)
	require.Less(t, elapsed, 600*time.Millisecond)
}

func TestImminentScheduleWaitsForASiteThatItNeeds(t *testing.T) {
	const power = 7_650_000 // The fleet offers 7.75 MW, and each site about 0.2.
	_, result := timeVerdictBesideACut(t, 800*time.Millisecond, time.Minute, power)
	require.NotNil(t, result.Refusal, "the result without the first site")
	_, result = timeVerdictBesideACut(t, 800*time.Millisecond, 700*time.Millisecond, power)
	require.Nil(t, result.Refusal)
}
