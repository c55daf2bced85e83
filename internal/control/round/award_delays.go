package round

import (
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// A status shows a change of power up to a report interval late, and later still if the inverter is slow. So a meter
// first saves the error that the leader has seen, and corrects it once all statuses of that time have arrived.
const (
	// maxStatusDelay bounds the time by which a change is backdated.
	maxStatusDelay = lease.ReportInterval + time.Second
	// delayResolution is the length of a step of delayedPower, in milliseconds.
	delayResolution = 10
)

// delayedPower holds the steps of the power that sites had before the leader knew it. The key is a time divided by
// delayResolution.
type delayedPower map[fleet.UnixMilli]units.Watts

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

// backdatePower records when a responsive site has changed from previous to the power of record, and returns its new
// sample. The part that completes its previous setpoint is dated between the two samples, and the rest at the new one,
// which a site takes when its setpoint changes.
func (s *dispatchState) backdatePower(
	now units.Instant,
	previous *siteInput,
	record *contact.StatusRecord,
) statusSample {
	zone, change := previous.zone, record.Status.Power-previous.power
	addChange := func(power units.Watts, at units.Instant) {
		if power == 0 {
			return
		}
		if zone.delayed == nil {
			zone.delayed = delayedPower{}
		}
		seenAt := s.intervals[0].Start
		zone.delayed[seenAt.Add(-min(max(now.Sub(at), 0), maxStatusDelay))/delayResolution] += power
		zone.delayed[seenAt/delayResolution] -= power
	}
	sample := previous.sample
	if completion := units.LimitAmount(change, sample.setpoint-previous.power); completion != 0 && sample.at != 0 {
		addChange(completion, sample.narrowDelay(record.SampledAt))
		change -= completion
	}
	addChange(change, record.SampledAt)
	if sample.at == 0 || sample.setpoint != record.Status.Setpoint {
		sample.setpoint, sample.setAt = record.Status.Setpoint, record.SampledAt
	}
	sample.at = record.SampledAt
	return sample
}

// collectDelayedPower moves the delayed power of each zone to the meters of the awards that steer it.
func (l *leader) collectDelayedPower() {
	state := &l.dispatch
	for index, target := range state.listSteeringTargets(state.intervals[0].Targets) {
		zone := state.zones[index]
		for _, meter := range l.awards.meters {
			if len(meter.uncorrected) == 0 || target == nil || target.Region != meter.newest.scope {
				continue
			}
			for step, power := range zone.delayed {
				meter.delayed[step] += power
			}
		}
		clear(zone.delayed)
	}
}

// correctError adds, for the samples that are older than maxStatusDelay, the difference that the delayed power makes.
func (m *awardMeter) correctError(now fleet.UnixMilli) {
	for ; len(m.uncorrected) > 0 && m.uncorrected[0].end.Add(maxStatusDelay) < now; m.uncorrected = m.uncorrected[1:] {
		sample, record := &m.uncorrected[0], fleet.AwardRecord{}
		for at := sample.at; at < sample.end; {
			step := at / delayResolution
			m.advanceDelayedPower(step)
			end := min(sample.end, (step+1)*delayResolution)
			corrected := sample.error + units.Watts(sample.errorFraction*float64(m.delayedSum))
			record.Error, at = record.Error+fleet.IntegratePower(corrected.Abs()-sample.error.Abs(), end-at), end
		}
		if record.Start = sample.getRecordStart(); record.Error != 0 {
			m.unsaved.AddRecord(record)
		}
	}
	if len(m.uncorrected) == 0 {
		m.delayed, m.delayedSum, m.nextStep = delayedPower{}, 0, 0
	}
}

// advanceDelayedPower adds the steps up to last to delayedSum. After a gap it searches all of them.
func (m *awardMeter) advanceDelayedPower(last fleet.UnixMilli) {
	takeStep := func(step fleet.UnixMilli) {
		m.delayedSum += m.delayed[step]
		delete(m.delayed, step)
	}
	if last > m.nextStep {
		for step := range m.delayed {
			if step < last {
				takeStep(step)
			}
		}
	}
	takeStep(last)
	m.nextStep = last + 1
}
