package netpoll

import "zephra.example/zephra/internal/platform/parallel"

const (
	// itemsPerWorker makes a worker's share about a millisecond of socket calls, which repays waking a thread.
	itemsPerWorker = 96
)

// ForEachChunk calls process for up to chunkSize consecutive items at a time, on as many processors as the batch can
// use, and waits for all calls.
func ForEachChunk[T any](items []T, chunkSize int, process func([]T)) {
	parallel.RunParts(len(items), chunkSize, len(items)/itemsPerWorker, func(first, end int) {
		process(items[first:end])
	})
}
