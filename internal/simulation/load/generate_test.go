package load

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/simulation/scenario"
)

func newPlan() *scenario.Setup {
	source := scenario.NewDefault()
	source.Fleet.Regions = map[string]int{"north": 4}
	return scenario.NewSetup(source)
}

func TestOverdueArrivalsKeepTheirScheduledTimes(t *testing.T) {
	start := clock.Now().Add(-time.Hour)
	for _, perSecond := range []float64{0, 100} {
		arrivals := slices.Collect(
			waitForArrivals(t.Context(), newPlan().NewRandom("test"), perSecond, start, time.Minute),
		)
		if expected := 60 * perSecond; math.Abs(float64(len(arrivals))-expected) > 0.05*expected {
			t.Errorf("expected about %g arrivals, actual %d", expected, len(arrivals))
		}
		if !slices.IsSorted(append(arrivals, start.Add(time.Minute))) {
			t.Error("arrivals are unordered or after the end of the duration")
		}
	}
}

func TestSiteSamplerFollowsZipfDistribution(t *testing.T) {
	const drawCount = 25_000
	for exponent, expected := range map[float64][]int{0: {6250, 6250, 6250, 6250}, 1: {3000, 4000, 6000, 12_000}} {
		plan := newPlan()
		drawSite := newSiteSampler(plan, exponent, plan.NewRandom("test"))
		counts := map[string]int{}
		for range drawCount {
			counts[drawSite().ID]++
		}
		actual := slices.Sorted(maps.Values(counts))
		if !slices.EqualFunc(expected, actual, func(a, b int) bool { return max(a-b, b-a) < 300 }) {
			t.Errorf("exponent %g: expected about %v, actual %v", exponent, expected, actual)
		}
	}
}

func TestReadsRotateOverReadClients(t *testing.T) {
	operator := &Operator{Client: new(client.Client)}
	if operator.selectReader(1).Client != operator.Client {
		t.Error("without ReadClients, expected a read to use Client")
	}
	operator.ReadClients = []*client.Client{{}, {}}
	for readIndex, expectedIndex := range []int{0, 1, 0} {
		if operator.selectReader(readIndex).Client != operator.ReadClients[expectedIndex] {
			t.Errorf("read %d: expected ReadClients[%d]", readIndex, expectedIndex)
		}
	}
}
