package verify

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/parallel"
	"zephra.example/zephra/internal/simulation/tracking"
)

// endOfTime is later than every record, and leaves room to add a duration.
const endOfTime = tracking.Never

// interval is a closed time interval.
type interval struct{ start, end units.Instant }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

func (i interval) contains(other interval) bool { return i.start <= other.start && other.end <= i.end }

func (i interval) extendBack(duration time.Duration) interval {
	return interval{i.start.Add(-duration), i.end}
}

// intervalSet is a union of intervals. Its queries require the result of mergeIntervals.
type intervalSet []interval

// mergeIntervals returns the sorted, disjoint form of set, which it overwrites.
func mergeIntervals(set intervalSet) intervalSet {
	slices.SortFunc(set, func(x, y interval) int { return cmp.Compare(x.start, y.start) })
	merged := set[:0]
	for _, next := range set {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// extendIntervals returns a copy of set in which each interval ends later by extension.
func extendIntervals(set intervalSet, extension time.Duration) intervalSet {
	extended := make(intervalSet, len(set))
	for index, element := range set {
		extended[index] = interval{element.start, element.end.Add(extension)}
	}
	return mergeIntervals(extended)
}

// findOverlap returns the first element that overlaps target.
func (s intervalSet) findOverlap(target interval) (interval, bool) {
	index := sort.Search(len(s), func(index int) bool { return s[index].end >= target.start })
	if index == len(s) {
		return interval{}, false
	}
	return s[index], s[index].overlaps(target)
}

func (s intervalSet) overlaps(target interval) bool {
	_, exists := s.findOverlap(target)
	return exists
}

func (s intervalSet) contains(target interval) bool {
	element, exists := s.findOverlap(target)
	return exists && element.contains(target)
}

// step is one point of a step function, or a change to one.
type step struct {
	time  units.Instant
	value float64
}

// accumulateSteps converts changes, in place, to their running sum with one step for each instant.
func accumulateSteps(changes []step) []step {
	parallel.SortByTime(changes, func(change step) units.Instant { return change.time })
	sums, sum := changes[:0], 0.0
	for index, change := range changes {
		sum += change.value
		if index+1 == len(changes) || changes[index+1].time != change.time {
			sums = append(sums, step{change.time, sum})
		}
	}
	return sums
}

// appendPulses appends changes that add height during each interval of set.
func appendPulses(changes []step, set intervalSet, height float64) []step {
	for _, element := range set {
		changes = append(changes, step{element.start, height}, step{element.end, -height})
	}
	return changes
}

// findExcess returns the times at which the running sum of changes, which it overwrites, is above limit.
func findExcess(changes []step, limit float64) (excess intervalSet) {
	sums := accumulateSteps(changes)
	for index := 1; index < len(sums); index++ {
		if sums[index-1].value > limit {
			excess = append(excess, interval{sums[index-1].time, sums[index].time})
		}
	}
	return mergeIntervals(excess)
}
