package verify

import (
	"fmt"
	"math"
	"sort"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// segment is a part of a battery's trajectory with constant power. It lasts until the next one starts.
type segment struct {
	start            units.Instant
	chargeWh, drainW float64
	power            units.Watts
	// isInjected marks a segment that an injected event began. The controller has yet to sample its effect.
	isInjected, isFailed, isIslanded bool
}

// meters are cumulative energy registers.
type meters struct{ chargedWh, dischargedWh float64 }

func (g *segment) getCharge(t units.Instant) float64 {
	return max(0, g.chargeWh-g.drainW*t.Sub(g.start).Hours())
}

// getMeters returns the registers at t, which is in the segment at index. It integrates power over the time of the
// battery's machine.
func (s *site) getMeters(index int, t units.Instant) meters {
	part, initial := &s.battery[index], s.recording.meters[index]
	energy := float64(part.power) * t.Sub(part.start).Hours() / (1 + s.clock.drift)
	return meters{initial.chargedWh + max(0, -energy), initial.dischargedWh + max(0, energy)}
}

// trajectory is a battery's whole history. Its last segment is idle and has no end.
type trajectory []segment

// appendBatteryRecord replaces the part of the trajectory from t on. It returns an error if the record does
// not continue the trajectory, which means that a record is missing.
func (s *site) appendBatteryRecord(t units.Instant, record *history.Battery) error {
	segments := s.battery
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
			return fmt.Errorf(
				"the battery record at t=%d has %.1f Wh, but its predecessor leads to %.1f Wh",
				t,
				record.ChargeWh,
				expected,
			)
		}
	}
	s.battery, s.recording.meters = segments, s.recording.meters[:len(segments)]
	next := segment{
		start: t, chargeWh: record.ChargeWh,
		isInjected: isInjected, isFailed: record.Failed, isIslanded: record.Islanded,
	}
	nextMeters := meters{record.ChargedWh, record.DischargedWh}
	if record.Power != 0 && record.Until > t {
		next.power, next.drainW = record.Power, record.DrainW
		s.appendSegment(next, nextMeters)
		nextMeters = s.getMeters(len(segments), record.Until)
		next = segment{
			start: record.Until, chargeWh: next.getCharge(record.Until),
			isFailed: record.Failed, isIslanded: record.Islanded,
		}
	}
	next.drainW = record.IdleDrainW
	s.appendSegment(next, nextMeters)
	return nil
}

func (s *site) appendSegment(next segment, initial meters) {
	s.battery, s.recording.meters = append(s.battery, next), append(s.recording.meters, initial)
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
