package verify

import (
	"math"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// pendingGapFraction, of capacity, is how far a pending floor stays below the charge that it follows.
	// Without it, any self-discharge at a pending floor would count as a violation.
	pendingGapFraction = 1.0 / 20_000
	// floatErrorWh bounds the floating-point error of one site's charge.
	floatErrorWh = 1e-6
)

// floorTracker follows one site's active floors (E7) and the share that it holds.
type floorTracker struct {
	site *site
	// activeFloor is the part of the total floor that binds.
	// activeBase is the part of the base that precedes the share.
	activeFloor, activeBase       float64
	isBelowFloor, isShareReleased bool
	// islandedAt is the start of the present island, or 0.
	islandedAt units.Instant

	// held is the site's contribution to the reserve totals from heldSince on.
	held      linear
	heldSince units.Instant
	isLeased  bool
	changes   []reserveChange
}

// checkFloors checks P1 at both ends of every interval in which charge is linear and floors are
// constant. It appends the changes of the site's held share to changes.
func (a *analysis) checkFloors(s *site, changes []reserveChange) []reserveChange {
	tracker := floorTracker{site: s, activeBase: s.states[0].getBase(), changes: changes}
	for t := s.battery[0].start; t < a.run.SettledAt; {
		segmentIndex, stateIndex := s.battery.findIndex(t), s.findStateIndex(t)
		part, current := &s.battery[segmentIndex], &s.states[stateIndex]
		span := interval{t, min(s.battery.getEnd(segmentIndex), s.getStateEnd(stateIndex), a.run.SettledAt)}
		isLeased := current.mode == modeLeased && t < current.getDeadline() && t < s.retiredAt
		if isLeased {
			span.end = min(span.end, current.getDeadline())
		}
		if t < s.retiredAt {
			span.end = min(span.end, s.retiredAt)
		}
		tracker.updateFloors(segmentIndex, current, span)
		a.checkMargin(&tracker, part, span)
		tracker.recordHeldShare(part, current, span, isLeased)
		t = span.end
	}
	return tracker.changes
}

// updateFloors sets the floors that bind during span.
func (f *floorTracker) updateFloors(segmentIndex int, current *state, span interval) {
	part, lowestAt := &f.site.battery[segmentIndex], span.end
	if part.power > 0 {
		lowestAt = f.site.battery.getEnd(segmentIndex)
	}
	gap := pendingGapFraction * float64(f.site.Capacity)
	reached := part.getCharge(span.start) - gap
	lowest := min(reached, part.getCharge(lowestAt)-gap)
	switch {
	case part.isInjected || part.isFailed:
		f.activeFloor, reached = min(f.activeFloor, lowest), lowest
	case current.IsStop && part.power == 0: // Nothing replaces self-discharge (S5).
		reached = part.getCharge(span.end) - gap
		f.activeFloor = min(f.activeFloor, reached)
	case part.power > 0 && part.start < current.start:
		// A command that preceded the envelope cannot have respected its floors.
		reached = lowest
	}
	f.activeFloor = min(f.updateApplicableFloor(part, current, span.start), max(f.activeFloor, reached, 0))
	f.activeBase = min(current.getBase(), max(f.activeBase, f.activeFloor-float64(current.Share)))
}

func (a *analysis) checkMargin(f *floorTracker, part *segment, span interval) {
	charge := min(part.getCharge(span.start), part.getCharge(span.end))
	a.report.MinFloorMarginWh = min(a.report.MinFloorMarginWh, charge-f.activeFloor)
	wasBelowFloor := f.isBelowFloor
	f.isBelowFloor = charge < f.activeFloor-floatErrorWh
	if a.countCheck(SiteFloor, f.isBelowFloor && !wasBelowFloor) {
		a.addViolation(SiteFloor, span.end, "site %s: charge %.3f Wh is below the active floor of %.3f Wh, at %d W",
			f.site.id, charge, f.activeFloor, part.power)
	}
}

// recordHeldShare records the charge above the active base, clamped to [0, share], during span.
func (f *floorTracker) recordHeldShare(part *segment, current *state, span interval, isLeased bool) {
	offset, share := current.getShareOffset(f.activeBase), min(float64(current.Share), f.site.maxShareWh)
	if part.isOffGrid() || span.start >= f.site.retiredAt {
		share = 0
	}
	if part.isInjected && part.start == span.start {
		previousWh := min(f.held.advance(span.start.Sub(f.heldSince)).valueWh, float64(current.Share))
		lossWh := previousWh - min(max(f.activeFloor-offset, 0), share)
		f.changes = append(f.changes, reserveChange{time: span.start, region: f.site.region, excusedWh: max(0, lossWh)})
	}
	first, second := findCrossing(part, span, offset), findCrossing(part, span, offset+share)
	start := span.start
	for _, end := range []units.Instant{min(first, second), max(first, second), span.end} {
		if end <= start {
			continue
		}
		middle := part.getCharge(start+(end-start)/2) - offset
		held := linear{valueWh: min(max(middle, 0), share)}
		if middle > 0 && middle < share {
			held = linear{part.getCharge(start) - offset, -part.drainW}
		}
		f.setHeldShare(start, held, isLeased)
		start = end
	}
}

// findCrossing returns the instant in span at which the charge is nearest to chargeWh.
func findCrossing(part *segment, span interval, chargeWh float64) units.Instant {
	if part.drainW == 0 {
		return span.end
	}
	elapsed := (part.getCharge(span.start) - chargeWh) / part.drainW * float64(time.Hour)
	return min(span.end, span.start.Add(time.Duration(min(max(elapsed, 0), float64(span.end-span.start)))))
}

func (f *floorTracker) setHeldShare(t units.Instant, held linear, isLeased bool) {
	previous := f.held.advance(t.Sub(f.heldSince))
	if isLeased == f.isLeased && held.slopeW == previous.slopeW &&
		math.Abs(held.valueWh-previous.valueWh) < floatErrorWh {
		return
	}
	change := reserveChange{
		time:      t,
		region:    f.site.region,
		enforced:  held.subtract(previous),
		endsLease: f.isLeased && !isLeased,
	}
	if isLeased {
		change.leased = held
	}
	if f.isLeased {
		change.leased = change.leased.subtract(previous)
	}
	f.changes = append(f.changes, change)
	f.held, f.heldSince, f.isLeased = held, t, isLeased
}
