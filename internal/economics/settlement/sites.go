package settlement

import (
	"context"
	"fmt"
	"slices"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// maxMeterReadCount bounds the product of a report's sites and the intervals in which it decodes their readings.
const maxMeterReadCount = 200_000

// ErrTooFragmented means that a report by site would exceed maxMeterReadCount.
var ErrTooFragmented = fmt.Errorf(
	"the site count times the number of 5-minute intervals in which the trade starts or stops, or which have a "+
		"blackout, exceeds %d", maxMeterReadCount)

// maxOverlapReadCount bounds the same product for the intervals that a trade shares with others. In further shared
// intervals, the trade is taken to have the same fraction of each battery's energy.
const maxOverlapReadCount = 40_000

// divideAmongSites divides the energy that the lines of one trade have in each region among the region's sites, by
// what each battery metered while the trade applied, less what the other trades of all took.
func (s *Service) divideAmongSites(ctx context.Context, inputs *Inputs, lines, all []Line,
	status client.SettlementStatus,
) ([]client.SiteSettlement, error) {
	regionEnergy, isMetered := make([]units.WattHours, len(inputs.Regions)), true
	for _, line := range lines {
		for region, energy := range line.RegionEnergy {
			regionEnergy[region] += energy
		}
		isMetered = isMetered && line.Version != 0
	}
	tradeStatus := status
	if (status == client.SettlementIncomplete || status == client.SettlementEstimated) && isMetered {
		status = client.SettlementComplete // Only the sites that lack readings are incomplete.
		if lines[len(lines)-1].getExtent().End == inputs.Horizon {
			status = client.SettlementInProgress
		}
	}
	sites := inputs.listPlacements(Period{lines[0].getExtent().Start, lines[len(lines)-1].getExtent().End})
	rows, err := s.meterSites(ctx, inputs, sites, lines, status)
	if err != nil {
		return nil, err
	}
	energies := make([]units.WattHours, len(rows))
	for index, row := range rows {
		energies[index] = row.Battery
	}
	if err := s.subtractOverlaps(ctx, inputs, sites, lines, all, energies); err != nil {
		return nil, err
	}
	for index, part := range divideByRegion(sites, regionEnergy, energies) {
		rows[index].Metered = part
	}
	rows = slices.DeleteFunc(rows, func(row client.SiteSettlement) bool { return row.SiteID == "" })
	isInexact := func(row client.SiteSettlement) bool { return row.Status != status }
	if lines[0].Scope != dispatch.FleetRegion && !slices.ContainsFunc(rows, isInexact) || hasCoupledLine(lines, all) {
		for index := range rows { // The readings of another region may be inexact, which affects every part.
			if !isInexact(rows[index]) {
				rows[index].Status = tradeStatus
			}
		}
	}
	return rows, nil
}

// hasCoupledLine reports whether, in the time of one trade's lines, all has a line of another trade. The division
// between them then depends on the readings of every site.
func hasCoupledLine(lines, all []Line) bool {
	own, start, end := &lines[0], lines[0].getExtent().Start, lines[len(lines)-1].getExtent().End
	return slices.ContainsFunc(all, func(other Line) bool {
		extent := other.getExtent()
		return extent.Start < end && start < extent.End && !own.isSameTrade(&other.Trade)
	})
}

// takesFromRegions reports whether the line takes what it lacks from the regions' trades. See separateRegions.
func (l *Line) takesFromRegions() bool { return l.Scope == dispatch.FleetRegion && l.Kind != KindOrder }

// listReadTimes returns the start and the end of each period in which lines applied, for the sites of one group, and
// the number of intervals with such a time. A meter leaves out an island only in those, so a period starts in each
// interval that may have one.
func listReadTimes(lines []Line, group int) (times []int64, intervalCount int) {
	var periods []Period
	for _, line := range lines {
		for _, period := range line.Applied {
			if line.IslandedGroups&(1<<group) != 0 {
				periods = append(periods, period)
			} else {
				periods = appendPeriod(periods, period)
			}
		}
	}
	isRead := map[fleet.UnixMilli]bool{}
	for _, period := range periods {
		times = append(times, int64(period.Start), int64(period.End))
		isRead[period.Start/intervalLength], isRead[period.End/intervalLength] = true, true
	}
	return times, len(isRead)
}

// meterSites returns what each of sites metered while the lines of one trade applied. The rows outside its scope are
// zero.
func (s *Service) meterSites(
	ctx context.Context, inputs *Inputs, sites []placement, lines []Line, status client.SettlementStatus,
) ([]client.SiteSettlement, error) {
	times, intervalCounts, readCount := make([][]int64, siteGroupCount), make([]int, siteGroupCount), 0
	for group := range times {
		times[group], intervalCounts[group] = listReadTimes(lines, group)
	}
	for index := range inputs.Sites {
		readCount += intervalCounts[getSiteGroup(index)]
	}
	if readCount > max(maxMeterReadCount, 2*len(inputs.Sites)) {
		return nil, ErrTooFragmented
	}
	rows := make([]client.SiteSettlement, len(sites))
	err := s.readMeters(ctx, sites, lines[0].Scope, times, func(index int, values []telemetry.MeterValue) {
		site, row := &sites[index], &rows[index]
		*row = client.SiteSettlement{SiteID: site.ID, Region: inputs.Regions[site.region], Status: status}
		siteTimes := times[getSiteGroup(site.siteIndex)]
		for first := 0; first < len(values); first += 2 {
			if !site.overlaps(Period{fleet.UnixMilli(siteTimes[first]), fleet.UnixMilli(siteTimes[first+1])}) {
				continue
			}
			pair := values[first : first+2]
			row.Battery += pair[1].Net - pair[0].Net
			switch quality := site.classifyData(pair[0], pair[1]); {
			case quality > qualityEstimated:
				row.Status = client.SettlementIncomplete
			case quality == qualityEstimated && row.Status != client.SettlementIncomplete:
				row.Status = client.SettlementEstimated
			}
		}
	})
	return rows, err
}

// divideByRegion divides each region's total among its sites with divideEnergy. bases and the result are like sites.
func divideByRegion(sites []placement, totals, bases []units.WattHours) []units.WattHours {
	parts, result := make([][]units.WattHours, len(totals)), make([]units.WattHours, len(sites))
	for index, site := range sites {
		parts[site.region] = append(parts[site.region], bases[index])
	}
	for region := range parts {
		parts[region] = divideEnergy(totals[region], parts[region])
	}
	for index, site := range sites {
		result[index], parts[site.region] = parts[site.region][0], parts[site.region][1:]
	}
	return result
}

// subtractOverlaps subtracts from the energies of sites what the other trades of all took while own applied.
func (s *Service) subtractOverlaps(
	ctx context.Context, inputs *Inputs, sites []placement, own, all []Line, energies []units.WattHours,
) error {
	intervals, readCount := intervalLines{}, 0
	for _, line := range all {
		intervals[line.getIntervalStart()] = append(intervals[line.getIntervalStart()], line)
	}
	for _, line := range own {
		lines := intervals[line.getIntervalStart()]
		if len(energies) == 0 || readCount >= maxOverlapReadCount || !slices.ContainsFunc(lines, line.overlaps) {
			continue
		}
		readCount += len(inputs.Sites)
		times, segments := listSegments(lines)
		pools := slices.Collect(slices.Chunk(make([]units.WattHours, len(segments)*len(energies)), len(energies)))
		addSite := func(siteIndex int, values []telemetry.MeterValue) {
			for index, pool := range pools {
				pool[siteIndex] = values[index+1].Net - values[index].Net
			}
		}
		if err := s.readMeters(ctx, sites, dispatch.FleetRegion, [][]int64{times}, addSite); err != nil {
			return err
		}
		for index, segment := range segments {
			if line.appliesIn(segment) {
				for site, part := range computeSiteParts(inputs, sites, &line.Trade, lines, segment, pools[index]) {
					energies[site] += part - pools[index][site]
				}
			}
		}
	}
	return nil
}

func (l *Line) appliesIn(period Period) bool { return period.overlapsAny(l.Applied) }

func (p Period) overlapsAny(periods []Period) bool {
	return slices.ContainsFunc(periods, func(other Period) bool { return !other.intersect(p).isEmpty() })
}

func (l *Line) overlaps(other Line) bool {
	return !l.isSameTrade(&other.Trade) && slices.ContainsFunc(other.Applied, l.appliesIn)
}

// computeSiteParts returns the part of each site's energy in segment that belongs to trade. The lines take their
// parts in a fixed order from what remains, so that the parts of a site add up to its energy.
func computeSiteParts(
	inputs *Inputs, sites []placement, trade *Trade, lines []Line, segment Period, energies []units.WattHours,
) (parts []units.WattHours) {
	regionEnergy, remaining := make([]units.WattHours, len(inputs.Regions)), slices.Clone(energies)
	for index, site := range sites {
		regionEnergy[site.region] += energies[index]
	}
	lines = clearMetering(lines, len(inputs.Regions))
	attributeSegment(listPointers(lines), segment, regionEnergy, noCallLimit)
	for _, line := range lines {
		if len(line.Applied) == 0 {
			continue
		}
		parts = divideByRegion(sites, line.RegionEnergy, remaining)
		for index, site := range sites {
			if line.RegionEnergy[site.region] == 0 {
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
