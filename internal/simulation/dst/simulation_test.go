package dst

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	defaultSeedCount = 300
	marketSeedCount  = 32
	groupSeedCount   = 24
	awardSeedCount   = 6
	mixedSeedCount   = 20
)

// expectedEvents keeps a change of the fault generator from making the checks vacuous.
var expectedEvents = []string{
	"saved submit_schedule",
	"saved amend_schedule",
	"saved withdraw_schedule",
	"saved start_signal",
	"fallback",
	"takeover",
	"lease expired",
	"site lowering",
	"share raised above charge",
	"discharge stopped at floor",
	"snapshot restored",
	"old voter disk",
	"empty voter disk",
	"read answered",
	"refused as split",
	"refused as no_contact",
	"refused as capacity",
	"gateway follows a voter",
	"gateway crash",
	"gateway pause",
	"gateway cut, both ways",
	"refused as commitment",
	"move",
	"notice",
	"saved rebalance",
	"saved retire_site",
	"saved cancel_order",
	"saved stop",
	"saved resume",
}

var expectedMarketEvents = []string{
	"sale at the edge", "sale settled", "sale displaced or short", "excused as higher_claim", "commitment called",
	"saved start_signal", "saved start_reserve_raise", "saved set_service", "fallback",
}

var expectedMixedEvents = []string{
	"sale at the edge", "sale settled", "award checked", "call checked", "callable reserve called", "limit reached",
	"saved stop", "saved set_groups", "saved start_reserve_raise", "saved start_signal", "plans set",
}

var (
	profileName = flag.String(
		"profile",
		Minute.Name,
		"profile of TestSeeds: minute, hour, day, market, awards, large, offline, limits, groups, group-market, "+
			"mixed or mixed-large",
	)
	firstSeed          = flag.Uint64("seed", 0, "first seed of TestSeeds")
	seedCount          = flag.Uint64("seeds", defaultSeedCount, "number of seeds of TestSeeds")
	checksTracking     = flag.Bool("tracking", true, "check true power against the targets in every seed")
	isTraced           = flag.Bool("events", false, "print every fault, change, entry and envelope")
	hasLargeFleetRules = flag.Bool("large-fleet-rules", false, "set Profile.HasLargeFleetRules in every seed")
	hasSeparateStreams = flag.Bool(
		"separate-streams",
		true,
		"give each action, request, process and link its own random numbers",
	)
	maxFailureCount = flag.Uint64("max-failures", 20, "number of failed seeds after which TestSeeds starts no more")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(1600) // The live heap of a run is about 1 MB.
	// A day's record of tracking is far larger, and the heap must not grow to 17 times that.
	debug.SetMemoryLimit(2 << 30)
	os.Exit(m.Run())
}

// runSeeds runs count seeds from first on all processors, and returns their summed event counts.
func runSeeds(t *testing.T, profile Profile, first, count uint64) map[string]int {
	t.Helper()
	profile.SkipsTracking, profile.HasSeparateStreams = !*checksTracking, *hasSeparateStreams
	profile.HasLargeFleetRules = profile.HasLargeFleetRules || *hasLargeFleetRules
	var trace io.Writer
	if *isTraced {
		trace = os.Stdout
	}
	var (
		workers                    sync.WaitGroup
		startedCount, failureCount atomic.Uint64
		mutex                      sync.Mutex
		counts                     = map[string]int{}
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			takeOffset := func() uint64 { return startedCount.Add(1) - 1 }
			for offset := takeOffset(); offset < count && failureCount.Load() < *maxFailureCount; offset = takeOffset() {
				summary, err := Run(profile, first+offset, trace)
				if err := excludeKnownFailure(profile, first+offset, err); err != nil {
					failureCount.Add(1)
					t.Errorf("seed %d %v\nreplay: %s", first+offset, err, formatReplayCommand(profile, first+offset))
				}
				mutex.Lock()
				counts["seeds"]++
				counts["events"] += summary.EventCount
				counts["virtual seconds"] += int(summary.VirtualTime.Seconds())
				for name, eventCount := range summary.Counts {
					counts[name] += eventCount
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return counts
}

func formatReplayCommand(profile Profile, seed uint64) string {
	return fmt.Sprintf(
		"go test ./internal/simulation/dst -run TestSeeds -v -profile %s -seed %d -seeds 1 -events -large-fleet-rules=%t",
		profile.Name,
		seed,
		profile.HasLargeFleetRules,
	)
}

func TestSeeds(t *testing.T) {
	profiles := map[string]Profile{Minute.Name: Minute, Hour.Name: Hour, Day.Name: Day, Market.Name: Market}
	profiles[Large.Name], profiles[Offline.Name], profiles[Limits.Name] = Large, Offline, Limits
	profiles[Groups.Name], profiles[GroupMarket.Name] = Groups, GroupMarket
	profiles[Awards.Name], profiles[Mixed.Name], profiles[MixedLarge.Name] = Awards, Mixed, MixedLarge
	require.Contains(t, profiles, *profileName)
	counts := runSeeds(t, profiles[*profileName], *firstSeed, *seedCount)
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%12d %s", counts[name], name)
	}
	expected := expectedEvents
	if profiles[*profileName].IsMarket {
		expected = expectedMarketEvents
	}
	if *hasLargeFleetRules { // A site with a watch has no spare connection to take over.
		expected = slices.DeleteFunc(slices.Clone(expected), func(name string) bool { return name == "takeover" })
	}
	if profiles[*profileName].IsMixed {
		expected = expectedMixedEvents
	}
	if *seedCount >= defaultSeedCount && !t.Failed() {
		require.Subset(t, slices.Collect(maps.Keys(counts)), expected, "the seeds must reach these states")
	}
}

func TestMarketSeeds(t *testing.T) {
	counts := runSeeds(t, Market, 0, marketSeedCount)
	for _, name := range []string{"sale at the edge", "sale settled", "sale displaced or short", "fallback"} {
		require.Positive(t, counts[name], "the seeds must reach the state %q", name)
	}
}

func TestGroupSeeds(t *testing.T) {
	counts := runSeeds(t, Groups, 0, groupSeedCount)
	for _, name := range []string{"saved set_groups", "tracked group"} {
		require.Positive(t, counts[name], "the seeds must reach the state %q", name)
	}
	require.Positive(t, runSeeds(t, GroupMarket, 0, marketSeedCount/4)["sale settled"])
}

func TestAwardSeeds(t *testing.T) {
	counts := runSeeds(t, Awards, 0, awardSeedCount)
	for _, name := range []string{"award at the edge", "award checked", "award curtailed a trade"} {
		require.Positive(t, counts[name], "the seeds must reach the state %q", name)
	}
}

func TestMixedSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 45 s of CPU time")
	}
	t.Run(Mixed.Name, func(t *testing.T) {
		t.Parallel()
		require.Subset(t, slices.Collect(maps.Keys(runSeeds(t, Mixed, 0, mixedSeedCount))), expectedMixedEvents)
	})
	t.Run(MixedLarge.Name, func(t *testing.T) {
		t.Parallel()
		require.Positive(t, runSeeds(t, MixedLarge, 1, 1)["sale settled"])
	})
}

var runsLongProfiles = flag.Bool("long-profiles", false, "run TestLongProfiles")

func TestLongProfiles(t *testing.T) {
	if !*runsLongProfiles {
		t.Skip("takes about 15 minutes of CPU time; run make test-long-profiles")
	}
	t.Run(Hour.Name, func(t *testing.T) {
		t.Parallel()
		runSeeds(t, Hour, 0, 4)
	})
	t.Run(Large.Name, func(t *testing.T) {
		t.Parallel()
		runSeeds(t, Large, 0, 4)
	})
	t.Run(Day.Name, func(t *testing.T) {
		t.Parallel()
		runSeeds(t, Day, 0, 1)
	})
	// The known failure of that run hides its later errors of tracking, so the day also runs with a single stream.
	t.Run(Day.Name+"-single-stream", func(t *testing.T) {
		t.Parallel()
		_, err := Run(Day, 0, nil)
		require.NoError(t, err, "replay: %s -separate-streams=false", formatReplayCommand(Day, 0))
	})
}

func TestRunIsDeterministic(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(10) {
		profile := Minute
		profile.HasSeparateStreams = seed%2 == 0
		var firstTrace, secondTrace bytes.Buffer
		first, _ := Run(profile, seed, &firstTrace)
		second, _ := Run(profile, seed, &secondTrace)
		untraced, _ := Run(profile, seed, nil)
		require.Equal(t, firstTrace.String(), secondTrace.String(), "seed %d", seed)
		require.Equal(t, first, second, "seed %d", seed)
		require.Equal(t, first, untraced, "seed %d", seed)
		digests[first.LogDigest] = true
	}
	require.Len(t, digests, 10)
}
