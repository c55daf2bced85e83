package dispatch

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func newRampedFleet(rampPercent uint8) (sites []Site, ratedPower units.Watts) {
	sites, ratedPower = newPooledFleet(4000, 0.5)
	for index := range sites {
		sites[index].Pooling = Pooling{Band: ComputeBand(sites[index].Available.Max, rampPercent)}
	}
	return sites, ratedPower
}

func TestSmallStepsMoveFewSitesWithinTheirBands(t *testing.T) {
	const stepCount, rampPercent = 200, 50
	sites, ratedPower := newRampedFleet(rampPercent)
	random, fraction, movedCount := rand.New(rand.NewPCG(3, 3)), 0.0, 0
	for range stepCount {
		step, before := 0.005*random.NormFloat64(), append([]Site(nil), sites...)
		fraction += step
		movedCount += applySplit(t, sites, units.Watts(fraction*float64(ratedPower)))
		for index, site := range sites {
			rated := float64(site.Available.Max)
			require.InDelta(
				t,
				fraction*rated,
				float64(site.Current),
				float64(site.Pooling.Band)+2,
				"distance from the part",
			)
			seconds := float64((site.Current-before[index].Current).Abs()-2) / rated * 100 / rampPercent
			require.LessOrEqual(t, seconds, max(step, -step)*100/rampPercent+maxBandRampTime.Seconds(), "ramp time")
		}
	}
	require.Less(t, movedCount, stepCount*len(sites)/3)
}

func TestLargeStepAndHighPowerAreProportionalDespiteBands(t *testing.T) {
	sites, ratedPower := newRampedFleet(50)
	for _, step := range []struct {
		fraction       float64
		isProportional bool
	}{{0.2, true}, {0.21, false}, {0.4, true}, {0.41, false}, {0.7, true}, {0.71, true}} {
		applySplit(t, sites, units.Watts(step.fraction*float64(ratedPower)))
		actual := true
		for _, site := range sites {
			actual = actual && (site.Current-units.Watts(step.fraction*float64(site.Available.Max))).Abs() <= 2
		}
		require.Equal(t, step.isProportional, actual, "at %v of the rated power", step.fraction)
	}
}

func TestHeldTargetMovesNoSiteWithinItsBand(t *testing.T) {
	sites, ratedPower := newRampedFleet(50)
	applySplit(t, sites, ratedPower/5)
	require.Positive(t, applySplit(t, sites, ratedPower/5+ratedPower/100))
	require.Zero(t, applySplit(t, sites, ratedPower/5+ratedPower/100))
}

func TestCorrectionTakesNoLongerThanABandOrAProportionalStep(t *testing.T) {
	const rampPercent = 10
	sites, ratedPower := newRampedFleet(rampPercent)
	setpoints := make([]units.Watts, len(sites))
	for _, test := range []struct {
		fraction   float64
		options    Options
		isComplete bool
	}{
		{0.002, Options{}, true}, {0.1, Options{}, true},
		{0.002, Options{UsesFirstTierOnly: true}, true}, {0.1, Options{UsesFirstTierOnly: true}, false},
	} {
		targets := []Target{{Region: FleetRegion, Power: units.Watts(test.fraction * float64(ratedPower))}}
		require.Equal(t, test.isComplete, AdjustWithOptions(sites, targets, setpoints, test.options))
		limit := max(test.fraction*100/rampPercent, maxBandRampTime.Seconds())
		for index, setpoint := range setpoints {
			seconds := float64(setpoint-1) / float64(sites[index].Available.Max) * 100 / rampPercent
			require.LessOrEqual(t, seconds, limit, "ramp time for %v of the rated power", test.fraction)
		}
	}
}

func TestLargeCorrectionGoesToTheSitesWithoutARamp(t *testing.T) {
	sites, ratedPower := newRampedFleet(10)
	for index := 0; index < len(sites); index += 2 {
		sites[index].Pooling = Pooling{}
	}
	setpoints, sum := make([]units.Watts, len(sites)), units.Watts(0)
	Adjust(sites, []Target{{Region: FleetRegion, Power: ratedPower / 4}}, setpoints)
	for index, setpoint := range setpoints {
		require.LessOrEqual(t, setpoint, sites[index].getQuickStep(), "site %d", index)
		sum += setpoint
	}
	require.Equal(t, ratedPower/4, sum)
}

func TestSuccessiveCorrectionsSpreadOverTheSites(t *testing.T) {
	sites, ratedPower := newRampedFleet(10)
	setpoints := make([]units.Watts, len(sites))
	for step := range units.Watts(50) {
		Adjust(sites, []Target{{Region: FleetRegion, Power: (step + 1) * ratedPower / 1000}}, setpoints)
		for index := range sites {
			sites[index].Current = setpoints[index]
		}
	}
	for _, site := range sites {
		require.Less(t, site.Current, site.Available.Max/10, "setpoint at a mean of 5%")
	}
}
