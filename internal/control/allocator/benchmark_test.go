package allocator

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func BenchmarkAllocator(b *testing.B) {
	computeGoals := func(f *testFleet) { ComputeGoals(f.sites, f.requirement) }
	planRaises := func(f *testFleet) { PlanIncreases(f.sites, f.requirement, false) }
	planLowerings := func(f *testFleet) { PlanLowerings(f.sites, f.requirement, false) }
	requireCharging := func(f *testFleet) {
		f.setRegionState(0, Excluded)
		f.updateSites(func(site *Site) { site.Present = max(site.Confirmed, site.Present*8/10) })
	}
	for _, benchmark := range []struct {
		name         string
		prepare, run func(*testFleet)
	}{
		{"goals", (*testFleet).randomizeWeights, computeGoals},
		{"goals_distinct_costs", func(f *testFleet) {
			random := rand.New(rand.NewPCG(5, 5))
			f.updateSites(func(site *Site) { site.Cost = random.Float64() })
		}, computeGoals},
		{"raises_fixed_point", func(*testFleet) {}, planRaises},
		{"raises_site_expired", func(f *testFleet) { f.sites[0].State = Excluded }, planRaises},
		{"raises_region_expired", func(f *testFleet) { f.setRegionState(0, Excluded) }, planRaises},
		{"raises_above_charge", requireCharging, planRaises},
		{"raises_while_charging", func(f *testFleet) {
			requireCharging(f)
			f.runUntilStable(b, false)
		}, planRaises},
		{"charge_effects", func(*testFleet) {}, func(f *testFleet) { ComputeChargeEffects(f.sites, f.requirement) }},
		{"lowerings_fixed_point", func(*testFleet) {}, planLowerings},
		{"lowerings_region_returned", func(f *testFleet) {
			f.setRegionState(0, Excluded)
			f.runUntilStable(b, false)
			f.setRegionState(0, Active)
		}, planLowerings},
	} {
		for _, scale := range []int{1, 25} {
			var siteCounts []int
			for _, siteCount := range standardRegions {
				siteCounts = append(siteCounts, scale*siteCount)
			}
			f := newAllocatedFleet(b, siteCounts...)
			benchmark.prepare(f)
			b.Run(fmt.Sprintf("%s/sites=%d", benchmark.name, len(f.sites)), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					benchmark.run(f)
				}
			})
		}
	}
}
