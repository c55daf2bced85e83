package telemetry

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// MaxMeterGap is the longest time between two readings across which an interpolated register counts as known.
	MaxMeterGap = lease.ReportInterval * 5 / 2
	// meterSearchMargin is the time around a TotalInterval in which the neighbors of its readings are searched.
	meterSearchMargin = 30 * time.Second
)

// MeterValue is a site's net register, discharge less charge, at one time.
// Only the differences between the values of one call of a MeterReader have a meaning. They leave out what the battery
// gave its building in an island, within each TotalInterval that holds one of the times.
type MeterValue struct {
	Net units.WattHours
	// IsKnown is false if readings around the time are missing or have expired, so that Net is an estimate.
	IsKnown bool
	// IsAfterReadings is set if the site's readings end in an earlier TotalInterval.
	IsAfterReadings bool
	// HasIsland is set if energy is left out within the TotalInterval of this time.
	HasIsland bool
	// epoch is nil before the site's first reading.
	epoch *uint64
}

// IsCompleteSince reports whether the difference of the two values is all that the meter counted between them.
func (v MeterValue) IsCompleteSince(earlier MeterValue) bool {
	return v.IsKnown && earlier.IsKnown && (v.epoch == nil || earlier.epoch == nil || *v.epoch == *earlier.epoch)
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
	values, length := make([]MeterValue, len(times)), TotalInterval.Milliseconds()
	if len(times) == 0 {
		return nil, nil
	}
	curve := meterCurvePool.Get().(*meterCurve)
	defer meterCurvePool.Put(curve)
	firstInterval, lastInterval := s.getMeteredIntervals(site)
	period := TimeRange{times[0], times[len(times)-1]}
	err := s.readSite(site, period, func(buffered []siteChanges) error {
		if err := s.sumTotals(&curve.totals, site, period, buffered); err != nil {
			return err
		}
		var netAtEnd, intervalNet, islandEnergy units.WattHours
		remaining := curve.totals
		for index, at := range times {
			interval := computePeriod(at, TotalInterval)
			end := (interval + 1) * length
			if index == 0 || times[index-1] < end-length {
				intervalNet = 0
				for ; len(remaining) > 0 && remaining[0].interval <= interval; remaining = remaining[1:] {
					netAtEnd += remaining[0].GetNet()
					if remaining[0].interval == interval {
						intervalNet = remaining[0].GetNet()
					}
				}
				margin := meterSearchMargin.Milliseconds()
				window := TimeRange{end - length - margin, end + margin}
				if err := s.loadCurve(curve, site, window, buffered); err != nil {
					return err
				}
				islandEnergy = curve.sumIslandEnergy(end-length, end)
				netAtEnd -= islandEnergy
			}
			value := &values[index]
			if last := curve.findPoint(end) - 1; last >= 0 {
				*value = curve.interpolate(at)
				value.Net += netAtEnd - curve.points[last].net
				value.IsKnown = value.IsKnown || interval == firstInterval && at <= curve.points[0].time
			} else {
				value.Net = netAtEnd - intervalNet*units.WattHours(end-at)/units.WattHours(length)
				value.IsKnown = interval < firstInterval
			}
			value.IsAfterReadings, value.HasIsland = interval > lastInterval, islandEnergy != 0
		}
		return nil
	})
	return values, err
}

// getMeteredIntervals returns the numbers of the intervals of a site's first and last valid reading.
func (s *store) getMeteredIntervals(site units.SiteIndex) (first, last int64) {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	first, last = math.MaxInt64, math.MinInt64
	if state := s.sites.findValue(site); state != nil {
		for index := range state.runs {
			if r := &state.runs[index]; r.head.isValid {
				first, last = min(first, r.head.interval), max(last, r.tail.interval)
			}
		}
	}
	return first, last
}

// curvePoint is a reading with valid registers. Its power and net, the energy since the first point of its curve, are
// those that reached the grid. islandEnergy is the rest of the energy since the previous point.
type curvePoint struct {
	time              int64
	epoch             uint64
	registers         Energy
	power             units.Watts
	net, islandEnergy units.WattHours
	isIslanded        bool
}

// meterCurve holds successive points of one site. rows and totals are reused memory.
type meterCurve struct {
	points []curvePoint
	rows   []row
	totals totalList
}

var meterCurvePool = sync.Pool{New: func() any { return new(meterCurve) }}

// loadCurve replaces the points of curve with those of site in window.
func (s *store) loadCurve(curve *meterCurve, site units.SiteIndex, window TimeRange, buffered []siteChanges) error {
	curve.points = curve.points[:0]
	addRows := func() {
		for index := range curve.rows {
			r := &curve.rows[index]
			if window.contains(r[columnTime]) && wire.Flags(r[columnFlags])&wire.FlagMeterInvalid == 0 {
				point := curvePoint{time: r[columnTime], epoch: uint64(r[columnMeterEpoch])}
				point.registers, point.power = decodeEnergy(r[columnCharged:]), units.Watts(r[columnPower])
				if wire.Flags(r[columnFlags])&wire.FlagIslanded != 0 {
					point.isIslanded, point.power = true, 0
				}
				curve.points = append(curve.points, point)
			}
		}
	}
	err := s.scanChunkPartitions(window, func(source partition) error {
		return s.scanChunks(source, site, window, func(chunk []byte) (err error) {
			curve.rows, err = parseChunk(curve.rows[:0], chunk)
			addRows()
			return err
		})
	})
	for index := 0; err == nil && index < len(buffered); index++ {
		curve.rows, err = parseRows(curve.rows[:0], buffered[index].rows)
		addRows()
	}
	points := curve.points
	slices.SortStableFunc(points, func(a, b curvePoint) int { return cmp.Compare(a.time, b.time) })
	for index := 1; index < len(points); index++ {
		point, previous := &points[index], &points[index-1]
		point.net = previous.net
		if point.epoch != previous.epoch {
			continue
		}
		energy := point.registers.subtract(previous.registers).GetNet()
		if point.isIslanded || previous.isIslanded { // The grid is taken to fail or return halfway between them.
			gap := min(time.Duration(point.time-previous.time)*time.Millisecond, MaxMeterGap)
			point.islandEnergy = energy - (previous.power + point.power).For(gap/2)
		}
		point.net += energy - point.islandEnergy
	}
	return err
}

// mayOverlap decodes only the time column of chunk. It returns true for a malformed chunk, which parseChunk reports.
func mayOverlap(chunk []byte, window TimeRange) bool {
	isValid := true
	readValue := func() int64 {
		value, size := binary.Varint(chunk)
		chunk, isValid = chunk[max(size, 0):], isValid && size > 0
		return value
	}
	rowCount, encoding, at := readValue(), readValue(), readValue()
	var delta int64
	for index := int64(1); index < min(rowCount, maxChunkRowCount) && !window.contains(at); index++ {
		switch {
		case encoding == encodingDeltaOfDelta:
			delta += readValue()
		case encoding == encodingDelta || index == 1:
			delta = readValue()
		}
		at += delta
	}
	return window.contains(at) || !isValid
}

// findPoint returns the index of the first point at or after the given time.
func (c *meterCurve) findPoint(at int64) int {
	return sort.Search(len(c.points), func(index int) bool { return c.points[index].time >= at })
}

func (c *meterCurve) sumIslandEnergy(from, to int64) (energy units.WattHours) {
	for _, point := range c.points[c.findPoint(from):c.findPoint(to)] {
		energy += point.islandEnergy
	}
	return energy
}

// interpolate needs at least one point. Outside the points it returns the nearest one as an estimate.
func (c *meterCurve) interpolate(at int64) MeterValue {
	index := c.findPoint(at)
	if index == 0 || index == len(c.points) {
		return MeterValue{Net: c.points[max(index-1, 0)].net}
	}
	before, after := c.points[index-1], c.points[index]
	gap := after.time - before.time
	isKnown := before.epoch == after.epoch && (gap <= MaxMeterGap.Milliseconds() || before.registers == after.registers)
	return MeterValue{Net: before.net + estimateEnergy(before, after, at), IsKnown: isKnown, epoch: new(before.epoch)}
}

// estimateEnergy returns the energy from before to a time up to after. A trade starts and ends with a step of power,
// which linear interpolation would spread over the whole gap. So the power is taken to step once, at the time that
// best explains the registers, and only the unexplained energy is spread evenly.
func estimateEnergy(before, after curvePoint, at int64) units.WattHours {
	const millisecondsPerHour = float64(time.Hour / time.Millisecond)
	gapHours := float64(after.time-before.time) / millisecondsPerHour
	hours := float64(at-before.time) / millisecondsPerHour
	// excess is the metered energy beyond that of an unchanged power.
	excess := float64(after.net-before.net) - float64(before.power)*gapHours
	step, hoursAfterStep := float64(after.power-before.power), 0.0
	if step != 0 {
		hoursAfterStep = min(max(excess/step, 0), gapHours)
	}
	stepEnergy := step * max(hours-gapHours+hoursAfterStep, 0)
	unexplained := (excess - step*hoursAfterStep) * hours / gapHours
	return units.WattHours(math.Round(float64(before.power)*hours + stepEnergy + unexplained))
}
