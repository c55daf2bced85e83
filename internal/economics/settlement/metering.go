package settlement

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// meterWorkers is a semaphore, with which all readers together leave three quarters of the cores to orders.
var meterWorkers = make(chan struct{}, economics.ComputeWorkerCount())

// readMeters passes the registers of each of sites in scope to visit, one at a time. groupTimes holds the ascending
// times for each value of getSiteGroup, or one list for all sites.
func (s *Service) readMeters(ctx context.Context, sites []placement, scope int, groupTimes [][]int64,
	visit func(index int, values []telemetry.MeterValue),
) error {
	readMeter, err := s.meters.OpenMeterReader(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	tasks, ctx := errgroup.WithContext(ctx)
	for first := 0; first < len(sites); first += economics.SitesPerTask {
		meterWorkers <- struct{}{}
		tasks.Go(func() error {
			defer func() { <-meterWorkers }()
			for index := first; index < min(first+economics.SitesPerTask, len(sites)) && ctx.Err() == nil; index++ {
				site := &sites[index]
				if !site.isInScope(scope) {
					continue
				}
				times := site.clampTimes(groupTimes[getSiteGroup(site.siteIndex)%len(groupTimes)])
				values, err := readMeter(units.SiteIndex(site.siteIndex), times)
				if err != nil {
					return fmt.Errorf("read the meter of site %q: %w", site.ID, err)
				}
				site.markDiscarded(times, values)
				site.markStale(values)
				mutex.Lock()
				visit(index, values)
				mutex.Unlock()
			}
			return ctx.Err()
		})
	}
	return tasks.Wait()
}

// markDiscarded marks as unknown each of values, at times, that precedes the site's readings only because earlier ones
// were discarded.
func (s Site) markDiscarded(times []int64, values []telemetry.MeterValue) {
	for index := 0; index < len(times) && times[index] < int64(s.DiscardedUntil); index++ {
		if value := &values[index]; value.IsBeforeReadings {
			value.IsKnown, value.IsAfterReadings = false, false
		}
	}
}

// markStale marks as an estimate each of values that precedes an update which the site's rated power cannot deliver
// between two readings. The device's values were then stale, so that energy may be from before the value's time.
func (s Site) markStale(values []telemetry.MeterValue) {
	for index := range values {
		switch value := &values[index]; {
		case value.Unsampled.MinPower <= s.RatedPower:
		case value.IsKnown:
			value.IsKnown, value.Gap = false, value.Unsampled.MeterGap
		case value.Gap.Energy > 0:
			value.Gap.Energy += value.Unsampled.Energy
		}
	}
}

// dataQuality says how well the readings of a site determine its energy in a period.
type dataQuality int

// Values of dataQuality.
const (
	qualityExact dataQuality = iota
	// qualityEstimated means that the period starts or ends in a gap in which the site took no reading.
	qualityEstimated
	// qualityLost means that the meter was reset, or that readings have expired.
	qualityLost
	// qualityAwaited means that the site may have readings that have yet to arrive.
	qualityAwaited
)

// classifyData takes the site's values at the start and the end of a period.
func (s Site) classifyData(start, end telemetry.MeterValue) dataQuality {
	for _, value := range []*telemetry.MeterValue{&start, &end} {
		// An inactive site sends no further reading, and delivers nothing for a trade after its last one.
		value.IsKnown = value.IsKnown || s.IsInactive && value.IsAfterReadings
		value.IsFinal = value.IsFinal || s.IsInactive
	}
	switch {
	case end.IsCompleteSince(start):
		return qualityExact
	case start.IsExpired || end.IsExpired:
		return qualityLost
	case !start.IsFinal || !end.IsFinal:
		return qualityAwaited
	case end.HasResetSince(start) || !start.IsKnown && start.Gap.Energy == 0 || !end.IsKnown && end.Gap.Energy == 0:
		return qualityLost
	default:
		return qualityEstimated
	}
}

func sortLines(lines []Line) []Line {
	return slices.SortedFunc(slices.Values(lines), func(a, b Line) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.ID, b.ID))
	})
}

// clearMetering returns a sorted copy of lines without their Metering. Rounding depends on the order.
func clearMetering(lines []Line, regionCount int) []Line {
	lines = sortLines(lines)
	for index := range lines {
		lines[index].previouslyApplied = lines[index].Applied
		lines[index].Metering = Metering{RegionEnergy: make([]units.WattHours, regionCount)}
	}
	return lines
}

// listSegments returns the times at which a span of lines starts or ends, and the periods between them.
func listSegments(lines []Line) (times []int64, segments []Period) {
	for index := range lines {
		for _, span := range lines[index].Spans {
			times = append(times, int64(span.Start), int64(span.End))
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	for index, end := range times[1:] {
		segments = append(segments, Period{fleet.UnixMilli(times[index]), fleet.UnixMilli(end)})
	}
	return times, segments
}

// segmentMeter sums the readings of all sites for one segment.
type segmentMeter struct {
	Period
	// lineIndexes are those of the lines that have a span in the segment.
	lineIndexes []int
	// firstTime and lastTime are the indexes of Start and End among the times at which the meters are read.
	firstTime, lastTime int
	regionEnergy        []units.WattHours
	// couplesRegions is set if a line takes from the regions' trades what it lacks elsewhere. See separateRegions.
	couplesRegions bool
}

// intervalMeter sums the readings of all sites for the lines of one interval.
type intervalMeter struct {
	inputs   *Inputs
	sites    []placement
	lines    []Line
	segments []segmentMeter
	times    []int64
	// fleetEnergy holds the fleet's energy from each of times to the next.
	fleetEnergy []units.WattHours
	// counted holds the newest site that each line has counted as missing, and the newest gap in its uncertainty.
	counted           []countedData
	islandedGroups    uint64
	hasGap, isExpired bool
}

type countedData struct {
	missingSite, gapSite *placement
	gapStart             int64
}

func newIntervalMeter(inputs *Inputs, lines []Line) *intervalMeter {
	boundaries, periods := listSegments(lines)
	m := &intervalMeter{inputs: inputs, lines: lines, counted: make([]countedData, len(lines))}
	m.sites = inputs.listPlacements(Period{periods[0].Start, periods[len(periods)-1].End})
	for _, period := range periods {
		m.segments = append(m.segments,
			segmentMeter{Period: period, regionEnergy: make([]units.WattHours, len(inputs.Regions))})
	}
	for lineIndex := range lines {
		for _, span := range lines[lineIndex].Spans {
			first, _ := slices.BinarySearch(boundaries, int64(span.Start))
			for index := first; boundaries[index] < int64(span.End); index++ {
				m.segments[index].lineIndexes = append(m.segments[index].lineIndexes, lineIndex)
			}
		}
	}
	isCall := func(lineIndex int) bool { return lines[lineIndex].Kind == KindCall }
	for index := range m.segments {
		segment, step := &m.segments[index], telemetry.TotalInterval
		if len(segment.lineIndexes) > 1 && slices.ContainsFunc(segment.lineIndexes, isCall) {
			step = lease.ReportInterval // See computeCallLimit.
		}
		segment.couplesRegions = slices.ContainsFunc(segment.lineIndexes, func(lineIndex int) bool {
			return lines[lineIndex].takesFromRegions()
		})
		segment.firstTime = len(m.times)
		for at := segment.Start; at < segment.End; at = at.Add(step) {
			m.times = append(m.times, int64(at))
		}
		segment.lastTime = len(m.times)
	}
	m.fleetEnergy, m.times = make([]units.WattHours, len(m.times)), append(m.times, boundaries[len(boundaries)-1])
	return m
}

func (m *intervalMeter) addSite(placementIndex int, values []telemetry.MeterValue) {
	site := &m.sites[placementIndex]
	for index := range m.fleetEnergy {
		m.fleetEnergy[index] += values[index+1].Net - values[index].Net
	}
	for index := range m.segments {
		segment := &m.segments[index]
		if !site.overlaps(segment.Period) {
			continue
		}
		start, end := values[segment.firstTime], values[segment.lastTime]
		segment.regionEnergy[site.region] += end.Net - start.Net
		m.isExpired = m.isExpired || start.IsExpired || end.IsExpired
		if quality := site.classifyData(start, end); quality != qualityExact {
			m.addInexactData(site, segment, quality, start.Gap, end.Gap)
		}
	}
	m.hasGap = m.hasGap || values[0].HasGap
	if values[0].HasIsland {
		m.islandedGroups |= 1 << getSiteGroup(site.siteIndex)
	}
}

// addInexactData records a site's quality on each line of segment whose energy depends on that site.
func (m *intervalMeter) addInexactData(
	site *placement, segment *segmentMeter, quality dataQuality, gaps ...telemetry.MeterGap,
) {
	for _, lineIndex := range segment.lineIndexes {
		line, counted := &m.lines[lineIndex], &m.counted[lineIndex]
		if !segment.couplesRegions && !site.isInScope(line.Scope) {
			continue
		}
		for _, gap := range gaps {
			if gap.Energy != 0 && (counted.gapSite != site || counted.gapStart != gap.StartUnixMilli) {
				counted.gapSite, counted.gapStart = site, gap.StartUnixMilli
				line.Uncertainty += gap.Energy
			}
		}
		if quality != qualityEstimated && counted.missingSite != site {
			counted.missingSite = site
			line.MissingSiteCount++
		}
		if quality == qualityAwaited && (line.Awaited == nil || site.siteIndex < line.Awaited.Site) {
			line.Awaited = &AwaitedReadings{site.siteIndex, site.intersect(segment.Period)}
		}
	}
}

// computeCallLimit returns the most energy that the calls of segment can have received. At each time that is the
// fleet's power up to theirs, or what it exceeds the other trades by. Without this limit, the energy of another trade
// would make up for a time in which the fleet delivered nothing.
func (m *intervalMeter) computeCallLimit(segment *segmentMeter) (limit units.WattHours) {
	if segment.lastTime-segment.firstTime == 1 {
		return noCallLimit
	}
	for index := segment.firstTime; index < segment.lastTime; index++ {
		period := Period{fleet.UnixMilli(m.times[index]), fleet.UnixMilli(m.times[index+1])}
		var called, traded units.WattHours
		for _, lineIndex := range segment.lineIndexes {
			line := &m.lines[lineIndex]
			if energy := line.selectSpans(period)[0].getEnergy(period); line.Kind == KindCall {
				called += energy
			} else {
				traded += max(energy, 0)
			}
		}
		limit += max(min(m.fleetEnergy[index], called), m.fleetEnergy[index]-traded, 0)
	}
	return limit
}

// attributeEnergy completes the lines after the last call of addSite.
func (m *intervalMeter) attributeEnergy() {
	for index := range m.segments {
		segment := &m.segments[index]
		lines := make([]*Line, len(segment.lineIndexes))
		for position, lineIndex := range segment.lineIndexes {
			lines[position] = &m.lines[lineIndex]
		}
		attributeSegment(lines, segment.Period, segment.regionEnergy, m.computeCallLimit(segment))
	}
	regionPower := make([]units.Watts, len(m.inputs.Regions))
	for _, site := range m.sites {
		if !site.IsInactive {
			regionPower[site.region] += site.RatedPower
		}
	}
	for index := range m.lines {
		line := &m.lines[index]
		line.IslandedGroups, line.HasGap, line.previouslyApplied = m.islandedGroups, m.hasGap, nil
		hasEnergy := slices.ContainsFunc(line.RegionEnergy, func(energy units.WattHours) bool { return energy != 0 })
		if line.Scope == dispatch.FleetRegion && !hasEnergy {
			line.RegionPower = regionPower
		}
	}
}

// meterLines returns a copy of the lines of one interval with a new Metering, and whether readings have expired.
func (s *Service) meterLines(ctx context.Context, inputs *Inputs, lines []Line) (_ []Line, isExpired bool, _ error) {
	lines = clearMetering(lines, len(inputs.Regions))
	for index := range lines {
		line := &lines[index]
		line.previouslyApplied = slices.Concat(line.previouslyApplied, inputs.listRepeatedPeriods(line))
	}
	meter := newIntervalMeter(inputs, lines)
	if err := s.readMeters(ctx, meter.sites, dispatch.FleetRegion, [][]int64{meter.times}, meter.addSite); err != nil {
		return nil, false, err
	}
	meter.attributeEnergy()
	return meter.lines, meter.isExpired, nil
}
