package allowance

import (
	"slices"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// maxDropLead is the longest time before a drop of a limit from which the sites follow it.
const maxDropLead = CalendarGuard + lease.AnchorTimeGuard + lease.ReportInterval

// ComputeUsableDischarge returns the mean discharge that the limit at index leaves a claim of maxPower from start up to
// end, with the guards around its steps. Such a claim cannot make up for a lower step in a higher one.
func (b *Book) ComputeUsableDischarge(index int, start, end units.UnixMilli, maxPower units.Watts) units.Watts {
	limit, times := &b.Limits[index], []units.UnixMilli{start, end}
	getLowest := func(from, to units.UnixMilli) units.Watts {
		return limit.GetLowest(from.Add(-CalendarGuard), to.Add(maxDropLead))[Discharge]
	}
	for step := range limit.ListSteps(start.Add(-CalendarGuard), end.Add(maxDropLead)) {
		for _, at := range [...]units.UnixMilli{step.Start.Add(-maxDropLead), step.Start.Add(CalendarGuard)} {
			times = append(times, min(max(at, start), end))
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	lowest, usable := getLowest(start, end), min(maxPower, b.index.limits[index].ratedPower)
	mean := lowest
	for position, to := range times[1:] {
		from := times[position]
		above := max(min(getLowest(from, to), usable)-lowest, 0)
		mean += scalePower(above, units.Watts(to-from), units.Watts(end-start))
	}
	return mean
}
