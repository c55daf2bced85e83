package netpoll

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// itemsPerWorker makes a worker's share about a millisecond of socket calls, which repays waking a thread.
	itemsPerWorker = 96
	// chunkSize is small, so that a descheduled worker delays few items.
	chunkSize = 8
)

// ForEach calls process for every item, on as many processors as the batch can use, and waits for all calls.
func ForEach[T any](items []T, process func(T)) {
	var next atomic.Int64
	processChunks := func() {
		for end := int(next.Add(chunkSize)); end-chunkSize < len(items); end = int(next.Add(chunkSize)) {
			for _, item := range items[end-chunkSize : min(end, len(items))] {
				process(item)
			}
		}
	}
	var workers sync.WaitGroup
	if len(items) >= 2*itemsPerWorker {
		for range min(len(items)/itemsPerWorker, runtime.GOMAXPROCS(0)) - 1 {
			workers.Go(processChunks)
		}
	}
	processChunks()
	workers.Wait()
}
