package api

import (
	"context"
	"time"
)

// ReportRefresher keeps the fleet's earnings of the present and the previous month in a cache.
type ReportRefresher struct {
	dataSources
	caches reportCaches
}

// NewReportRefresher returns a refresher with an empty cache.
func NewReportRefresher(backend Backend, readings Telemetry) *ReportRefresher {
	return &ReportRefresher{dataSources: dataSources{backend, readings}}
}

// RefreshReports replaces the cached reports that are about to expire. It does nothing unless this node leads.
func (r *ReportRefresher) RefreshReports(ctx context.Context) error {
	if status, _ := r.backend.WatchStatus(); !status.IsLeader {
		return nil
	}
	readContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := r.backend.WaitForRead(readContext); err != nil {
		return err
	}
	inputs, err := readFleetView(ctx, r.backend, newEarningsCopier("", nil))
	if err != nil || len(inputs.Sites) == 0 {
		return err
	}
	presentTime := inputs.GetEarliestLocalTime()
	for age := range time.Month(refreshedMonthCount) {
		month := time.Date(presentTime.Year(), presentTime.Month()-age, 1, 0, 0, 0, 0, time.UTC)
		cache, background := r.caches.selectCache(month, presentTime), *inputs
		background.IsBackground = func() bool { return cache.requestCount.Load() == 0 }
		if err := cache.refreshReport(ctx, r.newSettleFunc(ctx, &background, month)); err != nil {
			return err
		}
	}
	return nil
}
