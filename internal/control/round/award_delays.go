package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// A status shows a change of power up to a report interval late, and later still if the inverter is slow. So a meter
// first saves the error that the leader has seen, and corrects it once all statuses of that time have arrived. The time
// of each change is known only within a window, which bounds the true error.

// maxStatusDelay bounds the time by which a change is backdated.
const maxStatusDelay = lease.ReportInterval + time.Second

// powerCorrection relates the power of some sites at one time to what the leader then knew of it.
type powerCorrection struct {
	// shift is the probable difference, and doubt the range of the true difference less shift.
	shift units.Watts
	doubt lease.PowerRange
	// magnitude bounds the true difference.
	magnitude units.Watts
}

func (c *powerCorrection) add(other powerCorrection) {
	c.shift, c.magnitude = c.shift+other.shift, c.magnitude+other.magnitude
	c.doubt = lease.PowerRange{Min: c.doubt.Min + other.doubt.Min, Max: c.doubt.Max + other.doubt.Max}
}

// delayedPower holds the steps of a powerCorrection by their time.
type delayedPower map[fleet.UnixMilli]powerCorrection

func (d delayedPower) addStep(at fleet.UnixMilli, step powerCorrection) {
	step.add(d[at])
	d[at] = step
}

// changeWindow holds the earliest, the probable and the latest time of a change of power.
type changeWindow struct{ earliest, probable, latest units.Instant }

// backdateChange records that the power of zone, which the leader changes at now, has really changed in window.
func (s *dispatchState) backdateChange(zone *zoneState, power units.Watts, now units.Instant, window changeWindow) {
	if power == 0 {
		return
	}
	if zone.delayed == nil {
		zone.delayed = delayedPower{}
	}
	seenAt := s.intervals[0].Start
	convert := func(at units.Instant) fleet.UnixMilli {
		return seenAt.Add(max(at.Sub(now), -maxStatusDelay).Round(time.Millisecond))
	}
	before, after := lease.PowerRange{}.Extend(power), lease.PowerRange{}.Extend(-power)
	latest := convert(window.latest) + 1
	zone.delayed.addStep(convert(window.earliest)-1, powerCorrection{doubt: before, magnitude: power.Abs()})
	zone.delayed.addStep(convert(window.probable), powerCorrection{
		shift: power, doubt: lease.PowerRange{Min: after.Min - before.Min, Max: after.Max - before.Max},
	})
	zone.delayed.addStep(latest, powerCorrection{doubt: lease.PowerRange{Min: -after.Min, Max: -after.Max}})
	zone.delayed.addStep(seenAt, powerCorrection{shift: -power})
	zone.delayed.addStep(max(latest, seenAt), powerCorrection{magnitude: -power.Abs()})
}

// statusSample is the part of a site's statuses that dates its next change of power.
type statusSample struct {
	// setAt is the time of the first sample with setpoint.
	at, setAt units.Instant
	setpoint  units.Watts
	// The site has reached each of its recent setpoints between minDelay and maxDelay after it got it.
	minDelay, maxDelay time.Duration
}

// narrowDelay notes that the site has reached its setpoint between s.at and end, and returns the probable time. A signal
// and the reports have the same period, so the samples of one step alone would have the same bias in every step.
func (s *statusSample) narrowDelay(end units.Instant) units.Instant {
	lower, upper := s.at.Sub(s.setAt), end.Sub(s.setAt)
	if lower < s.maxDelay && s.minDelay < upper {
		lower, upper = max(lower, s.minDelay), min(upper, s.maxDelay)
	}
	s.minDelay, s.maxDelay = lower, upper
	return s.setAt.Add((lower + upper) / 2)
}

// backdatePower records when the site at index has changed from the power of previous to that of its input.
func (s *dispatchState) backdatePower(view *View, index units.SiteIndex, previous *siteInput) {
	input, now := &s.inputs[index], view.Now
	change := input.power - previous.power
	switch {
	case input.isResponsive && previous.isResponsive:
		input.sample = s.backdateStatus(now, previous, &view.Records[index])
	case change == 0:
	case !input.isResponsive && !previous.isResponsive: // An unseen report may have extended its lease.
		margin := view.boundStatementTimeError(index)
		s.backdateChange(
			input.zone,
			change,
			now,
			changeWindow{now.Add(-margin), now, now.Add(margin + lease.ReportInterval)},
		)
	default:
		s.backdateChange(input.zone, change, now, changeWindow{now.Add(-maxStatusDelay), now, now.Add(intervalGuard)})
	}
}

// backdateStatus is backdatePower for a responsive site, and returns its new sample. The part that completes its previous
// setpoint is dated between the two samples, and the rest at the new one, which a site takes when its setpoint changes.
func (s *dispatchState) backdateStatus(
	now units.Instant,
	previous *siteInput,
	record *contact.StatusRecord,
) statusSample {
	sample, change := previous.sample, record.Status.Power-previous.power
	// SampledAt is the earliest possible time, and both directions of the link probably take equally long.
	roundTrip := max(record.ReceivedAt.Sub(record.SampledAt), 0)
	window := changeWindow{earliest: sample.at, latest: record.ReceivedAt}
	if completion := units.LimitAmount(change, sample.setpoint-previous.power); completion != 0 && sample.at != 0 {
		window.probable = sample.narrowDelay(record.SampledAt).Add(roundTrip / 2)
		s.backdateChange(previous.zone, completion, now, window)
		change -= completion
	}
	if sample.at == 0 || sample.setpoint != record.Status.Setpoint {
		sample.setpoint, sample.setAt, window.earliest = record.Status.Setpoint, record.SampledAt, record.SampledAt
	}
	window.probable = record.SampledAt.Add(roundTrip / 2)
	s.backdateChange(previous.zone, change, now, window)
	sample.at = record.SampledAt
	return sample
}

// collectDelayedPower moves the delayed power of each zone to the meters of the awards whose error depends on it. A zone
// under an inner target has errors of its own, unless an order includes that target, so its changes may not count.
func (l *leader) collectDelayedPower() {
	state := &l.dispatch
	targets := state.intervals[0].Targets
	for index, steering := range state.listSteeringTargets(targets) {
		zone := state.zones[index]
		for _, meter := range l.awards.meters {
			if len(meter.uncorrected) == 0 || len(zone.delayed) == 0 {
				continue
			}
			scope := meter.newest.scope
			containsBoth := func(target dispatch.Target) bool {
				return scopetree.Contains(target.Region, scope) && scopetree.Contains(target.Region, zone.scope)
			}
			if scopetree.Contains(scope, zone.scope) {
				own := dispatch.FindTarget(targets, scope)
				meter.delayed.addSteps(zone.delayed, own != nil && (steering.Region == scope || !own.AddsToRegions))
			} else if slices.ContainsFunc(targets, containsBoth) {
				meter.outerDelayed.addSteps(zone.delayed, scopetree.Contains(steering.Region, scope))
			}
		}
		clear(zone.delayed)
	}
}

// sumSilentDoubt returns the change of the power of scope if any of its silent sites have stopped.
func (s *dispatchState) sumSilentDoubt(scope int) lease.PowerRange {
	return lease.PowerRange{
		Min: -s.sumZones(scope, func(zone *zoneState) units.Watts { return zone.silentDischarging }),
		Max: s.sumZones(scope, func(zone *zoneState) units.Watts { return zone.silentCharging }),
	}
}

// getUncorrectedDoubt returns the fleet.AwardRecord.ErrorBelow and ErrorAbove of a sample until its correction.
func (s *awardSample) getUncorrectedDoubt() (below, above fleet.WattMilliseconds) {
	if s.errorFraction == 0 {
		return 0, 0
	}
	length := s.end - s.at
	return fleet.IntegratePower(s.error.Abs(), length), fleet.IntegratePower(s.interval.Up+s.interval.Down, length)
}

// correctError adds, for the samples that are older than maxStatusDelay, the difference that the delayed power makes.
func (m *awardMeter) correctError(now fleet.UnixMilli) {
	for ; len(m.uncorrected) > 0 && m.uncorrected[0].end.Add(maxStatusDelay) < now; m.uncorrected = m.uncorrected[1:] {
		sample := &m.uncorrected[0]
		below, above := sample.getUncorrectedDoubt()
		record := fleet.AwardRecord{Start: sample.getRecordStart(), ErrorBelow: -below, ErrorAbove: -above}
		for at := sample.at; at < sample.end; at++ {
			own, outer := m.delayed.advanceTo(at), m.outerDelayed.advanceTo(at)
			corrected := sample.computeError(own.shift, outer.shift)
			possible := lease.PowerRange{
				Min: sample.computeError(own.shift+own.doubt.Min+sample.silentDoubt.Min, outer.shift+outer.doubt.Min),
				Max: sample.computeError(own.shift+own.doubt.Max+sample.silentDoubt.Max, outer.shift+outer.doubt.Max),
			}
			record.Error += fleet.IntegratePower(corrected.Abs()-sample.error.Abs(), 1)
			record.ErrorBelow += fleet.IntegratePower(corrected.Abs()-possible.Clamp(0).Abs(), 1)
			record.ErrorAbove += fleet.IntegratePower(max(-possible.Min, possible.Max)-corrected.Abs(), 1)
		}
		if sample.errorFraction != 0 {
			m.unsaved.AddRecord(record)
		}
	}
	if len(m.uncorrected) == 0 {
		m.delayed, m.outerDelayed = correctionCursor{}, correctionCursor{}
	}
}

// correctionCursor sums steps in the order of their times.
type correctionCursor struct {
	// pending holds the steps from next on, and sum the earlier ones.
	pending delayedPower
	sum     powerCorrection
	next    fleet.UnixMilli
}

// addSteps adds steps. Unless isCertain, any part of each may not count.
func (c *correctionCursor) addSteps(steps delayedPower, isCertain bool) {
	if c.pending == nil {
		c.pending = delayedPower{}
	}
	for at, step := range steps {
		if !isCertain {
			step.doubt = lease.PowerRange{Min: -step.magnitude, Max: step.magnitude}
		}
		c.pending.addStep(max(at, c.next), step)
	}
}

// advanceTo returns the sum of the steps up to last. After a gap it searches all of them.
func (c *correctionCursor) advanceTo(last fleet.UnixMilli) powerCorrection {
	takeStep := func(step fleet.UnixMilli) {
		c.sum.add(c.pending[step])
		delete(c.pending, step)
	}
	if last > c.next {
		for step := range c.pending {
			if step < last {
				takeStep(step)
			}
		}
	}
	takeStep(last)
	c.next = last + 1
	return c.sum
}
