package settlement

import (
	"context"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/recordstore"
	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/fleet"
)

const (
	// recordedAge is the age up to which intervals are metered and stored.
	recordedAge = 93 * 24 * time.Hour
	// maxLiveIntervalCount bounds the intervals that one report meters because their stored lines are outdated.
	maxLiveIntervalCount = 3
)

// Meters is the part of telemetry.Service that settlement reads.
type Meters interface {
	OpenMeterReader(ctx context.Context) (telemetry.MeterReader, error)
	ListFleetUsage(ctx context.Context, period telemetry.TimeRange) ([]telemetry.IntervalUsage, error)
}

// Records stores lines and month records.
type Records interface {
	recordstore.Reader
	recordstore.Writer
}

// Service settles trades on one voter. Its methods are safe for concurrent use, except where noted.
type Service struct {
	meters  Meters
	records Records
	// recorded holds the fingerprint of each interval as of the last time that RecordIntervals examined it.
	recorded          fingerprints
	newestMonthRecord atomic.Pointer[MonthRecord]
}

// NewService returns a Service that has examined no interval.
func NewService(meters Meters, records Records) *Service {
	return &Service{meters: meters, records: records, recorded: fingerprints{}}
}

// fingerprints holds, by the start of an interval, a value that changes when readings in or next to it arrive.
type fingerprints map[fleet.UnixMilli]uint64

// readFingerprints covers an aligned period. It ignores the running interval, whose readings change constantly.
func (s *Service) readFingerprints(ctx context.Context, period Period, horizon fleet.UnixMilli) (fingerprints, error) {
	from, to := period.Start-intervalLength, min(period.End+intervalLength, truncateTime(horizon, intervalLength))
	timeRange := telemetry.TimeRange{FromUnixMilli: int64(min(from, to)), ToUnixMilli: int64(to)}
	intervals, err := s.meters.ListFleetUsage(ctx, timeRange)
	result := fingerprints{}
	for _, usage := range intervals {
		hash := fnv.New64a()
		hash.Write(fmt.Append(nil, usage.StartUnixMilli, usage.Load.Count, usage.Charged, usage.Discharged))
		for _, offset := range []fleet.UnixMilli{-intervalLength, 0, intervalLength} {
			result[fleet.UnixMilli(usage.StartUnixMilli)+offset] += hash.Sum64()
		}
	}
	return result, err
}

// isOutdated reports whether metering the lines of one interval could change them.
func isOutdated(lines []Line, fingerprint uint64) bool {
	return slices.ContainsFunc(lines, func(line Line) bool {
		return line.Version == 0 || line.MissingSiteCount > 0 && line.Fingerprint != fingerprint
	})
}

// updateLines meters the lines of one interval. It keeps stored results if fewer readings are present than when they
// were metered, as after the end of retention.
func (s *Service) updateLines(ctx context.Context, inputs *Inputs, lines []Line, fingerprint uint64) ([]Line, error) {
	updated, err := s.meterLines(ctx, inputs, lines)
	if err != nil {
		return nil, err
	}
	isStored, addedMissingCount := true, 0
	for index := range lines {
		isStored = isStored && lines[index].Version != 0
		addedMissingCount += updated[index].MissingSiteCount - lines[index].MissingSiteCount
	}
	if isStored && addedMissingCount > 0 {
		updated = lines
	}
	for index := range updated {
		updated[index].Version, updated[index].Fingerprint = formatVersion, fingerprint
	}
	return updated, nil
}

// RecordIntervals meters and stores the intervals that have ended by horizon and are new or have received a backlog,
// newest first. It calls copyInputs only if there is one. Only the leader calls it, from one goroutine.
func (s *Service) RecordIntervals(
	ctx context.Context, horizon fleet.UnixMilli, copyInputs func(context.Context) (*Inputs, error),
) error {
	end := truncateTime(horizon, intervalLength)
	period := Period{end.Add(-recordedAge), end}
	current, err := s.readFingerprints(ctx, period, horizon)
	if err != nil {
		return err
	}
	maps.DeleteFunc(s.recorded, func(start fleet.UnixMilli, _ uint64) bool { return start < period.Start })
	var inputs *Inputs
	var hasTrade map[fleet.UnixMilli]bool
	for start := end - intervalLength; start >= period.Start; start -= intervalLength {
		if previous, isExamined := s.recorded[start]; isExamined && previous == current[start] {
			continue
		}
		if inputs == nil {
			inputs, err = copyInputs(ctx)
			if err != nil {
				return err
			}
			hasTrade = findTradedIntervals(inputs.Trades, period)
		}
		if hasTrade[start] || current[start] != 0 {
			if err := s.recordOutdated(ctx, inputs, Period{start, start + intervalLength}, current); err != nil {
				return err
			}
		}
		s.recorded[start] = current[start]
	}
	return nil
}

// findTradedIntervals returns the start of each interval of period that the extent of a trade overlaps.
func findTradedIntervals(trades []Trade, period Period) map[fleet.UnixMilli]bool {
	intervals := map[fleet.UnixMilli]bool{}
	for index := range trades {
		extent := trades[index].getExtent().intersect(period).Align()
		for start := extent.Start; start < extent.End; start += intervalLength {
			intervals[start] = true
		}
	}
	return intervals
}

// RecordPeriod meters and stores every outdated interval of an aligned period that has ended.
func (s *Service) RecordPeriod(ctx context.Context, inputs *Inputs, period Period) error {
	current, err := s.readFingerprints(ctx, period, inputs.Horizon)
	if err != nil {
		return err
	}
	return s.recordOutdated(ctx, inputs, period, current)
}

func (s *Service) recordOutdated(ctx context.Context, inputs *Inputs, period Period, current fingerprints) error {
	intervals, err := s.loadLines(ctx, inputs, period)
	if err != nil {
		return err
	}
	for start, lines := range intervals {
		if !isOutdated(lines, current[start]) {
			continue
		}
		lines, err = s.updateLines(ctx, inputs, lines, current[start])
		if err == nil {
			err = s.saveLines(ctx, lines)
		}
		if err != nil {
			return fmt.Errorf("settle the interval at %s: %w", start.FormatRFC3339(), err)
		}
	}
	return nil
}

// ListLines returns the priced lines of an aligned period in the order of their intervals. Those of a closed month
// come from its month record.
func (s *Service) ListLines(ctx context.Context, inputs *Inputs, period Period) (all []Line, _ error) {
	for !period.isEmpty() {
		month := period.Start.Time()
		part, listLines := period.intersect(GetMonthPeriod(month)), s.listOpenLines
		if inputs.ClosedMonths.Find(month.Format(MonthLayout)) != nil {
			listLines = s.listClosedLines
		}
		lines, err := listLines(ctx, inputs, part)
		if err != nil {
			return nil, err
		}
		all, period.Start = append(all, lines...), part.End
	}
	return all, nil
}

// listOpenLines meters the newest outdated intervals itself. The others stay incomplete until the leader records them.
func (s *Service) listOpenLines(ctx context.Context, inputs *Inputs, period Period) ([]Line, error) {
	current, err := s.readFingerprints(ctx, period, inputs.Horizon)
	if err != nil {
		return nil, err
	}
	intervals, err := s.loadLines(ctx, inputs, period)
	if err != nil {
		return nil, err
	}
	var all []Line
	liveCount := 0
	for _, start := range slices.Backward(slices.Sorted(maps.Keys(intervals))) {
		lines := intervals[start]
		if liveCount < maxLiveIntervalCount && isOutdated(lines, current[start]) {
			liveCount++
			lines, err = s.updateLines(ctx, inputs, lines, current[start])
			if err != nil {
				return nil, err
			}
		}
		for _, line := range lines {
			line.Amounts = computeAmounts(&line, &inputs.Economics)
			all = append(all, line)
		}
	}
	slices.Reverse(all)
	return all, nil
}
