// Package parallel spreads passes over a large fleet across cores. No result depends on the number of cores.
package parallel

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// partSize is the number of items in one unit of work. It is constant, because it fixes the order of floating-point
// sums.
const partSize = 1024

// MapParts calls compute on consecutive parts of items, concurrently, and returns the results in order.
func MapParts[Item, Result any](items []Item, compute func(part []Item) Result) []Result {
	if len(items) <= partSize {
		return []Result{compute(items)}
	}
	parts := slices.Collect(slices.Chunk(items, partSize))
	results := make([]Result, len(parts))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, part := range parts {
		group.Go(func() error {
			results[index] = compute(part)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	return results
}

// Sums caches a sum over Items for each key. Its methods are not safe for concurrent use.
type Sums[Item any, Key comparable, Sum any] struct {
	Items []Item
	// AddItem and AddSum add to sum, which starts as the zero value. AddItem is called concurrently for different
	// items.
	AddItem func(sum *Sum, item Item, key Key)
	AddSum  func(sum, other *Sum)

	cache map[Key]*Sum
}

// PrepareSums computes the sums of keys in one pass. It visits each item once for all keys, which is several times as
// fast as one pass for each key if the items exceed the processor's cache.
func (s *Sums[Item, Key, Sum]) PrepareSums(keys []Key) {
	if s.cache == nil {
		s.cache = map[Key]*Sum{}
	}
	var missing []Key
	for _, key := range keys {
		if s.cache[key] == nil {
			s.cache[key], missing = new(Sum), append(missing, key)
		}
	}
	if len(missing) == 0 {
		return
	}
	for _, sums := range MapParts(s.Items, func(part []Item) []Sum { return s.sumPart(part, missing) }) {
		for index, key := range missing {
			s.AddSum(s.cache[key], &sums[index])
		}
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
	s.PrepareSums([]Key{key})
	return *s.cache[key]
}
