package round

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestStoppedSaleBesideItsOwnSignalHasAReachBound(t *testing.T) {
	const power = 180 * units.Kilowatt
	f := newLimitedGroups(t)
	getReach := func() position.Reach { return f.State.ReachBounds.GetReach(f.State.GetSiteScope(0)) }
	f.startScopeSale(groupPathA, power, time.Second)
	f.assertOutcome(fleet.Change{SetSignal: &fleet.SignalValue{
		Region: groupPathA, Power: -power, Timeout: 30 * time.Second,
	}}, "")
	f.advanceTime(3 * time.Second)
	require.Zero(t, getReach(), "reach before the stop")

	f.assertOutcome(newStop(scopetree.Scope{Path: groupPathA}, "utility instruction"), "")
	f.advanceTime(15 * time.Second)
	f.requireGroupPowers(t, 0, 0)
	require.Zero(t, getReach().LimitPower(power), "credited power")
	require.Equal(t, position.PhysicalReach{IsBounded: true}, getReach().Physical)

	f.advanceTime(15 * time.Second)
	require.Zero(t, getReach().Physical, "physical reach after the signal's timeout")
}

// The net target of group a needs no allowance, so the order takes it. The sale alone would outrank that order.
func TestSaleBesideItsOwnSignalIsBoundedByItsLimitAndNotByItsAllowance(t *testing.T) {
	const power = 180 * units.Kilowatt
	f := newLimitedGroups(t)
	getCreditedPower := func() units.Watts {
		return f.State.ReachBounds.GetReach(f.State.GetSiteScope(0)).Physical.LimitPower(power)
	}
	f.startScopeSale(groupPathA, power, time.Second)
	f.assertOutcome(fleet.Change{SetSignal: &fleet.SignalValue{
		Region: groupPathA, Power: -power, Timeout: 30 * time.Second,
	}}, "")
	f.placeScopeOrder(groupPathB, testLimit)
	f.advanceTime(10 * time.Second)
	f.requireGroupPowers(t, 0, testLimit.KW())
	require.Equal(t, power, getCreditedPower())

	f.setLimit(power/2, power/2)
	f.advanceTime(3 * time.Second)
	require.Equal(t, power/2, getCreditedPower())
}

func TestOppositeSchedulesHaveAReachBoundOnlyWhileTheirScopeIsStopped(t *testing.T) {
	const power = 180 * units.Kilowatt
	f := newLimitedGroups(t)
	getReach := func() position.Reach { return f.State.ReachBounds.GetReach(f.State.GetSiteScope(0)) }
	f.startScopeSale(groupPathA, power, time.Second)
	purchase := newBlockSale("purchase", f.getTime().Wall.Add(time.Second), time.Minute, -power)
	purchase.SetSchedule.Region = groupPathA
	f.assertOutcome(purchase, "")
	f.advanceTime(3 * time.Second)
	require.Zero(t, getReach(), "reach before the stop")

	f.assertOutcome(newStop(scopetree.Scope{Path: groupPathA}, "utility instruction"), "")
	f.advanceTime(5 * time.Second)
	require.Equal(t, position.PhysicalReach{IsBounded: true}, getReach().Physical)
	require.Len(t, f.State.Schedules.Risks, 2, "schedules at risk during the stop")

	f.assertOutcome(fleet.Change{Resume: 1}, "")
	f.advanceTime(5 * time.Second)
	require.Zero(t, getReach(), "reach after the stop")
	require.Empty(t, f.State.Schedules.Risks, "schedules at risk after the stop")
}

// startOppositeSchedules submits a schedule of group a for each of powers, and waits until they run.
func (f *testFleet) startOppositeSchedules(powers ...units.Watts) {
	start := f.getTime().Wall.Add(2 * time.Second)
	for index, power := range powers {
		schedule := newBlockSale(fmt.Sprint("trade-", index), start, time.Minute, power)
		schedule.SetSchedule.Region = groupPathA
		f.assertOutcome(schedule, "")
	}
	f.advanceTime(5 * time.Second)
}

func TestOppositeSchedulesAcceptedUnderALimitHaveNoReachBound(t *testing.T) {
	const power = 180 * units.Kilowatt
	f := newLimitedGroups(t)
	limit := newLimit(200*units.Kilowatt, 200*units.Kilowatt)
	limit.SetLimit.Name, limit.SetLimit.Scope = "a", scopetree.Scope{Path: groupPathA}
	f.assertOutcome(limit, "")
	f.advanceTime(3 * time.Second)
	f.startOppositeSchedules(power, -2*power, 2*power)
	f.requireGroupPowers(t, power.KW(), 0)
	require.Zero(t, f.State.ReachBounds.GetReach(f.State.GetSiteScope(0)))
	require.Empty(t, f.State.Schedules.Risks)
}

func TestOppositeSchedulesCancelOnlyWhatALaterLimitLeaves(t *testing.T) {
	const power = 180 * units.Kilowatt
	f := newLimitedGroups(t)
	getReach := func() position.Reach { return f.State.ReachBounds.GetReach(f.State.GetSiteScope(0)) }
	f.startOppositeSchedules(power, -power)
	f.setLimit(power/10, power/10)
	f.advanceTime(5 * time.Second)
	require.Equal(t, power/10, getReach().Physical.LimitPower(power), "credited power")
	require.Equal(t, power/10, getReach().Physical.MaxScheduled)
	require.Len(t, f.State.Schedules.Risks, 2, "schedules at risk under the limit")

	f.setLimit(testLimit, testLimit)
	f.advanceTime(5 * time.Second)
	require.Zero(t, getReach(), "reach after the limit is raised")
}

func TestOppositeSchedulesLoseNothingIfTheirLimitIsRaisedOrRepeated(t *testing.T) {
	const power = 400 * units.Kilowatt
	f := newLimitedGroups(t)
	f.startOppositeSchedules(slices.Repeat([]units.Watts{power / 2, -power / 2}, 4)...)
	for _, limit := range []units.Watts{testLimit, testLimit + testLimit/10} {
		f.setLimit(limit, limit)
		f.advanceTime(5 * time.Second)
		require.Zero(t, f.State.ReachBounds.GetReach(f.State.GetSiteScope(0)).Physical.MaxScheduled)
		require.Empty(t, f.State.Schedules.Risks)
	}
}

// Group a has five sites of 200 kW, under a limit of 500 kW. Its sales add up to 800 kW, and so do its purchases.
func TestOppositeSchedulesLoseOnlyWhatALaterChangeTakes(t *testing.T) {
	const power = 400 * units.Kilowatt
	newScopeLimit := func(scope scopetree.Scope, power units.Watts) fleet.Change {
		change := newLimit(power, power)
		change.SetLimit.Name, change.SetLimit.Scope = scope.String(), scope
		return change
	}
	var siteStops, siteLimits []fleet.Change
	for index := range testGroupSize - 1 {
		site := scopetree.Scope{SiteID: fmt.Sprint("site-", index)}
		siteStops = append(siteStops, newStop(site, "maintenance"))
		siteLimits = append(siteLimits, newScopeLimit(site, 0))
	}
	for name, test := range map[string]struct {
		changes  []fleet.Change
		expected units.Watts
	}{
		"a higher limit":            {[]fleet.Change{newScopeLimit(scopetree.Scope{}, 2*testLimit)}, 0},
		"a stop of another group":   {[]fleet.Change{newStop(scopetree.Scope{Path: groupPathB}, "maintenance")}, 0},
		"a stop that leaves enough": {siteStops[:1], 0},
		"a lower limit":             {[]fleet.Change{newScopeLimit(scopetree.Scope{}, power)}, testLimit - power},
		"stops of most sites":       {siteStops, testLimit - testRatedPower},
		"limits of most sites":      {siteLimits, testLimit - testRatedPower},
	} {
		f := newLimitedGroups(t)
		f.startOppositeSchedules(slices.Repeat([]units.Watts{power / 2, -power / 2}, 4)...)
		for _, change := range test.changes {
			f.assertOutcome(change, "")
		}
		f.advanceTime(5 * time.Second)
		physical := f.State.ReachBounds.GetReach(f.State.GetSiteScope(0)).Physical
		require.Equal(
			t,
			test.expected,
			physical.ComputeUncanceled(lease.PowerRange{Min: -2 * power, Max: 2 * power}),
			name,
		)
		require.Equal(t, test.expected != 0, len(f.State.Schedules.Risks) == 8, "risks after %s", name)
	}
}

func TestSaleBesideItsOwnSignalIsBoundedByTheLimitsInsideItsScope(t *testing.T) {
	const power, region = 180 * units.Kilowatt, "region-0"
	f := newLimitedGroups(t)
	getCreditedPower := func() units.Watts { return f.State.ReachBounds.GetReach(0).Physical.LimitPower(power) }
	setInnerLimit := func(name string, scope scopetree.Scope, power units.Watts) {
		change := newLimit(power, power)
		change.SetLimit.Name, change.SetLimit.Scope = name, scope
		f.assertOutcome(change, "")
		f.advanceTime(3 * time.Second)
	}
	f.startScopeSale(region, power, time.Second)
	f.assertOutcome(fleet.Change{SetSignal: &fleet.SignalValue{
		Region: region, Power: -power, Timeout: 30 * time.Second,
	}}, "")
	setInnerLimit("a", scopetree.Scope{Path: groupPathA}, power/2)
	require.Equal(t, power, getCreditedPower(), "beside a group without a limit")
	setInnerLimit("b", scopetree.Scope{Path: groupPathB}, 0)
	require.Equal(t, power/2, getCreditedPower(), "under the limits of both groups")
	setInnerLimit("site", scopetree.Scope{SiteID: "site-0"}, 0)
	require.Equal(t, power/2, getCreditedPower(), "with a further limit inside one of them")
}
