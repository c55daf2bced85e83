package settlement

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// meterWorkers is a semaphore, with which all readers together leave three quarters of the cores to orders.
var meterWorkers = make(chan struct{}, economics.ComputeWorkerCount())

// overloadPause is the time between two tasks on an overloaded node. They then take about a tenth of a core.
const overloadPause = 100 * time.Millisecond

// minRestTestPeriodCount is the number of periods from which a test for a resting site saves more than it costs.
const minRestTestPeriodCount = 100

// dataQuality says how well the readings of a site determine its energy in a period.
type dataQuality int

// Values of dataQuality.
const (
	qualityExact dataQuality = iota
	// qualityEstimated means that the site's readings are final, and leave the range wide or irregular.
	qualityEstimated
	// qualityLost means that readings have expired or were discarded, or that their month was closed without them.
	qualityLost
	// qualityAwaited means that the site may have readings that have yet to arrive.
	qualityAwaited
)

// EnergyRange contains a true energy.
type EnergyRange struct{ Low, High units.WattHours }

func (r EnergyRange) add(other EnergyRange) EnergyRange {
	return EnergyRange{r.Low + other.Low, r.High + other.High}
}

func (r EnergyRange) shift(energy units.WattHours) EnergyRange {
	return r.add(EnergyRange{energy, energy})
}

func (r EnergyRange) include(energy units.WattHours) EnergyRange {
	return EnergyRange{min(r.Low, energy), max(r.High, energy)}
}

// getMaxError returns the distance from estimate to the farther end.
func (r EnergyRange) getMaxError(estimate units.WattHours) units.WattHours {
	return max(estimate-r.Low, r.High-estimate)
}

// measurement is the net energy of one site in one period.
type measurement struct {
	energy units.WattHours
	EnergyRange
	quality dataQuality
	// isProvisional is set if the period ended so recently that the site has yet to take readings that can change it.
	isProvisional bool
	mayHaveIsland bool
	// isExpired is set if retention has deleted the readings at either end.
	isExpired bool
}

// meterRequest selects what is read of a site.
type meterRequest struct {
	// times ascend.
	times []int64
	// periods holds the indexes in times of each period's start and end.
	periods [][2]int
	// wholeCount is the number of leading periods of which the others are parts, in a report by site.
	wholeCount int
}

// newMeterRequest returns a request for periods that also reads the times in and around each of inspected.
func newMeterRequest(periods []Period, inspected ...Period) (request meterRequest) {
	for _, period := range slices.Concat(periods, inspected) {
		request.times = append(request.times, int64(period.Start), int64(period.End))
	}
	slices.Sort(request.times)
	request.times = slices.Compact(request.times)
	for _, period := range periods {
		start, _ := slices.BinarySearch(request.times, int64(period.Start))
		end, _ := slices.BinarySearch(request.times, int64(period.End))
		request.periods = append(request.periods, [2]int{start, end})
	}
	return request
}

// getForSite returns the same request for every site.
func (r meterRequest) getForSite(*placement) meterRequest { return r }

// siteMeter holds a measurement for each period of a meterRequest.
type siteMeter struct {
	meterRequest
	measurements []measurement
	// values has an element for each time. It can be nil if isAtRest is set.
	values []telemetry.MeterValue
	// hasIsland is telemetry.MeterValue.HasIsland at the first time.
	hasIsland bool
	// isAtRest is set only if the measurement is exactly zero in every part of every period.
	isAtRest bool
}

// meterReaders sees the readings that were saved before it was opened.
type meterReaders struct {
	readMeter  telemetry.MeterReader
	readRanges telemetry.RangeReader
	// listReadings is set only by readMeters, and needed only for inputs with undatedPeriods.
	listReadings func(query telemetry.ReadingQuery) (telemetry.ReadingPage, error)
	// periods and measurements are reused memory, so each goroutine needs its own copy of the readers.
	periods      []telemetry.TimeRange
	measurements []measurement
}

func (s *Service) openReaders(ctx context.Context) (readers meterReaders, err error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if readers.readMeter, err = s.meters.OpenMeterReader(ctx); err == nil {
		readers.readRanges, err = s.meters.OpenRangeReader(ctx)
	}
	return readers, err
}

// readMeters passes the meter of each of sites in scope to visit, one at a time, which must not retain it.
// getRequest is called concurrently.
func (s *Service) readMeters(ctx context.Context, inputs *Inputs, sites []placement, scope int,
	getRequest func(site *placement) meterRequest, visit func(index int, meter siteMeter),
) error {
	readers, err := s.openReaders(ctx)
	if err != nil {
		return err
	}
	readers.listReadings = func(query telemetry.ReadingQuery) (telemetry.ReadingPage, error) {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		return s.meters.ListReadings(ctx, query)
	}
	copiedSites := s.meters.ListCopiedSites(inputs.lostSites)
	var mutex sync.Mutex
	parent := ctx
	tasks, ctx := errgroup.WithContext(ctx)
	for first := 0; first < len(sites) && ctx.Err() == nil; first += economics.SitesPerTask {
		if first > 0 && s.IsOverloaded != nil && s.IsOverloaded() {
			time.Sleep(overloadPause)
		}
		meterWorkers <- struct{}{}
		tasks.Go(func() error {
			defer func() { <-meterWorkers }()
			readers := readers
			for index := first; index < min(first+economics.SitesPerTask, len(sites)) && ctx.Err() == nil; index++ {
				site := &sites[index]
				_, isCopied := slices.BinarySearch(copiedSites, units.SiteIndex(site.siteIndex))
				if isCopied || !site.isInScope(scope) {
					continue
				}
				meter, err := readers.readSite(site, getRequest(site), inputs)
				if err != nil {
					return fmt.Errorf("read the meter of site %q: %w", site.ID, err)
				}
				mutex.Lock()
				visit(index, meter)
				mutex.Unlock()
			}
			return ctx.Err()
		})
	}
	return cmp.Or(tasks.Wait(), parent.Err())
}

// readSite measures the part of each period in which site had its region. A period outside that time is exactly zero.
// The result is valid until the next call. Most sites rest through a series of orders, which one period can show.
func (r *meterReaders) readSite(site *placement, request meterRequest, inputs *Inputs) (siteMeter, error) {
	if times := request.times; len(request.periods) >= minRestTestPeriodCount && site.omitted == nil &&
		times[len(times)-1]-times[0] <= int64(intervalLength) {
		whole := meterRequest{times: []int64{times[0], times[len(times)-1]}, periods: [][2]int{{0, 1}}}
		if meter, err := r.readPeriods(site, whole, inputs); err != nil || meter.isAtRest {
			return siteMeter{request, r.clearMeasurements(len(request.periods)), nil, meter.hasIsland, true}, err
		}
	}
	return r.readPeriods(site, request, inputs)
}

func (r *meterReaders) clearMeasurements(count int) []measurement {
	r.measurements = append(r.measurements[:0], make([]measurement, count)...)
	return r.measurements
}

// readPeriods is readSite without its test for a resting site.
func (r *meterReaders) readPeriods(site *placement, request meterRequest, inputs *Inputs) (siteMeter, error) {
	r.periods = slices.Grow(r.periods[:0], len(request.periods))[:len(request.periods)]
	horizon := inputs.Horizon
	calendarTimes := site.clampTimes(request.times)
	times := inputs.shiftTimes(calendarTimes)
	query := telemetry.RangeQuery{
		Site:                  units.SiteIndex(site.siteIndex),
		RatedPower:            site.getMaxPower(),
		Times:                 times,
		Periods:               r.periods,
		IsInactive:            site.IsInactive,
		InactiveFromUnixMilli: int64(site.InactiveFrom),
		Repeated: telemetry.TimeRange{
			FromUnixMilli: int64(inputs.Repeated.Start),
			ToUnixMilli:   int64(inputs.Repeated.End),
		},
	}
	for index, period := range request.periods {
		query.Periods[index] = telemetry.TimeRange{FromUnixMilli: times[period[0]], ToUnixMilli: times[period[1]]}
	}
	// The values are read last, so that they include every reading that made a range final.
	ranges, err := r.readRanges(query)
	if err != nil {
		return siteMeter{}, err
	}
	values, err := r.readMeter(query.Site, times)
	if err != nil {
		return siteMeter{}, err
	}
	var undated []undatedPeriod
	if len(times) > 0 {
		extent := Period{fleet.UnixMilli(calendarTimes[0]), fleet.UnixMilli(calendarTimes[len(times)-1])}
		if undated, err = r.listUndated(query.Site, extent, inputs); err != nil {
			return siteMeter{}, err
		}
	}
	var lacksHistory bool
	if site.omitted != nil {
		if lacksHistory, err = r.hasExpiredHistory(query.Site, times[0]); err != nil {
			return siteMeter{}, err
		}
		site.omitted.restoreExpired(values)
	}
	meter := siteMeter{meterRequest: request, measurements: r.clearMeasurements(len(ranges)), values: values}
	for index, ends := range request.periods {
		period := Period{fleet.UnixMilli(calendarTimes[ends[0]]), fleet.UnixMilli(calendarTimes[ends[1]])}
		if !period.isEmpty() {
			if site.mayHaveLostLease && !site.IsInactive && !period.overlapsAny(inputs.lostPeriods) {
				continue // It had no lease then.
			}
			start, end := values[ends[0]], values[ends[1]]
			meter.measurements[index] = site.measurePeriod(period, start, end, ranges[index], horizon)
			site.widenUndated(&meter.measurements[index], period, undated)
			if lacksHistory {
				site.widenToRatedPower(&meter.measurements[index], period, 1)
			}
			meter.measurements[index].isExpired = start.IsExpired || end.IsExpired
		}
	}
	meter.hasIsland = len(values) > 0 && values[0].HasIsland
	meter.isAtRest = len(ranges) == 1 && ranges[0].IsAtRest && meter.measurements[0] == measurement{}
	return meter, nil
}

// measurePeriod takes the site's values at the start and the end of period. Their estimate never decides the quality.
func (s *Site) measurePeriod(
	period Period, start, end telemetry.MeterValue, bounds telemetry.EnergyRange, horizon fleet.UnixMilli,
) measurement {
	maxEnergy := telemetry.BoundUnobservedEnergy(s.getMaxPower(), (period.End - period.Start).GetOffset())
	lost := measurement{EnergyRange: EnergyRange{-maxEnergy, maxEnergy}, quality: qualityLost}
	if period.overlapsAny(s.closedGaps) {
		return lost
	}
	if start.IsExpired || end.IsExpired || start.IsBeforeReadings && period.Start < s.DiscardedUntil {
		lost.energy = end.Net - start.Net
		lost.EnergyRange = lost.include(lost.energy)
		if start.IsFinal && end.IsFinal && (start.IsExpired || end.IsExpired) { // See omittedSite.restoreExpired.
			lost.quality = qualityEstimated
		}
		return lost
	}
	m := measurement{energy: bounds.Estimate, EnergyRange: EnergyRange{bounds.Low, bounds.High}}
	if !bounds.IsExact || bounds.LacksReadings {
		m.energy, m.quality = min(max(end.Net-start.Net, m.Low), m.High), qualityEstimated
	}
	m.EnergyRange, m.mayHaveIsland = m.include(m.energy), bounds.MayHaveIsland
	switch isRecent := period.End.Add(telemetry.MeterLookahead) > horizon; {
	case s.IsInactive: // It sends no further reading.
	case !start.IsFinal || !end.IsFinal || bounds.LacksReadings || bounds.LacksLookahead && !isRecent:
		m.quality = qualityAwaited
		if !bounds.LacksReadings && (!start.IsFinal || !end.IsFinal) { // A further pass of repeated time is awaited.
			m.EnergyRange = m.add(lost.EnergyRange)
		}
	default:
		m.isProvisional = bounds.LacksLookahead
	}
	return m
}
