package telemetry

import (
	"context"

	"zephra.example/zephra/internal/units"
)

// LoadSamples sums the building load of distinct readings.
type LoadSamples struct {
	Sum   units.Watts
	Count int64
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
