package round

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestBacklogTakesEverySiteBeforeAnyAgain(t *testing.T) {
	const siteCount, limit = 200, 25
	var backlog siteQueue
	var taken []units.SiteIndex
	for range siteCount / limit {
		var changed siteSet
		backlog.sites.addRange(0, siteCount)
		backlog.moveSites(limit, &changed)
		taken = slices.AppendSeq(taken, changed.listBelow(siteCount))
	}
	require.Len(t, taken, siteCount)
	require.IsIncreasing(t, taken)
}

func (f *testFleet) reportPower(power units.Watts) {
	for site := range units.SiteIndex(len(f.sites)) {
		f.sendStatus(site, func(status *wire.Status) { status.Power = power })
	}
}

func (f *testFleet) countInputsWithPower(power units.Watts) (count int) {
	for _, input := range f.leader.dispatch.inputs {
		if input.power == power {
			count++
		}
	}
	return count
}

func TestOrderOvertakesABacklogOfStatuses(t *testing.T) {
	f := newScaledFleet(t, largeScale)
	f.ScanLimits = ScanLimits{10, time.Second}
	f.reportPower(testRatedPower)
	f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 100 * units.Megawatt}})
	f.now = f.now.Add(scanInterval)
	plan := f.Plan(f.getTime())
	require.Len(t, plan.Commands[0].Requests, 1)
	require.Less(t, f.countInputsWithPower(testRatedPower), len(f.sites)/10)
	require.Equal(t, f.now.Add(scanInterval), plan.WakeAt)
}

func TestRareRoundsStillEndABacklogInTime(t *testing.T) {
	f := newScaledFleet(t, largeScale)
	f.ScanLimits = ScanLimits{len(f.sites) / 20, time.Second}
	f.reportPower(testRatedPower)
	for range targetBacklogTime / (100 * time.Millisecond) {
		f.now = f.now.Add(100 * time.Millisecond)
		f.leader.planDispatch(f.GetView(f.getTime()))
	}
	require.Equal(t, len(f.sites), f.countInputsWithPower(testRatedPower))
	require.False(t, f.leader.dispatch.backlog.changed.hasRest)
}

func TestRoundAfterAStallStaysBounded(t *testing.T) {
	f := newScaledFleet(t, largeScale)
	f.ScanLimits, f.now = ScanLimits{10, time.Second}, f.now.Add(time.Second)
	f.reportPower(testRatedPower)
	f.leader.dispatch.sweep.remainingCount = len(f.sites)
	f.leader.planDispatch(f.GetView(f.getTime()))
	require.LessOrEqual(t, f.countInputsWithPower(testRatedPower), maxScanFactor*10+minSweepSiteCount)

	// A second stall finds a backlog, so its round makes up for the reports of maxScanSpan, and for no more.
	f.now = f.now.Add(5 * time.Second)
	f.reportPower(testRatedPower / 2)
	f.leader.planDispatch(f.GetView(f.getTime()))
	require.InDelta(t, len(f.sites)*3/8, f.countInputsWithPower(testRatedPower/2), minSweepSiteCount)
}

// An order that the fleet cannot meet pauses the other rounds until the next order.
func TestRoundsOfOrdersAloneEndABacklog(t *testing.T) {
	f := newScaledFleet(t, largeScale)
	f.ScanLimits = ScanLimits{10, time.Second}
	f.reportPower(testRatedPower)
	for range 3 {
		f.now = f.now.Add(time.Second)
		f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 100 * units.Megawatt}})
		require.Len(t, f.leader.planDispatch(f.GetView(f.getTime())).Requests, 1)
	}
	require.Equal(t, len(f.sites), f.countInputsWithPower(testRatedPower))
}

func TestStatusesInABacklogShowThatTheirRegionIsNotCutOff(t *testing.T) {
	f := newScaledFleet(t, largeScale)
	f.ScanLimits, f.now = ScanLimits{1, time.Second}, f.now.Add(time.Millisecond)
	f.reportPower(testRatedPower)
	f.leader.planDispatch(f.GetView(f.getTime()))
	for region := range f.leader.dispatch.regions {
		require.Equal(t, f.now, f.leader.dispatch.regions[region].contact.lastStatusAt, "region %d", region)
	}
}

func TestRoutineStatusesAreExaminedAtAFixedRateAndAtRenewals(t *testing.T) {
	f := newScaledFleet(t, largeScale)
	f.ScanLimits = ScanLimits{len(f.sites), 100 * time.Millisecond}
	f.reportPower(7)
	f.leader.planDispatch(f.GetView(f.getTime()))
	require.Less(t, f.countInputsWithPower(7), len(f.sites)/10)
	f.advanceTime(maxRenewalAge)
	require.Zero(t, f.leader.dispatch.zones[0].power, "power after the acknowledged renewals")
	for site := range f.sites {
		require.LessOrEqual(t, f.now.Sub(f.anchorAppliedAt[site]), maxRenewalAge, "lease of site %d", site)
	}
}

func TestRoutineStatusRenewsALeaseThatHasWaitedForItsAnchor(t *testing.T) {
	f := newTestFleet(t)
	f.ScanLimits = ScanLimits{len(f.sites), time.Hour}
	status := &f.sites[0].status
	anchor := f.State.Ledger.Rows[0].Anchor
	for range (maxRenewalAge + time.Second) / testStep { // The node's statuses are late, but not overdue.
		f.sites[0].reportedAt, status.Anchor = f.now, anchor
		f.sendStatus(0, func(*wire.Status) {})
		f.advanceTime(testStep)
	}
	f.sendStatus(0, func(status *wire.Status) { status.Anchor.Sequence++ })
	f.advanceTime(testStep)
	require.Equal(t, status.Anchor, f.State.Ledger.Rows[0].Anchor)
}
