package node

import (
	"context"
	"os"
	"runtime/debug"
	"time"
)

// From largeFleetSiteCount sites on, the heap may grow by largeFleetGCPercent between collections, and not by Go's
// 100%.
// In a smaller fleet the memory saved would not repay the CPU. See journal/center-memory.md.
const (
	largeFleetSiteCount = 50_000
	largeFleetGCPercent = 40
)

// heapCheckInterval is the period of limitHeapGrowth.
const heapCheckInterval = time.Second

// limitHeapGrowth applies largeFleetGCPercent once the fleet is large, unless the operator has set GOGC.
func limitHeapGrowth(ctx context.Context, countSites func() int) {
	for ticks := time.Tick(heapCheckInterval); os.Getenv("GOGC") == ""; {
		if countSites() >= largeFleetSiteCount {
			debug.SetGCPercent(largeFleetGCPercent)
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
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
