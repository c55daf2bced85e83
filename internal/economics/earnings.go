package economics

import (
	"fmt"
	"math"
	"time"

	"zephra.example/zephra/internal/planner"
	"zephra.example/zephra/internal/series"
	"zephra.example/zephra/internal/telemetry"
	"zephra.example/zephra/internal/units"
)

// Earnings are one site's result for a month. The bills cover the period from its first to its last reading.
type Earnings struct {
	SiteID, Region, Tariff                       string
	BillWithoutBattery, BillWithBattery, Revenue float64
	Sold                                         units.WattHours
	Energy                                       telemetry.Energy
	HasReadings                                  bool
}

// ComputeEarnings settles, for each of inputs.Sites, the calendar month of month in the site's time zone.
func ComputeEarnings(inputs *Inputs, month time.Time, readUsage telemetry.UsageReader) ([]Earnings, error) {
	results := make([]Earnings, len(inputs.Sites))
	err := inputs.processGroups(func(sites *group) func([]int) error {
		start := time.Date(month.Year(), month.Month(), 1, 0, 0, 0, 0, sites.location)
		end := start.AddDate(0, 1, 0)
		calendar := sites.buildCalendar(start, end, telemetry.TotalInterval)
		return func(positions []int) error {
			for _, position := range positions {
				site := &inputs.Sites[position]
				intervals, err := readUsage(site.Index, newTimeRange(start, end))
				if err != nil {
					return fmt.Errorf("read the usage of site %q: %w", site.ID, err)
				}
				results[position] = Earnings{SiteID: site.ID, Region: inputs.Regions[site.Region], Tariff: inputs.Saved.GetTerms(site.Index).Tariff}
				if len(intervals) > 0 {
					results[position].settleUsage(calendar.Slice(findSlot(start, intervals[0]), findSlot(start, intervals[len(intervals)-1])+1), intervals)
				}
			}
			return nil
		}
	})
	return results, err
}

// settleUsage takes a calendar that runs from the first to the last of intervals.
func (e *Earnings) settleUsage(calendar planner.Calendar, intervals []telemetry.IntervalUsage) {
	start, slotCount := calendar.Intervals[0].Start, len(calendar.Intervals)
	loadKW, batteryKW := make([]float64, slotCount), make([]float64, slotCount)
	for _, usage := range intervals {
		slot := findSlot(start, usage)
		loadKW[slot], batteryKW[slot] = convertUsage(usage)
		e.Energy.Charged += usage.Charged
		e.Energy.Discharged += usage.Discharged
	}
	settlement := planner.Settle(calendar, loadKW, batteryKW)
	e.Revenue, e.Sold = settlement.Revenue, units.WattHours(math.Round(settlement.SoldKWh*float64(units.KilowattHour)))
	e.HasReadings = true
	if calendar.Tariff != nil {
		e.BillWithoutBattery = calendar.Tariff.ComputeAccruedCost(series.Series{Start: start, Step: calendar.Step, Values: loadKW})
		e.BillWithBattery = calendar.Tariff.ComputeAccruedCost(series.Series{Start: start, Step: calendar.Step, Values: settlement.BilledKW})
	}
}
