package settlement

import (
	"cmp"
	"context"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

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
	// appliedLines omits the displaced ones. sharingLines are those of them that divide their energy with another.
	appliedLines, sharingLines []int
	// firstTime and lastTime are the indexes of Start and End among the times at which the meters are read.
	firstTime, lastTime int
	energy              Energies
	// steps holds the fleet's energy between the times of a segment that has further ones. firstStep is the index of the
	// first of those periods in the meterRequest.
	steps     []boundedEnergy
	firstStep int
	// fleetRange contains the true sum of energy.
	fleetRange EnergyRange
	// unplaced contains the energy of the lost sites that energy omits. See hasInnerLine.
	unplaced EnergyRange
	// maxError bounds the error of energy.
	maxError Energies
	// dependencies holds, by the scope of each line, that of the sites on which its energy depends.
	dependencies map[int]int
}

// setDependencies follows the setting of lineIndexes. A line depends on the outermost scope with a line that contains
// it, except on the fleet for its order, which takes nothing from the others. See separateScopes.
func (s *segmentMeter) setDependencies(lines []Line) {
	isCoupling := map[int]bool{}
	for _, lineIndex := range s.lineIndexes {
		line := &lines[lineIndex]
		isCoupling[line.Scope] = isCoupling[line.Scope] || line.Scope != dispatch.FleetRegion || line.Kind != KindOrder
	}
	s.dependencies = make(map[int]int, len(isCoupling))
	for scope := range isCoupling {
		s.dependencies[scope] = scope
		for outer := scope; outer != dispatch.FleetRegion; {
			if outer = scopetree.GetParent(outer); isCoupling[outer] {
				s.dependencies[scope] = outer
			}
		}
	}
}

// intervalMeter sums the readings of all sites for the lines of one interval.
type intervalMeter struct {
	inputs   *Inputs
	sites    []placement
	zones    scopetree.Partition
	lines    []Line
	segments []segmentMeter
	runs     []soleRun
	// request has a period for each segment, and then those of the steps and the runs.
	request meterRequest
	// counted has an element for each line.
	counted        []countedData
	islandedGroups uint64
	isExpired      bool
	// final is the part of the sums that no further reading changes.
	final *finalSums
}

type countedData struct {
	// missingSite is the newest site that the line has counted as missing.
	missingSite *placement
	isInexact   bool
}

// newIntervalMeter leaves the sites to its caller.
func newIntervalMeter(inputs *Inputs, lines []Line) *intervalMeter {
	boundaries, periods := listSegments(lines)
	m := &intervalMeter{inputs: inputs, lines: lines, counted: make([]countedData, len(lines))}
	m.zones = inputs.listZones(lines)
	for _, period := range periods {
		m.segments = append(m.segments, segmentMeter{
			Period:   period,
			energy:   scopetree.NewAmounts[units.WattHours](m.zones),
			maxError: scopetree.NewAmounts[units.WattHours](m.zones),
		})
	}
	for lineIndex := range lines {
		for _, span := range lines[lineIndex].Spans {
			first, _ := slices.BinarySearch(boundaries, int64(span.Start))
			for index := first; boundaries[index] < int64(span.End); index++ {
				m.segments[index].lineIndexes = append(m.segments[index].lineIndexes, lineIndex)
			}
		}
	}
	var times []int64
	isCall := func(lineIndex int) bool { return lines[lineIndex].Kind == KindCall }
	for index := range m.segments {
		segment, step := &m.segments[index], telemetry.TotalInterval
		if len(segment.lineIndexes) > 1 && slices.ContainsFunc(segment.lineIndexes, isCall) {
			step = lease.ReportInterval // See computeCallLimit.
		}
		segment.setDependencies(lines)
		segment.firstTime = len(times)
		for at := segment.Start; at < segment.End; at = at.Add(step) {
			times = append(times, int64(at))
		}
		segment.lastTime = len(times)
		m.request.periods = append(m.request.periods, [2]int{segment.firstTime, segment.lastTime})
	}
	m.request.times = append(times, boundaries[len(boundaries)-1])
	for index := range m.segments {
		if segment := &m.segments[index]; segment.lastTime-segment.firstTime > 1 {
			segment.firstStep = len(m.request.periods)
			segment.steps = make([]boundedEnergy, segment.lastTime-segment.firstTime)
			for at := segment.firstTime; at < segment.lastTime; at++ {
				m.request.periods = append(m.request.periods, [2]int{at, at + 1})
			}
		}
	}
	m.planRuns()
	return m
}

func (m *intervalMeter) addSite(site *placement, meter siteMeter) {
	if meter.isAtRest && !meter.hasIsland {
		return
	}
	needsInspection, zone := meter.hasIsland, m.zones.FindZone(site.scope)
	isLost := m.inputs.isLostSite(site)
	for index := range m.segments {
		segment, measured := &m.segments[index], &meter.measurements[index]
		if !site.overlaps(segment.Period) {
			continue
		}
		if isLost && hasInnerLine(selectLines(m.lines, segment.appliedLines)) {
			segment.unplaced = segment.unplaced.add(measured.include(0))
		} else {
			segment.energy.ByZone[zone] += measured.energy
			segment.maxError.ByZone[zone] += measured.getMaxError(measured.energy)
		}
		m.isExpired = m.isExpired || measured.isExpired
		needsInspection = needsInspection || measured.mayHaveIsland || measured.quality == qualityEstimated
		segment.fleetRange = segment.fleetRange.add(measured.EnergyRange)
		for step := range segment.steps {
			sum, part := &segment.steps[step], &meter.measurements[segment.firstStep+step]
			sum.estimate, sum.EnergyRange = sum.estimate+part.energy, sum.add(part.EnergyRange)
			measured.quality = max(measured.quality, part.quality)
		}
		if measured.quality != qualityExact || measured.isProvisional {
			m.addInexactData(site, segment, measured)
		}
	}
	for index := range m.runs {
		run := &m.runs[index]
		if scope := m.lines[run.lineIndex].Scope; site.isInScope(scope) && (!isLost || scope == dispatch.FleetRegion) {
			run.EnergyRange = run.add(meter.measurements[run.periodIndex].EnergyRange)
		}
	}
	if needsInspection {
		m.islandedGroups |= 1 << getSiteGroup(site.siteIndex)
	}
}

// addInexactData records a site's quality on each line of segment whose energy depends on that site.
func (m *intervalMeter) addInexactData(site *placement, segment *segmentMeter, measured *measurement) {
	for _, lineIndex := range segment.appliedLines {
		line, counted := &m.lines[lineIndex], &m.counted[lineIndex]
		if !site.isInScope(segment.dependencies[line.Scope]) {
			continue
		}
		line.IsProvisional = line.IsProvisional || measured.isProvisional
		counted.isInexact = counted.isInexact || measured.quality != qualityExact
		if measured.quality > qualityEstimated && counted.missingSite != site {
			counted.missingSite = site
			line.MissingSiteCount++
		}
		if measured.quality == qualityAwaited && (line.Awaited == nil || site.siteIndex < line.Awaited.Site) {
			line.Awaited = &AwaitedReadings{site.siteIndex, site.intersect(segment.Period)}
		}
	}
}

// attributeEnergy completes the lines after the last call of addSite.
func (m *intervalMeter) attributeEnergy() {
	for index := range m.segments {
		segment := &m.segments[index]
		lines := selectLines(m.lines, segment.lineIndexes)
		attributeSegment(lines, segment.Period, segment.energy, m.computeCallLimit(segment).estimate)
	}
	m.setRanges()
	m.addRecoveryErrors()
	regionPower := make([]units.Watts, len(m.inputs.Regions))
	for _, site := range m.sites {
		if !site.IsInactive {
			regionPower[site.getRegion()] += site.RatedPower
		}
	}
	for index := range m.lines {
		line := &m.lines[index]
		line.IslandedGroups, line.previouslyApplied = m.islandedGroups, nil
		hasEnergy := slices.ContainsFunc(line.RegionEnergy, func(energy units.WattHours) bool { return energy != 0 })
		if line.Scope == dispatch.FleetRegion && !hasEnergy {
			line.RegionPower = regionPower
		}
	}
}

// meterLines returns a meter whose lines are a copy of those of one interval with a new Metering. Unless stored is nil,
// it reads only the sites that stored omits, and returns nil if stored does not fit.
func (s *Service) meterLines(ctx context.Context, inputs *Inputs, lines []Line, stored *finalSums,
) (*intervalMeter, error) {
	inputs, err := s.addUndatedPeriods(ctx, inputs, lines[0].getIntervalStart())
	if err != nil {
		return nil, err
	}
	lines = clearMetering(lines, len(inputs.Regions))
	for index := range lines {
		line := &lines[index]
		line.previouslyApplied = slices.Concat(line.previouslyApplied, inputs.listRepeatedPeriods(line))
	}
	meter, final := newIntervalMeter(inputs, lines), newIntervalMeter(inputs, lines)
	meter.sites = inputs.listPlacements(Period{meter.segments[0].Start, meter.segments[len(meter.segments)-1].End})
	var omitted omittedList
	addSite := func(site *placement, measured siteMeter) {
		if meter.isFinalSite(site, measured) {
			final.addSite(site, measured)
		} else {
			meter.addSite(site, measured)
			omitted.addSite(AwaitedReadings{site.siteIndex, site.intersect(meter.getInterval())}, measured.values)
		}
	}
	switch {
	case stored == nil:
		var exact exactSums
		exact, err = s.sumExactSites(ctx, meter, addSite)
		final.addSums(exact)
	case stored.fitsMeter(meter):
		sites := stored.selectOmitted(meter.sites)
		err = s.readMeters(ctx, inputs, sites, dispatch.FleetRegion, meter.request.getForSite,
			func(index int, measured siteMeter) { addSite(&sites[index], measured) })
		final.addFinalSums(stored)
	default:
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	meter.final = final.copyFinalSums(omitted)
	meter.addFinalSums(meter.final)
	meter.attributeEnergy()
	return meter, nil
}

// sumExactSites reads the sites that no earlier metering of the interval has found exact, also one that ctx ended.
// It passes the inexact ones to addInexact.
func (s *Service) sumExactSites(ctx context.Context, meter *intervalMeter, addInexact func(*placement, siteMeter),
) (exactSums, error) {
	exact, cached := newIntervalMeter(meter.inputs, meter.lines), s.exactSums.loadSums(meter)
	exact.sites = meter.sites
	exact.addSums(cached)
	isIncluded := make([]bool, len(meter.sites))
	copy(isIncluded, cached.isIncluded)
	unread, indexes := make([]placement, 0, len(meter.sites)-len(cached.isIncluded)), []int(nil)
	for index, site := range meter.sites {
		if !isIncluded[index] {
			unread, indexes = append(unread, site), append(indexes, index)
		}
	}
	addSite := func(position int, measured siteMeter) {
		index, site := indexes[position], &unread[position]
		if isIncluded[index] = meter.isExactSite(site, measured); isIncluded[index] {
			exact.addSite(site, measured)
		} else {
			addInexact(site, measured)
		}
	}
	err := s.readMeters(ctx, meter.inputs, unread, dispatch.FleetRegion, meter.request.getForSite, addSite)
	sums := exact.copySums(isIncluded)
	if meter.isCacheable() && slices.Contains(isIncluded, false) {
		s.exactSums.storeSums(meter.getInterval().Start, sums)
	}
	return sums, err
}
