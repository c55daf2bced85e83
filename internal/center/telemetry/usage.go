package telemetry

import (
	"context"
	"time"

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
}

// UsageReader returns, in ascending order, the intervals with readings of site that start in timeRange.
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
	} else if computeMonth(interval, -maxZoneOffset) != computeMonth(v.latestInterval, maxZoneOffset) {
		v.lateChangeCount++
	}
}

// IsUnchangedSince reports whether the usage before monthEnd is certainly the same as at the version earlier.
// monthEnd must be the start of a calendar month in some time zone.
func (v UsageVersion) IsUnchangedSince(earlier UsageVersion, monthEnd time.Time) bool {
	hadEnded := earlier.latestInterval*TotalInterval.Milliseconds() >= monthEnd.UnixMilli()
	return v == earlier ||
		hadEnded && v.Generation == earlier.Generation && v.lateChangeCount == earlier.lateChangeCount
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
	if state := s.sites.findValue(site); state != nil {
		version = state.usageVersion
	}
	version.Generation = s.usageGeneration.Load()
	return version
}
