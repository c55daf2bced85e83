package parallel

import (
	"cmp"
	"slices"
	"sync"

	"zephra.example/zephra/internal/protocol/units"
)

// maxSerialSortCount is the length above which SortByTime divides its work.
const maxSerialSortCount = 1 << 16

// SortByTime is an unstable sort on all cores.
func SortByTime[Item any](items []Item, getTime func(Item) units.Instant) {
	if len(items) <= maxSerialSortCount {
		slices.SortFunc(items, func(x, y Item) int { return cmp.Compare(getTime(x), getTime(y)) })
		return
	}
	var candidates [63]units.Instant
	for index := range candidates {
		candidates[index] = getTime(items[index*(len(items)/len(candidates))])
	}
	slices.Sort(candidates[:])
	// items[:low] precede the pivot, and items[high:] follow it.
	pivot, low, high := candidates[len(candidates)/2], 0, len(items)
	for index := 0; index < high; {
		switch t := getTime(items[index]); {
		case t < pivot:
			items[index], items[low] = items[low], items[index]
			index, low = index+1, low+1
		case t > pivot:
			high--
			items[index], items[high] = items[high], items[index]
		default:
			index++
		}
	}
	var group sync.WaitGroup
	group.Go(func() { SortByTime(items[:low], getTime) })
	SortByTime(items[high:], getTime)
	group.Wait()
}
