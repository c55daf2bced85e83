package economics

import (
	"fmt"

	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/importer/series"
)

// MonthSettler is reused from site to site, because garbage collection would compete with orders.
type MonthSettler struct {
	settler   planner.Settler
	intervals []telemetry.IntervalUsage
	powersKW  []float64
}

// MeteredMonth covers a site's month from its first to its last reading. Without readings it is the zero value.
type MeteredMonth struct {
	Intervals        []telemetry.IntervalUsage
	LoadKW, BilledKW series.Series
	Revenue, SoldKWh float64
	Energy           telemetry.Energy
}

// SettleMonth takes the calendar of a whole month. The result is valid until the next call.
func (m *MonthSettler) SettleMonth(site *Site, calendar planner.Calendar, readUsage telemetry.UsageReader,
) (month MeteredMonth, err error) {
	start := calendar.Intervals[0].Start
	m.intervals, err = readUsage(site.Index, newTimeRange(start, start.AddDate(0, 1, 0)), m.intervals)
	if err != nil {
		return month, fmt.Errorf("read the usage of site %q: %w", site.ID, err)
	}
	if len(m.intervals) == 0 {
		return month, nil
	}
	calendar = calendar.Slice(findSlot(start, m.intervals[0]), findSlot(start, m.intervals[len(m.intervals)-1])+1)
	start, slotCount := calendar.Intervals[0].Start, len(calendar.Intervals)
	m.powersKW = append(m.powersKW[:0], make([]float64, 2*slotCount)...)
	loadKW, batteryKW := m.powersKW[:slotCount], m.powersKW[slotCount:]
	for _, usage := range m.intervals {
		slot := findSlot(start, usage)
		loadKW[slot], batteryKW[slot] = site.convertUsage(usage)
		month.Energy.Charged += usage.Charged
		month.Energy.Discharged += usage.Discharged
	}
	month.Intervals = m.intervals
	settlement := m.settler.Settle(calendar, loadKW, batteryKW)
	month.Revenue, month.SoldKWh = settlement.Revenue, settlement.SoldKWh
	month.LoadKW = series.Series{Start: start, Step: calendar.Step, Values: loadKW}
	month.BilledKW = series.Series{Start: start, Step: calendar.Step, Values: settlement.BilledKW}
	return month, nil
}
