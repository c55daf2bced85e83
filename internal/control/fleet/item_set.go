package fleet

import "slices"

// itemSet holds the items of a Write. Removing a range visits only the items that it removes.
type itemSet struct {
	// items ascend. next is a disjoint-set forest over their indexes and one past the end: the root of an index is
	// the first index from there on that is not removed.
	items []uint32
	next  []int
}

func newItemSet(write Write) *itemSet {
	set := &itemSet{next: []int{0}}
	for _, items := range write.Items {
		for item := items.First; item < items.End; item++ {
			set.items, set.next = append(set.items, item), append(set.next, len(set.next))
		}
	}
	return set
}

func (s *itemSet) findRoot(index int) int {
	for s.next[index] != index {
		s.next[index] = s.next[s.next[index]]
		index = s.next[index]
	}
	return index
}

func (s *itemSet) containsItem(item uint32) bool {
	index, exists := slices.BinarySearch(s.items, item)
	return exists && s.next[index] == index
}

// removeRanges returns the number of items that it has removed. A nil set is empty.
func (s *itemSet) removeRanges(ranges []ItemRange) (removedCount int) {
	if s == nil {
		return 0
	}
	for _, removed := range ranges {
		index, _ := slices.BinarySearch(s.items, removed.First)
		for index = s.findRoot(index); index < len(s.items) && s.items[index] < removed.End; index = s.findRoot(index) {
			s.next[index] = index + 1
			removedCount++
		}
	}
	return removedCount
}
