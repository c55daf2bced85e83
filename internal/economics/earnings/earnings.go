// Package earnings computes each site's bill savings and wholesale revenue for a month, from metered energy.
package earnings

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/economics/tariff"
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

	// The other fields decide whether UpdateReport can reuse the result.
	// usageEnd is the end of the last interval with readings.
	site                           units.SiteIndex
	usageVersion                   telemetry.UsageVersion
	monthStart, usageEnd, monthEnd fleet.UnixMilli
	// carryoverStart is the start of the first month whose usage can affect the bills.
	carryoverStart fleet.UnixMilli
	carryovers     economics.Carryovers
}

// earningsWorkers is a semaphore, with which concurrent reports use no more cores than one.
var earningsWorkers = make(chan struct{}, economics.ComputeWorkerCount())

// computeEarnings settles, for each of inputs.Sites, the calendar month of month in the site's time zone.
// It adds the nanoseconds for which its workers run to busyTime. It reads no earlier months of the sites in cached.
func computeEarnings(inputs *economics.Inputs, month time.Time, cached map[units.SiteIndex]economics.Carryovers,
	readUsage telemetry.UsageReader, busyTime *atomic.Int64,
) ([]Earnings, error) {
	results := make([]Earnings, len(inputs.Sites))
	var backgroundMutex sync.Mutex
	err := inputs.ProcessGroups(func(sites *economics.Group) func([]int) error {
		start := time.Date(month.Year(), month.Month(), 1, 0, 0, 0, 0, sites.Location)
		end := start.AddDate(0, 1, 0)
		calendar := sites.BuildCalendar(start, end, telemetry.TotalInterval)
		carryoverStart := sites.GetCarryoverStart(start)
		getEarlierMonths := sync.OnceValue(func() []planner.Calendar {
			return sites.BuildMonths(carryoverStart, start)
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
			var memory economics.MonthSettler
			for _, position := range positions {
				site := &inputs.Sites[position]
				earlier, isCached := cached[site.Index]
				if !isCached {
					past := inputs.GetPastLoad(site)
					earlier, err = memory.ComputeCarryovers(site, past, getEarlierMonths(), readUsage)
					if err != nil {
						return err
					}
				}
				metered, err := memory.SettleMonth(site, calendar, readUsage)
				if err != nil {
					return err
				}
				results[position] = Earnings{
					SiteID:         site.ID,
					Region:         inputs.Regions[site.Region],
					Tariff:         inputs.Saved.GetTerms(site.Index).Tariff,
					site:           site.Index,
					monthStart:     fleet.UnixMilli(start.UnixMilli()),
					monthEnd:       fleet.UnixMilli(end.UnixMilli()),
					carryoverStart: fleet.UnixMilli(carryoverStart.UnixMilli()),
					carryovers:     earlier,
					extent:         measureExtent(metered.Intervals, inputs.Time),
				}
				if len(metered.LoadKW.Values) > 0 {
					results[position].setAmounts(sites.Tariff, metered)
				}
			}
			return nil
		}
	})
	return results, err
}

// setAmounts takes a month with readings. rate is nil for a site without a tariff.
func (e *Earnings) setAmounts(rate *tariff.Tariff, month economics.MeteredMonth) {
	e.Energy, e.Revenue = month.Energy, month.Revenue
	e.Sold = units.WattHours(math.Round(month.SoldKWh * float64(units.KilowattHour)))
	e.HasReadings, e.usageEnd = true, fleet.UnixMilli(month.LoadKW.End().UnixMilli())
	if rate != nil {
		e.BillWithoutBattery = rate.ComputeAccruedCost(e.carryovers.WithoutBattery, month.LoadKW)
		e.BillWithBattery = rate.ComputeAccruedCost(e.carryovers.WithBattery, month.BilledKW)
	}
}
