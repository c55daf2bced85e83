package allocator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// computeForcedFraction returns the part of the active sites' rated power that must charge for a grant.
func (f *testFleet) computeForcedFraction() float64 {
	var forced, rated units.Watts
	for _, site := range f.sites {
		if site.State == Active {
			if rated += site.RatedPower; site.Granted > site.Present {
				forced += site.RatedPower
			}
		}
	}
	return float64(forced) / float64(rated)
}

// newShortFleet returns a fleet whose present charge misses the contingency after region 0 has expired in batches.
func newShortFleet(t *testing.T) *testFleet {
	f := newAllocatedFleet(t, 300, 270, 200, 130, 100)
	for index := range 300 {
		if f.sites[index].State = Excluded; index%10 == 9 {
			f.runRound(t, false)
		}
	}
	return f
}

func TestContingencyForcesFewSitesToCharge(t *testing.T) {
	f := newShortFleet(t)
	f.runUntilStable(t, false)
	require.InDelta(t, 0.05, f.computeForcedFraction(), 0.02)
	f.updateSites(chargeToGrant)
	f.updateSites(confirmShare)
	f.assertAllBoundsMet(t)
}

func TestCommitmentDeficitForcesAllSitesToCharge(t *testing.T) {
	f := newAllocatedFleet(t, 500, 500)
	var present units.WattHours
	f.updateSites(func(site *Site) { present += site.Present })
	f.requirement.Total = present * 105 / 100
	f.runUntilStable(t, false)
	require.Less(t, f.computeForcedFraction(), 0.1)
	f.requirement.Commitment = present * 104 / 100
	f.runUntilStable(t, false)
	require.Greater(t, f.computeForcedFraction(), 0.99, "the grants for Total already cover Commitment, but on few sites")
}

func TestSplitPreventsRaisesThatOnlyMoveShare(t *testing.T) {
	f := newTestFleet(standardRegions...)
	f.setRegionState(0, Excluded)
	f.sites[2000].State = Excluded
	f.runUntilStable(t, false)
	f.updateSites(func(site *Site) { site.State = Active })
	require.NotEmpty(t, PlanRaises(f.sites, f.requirement, false))
	f.requirement.IsSplit = true
	require.Empty(t, PlanRaises(f.sites, f.requirement, false))
}

func TestComputeChargeEffects(t *testing.T) {
	var sites []Site
	for region, present := range []units.WattHours{900, 700, 100} {
		sites = append(sites, Site{Region: region, State: Active, CanRaise: true, Weight: 1, Limit: 1000, Present: present})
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
