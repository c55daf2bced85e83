package node

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"zephra.example/zephra/internal/platform/hugepages"
)

// From largeFleetSiteCount sites on, the heap may grow by these percentages between collections, and not by Go's 100%.
// A gateway needs more, because each handshake leaves 60 kB of garbage. In a smaller fleet the memory saved would not
// repay the CPU. See journal/center-memory.md.
const (
	largeFleetSiteCount = 50_000
	voterGCPercent      = 20
	gatewayGCPercent    = 40
)

// heapCheckInterval is the period of limitHeapGrowth.
const heapCheckInterval = time.Second

// limitHeapGrowth applies its percentage once the fleet is large, unless the operator has set GOGC.
func (n *node) limitHeapGrowth(ctx context.Context) {
	percent := voterGCPercent
	if n.Node.IsGateway() {
		percent = gatewayGCPercent
	}
	for ticks := time.Tick(heapCheckInterval); os.Getenv("GOGC") == ""; {
		if n.countSites() >= largeFleetSiteCount {
			debug.SetGCPercent(percent)
			n.useHugePages(ctx)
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

// useHugePages backs the heap of a large fleet's voter with huge pages until ctx ends. Statuses and readings arrive for
// scattered sites, and each would otherwise miss the TLB. See journal/million-sites.md.
func (n *node) useHugePages(ctx context.Context) {
	if !n.Node.IsGateway() {
		hugepages.CollapseHeap(ctx)
	}
}
