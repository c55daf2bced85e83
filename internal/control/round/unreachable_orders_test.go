package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

func TestInnerOrdersBeyondTheirReachAbsorbNoOuterSale(t *testing.T) {
	f := newLimitedGroups(t)
	f.startScopeSale("region-0", 200*units.Kilowatt, time.Second)
	f.placeScopeOrder(groupPathA, -900*units.Kilowatt)
	f.placeScopeOrder(groupPathB, -900*units.Kilowatt)
	for range 20 {
		require.InDelta(t, -300, (f.sumGroupPower(0) + f.sumGroupPower(1)).KW(), 2, "power of the region")
		f.advanceTime(time.Second)
	}
}

func TestInnerOrdersBeyondTheirReachAbsorbNoOuterSignal(t *testing.T) {
	f := newLimitedGroups(t)
	f.placeScopeOrder(groupPathA, -900*units.Kilowatt)
	f.placeScopeOrder(groupPathB, -900*units.Kilowatt)
	signal := &fleet.SignalValue{Region: "region-0", Power: 200 * units.Kilowatt, Timeout: 10 * time.Second}
	f.assertOutcome(fleet.Change{SetSignal: signal}, "")
	f.advanceTime(3 * time.Second)
	require.InDelta(t, -300, (f.sumGroupPower(0) + f.sumGroupPower(1)).KW(), 2, "power of the region")
}

// The other regions charge with all their power, so region-0 must carry the rest of the purchase.
func TestCoveredOrderCarriesOnlyWhatOtherSitesLackOfAPurchase(t *testing.T) {
	const carried = 200 * units.Kilowatt
	f := newLimitedGroups(t)
	f.startScopeSale("", -(testRegionCount-1)*testRegionSize*testRatedPower-carried, time.Second)
	f.placeScopeOrder(groupPathA, 100*units.Kilowatt)
	f.placeScopeOrder(groupPathB, 200*units.Kilowatt)
	f.placeScopeOrder("region-0", -900*units.Kilowatt)
	require.InDelta(t, 100, (f.sumGroupPower(0) + f.sumGroupPower(1)).KW(), 2, "power of the region")
	claims := f.State.ListActiveClaims(f.leader.dispatch.intervals[0].Start)
	own := position.ComputeSettledPowers(claims, f.leader.dispatch.getPowers())
	require.InDelta(t, 300, own.Sum(0).KW(), 2, "power credited to the orders")
}
