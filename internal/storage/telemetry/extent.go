package telemetry

import (
	"math"
	"slices"
)

// ReadingExtent describes which of a site's readings are saved. Retention does not change it.
type ReadingExtent struct {
	// TimeRange covers the TotalIntervals from the first to the last valid reading. Without one it is inverted.
	TimeRange
	// HasStart is set if the saved readings begin with the first of a boot, so that the site has no earlier one.
	HasStart bool
	// NewestUnixMilli is the time of the newest live reading, or 0.
	NewestUnixMilli int64
	// Backlogs covers the intervals of each range of readings that is missing before a saved one of the same boot.
	Backlogs []TimeRange
}

func (s *SiteState) getExtent() ReadingExtent {
	extent := ReadingExtent{TimeRange: TimeRange{math.MaxInt64, math.MinInt64}, Backlogs: s.runs.listBacklogs()}
	extent.NewestUnixMilli = s.Newest.CorrectedUnixMilli
	for index := range s.runs {
		r, start := &s.runs[index], int64(math.MaxInt64)
		if r.head.isValid {
			start = getIntervalRange(min(r.head.interval, r.tail.interval)).FromUnixMilli
			end := getIntervalRange(max(r.head.interval, r.tail.interval)).ToUnixMilli
			extent.ToUnixMilli = max(extent.ToUnixMilli, end)
		}
		if start <= extent.FromUnixMilli {
			extent.HasStart = r.first == 1 || start == extent.FromUnixMilli && extent.HasStart
			extent.FromUnixMilli = start
		}
	}
	if len(s.countedUntil) > 0 { // The first readings are in an evicted run.
		extent.FromUnixMilli, extent.HasStart = 0, false
	}
	return extent
}

// listBacklogs returns, for each run that lacks the start of its boot, the intervals since the end of the previous run.
func (l runList) listBacklogs() (backlogs []TimeRange) {
	lacksStart := func(r run) bool { return r.head.isValid && r.first != 1 }
	if !slices.ContainsFunc(l, lacksStart) {
		return nil
	}
	var ends []int64
	for _, r := range l {
		if r.tail.isValid {
			ends = append(ends, r.tail.interval)
		}
	}
	slices.Sort(ends)
	for _, r := range l {
		if !lacksStart(r) {
			continue
		}
		earlierCount, _ := slices.BinarySearch(ends, r.head.interval+1)
		if r.tail.interval == r.head.interval { // The last of those ends is the run's own.
			earlierCount--
		}
		backlog := TimeRange{0, getIntervalRange(r.head.interval).ToUnixMilli}
		if earlierCount > 0 {
			backlog.FromUnixMilli = getIntervalRange(ends[earlierCount-1]).FromUnixMilli
		}
		backlogs = append(backlogs, backlog)
	}
	return backlogs
}
