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
	var backlog statusBacklog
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
	f.ScanSiteCount = 10
	f.reportPower(7)
	f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 100 * units.Megawatt}})
	f.now = f.now.Add(scanInterval)
	plan := f.Plan(f.getTime())
	require.Len(t, plan.Commands[0].Requests, 1)
	require.Less(t, f.countInputsWithPower(7), len(f.sites)/10)
	require.Equal(t, f.now.Add(scanInterval), plan.WakeAt)
}

func TestRareRoundsStillEndABacklogInTime(t *testing.T) {
	f := newScaledFleet(t, largeScale)
	f.ScanSiteCount = 1
	f.reportPower(7)
	for range maxBacklogTime / (100 * time.Millisecond) {
		f.now = f.now.Add(100 * time.Millisecond)
		f.leader.planDispatch(f.GetView(f.getTime()))
	}
	require.Equal(t, len(f.sites), f.countInputsWithPower(7))
	require.False(t, f.leader.dispatch.backlog.hasRest)
}

func TestStatusesInABacklogShowThatTheirRegionIsNotCutOff(t *testing.T) {
	f := newScaledFleet(t, largeScale)
	f.ScanSiteCount, f.now = 1, f.now.Add(time.Millisecond)
	f.reportPower(7)
	f.leader.planDispatch(f.GetView(f.getTime()))
	for region := range f.leader.dispatch.regions {
		require.Equal(t, f.now, f.leader.dispatch.regions[region].contact.lastStatusAt, "region %d", region)
	}
}
