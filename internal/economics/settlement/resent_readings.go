package settlement

import (
	"math"
	"slices"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// listUndated returns the undatedPeriods of site for reading period. A site that was cut off before a backup sends its
// earlier readings again too, so they have the lost step.
func (r *meterReaders) listUndated(site units.SiteIndex, period Period, inputs *Inputs) ([]undatedPeriod, error) {
	all := inputs.undatedPeriods
	for _, undated := range inputs.undatedPeriods {
		earlier := period.intersect(Period{undated.Start.Add(-polledAge), undated.Start.Add(-telemetry.MaxMeterGap)})
		if undated.step == 0 || earlier.isEmpty() {
			continue
		}
		isResent, err := r.hasResentReading(site, earlier, undated, inputs)
		if err != nil {
			return nil, err
		}
		if isResent {
			all = append(slices.Clip(all), undatedPeriod{
				Period: Period{earlier.Start, undated.Start}, mayRepeat: undated.mayRepeat,
			})
		}
	}
	return all, nil
}

// hasResentReading reports whether a reading at either end of period, or the next one, is dated like the site's first
// after the recovery of undated.
func (r *meterReaders) hasResentReading(site units.SiteIndex, period Period, undated undatedPeriod, inputs *Inputs,
) (bool, error) {
	listFrom := func(start fleet.UnixMilli, limit int) ([]telemetry.Reading, error) {
		page, err := r.listReadings(telemetry.ReadingQuery{
			Site: site, Limit: limit,
			Range: telemetry.TimeRange{FromUnixMilli: int64(start), ToUnixMilli: math.MaxInt64 / 2},
		})
		return page.Readings, err
	}
	recovered, err := listFrom(undated.End.Add(-lease.Duration), 1)
	if err != nil || len(recovered) == 0 {
		return false, err
	}
	for _, start := range [...]fleet.UnixMilli{period.Start.Add(-telemetry.MaxMeterGap), period.End} {
		readings, err := listFrom(start, 2*stepPageSize)
		if err != nil {
			return false, err
		}
		for _, reading := range readings {
			if reading.Sequence == 1 && reading.CorrectedUnixMilli > int64(period.End.Add(undated.step.Abs())) {
				return false, nil // The site started later.
			}
			step := measureSiteStep([]telemetry.Reading{reading, recovered[0]}, inputs.calendar).size
			if step.Abs() < (step - undated.step).Abs() {
				return true, nil
			}
			if reading.CorrectedUnixMilli >= int64(period.End) {
				return false, nil
			}
		}
	}
	return false, nil
}
