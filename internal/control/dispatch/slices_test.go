package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestSlicesSumToZeroInEachScopeAndReachTheSplit(t *testing.T) {
	const rated, regionPower = 1_000_000, 2_000_000
	targets := []Target{{Region: 0, Power: regionPower}, {Region: FleetRegion, Power: 2 * regionPower}}
	// The first two sites of each region hold all of its power, and must give up 1.6 MW.
	for maxSliceCount, expectedSlice := range map[int]units.Watts{1000: 20_000, 10: 160_000} {
		limits := lease.PowerRange{Min: -rated, Max: rated}
		sites, goals := make([]Site, 20), make([]units.Watts, 20)
		for index := range sites {
			sites[index] = Site{Region: index % 2, Available: limits, Sustained: limits}
			if index < 4 {
				sites[index].Current = rated
			}
		}
		Split(sites, targets, goals)
		for isComplete := false; !isComplete; maxSliceCount-- {
			require.Positive(t, maxSliceCount)
			previous := append([]Site(nil), sites...)
			isComplete = MoveCurrent(sites, targets, goals, maxSliceCount, true)
			var sums, raises [2]units.Watts
			for index, site := range sites {
				sums[site.Region] += site.Current
				raises[site.Region] += max(site.Current-previous[index].Current, 0)
			}
			require.Equal(t, [2]units.Watts{regionPower, regionPower}, sums)
			require.LessOrEqual(t, max(raises[0], raises[1]), expectedSlice)
		}
		for index, site := range sites {
			require.Equal(t, goals[index], site.Current)
		}
	}
}

// Two sites run against each other at 30 times the target, as after a recharge that one of them has offset.
func TestMoveBeyondAFirmTargetTakesOneSlice(t *testing.T) {
	const power = 100 * units.Kilowatt
	rated := lease.PowerRange{Min: -40 * power, Max: 40 * power}
	for optional, expected := range map[units.Watts]bool{0: true, power: false} {
		sites := []Site{{Available: rated, Current: -30 * power}, {Available: rated, Current: 31 * power}}
		targets := []Target{{Region: 0, Power: power, Optional: optional}}
		isComplete := MoveCurrent(sites, targets, []units.Watts{power / 2, power / 2}, 16, true)
		require.Equal(t, expected, isComplete, "with Optional %d", optional)
	}
}
