package telemetry

import (
	"cmp"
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

// curvePoint is a reading with valid registers. Its power and net, the energy since the first point of its curve, are
// those that reached the grid. islandEnergy is the rest of the energy since the previous point.
type curvePoint struct {
	time              int64
	bootID            lease.BootID
	sequence, epoch   uint64
	registers         Energy
	power             units.Watts
	net, islandEnergy units.WattHours
	isIslanded        bool
	isTimeEstimated   bool
	// lag is the estimated energy that slow registers have yet to show. net includes it.
	lag Energy
	// batteryPower is power, but includes what an island takes.
	batteryPower units.Watts
}

// meterPass holds successive points whose times ascend. Only hasSlowRegister, estimateLags and sumEnergies
// accept steps back.
type meterPass []curvePoint

// meterCurve holds the points of one site near one TotalInterval. The fields after passes are reused memory.
type meterCurve struct {
	points []curvePoint
	// passes has one element, and another for each step back of the readings' times.
	passes        []meterPass
	spare         []curvePoint
	rows          []row
	totals        totalList
	times         []int64
	states        []pointState
	neighborhoods []neighborhood
	cache         chunkCache
}

var meterCurvePool = sync.Pool{New: func() any { return new(meterCurve) }}

// pointColumns are those that a curvePoint needs.
const pointColumns = allColumns &^ (1<<columnClockOffset | 1<<columnCharge | 1<<columnLoad | 1<<columnSampledAt)

// loadPoints appends the points of site in window to curve.
func (s *store) loadPoints(curve *meterCurve, site units.SiteIndex, window TimeRange, buffered []siteChanges) error {
	err := curve.cache.scanChunks(s, site, window, func(chunk []byte) (err error) {
		curve.rows, err = parseColumns(curve.rows[:0], chunk, pointColumns)
		curve.addRows(window)
		return err
	})
	for index := 0; err == nil && index < len(buffered); index++ {
		curve.rows, err = parseRows(curve.rows[:0], buffered[index].rows)
		curve.addRows(window)
	}
	return err
}

// addRows appends a point for each of c.rows that is valid and in window.
func (c *meterCurve) addRows(window TimeRange) {
	points := slices.Grow(c.points, len(c.rows))
	for index := range c.rows {
		r := &c.rows[index]
		flags := wire.Flags(r[columnFlags])
		if !window.contains(r[columnTime]) || flags&wire.FlagMeterInvalid != 0 {
			continue
		}
		points = append(points, curvePoint{})
		point := &points[len(points)-1]
		point.time, point.epoch = r[columnTime], uint64(r[columnMeterEpoch])
		point.bootID, point.sequence = lease.BootID(r[columnBootID]), uint64(r[columnSequence])
		point.registers, point.batteryPower = decodeEnergy(r[columnCharged:]), units.Watts(r[columnPower])
		point.isTimeEstimated, point.isIslanded = flags&wire.FlagTimeEstimated != 0, flags&wire.FlagIslanded != 0
		if !point.isIslanded {
			point.power = point.batteryPower
		}
	}
	c.points = points
}

// sortPoints puts the points in the order in which the site took them, and removes those that were loaded twice.
// Time alone does not give that order, because calendar time can step back (R6).
func (c *meterCurve) sortPoints() {
	if c.isOneSortedBoot() {
		return
	}
	slices.SortStableFunc(c.points, func(a, b curvePoint) int { return cmp.Compare(a.time, b.time) })
	var bootIDs []lease.BootID
	for index := range c.points {
		if bootID := c.points[index].bootID; !slices.Contains(bootIDs, bootID) {
			bootIDs = append(bootIDs, bootID)
		}
	}
	comparePoints := func(a, b curvePoint) int {
		if a.bootID == b.bootID {
			return cmp.Compare(a.sequence, b.sequence)
		}
		return cmp.Compare(slices.Index(bootIDs, a.bootID), slices.Index(bootIDs, b.bootID))
	}
	slices.SortFunc(c.points, comparePoints)
	c.points = slices.CompactFunc(c.points, func(a, b curvePoint) bool { return comparePoints(a, b) == 0 })
}

func (c *meterCurve) isOneSortedBoot() bool {
	for index := 1; index < len(c.points); index++ {
		if before, after := &c.points[index-1], &c.points[index]; before.bootID != after.bootID ||
			before.sequence >= after.sequence {
			return false
		}
	}
	return true
}

// buildPasses divides the loaded points into passes, and computes their energies. It reports whether a register may lag.
// lagSearchEnd is the searchEnd of estimateLags.
func (c *meterCurve) buildPasses(lagSearchEnd int64) (mayHaveLag bool) {
	c.sortPoints()
	hasSlowRegister := meterPass(c.points).hasSlowRegister()
	if hasSlowRegister { // An update stays pending across a step back.
		meterPass(c.points).estimateLags(lagSearchEnd)
	}
	c.passes = c.passes[:0]
	for first, end := 0, 1; first < len(c.points); first, end = end, end+1 {
		for end < len(c.points) && c.points[end].time >= c.points[end-1].time {
			end++
		}
		pass := meterPass(c.points[first:end])
		if first > 0 && c.points[first-1].bootID == pass[0].bootID && c.points[first-1].sequence+1 == pass[0].sequence {
			// As in the totals, the energy between the readings around a step belongs to the later one.
			previous := c.points[first-1]
			previous.time, previous.islandEnergy = pass[0].time-lease.ReportInterval.Milliseconds(), 0
			pass = append(meterPass{previous}, pass...)
		}
		pass.sumEnergies()
		c.passes = append(c.passes, pass)
	}
	return hasSlowRegister || slices.ContainsFunc(c.passes, meterPass.mayHaveLag)
}

func (p meterPass) sumEnergies() {
	for index := 1; index < len(p); index++ {
		point, previous := &p[index], &p[index-1]
		point.net = previous.net
		if point.epoch != previous.epoch {
			point.net += point.lag.subtract(previous.lag).GetNet() // The totals lack an update between two epochs.
			continue
		}
		energy := point.registers.subtract(previous.registers).GetNet() + point.lag.subtract(previous.lag).GetNet()
		if point.isIslanded || previous.isIslanded { // The grid is taken to fail or return halfway between them.
			gap := min(time.Duration(point.time-previous.time)*time.Millisecond, MaxMeterGap)
			point.islandEnergy = energy - (previous.power + point.power).For(gap/2)
		}
		point.net += energy - point.islandEnergy
	}
}

// countPoints returns the number of loaded points in window.
func (c *meterCurve) countPoints(window TimeRange) (count int64) {
	for index := range c.points {
		if window.contains(c.points[index].time) {
			count++
		}
	}
	return count
}

// sumIslandEnergy returns the island energy of the points in interval.
func (c *meterCurve) sumIslandEnergy(interval TimeRange) (islandEnergy units.WattHours) {
	for _, pass := range c.passes {
		for _, point := range pass[pass.findPoint(interval.FromUnixMilli):pass.findPoint(interval.ToUnixMilli)] {
			islandEnergy += point.islandEnergy
		}
	}
	return islandEnergy
}

// isGap reports whether the energy between two successive points cannot be located in time.
func isGap(before, after *curvePoint) bool {
	return after.time-before.time > MaxMeterGap.Milliseconds() && before.registers != after.registers
}

// computeValue returns the value at a time in the interval that ends at end. Its Net is relative to the last point
// before end. A time that calendar time passed twice has the energy of both passes.
func (c *meterCurve) computeValue(at, end int64, runs runList) (value MeterValue) {
	for passIndex, pass := range c.passes {
		if passIndex > 0 { // The previous pass counts the lag with which this one starts.
			value.Net -= pass[0].lag.GetNet()
		}
		last := &pass[max(pass.findPoint(end)-1, 0)]
		value.Net -= last.net - last.lag.GetNet()
		index := pass.findPoint(at)
		if index == 0 || index == len(pass) {
			value.Net += pass[max(index-1, 0)].net
			continue
		}
		before, after := &pass[index-1], &pass[index]
		if !value.isBetweenReadings {
			value.IsKnown, value.IsFinal, value.isBetweenReadings = true, true, true
		}
		energy := estimateEnergy(*before, *after, at)
		if before.epoch != after.epoch {
			value.IsKnown, value.IsFinal = false, value.IsFinal && runs.isFinalGap(before, after)
			energy = 0
		} else if after.time-before.time > MaxMeterGap.Milliseconds() {
			change := after.registers.subtract(before.registers)
			charged, discharged := max(change.Charged, -change.Charged), max(change.Discharged, -change.Discharged)
			energy = min(max(energy, -charged), discharged)
			if isGap(before, after) {
				value.IsKnown, value.IsFinal = false, value.IsFinal && runs.isFinalGap(before, after)
			}
		}
		value.Net += before.net + energy
	}
	return value
}

// listAwaitedPasses returns the times near interval that have readings from before a step back, and for which the site
// may yet send those from after it. Each range follows the end of a run.
func (c *meterCurve) listAwaitedPasses(interval TimeRange, runs runList) (awaited []TimeRange) {
	for index := len(runs) - 1; index >= 0; index-- {
		r := &runs[index]
		tailRange := getIntervalRange(r.tail.interval)
		if r.tail.isValid && tailRange.FromUnixMilli <= interval.FromUnixMilli {
			tailTime, highestTime := tailRange.ToUnixMilli-1, int64(math.MinInt64)
			for pointIndex := range c.points {
				if point := &c.points[pointIndex]; point.bootID == r.bootID && point.sequence == r.last {
					tailTime = point.time
				} else if point.bootID == r.bootID && point.sequence < r.last {
					highestTime = max(highestTime, point.time)
				}
			}
			if highestTime > tailTime {
				awaited = append(awaited, TimeRange{tailTime + 1, highestTime + 1})
			}
		}
		if r.first == 1 { // As in isFinalGap, no earlier run grows any more.
			break
		}
	}
	return awaited
}

// isFinalGap reports whether the site has no valid reading between two saved ones. A site sends the first reading of a
// boot in a backlog, and backlogs go oldest first, so nothing of an earlier boot follows that reading.
func (l runList) isFinalGap(before, after *curvePoint) bool {
	return slices.ContainsFunc(l, func(r run) bool {
		return r.contains(after.bootID, after.sequence) && (r.first == 1 || r.contains(before.bootID, before.sequence))
	})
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
func (p meterPass) findPoint(at int64) int {
	return sort.Search(len(p), func(index int) bool { return p[index].time >= at })
}

// estimateEnergy returns the energy from before to a time up to after. A trade starts and ends with a step of power,
// which linear interpolation would spread over the whole gap. So the power is taken to step once, at the time that
// best explains the registers, and only the unexplained energy is spread evenly. The result of findReversedEnergy is
// spread over the idle side of the step.
func estimateEnergy(before, after curvePoint, at int64) units.WattHours {
	const millisecondsPerHour = float64(time.Hour / time.Millisecond)
	gapHours := float64(after.time-before.time) / millisecondsPerHour
	hours := float64(at-before.time) / millisecondsPerHour
	// excess is the metered energy beyond that of an unchanged power.
	reversed := float64(findReversedEnergy(&before, &after))
	excess := float64(after.net-before.net) - reversed - float64(before.power)*gapHours
	step, hoursAfterStep := float64(after.power-before.power), 0.0
	if step != 0 {
		hoursAfterStep = min(max(excess/step, 0), gapHours)
	}
	stepEnergy := step * max(hours-gapHours+hoursAfterStep, 0)
	unexplained := (excess - step*hoursAfterStep) * hours / gapHours
	idleStart, idleHours := 0.0, gapHours-hoursAfterStep
	if after.power.Abs() < before.power.Abs() {
		idleStart, idleHours = idleHours, hoursAfterStep
	}
	if idleHours <= 0 {
		idleStart, idleHours = 0, gapHours
	}
	reversed *= min(max(hours-idleStart, 0), idleHours) / idleHours
	return units.WattHours(math.Round(float64(before.power)*hours + stepEnergy + unexplained + reversed))
}

// findReversedEnergy takes two successive points. If the battery runs at only one of them, it returns the net energy
// of the opposite register, such as a short refill after a standby call.
func findReversedEnergy(before, after *curvePoint) units.WattHours {
	change := after.registers.subtract(before.registers)
	isBeforeIdle, isAfterIdle := before.power.Abs() < minLaggingPower, after.power.Abs() < minLaggingPower
	switch {
	case isBeforeIdle == isAfterIdle, change.GetNet() != after.net-before.net: // A lag or an island has changed net.
		return 0
	case before.power+after.power > 0:
		return -max(change.Charged, 0)
	default:
		return max(change.Discharged, 0)
	}
}
