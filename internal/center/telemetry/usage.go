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
	for u, adjustment := range matchIntervals(usage, *adjustments) {
		u.Gap = Energy{
			units.LimitAmount(adjustment.Charged, u.Charged),
			units.LimitAmount(adjustment.Discharged, u.Discharged),
		}
	}
	redistributeUpdates(usage, *samples)
	for u, adjustment := range matchIntervals(usage, *adjustments) {
		u.Island = min(max(adjustment.load.Sum.For(lease.ReportInterval), min(-u.Charged, 0)), max(u.Discharged, 0))
		if adjustment.load.Count > 0 && adjustment.load.Count == u.Load.Count {
			u.Island = u.GetNet() - u.Gap.GetNet() // The registers are more exact than the samples.
		}
	}
	return err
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

// matchIntervals yields each of totals that has an interval in usage, with that interval.
func matchIntervals(usage []IntervalUsage, totals totalList) iter.Seq2[*IntervalUsage, intervalEnergy] {
	return func(yield func(*IntervalUsage, intervalEnergy) bool) {
		for _, total := range totals {
			index, exists := slices.BinarySearchFunc(usage, getIntervalRange(total.interval).FromUnixMilli,
				func(u IntervalUsage, start int64) int { return cmp.Compare(u.StartUnixMilli, start) })
			if exists && !yield(&usage[index], total) {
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
