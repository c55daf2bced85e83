package round

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

var modelSeed = flag.Uint64("model-seed", 1, "seed of the fleet and the load in BenchmarkRegionLoss")

// lossCase is a run of the energy model in which region 0 is cut off from the start.
type lossCase struct {
	name string
	modelFleet
	// Orders are uniform between minOrder and maxOrder, which are fractions of the fleet's rated power.
	minOrder, maxOrder float64
	// orderInterval is 0 for a run without orders.
	orderInterval         time.Duration
	reserveChangesPerStep int
	cutDuration, duration time.Duration
}

type lossResult struct {
	orderCount, infeasibleCount int
	orderedWh, undeliveredWh    float64
	// unmetTime is the time for which the contingency shortfall exceeds 0.1% of the commitment.
	unmetTime time.Duration
	// The shortfall and the excess are fractions of the commitment.
	meanShortfall, meanExcess, finalExcess float64
	shareChangeCount                       int
}

// computeExcess returns the counted reserve beyond the least that the limits of the unexpired sites allow.
func (m *energyModel) computeExcess() units.WattHours {
	ledger := &m.State.Ledger
	var sites []allocator.Site
	for _, row := range ledger.Rows {
		if limit := row.GetShareLimit(ledger.Policy.Accounting); row.Counted {
			sites = append(
				sites,
				allocator.Site{
					Region:      row.Region,
					State:       allocator.Active,
					CanIncrease: true,
					Weight:      1,
					Limit:       limit,
					Present:     limit,
				},
			)
		}
	}
	requirement, excess := allocator.Requirement{RegionCount: len(m.State.Regions)}, ledger.Confirmed
	requirement.Total, requirement.OutsideRegion = ledger.Policy.GetRequirement()
	for _, goal := range allocator.ComputeGoals(sites, requirement) {
		excess -= goal
	}
	return max(excess, 0)
}

func (c lossCase) runModel(seed uint64) (result lossResult) {
	random := rand.New(rand.NewPCG(seed, 0))
	m := newEnergyModel(c.modelFleet, random)
	m.setRegionCut(0, true)
	m.shareChangeCount = 0
	rated, commitment := m.sumPower((*modelSite).getRatedPower), m.State.Ledger.Policy.Commitment
	popularity, stepCount := rand.NewZipf(random, 1.1, 1, uint64(len(m.sites)-1)), float64(c.duration/modelStep)
	siteIndexes := random.Perm(len(m.sites))
	var order units.Watts
	for elapsed := time.Duration(0); elapsed < c.duration; elapsed += modelStep {
		if elapsed == c.cutDuration {
			m.setRegionCut(0, false)
		}
		for range c.reserveChangesPerStep {
			m.submitChange(newReserveChange(drawUniform(random, 10, 40), m.sites[siteIndexes[popularity.Uint64()]].ID))
		}
		isNewOrder := c.orderInterval > 0 && elapsed%c.orderInterval == 0
		if isNewOrder {
			order = units.Watts(float64(rated) * drawUniform(random, c.minOrder, c.maxOrder))
			m.placeOrder(order)
			result.orderCount++
		}
		m.runStep()
		if powerError := (m.sumPower((*modelSite).getPower) - order).Abs(); c.orderInterval > 0 {
			result.orderedWh += float64(order.Abs()) * modelStep.Hours()
			if powerError > max(order.Abs()/50, rated/500) {
				result.undeliveredWh += float64(powerError) * modelStep.Hours()
				if isNewOrder {
					result.infeasibleCount++
				}
			}
		}
		shortfall := m.State.Ledger.GetRequirementShortfall()
		if shortfall > commitment/1000 {
			result.unmetTime += modelStep
		}
		if elapsed%(10*modelStep) == 0 {
			result.finalExcess = float64(m.computeExcess()) / float64(commitment)
		}
		result.meanShortfall += float64(shortfall) / float64(commitment) / stepCount
		result.meanExcess += result.finalExcess / stepCount
	}
	result.shareChangeCount = m.shareChangeCount
	return result
}

// shortFleet lacks charge for the contingency once region 0 has expired.
var shortFleet = modelFleet{[]int{30, 25, 20, 15, 10}, 0, 0.7, 0.8, 150 * units.KilowattHour}

func TestOrdersStayFeasibleWhileContingencyCharges(t *testing.T) {
	result := lossCase{
		modelFleet:    shortFleet,
		minOrder:      -0.5,
		maxOrder:      0.5,
		orderInterval: time.Second,
		cutDuration:   time.Hour,
		duration:      3 * time.Minute,
	}.runModel(1)
	require.Greater(t, result.unmetTime, time.Minute)
	require.LessOrEqual(t, result.infeasibleCount, 2, "only the orders before the cut is detected may miss")
}

func TestShortOrderLeavesTheChargeBeyondItsEndToTheContingency(t *testing.T) {
	var shortfalls []units.WattHours
	for _, power := range []units.Watts{0, units.Megawatt} {
		m := newEnergyModel(shortFleet, rand.New(rand.NewPCG(1, 0)))
		m.setRegionCut(0, true)
		m.runFor(30 * time.Second)
		if power != 0 {
			m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Duration: 30 * time.Second}})
		}
		m.runFor(20 * time.Second)
		shortfalls = append(shortfalls, m.State.Ledger.GetRequirementShortfall())
	}
	require.InDelta(t, shortfalls[0].KWh(), shortfalls[1].KWh(), 300, "2% of the commitment")
}

func TestIdleFleetRestoresContingencyAtFullPower(t *testing.T) {
	m := newEnergyModel(shortFleet, rand.New(rand.NewPCG(1, 0)))
	m.setRegionCut(0, true)
	m.runFor(time.Minute)
	rated := m.sumPower((*modelSite).getRatedPower)
	require.Zero(t, m.sumPower((*modelSite).getForcedPower))
	require.Less(t, m.sumPower((*modelSite).getPower), -rated*4/10, "regions 2 to 4 have 45% of the sites")
	m.runFor(10 * time.Minute)
	require.Zero(t, m.State.Ledger.GetRequirementShortfall())
	require.Equal(t, -m.sumPower((*modelSite).getForcedPower), m.sumPower((*modelSite).getPower))
}

func TestDisplacedShareIsNotReplacedInSplit(t *testing.T) {
	m := newEnergyModel(
		modelFleet{[]int{10, 10, 10, 10}, 0, 0.9, 0.9, 150 * units.KilowattHour},
		rand.New(rand.NewPCG(1, 0)),
	)
	m.setRegionCut(0, true)
	m.runFor(time.Minute)
	m.shareChangeCount = 0
	m.submitChange(newReserveChange(90, "site-10"))
	m.runFor(10 * time.Second)
	require.Zero(t, m.shareChangeCount)
	m.setRegionCut(0, false)
	m.runFor(10 * time.Second)
	row := &m.State.Ledger.Rows[10]
	require.LessOrEqual(t, row.Granted, row.GetShareLimit(m.State.Ledger.Policy.Accounting))
}

func TestOrderRestoresBufferAndThenStopsCharging(t *testing.T) {
	m := newEnergyModel(modelFleet{[]int{10}, 0, 0.9, 0.9, 0}, rand.New(rand.NewPCG(1, 0)))
	site := &m.sites[0]
	site.chargeWh = float64(site.status.RestLevel)
	m.runFor(2 * time.Minute)
	require.Equal(t, site.status.RestLevel, site.status.Charge, "a site under no order buys no energy")
	m.placeOrder(200 * units.Kilowatt)
	m.runFor(5 * time.Minute)
	require.InEpsilon(t, float64(site.Capacity/100), float64(site.status.Charge-site.status.RestLevel), 0.1)
}

func TestFleetOrderMovesChargeToSmallRegions(t *testing.T) {
	m := newEnergyModel(
		modelFleet{[]int{18, 12, 6, 4}, 0, 0.8, 0.8, 150 * units.KilowattHour},
		rand.New(rand.NewPCG(1, 0)),
	)
	commitment := m.State.Ledger.Policy.Commitment
	require.Greater(t, m.computeExcess(), commitment/20)
	require.Zero(t, m.sumPower((*modelSite).getPower))
	m.placeOrder(0)
	m.runFor(time.Hour)
	m.submitChange(fleet.Change{CancelOrder: 1}) // The order has kept each site's headroom free.
	m.runFor(10 * time.Second)
	require.Less(t, m.computeExcess(), commitment/100)
	require.Zero(t, m.State.Ledger.GetRequirementShortfall())
}

// BenchmarkRegionLoss reports the figures of journal/contingency-charging.md.
func BenchmarkRegionLoss(b *testing.B) {
	const kWh, second, minute = units.KilowattHour, time.Second, time.Minute
	graded, island, unequal := []int{300, 250, 200, 150, 100}, []int{300, 225, 225, 200, 50}, []int{90, 50, 35, 20, 5}
	reference := modelFleet{[]int{120, 70, 70, 70, 70}, 1.5, 0.6, 0.95, 150 * kWh}
	for _, c := range []lossCase{
		{"tuning/graded", modelFleet{graded, 0.5, 0.6, 0.95, 150 * kWh}, -0.3, 0.3, second, 5, 10 * minute, 15 * minute},
		{"tuning/island", modelFleet{island, 0.5, 0.6, 0.95, 150 * kWh}, -0.48, 0.58, second, 5, 10 * minute, 15 * minute},
		{"tuning/low_charge", modelFleet{graded, 0.5, 0.5, 0.9, 150 * kWh}, -0.3, 0.3, second, 0, 60 * minute, 65 * minute},
		{"tuning/short_cut", modelFleet{graded, 0.5, 0.5, 0.9, 150 * kWh}, -0.36, 0.36, second, 5, 2 * minute, 3 * minute},
		{"tuning/medium", modelFleet{graded, 0.5, 0.55, 0.95, 150 * kWh}, -0.3, 0.3, second, 0, 30 * minute, 31 * minute},
		{"tuning/long_orders", modelFleet{graded, 0.5, 0.55, 0.95, 150 * kWh}, -0.4, 0.4, 5 * minute, 0, 60 * minute, 65 * minute},
		{"tuning/no_orders", modelFleet{graded, 0.5, 0.55, 0.95, 150 * kWh}, 0, 0, 0, 0, 60 * minute, 65 * minute},
		{"tuning/no_cut", modelFleet{[]int{100, 60, 40}, 0.5, 0.6, 0.95, 150 * kWh}, -0.3, 0.3, second, 1, 0, 120 * minute},
		{"validation/equal", modelFleet{[]int{160, 160, 160, 160, 160}, 0, 0.4, 0.8, 150 * kWh}, -0.45, 0.45, second, 2, 5 * minute, 6 * minute},
		{"validation/skewed_sites", modelFleet{[]int{300, 175, 175, 175, 175}, 1.5, 0.4, 0.9, 150 * kWh}, -0.35, 0.35, 2 * second, 2, 10 * minute, 12 * minute},
		{"validation/eight_regions", modelFleet{[]int{200, 160, 120, 100, 80, 60, 50, 30}, 1, 0.5, 0.85, 170 * kWh}, -0.5, 0.4, 10 * second, 1, 30 * minute, 35 * minute},
		{"validation/three_regions", modelFleet{[]int{300, 200, 100}, 0.5, 0.6, 0.95, 150 * kWh}, -0.25, 0.25, second, 1, 10 * minute, 12 * minute},
		{"validation/minute_orders", modelFleet{[]int{200, 150, 150, 100}, 0.8, 0.5, 0.95, 135 * kWh}, -0.4, 0.35, minute, 0, 60 * minute, 65 * minute},
		{"final/six_regions", modelFleet{[]int{250, 150, 140, 120, 90, 50}, 0.7, 0.5, 0.9, 160 * kWh}, -0.4, 0.4, 3 * second, 1, 15 * minute, 17 * minute},
		{"final/dominant_region", modelFleet{[]int{400, 120, 110, 100, 90, 80}, 1.2, 0.55, 0.9, 140 * kWh}, -0.3, 0.35, second, 3, 3 * minute, 4 * minute},
		{"final/small_region_cut", modelFleet{[]int{100, 300, 200, 100}, 0.3, 0.6, 0.9, 145 * kWh}, -0.5, 0.5, 30 * second, 0, 45 * minute, 50 * minute},
		{"raises/usual", reference, -0.36, 0.36, second, 2, 10 * minute, 11 * minute},
		{"raises/tenfold", reference, -0.36, 0.36, second, 20, 10 * minute, 11 * minute},
		{"excess/idle", modelFleet{unequal, 1, 0.6, 0.95, 150 * kWh}, 0, 0, 0, 0, 0, 120 * minute},
		{"excess/small_orders", modelFleet{unequal, 1, 0.6, 0.95, 150 * kWh}, -0.3, 0.3, minute, 0, 0, 120 * minute},
		{"excess/large_orders", modelFleet{unequal, 1, 0.6, 0.95, 150 * kWh}, -0.9, 0.9, minute, 0, 0, 120 * minute},
	} {
		b.Run(c.name, func(b *testing.B) {
			var result lossResult
			for b.Loop() {
				result = c.runModel(*modelSeed)
			}
			b.ReportMetric(100*float64(result.infeasibleCount)/float64(max(result.orderCount, 1)), "infeasible_%")
			b.ReportMetric(100*result.undeliveredWh/max(result.orderedWh, 1), "undelivered_%")
			b.ReportMetric(result.unmetTime.Seconds(), "unmet_s")
			b.ReportMetric(100*result.meanShortfall, "shortfall_%")
			b.ReportMetric(100*result.meanExcess, "excess_%")
			b.ReportMetric(100*result.finalExcess, "final_excess_%")
			b.ReportMetric(float64(result.shareChangeCount), "share_changes")
		})
	}
}
