package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	testGroupSize = testRegionSize / 2
	groupPathA    = "region-0/a"
	groupPathB    = "region-0/b"
)

// newLimitedGroups divides the first region into groupPathA and groupPathB, and sets testLimit on it.
func newLimitedGroups(t *testing.T) *testFleet {
	f := newTestFleet(t)
	var updates []fleet.GroupUpdate
	for index := range testRegionSize {
		updates = append(updates, fleet.GroupUpdate{
			Site: fmt.Sprint("site-", index), Group: []string{"a", "b"}[index/testGroupSize],
		})
	}
	f.assertOutcome(fleet.Change{SetGroups: updates}, "")
	f.advanceTime(2 * lease.RenewalInterval)
	f.setLimit(testLimit, testLimit)
	return f
}

func (f *testFleet) placeScopeOrder(scope string, power units.Watts) {
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: scope, Power: power}}, "")
	f.advanceTime(3 * time.Second)
}

// startScopeSale returns the sale's end.
func (f *testFleet) startScopeSale(scope string, power units.Watts, delay time.Duration) time.Time {
	start := f.getTime().Wall.Add(delay)
	sale := newBlockSale("sale", start, time.Minute, power)
	sale.SetSchedule.Region = scope
	f.assertOutcome(sale, "")
	return start.Add(time.Minute)
}

// setPlans gives each site of plans one step. The others have no plan.
func (f *testFleet) setPlans(plans map[int]commercial.SavedPlan) {
	sitePlans := make([]SitePlan, len(f.sites))
	for index, plan := range plans {
		sitePlans[index].Steps = []Step{{End: fleet.UnixMilli(f.getTime().Wall.Add(time.Hour).UnixMilli()), Plan: plan}}
	}
	f.SetSitePlans(f.term, sitePlans)
	f.advanceTime(3 * time.Second)
}

func createGroupPlans(first int, plan commercial.SavedPlan) map[int]commercial.SavedPlan {
	plans := map[int]commercial.SavedPlan{}
	for index := range testGroupSize {
		plans[first+index] = plan
	}
	return plans
}

// requireGroupPowers compares the powers of groupPathA and groupPathB, in kW.
func (f *testFleet) requireGroupPowers(t require.TestingT, expected ...float64) {
	actual := make([]float64, 2)
	for index, site := range f.sites[:testRegionSize] {
		actual[index/testGroupSize] += site.status.Power.KW()
	}
	require.InDeltaSlice(t, expected, actual, 2, "powers of the groups in kW: %v", actual)
}

func (f *testFleet) getAllowance(site units.SiteIndex) allowance.Powers {
	return f.State.Limits.FindRow(site).Current.Leased
}

func TestImportLimitGetsItsAllowanceBeforeAnOrder(t *testing.T) {
	f := newLimitedGroups(t)
	importLimit := &lease.MeterLimit{IsSet: true, Power: 200 * units.Kilowatt}
	f.assertOutcome(newTermsChange(commercial.TermsUpdate{Sites: []string{"site-0"}, Import: importLimit}), "")
	f.sites[0].status.Load = 350 * units.Kilowatt
	f.placeScopeOrder(groupPathB, testLimit)
	require.InDelta(t, 150, f.getAllowance(0)[allowance.Discharge].KW(), 1)
}

func TestTimerTestsGetWholeAllowancesInTurn(t *testing.T) {
	const needed = testRatedPower / lease.TimerTestDivisor
	f := newTestFleet(t)
	for index := range testRegionSize {
		f.sites[index].status.Faults = wire.FaultTimerUntested
	}
	f.setLimit(5*needed/2, 0)
	passedCount := 0
	for range testRegionSize / 2 {
		f.advanceTime(4 * time.Second)
		for index := range units.SiteIndex(testRegionSize) {
			status := &f.sites[index].status
			if status.Faults != 0 && f.getAllowance(index)[allowance.Charge] >= needed {
				status.Faults = 0
				passedCount++
			}
		}
	}
	require.Equal(t, testRegionSize, passedCount)
}

func TestSaleGetsItsAllowanceBeforeAnOrderOfAnotherGroup(t *testing.T) {
	f := newLimitedGroups(t)
	f.startScopeSale(groupPathA, 220*units.Kilowatt, time.Second)
	f.placeScopeOrder(groupPathB, 800*units.Kilowatt)
	f.requireGroupPowers(t, 220, 280)
}

func TestSaleHasItsAllowanceWhenItStartsBesideAnOrder(t *testing.T) {
	f := newLimitedGroups(t)
	f.placeScopeOrder(groupPathB, testLimit)
	f.startScopeSale(groupPathA, 220*units.Kilowatt, 20*time.Second)
	f.advanceTime(15 * time.Second)
	f.requireGroupPowers(t, 0, 500)
	f.advanceTime(5 * time.Second)
	f.requireGroupPowers(t, 220, 280)
}

func TestAwardHoldsItsAllowanceBesideAnOrderOfAnotherGroup(t *testing.T) {
	f := newLimitedGroups(t)
	start := fleet.UnixMilli(f.getTime().Wall.Add(time.Second).UnixMilli())
	f.assertOutcome(fleet.Change{SetAward: &fleet.AwardRequest{
		Name: testAwardName, Region: groupPathA, Duration: time.Minute,
		Intervals: []fleet.AwardInterval{{Start: start, End: start.Add(time.Hour), Up: 200 * units.Kilowatt}},
	}}, "")
	f.placeScopeOrder(groupPathB, 800*units.Kilowatt)
	f.requireGroupPowers(t, 0, 300)
	f.assertOutcome(fleet.Change{SetSignal: &fleet.SignalValue{
		Award: testAwardName, Power: 200 * units.Kilowatt, Timeout: 10 * time.Second,
	}}, "")
	f.requireGroupPowers(t, 200, 300)
}

func TestRunningSaleKeepsItsAllowanceBeforeALaterOrder(t *testing.T) {
	f := newLimitedGroups(t)
	end := f.startScopeSale(groupPathA, 220*units.Kilowatt, time.Second)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{
		Region:   groupPathB,
		Power:    testLimit,
		Start:    fleet.UnixMilli(end.Add(time.Second).UnixMilli()),
		Duration: time.Minute,
	}}, "")
	f.advanceTime(end.Sub(f.getTime().Wall) - 100*time.Millisecond)
	f.requireGroupPowers(t, 220, 0)
	f.advanceTime(1200 * time.Millisecond)
	f.requireGroupPowers(t, 0, 500)
}

func TestOuterOrderGetsTheAllowanceThatAnInnerOrderLeaves(t *testing.T) {
	f := newLimitedGroups(t)
	f.placeScopeOrder("region-0", 480*units.Kilowatt)
	f.placeScopeOrder(groupPathA, 20*units.Kilowatt)
	f.requireGroupPowers(t, 20, 460)
}

func TestOrdersOfTwoGroupsShareALimitInProportion(t *testing.T) {
	f := newLimitedGroups(t)
	f.placeScopeOrder(groupPathA, 450*units.Kilowatt)
	f.placeScopeOrder(groupPathB, 300*units.Kilowatt)
	f.requireGroupPowers(t, 300, 200)
}

func TestOrderThatFitsTheProportionalAllowancesMovesNone(t *testing.T) {
	f := newLimitedGroups(t)
	f.beforeCommit = func(command *fleet.Command) { require.Empty(t, command.Allowances.Grants) }
	for _, power := range []units.Watts{testLimit / 3, -testLimit, 2 * testLimit} {
		f.placeScopeOrder("region-0", power)
	}
	f.requireGroupPowers(t, 250, 250)
}

// planBlockedCharging gives the sites of groupPathA a plan to charge, and no room for it under their demand limits.
func (f *testFleet) planBlockedCharging() {
	limit := lease.MeterLimit{IsSet: true, Power: 100 * units.Kilowatt}
	for index := range testGroupSize {
		f.sites[index].status.Load = limit.Power
	}
	f.setPlans(createGroupPlans(0, commercial.SavedPlan{Setpoint: -testRatedPower, Demand: limit}))
}

func TestOrderChargesUnderTheDemandLimitsOfALimitedScope(t *testing.T) {
	f := newLimitedGroups(t)
	f.planBlockedCharging()
	f.placeScopeOrder("region-0", -450*units.Kilowatt)
	f.requireGroupPowers(t, 0, -450)
}

func TestPlanWithoutRoomLeavesItsAllowanceToTheCommitment(t *testing.T) {
	f := newLimitedGroups(t)
	change := newLimit(testLimit, testLimit)
	change.SetLimit.Base[allowance.Discharge] = allowance.Unlimited // Otherwise it would bound the shares.
	change.SetLimit.Default, change.FreesSites = change.SetLimit.Base, true
	f.assertOutcome(change, "")
	f.planBlockedCharging()
	for index := range f.sites {
		f.sites[index].freeEnergy = units.KilowattHour
	}
	f.advanceTime(3 * time.Second)
	f.assertOutcome(newSettingsChange(fleet.SettingsUpdate{Commitment: new(3 * testCommitment / 2)}), "")
	f.advanceTime(5 * time.Second)
	f.requireGroupPowers(t, 0, -500)
}

func TestChargingForASaleGetsItsAllowanceBeforePlans(t *testing.T) {
	f := newLimitedGroups(t)
	f.setPlans(createGroupPlans(testGroupSize, commercial.SavedPlan{Setpoint: -testRatedPower}))
	for index := range testGroupSize {
		f.sites[index].freeEnergy = 100
	}
	f.advanceTime(3 * time.Second)
	f.startScopeSale(groupPathA, 200*units.Kilowatt, 80*time.Second)
	f.advanceTime(30 * time.Second)
	require.Less(t, f.sites[0].status.Power, -10*units.Kilowatt)
}

func TestRefillLeavesTheAllowanceThatItDoesNotUse(t *testing.T) {
	f := newLimitedGroups(t)
	f.sites[0].freeEnergy, f.sites[0].status.Flags = -10*units.KilowattHour, wire.FlagRefilling
	f.placeScopeOrder(groupPathB, -testLimit)
	require.InDelta(t, testRatedPower.KW()/4, f.getAllowance(0)[allowance.Charge].KW(), 1)
}

func TestNewLimitAboveAPooledOrderChangesNoPower(t *testing.T) {
	f := newPooledFleet(t)
	order := units.Watts(len(f.sites)) * testRatedPower / 50
	f.reachOrder(order)
	lowest := order
	f.beforeCommit = func(*fleet.Command) {
		var power units.Watts
		for index := range f.sites {
			power += f.sites[index].status.Power
		}
		lowest = min(lowest, power)
	}
	change := newLimit(order*4/3, order*4/3)
	change.SetLimit.Scope.Path = ""
	f.assertOutcome(change, "")
	f.advanceTime(3 * time.Second)
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
	require.InEpsilon(t, order.KW(), lowest.KW(), 0.001)
}

func TestAllowanceThatAChargeSettingBlocksMovesAndReturns(t *testing.T) {
	f := newLimitedGroups(t)
	for index := range testGroupSize {
		f.sites[index].maxChargePower = 10 * units.Kilowatt
	}
	f.placeScopeOrder("region-0", -480*units.Kilowatt)
	f.advanceTime(3 * time.Second)
	f.assertPower(testRegionSize, -480*units.Kilowatt)
	for index := range testGroupSize {
		f.sites[index].maxChargePower = 0
	}
	f.placeScopeOrder(groupPathA, -400*units.Kilowatt)
	f.advanceTime(3 * time.Second)
	f.requireGroupPowers(t, -400, -80)
}

func TestTimerTestThatNoAllowanceCanCoverIsReported(t *testing.T) {
	f := newTestFleet(t)
	f.sites[0].status.Faults = wire.FaultTimerUntested
	for _, limit := range []units.Watts{0, testRatedPower / lease.TimerTestDivisor} {
		f.setLimit(limit, 0)
		f.advanceTime(3 * time.Second)
		require.Equal(t, limit == 0, f.GetView(f.getTime()).IsTestLimited(0), "under a limit of %d W", limit)
	}
}

func TestLargeGroupIsDividedOutsideTheRound(t *testing.T) {
	f := newLimitedGroups(t)
	f.ScanLimits = ScanLimits{SiteCount: 2, RoutineInterval: defaultScanLimits.RoutineInterval}
	f.startScopeSale(groupPathA, 220*units.Kilowatt, time.Second)
	f.placeScopeOrder(groupPathB, 800*units.Kilowatt)
	f.requireGroupPowers(t, 220, 280)

	f.assertOutcome(newLimit(testLimit/2, 0), "")
	f.advanceTime(time.Second)
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
	f.requireGroupPowers(t, 220, 30)
	require.NotEmpty(t, f.leader.limits.background.book.Rows)
}

func TestAwardOverSeveralLimitsHoldsItsPowerAtAllTimes(t *testing.T) {
	const held = 900 * units.Kilowatt
	f := newTestFleet(t)
	for region := range testRegionCount {
		var updates []fleet.GroupUpdate
		for index := range testGroupSize {
			updates = append(
				updates,
				fleet.GroupUpdate{Site: fmt.Sprint("site-", region*testRegionSize+index), Group: "a"},
			)
		}
		f.assertOutcome(fleet.Change{SetGroups: updates}, "")
		limit := newLimit(testLimit, testLimit)
		limit.SetLimit.Name, limit.SetLimit.Scope.Path = fmt.Sprint("limit-", region), fmt.Sprint("region-", region)
		f.assertOutcome(limit, "")
	}
	f.advanceTime(2 * lease.RenewalInterval)
	start := fleet.UnixMilli(f.getTime().Wall.Add(time.Second).UnixMilli())
	f.assertOutcome(fleet.Change{SetAward: &fleet.AwardRequest{
		Name: testAwardName, Duration: time.Minute,
		Intervals: []fleet.AwardInterval{{Start: start, End: start.Add(time.Hour), Up: held}},
	}}, "")
	for region := range testRegionCount {
		f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{
			Region: fmt.Sprint("region-", region, "/a"), Power: testLimit,
		}})
	}
	for step := range 500 {
		f.advanceTime(testStep)
		var free units.Watts
		for index := range units.SiteIndex(len(f.sites)) {
			if index%testRegionSize >= testGroupSize {
				free += f.getAllowance(index)[allowance.Discharge]
			}
		}
		require.Greater(t, free, held*99/100, "allowances outside the orders at step %d", step)
		if step > 400 {
			require.Less(t, free, held*102/100, "allowances outside the orders at step %d", step)
		}
	}
}

func TestAdmissionLeavesTheAllowanceThatAnImportLimitNeeds(t *testing.T) {
	for _, test := range []struct {
		scope    string
		power    units.Watts
		expected fleet.RefusalCode
	}{
		{groupPathB, 220 * units.Kilowatt, fleet.RefusedCapacity}, {groupPathB, 150 * units.Kilowatt, ""},
		{"region-0", 450 * units.Kilowatt, ""},
	} {
		f := newLimitedGroups(t)
		sites := []string{"site-0", "site-1"}
		importLimit := &lease.MeterLimit{IsSet: true, Power: 200 * units.Kilowatt}
		f.assertOutcome(newTermsChange(commercial.TermsUpdate{Sites: sites, Import: importLimit}), "")
		f.sites[0].status.Load, f.sites[1].status.Load = 320*units.Kilowatt, 320*units.Kilowatt
		f.advanceTime(3 * time.Second)
		sale := newBlockSale("sale", f.getTime().Wall.Add(time.Second), time.Minute, test.power)
		sale.SetSchedule.Region = test.scope
		f.assertOutcome(sale, test.expected)
	}
}

func TestNearlyEmptySiteInASaleStrandsNoAllowance(t *testing.T) {
	f := newLimitedGroups(t)
	f.sites[0].freeEnergy = 100
	f.advanceTime(3 * time.Second)
	f.startScopeSale(groupPathA, 100*units.Kilowatt, time.Second)
	f.placeScopeOrder(groupPathB, 400*units.Kilowatt)
	f.advanceTime(5 * time.Second)
	f.requireGroupPowers(t, 100, 400)
}

func TestCurtailedOrderLeavesTheAllowanceOfAnAward(t *testing.T) {
	const held = 120 * units.Kilowatt
	f := newLimitedGroups(t)
	start := fleet.UnixMilli(f.getTime().Wall.Add(time.Second).UnixMilli())
	f.assertOutcome(fleet.Change{SetAward: &fleet.AwardRequest{
		Name: testAwardName, Region: groupPathA, Duration: time.Minute,
		Intervals: []fleet.AwardInterval{{Start: start, End: start.Add(time.Hour), Up: held, Down: held}},
	}}, "")
	limit := newLimit(held, held)
	limit.SetLimit.Name, limit.SetLimit.Scope.Path = "inner", groupPathA
	limit.SetLimit.Base[allowance.Discharge] = allowance.Unlimited
	limit.SetLimit.Default = limit.SetLimit.Base
	f.assertOutcome(limit, "")
	f.placeScopeOrder(groupPathA, -100*units.Kilowatt)
	f.placeScopeOrder(groupPathB, testLimit)
	f.assertOutcome(fleet.Change{SetSignal: &fleet.SignalValue{
		Award: testAwardName, Power: held, Timeout: 10 * time.Second,
	}}, "")
	f.advanceTime(3 * time.Second)
	f.requireGroupPowers(t, 120, 380)
}

func TestLastRechargeToAFloorGetsItsAllowanceBeforeAnOrder(t *testing.T) {
	f := newLimitedGroups(t)
	f.placeScopeOrder(groupPathB, -testLimit)
	f.sites[0].freeEnergy = -300
	f.advanceTime(6 * time.Second)
	require.Positive(t, f.getAllowance(0)[allowance.Charge])
}
