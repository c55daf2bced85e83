package telemetry

import "math"

// ReadingExtent describes which of a site's readings are saved. Retention does not change it.
type ReadingExtent struct {
	// TimeRange covers the TotalIntervals from the first to the last valid reading. Without one it is inverted.
	TimeRange
	// HasStart is set if the saved readings begin with the first of a boot, so that the site has no earlier one.
	HasStart bool
	// NewestUnixMilli is the time of the newest live reading, or 0.
	NewestUnixMilli int64
	// Backlog covers the intervals of the readings that are missing just before the newest ones. It may be empty.
	Backlog TimeRange
}

func (s *SiteState) getExtent() ReadingExtent {
	extent := ReadingExtent{TimeRange: TimeRange{math.MaxInt64, math.MinInt64}}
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
		if r.head.isValid && r.first != 1 && r.contains(s.Newest.BootID, s.Newest.Sequence) {
			extent.Backlog = s.runs.findPrecedingGap(r)
		}
	}
	if len(s.countedUntil) > 0 { // The first readings are in an evicted run.
		extent.FromUnixMilli, extent.HasStart = 0, false
	}
	return extent
}

// findPrecedingGap returns the intervals from the end of the previous run to the start of later.
func (l runList) findPrecedingGap(later *run) TimeRange {
	gap := TimeRange{0, getIntervalRange(later.head.interval).ToUnixMilli}
	for index := range l {
		if r := &l[index]; r != later && r.tail.isValid && r.tail.interval <= later.head.interval {
			gap.FromUnixMilli = max(gap.FromUnixMilli, getIntervalRange(r.tail.interval).FromUnixMilli)
		}
	}
	return gap
}
