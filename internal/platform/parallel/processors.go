package parallel

import (
	"cmp"
	"runtime"
	"sync/atomic"
)

// coreCount is 0 until AddSpareProcessors.
var coreCount atomic.Int64

// CountCores returns the number of goroutines that can compute at once.
func CountCores() int { return cmp.Or(int(coreCount.Load()), runtime.GOMAXPROCS(0)) }

// AddSpareProcessors raises GOMAXPROCS to spareCount above CountCores, which keeps its value.
func AddSpareProcessors(spareCount int) {
	coreCount.Store(int64(CountCores()))
	runtime.GOMAXPROCS(CountCores() + spareCount)
}
