package node

import (
	"os"
	"runtime/debug"
	"sync"
)

// From largeFleetSiteCount sites on, the heap may grow by largeFleetGCPercent between collections, and not by Go's 100%.
// In a smaller fleet the memory saved would not repay the CPU. See journal/center-memory.md.
const (
	largeFleetSiteCount = 50_000
	largeFleetGCPercent = 40
)

// limitHeapGrowth applies largeFleetGCPercent, unless the operator has set GOGC.
var limitHeapGrowth = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(largeFleetGCPercent)
	}
})
