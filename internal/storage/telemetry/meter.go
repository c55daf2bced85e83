package telemetry

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// MaxMeterGap is the longest time between two readings across which an interpolated register counts as known.
	MaxMeterGap = lease.ReportInterval * 5 / 2
	// meterSearchMargin is the time around a TotalInterval in which the neighbors of its readings are searched.
	meterSearchMargin = 30 * time.Second
	// maxNeighborDayCount bounds the search for the readings on both sides of a longer gap.
	maxNeighborDayCount = 93
)

// MeterValue estimates a site's net register, discharge less charge, at one time. An EnergyRange bounds its error.
// The values of one call of a MeterReader count from the last reading before the TotalInterval of its first time. They
// leave out what the battery gave its building in an island, within each TotalInterval that holds one of the times.
type MeterValue struct {
	Net units.WattHours
	// IsKnown is false if readings around the time are missing or have expired.
	IsKnown bool
	// IsFinal is set if no reading around the time has yet to arrive.
	IsFinal bool
	// IsExpired is set if Net is an estimate because retention has deleted readings.
	IsExpired bool
	// IsBeforeReadings is set if the site has no valid reading before the time.
	IsBeforeReadings bool
	// HasIsland is set if energy is left out within the TotalInterval of this time.
	HasIsland bool
	// isBetweenReadings is set if the site has readings on both sides of the time.
	isBetweenReadings bool
}

// MeterReader returns a site's register at each of the ascending times, in Unix milliseconds. It interpolates
// between the two readings around a time. It is safe for concurrent use.
type MeterReader func(site units.SiteIndex, times []int64) ([]MeterValue, error)

// OpenMeterReader returns a reader that sees at least every reading saved before this call.
func (s *Service) OpenMeterReader(ctx context.Context) (MeterReader, error) {
	if err := s.waitForRead(ctx); err != nil {
		return nil, err
	}
	return s.store.readMeter, nil
}

// countReading counts a reading in its interval, and in the previous one if it can determine the register at its end.
func (l *totalList) countReading(unixMilli int64) {
	first := computePeriod(unixMilli-MaxMeterGap.Milliseconds(), TotalInterval)
	last := computePeriod(unixMilli, TotalInterval)
	if first == last-1 {
		l.addUsage(first, Energy{}, LoadSamples{Count: 1})
	}
	l.addUsage(last, Energy{}, LoadSamples{Count: 1})
}

// ListFleetUsage is ListFleetTotals for all intervals with readings. Load.Count rises with each reading that
// arrives for an interval or for the MaxMeterGap after it.
func (s *Service) ListFleetUsage(ctx context.Context, timeRange TimeRange) ([]IntervalUsage, error) {
	if err := s.waitForRead(ctx); err != nil {
		return nil, err
	}
	return s.store.listUsage(fleetIndex, timeRange, nil)
}

// readMeter takes the energy up to the end of a time's TotalInterval from the totals, and subtracts what the readings
// show after the time. It thus decodes only the readings near the times, and always agrees with the totals.
func (s *store) readMeter(site units.SiteIndex, times []int64) ([]MeterValue, error) {
	if len(times) == 0 {
		return nil, nil
	}
	query := s.newMeterQuery(site)
	defer meterCurvePool.Put(query.curve)
	values, period := make([]MeterValue, 0, len(times)), TimeRange{times[0], times[len(times)-1]}
	err := s.readSite(site, period, func(buffered []siteChanges) error {
		query.buffered = buffered
		if err := s.sumTotals(&query.curve.totals, site, period, buffered); err != nil {
			return err
		}
		var err error
		values, err = query.readValues(values, times)
		if err == nil && query.hasLag { // Values can be subtracted only if all include the lags.
			values, err = query.readValues(values[:0], times)
		}
		for _, direction := range registerDirections {
			if err == nil && query.hasLag {
				err = query.subtractLateRemainder(direction, times, values)
			}
		}
		return err
	})
	return values, err
}

// readValues appends the value at each of times. It needs the totals of q.curve.
func (q *meterQuery) readValues(values []MeterValue, times []int64) ([]MeterValue, error) {
	q.netAtEnd, q.searchesLags = 0, q.hasLag
	getInterval := func(at *int64) int64 { return computePeriod(*at, TotalInterval) }
	firstIndex, _ := q.curve.totals.findInterval(getInterval(&times[0]))
	remaining := q.curve.totals[firstIndex:]
	q.firstInterval = getIntervalRange(getInterval(&times[0]))
	for interval, group := range groupByPeriod(times, getInterval) {
		var total *intervalEnergy
		for ; len(remaining) > 0 && remaining[0].interval <= interval; remaining = remaining[1:] {
			q.netAtEnd += remaining[0].GetNet()
			if remaining[0].interval == interval {
				total = &remaining[0]
			}
		}
		var err error
		if values, err = q.appendValues(values, group, total); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// meterQuery is one call of readMeter or readRanges.
type meterQuery struct {
	store    *store
	site     units.SiteIndex
	runs     runList
	extent   ReadingExtent
	buffered []siteChanges
	curve    *meterCurve
	// netAtEnd is the register at the last reading of the interval that is being read.
	netAtEnd      units.WattHours
	firstInterval TimeRange
	// hasLag is set once an interval may have a slow register. searchesLags then loads lagSearchMargin around each.
	hasLag, searchesLags bool
}

// newMeterQuery takes the query's curve from meterCurvePool.
func (s *store) newMeterQuery(site units.SiteIndex) meterQuery {
	query := meterQuery{store: s, site: site, curve: meterCurvePool.Get().(*meterCurve)}
	query.runs, query.extent = s.copyRuns(site)
	return query
}

func getIntervalRange(interval int64) TimeRange {
	return TimeRange{interval * TotalInterval.Milliseconds(), (interval + 1) * TotalInterval.Milliseconds()}
}

// appendValues takes the times of one interval, and its total, which is nil if it never had a valid reading.
func (q *meterQuery) appendValues(values []MeterValue, times []int64, total *intervalEnergy) ([]MeterValue, error) {
	interval, curve := getIntervalRange(computePeriod(times[0], TotalInterval)), q.curve
	isExpired, err := q.loadCurve(interval, TimeRange{times[0], times[len(times)-1]})
	if err != nil {
		return nil, err
	}
	isExpired = isExpired || total != nil && curve.countPoints(interval) < max(total.load.Count, 1) ||
		total == nil && interval.FromUnixMilli == q.extent.FromUnixMilli
	islandEnergy := curve.sumIslandEnergy(interval)
	q.netAtEnd -= islandEnergy
	hasEarlierPoint := curve.countPoints(TimeRange{math.MinInt64, interval.ToUnixMilli}) > 0
	awaitedPasses := curve.listAwaitedPasses(interval, q.runs)
	for _, at := range times {
		value := curve.computeValue(at, interval.ToUnixMilli, q.runs)
		value.Net += q.netAtEnd
		if !hasEarlierPoint && total != nil {
			value.Net -= total.GetNet() * units.WattHours(interval.ToUnixMilli-at) /
				units.WattHours(TotalInterval.Milliseconds())
		}
		if !value.isBetweenReadings && !isExpired {
			value.IsBeforeReadings = interval.FromUnixMilli <= q.extent.FromUnixMilli &&
				curve.countPoints(TimeRange{math.MinInt64, at}) == 0
			value.IsKnown = q.extent.HasStart && value.IsBeforeReadings
		}
		if slices.ContainsFunc(awaitedPasses, func(awaited TimeRange) bool { return awaited.contains(at) }) {
			value.IsKnown, value.IsFinal = false, false
		}
		value.IsExpired = isExpired && !value.IsKnown
		value.IsFinal = value.IsKnown || value.IsFinal && !isExpired
		value.HasIsland = islandEnergy != 0
		values = append(values, value)
	}
	return values, nil
}

// loadCurve loads the points in and near interval and, beyond a gap, the neighbors of the first and the last of times.
// It reports whether such a neighbor has expired.
func (q *meterQuery) loadCurve(interval, times TimeRange) (isExpired bool, _ error) {
	curve, margin := q.curve, meterSearchMargin.Milliseconds()
	curve.points = curve.points[:0]
	window := TimeRange{interval.FromUnixMilli - margin, interval.ToUnixMilli + margin}
	if q.searchesLags {
		// An interval's end is read with the next, so both must search from one time.
		start := max(interval.FromUnixMilli-TotalInterval.Milliseconds(), q.firstInterval.FromUnixMilli)
		window = TimeRange{
			start - lagSearchMargin.Milliseconds(),
			interval.ToUnixMilli + lagSearchMargin.Milliseconds(),
		}
	}
	err := q.store.loadPoints(curve, q.site, window, q.buffered)
	if interval.FromUnixMilli < q.extent.ToUnixMilli && interval.ToUnixMilli > q.extent.FromUnixMilli {
		lacksEarlier := curve.countPoints(TimeRange{math.MinInt64, times.FromUnixMilli}) == 0
		lacksLater := curve.countPoints(TimeRange{times.ToUnixMilli, math.MaxInt64}) == 0
		number := computePeriod(interval.FromUnixMilli, TotalInterval)
		if err == nil && lacksEarlier {
			_, isExpired, err = q.loadNeighbor(number, -1)
		}
		if err == nil && lacksLater {
			_, _, err = q.loadNeighbor(number, 1)
		}
	}
	// A remainder that the first interval's window does not reveal would count as energy in a later interval.
	if curve.buildPasses(q.firstInterval.ToUnixMilli + lagSearchMargin.Milliseconds()) {
		q.hasLag = true
	}
	return isExpired, err
}

// loadNeighbor loads the nearest interval with readings before (direction -1) or after (1) the given one. If they have
// expired, the end of a run stands for an earlier one. It returns that interval, or zero, and reports whether nothing
// stands for it.
func (q *meterQuery) loadNeighbor(interval, direction int64) (_ TimeRange, isExpired bool, _ error) {
	neighbor, exists, err := q.findNeighbor(interval, direction)
	if !exists { // The totals have expired too, unless the site's readings begin in this interval.
		return TimeRange{}, direction < 0 && getIntervalRange(interval).FromUnixMilli > q.extent.FromUnixMilli, err
	}
	curve, window := q.curve, getIntervalRange(neighbor)
	if err := q.store.loadPoints(curve, q.site, window, q.buffered); err != nil || curve.countPoints(window) > 0 {
		return window, false, err
	}
	for _, r := range q.runs {
		if direction < 0 && r.tail.isValid && r.tail.interval == neighbor {
			curve.points = append(curve.points, curvePoint{
				time: window.FromUnixMilli, bootID: r.bootID, sequence: r.last,
				epoch: r.tail.epoch, registers: r.tail.registers,
			})
		}
	}
	return window, curve.countPoints(window) == 0, nil
}

// findNeighbor searches the totals one day at a time, for at most maxNeighborDayCount days.
func (q *meterQuery) findNeighbor(interval, direction int64) (neighbor int64, exists bool, _ error) {
	totals := totalListPool.Get().(*totalList)
	defer totalListPool.Put(totals)
	dayLength := totalsPeriod.Milliseconds()
	for offset := range int64(maxNeighborDayCount) {
		start := (divideFloor(interval, intervalsPerPeriod) + direction*offset) * dayLength
		if start >= q.extent.ToUnixMilli || start+dayLength <= q.extent.FromUnixMilli {
			break
		}
		day := TimeRange{start, start + dayLength - 1}
		if err := q.store.sumTotals(totals, q.site, day, q.buffered); err != nil {
			return 0, false, err
		}
		if direction < 0 {
			slices.Reverse(*totals)
		}
		for _, total := range *totals {
			if (total.interval-interval)*direction > 0 && day.contains(getIntervalRange(total.interval).FromUnixMilli) {
				return total.interval, true, nil
			}
		}
	}
	return 0, false, nil
}

func (s *store) copyRuns(site units.SiteIndex) (runList, ReadingExtent) {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	state := cmp.Or(s.sites.findValue(site), &residentSite{})
	return slices.Clone(state.runs), state.getExtent()
}
