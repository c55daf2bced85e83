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
