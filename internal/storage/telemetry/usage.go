package telemetry

import (
	"cmp"
	"context"
	"iter"
	"sort"
	"sync"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// MaxDividedGap is the longest gap whose energy two months share. A longer one may cover a whole month, which has no
// earnings, so it belongs to the month in which it ends.
const MaxDividedGap = 27 * 24 * time.Hour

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

	// The other fields describe what the readings do not show. They depend only on data that outlasts the readings.

	// StoredGap is Gap before any of it is moved to an island or to other intervals.
	StoredGap Energy
	// Unsampled is the part of Energy that exceeds the interval's power samples by more than their error.
	Unsampled Energy
	// Estimated is the energy that was divided by estimate: between an island and the grid, or among the intervals of a
	// slow register.
	Estimated units.WattHours
	// EpochGaps holds the changes of the meter epoch that may lie in this interval, or in the gap before it.
	EpochGaps []EpochGap
	// IsFirst is set for the interval of the site's first valid reading.
	IsFirst bool
}

// FindUsage returns the index at which the ascending usage has, or would have, the interval from startUnixMilli.
func FindUsage(usage []IntervalUsage, startUnixMilli int64) (index int, exists bool) {
	return sort.Find(
		len(usage),
		func(index int) int { return cmp.Compare(startUnixMilli, usage[index].StartUnixMilli) },
	)
}

// getAdjustmentIndex returns the site index under which the totals hold IntervalUsage.Gap of site as their energy, and
// the battery's power in an island as their load.
func getAdjustmentIndex(site units.SiteIndex) units.SiteIndex { return site | 1<<31 }

// addAdjustments completes usage, which holds the totals of site in timeRange, and redistributes the updates of slow
// registers.
func (s *store) addAdjustments(
	usage []IntervalUsage, site units.SiteIndex, timeRange TimeRange, buffered []siteChanges,
) error {
	adjustments, samples := totalListPool.Get().(*totalList), totalListPool.Get().(*totalList)
	defer totalListPool.Put(adjustments)
	defer totalListPool.Put(samples)
	if err := s.sumPowerSamples(samples, site, timeRange, buffered); err != nil {
		return err
	}
	err := s.sumAdjustments(adjustments, site, timeRange, buffered)
	for index, adjustment := range matchIntervals(usage, *adjustments) {
		u := &usage[index]
		u.Gap = Energy{
			units.LimitAmount(adjustment.Charged, u.Charged),
			units.LimitAmount(adjustment.Discharged, u.Discharged),
		}
		if index == 0 || hasMissingReadings(&usage[index-1], u) {
			u.StoredGap = u.Gap
		}
	}
	s.markEpochGaps(s.copyValidRuns(site), usage)
	redistributeUpdates(usage, *samples)
	var earlierIsland *IntervalUsage
	if err == nil && len(usage) > 0 && usage[0].Gap.Discharged > 0 {
		earlierIsland, err = s.findEarlierIsland(site, usage[0].StartUnixMilli, buffered)
	}
	setIslands(usage, earlierIsland, *adjustments, *samples, func(before, u *IntervalUsage) (units.WattHours, bool) {
		maxEnergy, hasReadings, readErr := s.boundIslandEnergy(site, before, u, buffered)
		err = cmp.Or(err, readErr)
		return maxEnergy, hasReadings
	})
	return err
}

// findEarlierIsland returns the last interval with readings before end, without its energy, if it has an island.
// Otherwise it returns nil.
func (s *store) findEarlierIsland(site units.SiteIndex, end int64, buffered []siteChanges) (*IntervalUsage, error) {
	var totals, adjustments totalList
	err := s.sumTotals(&totals, site, TimeRange{end - MaxDividedGap.Milliseconds(), end}, buffered)
	count, _ := totals.findInterval(computePeriod(end, TotalInterval))
	if err != nil || count == 0 {
		return nil, err
	}
	last := totals[count-1]
	interval := getIntervalRange(last.interval)
	err = s.sumAdjustments(&adjustments, site, interval, buffered)
	if index, exists := adjustments.findInterval(last.interval); !exists || adjustments[index].load.Count == 0 {
		return nil, err
	}
	return &IntervalUsage{IntervalTotal: IntervalTotal{StartUnixMilli: interval.FromUnixMilli}, Load: last.load}, err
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
	energy := curve.sumIslandEnergy(interval)
	return energy, true, err
}

// setIslands sets Island in usage. The discharge in a gap beside an island's reading is the island's too, as when its
// controller restarts, because a battery gives the grid nothing without a controller. The totals do not locate
// discharge without samples, so it counts only up to boundEnergy. previousIsland is the interval before usage if that
// has an island, or else nil.
func setIslands(
	usage []IntervalUsage, previousIsland *IntervalUsage, adjustments, samples totalList,
	boundEnergy func(before, u *IntervalUsage) (_ units.WattHours, hasReadings bool),
) {
	for index, adjustment := range matchIntervals(usage, adjustments) {
		u, islandSum, hasIsland := &usage[index], adjustment.load.Sum, adjustment.load.Count > 0
		before := cmp.Or(previousIsland, &IntervalUsage{IntervalTotal: u.IntervalTotal})
		if index > 0 {
			before = &usage[index-1]
		}
		if !hasIsland && previousIsland != before {
			continue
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
		if adjustment.load.Count != u.Load.Count {
			u.Estimated = max(u.Estimated, u.GetGross())
		}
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

// sumAdjustments is sumTotals for the gaps and islands of site.
func (s *store) sumAdjustments(
	sum *totalList, site units.SiteIndex, timeRange TimeRange, buffered []siteChanges,
) error {
	adjustments := make([]siteChanges, len(buffered))
	for index := range buffered {
		adjustments[index].totals = buffered[index].adjustments
	}
	return s.sumTotals(sum, getAdjustmentIndex(site), timeRange, adjustments)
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
			index, exists := FindUsage(usage, getIntervalRange(total.interval).FromUnixMilli)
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
	// sharedGapHash identifies the restarts whose energy another site has reported. That site's readings change it.
	sharedGapHash uint64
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
	return v.Generation == earlier.Generation && v.sharedGapHash == earlier.sharedGapHash &&
		(v.changeCount == earlier.changeCount || hadEnded && v.lateChangeCount == earlier.lateChangeCount)
}

// OpenVersionReader returns a function that gets a site's version, as of at least the entries that this voter has applied
// by this call. It indexes the runs of all sites at most once.
func (s *Service) OpenVersionReader() func(units.SiteIndex) UsageVersion {
	if !s.isStarted() {
		return func(units.SiteIndex) UsageVersion { return UsageVersion{} }
	}
	getRuns := sync.OnceValue(s.store.getRunIndex)
	return func(site units.SiteIndex) UsageVersion { return s.store.getUsageVersion(site, getRuns) }
}

// getUsageVersion takes a function that returns a result of getRunIndex.
func (s *store) getUsageVersion(site units.SiteIndex, getRuns func() []run) (version UsageVersion) {
	s.memoryMutex.Lock()
	state := cmp.Or(s.sites.findValue(site), &residentSite{})
	version = state.usageVersion
	version.Extent = state.getExtent()
	version.Generation = s.usageGeneration.Load()
	canHaveRestart := len(state.runs) > 1
	s.memoryMutex.Unlock()
	if canHaveRestart {
		version.sharedGapHash = hashSharedGaps(s.copyValidRuns(site), getRuns)
	}
	return version
}
