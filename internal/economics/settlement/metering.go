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
	"zephra.example/zephra/internal/protocol/units"
)

// meterWorkers is a semaphore, with which all readers together leave three quarters of the cores to orders.
var meterWorkers = make(chan struct{}, economics.ComputeWorkerCount())

// readMeters passes the registers of each site in scope to visit, one site at a time. groupTimes holds the ascending
// times for each value of getSiteGroup, or one list for all sites.
func (s *Service) readMeters(ctx context.Context, sites []Site, scope int, groupTimes [][]int64,
	visit func(siteIndex int, values []telemetry.MeterValue),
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
				if !sites[index].isInScope(scope) {
					continue
				}
				values, err := readMeter(units.SiteIndex(index), groupTimes[getSiteGroup(index)%len(groupTimes)])
				if err != nil {
					return fmt.Errorf("read the meter of site %q: %w", sites[index].ID, err)
				}
				mutex.Lock()
				visit(index, values)
				mutex.Unlock()
			}
			return ctx.Err()
		})
	}
	return tasks.Wait()
}

func (s Site) isInScope(scope int) bool { return scope == dispatch.FleetRegion || scope == s.Region }

// isComplete reports whether the site's energy between two values is final.
func (s Site) isComplete(start, end telemetry.MeterValue) bool {
	return end.IsCompleteSince(start) || s.IsRetired && start.IsAfterReadings
}

// clearMetering returns a sorted copy of lines without their Metering. Rounding depends on the order.
func clearMetering(lines []Line, regionCount int) []Line {
	lines = slices.SortedFunc(slices.Values(lines), func(a, b Line) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.ID, b.ID))
	})
	for index := range lines {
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

// meterLines returns a copy of the lines of one interval with a new Metering.
func (s *Service) meterLines(ctx context.Context, inputs *Inputs, lines []Line) ([]Line, error) {
	lines = clearMetering(lines, len(inputs.Regions))
	times, segments := listSegments(lines)
	energies := make([][]units.WattHours, len(segments))
	for index := range segments {
		energies[index] = make([]units.WattHours, len(inputs.Regions))
	}
	addSite := func(siteIndex int, values []telemetry.MeterValue) {
		site := inputs.Sites[siteIndex]
		var gaps []Period
		for index, segment := range segments {
			energies[index][site.Region] += values[index+1].Net - values[index].Net
			if !site.isComplete(values[index], values[index+1]) {
				gaps = appendPeriod(gaps, segment)
			}
		}
		countMissingSite(lines, site, gaps)
		if values[0].HasIsland {
			for index := range lines {
				lines[index].IslandedGroups |= 1 << getSiteGroup(siteIndex)
			}
		}
	}
	if err := s.readMeters(ctx, inputs.Sites, dispatch.FleetRegion, [][]int64{times}, addSite); err != nil {
		return nil, err
	}
	for index, segment := range segments {
		attributeSegment(lines, segment, energies[index])
	}
	return lines, nil
}

// countMissingSite counts site on each line of its scope that overlaps one of gaps.
func countMissingSite(lines []Line, site Site, gaps []Period) {
	for index := range lines {
		line := &lines[index]
		overlaps := func(gap Period) bool { return len(line.selectSpans(gap)) > 0 }
		if site.isInScope(line.Scope) && slices.ContainsFunc(gaps, overlaps) {
			line.MissingSiteCount++
		}
	}
}
