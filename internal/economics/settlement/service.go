package settlement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	// recordedAge is the age up to which intervals are metered and stored.
	recordedAge = 93 * 24 * time.Hour
	// polledAge is the age up to which RecordIntervals polls awaited readings. It exceeds what a site's spool holds.
	polledAge = 8 * 24 * time.Hour
	// maxLiveIntervalCount bounds the intervals that one report meters because their stored lines are outdated.
	maxLiveIntervalCount = 3
	// reportReserve is the time before a report's deadline at which it stops metering them.
	reportReserve = 3 * time.Second
	// maxPassDuration is the time after which RecordIntervals starts no further interval, so that a long backlog does not
	// delay new ones.
	maxPassDuration = 4 * time.Minute
	// storeTimeout bounds each wait for the telemetry log. Metering has no timeout: a retry would take as long again.
	storeTimeout = 4 * time.Minute
)

var errBacklog = fmt.Errorf("metering took over %s, so older intervals are left for the next pass", maxPassDuration)

// Meters is the part of telemetry.Service that settlement reads.
type Meters interface {
	OpenMeterReader(ctx context.Context) (telemetry.MeterReader, error)
	OpenRangeReader(ctx context.Context) (telemetry.RangeReader, error)
	ListFleetUsage(ctx context.Context, period telemetry.TimeRange) ([]telemetry.IntervalUsage, error)
	ListReadings(ctx context.Context, query telemetry.ReadingQuery) (telemetry.ReadingPage, error)
	ListCopiedSites(lostSites []units.SiteIndex) []units.SiteIndex
}

// Records stores lines and month records.
type Records interface {
	recordstore.Reader
	recordstore.Writer
}

// Service settles trades on one voter. Its methods are safe for concurrent use, except where noted.
type Service struct {
	// IsOverloaded, unless nil, reports whether metering must yield to orders and renewals. Set it before any call.
	IsOverloaded func() bool

	meters  Meters
	records Records
	// recorded describes each interval, by its start, as of the last time that RecordIntervals stored it.
	recorded map[fleet.UnixMilli]recordedInterval
	// stepCount is the value of ObserveStepCount for which recorded is valid.
	stepCount         int
	exactSums         exactSumCache
	newestMonthRecord atomic.Pointer[MonthRecord]
	// timeZones caches MonthRecord.TimeZones by digest.
	timeZones sync.Map
	// maxLineCount is the constant of that name, except in tests.
	maxLineCount int

	closingMutex sync.Mutex
	closing      *monthClosing
}

type recordedInterval struct {
	fingerprint uint64
	awaited     []AwaitedReadings
}

// NewService returns a Service that has examined no interval.
func NewService(meters Meters, records Records) *Service {
	return &Service{
		meters: meters, records: records,
		recorded: map[fleet.UnixMilli]recordedInterval{}, maxLineCount: maxLineCount,
	}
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

// listAwaited returns the awaited readings of lines, once for each site.
func listAwaited(lines []Line) (list []AwaitedReadings) {
	for index := range lines {
		awaited := lines[index].Awaited
		if awaited != nil &&
			!slices.ContainsFunc(list, func(other AwaitedReadings) bool { return other.Site == awaited.Site }) {
			list = append(list, *awaited)
		}
	}
	return list
}

// changeDetector finds the intervals whose metering could change.
type changeDetector struct {
	fingerprints fingerprints
	readers      meterReaders
	// reclassifyFrom is the time from which the incomplete lines of earlier releases are outdated.
	reclassifyFrom fleet.UnixMilli
}

func (s *Service) newChangeDetector(ctx context.Context, period Period, horizon fleet.UnixMilli,
) (detector changeDetector, err error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	detector.reclassifyFrom = horizon.Add(-polledAge)
	detector.fingerprints, err = s.readFingerprints(ctx, period, horizon)
	if err == nil {
		detector.readers, err = s.openReaders(ctx)
	}
	return detector, err
}

// hasArrived reports whether any of list is no longer awaited. A site that took no reading for a long time ends its gap
// without changing a fingerprint. A failed read counts too, so that the metering reports its error.
func (d changeDetector) hasArrived(inputs *Inputs, list []AwaitedReadings) bool {
	return slices.ContainsFunc(list, func(awaited AwaitedReadings) bool {
		if awaited.Site >= len(inputs.Sites) {
			return false
		}
		site := placement{
			Site: inputs.getSite(awaited.Site, awaited.Align()), Period: awaited.Period, siteIndex: awaited.Site,
		}
		meter, err := d.readers.readSite(&site, newMeterRequest([]Period{awaited.Period}), inputs)
		return err != nil || meter.measurements[0].quality != qualityAwaited
	})
}

// isOutdated reports whether metering the lines of the interval at start could change them.
func (d changeDetector) isOutdated(inputs *Inputs, start fleet.UnixMilli, lines []Line) bool {
	return slices.ContainsFunc(lines, func(line Line) bool {
		// In repeated time, the readings of one pass hide that a site has yet to send those of another.
		mayLackPass := line.Pass > 0 && start < inputs.RepeatedUntil
		// A site that a recovery has lost sends its readings once it is added again.
		mayLackSite := line.getExtent().overlapsAny(inputs.lostPeriods)
		isInexact := line.MissingSiteCount > 0 || line.Uncertainty > 0 || line.HasGap || mayLackPass || mayLackSite
		isUnclassified := line.MissingSiteCount > 0 && line.Awaited == nil && !line.IsFinal
		return line.Version == 0 || line.IsProvisional || isInexact && line.Fingerprint != d.fingerprints[start] ||
			isUnclassified && start >= d.reclassifyFrom
	}) || d.hasArrived(inputs, listAwaited(lines))
}

// updateLines meters the lines of one interval, and returns their finalSums if they are incomplete. If readings have
// expired since the lines were stored, it adds the late sites to the stored finalSums, or keeps the stored results.
func (s *Service) updateLines(ctx context.Context, inputs *Inputs, lines []Line, fingerprint uint64,
) (updated []Line, sums *finalSums, _ error) {
	meter, err := s.meterLines(ctx, inputs, lines, nil)
	if err == nil && meter.isExpired && !slices.ContainsFunc(lines, func(line Line) bool { return line.Version == 0 }) {
		meter, err = s.meterLateSites(ctx, inputs, lines)
	}
	if err != nil {
		return nil, nil, err
	}
	if meter == nil {
		updated = lines
		for index := range updated {
			updated[index].Awaited, updated[index].IsProvisional = nil, false
		}
	} else if updated = meter.lines; lacksSites(updated) {
		sums = meter.final
	}
	for index := range updated {
		line := &updated[index]
		line.Version, line.Fingerprint = formatVersion, fingerprint
		line.IsFinal = line.MissingSiteCount > 0 && line.Awaited == nil
	}
	return updated, sums, nil
}

func lacksSites(lines []Line) bool {
	return slices.ContainsFunc(lines, func(line Line) bool { return line.MissingSiteCount > 0 })
}

// meterLateSites is meterLines with the stored finalSums. It returns nil without them. Those of complete lines are
// outdated.
func (s *Service) meterLateSites(ctx context.Context, inputs *Inputs, lines []Line) (*intervalMeter, error) {
	if !lacksSites(lines) {
		return nil, nil
	}
	stored, err := s.loadFinalSums(ctx, lines[0].getIntervalStart())
	if err != nil || stored == nil {
		return nil, err
	}
	meter, err := s.meterLines(ctx, inputs, lines, stored)
	for index, line := range sortLines(lines) {
		if meter != nil && line.isComplete() && !line.IsProvisional { // It was metered with readings that have expired.
			meter.lines[index] = line
		}
	}
	return meter, err
}

// Progress is the result of RecordIntervals.
type Progress struct {
	// StoredUntil is the time before which every trade has its lines. It is zero if that is unknown.
	StoredUntil fleet.UnixMilli
	// Awaited covers the recent intervals that a site's backlog may yet complete. It is zero if there is none.
	Awaited Period
}

// ObserveStepCount takes fleet.Calendar.StepCount before each RecordIntervals, in the same goroutine. After a step,
// that examines every interval again, because a stored one may have got another pass.
func (s *Service) ObserveStepCount(stepCount int) {
	if stepCount != s.stepCount {
		s.stepCount = stepCount
		clear(s.recorded)
	}
}

// RecordIntervals meters and stores the intervals that have ended by horizon and are new or have received a backlog,
// newest first. An interval that fails does not stop the others, and the Progress is valid after any error.
// It finishes an interval that it has started however long that takes, unless ctx ends.
// It calls copyInputs at most once. Only the leader calls it, from one goroutine.
func (s *Service) RecordIntervals(
	ctx context.Context, horizon fleet.UnixMilli, copyInputs func(context.Context) (*Inputs, error),
) (Progress, error) {
	end, deadline := truncateTime(horizon, intervalLength), time.Now().Add(maxPassDuration)
	period := Period{end.Add(-recordedAge), end}
	detector, err := s.newChangeDetector(ctx, period, horizon)
	if err != nil {
		return Progress{}, err
	}
	maps.DeleteFunc(s.recorded, func(start fleet.UnixMilli, _ recordedInterval) bool {
		return start < period.Start || start >= period.End // Calendar time can step back.
	})
	var inputs *Inputs
	var hasTrade map[fleet.UnixMilli]bool
	var firstErr error
	progress := Progress{StoredUntil: end}
	returnedSites := map[int]bool{} // They are no longer awaited in a newer interval.
	hasReturned := func(awaited AwaitedReadings) bool { return returnedSites[awaited.Site] }
	for start := end - intervalLength; start >= period.Start; start -= intervalLength {
		isPolled := start >= end.Add(-polledAge)
		if !isPolled && slices.ContainsFunc(s.recorded[start].awaited, hasReturned) {
			delete(s.recorded, start)
		}
		previous, isRecorded := s.recorded[start]
		isUnchanged := isRecorded && previous.fingerprint == detector.fingerprints[start]
		if isUnchanged && (len(previous.awaited) == 0 || !isPolled) {
			continue
		}
		if inputs == nil {
			if inputs, err = copyInputs(ctx); err != nil {
				return Progress{}, err
			}
			if inputs.Horizon < end { // Calendar time has stepped back since horizon was read.
				return Progress{}, nil
			}
			hasTrade = findTradedIntervals(inputs.Trades, period)
		}
		if !isUnchanged || detector.hasArrived(inputs, previous.awaited) {
			if err := s.recordInterval(ctx, inputs, start, hasTrade[start], detector, deadline); err != nil {
				progress.StoredUntil, firstErr = start, cmp.Or(firstErr, err)
			}
			for _, awaited := range previous.awaited {
				if !slices.Contains(s.recorded[start].awaited, awaited) {
					returnedSites[awaited.Site] = true
				}
			}
		}
		if isPolled && len(s.recorded[start].awaited) > 0 {
			progress.Awaited = Period{start, cmp.Or(progress.Awaited.End, start+intervalLength)}
		}
	}
	return progress, firstErr
}

func (s *Service) recordInterval(
	ctx context.Context, inputs *Inputs, start fleet.UnixMilli, hasTrade bool, detector changeDetector,
	deadline time.Time,
) (err error) {
	recorded := recordedInterval{fingerprint: detector.fingerprints[start]}
	if hasTrade || recorded.fingerprint != 0 {
		if time.Now().After(deadline) {
			return errBacklog
		}
		var intervals intervalLines
		if intervals, err = s.recordOutdated(ctx, inputs, Period{start, start + intervalLength}, detector); err != nil {
			return err
		}
		recorded.awaited = listAwaited(intervals[start])
	}
	s.recorded[start] = recorded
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
	detector, err := s.newChangeDetector(ctx, period, inputs.Horizon)
	if err == nil {
		detector.reclassifyFrom = period.Start
		_, err = s.recordOutdated(ctx, inputs, period, detector)
	}
	return err
}

// recordOutdated returns the lines of period as they are stored afterwards.
func (s *Service) recordOutdated(ctx context.Context, inputs *Inputs, period Period, detector changeDetector,
) (intervalLines, error) {
	loadContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	intervals, err := s.loadLines(loadContext, inputs, period)
	if err != nil {
		return nil, err
	}
	for start, lines := range intervals {
		if !detector.isOutdated(inputs, start, lines) {
			continue
		}
		var sums *finalSums
		intervals[start], sums, err = s.updateLines(ctx, inputs, lines, detector.fingerprints[start])
		if err == nil && sums != nil {
			err = s.saveFinalSums(ctx, start, sums)
		}
		if err == nil {
			err = s.saveLines(ctx, inputs, intervals[start])
		}
		if err != nil {
			return nil, fmt.Errorf("settle the interval at %s: %w", start.FormatRFC3339(), err)
		}
	}
	return intervals, nil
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

// listOpenLines meters the newest outdated intervals itself, as far as the deadline of ctx permits. The others stay as
// they are stored, or incomplete, until the leader records them.
func (s *Service) listOpenLines(ctx context.Context, inputs *Inputs, period Period) ([]Line, error) {
	detector, err := s.newChangeDetector(ctx, period, inputs.Horizon)
	if err != nil {
		return nil, err
	}
	intervals, err := s.loadLines(ctx, inputs, period)
	if err != nil {
		return nil, err
	}
	liveContext := ctx
	if deadline, exists := ctx.Deadline(); exists {
		var cancel context.CancelFunc
		liveContext, cancel = context.WithDeadline(ctx, deadline.Add(-reportReserve))
		defer cancel()
	}
	var all []Line
	liveCount := 0
	for _, start := range slices.Backward(slices.Sorted(maps.Keys(intervals))) {
		lines := intervals[start]
		if liveCount < maxLiveIntervalCount && detector.isOutdated(inputs, start, lines) {
			liveCount++
			updated, _, err := s.updateLines(liveContext, inputs, lines, detector.fingerprints[start])
			if err == nil {
				lines = updated
			} else if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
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
