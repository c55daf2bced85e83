package allocator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestOnlyTheCommitmentTakesClaimedCharge(t *testing.T) {
	site := Site{State: Active, CanIncrease: true, Weight: 1, Limit: 1000, Present: 600, Claimed: 200, Buffer: 10}
	for name, test := range map[string]struct{ commitment, total, expectedShare units.WattHours }{
		"contingency":              {500, 1500, 400},
		"commitment within claims": {1000, 1500, 500},
		"commitment above charge":  {1500, 1500, 610},
	} {
		requirement := Requirement{RegionCount: 1, Commitment: test.commitment, Total: test.total}
		expected := []Change{{0, test.expectedShare}, {1, test.expectedShare}}
		require.Equal(t, expected, PlanIncreases([]Site{site, site}, requirement, false), name)
	}
}

func TestGrantAboveChargeIsWithdrawnOnceCommitmentIsMet(t *testing.T) {
	sites := []Site{
		{State: Active, CanIncrease: true, Weight: 1, Limit: 1000, Granted: 900, Confirmed: 600, Present: 600},
	}
	requirement := Requirement{RegionCount: 1, Commitment: 600, Total: 900}
	require.Equal(t, []Change{{0, 600}}, PlanLowerings(sites, requirement, false))
}

func TestSplitPreventsRaisesThatOnlyMoveShare(t *testing.T) {
	f := newTestFleet(standardRegions...)
	f.setRegionState(0, Excluded)
	f.sites[2000].State = Excluded
	f.runUntilStable(t, false)
	f.updateSites(func(site *Site) { site.State = Active })
	require.NotEmpty(t, PlanIncreases(f.sites, f.requirement, false))
	f.requirement.IsSplit = true
	require.Empty(t, PlanIncreases(f.sites, f.requirement, false))
}

func TestComputeChargeEffects(t *testing.T) {
	var sites []Site
	for region, present := range []units.WattHours{900, 700, 100} {
		sites = append(
			sites,
			Site{Region: region, State: Active, CanIncrease: true, Weight: 1, Limit: 1000, Present: present},
		)
	}
	for name, test := range map[string]struct {
		requirement Requirement
		expected    []ChargeEffect
	}{
		"sufficient charge":       {Requirement{OutsideRegion: 200}, []ChargeEffect{NoEffect, NoEffect, NoEffect}},
		"small region":            {Requirement{OutsideRegion: 600}, []ChargeEffect{NoEffect, NoEffect, ReducesTotal}},
		"small region in a split": {Requirement{OutsideRegion: 600, IsSplit: true}, []ChargeEffect{NoEffect, NoEffect, NoEffect}},
		"one regional bound":      {Requirement{OutsideRegion: 900}, []ChargeEffect{NoEffect, ReducesDeficit, ReducesDeficit}},
		"total":                   {Requirement{Total: 1800}, []ChargeEffect{ReducesDeficit, ReducesDeficit, ReducesDeficit}},
	} {
		test.requirement.RegionCount = len(sites)
		require.Equal(t, test.expected, ComputeChargeEffects(sites, test.requirement), name)
	}
}

func TestSmallBuffersCompleteTheActiveCommitmentBelowAPendingOne(t *testing.T) {
	site := Site{
		State: Active, CanIncrease: true, Weight: 1, Limit: 100_000, Granted: 1000, Confirmed: 1000, Present: 1000,
		Buffer: 50,
	}
	for active, expectedCount := range map[units.WattHours]int{2000: 0, 2060: 2} {
		r := Requirement{RegionCount: 1, Commitment: 5000, ActiveCommitment: active}
		require.Len(t, PlanIncreases([]Site{site, site}, r, false), expectedCount, "with %d Wh active", active)
	}
}
