package economics

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/units"
)

// Earnings are one site's result for a month. The bills cover the period from its first to its last reading.
type Earnings struct {
	SiteID, Region, Tariff                       string
	BillWithoutBattery, BillWithBattery, Revenue float64
	Sold                                         units.WattHours
	Energy                                       telemetry.Energy
	HasReadings                                  bool

	// The other fields decide whether UpdateReport can reuse the result. usageEnd is the end of the last interval with readings.
	site                           units.SiteIndex
	usageVersion                   telemetry.UsageVersion
	monthStart, usageEnd, monthEnd fleet.UnixMilli
}

// earningsWorkers is a semaphore, with which concurrent reports use no more cores than one.
var earningsWorkers = make(chan struct{}, computeWorkerCount())

// computeEarnings settles, for each of inputs.Sites, the calendar month of month in the site's time zone.
// It adds the nanoseconds for which its workers run to busyTime.
func computeEarnings(inputs *Inputs, month time.Time, readUsage telemetry.UsageReader, busyTime *atomic.Int64) ([]Earnings, error) {
	results := make([]Earnings, len(inputs.Sites))
	var backgroundMutex sync.Mutex
	err := inputs.processGroups(func(sites *group) func([]int) error {
		start := time.Date(month.Year(), month.Month(), 1, 0, 0, 0, 0, sites.location)
		end := start.AddDate(0, 1, 0)
		calendar := sites.buildCalendar(start, end, telemetry.TotalInterval)
		return func(positions []int) (err error) {
			if inputs.IsBackground != nil && inputs.IsBackground() {
				backgroundMutex.Lock()
				defer backgroundMutex.Unlock()
			}
			earningsWorkers <- struct{}{}
			defer func(start time.Time) {
				busyTime.Add(int64(time.Since(start)))
				<-earningsWorkers
			}(time.Now())
			var memory settlementMemory
			var intervals []telemetry.IntervalUsage
			for _, position := range positions {
				site := &inputs.Sites[position]
				if intervals, err = readUsage(site.Index, newTimeRange(start, end), intervals); err != nil {
					return fmt.Errorf("read the usage of site %q: %w", site.ID, err)
				}
				results[position] = Earnings{
					SiteID: site.ID, Region: inputs.Regions[site.Region], Tariff: inputs.Saved.GetTerms(site.Index).Tariff,
					site: site.Index, monthStart: fleet.UnixMilli(start.UnixMilli()), monthEnd: fleet.UnixMilli(end.UnixMilli()),
				}
				if len(intervals) > 0 {
					results[position].settleUsage(site, calendar.Slice(findSlot(start, intervals[0]), findSlot(start, intervals[len(intervals)-1])+1), intervals, &memory)
				}
			}
			return nil
		}
	})
	return results, err
}

// settlementMemory is reused from site to site, because garbage collection would compete with orders.
type settlementMemory struct {
	settler  planner.Settler
	powersKW []float64
}

// settleUsage takes a calendar that runs from the first to the last of intervals.
func (e *Earnings) settleUsage(site *Site, calendar planner.Calendar, intervals []telemetry.IntervalUsage, memory *settlementMemory) {
	start, slotCount := calendar.Intervals[0].Start, len(calendar.Intervals)
	memory.powersKW = append(memory.powersKW[:0], make([]float64, 2*slotCount)...)
	loadKW, batteryKW := memory.powersKW[:slotCount], memory.powersKW[slotCount:]
	for _, usage := range intervals {
		slot := findSlot(start, usage)
		loadKW[slot], batteryKW[slot] = site.convertUsage(usage)
		e.Energy.Charged += usage.Charged
		e.Energy.Discharged += usage.Discharged
	}
	settlement := memory.settler.Settle(calendar, loadKW, batteryKW)
	e.Revenue, e.Sold = settlement.Revenue, units.WattHours(math.Round(settlement.SoldKWh*float64(units.KilowattHour)))
	e.HasReadings, e.usageEnd = true, fleet.UnixMilli(intervals[len(intervals)-1].StartUnixMilli+calendar.Step.Milliseconds())
	if calendar.Tariff != nil {
		e.BillWithoutBattery = calendar.Tariff.ComputeAccruedCost(series.Series{Start: start, Step: calendar.Step, Values: loadKW})
		e.BillWithBattery = calendar.Tariff.ComputeAccruedCost(series.Series{Start: start, Step: calendar.Step, Values: settlement.BilledKW})
	}
}
