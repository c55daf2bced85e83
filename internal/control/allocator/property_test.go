package allocator

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"zephra.example/zephra/internal/protocol/units"
)

func drawEnergy(t *rapid.T, label string, maximum units.WattHours) units.WattHours {
	// A coarse grid counters the generator's bias toward small values.
	return max(0, maximum) * units.WattHours(rapid.IntRange(0, 13).Draw(t, label)) / 13
}

// drawFleet returns an arbitrary ledger state, reachable or not.
func drawFleet(t *rapid.T) *testFleet {
	regionCount := rapid.IntRange(1, 6).Draw(t, "regionCount")
	sites := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Site {
		capacity := rapid.SampledFrom([]units.WattHours{600_000, 250_001, 900_007, 20_000_000, 7}).Draw(t, "capacity")
		site := Site{
			Region:      rapid.IntRange(0, regionCount-1).Draw(t, "region"),
			State:       rapid.SampledFrom([]State{Active, Active, Active, Frozen, Excluded}).Draw(t, "state"),
			Granted:     drawEnergy(t, "granted", capacity),
			Limit:       capacity - drawEnergy(t, "base", capacity+1),
			Present:     capacity - drawEnergy(t, "discharged", capacity+1),
			CanIncrease: rapid.IntRange(0, 7).Draw(t, "failure") < 7,
			Weight:      rapid.SampledFrom([]float64{1, 1, 0, 0.3, 5, 1e-300, 1e300}).Draw(t, "weight"),
			Cost:        rapid.SampledFrom([]float64{0, 0, 0.1, -2}).Draw(t, "cost"),
		}
		site.Confirmed = site.Granted - drawEnergy(t, "unconfirmed", site.Granted)
		return site
	}), rapid.IntRange(0, 20).Draw(t, "minSiteCount"), 60).Draw(t, "sites")
	var capacity units.WattHours
	for _, site := range sites {
		capacity += site.Limit
	}
	r := Requirement{RegionCount: regionCount}
	divisors := rapid.SampledFrom([]units.WattHours{3, 1, 30})
	r.Commitment = drawEnergy(t, "commitment", capacity) / divisors.Draw(t, "divisor")
	r.Total = r.Commitment + drawEnergy(t, "margin", r.Commitment/5)
	if rapid.Bool().Draw(t, "hasContingency") {
		r.OutsideRegion = r.Total
	}
	return &testFleet{sites: sites, requirement: r}
}

// chargeForDeficit adds up to 1/divisor of Limit to each site whose charge would reduce a deficit.
func (f *testFleet) chargeForDeficit(divisor units.WattHours) {
	effects := ComputeChargeEffects(f.sites, f.requirement)
	f.updateSites(func(site *Site) {
		if effects[site.Region] == ReducesDeficit {
			site.Present = max(site.Present, min(site.Limit, max(site.Present, 0)+site.Limit/divisor))
		}
	})
}

// listFeasibleBounds is listMetBounds with every raisable site confirmed at getShare.
func (f *testFleet) listFeasibleBounds(getShare func(*Site) units.WattHours) []bool {
	full := testFleet{sites: slices.Clone(f.sites), requirement: f.requirement}
	full.updateSites(func(site *Site) {
		if site.State != Active {
			return
		}
		if site.CanIncrease {
			site.Confirmed = max(site.Confirmed, getShare(site))
		}
		site.Confirmed = max(0, min(site.Confirmed, site.Limit))
	})
	return full.listMetBounds()
}

func (f *testFleet) assertFeasibleBoundsMet(t *rapid.T, getShare func(*Site) units.WattHours) {
	t.Helper()
	met := f.listMetBounds()
	for index, isFeasible := range f.listFeasibleBounds(getShare) {
		if isFeasible && !met[index] {
			t.Fatalf("feasible bound %d of %+v is not met: confirmed sums %v", index, f.requirement, f.sumConfirmed())
		}
	}
}

func TestPlansMeetEveryFeasibleBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := drawFleet(t)
		f.updateSites(func(site *Site) {
			if site.State == Frozen {
				// E4 forbids replacing the unconfirmed part of a frozen grant.
				site.Granted = site.Confirmed
			}
		})
		rebalancing := rapid.Bool().Draw(t, "rebalancing")
		f.saveGoals()
		f.runUntilStable(t, rebalancing)
		f.assertFeasibleBoundsMet(t, func(site *Site) units.WattHours { return site.Present })
		for range 3 {
			f.chargeForDeficit(1)
			f.runUntilStable(t, rebalancing)
		}
		f.assertFeasibleBoundsMet(t, func(site *Site) units.WattHours { return site.Limit })
	})
}

func TestPlansAreSafeAndConvergeWithDelayedConfirmations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := drawFleet(t)
		rebalancing := rapid.Bool().Draw(t, "rebalancing")
		f.updateSites(func(site *Site) {
			site.Goal = drawEnergy(t, "staleGoal", 2*site.Limit)
			site.Claimed, site.Buffer = drawEnergy(t, "claimed", site.Present), drawEnergy(t, "buffer", site.Limit/100)
		})
		period := rapid.IntRange(1, 4).Draw(t, "confirmationPeriod")
		const roundCount, stableRoundCount = 60, 10
		for round := range roundCount {
			changeCount := f.applyRaises(t, rebalancing) + f.applyLowerings(t, rebalancing)
			if changeCount > 0 && round >= roundCount-stableRoundCount {
				t.Fatalf("round %d: expected no changes, actual %d", round, changeCount)
			}
			for index := round % period; index < len(f.sites); index += period {
				confirmShare(&f.sites[index])
			}
		}
	})
}

func TestPlansAreDeterministicAndKeepInput(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := drawFleet(t)
		original := slices.Clone(f.sites)
		for _, plan := range []func([]Site, Requirement, bool) []Change{PlanIncreases, PlanLowerings} {
			first, second := plan(f.sites, f.requirement, false), plan(f.sites, f.requirement, false)
			if !slices.Equal(first, second) {
				t.Fatalf("plans for equal input differ: %v and %v", first, second)
			}
		}
		ComputeGoals(f.sites, f.requirement)
		if !slices.Equal(original, f.sites) {
			t.Fatalf("sites: expected %v, actual %v", original, f.sites)
		}
	})
}

// searchLeastTotal enumerates every placement on the sites from index onward.
func (f *testFleet) searchLeastTotal(index int) units.WattHours {
	least := units.WattHours(math.MaxInt64)
	if index == len(f.sites) {
		if slices.Contains(f.listMetBounds(), false) {
			return least
		}
		return f.sumConfirmed().computeTotal()
	}
	site := &f.sites[index]
	if site.State == Frozen {
		return f.searchLeastTotal(index + 1)
	}
	for site.Confirmed = 0; site.Confirmed <= site.Limit; site.Confirmed++ {
		least = min(least, f.searchLeastTotal(index+1))
	}
	return least
}

func TestGoalsMatchExhaustiveSearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := testFleet{
			requirement: Requirement{
				RegionCount:   4,
				Total:         drawEnergy(t, "total", 13),
				OutsideRegion: drawEnergy(t, "outside", 9),
			},
		}
		for index := range 5 {
			limit := 6 - drawEnergy(t, "base", 6)
			site := Site{Region: index % 4, State: Active, Limit: limit, Present: limit, CanIncrease: true, Weight: 1}
			if rapid.IntRange(0, 4).Draw(t, "silence") == 4 {
				site.State, site.Granted, site.Confirmed = Frozen, limit, limit
			}
			f.sites = append(f.sites, site)
		}
		f.saveGoals()
		expected := f.searchLeastTotal(0)
		if expected == math.MaxInt64 {
			t.Skip("infeasible requirement")
		}
		f.updateSites(func(site *Site) { site.Confirmed = site.Goal })
		f.assertAllBoundsMet(t)
		assertNear(t, "sum of goals", expected, f.sumConfirmed().computeTotal(), 0)
	})
}
