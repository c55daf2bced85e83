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
	"zephra.example/zephra/internal/economics/tariff"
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
	extent                                       readingExtent

	// The other fields decide whether UpdateReport can reuse the result. usageEnd is the end of the last interval with readings.
	site                           units.SiteIndex
	usageVersion                   telemetry.UsageVersion
	monthStart, usageEnd, monthEnd fleet.UnixMilli
	// carryoverStart is the start of the first month whose usage can affect the bills.
	carryoverStart fleet.UnixMilli
	carryovers     carryovers
}

// earningsWorkers is a semaphore, with which concurrent reports use no more cores than one.
var earningsWorkers = make(chan struct{}, computeWorkerCount())

// computeEarnings settles, for each of inputs.Sites, the calendar month of month in the site's time zone.
// It adds the nanoseconds for which its workers run to busyTime. It reads no earlier months of the sites in cached.
func computeEarnings(inputs *Inputs, month time.Time, cached map[units.SiteIndex]carryovers,
	readUsage telemetry.UsageReader, busyTime *atomic.Int64,
) ([]Earnings, error) {
	results := make([]Earnings, len(inputs.Sites))
	var backgroundMutex sync.Mutex
	err := inputs.processGroups(func(sites *group) func([]int) error {
		start := time.Date(month.Year(), month.Month(), 1, 0, 0, 0, 0, sites.location)
		end := start.AddDate(0, 1, 0)
		calendar := sites.buildCalendar(start, end, telemetry.TotalInterval)
		carryoverStart := sites.getCarryoverStart(start)
		getEarlierMonths := sync.OnceValue(func() []planner.Calendar {
			return sites.buildMonths(carryoverStart, start)
		})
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
			for _, position := range positions {
				site := &inputs.Sites[position]
				earlier, isCached := cached[site.Index]
				if !isCached {
					past := inputs.getPastLoad(site)
					earlier, err = memory.computeCarryovers(site, past, getEarlierMonths(), readUsage)
					if err != nil {
						return err
					}
				}
				metered, err := memory.settleMonth(site, calendar, readUsage)
				if err != nil {
					return err
				}
				results[position] = Earnings{
					SiteID: site.ID, Region: inputs.Regions[site.Region], Tariff: inputs.Saved.GetTerms(site.Index).Tariff,
					site: site.Index, monthStart: fleet.UnixMilli(start.UnixMilli()), monthEnd: fleet.UnixMilli(end.UnixMilli()),
					carryoverStart: fleet.UnixMilli(carryoverStart.UnixMilli()), carryovers: earlier,
					extent: measureExtent(memory.intervals, inputs.Time),
				}
				if len(metered.loadKW.Values) > 0 {
					results[position].setAmounts(sites.tariff, metered)
				}
			}
			return nil
		}
	})
	return results, err
}

// settlementMemory is reused from site to site, because garbage collection would compete with orders.
type settlementMemory struct {
	settler   planner.Settler
	intervals []telemetry.IntervalUsage
	powersKW  []float64
}

// meteredMonth covers a site's month from its first to its last reading. Without readings it is the zero value.
type meteredMonth struct {
	loadKW, billedKW series.Series
	revenue, soldKWh float64
	energy           telemetry.Energy
}

// settleMonth takes the calendar of a whole month. The result is valid until the next call.
func (m *settlementMemory) settleMonth(site *Site, calendar planner.Calendar, readUsage telemetry.UsageReader,
) (month meteredMonth, err error) {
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
		month.energy.Charged += usage.Charged
		month.energy.Discharged += usage.Discharged
	}
	settlement := m.settler.Settle(calendar, loadKW, batteryKW)
	month.revenue, month.soldKWh = settlement.Revenue, settlement.SoldKWh
	month.loadKW = series.Series{Start: start, Step: calendar.Step, Values: loadKW}
	month.billedKW = series.Series{Start: start, Step: calendar.Step, Values: settlement.BilledKW}
	return month, nil
}

// setAmounts takes a month with readings. rate is nil for a site without a tariff.
func (e *Earnings) setAmounts(rate *tariff.Tariff, month meteredMonth) {
	e.Energy, e.Revenue = month.energy, month.revenue
	e.Sold = units.WattHours(math.Round(month.soldKWh * float64(units.KilowattHour)))
	e.HasReadings, e.usageEnd = true, fleet.UnixMilli(month.loadKW.End().UnixMilli())
	if rate != nil {
		e.BillWithoutBattery = rate.ComputeAccruedCost(e.carryovers.withoutBattery, month.loadKW)
		e.BillWithBattery = rate.ComputeAccruedCost(e.carryovers.withBattery, month.billedKW)
	}
}
