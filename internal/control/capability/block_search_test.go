package capability

import (
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

var blockCaseCount = flag.Int("block-cases", 6, "number of cases of TestExtrapolatedBlockEqualsItsBisection")

func TestExtrapolatedBlockEqualsItsBisection(t *testing.T) {
	var extrapolatedWork, bisectedWork int
	for seed := range *blockCaseCount {
		random := rand.New(rand.NewPCG(uint64(seed), 7))
		f, earlier := drawFleet(random, 220), shapes[seed%len(shapes)].draw(random, 500_000)
		earlier.Scope = []int{dispatch.FleetRegion, dispatch.FleetRegion, 0}[random.IntN(3)]
		earlier.Intervals = scaleIntervals(earlier.Intervals, f.submitSchedule(earlier).Refusal.Fit.Percent/150)
		require.Nil(t, f.submitSchedule(earlier).Refusal)
		window := newWindow(float64(random.IntN(22)), 24, OutlookStep)
		window.Scope = []int{dispatch.FleetRegion, dispatch.FleetRegion, 0}[random.IntN(3)]
		offers := f.sumOffers(f.solveClaims(f.Position, firm, window.Start, window.End), window.Scope,
			[]IntervalOffers{{Start: window.Start, End: window.End}})
		for side, offer := range offers[0] {
			bound := units.Watts(direction(side).getSign()) * 200 * units.Megawatt
			estimate := float64(offer.Power) / float64(bound)
			canDeliver := func(fraction float64) bool {
				return f.findFailure(window.newBlock(scalePower(bound, fraction), window.End), firm) == nil
			}
			f.work = 0
			actual := f.searchBlock(window, bound, estimate)
			extrapolatedWork, f.work = extrapolatedWork+f.work, 0
			expected := searchFraction(estimate, canDeliver)
			bisectedWork += f.work
			require.InDelta(t, expected, actual, 1.2*searchPrecision*expected, "seed %d, side %d", seed, side)
			require.True(t, actual == 0 || canDeliver(actual), "seed %d, side %d", seed, side)
		}
	}
	t.Logf("work: %d extrapolated, %d bisected", extrapolatedWork, bisectedWork)
}
