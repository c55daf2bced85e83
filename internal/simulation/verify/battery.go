package verify

import (
	"fmt"
	"math"
	"sort"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/history"
)

// segment is a part of a battery's trajectory with constant power. It lasts until the next one starts.
type segment struct {
	start            units.Instant
	chargeWh, drainW float64
	power            units.Watts
	meters           meters
	// isInjected marks a segment that an injected event began. The controller has yet to sample its effect.
	isInjected, isFailed, isIslanded bool
}

// meters are cumulative energy registers.
type meters struct{ chargedWh, dischargedWh float64 }

func (g *segment) getCharge(t units.Instant) float64 {
	return max(0, g.chargeWh-g.drainW*t.Sub(g.start).Hours())
}

// getMeters integrates power over the time of the battery's machine, whose clock has the given drift.
func (g *segment) getMeters(t units.Instant, drift float64) meters {
	energy := float64(g.power) * t.Sub(g.start).Hours() / (1 + drift)
	return meters{g.meters.chargedWh + max(0, -energy), g.meters.dischargedWh + max(0, energy)}
}

// trajectory is a battery's whole history. Its last segment is idle and has no end.
type trajectory []segment

// appendRecord replaces the part of the trajectory from t on. It returns an error if the record does
// not continue the trajectory, which means that a record is missing.
func (j *trajectory) appendRecord(t units.Instant, record *history.Battery, drift float64) error {
	segments := *j
	if len(segments) > 1 && segments[len(segments)-1].start > t && segments[len(segments)-2].power != 0 {
		segments = segments[:len(segments)-1]
	}
	isInjected := record.Event != ""
	if len(segments) > 0 {
		last := &segments[len(segments)-1]
		// On virtual time a command can share its instant with an event, whose segment is then empty.
		isInjected = isInjected || last.isInjected && last.start == t || record.Islanded && !last.isIslanded
		if t < last.start {
			return fmt.Errorf("the battery record at t=%d follows one at t=%d", t, last.start)
		}
		if expected := last.getCharge(t); record.Event == "" && math.Abs(expected-record.ChargeWh) > roundingWh {
			return fmt.Errorf("the battery record at t=%d has %.1f Wh, but its predecessor leads to %.1f Wh", t, record.ChargeWh, expected)
		}
	}
	next := segment{
		start: t, chargeWh: record.ChargeWh, meters: meters{record.ChargedWh, record.DischargedWh},
		isInjected: isInjected, isFailed: record.Failed, isIslanded: record.Islanded,
	}
	if record.Power != 0 && record.Until > t {
		next.power, next.drainW = record.Power, record.DrainW
		segments = append(segments, next)
		next = segment{
			start: record.Until, chargeWh: next.getCharge(record.Until), meters: next.getMeters(record.Until, drift),
			isFailed: record.Failed, isIslanded: record.Islanded,
		}
	}
	next.drainW = record.IdleDrainW
	segments = append(segments, next)
	*j = segments
	return nil
}

// findIndex returns the index of the segment that contains t, or 0 if t precedes all segments.
func (j trajectory) findIndex(t units.Instant) int {
	return max(0, sort.Search(len(j), func(index int) bool { return j[index].start > t })-1)
}

func (j trajectory) findSegment(t units.Instant) *segment { return &j[j.findIndex(t)] }

func (j trajectory) getEnd(index int) units.Instant {
	if index+1 == len(j) {
		return endOfTime
	}
	return j[index+1].start
}

// hasInjectedEvent reports whether an injected event or a failure affects the battery during window.
func (j trajectory) hasInjectedEvent(window interval) bool {
	for index := j.findIndex(window.start); index < len(j) && j[index].start <= window.end; index++ {
		if j[index].isInjected || j[index].isOffGrid() {
			return true
		}
	}
	return false
}
