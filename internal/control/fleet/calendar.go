package fleet

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/contact"
)

// OperationAcceptClockStep is the operation of Change.AcceptClockStep.
const OperationAcceptClockStep Operation = "accept_clock_step"

// maxStepDelay is the time for which a node that has yet to apply an accepted step may still date readings without it.
const maxStepDelay = time.Minute

// The offsets of all time zones from UTC lie between these.
const minZoneOffset, maxZoneOffset = -12 * time.Hour, 14 * time.Hour

// ClockSteps describes the leader's calendar time when it planned an entry (R6). Its values are whole milliseconds.
type ClockSteps struct {
	// Accepted is the sum of the accepted steps that the entry's time includes.
	Accepted time.Duration
	// Held is how far the voters' wall clocks were ahead of that time, if that exceeds contact.MaxClockStep.
	Held time.Duration
}

// Calendar is the saved state of calendar time. It jumps only by accepted steps.
type Calendar struct {
	// Time and Steps are those of the newest entry.
	Time  UnixMilli
	Steps ClockSteps
	// AcceptedSteps is the value of ClockSteps.Accepted for the entries that are planned from now on.
	AcceptedSteps time.Duration
	// StepsBack is the sum of the magnitudes of the accepted steps back. No reading from before one of them has a
	// timestamp after RepeatedUntil.
	StepsBack     time.Duration `json:",omitempty"`
	RepeatedUntil UnixMilli     `json:",omitempty"`
	// StepCount is the number of accepted steps that Time includes, from cluster version 4 on.
	StepCount int `json:",omitempty"`
	// RecentSteps holds the newest contact.MaxRecentStepCount accepted steps, from cluster version 4 on.
	// It is never modified in place.
	RecentSteps []contact.AcceptedStep `json:",omitempty"`
	// Term is that of the entry of Time. It is zero before cluster version 4.
	Term uint64
	// NewestStepBack is zero before cluster version 4.
	NewestStepBack StepBack `json:",omitzero"`
}

// StepBack holds the last calendar time, and the IDs of the newest trades, before an accepted step back.
type StepBack struct {
	At             UnixMilli
	LastOrderID    OrderID
	LastScheduleID ScheduleID
	LastCallID     CallID
}

// BoundRepeatedTime returns the most by which accepted steps back have reduced the calendar time since timestamp.
func (c *Calendar) BoundRepeatedTime(timestamp UnixMilli) time.Duration {
	if timestamp > c.RepeatedUntil {
		return 0
	}
	return c.StepsBack
}

// GetSaved returns the values from which a node continues calendar time.
func (c *Calendar) GetSaved() contact.SavedCalendar {
	saved := contact.SavedCalendar{
		AcceptedSteps: c.AcceptedSteps, HeldStep: c.Steps.Held - (c.AcceptedSteps - c.Steps.Accepted),
		RecentSteps: c.RecentSteps,
	}
	if c.Time != 0 {
		saved.NewestTime = c.Time.Add(-c.Steps.Accepted).Time()
	}
	return saved
}

// acceptClockStep accepts the held step, if it is the one that the operator has seen.
func (t *transaction) acceptClockStep(expected time.Duration) *Refusal {
	steps := t.command.ClockSteps
	switch {
	case steps.Held == 0:
		return newRefusal(RefusedConflict, "no step of the voters' clocks is held")
	case (steps.Held - expected).Abs() > contact.MaxClockStep:
		return newRefusal(RefusedConflict, "the held step is %v, not %v", steps.Held.Round(time.Second), expected)
	}
	if refusal := t.checkStepTarget(t.command.Time.Add(steps.Held)); refusal != nil && t.ChecksClockStepTargets() {
		return refusal
	}
	// size is 0 if an earlier request has accepted the same step.
	size := steps.Accepted + steps.Held - t.Calendar.AcceptedSteps
	t.Calendar.AcceptedSteps += size
	if size != 0 && t.RecordsClockSteps() {
		step := contact.AcceptedStep{Time: t.command.Time.Add(-steps.Accepted), Size: size}
		recent := append(slices.Clip(t.Calendar.RecentSteps), step)
		t.Calendar.RecentSteps = recent[max(len(recent)-contact.MaxRecentStepCount, 0):]
	}
	if steps.Held < 0 && t.RecordsClockSteps() {
		t.Calendar.StepsBack -= steps.Held
		t.Calendar.RepeatedUntil = max(t.Calendar.RepeatedUntil, t.command.Time.Add(maxStepDelay))
	}
	return nil
}

// CheckStepBack refuses a new change that accepts a step back before the time that the previous one repeated is settled.
// Settlement needs NewestStepBack until then. It changes nothing.
func (s *State) CheckStepBack(change *Change, now UnixMilli) *Refusal {
	previous, isPending := s.Calendar.NewestStepBack.At, s.Calendar.IsStepPending()
	settledAt := previous.Add(commercial.PriceInterval + maxStepDelay)
	if *change.AcceptClockStep >= 0 || previous == 0 || now >= settledAt || isPending || s.FindResult(change) != nil {
		return nil
	}
	return newRefusal(RefusedConflict, "the time that the previous step back repeated is not settled yet; "+
		"accept this step once calendar time has passed %s", settledAt.FormatRFC3339())
}

// checkStepTarget refuses a step to a time in a closed month, whose further trades and earnings would appear in no
// report. The month had ended in the time zone of every site when it was closed.
func (s *State) checkStepTarget(target UnixMilli) *Refusal {
	for _, offset := range [...]time.Duration{0, minZoneOffset, maxZoneOffset} {
		closed := s.ClosedMonths.Find(target.Add(offset).Time().Format("2006-01"))
		if closed != nil && (offset == 0 || target < closed.ClosedAt) {
			return newRefusal(RefusedConflict, "the step leads into the closed month %s; "+
				"accept it once the clocks have passed that month in every time zone, or its closing", closed.Month)
		}
	}
	return nil
}

// advanceCalendar saves the command's time. The first command after an accepted step moves what runs for a duration.
func (t *transaction) advanceCalendar() {
	if !t.SavesCalendarTime() {
		return
	}
	step := t.command.ClockSteps.Accepted - t.Calendar.Steps.Accepted
	t.recordOutage(t.Calendar.Time.Add(step))
	t.Calendar.Time, t.Calendar.Steps = t.command.Time, t.command.ClockSteps
	if step == 0 {
		return
	}
	for index := range t.Sites {
		t.shiftSiteTimes(&t.Sites[index], step)
	}
	t.Offline.shiftParts(step)
	t.Limits.ShiftTimes(step)
	shiftTimes(step, &t.RecoveredAt)
	steppedAt := t.command.Time.Add(-step)
	t.shiftCalls(steppedAt, step)
	t.Orders.shiftActive(steppedAt, step, t.RecordsClockSteps())
	if step < 0 {
		t.Schedules.markDelivered(steppedAt)
		t.Awards.markDelivered(steppedAt)
	}
	if t.RecordsClockSteps() {
		t.splitSignals(steppedAt, step)
		t.ReachBounds.splitAtStep(steppedAt, t.command.Time)
		t.shiftEvents(step)
		t.Calendar.StepCount++
		if step < 0 {
			t.Calendar.NewestStepBack = StepBack{steppedAt, t.Orders.LastID, t.Schedules.LastID, t.Calls.getLastID()}
		}
	}
}

// ShiftsSiteDeadlines reports whether an accepted step moves Site.Doubt and Site.Lapse.
func (s *State) ShiftsSiteDeadlines() bool { return s.hasVersion7() }

// IsStepPending reports whether calendar time includes an accepted step by which no entry has moved the saved times.
func (c *Calendar) IsStepPending() bool { return c.AcceptedSteps != c.Steps.Accepted }

// shiftSiteTimes moves the times that site measures by its own clock.
func (s *State) shiftSiteTimes(site *Site, step time.Duration) {
	site.AnchorTime = site.AnchorTime.Add(step)
	shiftTimes(step, &site.InverterSince, &site.ReleasedOfflineEnd, &site.RestAnchorTime)
	if s.ShiftsSiteDeadlines() {
		shiftTimes(step, &site.Doubt.Until, &site.Lapse.StepTime)
	}
	if site.Statement != nil && s.RecordsClockSteps() {
		site.Statement = site.Statement.shiftChanges(step)
	}
}

// shiftTimes adds step to each of times that is not zero.
func shiftTimes(step time.Duration, times ...*UnixMilli) {
	for _, at := range times {
		if *at != 0 {
			*at = at.Add(step)
		}
	}
}

// shiftChanges returns a copy whose changes are later by step. A site keeps to its statement by its own clock.
func (s SavedStatement) shiftChanges(step time.Duration) *SavedStatement {
	s.Changes = slices.Clone(s.Changes)
	for index := range s.Changes {
		s.Changes[index].Offset += step
	}
	return &s
}

// shiftActive starts a new run of each active order. A step back moves the order, so that it runs for no longer than
// its duration.
func (b *OrderBook) shiftActive(steppedAt UnixMilli, step time.Duration, recordsSteps bool) {
	for index := range b.Open {
		order := &b.Open[index]
		if order.State != OrderActive || step > 0 && !recordsSteps {
			continue
		}
		order.EarlierRuns = cutLastRun(order.ListRuns(), steppedAt)
		if recordsSteps {
			order.StepCount++
		}
		if step > 0 {
			order.SkippedTime += step
			continue
		}
		order.Start, order.SavedAt = order.Start.Add(step), order.SavedAt.Add(step)
		order.Run.SampledUntil = max(order.Run.SampledUntil.Add(step), 0)
	}
}

// markDelivered keeps the open schedules from delivering any time before until again. It splits the interval that
// contains until, which changes nothing that is owed.
func (b *ScheduleBook) markDelivered(until UnixMilli) {
	b.advance(until)
	for index := range b.Open {
		schedule := &b.Open[index]
		remaining := schedule.ListRemaining(until)
		if first := remaining[0]; first.Start < until {
			halves := []ScheduleInterval{first, first}
			halves[0].End, halves[1].Start = until, until
			ended := schedule.Intervals[:len(schedule.Intervals)-len(remaining)]
			schedule.Intervals = slices.Concat(ended, halves, remaining[1:])
		}
		schedule.DeliveredUntil = max(schedule.DeliveredUntil, until)
	}
}
