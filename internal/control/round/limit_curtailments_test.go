package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

func (f *testFleet) startGroupAward(up, down units.Watts) {
	start := fleet.UnixMilli(f.getTime().Wall.Add(time.Second).UnixMilli())
	f.assertOutcome(fleet.Change{SetAward: &fleet.AwardRequest{
		Name: testAwardName, Region: groupPathA, Duration: time.Minute,
		Intervals: []fleet.AwardInterval{{Start: start, End: start.Add(time.Hour), Up: up, Down: down}},
	}}, "")
}

func TestCurtailedOrderLeavesTheAllowanceOfAnAwardAroundAnotherTrade(t *testing.T) {
	const held = 120 * units.Kilowatt
	f := newLimitedGroups(t)
	f.assertOutcome(fleet.Change{SetGroups: []fleet.GroupUpdate{{Site: "site-0", Group: "a/inner"}}}, "")
	f.advanceTime(10 * time.Second)
	f.startGroupAward(held, held)
	powers := allowance.Powers{allowance.Discharge: allowance.Unlimited, allowance.Charge: held}
	f.assertOutcome(fleet.Change{SetLimit: &allowance.Limit{
		Name: "inner", Scope: scopetree.Scope{Path: groupPathA}, Base: powers, Default: powers,
	}}, "")
	f.placeScopeOrder(groupPathA+"/inner", 0)
	f.placeScopeOrder(groupPathA, -100*units.Kilowatt)
	f.placeScopeOrder(groupPathB, testLimit)
	f.assertOutcome(fleet.Change{SetSignal: &fleet.SignalValue{
		Award: testAwardName, Power: held, Timeout: 10 * time.Second,
	}}, "")
	f.advanceTime(3 * time.Second)
	f.requireGroupPowers(t, 120, 380)
}

// The award holds 100 kW of the limit, and all free energy of group a.
func TestOrderCurtailedForTheEnergyOfAnAwardStrandsNoAllowance(t *testing.T) {
	for _, takesSoldEnergy := range [][2]bool{{true, false}, {false, true}} {
		f := newLimitedGroups(t)
		f.startGroupAward(100*units.Kilowatt, 0)
		for index := range testGroupSize {
			f.sites[index].freeEnergy = 340
		}
		for index, scope := range []string{groupPathA, groupPathB} {
			f.advanceTime(5 * time.Second)
			f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{
				Region: scope, Power: 400 * units.Kilowatt, TakesSoldEnergy: takesSoldEnergy[index],
			}}, "")
		}
		f.advanceTime(5 * time.Second)
		f.requireGroupPowers(t, 0, 400)
	}
}

// The sites of the other regions charge with all their power. Those of region-0 reach 100 kW of their order.
func TestLimitedRegionCarriesWhatOtherSitesLackOfAPurchase(t *testing.T) {
	const carried = 200 * units.Kilowatt
	f := newLimitedGroups(t)
	f.startScopeSale("", -(testRegionCount-1)*testRegionSize*testRatedPower-carried, time.Second)
	f.placeScopeOrder("region-0", 900*units.Kilowatt)
	f.setLimit(carried/2, carried/2)
	f.advanceTime(3 * time.Second)
	require.InDelta(t, -100, (f.sumGroupPower(0) + f.sumGroupPower(1)).KW(), 2, "power of the region")
}

// Group a delivers none of its order, so that offsets no part of the purchase around it.
func TestUnreachableOrderCancelsNoAllowanceOfAnOuterPurchase(t *testing.T) {
	f := newLimitedGroups(t)
	for path, powers := range map[string]allowance.Powers{
		groupPathA: {allowance.Discharge: 0, allowance.Charge: allowance.Unlimited},
		"":         {allowance.Discharge: allowance.Unlimited, allowance.Charge: testLimit},
	} {
		scope := scopetree.Scope{Path: path}
		f.assertOutcome(fleet.Change{SetLimit: &allowance.Limit{
			Name: fmt.Sprint("limit-", len(path)), Scope: scope, Base: powers, Default: powers,
		}}, "")
	}
	f.startScopeSale("region-0", -100*units.Kilowatt, time.Second)
	f.placeScopeOrder(groupPathA, 900*units.Kilowatt)
	f.placeScopeOrder(groupPathB, 0)
	f.placeScopeOrder("region-1", -2*testLimit)
	f.advanceTime(3 * time.Second)
	require.InDelta(t, -100, (f.sumGroupPower(0) + f.sumGroupPower(1)).KW(), 2, "power of the region")
}

// Group b reaches none of its order, and its region's sale replaces nothing. So the other regions must offset that sale.
func TestFleetOrderGetsTheAllowanceForWhatANestedOrderLacks(t *testing.T) {
	const power = 100 * units.Kilowatt
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{SetGroups: []fleet.GroupUpdate{{Site: "site-0", Group: "b"}}}, "")
	f.advanceTime(10 * time.Second)
	for path, charge := range map[string]units.Watts{groupPathB: 0, "": testLimit} {
		powers := allowance.Powers{allowance.Discharge: allowance.Unlimited, allowance.Charge: charge}
		f.assertOutcome(fleet.Change{SetLimit: &allowance.Limit{
			Name: fmt.Sprint("limit-", len(path)), Scope: scopetree.Scope{Path: path}, Base: powers, Default: powers,
		}}, "")
	}
	f.startScopeSale("region-0", 4*power, time.Second)
	f.placeScopeOrder(groupPathB, -5*power)
	f.placeScopeOrder("", -power)
	f.advanceTime(3 * time.Second)
	require.InDelta(t, -power.KW(), f.leader.dispatch.sumPower(scopetree.Fleet).KW(), 2, "power of the fleet")
}
