// Package earnings computes each site's bill savings and wholesale revenue for a month, from metered energy.
package earnings

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// Earnings are one site's result for a month. The bills cover the period from its first to its last reading.
type Earnings struct {
	SiteID, Region, Tariff, TimeZone             string
	BillWithoutBattery, BillWithBattery, Revenue float64
	// Billed and Netted are the parts of the discharge that the tariff credits, and that charging in the same interval
	// offsets.
	Sold, Billed, Netted units.WattHours
	Energy               telemetry.Energy
	HasReadings          bool
	extent               readingExtent
	unpricedAt           time.Time
	isInactive           bool
	// uncertainty and meteredUntil are those of economics.MeteredMonth.
	uncertainty  units.WattHours
	meteredUntil fleet.UnixMilli
	// saved is that of the newest UpdateReport, also in reused earnings.
	saved telemetry.ReadingExtent

	// The other fields decide whether UpdateReport can reuse the result.
	// usageEnd is the end of the last interval with readings.
	site                           units.SiteIndex
	attributes                     siteAttributes
	usageVersion                   telemetry.UsageVersion
	monthStart, usageEnd, monthEnd fleet.UnixMilli
	// dependsUntil, gapEnd and gapEnergy are those of economics.MeteredMonth.
	dependsUntil, gapEnd fleet.UnixMilli
	gapEnergy            units.WattHours
	// carryoverStart is the start of the first month whose usage can affect the bills.
	carryoverStart fleet.UnixMilli
	carryovers     economics.Carryovers
}

// siteAttributes are the inputs of a site's earnings that are not in its terms.
type siteAttributes struct {
	priceScope int
	// lastMove is the newest of the site's former regions, or zero.
	lastMove           fleet.FormerRegion
	highestPower       units.Watts
	hasSharedInverter  bool
	startZone, endZone string
}

func getAttributes(inputs *economics.Inputs, site *economics.Site) siteAttributes {
	zone := inputs.Saved.GetTerms(site.Index).TimeZone
	startZone := zone
	if len(inputs.StartZones) > 0 {
		// A site that the closed month lacks was added after that month's end in UTC, but possibly before its local end.
		startZone = "UTC"
	}
	getZone := func(closedZones map[string]string, defaultZone string) string {
		if closedZone, exists := closedZones[site.ID]; exists {
			return closedZone
		}
		return defaultZone
	}
	var lastMove fleet.FormerRegion
	if count := len(site.FormerRegions); count > 0 {
		lastMove = site.FormerRegions[count-1]
	}
	return siteAttributes{
		site.GetPriceScope(), lastMove, max(site.RatedPower, site.FormerPower), site.HasSharedInverter,
		getZone(inputs.StartZones, startZone), getZone(inputs.EndZones, zone),
	}
}

// monthCalendars builds one month's calendars for a group of sites. It is safe for concurrent use.
type monthCalendars struct {
	sites *economics.Group
	month time.Time

	mutex   sync.Mutex
	byZones map[[2]string]planner.Calendar
}

// getCalendar returns the month as it joins its closed neighbors, so that a new time zone neither repeats nor skips
// an hour (P6).
func (c *monthCalendars) getCalendar(attributes siteAttributes) (planner.Calendar, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	zones := [2]string{attributes.startZone, attributes.endZone}
	if _, exists := c.byZones[zones]; !exists {
		var bounds [2]time.Time
		for index, zone := range zones {
			location, err := time.LoadLocation(zone)
			if err != nil {
				return planner.Calendar{}, err
			}
			bounds[index] = time.Date(c.month.Year(), c.month.Month()+time.Month(index), 1, 0, 0, 0, 0, location)
		}
		c.byZones[zones] = c.sites.BuildCalendar(bounds[0], bounds[1], telemetry.TotalInterval)
	}
	return c.byZones[zones], nil
}

// earningsWorkers is a semaphore, with which concurrent reports use no more cores than one.
var earningsWorkers = make(chan struct{}, economics.ComputeWorkerCount())

// computeEarnings settles, for each of inputs.Sites, the calendar month of month in the site's time zone.
// It adds the nanoseconds for which its workers run to busyTime. It reads no earlier months of the sites in cached.
// It calls storeResult concurrently.
func computeEarnings(inputs *economics.Inputs, month time.Time, cached map[units.SiteIndex]economics.Carryovers,
	readUsage telemetry.UsageReader, busyTime *atomic.Int64, storeResult func(position int, result Earnings),
) error {
	var backgroundMutex sync.Mutex
	return inputs.ProcessGroups(func(sites *economics.Group) func([]int) error {
		start := time.Date(month.Year(), month.Month(), 1, 0, 0, 0, 0, sites.Location)
		calendars := &monthCalendars{sites: sites, month: month, byZones: map[[2]string]planner.Calendar{}}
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
				attributes := getAttributes(inputs, site)
				calendar, err := calendars.getCalendar(attributes)
				if err != nil {
					return err
				}
				earlier, isCached := cached[site.Index]
				if !isCached {
					past, months := inputs.GetPastLoad(site), slices.Clone(truncateMonths(getEarlierMonths(), calendar))
					for index := range months {
						months[index] = inputs.ApplyFormerPrices(site, months[index])
					}
					earlier, err = memory.ComputeCarryovers(site, past, months, inputs.Time, readUsage)
					if err != nil {
						return err
					}
				}
				monthStart := fleet.UnixMilli(calendar.Intervals[0].Start.UnixMilli())
				monthEnd := monthStart.Add(time.Duration(len(calendar.Intervals)) * calendar.Step)
				metered, err := memory.SettleMonth(
					site,
					inputs.ApplyFormerPrices(site, calendar),
					inputs.Time,
					readUsage,
				)
				if err != nil {
					return err
				}
				result := Earnings{
					SiteID:         site.ID,
					Region:         inputs.Regions[scopetree.GetRegion(site.GetPriceScopeAt(monthEnd-1))],
					Tariff:         inputs.Saved.GetTerms(site.Index).Tariff,
					TimeZone:       inputs.Saved.GetTerms(site.Index).TimeZone,
					site:           site.Index,
					attributes:     attributes,
					monthStart:     monthStart,
					monthEnd:       monthEnd,
					carryoverStart: fleet.UnixMilli(carryoverStart.UnixMilli()),
					carryovers:     earlier,
					dependsUntil:   metered.DependsUntil,
					gapEnd:         metered.GapEnd,
					gapEnergy:      metered.GapEnergy,
					extent:         measureExtent(metered.Intervals, inputs.Time),
				}
				if len(metered.LoadKW.Values) > 0 {
					result.setAmounts(sites.Tariff, start, metered)
				}
				storeResult(position, result)
			}
			return nil
		}
	})
}

// truncateMonths returns earlier without the intervals with which next starts. It does not modify earlier.
func truncateMonths(earlier []planner.Calendar, next planner.Calendar) []planner.Calendar {
	if len(earlier) == 0 {
		return earlier
	}
	last := earlier[len(earlier)-1]
	count := int(next.Intervals[0].Start.Sub(last.Intervals[0].Start) / last.Step)
	if count >= len(last.Intervals) {
		return earlier
	}
	return append(slices.Clip(earlier[:len(earlier)-1]), last.Slice(0, count))
}

// setAmounts takes a month with readings, and its local start. rate is nil for a site without a tariff.
func (e *Earnings) setAmounts(rate *tariff.Tariff, start time.Time, month economics.MeteredMonth) {
	e.Energy, e.Revenue, e.unpricedAt = month.Energy, month.Revenue, month.UnpricedAt
	e.Sold = units.WattHours(math.Round(month.SoldKWh * float64(units.KilowattHour)))
	e.Billed, e.Netted = units.WattHours(math.Round(month.BilledKWh*float64(units.KilowattHour))), month.Netted
	e.uncertainty, e.meteredUntil = month.Uncertainty, month.MeteredUntil
	e.HasReadings, e.usageEnd = true, fleet.UnixMilli(month.LoadKW.End().UnixMilli())
	if rate != nil {
		load, billed := rate.MeasureBillingMonth(start, month.LoadKW), rate.MeasureBillingMonth(start, month.BilledKW)
		e.BillWithoutBattery = rate.ComputeAccruedCost(e.carryovers.WithoutBattery, load)
		e.BillWithBattery = rate.ComputeAccruedCost(e.carryovers.WithBattery, billed)
	}
}
