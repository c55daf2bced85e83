package node

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"zephra.example/zephra/internal/center/controlplane"
)

// From largeFleetSiteCount sites on, the heap may grow by largeFleetGCPercent between collections, and not by Go's 100%.
// In a smaller fleet the memory saved would not repay the CPU. See journal/center-memory.md.
const (
	largeFleetSiteCount = 50_000
	largeFleetGCPercent = 40
)

// heapCheckInterval is the period of limitHeapGrowth.
const heapCheckInterval = time.Second

// limitHeapGrowth applies largeFleetGCPercent once the fleet is large, unless the operator has set GOGC.
func limitHeapGrowth(ctx context.Context, replica *controlplane.Node) {
	for ticks := time.Tick(heapCheckInterval); os.Getenv("GOGC") == ""; {
		replica.RLock()
		siteCount := len(replica.State.Sites)
		replica.RUnlock()
		if siteCount >= largeFleetSiteCount {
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
