package economics

import (
	"time"

	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/importer/series"
)

// carryovers holds the ratchet peaks and the net metering credit with which each of a site's two bills starts.
type carryovers struct{ withoutBattery, withBattery tariff.Carryover }

// getCarryoverStart returns the start of the first month that can affect the bill of the month from monthStart.
func (g *group) getCarryoverStart(monthStart time.Time) time.Time {
	if g.tariff == nil {
		return monthStart
	}
	return monthStart.AddDate(0, -g.tariff.GetCarryoverMonthCount(monthStart.Month()), 0)
}

// buildMonths returns a calendar for each month from start up to end.
func (g *group) buildMonths(start, end time.Time) (months []planner.Calendar) {
	for ; start.Before(end); start = start.AddDate(0, 1, 0) {
		months = append(months, g.buildCalendar(start, start.AddDate(0, 1, 0), telemetry.TotalInterval))
	}
	return months
}

// computeCarryovers returns the carryovers of the month that follows months. The imported peaks count in both.
func (m *settlementMemory) computeCarryovers(
	site *Site, past planner.PastLoad, months []planner.Calendar, readUsage telemetry.UsageReader,
) (result carryovers, _ error) {
	for _, calendar := range months {
		month, err := m.settleMonth(site, calendar, readUsage)
		if err != nil {
			return result, err
		}
		if len(month.loadKW.Values) == 0 {
			month.loadKW = series.Series{Start: calendar.Intervals[0].Start, Step: calendar.Step, Values: []float64{0}}
			month.billedKW = month.loadKW
		}
		importedPeak := past.MonthPeaks[calendar.Intervals[0].Start.Format(planner.MonthLayout)]
		carryForward := func(earlier tariff.Carryover, gridKW series.Series) tariff.Carryover {
			usage := calendar.Tariff.MeasureMonths(gridKW)[0]
			usage.PeakKW = max(usage.PeakKW, importedPeak.KW())
			return calendar.Tariff.CarryForward(earlier, usage)
		}
		result.withoutBattery = carryForward(result.withoutBattery, month.loadKW)
		result.withBattery = carryForward(result.withBattery, month.billedKW)
	}
	return result, nil
}
