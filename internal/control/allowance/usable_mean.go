package allowance

import (
	"slices"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// maxDropLead is the longest time before a drop of a limit from which the sites follow it.
const maxDropLead = CalendarGuard + lease.AnchorTimeGuard + lease.ReportInterval

// GetLowestUsable is GetLowest with the guards around the steps.
func (l *Limit) GetLowestUsable(start, end units.UnixMilli) Powers {
	return l.GetLowest(start.Add(-CalendarGuard), end.Add(maxDropLead))
}

// ListGuardedSteps returns the limit from start up to end without gaps, with the guards around its steps.
func (l *Limit) ListGuardedSteps(start, end units.UnixMilli) (steps []Step) {
	times := []units.UnixMilli{start, end}
	for step := range l.ListSteps(start.Add(-CalendarGuard), end.Add(maxDropLead)) {
		for _, at := range [...]units.UnixMilli{step.Start.Add(-maxDropLead), step.Start.Add(CalendarGuard)} {
			times = append(times, min(max(at, start), end))
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	for position, to := range times[1:] {
		from := times[position]
		steps = append(steps, Step{from, to, l.GetLowestUsable(from, to)})
	}
	return steps
}

// ComputeUsableDischarge returns the mean of ListGuardedSteps for the limit at index, as far as its sites can use it.
func (b *Book) ComputeUsableDischarge(index int, start, end units.UnixMilli) units.Watts {
	limit := &b.Limits[index]
	lowest := limit.GetLowestUsable(start, end)[Discharge]
	mean := lowest
	for _, step := range limit.ListGuardedSteps(start, end) {
		above := max(min(step.Power[Discharge], b.index.limits[index].ratedPower)-lowest, 0)
		mean += scalePower(above, units.Watts(step.End-step.Start), units.Watts(end-start))
	}
	return mean
}
