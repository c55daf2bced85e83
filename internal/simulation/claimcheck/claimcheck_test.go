package claimcheck

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed   = flag.Uint64("seed", 0, "first seed of TestSeeds")
	seedCount   = flag.Uint64("seeds", 0, "number of seeds of TestSeeds")
	siteCount   = flag.Int("sites", 0, "number of sites in each seed; 0 draws 4 to 9")
	tracePeriod = flag.Duration("trace-period", 0, "print the requests, and the state at this period")
)

func checkSeeds(seeds []uint64) []Verdict {
	verdicts := make([]Verdict, len(seeds))
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for index, seed := range seeds {
		runs.Go(func() error {
			verdicts[index] = CheckSizedSeed(seed, *siteCount, *tracePeriod)
			return nil
		})
	}
	_ = runs.Wait() // No run returns an error.
	return verdicts
}

// formatSummary counts the checks and the failing seeds of each kind, and sums the energies.
func formatSummary(seeds []uint64, verdicts []Verdict) string {
	total, failingSeeds, failingCount := Verdict{CheckCounts: map[string]int{}}, map[string][]uint64{}, 0
	for index, verdict := range verdicts {
		total.SoldWh += verdict.SoldWh
		total.DeliveredSaleWh += verdict.DeliveredSaleWh
		total.DeliveredCallWh += verdict.DeliveredCallWh
		total.DeliveredOrderWh += verdict.DeliveredOrderWh
		failingCount += min(len(verdict.Failures), 1)
		for kind, count := range verdict.CheckCounts {
			total.CheckCounts[kind] += count
		}
		for _, failure := range verdict.Failures {
			failingSeeds[failure.Kind] = slices.Compact(append(failingSeeds[failure.Kind], seeds[index]))
		}
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%d of %d seeds fail\n", failingCount, len(seeds))
	fmt.Fprintf(&text, "accepted schedules: %.1f MWh; delivered: schedules %.1f, calls %.1f, orders %.1f MWh\n",
		total.SoldWh/1e6, total.DeliveredSaleWh/1e6, total.DeliveredCallWh/1e6, total.DeliveredOrderWh/1e6)
	fmt.Fprintf(&text, "%-32s %7s %7s  first failing seeds\n", "kind", "checks", "failing")
	for _, kind := range slices.Sorted(maps.Keys(total.CheckCounts)) {
		failing := failingSeeds[kind]
		fmt.Fprintf(
			&text,
			"%-32s %7d %7d  %v\n",
			kind,
			total.CheckCounts[kind],
			len(failing),
			failing[:min(len(failing), 8)],
		)
	}
	return text.String()
}

func listSeeds(first, count uint64) (seeds []uint64) {
	for offset := range count {
		seeds = append(seeds, first+offset)
	}
	return seeds
}

func TestFirstSeeds(t *testing.T) {
	for seed, verdict := range checkSeeds(listSeeds(0, 12)) {
		for _, failure := range verdict.Failures {
			t.Errorf("seed %d: %s: %s", seed, failure.Kind, failure.Detail)
		}
	}
}

// No draw of a workload depends on an answer, so each seed keeps its requests when the planner changes.
func TestSeedsOfFixedCauses(t *testing.T) {
	for cause, seed := range map[string]uint64{
		"a schedule takes the time in which the sites must charge for two later calls": 406,
		"a schedule beside a call takes the charge that a raise will force":            646,
		"an order keeps the sites at rest before a refill that a call cuts short":      775,
		"a sale counts on charge that a call takes from a deferred raise":              876,
		"a signal spends the margin of an active call, out of a sale's energy":         1386,
		"a sale counts on a refill that an overlapping call spends":                    20523,
		"a sale counts on pending floors that a call spends":                           568,
		"a sale counts on all charging power beside a refill":                          336,
		"the sites prepare for a sale with the margin of a purchase before a raise":    20752,
		"an order spends the energy that a raise later forces under the floors":        453,
		"the forecast of a call omits the charge that the end of a raise frees":        94,
		"an order spends what two overlapping calls need beyond one commitment":        1203,
		"a sale counts on a refill between two overlapping calls":                      30270,
		"a purchase counts on the room that an announced call makes":                   30438,
		"a refill keeps the charge that a sale in an earlier slot of its call lacks":   30474,
		"the least shortfall of a call omits the end of a raise":                       30498,
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			verdict := CheckSeed(seed, 0)
			require.Positive(t, verdict.DeliveredCallWh)
			require.Empty(t, verdict.Failures)
		})
	}
}

func TestSeeds(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("needs -seeds")
	}
	seeds := listSeeds(*firstSeed, *seedCount)
	verdicts := checkSeeds(seeds)
	for index, verdict := range verdicts {
		if verdict.Trace != "" {
			t.Log("\n" + verdict.Trace)
		}
		for _, failure := range verdict.Failures {
			t.Errorf("seed %d: %s: %s", seeds[index], failure.Kind, failure.Detail)
		}
	}
	t.Log("\n" + formatSummary(seeds, verdicts))
}

func TestSeedReplaysExactly(t *testing.T) {
	require.Equal(t, CheckSeed(1, time.Minute), CheckSeed(1, time.Minute))
}
