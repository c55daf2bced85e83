package telemetry

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// LoadSamples sums the building load of distinct readings.
type LoadSamples struct {
	Sum   units.Watts
	Count int64
}

// newLoadSamples returns no sample for a reading whose site had lost its meter.
func newLoadSamples(reading *wire.Reading) LoadSamples {
	if reading.Flags&wire.FlagLoadUnknown != 0 {
		return LoadSamples{}
	}
	return LoadSamples{reading.Load, 1}
}

// IntervalUsage is a site's metered battery energy and sampled building load in one TotalInterval.
type IntervalUsage struct {
	IntervalTotal
	Load LoadSamples
	// Gap is the part of Energy that was metered across missing readings, and may belong to earlier intervals.
	Gap Energy
	// Island is the part of the net energy that the battery gave its building in a blackout.
	Island units.WattHours
}

// getAdjustmentIndex returns the site index under which the totals hold IntervalUsage.Gap of site as their energy, and
// the battery's power in an island as their load.
func getAdjustmentIndex(site units.SiteIndex) units.SiteIndex { return site | 1<<31 }

// addAdjustments sets Gap and Island in usage, which are the intervals of site in timeRange, and redistributes the
// updates of slow registers.
func (s *store) addAdjustments(
	usage []IntervalUsage, site units.SiteIndex, timeRange TimeRange, buffered []siteChanges,
) error {
	adjustments, samples := totalListPool.Get().(*totalList), totalListPool.Get().(*totalList)
	defer totalListPool.Put(adjustments)
	defer totalListPool.Put(samples)
	if err := s.sumPowerSamples(samples, site, timeRange, buffered); err != nil {
		return err
	}
	for index := range buffered {
		buffered[index].totals = buffered[index].adjustments
	}
	err := s.sumTotals(adjustments, getAdjustmentIndex(site), timeRange, buffered)
	for index, adjustment := range matchIntervals(usage, *adjustments) {
		u := &usage[index]
		u.Gap = Energy{
			units.LimitAmount(adjustment.Charged, u.Charged),
			units.LimitAmount(adjustment.Discharged, u.Discharged),
		}
	}
	redistributeUpdates(usage, *samples)
	setIslands(usage, *adjustments, *samples, func(before, u *IntervalUsage) (units.WattHours, bool) {
		maxEnergy, hasReadings, readErr := s.boundIslandEnergy(site, before, u, buffered)
		err = cmp.Or(err, readErr)
		return maxEnergy, hasReadings
	})
	return err
}

// boundIslandEnergy returns the energy that the readings of u give an island. If they have expired, it returns all
// discharge, or 0 if the interval lacked no reading. before is the interval in which a gap that ends in u begins.
func (s *store) boundIslandEnergy(site units.SiteIndex, before, u *IntervalUsage, buffered []siteChanges,
) (_ units.WattHours, hasReadings bool, _ error) {
	var curve meterCurve
	interval, margin := getIntervalRange(computePeriod(u.StartUnixMilli, TotalInterval)), lagSearchMargin.Milliseconds()
	window := TimeRange{interval.FromUnixMilli - margin, interval.ToUnixMilli + margin}
	err := s.loadPoints(&curve, site, window, buffered)
	if err == nil && before.StartUnixMilli < window.FromUnixMilli {
		earlier := getIntervalRange(computePeriod(before.StartUnixMilli, TotalInterval))
		err = s.loadPoints(&curve, site, earlier, buffered)
	}
	curve.buildPasses(window.ToUnixMilli)
	if curve.countPoints(interval) < max(u.Load.Count, 1) {
		if u.Gap.Discharged == 0 && !hasMissingReadings(&IntervalUsage{IntervalTotal: u.IntervalTotal}, u) {
			return 0, false, err
		}
		return u.Discharged, false, err
	}
	energy, _ := curve.inspectInterval(interval)
	return energy, true, err
}

// setIslands sets Island in usage. The discharge in a gap beside an island's reading is the island's too, as when its
// controller restarts, because a battery gives the grid nothing without a controller. The totals do not locate
// discharge without samples, so it counts only up to boundEnergy.
func setIslands(
	usage []IntervalUsage, adjustments, samples totalList,
	boundEnergy func(before, u *IntervalUsage) (_ units.WattHours, hasReadings bool),
) {
	var previousIsland *IntervalUsage
	for index, adjustment := range matchIntervals(usage, adjustments) {
		u, islandSum, hasIsland := &usage[index], adjustment.load.Sum, adjustment.load.Count > 0
		if !hasIsland && (index == 0 || previousIsland != &usage[index-1]) {
			continue
		}
		before := &IntervalUsage{IntervalTotal: u.IntervalTotal}
		if index > 0 {
			before = &usage[index-1]
		}
		// Unless readings are missing, Gap is the update of a slow register.
		if u.Gap.Discharged > 0 && (hasIsland && previousIsland == before || hasMissingReadings(before, u)) {
			maxEnergy, _ := boundEnergy(before, u)
			if energy := maxEnergy - islandSum.For(lease.ReportInterval); energy >= u.Gap.Discharged/2 {
				u.Island, u.Gap.Discharged = min(energy, u.Gap.Discharged), 0
			}
		}
		if !hasIsland {
			continue
		}
		previousIsland = u
		u.Island = min(max(u.Island+islandSum.For(lease.ReportInterval), min(-u.Charged, 0)), max(u.Discharged, 0))
		position, hasSamples := samples.findInterval(adjustment.interval)
		if adjustment.load.Count == u.Load.Count {
			u.Island = u.GetNet() - u.Gap.GetNet() // The registers are more exact than the samples.
		} else if hasSamples && islandSum > 0 || islandSum.Abs() < minLaggingPower { // It may have ended in a gap.
			var gridEnergy units.WattHours
			if hasSamples {
				gridEnergy = max(units.Watts(samples[position].Discharged)-islandSum, 0).For(lease.ReportInterval)
			}
			if energy := u.Discharged - u.Gap.Discharged - gridEnergy; energy > u.Island {
				maxEnergy, hasReadings := boundEnergy(before, u)
				if !hasReadings { // The error of the sampled sale must not count for the island.
					energy -= gridEnergy / lagErrorDivisor
				}
				u.Island = max(u.Island, min(energy, maxEnergy))
			}
		}
	}
}

// sumPowerSamples is sumTotals for the power samples of site.
func (s *store) sumPowerSamples(
	sum *totalList, site units.SiteIndex, timeRange TimeRange, buffered []siteChanges,
) error {
	samples := make([]siteChanges, len(buffered))
	for index := range buffered {
		samples[index].totals = buffered[index].powerSamples
	}
	return s.sumTotals(sum, getPowerSampleIndex(site), timeRange, samples)
}

// matchIntervals yields each of totals that has an interval in usage, with the index of that interval.
func matchIntervals(usage []IntervalUsage, totals totalList) iter.Seq2[int, intervalEnergy] {
	return func(yield func(int, intervalEnergy) bool) {
		for _, total := range totals {
			index, exists := slices.BinarySearchFunc(usage, getIntervalRange(total.interval).FromUnixMilli,
				func(u IntervalUsage, start int64) int { return cmp.Compare(u.StartUnixMilli, start) })
			if exists && !yield(index, total) {
				return
			}
		}
	}
}

// UsageReader returns, in ascending order, the intervals with readings of site that start in timeRange.
// Among them, it moves the energy of a slow register's updates to the intervals in which the battery ran.
// The result reuses the memory of buffer, which may be nil. It is safe for concurrent use.
type UsageReader func(site units.SiteIndex, timeRange TimeRange, buffer []IntervalUsage) ([]IntervalUsage, error)

// OpenUsageReader returns a reader that sees at least every reading saved before this call.
func (s *Service) OpenUsageReader(ctx context.Context) (UsageReader, error) {
	if err := s.waitForRead(ctx); err != nil {
		return nil, err
	}
	return s.store.listUsage, nil
}

// ListNewestReadings returns SiteSummary.Newest for each of sites.
func (s *Service) ListNewestReadings(ctx context.Context, sites []units.SiteIndex) ([]Reading, error) {
	if err := s.waitForRead(ctx); err != nil {
		return nil, err
	}
	readings := make([]Reading, len(sites))
	for index, site := range sites {
		readings[index] = s.store.getSiteSummary(site).Newest
	}
	return readings, nil
}

// UsageVersion lets a cache detect changes of a site's usage. Only versions of one Service are comparable.
type UsageVersion struct {
	// Generation changes when the usage of any site may have changed without a reading.
	Generation uint64
	Extent     ReadingExtent
	// lateChangeCount counts the changes to a month that had ended, in some time zone, by latestInterval.
	changeCount, lateChangeCount uint64
	latestInterval               int64
}

// maxZoneOffset exceeds the offset of every time zone from UTC.
const maxZoneOffset = 15 * time.Hour

// computeMonth returns the number since year 0 of the month in which interval starts, at offset from UTC.
func computeMonth(interval int64, offset time.Duration) int {
	year, month, _ := time.UnixMilli(interval * TotalInterval.Milliseconds()).Add(offset).UTC().Date()
	return year*12 + int(month)
}

// RecordChange counts a change to the usage of interval, which is a number of TotalIntervals since the Unix epoch.
func (v *UsageVersion) RecordChange(interval int64) {
	v.changeCount++
	if interval >= v.latestInterval {
		v.latestInterval = interval
	} else if v.isLateChange(interval) {
		v.lateChangeCount++
	}
}

// isLateChange reports whether lateChangeCount counts a change to interval, at this version and all later ones.
func (v UsageVersion) isLateChange(interval int64) bool {
	return interval < v.latestInterval &&
		computeMonth(interval, -maxZoneOffset) != computeMonth(v.latestInterval, maxZoneOffset)
}

// IsUnchangedSince reports whether the usage before end is certainly the same as at the version earlier.
func (v UsageVersion) IsUnchangedSince(earlier UsageVersion, end time.Time) bool {
	hadEnded := earlier.isLateChange(computePeriod(end.UnixMilli()-1, TotalInterval))
	return v.Generation == earlier.Generation &&
		(v.changeCount == earlier.changeCount || hadEnded && v.lateChangeCount == earlier.lateChangeCount)
}

// GetUsageVersion returns the version of site as of the entries that this voter has applied.
func (s *Service) GetUsageVersion(site units.SiteIndex) UsageVersion {
	if !s.isStarted() {
		return UsageVersion{}
	}
	return s.store.getUsageVersion(site)
}

func (s *store) getUsageVersion(site units.SiteIndex) (version UsageVersion) {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	state := cmp.Or(s.sites.findValue(site), &residentSite{})
	version = state.usageVersion
	version.Extent = state.getExtent()
	version.Generation = s.usageGeneration.Load()
	return version
}
