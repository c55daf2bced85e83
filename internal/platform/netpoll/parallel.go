package netpoll

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// itemsPerWorker makes a worker's share about a millisecond of socket calls, which repays waking a thread.
	itemsPerWorker = 96
)

// ForEachChunk calls process for up to chunkSize consecutive items at a time, on as many processors as the batch can
// use, and waits for all calls.
func ForEachChunk[T any](items []T, chunkSize int, process func([]T)) {
	var next atomic.Int64
	takeChunkEnd := func() int { return int(next.Add(int64(chunkSize))) }
	processChunks := func() {
		for end := takeChunkEnd(); end-chunkSize < len(items); end = takeChunkEnd() {
			process(items[end-chunkSize : min(end, len(items))])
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
