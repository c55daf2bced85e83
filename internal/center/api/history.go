package api

import (
	"context"
	"math"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/center/reporting"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	defaultPeriod   = 24 * time.Hour
	maxEnergyPeriod = 366 * 24 * time.Hour
)

// Period is the query parameters of a half-open interval of corrected time.
type Period struct {
	From time.Time `query:"from" doc:"Inclusive, in RFC 3339."`
	To   time.Time `query:"to" doc:"Exclusive, in RFC 3339."`
}

// resolveRange treats an absent bound as open.
func (p Period) resolveRange() (telemetry.TimeRange, error) {
	period := telemetry.TimeRange{FromUnixMilli: max(p.From.UnixMilli(), 0), ToUnixMilli: math.MaxInt64}
	if !p.To.IsZero() {
		period.ToUnixMilli = p.To.UnixMilli()
	}
	if period.FromUnixMilli > period.ToUnixMilli {
		return period, newFinalRefusal(
			client.CodeInvalid,
			"from %s is after to %s",
			p.From.Format(time.RFC3339),
			p.To.Format(time.RFC3339),
		)
	}
	return period, nil
}

// checkEncodable refuses a period whose bounds, after alignment, RFC 3339 may be unable to express in a response.
func checkEncodable(from, to time.Time) error {
	if first, last := from.UTC().Year(), to.UTC().Year(); min(first, last) < 1 || max(first, last) > 9998 {
		return newFinalRefusal(client.CodeInvalid,
			"from and to are in the years %d and %d, expected 1 to 9998", first, last)
	}
	return nil
}

// resolveBoundedRange applies the defaults and the limit of a query that is not paged.
func (p Period) resolveBoundedRange(now time.Time, maxLength time.Duration) (telemetry.TimeRange, error) {
	if p.To.IsZero() {
		p.To = now
	}
	if p.From.IsZero() {
		p.From = p.To.Add(-defaultPeriod)
	}
	if err := checkEncodable(p.From, p.To); err != nil {
		return telemetry.TimeRange{}, err
	}
	if length := p.To.Sub(p.From); length > maxLength {
		return telemetry.TimeRange{}, newFinalRefusal(
			client.CodeInvalid,
			"from and to span %s and the limit is %s",
			length,
			maxLength,
		)
	}
	return p.resolveRange()
}

// siteLookup is what the reads of a site's history need from one view.
type siteLookup struct {
	index     units.SiteIndex
	fleetTime time.Time
	readings  presenter.ReadingConverter
}

func (s *Server) lookUpSite(path *SitePath) (siteLookup, error) {
	readAt := time.Now() // Taken before the view, so that the wait can only overstate staleness.
	return readAppliedView(s.backend, func(view *round.View) (siteLookup, error) {
		index, err := path.findSite(view)
		if err != nil {
			return siteLookup{}, err
		}
		return siteLookup{index, view.Time, presenter.NewReadingConverter(view, index, readAt)}, nil
	})
}

type listReadingsInput struct {
	SitePath
	Period
	Limit     int    `query:"limit" default:"1000" minimum:"1" maximum:"50000"`
	PageToken string `query:"page_token" maxLength:"256" doc:"next_page_token of the previous page."`
}

func (s *Server) listReadings(ctx context.Context, input *listReadingsInput) (client.ReadingPage, error) {
	period, err := input.resolveRange()
	if err != nil {
		return client.ReadingPage{}, err
	}
	site, err := s.lookUpSite(&input.SitePath)
	if err != nil {
		return client.ReadingPage{}, err
	}
	page, err := s.telemetry.ListReadings(
		ctx,
		telemetry.ReadingQuery{Site: site.index, Range: period, Cursor: input.PageToken, Limit: input.Limit},
	)
	if err != nil {
		return client.ReadingPage{}, convertBackendError(err)
	}
	readings := presenter.ConvertAll(page.Readings, site.readings.ConvertStoredReading)
	return client.ReadingPage{Readings: readings, NextPageToken: page.NextCursor}, nil
}

func convertInterval(total telemetry.IntervalTotal) client.EnergyInterval {
	return client.EnergyInterval{
		Start:  presenter.ConvertUnixMilli(total.StartUnixMilli),
		Energy: client.Energy(total.Energy),
	}
}

type siteEnergyInput struct {
	SitePath
	Period
}

func (s *Server) getSiteEnergy(ctx context.Context, input *siteEnergyInput) (history client.EnergyHistory, err error) {
	site, err := s.lookUpSite(&input.SitePath)
	if err != nil {
		return history, err
	}
	period, err := input.resolveBoundedRange(site.fleetTime, maxEnergyPeriod)
	if err != nil {
		return history, err
	}
	summary, err := s.telemetry.GetSiteSummary(ctx, site.index)
	if err != nil {
		return history, convertBackendError(err)
	}
	totals, err := s.telemetry.ListSiteTotals(ctx, site.index, period)
	if err != nil {
		return history, convertBackendError(err)
	}
	coverage := client.Coverage{SiteCount: 1}
	if summary.Newest.Sequence != 0 {
		newest := site.readings.ConvertStoredReading(summary.Newest)
		coverage.OldestTimestamp, coverage.StalenessMS = newest.Timestamp, newest.StalenessMS
		coverage.ReportingCount = 1
	}
	history = client.EnergyHistory{
		Intervals: presenter.ConvertAll(totals, convertInterval),
		Lifetime:  new(client.Energy(summary.Lifetime)),
		Coverage:  coverage,
	}
	if err := s.reports.AddSiteGaps(ctx, &history, site.index, period); err != nil {
		return history, convertBackendError(err)
	}
	return history, nil
}

func (s *Server) getFleetEnergy(ctx context.Context, input *Period) (history client.EnergyHistory, err error) {
	var reachableSites []units.SiteIndex
	period, err := readFleetView(ctx, s.backend, func(view *round.View) (telemetry.TimeRange, error) {
		history.Coverage = presenter.GetFleetCoverage(view)
		for index := range units.SiteIndex(len(view.Records)) {
			if view.Records[index].IsReachable(view.Now) {
				reachableSites = append(reachableSites, index)
			}
		}
		return input.resolveBoundedRange(view.Time, maxEnergyPeriod)
	})
	if err != nil {
		return history, err
	}
	if err := s.reports.SetStoredStaleness(ctx, &history.Coverage, reachableSites); err != nil {
		return history, convertBackendError(err)
	}
	copiedSites := s.reports.ListCopiedSites()
	totals, err := s.telemetry.ListFleetTotals(ctx, period)
	if err != nil {
		return history, convertBackendError(err)
	}
	history.Intervals = presenter.ConvertAll(totals, convertInterval)
	for _, site := range copiedSites {
		if totals, err = s.telemetry.ListSiteTotals(ctx, site, period); err != nil {
			return history, convertBackendError(err)
		}
		reporting.SubtractTotals(&history, totals)
	}
	s.reports.AddFleetRestarts(&history, period)
	return history, nil
}
