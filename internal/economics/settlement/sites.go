package settlement

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// maxMeterReadCount bounds the product of a report's sites and the intervals in which it decodes their readings.
const maxMeterReadCount = 200_000

// ErrTooFragmented means that a report by site would exceed maxMeterReadCount.
var ErrTooFragmented = fmt.Errorf(
	"the site count times the number of 5-minute intervals in which the trade starts or stops, or which have a "+
		"blackout or estimates, exceeds %d", maxMeterReadCount)

// maxOverlapReadCount bounds the same product for the intervals that a trade shares with others. In further shared
// intervals, the trade is taken to have the same fraction of each battery's energy.
const maxOverlapReadCount = 40_000

// divideAmongSites divides the energy that the lines of one trade have in each region among the region's sites, by
// what each battery metered while the trade applied, less what the other trades of all took.
func (s *Service) divideAmongSites(ctx context.Context, inputs *Inputs, lines, all []Line,
	tradeStatus client.SettlementStatus,
) ([]client.SiteSettlement, error) {
	extent := Period{lines[0].getExtent().Start, lines[len(lines)-1].getExtent().End}
	inputs, err := s.restoreClosedSites(ctx, inputs, extent)
	if err == nil {
		inputs, err = s.addUndatedPeriods(ctx, inputs, extent.Start)
	}
	if err != nil {
		return nil, err
	}
	regionEnergy, isMetered, hasRange := make([]units.WattHours, len(inputs.Regions)), true, true
	for _, line := range lines {
		for region, energy := range line.RegionEnergy {
			regionEnergy[region] += energy
		}
		isMetered, hasRange = isMetered && line.Version != 0, hasRange && line.Range != nil
	}
	sites := inputs.listPlacements(extent)
	if lines[0].Scope != dispatch.FleetRegion {
		sites = slices.DeleteFunc(sites, func(site placement) bool { return inputs.isLostSite(&site) })
	}
	batteries, err := s.meterSites(ctx, inputs, sites, lines)
	if err != nil {
		return nil, err
	}
	isCoupled := hasCoupledLine(lines, all) || lines[0].Kind == KindCall // A call takes no charge of the fleet.
	energies, isInexact := make([]units.WattHours, len(sites)), make([]bool, len(sites))
	explainsStatus := false
	for index, battery := range batteries {
		energies[index], isInexact[index] = battery.energy, battery.quality != qualityExact && !isCoupled
		explainsStatus = explainsStatus || selectWorseStatus(battery.getStatus(), tradeStatus) == battery.getStatus()
	}
	minStatus := getStatus(!isMetered, extent.End == inputs.Horizon && tradeStatus != client.SettlementComplete, false)
	if isCoupled || !explainsStatus { // The readings of other sites or times then affect every part.
		minStatus = selectWorseStatus(minStatus, tradeStatus)
	}
	isSeparated, err := s.subtractOverlaps(ctx, inputs, sites, lines, all, energies)
	if err != nil {
		return nil, err
	}
	for index := range sites { // The lines include what such a site had sent at the closing, and its energy does not.
		isInexact[index] = isInexact[index] || isSeparated && extent.overlapsAny(sites[index].closedGaps)
	}
	var rows []client.SiteSettlement
	for index, part := range divideByRegion(sites, lines[0].Scope, regionEnergy, energies, isInexact) {
		site, battery := &sites[index], batteries[index]
		if !site.isInScope(lines[0].Scope) {
			continue
		}
		row := client.SiteSettlement{
			SiteID: site.ID, Region: inputs.Regions[site.getRegion()], Battery: battery.energy, Metered: part,
			Status: selectWorseStatus(battery.getStatus(), minStatus),
		}
		if scopetree.IsGroup(site.scope) {
			row.Group = inputs.getPath(site.scope)
		}
		if part != battery.energy {
			row.Status = selectWorseStatus(row.Status, tradeStatus)
		}
		if isCoupled {
			battery.EnergyRange = battery.shift(part - battery.energy)
		} else if extent.overlapsAny(site.closedGaps) {
			row.Battery = part // It includes what the site had sent of the gap's intervals.
		}
		if hasRange {
			row.MeteredRange = battery.include(part).export()
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func (m *measurement) getStatus() client.SettlementStatus {
	return getStatus(m.quality > qualityEstimated, m.isProvisional, m.quality == qualityEstimated)
}

// hasCoupledLine reports whether, in the time of one trade's lines, all has a line of another trade on the same
// sites. The division between them then depends on the readings of every site.
func hasCoupledLine(lines, all []Line) bool {
	own, start, end := &lines[0], lines[0].getExtent().Start, lines[len(lines)-1].getExtent().End
	return slices.ContainsFunc(all, func(other Line) bool {
		extent := other.getExtent()
		return extent.Start < end && start < extent.End && !own.isSameTrade(&other.Trade) &&
			scopetree.Overlaps(own.Scope, other.Scope)
	})
}

// newSiteRequest returns a request for the periods in which lines applied, for a site of group. Only the readings around
// the ends of a long period are read, so it adds the spans of each line that may have an island or an estimate. A period ends
// where one of closedGaps starts or ends. The periods are followed by their parts between successive times.
func newSiteRequest(lines []Line, group int, closedGaps []Period) meterRequest {
	var periods, inspected []Period
	for index := range lines {
		line := &lines[index]
		if line.IslandedGroups&(1<<group) != 0 {
			inspected = append(inspected, listPeriods(line.Spans)...)
		}
		for _, period := range line.Applied {
			if len(periods) > 0 && periods[len(periods)-1].overlapsAny(closedGaps) != period.overlapsAny(closedGaps) {
				periods = append(periods, period)
			} else {
				periods = appendPeriod(periods, period)
			}
		}
	}
	request := newMeterRequest(periods, inspected...)
	for _, ends := range request.periods {
		for index := ends[0]; index < ends[1]; index++ {
			request.periods = append(request.periods, [2]int{index, index + 1})
		}
	}
	request.wholeCount = len(periods)
	return request
}

// countIntervals returns the number of intervals in which the request decodes readings.
func (r meterRequest) countIntervals() int {
	return len(slices.CompactFunc(slices.Clone(r.times), func(a, b int64) bool {
		return a/int64(intervalLength) == b/int64(intervalLength)
	}))
}

// meterSites returns what each of sites metered while the lines of one trade applied. It is zero outside their scope.
func (s *Service) meterSites(
	ctx context.Context,
	inputs *Inputs,
	sites []placement,
	lines []Line,
) ([]measurement, error) {
	requests, intervalCounts, readCount := make([]meterRequest, siteGroupCount), make([]int, siteGroupCount), 0
	for group := range requests {
		requests[group] = newSiteRequest(lines, group, nil)
		intervalCounts[group] = requests[group].countIntervals()
	}
	for index := range inputs.Sites {
		readCount += intervalCounts[getSiteGroup(index)]
	}
	if readCount > max(maxMeterReadCount, 2*len(inputs.Sites)) {
		return nil, ErrTooFragmented
	}
	getRequest := func(site *placement) meterRequest {
		if len(site.closedGaps) > 0 {
			return newSiteRequest(lines, getSiteGroup(site.siteIndex), site.closedGaps)
		}
		return requests[getSiteGroup(site.siteIndex)]
	}
	sums := make([]measurement, len(sites))
	err := s.readMeters(ctx, inputs, sites, lines[0].Scope, getRequest, func(index int, meter siteMeter) {
		sum := &sums[index]
		for _, m := range meter.measurements[:meter.wholeCount] {
			sum.EnergyRange = sum.add(m.EnergyRange)
		}
		for _, m := range meter.measurements[meter.wholeCount:] { // The lines have measured the same parts.
			sum.energy += m.energy
			sum.quality, sum.isProvisional = max(sum.quality, m.quality), sum.isProvisional || m.isProvisional
		}
	})
	return sums, err
}

// divideByRegion divides each region's total among its sites in scope with divideEnergy. In a region with an inexact
// site, the others keep their bases. bases, the result and isInexact, unless it is nil, are like sites.
func divideByRegion(sites []placement, scope int, totals, bases []units.WattHours, isInexact []bool) []units.WattHours {
	hasInexact, members := make([]bool, len(totals)), make([][]int, len(totals))
	for index, value := range isInexact {
		region := sites[index].getRegion()
		hasInexact[region] = hasInexact[region] || value
	}
	result, totals := slices.Clone(bases), slices.Clone(totals)
	for index, site := range sites {
		switch region := site.getRegion(); {
		case !site.isInScope(scope):
			result[index] = 0
		case hasInexact[region] && !isInexact[index]:
			totals[region] -= bases[index]
		default:
			members[region] = append(members[region], index)
		}
	}
	for region, indexes := range members {
		parts := make([]units.WattHours, len(indexes))
		for position, index := range indexes {
			parts[position] = bases[index]
		}
		for position, part := range divideEnergy(totals[region], parts) {
			result[indexes[position]] = part
		}
	}
	return result
}

// subtractOverlaps subtracts from the energies of sites what the other trades of all took while own applied.
// isComplete is false if maxOverlapReadCount has ended that.
func (s *Service) subtractOverlaps(
	ctx context.Context, inputs *Inputs, sites []placement, own, all []Line, energies []units.WattHours,
) (isComplete bool, _ error) {
	intervals, readCount := intervalLines{}, 0
	for _, line := range all {
		intervals[line.getIntervalStart()] = append(intervals[line.getIntervalStart()], line)
	}
	for _, line := range own {
		lines := intervals[line.getIntervalStart()]
		if len(energies) == 0 || !slices.ContainsFunc(lines, line.overlaps) {
			continue
		}
		if readCount >= maxOverlapReadCount {
			return false, nil
		}
		readCount += len(inputs.Sites)
		_, segments := listSegments(lines)
		pools := slices.Collect(slices.Chunk(make([]units.WattHours, len(segments)*len(energies)), len(energies)))
		addSite := func(siteIndex int, meter siteMeter) {
			for index, pool := range pools {
				pool[siteIndex] = meter.measurements[index].energy
			}
		}
		getRequest := newMeterRequest(segments).getForSite
		if err := s.readMeters(ctx, inputs, sites, dispatch.FleetRegion, getRequest, addSite); err != nil {
			return false, err
		}
		for index, segment := range segments {
			if line.appliesIn(segment) {
				for site, part := range computeSiteParts(inputs, sites, &line.Trade, lines, segment, pools[index]) {
					energies[site] += part - pools[index][site]
				}
			}
		}
	}
	return true, nil
}

func (l *Line) appliesIn(period Period) bool { return period.overlapsAny(l.Applied) }

func (p Period) overlapsAny(periods []Period) bool {
	return slices.ContainsFunc(periods, func(other Period) bool { return !other.intersect(p).isEmpty() })
}

func (l *Line) overlaps(other Line) bool {
	return !l.isSameTrade(&other.Trade) && scopetree.Overlaps(l.Scope, other.Scope) &&
		slices.ContainsFunc(other.Applied, l.appliesIn)
}

// computeSiteParts returns the part of each site's energy in segment that belongs to trade. The lines take their
// parts from what remains in a fixed order, the innermost groups first,
// so that the parts of a site add up to its energy.
func computeSiteParts(
	inputs *Inputs, sites []placement, trade *Trade, lines []Line, segment Period, energies []units.WattHours,
) (parts []units.WattHours) {
	metered, remaining := scopetree.NewAmounts[units.WattHours](inputs.listZones(lines)), slices.Clone(energies)
	omitsLostSites := hasInnerLine(slices.DeleteFunc(listPointers(lines), func(line *Line) bool {
		return !line.appliesIn(segment)
	}))
	for index, site := range sites {
		if omitsLostSites && inputs.isLostSite(&sites[index]) {
			remaining[index] = 0
		}
		metered.ByZone[metered.FindZone(site.scope)] += remaining[index]
	}
	lines = clearMetering(lines, len(inputs.Regions))
	attributeSegment(listPointers(lines), segment, metered, noCallLimit)
	getGroup := func(line *Line) int { return max(line.Scope, scopetree.MaxRegionCount-1) }
	slices.SortStableFunc(lines, func(x, y Line) int { return cmp.Compare(getGroup(&y), getGroup(&x)) })
	for _, line := range lines {
		if len(line.Applied) == 0 || !scopetree.Overlaps(line.Scope, trade.Scope) {
			continue
		}
		parts = divideByRegion(sites, line.Scope, line.RegionEnergy, remaining, nil)
		for index, site := range sites {
			if line.RegionEnergy[site.getRegion()] == 0 {
				parts[index] = 0
			}
			remaining[index] -= parts[index]
		}
		if line.isSameTrade(trade) {
			break
		}
	}
	return parts
}
