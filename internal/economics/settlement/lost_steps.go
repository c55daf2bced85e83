package settlement

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	// minLostStep is the least step that an operator can accept, less the error of a timestamp.
	minLostStep = contact.MaxClockStep - time.Second
	// stepSearchMargin is the time around a lost period whose readings are compared.
	stepSearchMargin = time.Minute
	// stepLookback replaces that margin before the period if it shows no step, because a backup
	// lacks the last readings of sites that were cut off.
	stepLookback = time.Hour
	// stepPageSize covers stepSearchMargin twice, and the readings that follow.
	stepPageSize = 128
	// At most maxStepCandidateCount sites are read for a lost period, until stepSampleSize of them have evidence.
	maxStepCandidateCount, stepSampleSize = 256, 9
)

// undatedPeriod is a time whose readings may be dated on the wrong side of a clock step that a recovery has lost.
// See journal/settlement-after-a-recovery.md.
type undatedPeriod struct {
	Period
	// mayRepeat is set for a step back, after which a trade has the energy of two passes.
	mayRepeat bool
	// step is the size of the lostStep that the readings show, or zero.
	step time.Duration
	// The readings that were taken in shifted are most likely dated off by shift, which is negative or zero.
	shifted Period
	shift   time.Duration
}

// lostStep is the amount by which calendar time has moved against a site's clocks.
type lostStep struct {
	size time.Duration
	// datedUntil is the newest timestamp of the compared readings that lack the step, without the known steps.
	datedUntil fleet.UnixMilli
}

// addUndatedPeriods returns a copy of inputs with the undatedPeriods that can overlap the time from start on.
func (s *Service) addUndatedPeriods(ctx context.Context, inputs *Inputs, start fleet.UnixMilli) (*Inputs, error) {
	inputs = new(*inputs)
	inputs.undatedPeriods = nil
	for index, lost := range inputs.lostPeriods {
		if lost.End <= start {
			continue
		}
		undated := undatedPeriod{Period: lost}
		step, err := s.measureLostStep(ctx, inputs, lost, lost.Start.Add(-stepSearchMargin))
		earliest := lost.Start.Add(-stepLookback)
		if index > 0 { // The step of an earlier recovery has its own period.
			earliest = max(earliest, inputs.lostPeriods[index-1].End)
		}
		if err == nil && step.size == 0 && earliest < lost.Start.Add(-stepSearchMargin) {
			if step, err = s.measureLostStep(ctx, inputs, lost, earliest); step.size != 0 {
				undated.Start = earliest
			}
		}
		if err != nil {
			return nil, fmt.Errorf("compare the timestamps around the recovery: %w", err)
		}
		// The acceptance of a held step leaves no trace, because the recovered cluster holds that step again.
		heldStep := inputs.heldSteps[index]
		if step.size == 0 && heldStep == 0 {
			continue
		}
		// If the clocks were corrected instead, all readings that were sent again are early by that step.
		startWithoutSteps, _ := inputs.calendar.RemoveSteps(lost.Start)
		if step.size < 0 && (step.size+heldStep).Abs() < minLostStep &&
			step.datedUntil < startWithoutSteps.Add(stepSearchMargin/2) {
			undated.shifted, undated.shift = Period{lost.Start, lost.End.Add(-lease.Duration)}, step.size
		}
		undated.Start, undated.mayRepeat = undated.Start.Add(min(step.size, 0)), step.size < 0 || heldStep < 0
		undated.step = step.size
		inputs.undatedPeriods = append(inputs.undatedPeriods, undated)
	}
	return inputs, nil
}

// shiftTimes returns the timestamps that the readings of the ascending times most likely have. They ascend too, so no
// energy counts twice. The readings that a shift moves before its period stay with the trades of that time.
func (i *Inputs) shiftTimes(times []int64) []int64 {
	for _, undated := range i.undatedPeriods {
		if undated.shift == 0 {
			continue
		}
		times = slices.Clone(times)
		for index, at := range times {
			if at := fleet.UnixMilli(at); undated.shifted.Start < at && at < undated.shifted.End {
				times[index] = int64(max(at.Add(undated.shift), undated.shifted.Start))
			}
		}
	}
	return times
}

// measureLostStep returns the step of at least half of a sample of sites from start to the end of lost, apart from the
// steps that the state has. Its size is 0 for less than minLostStep.
func (s *Service) measureLostStep(ctx context.Context, inputs *Inputs, lost Period, start fleet.UnixMilli,
) (lostStep, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	recoveredAt, end := lost.End.Add(-lease.Duration), lost.End.Add(stepSearchMargin)
	var steps []lostStep
	stride := len(inputs.Sites)/maxStepCandidateCount + 1
	for site := 0; site < len(inputs.Sites) && len(steps) < stepSampleSize; site += stride {
		var readings []telemetry.Reading
		for _, start := range [...]fleet.UnixMilli{start, recoveredAt} {
			page, err := s.meters.ListReadings(ctx, telemetry.ReadingQuery{
				Site: units.SiteIndex(site), Limit: stepPageSize,
				Range: telemetry.TimeRange{FromUnixMilli: int64(min(start, end)), ToUnixMilli: int64(end)},
			})
			if err != nil {
				return lostStep{}, err
			}
			readings = append(readings, page.Readings...)
		}
		coversPeriod := len(readings) > 0 && readings[0].CorrectedUnixMilli <= int64(lost.Start) &&
			readings[len(readings)-1].CorrectedUnixMilli >= int64(recoveredAt)
		if step := measureSiteStep(readings, inputs.calendar); step.size.Abs() >= minLostStep {
			steps = append(steps, step)
		} else if coversPeriod {
			steps = append(steps, lostStep{})
		}
	}
	if len(steps) == 0 {
		return lostStep{}, nil
	}
	slices.SortFunc(steps, compareMagnitudes)
	return steps[len(steps)/2], nil
}

// measureSiteStep returns the most by which the timestamps of a site's readings have moved against its clocks since the
// first was taken, without the steps of calendar. It modifies readings.
func measureSiteStep(readings []telemetry.Reading, calendar contact.SavedCalendar) (largest lostStep) {
	dated := readings[:0]
	for _, reading := range readings {
		at, isUnique := calendar.RemoveSteps(fleet.UnixMilli(reading.CorrectedUnixMilli))
		if isUnique && reading.Flags&wire.FlagTimeEstimated == 0 {
			reading.CorrectedUnixMilli = int64(at)
			dated = append(dated, reading)
		}
	}
	if len(dated) == 0 {
		return largest
	}
	first := dated[0]
	for _, reading := range dated { // A lost step back dates later readings before earlier ones.
		if reading.BootID == first.BootID && reading.Sequence < first.Sequence {
			first = reading
		}
	}
	for _, reading := range dated {
		elapsed := fleet.UnixMilli(reading.CorrectedUnixMilli - first.CorrectedUnixMilli).GetOffset()
		step := elapsed - reading.SampledAt.Sub(first.SampledAt)
		wallStep := elapsed - fleet.UnixMilli(reading.SiteUnixMilli-first.SiteUnixMilli).GetOffset()
		if reading.BootID != first.BootID && wallStep.Abs() < step.Abs() { // The host may have restarted.
			step = wallStep
		}
		if step.Abs() > largest.size.Abs() {
			largest.size = step
		}
		if step.Abs() < minLostStep {
			largest.datedUntil = max(largest.datedUntil, fleet.UnixMilli(reading.CorrectedUnixMilli))
		}
	}
	return largest
}

func compareMagnitudes(a, b lostStep) int { return cmp.Compare(a.size.Abs(), b.size.Abs()) }

// widenUndated gives the measurement of period the range of the site's rated power, if one of undated overlaps it.
func (s *Site) widenUndated(m *measurement, period Period, undated []undatedPeriod) {
	for _, other := range undated {
		if other.intersect(period).isEmpty() || s.isNew || s.IsInactive && s.InactiveFrom <= other.Start {
			continue
		}
		passCount := units.WattHours(1)
		if other.mayRepeat {
			passCount = 2
		}
		s.widenToRatedPower(m, period, passCount)
	}
}

func (s *Site) widenToRatedPower(m *measurement, period Period, passCount units.WattHours) {
	maxEnergy := passCount * telemetry.BoundUnobservedEnergy(s.getMaxPower(), (period.End-period.Start).GetOffset())
	m.EnergyRange, m.quality = m.include(-maxEnergy).include(maxEnergy), max(m.quality, qualityEstimated)
}
