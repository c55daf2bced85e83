package allocator

import (
	"math/rand/v2"
	"testing"

	"zephra.example/zephra/internal/protocol/units"
)

// assertTotalForRegions asserts the least total for regionCount regions with sufficient charge.
func (f *testFleet) assertTotalForRegions(t *testing.T, regionCount units.WattHours) {
	t.Helper()
	f.assertAllBoundsMet(t)
	expected := f.requirement.OutsideRegion * regionCount / (regionCount - 1)
	assertNear(t, "confirmed total", expected, f.sumConfirmed().computeTotal(), f.requirement.Total/100)
}

func TestRegionalCutAndReturn(t *testing.T) {
	f := newAllocatedFleet(t, standardRegions...)
	f.assertTotalForRegions(t, 5)
	f.setRegionState(0, Frozen)
	assertCountWithin(t, "changes before expiry", 0, 0, f.runUntilStable(t, false))
	f.setRegionState(0, Excluded)
	assertCountWithin(t, "changes after expiry", 1, 2800, f.runUntilStable(t, false))
	f.assertTotalForRegions(t, 4)
	f.setRegionState(0, Active)
	assertCountWithin(t, "changes after return", 1, 2800, f.runUntilStable(t, false))
	f.assertTotalForRegions(t, 5)
}

func TestShareMovesToRegionWithoutShare(t *testing.T) {
	f := newTestFleet(standardRegions...)
	f.setRegionState(0, Excluded)
	f.runUntilStable(t, false)
	f.setRegionState(0, Active)
	assertCountWithin(t, "changes", 1, 4000, f.runUntilStable(t, false))
	f.assertTotalForRegions(t, 5)
}

func TestGradualStartSpreadsReserve(t *testing.T) {
	f := newTestFleet(standardRegions...)
	f.saveGoals()
	f.updateSites(func(site *Site) { site.State = Excluded })
	for count, index := range rand.New(rand.NewPCG(3, 3)).Perm(len(f.sites)) {
		f.sites[index].State = Active
		if count%200 == 199 {
			f.runRound(t, false)
		}
	}
	f.runUntilStable(t, false)
	f.assertTotalForRegions(t, 5)
	var misplaced units.WattHours
	f.updateSites(func(site *Site) { misplaced += max(0, site.Granted-site.Goal) })
	t.Logf("share above the ideal placement: %.1f MWh", misplaced.MWh())
	assertNear(t, "share above the ideal placement", 0, misplaced, f.requirement.Total/20)
}

func TestSmallDeficitChangesFewSites(t *testing.T) {
	for name, injectFault := range map[string]func(*Site){
		"expiry":         func(site *Site) { site.State = Excluded },
		"failed battery": func(site *Site) { site.CanIncrease, site.Confirmed, site.Present = false, 0, 0 },
		"reduced limit":  func(site *Site) { site.CanIncrease, site.Limit = false, site.Granted/2 },
		"lost charge":    func(site *Site) { site.Confirmed, site.Present = site.Granted/2, site.Granted/2 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newAllocatedFleet(t, standardRegions...)
			site := &f.sites[1500]
			injectFault(site)
			assertCountWithin(t, "raises", 1, 10, f.applyRaises(t, false))
			assertCountWithin(t, "raises while confirmations are outstanding", 0, 0, f.applyRaises(t, false))
			assertCountWithin(t, "later changes", 0, 1, f.runUntilStable(t, false))
			f.assertTotalForRegions(t, 5)
			if site.State == Active && site.Granted > min(site.Limit, site.Present) {
				t.Errorf("site keeps a grant that it cannot hold: %+v", *site)
			}
		})
	}
}

func TestCommitmentAboveChargeFollowsChargeAndIsReleased(t *testing.T) {
	f := newAllocatedFleet(t, standardRegions...)
	original := f.requirement
	f.requirement.Total, f.requirement.OutsideRegion = 1200*units.MegawattHour, 1200*units.MegawattHour
	assertCountWithin(t, "raises", 1, 4000, f.applyRaises(t, false))
	f.runUntilStable(t, false)
	changeCount := 0
	for range 100 {
		f.chargeForDeficit(100)
		changeCount += f.runRound(t, false)
	}
	// A share follows the charge in steps of 2% of Limit or more, and no site charges 20% of Limit.
	assertCountWithin(t, "changes while charging", 1, 4000*10, changeCount)
	f.assertTotalForRegions(t, 5)
	f.requirement = original
	f.runUntilStable(t, false)
	f.assertTotalForRegions(t, 5)
	f.requirement = Requirement{RegionCount: original.RegionCount}
	f.runUntilStable(t, false)
	assertNear(t, "total without a commitment", 0, f.sumConfirmed().computeTotal(), 0)
}

func TestSmallRoomCompletesBound(t *testing.T) {
	f := testFleet{requirement: Requirement{RegionCount: 1, Total: 1000}, sites: []Site{
		{State: Active, CanIncrease: true, Weight: 1, Limit: 1000, Granted: 500, Confirmed: 495, Present: 495},
		{State: Active, CanIncrease: true, Weight: 1, Limit: 1000, Granted: 500, Confirmed: 500, Present: 505},
	}}
	f.runUntilStable(t, false)
	f.assertAllBoundsMet(t)
}

func TestFirstShareDoesNotUndoRelease(t *testing.T) {
	f := testFleet{requirement: Requirement{RegionCount: 1, Total: 100}, sites: []Site{
		{State: Active, CanIncrease: true, Weight: 1, Limit: 1000, Present: 1000},
		{State: Active, CanIncrease: true, Weight: 1, Limit: 1000, Present: 1000, Granted: 100, Confirmed: 100},
		{State: Active, CanIncrease: true, Weight: 1, Limit: 1000, Present: 1000, Granted: 99, Confirmed: 99, Cost: -1},
	}}
	assertCountWithin(t, "changes", 1, 4, f.runUntilStable(t, false))
}

func TestRebalanceChangesEachShareOnce(t *testing.T) {
	f := newAllocatedFleet(t, standardRegions...)
	f.randomizeWeights()
	f.saveGoals()
	changeCount := f.applyRaises(t, true)
	// Confirmations arrive in 4 batches. Each may leave one partly lowered site in each region.
	for batch := range 4 {
		for index := batch; index < len(f.sites); index += 4 {
			confirmShare(&f.sites[index])
		}
		changeCount += f.applyLowerings(t, true) + f.applyRaises(t, true)
	}
	assertCountWithin(t, "changes", 3600, 4000+4*5, changeCount)
	f.updateSites(func(site *Site) { assertNear(t, "Granted", site.Goal, site.Granted, 0) })
	assertCountWithin(t, "changes after the rebalance", 0, 0, f.runUntilStable(t, true)+f.runUntilStable(t, false))
}

func TestRebalanceDoesNotWaitForUnnecessaryCharge(t *testing.T) {
	f := newAllocatedFleet(t, standardRegions...)
	site := &f.sites[0]
	site.Weight = 2
	f.saveGoals()
	f.applyRaises(t, true)
	site.Present = site.Confirmed
	f.runUntilStable(t, true)
	f.assertTotalForRegions(t, 5)
	assertNear(t, "Granted", site.Confirmed, site.Granted, 0)
}

// TestChurn simulates 5 minutes in which 2% of the sites are offline, for 5 to 90 s each, while charge
// and client reserves change.
func TestChurn(t *testing.T) {
	unequalRegions := []int{2000, 1000, 600, 300, 100}
	for name, test := range map[string]struct {
		siteCounts              []int
		largeSiteFactor         units.WattHours
		reserveChangesPerSecond float64
		// hasMovingOptimum is true if reserve changes free charge in small regions, which lowers the least total.
		hasMovingOptimum bool
	}{
		"standard":                               {standardRegions, 1, 20, false},
		"large sites":                            {standardRegions, 100, 20, false},
		"unequal regions":                        {unequalRegions, 1, 20, true},
		"unequal regions with constant reserves": {unequalRegions, 1, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(test.siteCounts...)
			for index := 0; index < len(f.sites); index += 800 {
				f.sites[index].Limit *= test.largeSiteFactor
				f.sites[index].Present *= test.largeSiteFactor
			}
			f.runUntilStable(t, false)
			initialGoals := f.sumGoals()
			churn := churnModel{random: rand.New(rand.NewPCG(4, 4)), outages: make([]outage, len(f.sites))}
			changeCount, reversalCount, lastChanges := 0, 0, make([]units.WattHours, len(f.sites))
			for round := range 300 * roundsPerSecond {
				churn.updateSites(f.sites, round, test.reserveChangesPerSecond)
				previousGrants := copyGrants(f.sites)
				changeCount += f.runRound(t, false)
				for index, previous := range previousGrants {
					if change := f.sites[index].Granted - previous; change != 0 {
						if change*lastChanges[index] < 0 {
							reversalCount++
						}
						lastChanges[index] = change
					}
				}
				f.assertAllBoundsMet(t)
			}
			finalGoals := f.sumGoals()
			var goalShift units.WattHours
			for region, goal := range finalGoals {
				goalShift += max(goal-initialGoals[region], initialGoals[region]-goal)
			}
			excess := f.sumConfirmed().computeTotal() - finalGoals.computeTotal()
			t.Logf(
				"expiries: %d, shift of regional goals: %.1f MWh, final excess: %.2f MWh",
				churn.expiryCount,
				goalShift.MWh(),
				excess.MWh(),
			)
			maxChangeCount := 5 * churn.expiryCount
			// A moving optimum justifies changes in one direction only. An expiry justifies a raise and its release.
			assertCountWithin(t, "changes that reverse a site's previous one", 0, maxChangeCount/2, reversalCount)
			if test.hasMovingOptimum {
				// One more change is allowed for each 1/8 of a mean share that the regional goals moved.
				maxChangeCount += int(goalShift / (finalGoals.computeTotal() / units.WattHours(8*len(f.sites))))
			}
			assertCountWithin(t, "changes", 1, maxChangeCount, changeCount)
			assertNear(t, "final excess", 0, excess, f.requirement.Total/50)
		})
	}
}

func (f *testFleet) sumGoals() regionSums {
	sums := make(regionSums, f.requirement.RegionCount)
	for index, goal := range ComputeGoals(f.sites, f.requirement) {
		if site := f.sites[index]; site.State != Excluded {
			sums[site.Region] += goal
		}
	}
	return sums
}

const roundsPerSecond = 4

type outage struct{ expiryRound, endRound int }

type churnModel struct {
	random      *rand.Rand
	outages     []outage
	expiryCount int
}

func (m *churnModel) updateSites(sites []Site, round int, reserveChangesPerSecond float64) {
	const outageProbability = 0.02 / (47.5 * roundsPerSecond)
	reserveChangeProbability := reserveChangesPerSecond / 4000 / roundsPerSecond
	for index := range sites {
		site, o := &sites[index], &m.outages[index]
		switch {
		case site.State == Active && m.random.Float64() < outageProbability:
			site.State = Frozen
			*o = outage{round + 35*roundsPerSecond, round + (5+m.random.IntN(86))*roundsPerSecond}
		case site.State == Active:
			// The largest step is about rated power for one round.
			step := units.WattHours(m.random.Int64N(31) - 15)
			if m.random.Float64() < reserveChangeProbability {
				step = units.WattHours((m.random.Float64() - 0.5) * 0.3 * float64(site.Limit))
				site.Limit += step
			}
			site.Present = min(site.Limit, max(site.Confirmed, site.Present+step))
		case round == o.endRound:
			site.State = Active
		case round == o.expiryRound:
			site.State, site.Confirmed = Excluded, 0
			m.expiryCount++
		}
	}
}
