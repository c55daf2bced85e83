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
// or a mass reconnect saves CPU time. In a smaller fleet the memory would not repay the CPU. See journal/center-memory.md.
const (
	largeFleetSiteCount = 50_000
	collectionInterval  = 3 * time.Second
	minGCPercent        = 20
	maxGCPercent        = 40
)

// heapCheckInterval is the period of limitHeapGrowth.
const heapCheckInterval = time.Second

// limitHeapGrowth manages the heap once the fleet is large, unless the operator has set GOGC. It returns when ctx ends.
func (n *node) limitHeapGrowth(ctx context.Context) {
	for ticks := time.Tick(heapCheckInterval); os.Getenv("GOGC") == ""; {
		if n.countSites() >= largeFleetSiteCount {
			var workers sync.WaitGroup
			workers.Go(func() { adaptGCPercent(ctx) })
			n.useHugePages(ctx)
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

func adaptGCPercent(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	presentPercent, percent := 0, maxGCPercent
	for ticks := time.Tick(heapCheckInterval); ; {
		if percent != presentPercent {
			debug.SetGCPercent(percent)
			presentPercent = percent
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		allocatedBefore := samples[0].Value.Uint64()
		metrics.Read(samples)
		percent = selectGCPercent(samples[0].Value.Uint64()-allocatedBefore, samples[1].Value.Uint64())
	}
}

// selectGCPercent takes the bytes that were allocated in heapCheckInterval. Each change stops all goroutines briefly, so
// the result is a multiple of 10.
func selectGCPercent(allocatedBytes, liveBytes uint64) int {
	percent := 100 * allocatedBytes * uint64(collectionInterval/heapCheckInterval) / max(liveBytes, 1)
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

// useHugePages backs the heap of a large fleet's voter with huge pages until ctx ends. Statuses and readings arrive for
// scattered sites, and each would otherwise miss the TLB. See journal/million-sites.md.
func (n *node) useHugePages(ctx context.Context) {
	if !n.Node.IsGateway() {
		hugepages.CollapseHeap(ctx)
	}
}
