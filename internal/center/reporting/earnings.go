// Package reporting computes the earnings of sites from their stored readings. Its job keeps the fleet's reports fresh.
package reporting

import (
	"context"
	"errors"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/earnings"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// readTimeout bounds the reads that precede the computation of a report.
const readTimeout = 10 * time.Second

// ErrStillComputing means that the context ended before the report was complete. The computation continues.
var ErrStillComputing = errors.New("the report is still being computed")

// ReadError is an error of Telemetry that kept the computation of a report from starting.
type ReadError struct{ error }

func (e ReadError) Unwrap() error { return e.error }

// Telemetry is the part of telemetry.Service that reports read.
type Telemetry interface {
	ListNewestReadings(ctx context.Context, sites []units.SiteIndex) ([]telemetry.Reading, error)
	OpenUsageReader(ctx context.Context) (telemetry.UsageReader, error)
	OpenVersionReader() func(units.SiteIndex) telemetry.UsageVersion
	ListEpochGaps(site units.SiteIndex) []telemetry.EpochGap
	settlement.Meters
}

// Service computes earnings, and keeps the fleet's reports of the present and the previous month in a cache.
type Service struct {
	backend    controllog.Backend
	telemetry  Telemetry
	settlement *settlement.Service
	caches     reportCaches
	// nextPollAt belongs to RefreshReports.
	nextPollAt time.Time
}

// NewService returns a service with an empty cache.
func NewService(backend controllog.Backend, readings Telemetry, settlements *settlement.Service) *Service {
	return &Service{backend: backend, telemetry: readings, settlement: settlements}
}

// GetReport returns the earnings of the sites of inputs in month. Only a report of the whole fleet is reused.
func (s *Service) GetReport(
	ctx context.Context, inputs *economics.Inputs, month time.Time, isWholeFleet bool,
) (*Report, error) {
	cache := new(reportCache)
	if isWholeFleet {
		cache = s.caches.selectCache(month, inputs.GetEarliestLocalTime())
	}
	cache.requestCount.Add(1)
	defer cache.requestCount.Add(-1)
	return cache.getReport(ctx, s.newSettleFunc(context.WithoutCancel(ctx), inputs, month))
}

// RefreshReports replaces the cached reports that are about to expire. It does nothing unless this node leads.
// Its calls must not overlap.
func (s *Service) RefreshReports(ctx context.Context) error {
	if !controllog.IsLeader(s.backend) || time.Now().Before(s.nextPollAt) {
		return nil
	}
	readContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := s.backend.WaitForRead(readContext); err != nil {
		return err
	}
	inputs, err := controllog.ReadFleet(ctx, s.backend, CopyFleetInputs)
	if err != nil || len(inputs.Sites)+len(inputs.MovedSites) == 0 {
		return err
	}
	s.nextPollAt = time.Now().Add(pollIntervalPerSite * time.Duration(len(inputs.Sites)))
	presentTime := inputs.GetEarliestLocalTime()
	for age := range time.Month(refreshedMonthCount) {
		month := time.Date(presentTime.Year(), presentTime.Month()-age, 1, 0, 0, 0, 0, time.UTC)
		cache, background := s.caches.selectCache(month, presentTime), inputs.AddMovedSites(month)
		background.IsBackground = func() bool { return cache.requestCount.Load() == 0 }
		if err := cache.refreshReport(ctx, s.newSettleFunc(ctx, background, month)); err != nil {
			return err
		}
	}
	return nil
}

// CopyFleetInputs returns the inputs of a report of the whole fleet.
func CopyFleetInputs(view *round.View) *economics.Inputs {
	return economics.CopyInputs(view, 0, units.SiteIndex(len(view.Records)))
}

func (s *Service) newSettleFunc(ctx context.Context, inputs *economics.Inputs, month time.Time) settleFunc {
	return func(previous earnings.Report, acceptsStale bool) (result Report, err error) {
		readContext, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		result.readAt = time.Now()
		indexes := presenter.ConvertAll(inputs.Sites, func(site economics.Site) units.SiteIndex { return site.Index })
		if err := s.SetStoredStaleness(readContext, &result.coverage, indexes); err != nil {
			return result, ReadError{err}
		}
		readUsage, err := s.telemetry.OpenUsageReader(readContext)
		if err != nil {
			return result, ReadError{err}
		}
		fleetUsage, err := s.telemetry.ListFleetUsage(readContext, telemetry.TimeRange{
			FromUnixMilli: month.AddDate(0, -1, 0).UnixMilli(), ToUnixMilli: month.AddDate(0, 1, 1).UnixMilli(),
		})
		if err != nil {
			return result, ReadError{err}
		}
		inputs, err := s.addClosedZones(readContext, *inputs, month)
		if err != nil {
			return result, ReadError{err}
		}
		if copiedSites := s.ListCopiedSites(); len(copiedSites) > 0 {
			inputs.Sites = slices.DeleteFunc(slices.Clone(inputs.Sites), func(site economics.Site) bool {
				_, isCopied := slices.BinarySearch(copiedSites, site.Index)
				return isCopied
			})
		}
		readUntilCancelled := func(
			site units.SiteIndex, period telemetry.TimeRange, buffer []telemetry.IntervalUsage,
		) ([]telemetry.IntervalUsage, error) {
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return readUsage(site, period, buffer)
		}
		result.Report, err = earnings.UpdateReport(
			previous, inputs, month, acceptsStale, s.telemetry.OpenVersionReader(), readUntilCancelled)
		result.SetFleetUsage(fleetUsage)
		return result, err
	}
}

// addClosedZones returns inputs with the time zones of the closed months before and after month.
func (s *Service) addClosedZones(ctx context.Context, inputs economics.Inputs, month time.Time,
) (_ *economics.Inputs, err error) {
	inputs.StartZones, err = s.settlement.LoadTimeZones(ctx, inputs.ClosedMonths, month.AddDate(0, -1, 0))
	if err == nil {
		inputs.EndZones, err = s.settlement.LoadTimeZones(ctx, inputs.ClosedMonths, month.AddDate(0, 1, 0))
	}
	return &inputs, err
}

// SetStoredStaleness raises the staleness of coverage to that of the newest stored reading of each unretired site in
// sites. Call it before reading the data that coverage describes.
func (s *Service) SetStoredStaleness(ctx context.Context, coverage *client.Coverage, sites []units.SiteIndex) error {
	readAt := time.Now()
	newest, err := s.telemetry.ListNewestReadings(ctx, sites)
	if err != nil {
		return err
	}
	const sitesPerView = 1000 // A view holds the replica's lock, for which orders wait.
	for chunk := range slices.Chunk(sites, sitesPerView) {
		s.backend.ReadApplied(func(view *round.View) {
			for position, index := range chunk {
				if newest[position].Sequence == 0 || view.State.Ledger.Rows[index].State == escrow.Retired {
					continue
				}
				converter := presenter.NewReadingConverter(view, index, readAt)
				reading := converter.ConvertStoredReading(newest[position])
				if reading.StalenessMS > coverage.StalenessMS {
					coverage.OldestTimestamp, coverage.StalenessMS = reading.Timestamp, reading.StalenessMS
				}
			}
		})
		newest = newest[len(chunk):]
	}
	return nil
}
