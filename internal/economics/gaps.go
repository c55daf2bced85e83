package economics

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	intervalMilli      = int64(telemetry.TotalInterval / time.Millisecond)
	maxDividedGapMilli = int64(telemetry.MaxDividedGap / time.Millisecond)
	// searchGrowthFactor is the ratio of the lengths of two successive reads of findNeighbor.
	searchGrowthFactor = 32
)

// usageGap is the time without readings between two successive intervals that have some. after.Gap is its energy.
type usageGap struct{ before, after telemetry.IntervalUsage }

// getEnd returns the end of the interval g.after, in Unix milliseconds.
func (g usageGap) getEnd() int64 { return g.after.StartUnixMilli + intervalMilli }

func countMissingReadings(usage telemetry.IntervalUsage) int64 {
	return max(readingsPerInterval-usage.Load.Count, 0)
}

// countEarlierReadings returns the number of readings that are missing before the interval g.after.
func (g usageGap) countEarlierReadings() int64 {
	emptyCount := (g.after.StartUnixMilli-g.before.StartUnixMilli)/intervalMilli - 1
	return countMissingReadings(g.before) + emptyCount*readingsPerInterval
}

// spreadEnergy adds the gap's energy to the intervals of batteryKW, which begin at start, in proportion to their missing
// readings. Billed in one interval, it would set a false demand peak. Readings after now are not missing.
func (g usageGap) spreadEnergy(batteryKW []float64, start, now time.Time) {
	futureCount := max(g.getEnd()-now.UnixMilli(), 0) * readingsPerInterval / intervalMilli
	lastCount := max(countMissingReadings(g.after)-futureCount, 0)
	kwPerReading := convertToKW(g.after.Gap.GetNet()) / float64(g.countEarlierReadings()+lastCount)
	firstSlot, lastSlot := findSlot(start, g.before), findSlot(start, g.after)
	for slot := max(firstSlot, 0); slot <= min(lastSlot, len(batteryKW)-1); slot++ {
		missingCount := readingsPerInterval
		switch slot {
		case firstSlot:
			missingCount = countMissingReadings(g.before)
		case lastSlot:
			missingCount = lastCount
		}
		batteryKW[slot] += kwPerReading * float64(missingCount)
	}
}

// listGaps returns, in ascending order, the gaps with energy that reach into month and begin before their last interval.
// intervals are those of the month, and must not be empty. No usage from dependsUntil on can change the gaps.
// next is the interval after a gap at the end of the month, or nil.
func listGaps(
	site units.SiteIndex, intervals []telemetry.IntervalUsage, month telemetry.TimeRange, now time.Time,
	readUsage telemetry.UsageReader,
) (gaps []usageGap, next *telemetry.IntervalUsage, dependsUntil int64, _ error) {
	addGap := func(before, after *telemetry.IntervalUsage) {
		if before != nil && after != nil && after.Gap.GetNet() != 0 {
			if gap := (usageGap{*before, *after}); gap.countEarlierReadings() > 0 {
				gaps = append(gaps, gap)
			}
		}
	}
	first, last := &intervals[0], &intervals[len(intervals)-1]
	if first.Gap.GetNet() != 0 {
		limit := month.FromUnixMilli - telemetry.DefaultTotalRetention.Milliseconds()
		before, err := findNeighbor(site, month.FromUnixMilli, limit, readUsage)
		if err != nil {
			return nil, nil, 0, err
		}
		if before != nil && first.StartUnixMilli-before.StartUnixMilli > maxDividedGapMilli {
			before.StartUnixMilli, before.Load.Count = month.FromUnixMilli-intervalMilli, readingsPerInterval
		}
		addGap(before, first)
	}
	for index := 1; index < len(intervals); index++ {
		addGap(&intervals[index-1], &intervals[index])
	}
	limit := last.StartUnixMilli + maxDividedGapMilli + 1
	endsInGap := last.StartUnixMilli+intervalMilli < month.ToUnixMilli || countMissingReadings(*last) > 0
	if !endsInGap || limit <= month.ToUnixMilli {
		return gaps, nil, month.ToUnixMilli, nil
	}
	after, err := findNeighbor(site, month.ToUnixMilli, min(limit, max(now.UnixMilli(), month.ToUnixMilli)), readUsage)
	if after != nil {
		limit = after.StartUnixMilli + intervalMilli
	}
	addGap(last, after)
	return gaps, after, limit, err
}

// findNeighbor returns the interval with readings that is nearest to from, on the side of limit and within it, or nil.
func findNeighbor(site units.SiteIndex, from, limit int64, readUsage telemetry.UsageReader,
) (*telemetry.IntervalUsage, error) {
	for length := intervalMilli; from != limit; length *= searchGrowthFactor {
		to := min(max(limit, from-length), from+length)
		found, err := readUsage(
			site,
			telemetry.TimeRange{FromUnixMilli: min(from, to), ToUnixMilli: max(from, to)},
			nil,
		)
		switch {
		case err != nil:
			return nil, err
		case len(found) == 0:
			from = to
		case limit < from:
			return &found[len(found)-1], nil
		default:
			return &found[0], nil
		}
	}
	return nil, nil
}
