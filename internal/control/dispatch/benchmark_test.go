package dispatch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"zephra.example/zephra/internal/protocol/units"
)

func BenchmarkSplit(b *testing.B)  { runBenchmark(b, Split) }
func BenchmarkAdjust(b *testing.B) { runBenchmark(b, Adjust) }

// runBenchmark times a fleet order and a regional order, both outside the deadband.
func runBenchmark(b *testing.B, solve solveFunc) {
	for _, siteCount := range []int{4000, 100_000} {
		b.Run(fmt.Sprintf("sites=%d", siteCount), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 1))
			sites := make([]Site, siteCount)
			for index := range sites {
				rated := units.Watts(180_000 * math.Exp(0.5*random.NormFloat64()))
				sites[index] = newSite(5*index/siteCount, rated, rated, rated/3)
			}
			power := 100 * units.Kilowatt * units.Watts(siteCount)
			targets := []Target{{Region: FleetRegion, Power: power}, {Region: 2, Power: power / 10}}
			setpoints := make([]units.Watts, siteCount)
			b.ReportAllocs()
			for b.Loop() {
				solve(sites, targets, setpoints)
			}
		})
	}
}
