package contact

import (
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// MaxClockStep is the largest difference from the voters' wall clocks that calendar time closes by itself, by running
// 1% faster or slower. A larger difference is a step, which is held until an operator accepts it (R6).
const MaxClockStep = 5 * time.Second

// SavedCalendar is what the control log holds about calendar time.
type SavedCalendar struct {
	// NewestTime is the time of the newest entry, without accepted steps. It is zero if the log has none.
	NewestTime time.Time
	// AcceptedSteps is the sum of all accepted steps, and HeldStep the step that was held at the newest entry.
	AcceptedSteps, HeldStep time.Duration
	RecentSteps             []AcceptedStep
}

// MaxRecentStepCount bounds SavedCalendar.RecentSteps.
const MaxRecentStepCount = 32

// AcceptedStep is a step of calendar time by Size. Time includes no accepted step, so it never repeats.
type AcceptedStep struct {
	Time units.UnixMilli
	Size time.Duration
}

// RemoveSteps returns a calendar time without the accepted steps that it includes. isUnique is false for a time that a
// step has skipped or repeated.
func (c SavedCalendar) RemoveSteps(at units.UnixMilli) (withoutSteps units.UnixMilli, isUnique bool) {
	included, end, matchCount := c.AcceptedSteps, units.UnixMilli(math.MaxInt64), 0
	for _, step := range slices.Backward(append([]AcceptedStep{{Time: math.MinInt64}}, c.RecentSteps...)) {
		if candidate := at.Add(-included); step.Time <= candidate && candidate < end {
			withoutSteps, matchCount = candidate, matchCount+1
		}
		included, end = included-step.Size, step.Time
	}
	return withoutSteps, matchCount == 1
}

// TimeConverter converts instants of the monotonic clock to calendar time.
type TimeConverter struct {
	offset time.Duration
	saved  SavedCalendar
}

// GetTimeConverter returns a converter that agrees with GetFleetTime.
func (e *Exchange) GetTimeConverter(at Time) TimeConverter {
	return TimeConverter{time.Duration(e.GetFleetTime(at).UnixNano() - int64(at.Now)), e.calendar.saved}
}

// ConvertInstant dates an instant without the steps that were accepted after it, as the trades of its time are.
func (c TimeConverter) ConvertInstant(instant units.Instant) time.Time {
	converted := time.Unix(0, int64(instant.Add(c.offset)))
	withoutSteps := converted.Add(-c.saved.AcceptedSteps)
	for _, step := range c.saved.RecentSteps {
		if withoutSteps.Before(step.Time.Time()) {
			converted = converted.Add(-step.Size)
		}
	}
	return converted
}

// calendar is a node's calendar time. The leader steers its own toward the voters' wall clocks, and the other nodes
// follow the leader's. Every comparison of two clocks is a range that a message's delay can widen but not move.
type calendar struct {
	saved SavedCalendar
	// offset is calendar time, without accepted steps, minus the monotonic clock. It is valid if isRunning.
	offset    time.Duration
	isRunning bool
	// newestVoterMeasuredAt is the latest time at which this process measured the clock of a voter for the first time.
	newestVoterMeasuredAt units.Instant
	// adjustedAt is the time of the last AdjustCalendar. It is zero unless this node leads.
	adjustedAt units.Instant
	// deferredStep is the part of a step back of the clocks that is not closed during a call. The other nodes copy it
	// from the leader. lastDifference is this leader's newest difference within MaxClockStep, as of lastDifferenceAt.
	deferredStep, lastDifference time.Duration
	lastDifferenceAt             units.Instant
}

const (
	// missingClockTimeout bounds the wait for a further voter's clock after a restart of all voters.
	missingClockTimeout = 30 * time.Second
	// minDeferredStep is the least fall of the clocks' difference, beyond their drift, that counts as a step.
	minDeferredStep = 250 * time.Millisecond
	// maxDeferredStep leaves room for drift, which would otherwise turn a deferred step into a held one.
	maxDeferredStep = MaxClockStep - 2*minDeferredStep
)

// deferStep returns the part of difference to close now. During a call, that omits steps back and the difference from
// before the call, which would lengthen it. It includes drift, because the monotonic clock may run fast.
func (c *calendar) deferStep(difference time.Duration, now units.Instant, hasCall bool) time.Duration {
	fall := c.lastDifference - difference
	if !hasCall {
		c.deferredStep = difference
	} else if c.lastDifferenceAt != 0 && fall > minDeferredStep+lease.BoundDrift(now.Sub(c.lastDifferenceAt)) {
		c.deferredStep -= fall
	}
	c.deferredStep = min(max(c.deferredStep, difference, -maxDeferredStep), 0)
	c.lastDifference, c.lastDifferenceAt = difference, now
	if !hasCall {
		return difference
	}
	return min(difference-c.deferredStep, 0)
}

// unknownClockOffset is the range of a clock that has not been measured.
var unknownClockOffset = clockOffset{min: math.MinInt64, max: math.MaxInt64}

func (o clockOffset) isKnown() bool { return o != unknownClockOffset }

// clampOffset returns the value in the range that is nearest to offset.
func (o clockOffset) clampOffset(offset time.Duration) time.Duration {
	return min(max(offset, o.min), o.max)
}

func (t Time) getWallOffset() time.Duration { return time.Duration(t.Wall.UnixNano() - int64(t.Now)) }

// SetSavedCalendar must be called after each change of the replicated state.
func (e *Exchange) SetSavedCalendar(saved SavedCalendar) { e.calendar.saved = saved }

// GetFleetTime returns the calendar time.
func (e *Exchange) GetFleetTime(at Time) time.Time {
	return time.Unix(0, int64(at.Now.Add(e.getCalendarOffset(at)+e.calendar.saved.AcceptedSteps)))
}

// GetHeldStep returns how far the clocks of a majority of all voters are ahead of calendar time, or behind it if
// negative. It returns 0 unless that exceeds MaxClockStep.
func (e *Exchange) GetHeldStep(at Time) time.Duration {
	if difference := e.getClockDifference(at); difference.Abs() > MaxClockStep {
		return difference
	}
	return 0
}

// AdjustCalendar moves the leader's calendar time toward the voters' clocks. It returns false, and the leader must
// write no entry, while calendar time is unknown: all voters have restarted, and HasCalendarTime awaits their clocks.
// Without maySpeedUp, calendar time runs no faster than the monotonic clock, so that no duration is cut short,
// and slower only by their drift.
func (e *Exchange) AdjustCalendar(at Time, maySpeedUp bool) bool {
	c := &e.calendar
	if !e.HasCalendarTime(at) {
		return false
	}
	difference := e.getClockDifference(at)
	if c.adjustedAt == 0 {
		c.offset, c.isRunning = max(e.getCalendarOffset(at), c.getEarliestOffset(at.Now)), true
		c.lastDifferenceAt = 0
	} else if difference.Abs() <= MaxClockStep {
		limit := lease.BoundDrift(at.Now.Sub(c.adjustedAt))
		c.offset += clockOffset{min: -limit, max: limit}.clampOffset(c.deferStep(difference, at.Now, !maySpeedUp))
	}
	c.adjustedAt = at.Now
	return true
}

// HasCalendarTime reports whether AdjustCalendar would succeed. After a restart of all voters, that needs the clocks of
// a majority. If those disagree, it awaits the others for missingClockTimeout, because a wrong start becomes a held step.
func (e *Exchange) HasCalendarTime(at Time) bool {
	if e.calendar.isRunning {
		return true
	}
	majority := e.boundMajorityClock(at)
	if !majority.isKnown() {
		return false
	}
	isMissing := func(voter units.NodeID) bool { return voter != e.self && e.findLink(voter).wallMeasuredAt == 0 }
	return majority.max <= majority.min+MaxClockStep || !slices.ContainsFunc(e.voters, isMissing) ||
		at.Now.Sub(e.calendar.newestVoterMeasuredAt) >= missingClockTimeout
}

// StopAdjustingCalendar makes this node follow the calendar time of the next leader.
func (e *Exchange) StopAdjustingCalendar() { e.calendar.adjustedAt = 0 }

func (e *Exchange) getClockDifference(at Time) time.Duration {
	offset := e.getCalendarOffset(at) + e.calendar.saved.AcceptedSteps
	return e.boundMajorityClock(at).clampOffset(offset) - offset
}

// getEarliestOffset returns the offset at which calendar time is that of the newest entry.
func (c *calendar) getEarliestOffset(now units.Instant) time.Duration {
	if c.saved.NewestTime.IsZero() {
		return math.MinInt64
	}
	return time.Duration(c.saved.NewestTime.UnixNano() - int64(now))
}

// getCalendarOffset returns calendar.offset or, before that is set, the value from which it would start. No monotonic
// clock spans a restart of all voters, so the start is the earliest time that the wall clocks and the log allow.
func (e *Exchange) getCalendarOffset(at Time) time.Duration {
	c := &e.calendar
	if c.isRunning {
		return c.offset
	}
	majority := e.boundMajorityClock(at)
	offset := majority.clampOffset(at.getWallOffset())
	if majority.isKnown() && offset-majority.min > MaxClockStep {
		offset = majority.min
	}
	offset -= c.saved.AcceptedSteps
	// The step that was held before the restart may still be in the clocks, or may have been corrected since.
	withoutStep, earliest := offset-c.saved.HeldStep, c.getEarliestOffset(at.Now)
	if earlier := min(offset, withoutStep); earlier+MaxClockStep >= earliest {
		return max(earlier, earliest)
	}
	return max(offset, withoutStep, earliest)
}

// boundMajorityClock returns the offsets that no majority of all voters contradicts: a majority of their wall clocks is
// surely at or after min, and a majority at or before max. Clocks that disagree leave a wide range.
func (e *Exchange) boundMajorityClock(at Time) clockOffset {
	own := at.getWallOffset()
	if len(e.voters) == 0 {
		return clockOffset{min: own, max: own}
	}
	lowerBounds, upperBounds := make([]time.Duration, 0, 8), make([]time.Duration, 0, 8)
	for _, voter := range e.voters {
		bounds := clockOffset{min: own, max: own}
		if voter != e.self {
			bounds = e.findLink(voter).boundWallOffset(at.Now)
		}
		lowerBounds, upperBounds = append(lowerBounds, bounds.min), append(upperBounds, bounds.max)
	}
	slices.Sort(lowerBounds)
	slices.Sort(upperBounds)
	return clockOffset{min: lowerBounds[(len(e.voters)-1)/2], max: upperBounds[len(e.voters)/2]}
}

// boundWallOffset returns the range of the node's wall clock minus the local monotonic clock.
func (l *link) boundWallOffset(now units.Instant) clockOffset {
	if l.wallMeasuredAt == 0 {
		return unknownClockOffset
	}
	drift := lease.BoundDrift(now.Sub(l.wallMeasuredAt))
	return clockOffset{min: l.wallOffset.min - drift, max: l.wallOffset.max + drift}
}

// fillClocks adds this node's clocks to an outgoing batch.
func (e *Exchange) fillClocks(batch *Batch, at Time) {
	batch.Stamp, batch.UnixNano = at.Now, at.Wall.UnixNano()
	if e.calendar.isRunning {
		batch.CalendarUnixNano = int64(at.Now.Add(e.calendar.offset))
		batch.IsCalendarSource, batch.DeferredStep = e.calendar.adjustedAt != 0, e.calendar.deferredStep
	}
}

// receiveClocks measures the sender's clocks. The batch must echo a stamp of this process, because it was then sent
// between that stamp and now. A node that has just started takes its calendar time from any voter that has one.
func (e *Exchange) receiveClocks(sender *link, batch *Batch, now units.Instant) {
	sentAfter := min(sender.tightestEcho.ComputeEarliest(batch.Stamp), now)
	boundOffset := func(unixNano int64) clockOffset {
		return clockOffset{min: time.Duration(unixNano - int64(now)), max: time.Duration(unixNano - int64(sentAfter))}
	}
	if sender.wallMeasuredAt == 0 && slices.Contains(e.voters, sender.node) {
		e.calendar.newestVoterMeasuredAt = now
	}
	sender.wallOffset, sender.wallMeasuredAt = boundOffset(batch.UnixNano), now
	c, bounds := &e.calendar, boundOffset(batch.CalendarUnixNano)
	switch {
	case batch.CalendarUnixNano == 0 || c.adjustedAt != 0 || !slices.Contains(e.members, sender.node):
	case !c.isRunning:
		c.offset, c.isRunning = bounds.min+(bounds.max-bounds.min)/2, bounds.max-bounds.min <= fleetTimeError
	case batch.IsCalendarSource:
		c.offset, c.deferredStep = bounds.clampOffset(c.offset), batch.DeferredStep
	}
}
