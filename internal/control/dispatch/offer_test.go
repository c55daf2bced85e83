package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestOrdersUseTheCheapestPowerAndPeaksLast(t *testing.T) {
	limits := lease.PowerRange{Min: -20, Max: 100}
	sites := []Site{
		{
			Available: limits,
			Sustained: limits,
			Offer:     &Offer{DischargeCost: ClassifyCost(0.30), SpareMax: 100, PeakHeadroom: 80},
		},
		{
			Available: limits,
			Sustained: limits,
			Offer: &Offer{
				DischargeCost: ClassifyCost(0.05),
				ChargeCost:    ClassifyCost(0.1),
				SpareMax:      60,
				PeakHeadroom:  80,
			},
		},
	}
	for order, expected := range map[units.Watts][]units.Watts{
		50: {0, 50}, 100: {40, 60}, 180: {100, 80}, -10: {-10, 0}, -40: {-20, -20}, -70: {-50, -20}, -500: {-100, -100},
	} {
		setpoints := make([]units.Watts, len(sites))
		Split(sites, []Target{{Region: FleetRegion, Power: order}}, setpoints)
		require.Equal(t, expected, setpoints, "order of %d W", order)
	}
}

func TestSplitWithOffersIsExactAndExceedsNoLimitNeedlessly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sites, _ := drawProblem(t)
		var available, physical lease.PowerRange
		for index := range sites {
			site := &sites[index]
			if rapid.Bool().Draw(t, "hasOffer") {
				site.Offer = &Offer{
					DischargeCost: CostClass(rapid.Int8().Draw(t, "cost")),
					ChargeCost:    CostClass(rapid.Int8().Draw(t, "cost")),
					SpareMax:      drawPower(t),
					PeakHeadroom:  drawPower(t).Abs(),
				}
			}
			available.Min += site.Available.Min
			physical = lease.PowerRange{
				Min: physical.Min + site.getPhysical().Min,
				Max: physical.Max + site.Available.Max,
			}
		}
		order, setpoints := drawPower(t), make([]units.Watts, len(sites))
		Split(sites, []Target{{Region: FleetRegion, Power: order}}, setpoints)
		var sum, excess units.Watts
		for index, setpoint := range setpoints {
			require.Equal(t, sites[index].getPhysical().Clamp(setpoint), setpoint)
			sum, excess = sum+setpoint, excess+max(sites[index].Available.Min-setpoint, 0)
		}
		require.Equal(t, physical.Clamp(order), sum)
		require.Equal(t, max(available.Min-sum, 0), excess)
	})
}
