package netpoll

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// itemsPerWorker makes a worker's share about a millisecond of socket calls, which repays waking a thread.
	itemsPerWorker = 96
	// defaultChunkSize is small, so that a descheduled worker delays few items.
	defaultChunkSize = 8
)

// ForEach calls process for every item, on as many processors as the batch can use, and waits for all calls.
func ForEach[T any](items []T, process func(T)) {
	ForEachChunk(items, defaultChunkSize, func(chunk []T) {
		for _, item := range chunk {
			process(item)
		}
	})
}

// ForEachChunk is ForEach for up to chunkSize consecutive items at a time.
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
