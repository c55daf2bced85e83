package node

import (
	"context"
	"os"
	"runtime"
	"time"

	"zephra.example/zephra/internal/platform/parallel"
)

// spareProcessorCount is the number by which a large fleet's voter has more Go processors than cores. While passes over
// the fleet occupy every processor, the runtime polls the network only every 10 ms, and queues each woken goroutine behind
// them. The kernel runs a woken thread at once. See journal/where-the-time-goes.md.
const spareProcessorCount = 2

// addSpareProcessors returns once the fleet is large, or when ctx ends. It respects a GOMAXPROCS that the operator has
// set, and a CPU quota, which more threads would use up early in each period.
func (n *node) addSpareProcessors(ctx context.Context) {
	if n.Node.IsGateway() || os.Getenv("GOMAXPROCS") != "" || parallel.CountCores() < runtime.NumCPU() {
		return
	}
	for ticks := time.Tick(heapCheckInterval); n.countSites() < largeFleetSiteCount; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
	parallel.AddSpareProcessors(spareProcessorCount)
}
