// Package parallel divides a pass over many items among the processors. The parts depend only on the number of items,
// so a pass whose parts write separate memory has the same result on any machine.
package parallel

import (
	"sync"
	"sync/atomic"
)

// CountParts returns the number of parts of up to partSize items.
func CountParts(itemCount, partSize int) int { return (itemCount + partSize - 1) / partSize }

// CountHalfOfProcessors returns the workers for a pass that must leave room for more urgent work.
func CountHalfOfProcessors() int { return max(CountCores()/2, 1) }

// RunParts calls process for the items from first up to end of each part, on up to workerCount goroutines including the
// caller's, and waits for all calls.
func RunParts(itemCount, partSize, workerCount int, process func(first, end int)) {
	workerCount = min(workerCount, CountParts(itemCount, partSize))
	if workerCount <= 1 {
		for first := 0; first < itemCount; first += partSize {
			process(first, min(first+partSize, itemCount))
		}
		return
	}
	var next atomic.Int64
	takeFirst := func() int { return int(next.Add(int64(partSize))) - partSize }
	processParts := func() {
		for first := takeFirst(); first < itemCount; first = takeFirst() {
			process(first, min(first+partSize, itemCount))
		}
	}
	var workers sync.WaitGroup
	for range min(workerCount, CountCores()) - 1 {
		workers.Go(processParts)
	}
	processParts()
	workers.Wait()
}
