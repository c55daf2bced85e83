package telemetry

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// neighborhood holds what the points around one point say about it. With an order in each second, a query needs each
// of these values over ten times. See journal/million-sites.md.
type neighborhood struct {
	// lookahead is the index of the first change or reset after the point, but at most that of the first point after
	// changeSearchTime, or of the last point.
	lookahead int
	// history is the index of the point before the last change up to this one, but at least that of the last point
	// before lagSearchMargin.
	history int
	// lookback is the index of the first point within MeterLookahead before this one. powerRefresh is that of the first
	// point at least maxPowerAge after it, or the count of points.
	lookback, powerRefresh int
	// bounds caches boundRegister, and lags estimatePairLags.
	bounds             [len(registerDirections)]units.WattHours
	lags               [2]units.WattHours
	hasBounds, hasLags bool
}

// findNeighborhoods needs the states of all points.
func (e *meterEvidence) findNeighborhoods() {
	var earliest, lookback, powerRefresh, lookahead int
	for index := range e.states {
		state := &e.states[index]
		advance := func(cursor *int, offset time.Duration) {
			for *cursor < len(e.states) && e.states[*cursor].elapsed < state.elapsed+offset {
				*cursor++
			}
		}
		advance(&earliest, -lagSearchMargin)
		advance(&lookback, -MeterLookahead)
		advance(&powerRefresh, maxPowerAge)
		lookahead = e.findLookahead(index, lookahead)
		e.neighborhoods[index] = neighborhood{
			lookahead: lookahead, history: max(max(state.changeIndex, earliest)-1, 0),
			lookback: lookback, powerRefresh: powerRefresh,
		}
	}
}

// findLookahead continues from previous, the result for the point before index.
func (e *meterEvidence) findLookahead(index, previous int) int {
	last := max(index, previous)
	for last+1 < len(e.points) && e.states[last].changeIndex <= index && (last == index || !e.isReset(last)) &&
		e.states[last].elapsed-e.states[index].elapsed < changeSearchTime {
		last++
	}
	return last
}
