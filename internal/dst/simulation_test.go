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

// maxFailureCount ends a run of many seeds early.
const maxFailureCount = 20

var (
	profileName = flag.String("profile", Minute.Name, "profile of TestSeeds: minute, hour or day")
	firstSeed   = flag.Uint64("seed", 0, "first seed of TestSeeds")
	seedCount   = flag.Uint64("seeds", 300, "number of seeds of TestSeeds")
	isTraced    = flag.Bool("events", false, "print every fault, change, entry and envelope")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(1600) // The live heap of a run is about 1 MB.
	os.Exit(m.Run())
}

// runSeeds runs count seeds from first on all processors, and returns their summed event counts.
func runSeeds(t *testing.T, profile Profile, first, count uint64) map[string]int {
	t.Helper()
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
			for offset := startedCount.Add(1) - 1; offset < count && failureCount.Load() < maxFailureCount; offset = startedCount.Add(1) - 1 {
				summary, err := Run(profile, first+offset, trace)
				if err != nil {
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
	return fmt.Sprintf("go test ./internal/dst -run TestSeeds -v -profile %s -seed %d -seeds 1 -events", profile.Name, seed)
}

func TestSeeds(t *testing.T) {
	profiles := map[string]Profile{Minute.Name: Minute, Hour.Name: Hour, Day.Name: Day}
	require.Contains(t, profiles, *profileName)
	counts := runSeeds(t, profiles[*profileName], *firstSeed, *seedCount)
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%12d %s", counts[name], name)
	}
}

func TestRunIsDeterministic(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(10) {
		var firstTrace, secondTrace bytes.Buffer
		first, _ := Run(Minute, seed, &firstTrace)
		second, _ := Run(Minute, seed, &secondTrace)
		untraced, _ := Run(Minute, seed, nil)
		require.Equal(t, firstTrace.String(), secondTrace.String(), "seed %d", seed)
		require.Equal(t, first, second, "seed %d", seed)
		require.Equal(t, first, untraced, "seed %d", seed)
		digests[first.LogDigest] = true
	}
	require.Len(t, digests, 10)
}
