package telemetry

import (
	"cmp"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
)

// maxNeighborCount bounds the intervals that a search for a dated reading loads in each direction.
const maxNeighborCount = 12

// meterEvidence holds the dated readings around the periods of one RangeQuery, in the order in which they were taken.
type meterEvidence struct {
	points meterPass
	// states has an element for each point.
	states []pointState
	// neighborhoods has an element for each point too.
	neighborhoods []neighborhood
	// passStarts has the index of the first point, and of each point after a step back.
	passStarts []int
	// hasStart is set if the site took no valid reading before the points.
	hasStart bool
	// isHeadFinal and isTailFinal are set if no reading can arrive that precedes, or follows, all points.
	isHeadFinal, isTailFinal bool
	// hasUndated is set if a reading with an estimated time was left out.
	hasUndated bool
	// copied is the storage of copyWithoutOffsets.
	copied meterPass
	// lastEstimate is that of the end of the newest exact period, at which the next one often starts.
	lastEstimate netEstimate
}

// pointState describes a point and the pair that it forms with its predecessor.
type pointState struct {
	// isSkipped is set if the pair's readings in between are saved, but were not loaded.
	isSkipped bool
	// isReset is set if the point's registers do not continue its predecessor's.
	isReset bool
	// changeIndex is that of the newest point up to this one whose registers differ from its predecessor's, or 0.
	changeIndex int
	// runningIndex is the same for a power of at least minLaggingPower.
	runningIndex int
	// The remaining fields are sums from the first point on.
	elapsed time.Duration
	// sampled bounds the energy that the power samples show, in W·ms, for each of registerDirections.
	sampled [len(registerDirections)]int64
	// awaitedCount counts the pairs between which a reading may yet arrive.
	awaitedCount int
}

// evidenceLoader collects the points of a meterEvidence in its curve.
type evidenceLoader struct {
	meterQuery
	// repeated is RangeQuery.Repeated.
	repeated TimeRange
	// loaded lists the times whose readings are all in the curve.
	loaded []TimeRange
	// isCutEarlier and isCutLater are set if the search before, or after, all times ended at maxNeighborCount or at
	// expired readings.
	isCutEarlier, isCutLater bool
}

// loadEvidence loads the readings around the ascending times, and between those that are at most an interval apart.
// It modifies times.
func (l *evidenceLoader) loadEvidence(times []int64) (*meterEvidence, error) {
	l.curve.points = l.curve.points[:0]
	margin := meterSearchMargin.Milliseconds()
	if times[0]-margin >= l.extent.ToUnixMilli || times[len(times)-1] < l.extent.FromUnixMilli {
		return &meterEvidence{hasStart: l.extent.HasStart && times[0] < l.extent.FromUnixMilli}, nil
	}
	for index, at := range times {
		times[index] = min(max(at, l.extent.FromUnixMilli), l.extent.ToUnixMilli)
	}
	from := times[0]
	for index, to := range times {
		next := times[min(index+1, len(times)-1)]
		if index+1 < len(times) && next-to <= TotalInterval.Milliseconds() {
			continue
		}
		if err := l.loadSurroundings(from, to); err != nil {
			return nil, err
		}
		from = next
	}
	return l.buildEvidence(), nil
}

// loadSurroundings loads the readings from the register's last change before from, to the lookahead after to.
func (l *evidenceLoader) loadSurroundings(from, to int64) error {
	margin := meterSearchMargin.Milliseconds()
	window := TimeRange{from - margin, to + margin}
	if l.extent.ToUnixMilli <= window.ToUnixMilli+TotalInterval.Milliseconds() {
		window.ToUnixMilli = max(window.ToUnixMilli, l.extent.ToUnixMilli) // This saves the search for a neighbor.
	}
	err := l.store.loadPoints(l.curve, l.site, window, l.buffered)
	earliest := from - maxDatingError.Milliseconds()
	if err == nil && !l.hasChange(TimeRange{window.FromUnixMilli, earliest}) {
		earliest -= (lagSearchMargin + MaxMeterGap).Milliseconds()
		history := TimeRange{earliest - margin, window.FromUnixMilli}
		window.FromUnixMilli, err = history.FromUnixMilli, l.prependPoints(history)
	}
	for count := 0; err == nil && window.FromUnixMilli > l.extent.FromUnixMilli &&
		l.findDatedTime(TimeRange{window.FromUnixMilli, earliest}) == math.MaxInt64; count++ {
		var neighbor TimeRange
		neighbor, _, err = l.loadNeighbor(computePeriod(window.FromUnixMilli-1, TotalInterval)+1, -1)
		if count == maxNeighborCount || neighbor == (TimeRange{}) {
			l.isCutEarlier = l.isCutEarlier || len(l.loaded) == 0
			break
		}
		window.FromUnixMilli = neighbor.FromUnixMilli
	}
	l.isCutLater = false
	for count := 0; err == nil && window.ToUnixMilli < l.extent.ToUnixMilli &&
		!l.hasLookahead(TimeRange{to, window.ToUnixMilli}); count++ {
		var neighbor TimeRange
		neighbor, _, err = l.loadNeighbor(computePeriod(window.ToUnixMilli, TotalInterval)-1, 1)
		if count == maxNeighborCount || neighbor == (TimeRange{}) {
			l.isCutLater = true
			break
		}
		window.ToUnixMilli = neighbor.ToUnixMilli
	}
	// A part of the repeated time may hold only one pass, whose readings would seem to continue the other pass.
	if err == nil && (window.contains(l.repeated.FromUnixMilli) || window.contains(l.repeated.ToUnixMilli)) {
		whole := TimeRange{l.repeated.FromUnixMilli - margin, l.repeated.ToUnixMilli + margin}
		window = TimeRange{min(window.FromUnixMilli, whole.FromUnixMilli), max(window.ToUnixMilli, whole.ToUnixMilli)}
		err = l.store.loadPoints(l.curve, l.site, whole, l.buffered)
	}
	l.loaded = append(l.loaded, window)
	return err
}

// prependPoints loads the points of window, and puts them before the others. That usually saves sorting them.
func (l *evidenceLoader) prependPoints(window TimeRange) error {
	curve := l.curve
	curve.spare, curve.points = curve.points, curve.spare[:0]
	err := l.store.loadPoints(curve, l.site, window, l.buffered)
	curve.points = append(curve.points, curve.spare...)
	return err
}

// findDatedTime returns the earliest time of a dated point in window, or math.MaxInt64.
func (l *evidenceLoader) findDatedTime(window TimeRange) int64 {
	earliest := int64(math.MaxInt64)
	for index := range l.curve.points {
		if point := &l.curve.points[index]; !point.isTimeEstimated && window.contains(point.time) {
			earliest = min(earliest, point.time)
		}
	}
	return earliest
}

// hasLookahead reports whether the dated points in window span changeSearchTime.
func (l *evidenceLoader) hasLookahead(window TimeRange) bool {
	next := l.findDatedTime(window)
	return next != math.MaxInt64 &&
		l.findDatedTime(TimeRange{next + changeSearchTime.Milliseconds(), window.ToUnixMilli}) != math.MaxInt64
}

// hasChange reports whether the dated points in window have different registers.
func (l *evidenceLoader) hasChange(window TimeRange) bool {
	var first *curvePoint
	for index := range l.curve.points {
		if point := &l.curve.points[index]; !point.isTimeEstimated && window.contains(point.time) {
			if first = cmp.Or(first, point); first.registers != point.registers {
				return true
			}
		}
	}
	return false
}

// isLoaded reports whether the curve has every saved reading between the two times.
func (l *evidenceLoader) isLoaded(from, to int64) bool {
	return slices.ContainsFunc(l.loaded, func(window TimeRange) bool {
		return window.contains(from) && window.contains(to)
	})
}

// orderBootsAroundStep moves the boots that outlast the repeated time behind the others. Such a boot can start at an
// earlier calendar time than its predecessor.
func (l *evidenceLoader) orderBootsAroundStep() {
	if l.repeated == (TimeRange{}) {
		return
	}
	laterBoots := map[lease.BootID]int{}
	for index := range l.curve.points {
		if point := &l.curve.points[index]; point.time >= l.repeated.ToUnixMilli {
			laterBoots[point.bootID] = 1
		}
	}
	slices.SortStableFunc(
		l.curve.points,
		func(a, b curvePoint) int { return laterBoots[a.bootID] - laterBoots[b.bootID] },
	)
}

func (l *evidenceLoader) buildEvidence() *meterEvidence {
	curve := l.curve
	curve.sortPoints()
	e := &meterEvidence{isTailFinal: l.isCutLater, isHeadFinal: l.isCutEarlier || l.extent.HasStart}
	e.hasStart = l.extent.HasStart && l.loaded[0].FromUnixMilli <= l.extent.FromUnixMilli &&
		len(curve.points) > 0 && !curve.points[0].isTimeEstimated
	for index := range curve.points {
		e.hasUndated = e.hasUndated || curve.points[index].isTimeEstimated
	}
	if e.hasUndated {
		curve.points = slices.DeleteFunc(curve.points, func(point curvePoint) bool { return point.isTimeEstimated })
		curve.sortPoints() // An estimated time must not decide the order of two boots.
	}
	l.orderBootsAroundStep()
	count := len(curve.points)
	curve.states = append(curve.states[:0], make([]pointState, count)...)
	curve.neighborhoods = slices.Grow(curve.neighborhoods[:0], count)[:count]
	e.points, e.states, e.neighborhoods = curve.points, curve.states, curve.neighborhoods
	if len(e.points) == 0 {
		return e
	}
	e.passStarts = []int{0}
	for index := 1; index < len(e.points); index++ {
		before, after := &e.points[index-1], &e.points[index]
		if before.time-after.time > maxDatingError.Milliseconds() {
			e.passStarts = append(e.passStarts, index)
		} else {
			after.time = max(after.time, before.time) // A timestamp is a lower bound.
		}
		isAdjacent := before.bootID == after.bootID && before.sequence+1 == after.sequence
		isAwaited := !isAdjacent && !l.runs.isFinalGap(before, after)
		e.addPair(index, isAwaited, !isAdjacent && !isAwaited && !l.isLoaded(before.time, after.time))
	}
	if len(e.passStarts) > 1 && l.loaded[len(l.loaded)-1].ToUnixMilli < l.extent.ToUnixMilli {
		e.isTailFinal = true // An earlier pass has ended the search for the readings that continue the last one.
	}
	e.points.sumEnergies()
	e.findNeighborhoods()
	return e
}

// addPair computes the state of the point at index from that of its predecessor.
func (e *meterEvidence) addPair(index int, isAwaited, isSkipped bool) {
	before, after, state := &e.points[index-1], &e.points[index], e.states[index-1]
	duration := e.points.getDuration(index)
	state.isSkipped, state.elapsed = isSkipped, state.elapsed+duration
	// Equal registers continue each other, unless they are zero and the battery has run since their last change.
	hasPending := state.sampled != e.states[max(state.changeIndex-1, 0)].sampled
	state.isReset = before.epoch != after.epoch &&
		(before.registers != after.registers || after.registers == Energy{} && hasPending)
	if before.registers != after.registers {
		state.changeIndex = index
	}
	if isAwaited {
		state.awaitedCount++
	}
	if after.batteryPower.Abs() >= minLaggingPower {
		state.runningIndex = index
	}
	for number, direction := range registerDirections {
		// A command times out without its controller, so the earlier power does not last through a gap.
		state.sampled[number] += max(0,
			int64(before.batteryPower)*int64(direction)*min(duration, maxRefreshTime).Milliseconds(),
			int64(after.batteryPower)*int64(direction)*min(duration, lagSearchMargin).Milliseconds())
	}
	e.states[index] = state
}

func (e *meterEvidence) isReset(index int) bool { return e.states[index].isReset }

// isGap reports whether the site took no valid, dated reading for over MaxMeterGap before the point at index.
func (e *meterEvidence) isGap(index int) bool {
	return e.points.getDuration(index) > MaxMeterGap && !e.states[index].isSkipped
}

// getFall returns the energy by which the registers of one epoch fell at the point at index.
func (e *meterEvidence) getFall(index int) Energy {
	if e.isReset(index) {
		return Energy{}
	}
	return e.points[index-1].registers.subtract(e.points[index].registers).computeMax(Energy{})
}

// isIrregular reports whether the registers changed at the point at index in a way that no time can be assigned to.
func (e *meterEvidence) isIrregular(index int) bool {
	return e.isReset(index) || e.states[index].changeIndex == index && (e.isGap(index) || e.getFall(index) != Energy{})
}
