package dispatch

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// newPooledFleet returns sites at rest whose ratings are lognormal, with random ranks.
func newPooledFleet(siteCount int, sigma float64) (sites []Site, ratedPower units.Watts) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range siteCount {
		rated := units.Watts(200_000 * math.Exp(sigma*random.NormFloat64()))
		site := newSite(index%3, rated, rated, 0)
		site.Pooling = Pooling{IsEnabled: true, Ranks: [2]uint8{uint8(random.Uint32()), uint8(random.Uint32())}}
		sites, ratedPower = append(sites, site), ratedPower+rated
	}
	return sites, ratedPower
}

// applySplit makes the split of a fleet target current, and returns the number of sites that it moves.
func applySplit(t *testing.T, sites []Site, power units.Watts) (movedCount int) {
	t.Helper()
	var sum, ratedPower units.Watts
	for _, site := range sites {
		ratedPower += site.Available.Max
	}
	targets, setpoints := []Target{{Region: FleetRegion, Power: power}}, make([]units.Watts, len(sites))
	require.True(t, SplitPooled(sites, targets, setpoints, func(int) units.Watts { return ratedPower }))
	for index, setpoint := range setpoints {
		if setpoint != sites[index].Current {
			movedCount++
		}
		sites[index].Current, sum = setpoint, sum+setpoint
	}
	require.Equal(t, power, sum, "sum of the setpoints")
	return movedCount
}

func TestPoolMovesOnlyTheSitesBetweenTwoLevels(t *testing.T) {
	sites, ratedPower := newPooledFleet(20_000, 0)
	for _, step := range []struct{ percent, expectedCount int }{
		{20, 4000}, {30, 2000}, {30, 0}, {90, 12_000}, {85, 1000}, {10, 15_000}, {0, 2000},
	} {
		movedCount := applySplit(t, sites, ratedPower*units.Watts(step.percent)/100)
		require.Equal(t, step.expectedCount, movedCount, "sites moved by the step to %d%%", step.percent)
	}
}

func TestPoolKeepsEachSiteWithinABlockOrAtItsProportionalPart(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, sigma := range []float64{0, 0.5, 1.5} {
		sites, ratedPower := newPooledFleet(3000, sigma)
		for index := 0; index < len(sites); index += 7 {
			sites[index].Pooling.IsEnabled = false
		}
		for range 50 {
			fraction := 2*random.Float64() - 1
			power := units.Watts(fraction * float64(ratedPower))
			applySplit(t, sites, power)
			for _, site := range sites {
				part := fraction * float64(site.Available.Max)
				require.GreaterOrEqual(t, float64(site.Current)*fraction, 0.0, "a site runs against the target")
				require.Equal(t, site.Available.Clamp(site.Current), site.Current)
				if !site.Pooling.IsEnabled || site.Current.Abs() > ratedPower/4000 {
					require.InDelta(t, part, float64(site.Current), 2, "setpoint outside the pool")
				}
			}
		}
	}
}

func TestPoolUsesNoPowerThatASiteCannotSustain(t *testing.T) {
	sites, ratedPower := newPooledFleet(20_000, 0)
	for index := range sites {
		sites[index].Sustained.Max /= 10
	}
	applySplit(t, sites, ratedPower/20)
	for _, site := range sites {
		require.LessOrEqual(t, site.Current, site.Sustained.Max)
	}
	applySplit(t, sites, ratedPower/5)
	for _, site := range sites {
		require.Equal(t, site.Available.Max/5, site.Current, "the power beyond Sustained is divided evenly")
	}
}

func TestPoolPassesOnlyTheBlocksOfYieldingSitesToLowerRanks(t *testing.T) {
	sites, ratedPower := newPooledFleet(20_000, 0)
	applySplit(t, sites, ratedPower/5)
	yieldCount := 0
	for index := range sites {
		if site := &sites[index]; site.Current > 0 {
			site.Pooling.Ranks[Discharge] = math.MaxUint8
			site.Pooling.Yields[Discharge] = yieldCount < 100
			yieldCount++
		}
	}
	require.Equal(t, 200, applySplit(t, sites, ratedPower/5))
}

func TestPoolFollowsCostsBeforeRanks(t *testing.T) {
	sites, ratedPower := newPooledFleet(20_000, 0)
	for index := range sites {
		sites[index].Offer = &Offer{DischargeCost: CostClass(index % 4), SpareMax: sites[index].Available.Max}
	}
	require.Equal(t, 6000, applySplit(t, sites, ratedPower*3/10))
	for _, site := range sites {
		if cost := site.Offer.DischargeCost; cost != 1 {
			require.Equal(t, cost == 0, site.Current > 0, "use of a site of cost class %d", cost)
		}
	}
}

func TestLargeStepUsesSmallerBlocks(t *testing.T) {
	for percent, expectedCount := range map[units.Watts]int{2: 80, 5: 400, 10: 1600} {
		sites, ratedPower := newPooledFleet(4000, 0)
		require.Equal(t, expectedCount, applySplit(t, sites, ratedPower*percent/100), "sites for %d%%", percent)
	}
}

func TestSilentSitesLeaveTheBlocksOfTheOthers(t *testing.T) {
	sites, ratedPower := newPooledFleet(4000, 0)
	applySplit(t, sites, ratedPower/50)
	expected := make([]units.Watts, len(sites))
	for index := range sites {
		site := &sites[index]
		if expected[index] = site.Current; index%2 == 0 {
			site.Available.Min, site.Available.Max = site.Current, site.Current
		}
	}
	targets, actual := []Target{{Region: FleetRegion, Power: ratedPower / 50}}, make([]units.Watts, len(sites))
	SplitPooled(sites, targets, actual, func(int) units.Watts { return ratedPower })
	require.Equal(t, expected, actual)
}

func TestAvoidedSiteRunsBeforeAnotherSpendsItsPeakEnergy(t *testing.T) {
	for power, expected := range map[units.Watts][]units.Watts{40: {0, 40}, 75: {50, 25}} {
		sites := []Site{newSite(0, 100, 100, 0), newSite(0, 100, 100, 0)}
		sites[0].IsAvoided, sites[1].Offer = true, &Offer{SpareMax: 50}
		setpoints := make([]units.Watts, len(sites))
		Split(sites, []Target{{Region: FleetRegion, Power: power}}, setpoints)
		require.Equal(t, expected, setpoints, "setpoints for %d W", power)
	}
}
