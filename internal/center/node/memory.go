package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"zephra.example/zephra/internal/platform/hugepages"
)

// From largeFleetSiteCount sites on, the heap may grow between collections by what the node allocates in
// collectionInterval, within these percentages, and not by Go's 100%. So a steady node saves memory, and one in a failover
// or a mass reconnect saves CPU time. See journal/center-memory.md.
const (
	largeFleetSiteCount = 50_000
	collectionInterval  = 3 * time.Second
	minGCPercent        = 20
	maxGCPercent        = 40
	// takeoverGCPercent lets a new leader build its state, which is two thirds of a follower's, without a collection.
	takeoverGCPercent     = 100
	minTakeoverGCDuration = 2 * time.Second
)

// smallFleetGCPercent applies below largeFleetSiteCount sites, where collections take about 2% of a node's CPU time.
const smallFleetGCPercent = 60

// markedBytesPerCheck extends collectionInterval for a heap above 2 GiB, so that collections take about a fifth of a core.
const markedBytesPerCheck = 512 << 20

// heapCheckInterval is the period of limitHeapGrowth.
const heapCheckInterval = time.Second

// limitHeapGrowth manages the heap, unless the operator has set GOGC. It returns when ctx ends.
func (n *node) limitHeapGrowth(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	debug.SetGCPercent(smallFleetGCPercent)
	for ticks := time.Tick(heapCheckInterval); ; {
		if n.countSites() >= largeFleetSiteCount {
			var workers sync.WaitGroup
			workers.Go(func() { adaptGCPercent(ctx, n.takeover.started) })
			hugepages.CollapseHeap(ctx) // Packets, statuses and readings arrive for scattered sites, and miss the TLB.
			workers.Wait()
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// adaptGCPercent uses takeoverGCPercent after each signal of takeovers.
func adaptGCPercent(ctx context.Context, takeovers <-chan struct{}) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	var takeoverAt time.Time
	presentPercent, percent := 0, maxGCPercent
	for ticks := time.Tick(heapCheckInterval); ; {
		if percent != presentPercent {
			debug.SetGCPercent(percent)
			presentPercent = percent
		}
		select {
		case <-ctx.Done():
			return
		case <-takeovers:
			takeoverAt, percent = time.Now(), takeoverGCPercent
			continue
		case <-ticks:
		}
		allocatedBefore, previousCycleCount := samples[0].Value.Uint64(), samples[2].Value.Uint64()
		metrics.Read(samples)
		// A limit below the present heap makes each allocating goroutine mark it, and stalled the planner for 400 ms.
		// So the percentage falls only right after a collection.
		mayFall := samples[2].Value.Uint64() > previousCycleCount && time.Since(takeoverAt) >= minTakeoverGCDuration
		selected := selectGCPercent(samples[0].Value.Uint64()-allocatedBefore, samples[1].Value.Uint64())
		if mayFall || selected > percent {
			percent = selected
		}
	}
}

// selectGCPercent takes the bytes that were allocated in heapCheckInterval. Each change stops all goroutines briefly, so
// the result is a multiple of 10.
func selectGCPercent(allocatedBytes, liveBytes uint64) int {
	checkCount := max(uint64(collectionInterval/heapCheckInterval), liveBytes/markedBytesPerCheck)
	percent := 100 * allocatedBytes * checkCount / max(liveBytes, 1)
	return int(min(max(percent/10*10, minGCPercent), maxGCPercent))
}

// countSites returns the size of the fleet.
func (n *node) countSites() int {
	if n.follower != nil {
		return n.follower.getView().SiteCount
	}
	n.plane.RLock()
	defer n.plane.RUnlock()
	return len(n.plane.State.Sites)
}
