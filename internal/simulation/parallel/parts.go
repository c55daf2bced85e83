// Package parallel spreads passes over a large fleet across cores. No result depends on the number of cores.
package parallel

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// partSize is the number of items in one unit of work. It is constant, because it fixes the order of floating-point
// sums.
const partSize = 1024

// MapParts calls compute on consecutive parts of items, concurrently, and returns the results in order.
func MapParts[Item, Result any](items []Item, compute func(part []Item) Result) []Result {
	if len(items) <= partSize {
		return []Result{compute(items)}
	}
	return MapItems(slices.Collect(slices.Chunk(items, partSize)), compute)
}

// MapItems calls compute on each of items, concurrently, and returns the results in order.
func MapItems[Item, Result any](items []Item, compute func(Item) Result) []Result {
	results := make([]Result, len(items))
	RunEach(len(items), func(index int) { results[index] = compute(items[index]) })
	return results
}

// RunEach calls run with each index below count, concurrently.
func RunEach(count int, run func(index int)) {
	var nextIndex atomic.Int64
	runRemaining := func() {
		for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
			run(index)
		}
	}
	var workers sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) - 1 {
		workers.Go(runRemaining)
	}
	runRemaining()
	workers.Wait()
}

// Sums caches a sum over Items for each key. It is safe for concurrent use.
type Sums[Item any, Key comparable, Sum any] struct {
	Items []Item
	// AddItem and AddSum add to sum, which starts as the zero value. AddItem is called concurrently.
	AddItem func(sum *Sum, item Item, key Key)
	AddSum  func(sum, other *Sum)

	cache sync.Map // Key to *Sum
}

// PrepareSums computes the sums of keys in one pass. It visits each item once for all keys, which is several times as
// fast as one pass for each key if the items exceed the processor's cache.
func (s *Sums[Item, Key, Sum]) PrepareSums(keys []Key) {
	var missing []Key
	isMissing := map[Key]bool{}
	for _, key := range keys {
		if _, isCached := s.cache.Load(key); !isCached && !isMissing[key] {
			isMissing[key], missing = true, append(missing, key)
		}
	}
	if len(missing) == 0 {
		return
	}
	parts := MapParts(s.Items, func(part []Item) []Sum { return s.sumPart(part, missing) })
	for index, key := range missing {
		sum := new(Sum)
		for _, sums := range parts {
			s.AddSum(sum, &sums[index])
		}
		s.cache.Store(key, sum)
	}
}

func (s *Sums[Item, Key, Sum]) sumPart(part []Item, keys []Key) []Sum {
	sums := make([]Sum, len(keys))
	for _, item := range part {
		for index, key := range keys {
			s.AddItem(&sums[index], item, key)
		}
	}
	return sums
}

// GetSum returns the sum for key, which it computes unless it is cached.
func (s *Sums[Item, Key, Sum]) GetSum(key Key) Sum {
	value, isCached := s.cache.Load(key)
	if !isCached {
		s.PrepareSums([]Key{key})
		value, _ = s.cache.Load(key)
	}
	sum, _ := value.(*Sum)
	return *sum
}
