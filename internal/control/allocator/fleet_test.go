package allocator

import (
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"zephra.example/zephra/internal/protocol/units"
)

func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// testFleet is a minimal ledger that applies plans and checks their safety.
type testFleet struct {
	sites       []Site
	requirement Requirement
}

// standardRegions are the site counts of the reference fleet.
var standardRegions = []int{1200, 700, 700, 700, 700}

// newTestFleet returns sites without shares. Capacity is lognormal with a mean of 600 kWh, and the
// commitment is 150 kWh for each site, with the largest-region contingency and a 3% margin.
func newTestFleet(siteCounts ...int) *testFleet {
	random := rand.New(rand.NewPCG(1, 1))
	f := &testFleet{}
	for region, siteCount := range siteCounts {
		for range siteCount {
			capacity := 600_000 * math.Exp(0.5*random.NormFloat64()-0.125)
			base, charge := 0.1+0.2*random.Float64(), 0.6+0.35*random.Float64()
			f.sites = append(f.sites, Site{
				Region: region, State: Active, CanIncrease: true, Weight: 1,
				Limit: units.WattHours(capacity * (1 - base)), Present: units.WattHours(capacity * (charge - base)),
			})
		}
	}
	commitment := 150 * units.KilowattHour * units.WattHours(len(f.sites))
	total := commitment * 103 / 100
	f.requirement = Requirement{
		RegionCount:   len(siteCounts),
		Commitment:    commitment,
		Total:         total,
		OutsideRegion: total,
	}
	return f
}

func newAllocatedFleet(t rapid.TB, siteCounts ...int) *testFleet {
	f := newTestFleet(siteCounts...)
	f.runUntilStable(t, false)
	return f
}

func (f *testFleet) sumConfirmed() regionSums {
	sums := make(regionSums, f.requirement.RegionCount)
	for _, site := range f.sites {
		if site.State != Excluded {
			sums[site.Region] += site.Confirmed
		}
	}
	return sums
}

// listMetBounds returns whether Confirmed meets Commitment, Total, and OutsideRegion for each region.
func (f *testFleet) listMetBounds() []bool {
	sums := f.sumConfirmed()
	total := sums.computeTotal()
	met := []bool{total >= f.requirement.Commitment, total >= f.requirement.Total}
	for _, sum := range sums {
		met = append(met, total-sum >= f.requirement.OutsideRegion)
	}
	return met
}

func (f *testFleet) assertAllBoundsMet(t rapid.TB) {
	t.Helper()
	if slices.Contains(f.listMetBounds(), false) {
		t.Fatalf("confirmed sums %v miss requirement %+v", f.sumConfirmed(), f.requirement)
	}
}

func (f *testFleet) applyRaises(t rapid.TB, rebalancing bool) (changeCount int) {
	t.Helper()
	changes := PlanIncreases(f.sites, f.requirement, rebalancing)
	for _, change := range changes {
		site := &f.sites[change.Site]
		if site.State != Active || !site.CanIncrease || change.Share <= site.Granted ||
			change.Share > min(site.Limit, site.Present+site.Buffer) {
			t.Fatalf("invalid raise %+v of site %+v", change, *site)
		}
		site.Granted = change.Share
	}
	return len(changes)
}

// applyLowerings checks only the final sums. They only fall, so every prefix is then safe too.
func (f *testFleet) applyLowerings(t rapid.TB, rebalancing bool) (changeCount int) {
	t.Helper()
	metBefore, full := f.listMetBounds(), testFleet{sites: slices.Clone(f.sites), requirement: f.requirement}
	full.updateSites(func(site *Site) { site.Confirmed = max(0, site.Limit) })
	// A contingency that is met only by shares above Limit yields to the sites' bases. The commitment never does.
	isProtected := full.listMetBounds()
	isProtected[0] = true
	changes := PlanLowerings(f.sites, f.requirement, rebalancing)
	for _, change := range changes {
		site := &f.sites[change.Site]
		if site.State != Active || change.Share >= site.Granted || change.Share < 0 {
			t.Fatalf("invalid lowering %+v of site %+v", change, *site)
		}
		site.Granted, site.Confirmed = change.Share, min(site.Confirmed, change.Share)
	}
	for index, isMet := range f.listMetBounds() {
		if metBefore[index] && isProtected[index] && !isMet {
			t.Fatalf("lowerings gave up bound %d of %+v: confirmed sums %v", index, f.requirement, f.sumConfirmed())
		}
	}
	return len(changes)
}

func confirmShare(site *Site) {
	if site.State == Active && site.CanIncrease {
		site.Confirmed = max(site.Confirmed, min(site.Granted, site.Present+site.Buffer, site.Limit))
	}
}

func (f *testFleet) updateSites(update func(*Site)) {
	for index := range f.sites {
		update(&f.sites[index])
	}
}

func (f *testFleet) setRegionState(region int, state State) {
	f.updateSites(func(site *Site) {
		if site.Region == region {
			site.State = state
		}
	})
}

// runRound raises, confirms and lowers once.
func (f *testFleet) runRound(t rapid.TB, rebalancing bool) (changeCount int) {
	t.Helper()
	changeCount = f.applyRaises(t, rebalancing)
	f.updateSites(confirmShare)
	return changeCount + f.applyLowerings(t, rebalancing)
}

func (f *testFleet) runUntilStable(t rapid.TB, rebalancing bool) (changeCount int) {
	t.Helper()
	const maxRoundCount = 8
	for range maxRoundCount {
		roundChangeCount := f.runRound(t, rebalancing)
		if roundChangeCount == 0 {
			return changeCount
		}
		changeCount += roundChangeCount
	}
	t.Fatalf("no fixed point after %d rounds", maxRoundCount)
	return 0
}

func (f *testFleet) saveGoals() {
	for index, goal := range ComputeGoals(f.sites, f.requirement) {
		f.sites[index].Goal = goal
	}
}

func (f *testFleet) randomizeWeights() {
	random := rand.New(rand.NewPCG(2, 2))
	f.updateSites(func(site *Site) { site.Weight = 0.5 + random.Float64() })
}

func assertNear(t rapid.TB, name string, expected, actual, tolerance units.WattHours) {
	t.Helper()
	if max(actual-expected, expected-actual) > tolerance {
		t.Fatalf("%s: expected %d Wh within %d Wh, actual %d Wh", name, expected, tolerance, actual)
	}
}

func assertCountWithin(t rapid.TB, name string, minimum, maximum, actual int) {
	t.Helper()
	t.Logf("%s: %d", name, actual)
	if actual < minimum || actual > maximum {
		t.Fatalf("%s: expected %d to %d, actual %d", name, minimum, maximum, actual)
	}
}
