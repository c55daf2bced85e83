package economics

import (
	"time"

	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// Carryovers holds the ratchet peaks and the net metering credit with which each of a site's two bills starts.
type Carryovers struct {
	WithoutBattery, WithBattery tariff.Carryover
	// DependsUntil is the latest MeteredMonth.DependsUntil of the earlier months.
	DependsUntil units.UnixMilli
}

// GetCarryoverStart returns the start of the first month that can affect the bill of the month from monthStart.
func (g *Group) GetCarryoverStart(monthStart time.Time) time.Time {
	if g.Tariff == nil {
		return monthStart
	}
	return monthStart.AddDate(0, -g.Tariff.GetCarryoverMonthCount(monthStart.Month()), 0)
}

// BuildMonths returns a calendar for each month from start up to end.
func (g *Group) BuildMonths(start, end time.Time) (months []planner.Calendar) {
	for ; start.Before(end); start = start.AddDate(0, 1, 0) {
		months = append(months, g.BuildCalendar(start, start.AddDate(0, 1, 0), telemetry.TotalInterval))
	}
	return months
}

// ComputeCarryovers returns the carryovers of the month that follows months. The imported peaks count in both.
func (m *MonthSettler) ComputeCarryovers(
	site *Site, past planner.PastLoad, months []planner.Calendar, now time.Time, readUsage telemetry.UsageReader,
) (result Carryovers, _ error) {
	for _, calendar := range months {
		month, err := m.SettleMonth(site, calendar, now, readUsage)
		if err != nil {
			return result, err
		}
		if len(month.LoadKW.Values) == 0 {
			month.LoadKW = series.Series{Start: calendar.Intervals[0].Start, Step: calendar.Step, Values: []float64{0}}
			month.BilledKW = month.LoadKW
		}
		result.DependsUntil = max(result.DependsUntil, month.DependsUntil)
		importedPeak := past.MonthPeaks[calendar.Intervals[0].Start.Format(planner.MonthLayout)]
		carryForward := func(earlier tariff.Carryover, gridKW series.Series) tariff.Carryover {
			usage := calendar.Tariff.MeasureMonths(gridKW)[0]
			usage.PeakKW = max(usage.PeakKW, importedPeak.KW())
			return calendar.Tariff.CarryForward(earlier, usage)
		}
		result.WithoutBattery = carryForward(result.WithoutBattery, month.LoadKW)
		result.WithBattery = carryForward(result.WithBattery, month.BilledKW)
	}
	return result, nil
}
