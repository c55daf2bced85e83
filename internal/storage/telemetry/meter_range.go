package telemetry

import (
	"context"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// The assumptions about devices under which an EnergyRange holds. See docs/settlement.md.
const (
	// maxDatingError is the most by which a timestamp is early.
	maxDatingError = time.Second
	// maxRefreshTime is the longest time between two refreshes of a register that needs no power samples.
	maxRefreshTime = 8 * time.Second
	// maxPowerAge is the longest time between two refreshes of the measured power.
	maxPowerAge = 5 * time.Second
	// changeSearchTime is the time after a boundary's next reading in which a change of the registers is searched.
	changeSearchTime = 12 * time.Second
	// MeterLookahead is the time after a period whose readings can change its EnergyRange.
	MeterLookahead = changeSearchTime + lease.ReportInterval + maxDatingError
	// MeterHistory is the time before a period whose readings can change its EnergyRange, apart from those around a gap.
	MeterHistory = lagSearchMargin
	// maxNarrowTime, at the rated power, is the widest range of a register at which a period is exact.
	maxNarrowTime = 15 * time.Second
)

// RangeQuery selects periods of one site. They may overlap.
type RangeQuery struct {
	Site       units.SiteIndex
	RatedPower units.Watts
	Periods    []TimeRange
	// Times has further times. Readings are read around all times, and between those that are at most a TotalInterval
	// apart. The rest of a period must have no island, gap or irregular reading.
	Times []int64
	// IsInactive is set if the site sends no further reading. It then has no energy after both its last reading and
	// InactiveFromUnixMilli.
	IsInactive            bool
	InactiveFromUnixMilli int64
	// Repeated is the time that the newest clock step back repeats, if any.
	Repeated TimeRange
}

// EnergyRange bounds the net energy that a battery exchanged with the grid in a period.
type EnergyRange struct {
	Low, High units.WattHours
	// IsExact is set if the registers are known within maxNarrowTime at both ends, and the period is not irregular.
	IsExact bool
	// Estimate is the energy of an exact period. Like the range, it depends on no reading after MeterLookahead.
	// The estimates of adjacent periods add up.
	Estimate units.WattHours
	// IsIrregular is set if a gap with energy, a reset, a fall of a register or a clock step back touches the period.
	IsIrregular bool
	// MayHaveIsland is set if a reading of the period shows an island, or a gap that stays may hide one.
	MayHaveIsland bool
	// LacksReadings is set if a reading of the period, or one that precedes a saved one, may yet change the range.
	LacksReadings bool
	// LacksLookahead is set if the site's readings end after the period, but within MeterLookahead.
	LacksLookahead bool
	// IsAtRest is set if every part of the period has this same range, which is exactly zero. Only a query of one period
	// sets it.
	IsAtRest bool
}

// RangeReader returns an EnergyRange for each of query.Periods. It is safe for concurrent use.
type RangeReader func(query RangeQuery) ([]EnergyRange, error)

// OpenRangeReader returns a reader that sees at least every reading saved before this call.
func (s *Service) OpenRangeReader(ctx context.Context) (RangeReader, error) {
	if err := s.waitForRead(ctx); err != nil {
		return nil, err
	}
	return s.store.readRanges, nil
}

// BoundUnobservedEnergy returns the most that a battery of ratedPower moves in one direction in duration.
func BoundUnobservedEnergy(ratedPower units.Watts, duration time.Duration) units.WattHours {
	return addPowerError(float64(ratedPower) * max(duration, 0).Hours())
}

// addPowerError returns an upper bound on the energy for which a measured or a rated power gives energyWh.
func addPowerError(energyWh float64) units.WattHours {
	return units.WattHours(math.Ceil(energyWh + energyWh/lagErrorDivisor))
}

// appendTimes appends Times and the ends of Periods to the empty slice times, in ascending order.
func (q *RangeQuery) appendTimes(times []int64) []int64 {
	times = append(times, q.Times...)
	for index, period := range q.Periods {
		// Settlement's periods mostly join successive times, which are then sorted already.
		if index+1 >= len(q.Times) || period != (TimeRange{q.Times[index], q.Times[index+1]}) {
			times = append(times, period.FromUnixMilli, period.ToUnixMilli)
		}
	}
	slices.Sort(times)
	return times
}

func (s *store) readRanges(query RangeQuery) (ranges []EnergyRange, err error) {
	if len(query.Times) == 0 && len(query.Periods) == 0 {
		return nil, nil
	}
	loader := evidenceLoader{meterQuery: s.newMeterQuery(query.Site), repeated: query.Repeated}
	defer meterCurvePool.Put(loader.curve)
	times := query.appendTimes(loader.curve.times[:0])
	loader.curve.times = times
	err = s.readSite(query.Site, TimeRange{times[0], times[len(times)-1]}, func(buffered []siteChanges) error {
		loader.buffered, loader.loaded = buffered, nil
		evidence, err := loader.loadEvidence(times)
		if err != nil {
			return err
		}
		ranges = make([]EnergyRange, len(query.Periods))
		for index, period := range query.Periods {
			ranges[index] = evidence.boundPeriod(&query, period)
		}
		if len(ranges) == 1 && ranges[0] == (EnergyRange{IsExact: true}) {
			ranges[0].IsAtRest = evidence.isAtRest(query.Periods[0])
		}
		return nil
	})
	return ranges, err
}

// periodBounds collects the bounds of each register for one period.
type periodBounds struct {
	*meterEvidence
	EnergyRange
	query     *RangeQuery
	low, high Energy
	// resolution is that of the registers, or 0 if they do not change near the period.
	resolution units.WattHours
}

func (e *meterEvidence) boundPeriod(query *RangeQuery, period TimeRange) EnergyRange {
	b := periodBounds{meterEvidence: e, query: query, EnergyRange: EnergyRange{IsExact: true}}
	if len(e.points) == 0 && !e.hasStart {
		b.addTail(period.FromUnixMilli, period.ToUnixMilli)
	}
	for number, first := range e.passStarts {
		end := len(e.points)
		if number+1 < len(e.passStarts) {
			end = e.passStarts[number+1]
		}
		b.addPass(first, end-1, period)
	}
	b.addRepeatedTime(period)
	b.Low, b.High = b.low.Discharged-b.high.Charged, b.high.Discharged-b.low.Charged
	b.IsExact = b.IsExact && !b.IsIrregular
	return b.EnergyRange
}

// addRepeatedTime leaves the repeated part of period open in both passes. A gap can hide either pass or the step itself,
// so the readings do not show which of them they belong to.
func (b *periodBounds) addRepeatedTime(period TimeRange) {
	repeated := b.query.Repeated
	from, to := max(period.FromUnixMilli, repeated.FromUnixMilli), min(period.ToUnixMilli, repeated.ToUnixMilli)
	if from < to {
		b.addUnobserved(from, to)
		b.addUnobserved(from, to)
		b.IsIrregular = true
	}
}

// addUnobserved adds a time in which the battery may have run at any power.
func (b *periodBounds) addUnobserved(from, to int64) {
	if from < to {
		energy := BoundUnobservedEnergy(b.query.RatedPower, units.UnixMilli(to-from).GetOffset())
		b.high, b.IsExact = b.high.add(Energy{energy, energy}), false
	}
}

// addTail adds a time after the last point.
func (b *periodBounds) addTail(from, to int64) {
	if b.query.IsInactive {
		to = min(to, b.query.InactiveFromUnixMilli)
	}
	b.addUnobserved(from, to)
	b.LacksReadings = b.LacksReadings || from < to && !b.isTailFinal
}

// addPass adds the part of period that calendar time passed with the points from first to last.
func (b *periodBounds) addPass(first, last int, period TimeRange) {
	from, to, pass := period.FromUnixMilli, period.ToUnixMilli, b.points[first:last+1]
	firstTime, lastTime, stepMargin := pass[0].time, pass[len(pass)-1].time, MaxMeterGap.Milliseconds()
	if first > 0 {
		from = max(from, firstTime-stepMargin)
	}
	if last+1 < len(b.points) {
		to = min(to, lastTime+stepMargin)
	}
	if from >= to {
		return
	}
	if headEnd := min(to, firstTime+maxDatingError.Milliseconds()); from < headEnd && (first > 0 || !b.hasStart) {
		b.addUnobserved(from, headEnd)
		b.LacksReadings = b.LacksReadings || first == 0 && !b.isHeadFinal
	}
	if last+1 < len(b.points) {
		b.addUnobserved(max(from, lastTime), to)
		b.IsIrregular = b.IsIrregular || to > b.points[last+1].time-stepMargin
	} else {
		b.addTail(max(from, lastTime), to)
	}
	b.IsIrregular = b.IsIrregular || first > 0 && from < b.points[first-1].time+stepMargin
	if from >= lastTime || to <= firstTime {
		return
	}
	locate := func(at int64) boundary {
		return boundary{
			earlier: first + max(pass.findPoint(at-maxDatingError.Milliseconds()+1)-1, 0),
			later:   first + min(pass.findPoint(at), len(pass)-1),
		}
	}
	start, end := locate(from), locate(to)
	b.addObserved(start, end, units.UnixMilli(to-from).GetOffset())
	if b.IsExact && !b.IsIrregular {
		if previous := b.lastEstimate; !previous.isSet || previous.index != start.later || previous.at != from {
			b.lastEstimate.net = b.estimateNet(start.later, from)
		}
		startNet := b.lastEstimate.net
		b.lastEstimate = netEstimate{isSet: true, index: end.later, at: to, net: b.estimateNet(end.later, to)}
		b.Estimate = b.lastEstimate.net - startNet
	}
}

// boundary holds the indexes of the last point that surely precedes a time, and of the first that surely does not.
type boundary struct{ earlier, later int }

// addObserved adds the energy between two boundaries that are duration apart.
func (b *periodBounds) addObserved(start, end boundary, duration time.Duration) {
	first, last := b.neighborhoods[start.earlier].history, b.neighborhoods[end.later].lookahead
	b.LacksReadings = b.LacksReadings || b.states[last].awaitedCount > b.states[first].awaitedCount
	b.resolution = b.inferResolution(first, last)
	b.checkWidth(start)
	b.checkWidth(end)
	var fall Energy
	if first < start.earlier { // The register may yet return from its last change.
		fall = b.getFall(first + 1)
	}
	peakPower := b.query.RatedPower
	for index := start.earlier + 1; index <= last; index++ {
		fall, peakPower = fall.add(b.getFall(index)), max(peakPower, b.points[index].batteryPower.Abs())
		b.IsIrregular = b.IsIrregular || b.isIrregular(index)
		b.MayHaveIsland = b.MayHaveIsland || b.points[index].isIslanded ||
			b.isGap(index) && b.states[index].awaitedCount == b.states[index-1].awaitedCount
	}
	b.IsIrregular = b.IsIrregular || fall != Energy{}
	maxEnergy := BoundUnobservedEnergy(peakPower, duration)
	for number, direction := range registerDirections {
		fallen := *direction.selectRegister(&fall)
		low, high := max(b.sumLeast(number, start, end)-fallen, 0), max(b.sumMost(number, start, end)+fallen, 0)
		if low <= maxEnergy { // Otherwise the rated power is wrong.
			high = min(high, maxEnergy)
		}
		*direction.selectRegister(&b.low) += low
		*direction.selectRegister(&b.high) += max(high, low)
	}
}

// visitPieces passes to visit each longest sequence of points from first to last that has no excluded pair.
func visitPieces(first, last int, isExcluded func(index int) bool, visit func(first, last int)) {
	for index := first + 1; index <= last+1; index++ {
		if index > last || isExcluded(index) {
			if first < index-1 {
				visit(first, index-1)
			}
			first = index
		}
	}
}

// sumLeast returns the energy of a register that surely reached the grid between the boundaries.
func (b *periodBounds) sumLeast(number int, start, end boundary) (energy units.WattHours) {
	isDoubtful := func(index int) bool { // A gap may hide a blackout, which only discharges.
		return b.isReset(index) || b.points[index-1].isIslanded || b.points[index].isIslanded ||
			registerDirections[number] > 0 && b.isGap(index)
	}
	visitPieces(start.later, end.earlier, isDoubtful, func(first, last int) {
		b.checkWidth(boundary{first, first})
		energy += max(b.getRegister(number, last)-b.boundRegister(number, first)-b.resolution, 0)
	})
	return energy
}

// sumMost returns the most energy of a register that can have reached the grid between the boundaries.
func (b *periodBounds) sumMost(number int, start, end boundary) (energy units.WattHours) {
	isExcluded := func(index int) bool {
		return b.isReset(index) || b.points[index-1].isIslanded && b.points[index].isIslanded && !b.isGap(index)
	}
	visitPieces(start.earlier, end.later, isExcluded, func(first, last int) {
		b.checkWidth(boundary{last, last})
		if lookahead := b.neighborhoods[last].lookahead; b.states[lookahead].changeIndex <= first {
			energy += b.boundPending(number, first, last) // What was pending before first is not the period's.
		} else {
			energy += b.boundRegister(number, last) - b.getRegister(number, first) + b.resolution
		}
	})
	for index := start.earlier + 1; index <= end.later; index++ {
		if b.isReset(index) { // A jump may be the update of a slow register.
			energy += max(b.getRegister(number, index)-b.getRegister(number, index-1),
				BoundUnobservedEnergy(b.query.RatedPower, b.points.getDuration(index)+maxDatingError))
		}
	}
	return energy
}

// checkWidth clears IsExact if the range of a register at the boundary exceeds maxNarrowTime.
func (b *periodBounds) checkWidth(at boundary) {
	if last := b.neighborhoods[at.later].lookahead; b.isLookaheadCut(at.later, last) && last+1 == len(b.points) {
		b.LacksLookahead = !b.isTailFinal
		b.IsExact = b.IsExact && !b.isTailFinal && !b.query.IsInactive
		return
	}
	for number := range registerDirections {
		width := b.boundRegister(number, at.later) - b.getRegister(number, at.earlier) + b.resolution
		b.IsExact = b.IsExact && width <= b.query.RatedPower.For(maxNarrowTime)+registerResolution
	}
}

func (e *meterEvidence) getRegister(number, index int) units.WattHours {
	return *registerDirections[number].selectRegister(&e.points[index].registers)
}

// boundRegister returns the most that a register's true value can be at the point at index, less its resolution.
// A refresh after that point shows all energy up to it. Without one, the power samples bound what is pending.
func (b *periodBounds) boundRegister(number, index int) units.WattHours {
	nearby := &b.neighborhoods[index]
	if !nearby.hasBounds {
		nearby.hasBounds = true
		for each := range nearby.bounds {
			nearby.bounds[each] = b.computeRegisterBound(each, index)
		}
	}
	return nearby.bounds[number]
}

func (b *periodBounds) computeRegisterBound(number, index int) units.WattHours {
	if last := b.neighborhoods[index].lookahead; b.states[last].changeIndex > index && !b.isReset(last) {
		return b.getRegister(number, last)
	}
	return b.getRegister(number, index) + b.boundPending(number, b.neighborhoods[index].history, index)
}

// boundPending bounds the energy of a register from the point at first to that at index, which no refresh confirms.
func (b *periodBounds) boundPending(number, first, index int) units.WattHours {
	last := b.neighborhoods[index].lookahead
	sampled := b.states[min(b.neighborhoods[index].powerRefresh, last)].sampled[number] - b.states[first].sampled[number]
	energy := addPowerError(float64(sampled) / float64(time.Hour.Milliseconds()))
	var unobserved time.Duration
	if b.isLookaheadCut(index, last) {
		unobserved = maxRefreshTime
	}
	if b.states[index].awaitedCount > b.states[first].awaitedCount {
		unobserved += b.states[index].elapsed - b.states[first].elapsed
	}
	return energy + BoundUnobservedEnergy(b.query.RatedPower, unobserved)
}

// isLookaheadCut takes the neighborhood.lookahead of index. It reports whether a reset or the end of the points
// ended that search.
func (e *meterEvidence) isLookaheadCut(index, last int) bool {
	if e.states[last].changeIndex > index {
		return e.isReset(last)
	}
	return e.states[last].elapsed-e.states[index].elapsed < changeSearchTime
}

// inferResolution returns the highest power of ten, up to maxRegisterResolution, that divides the registers of the
// points from first to last. It returns 0 if they do not change.
func (e *meterEvidence) inferResolution(first, last int) units.WattHours {
	if e.states[last].changeIndex <= first {
		return 0
	}
	resolution := maxRegisterResolution
	for index := first; index <= last && resolution > 1; index++ {
		for registers := e.points[index].registers; registers.Charged%resolution != 0 ||
			registers.Discharged%resolution != 0; {
			resolution /= 10
		}
	}
	return resolution
}

// netEstimate holds the arguments and the result of a call of estimateNet.
type netEstimate struct {
	isSet bool
	index int
	at    int64
	net   units.WattHours
}

// estimateNet returns the net energy from the first point to a time just before the point at index.
func (e *meterEvidence) estimateNet(index int, at int64) units.WattHours {
	if index == 0 || at > e.points[index].time {
		return e.points[index].net
	}
	before, after := e.points[index-1], e.points[index]
	if e.isGap(index) || before.time == after.time {
		return before.net
	}
	nearby := &e.neighborhoods[index]
	if !nearby.hasLags {
		nearby.lags, nearby.hasLags = e.estimatePairLags(index), true
	}
	before.net, after.net = before.net+nearby.lags[0], after.net+nearby.lags[1]
	return before.net + estimateEnergy(before, after, at)
}

// estimatePairLags returns the net lags of the points before and at index. It uses only the points that also bound the
// registers between the two, and takes a power below minLaggingPower for an offset.
func (e *meterEvidence) estimatePairLags(index int) (lags [2]units.WattHours) {
	first, last, mayLag := e.findLagEvidence(index)
	if !mayLag {
		return lags
	}
	nearby := e.copyWithoutOffsets(first, last)
	if !e.points[first:last+1].hasSlowRegister() ||
		slices.ContainsFunc(nearby, func(point curvePoint) bool { return point.isIslanded }) {
		return lags
	}
	nearby.estimateLags(math.MinInt64)
	return [...]units.WattHours{nearby[index-1-first].lag.GetNet(), nearby[index-first].lag.GetNet()}
}

// findLagEvidence returns the points that estimatePairLags uses for index, and whether they show a slow register.
func (e *meterEvidence) findLagEvidence(index int) (first, last int, mayLag bool) {
	first = min(e.neighborhoods[index-1].history, e.neighborhoods[index].lookback)
	last = e.neighborhoods[index].lookahead
	// The points after the last running one cannot show a slow register, and a resting site has hundreds of them.
	running := e.states[last].runningIndex
	return first, last, running > first && e.copyWithoutOffsets(first, min(running+1, last)).hasSlowRegister()
}

// isAtRest takes a period whose range is exactly zero. It reports whether the readings from before its start through its
// lookahead are successive, and show neither power nor a change. What earlier readings leave pending then only falls
// with time, so no later boundary has a wider range than the first.
func (e *meterEvidence) isAtRest(period TimeRange) bool {
	first := e.points.findPoint(period.FromUnixMilli-maxDatingError.Milliseconds()+1) - 1
	end := e.points.findPoint(period.ToUnixMilli)
	if len(e.passStarts) != 1 || e.hasUndated || first < 0 || end == len(e.points) {
		return false
	}
	for index := first + 1; index <= e.neighborhoods[end].lookahead; index++ {
		before, after := &e.points[index-1], &e.points[index]
		if before.bootID != after.bootID || before.sequence+1 != after.sequence || before.epoch != after.epoch ||
			before.registers != after.registers || before.batteryPower != 0 || after.batteryPower != 0 ||
			before.isIslanded || after.isIslanded || e.points.getDuration(index) > MaxMeterGap {
			return false
		}
	}
	_, _, mayLag := e.findLagEvidence(first + 1)
	return !mayLag
}

// copyWithoutOffsets returns the points from first to last, with zero for each power below minLaggingPower. The result
// is valid until the next call.
func (e *meterEvidence) copyWithoutOffsets(first, last int) meterPass {
	e.copied = append(e.copied[:0], e.points[first:last+1]...)
	for index := range e.copied {
		if e.copied[index].batteryPower.Abs() < minLaggingPower {
			e.copied[index].batteryPower = 0
		}
	}
	return e.copied
}
