package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/earnings"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/protocol/units"
)

type earningsInput struct {
	Month        string `query:"month" pattern:"^2[01][0-9][0-9]-(0[1-9]|1[0-2])$" doc:"Such as 2027-07. The present month by default."`
	SiteID       string `query:"site_id" maxLength:"64" doc:"By default, every site that the token may read."`
	IncludeSites bool   `query:"include_sites" doc:"Add a row for each site."`
}

// newEarningsCopier copies the state of the site siteID, or else of permittedSites, or else of all sites.
func newEarningsCopier(siteID string, permittedSites []units.SiteIndex) func(*round.View) (*economics.Inputs, error) {
	return func(view *round.View) (*economics.Inputs, error) {
		if siteID == "" && permittedSites == nil {
			return economics.CopyInputs(view, 0, units.SiteIndex(len(view.Records))), nil
		}
		if siteID == "" {
			inputs := economics.CopyInputs(view, 0, 0)
			for _, index := range permittedSites {
				inputs.Sites = append(inputs.Sites, economics.CopyInputs(view, index, index+1).Sites...)
			}
			return inputs, nil
		}
		index, err := (&SitePath{SiteID: siteID}).findSite(view)
		if err != nil {
			return nil, err
		}
		return economics.CopyInputs(view, index, index+1), nil
	}
}

func (s *Server) getEarnings(ctx context.Context, input *earningsInput) (client.EarningsReport, error) {
	permittedSites := s.listPermittedSites(ctx)
	inputs, err := readFleetView(ctx, s.backend, newEarningsCopier(input.SiteID, permittedSites))
	if err != nil {
		return client.EarningsReport{}, err
	}
	presentTime := inputs.GetEarliestLocalTime()
	report := client.EarningsReport{Month: cmp.Or(input.Month, presentTime.Format(settlement.MonthLayout))}
	if closed := s.getClosedMonths().Find(report.Month); closed != nil {
		return s.getClosedEarnings(ctx, input, closed)
	}
	if len(inputs.Sites) == 0 {
		return report, nil
	}
	month, err := time.Parse(settlement.MonthLayout, report.Month)
	if err != nil {
		return report, err
	}
	cache := new(reportCache) // Only the report of the whole fleet is reused.
	if input.SiteID == "" && permittedSites == nil {
		cache = s.reports.caches.selectCache(month, presentTime)
	}
	cache.requestCount.Add(1)
	defer cache.requestCount.Add(-1)
	result, err := cache.getReport(ctx, s.newSettleFunc(context.WithoutCancel(ctx), inputs, month))
	if err != nil {
		return report, err
	}
	report.Coverage = result.getCoverage()
	for index, completeness := range result.ListCompleteness() {
		site := &result.Sites[index]
		addEarnings(&report, convertEarnings(site, completeness), site.HasReadings, input.IncludeSites)
	}
	return report, nil
}

const csvMediaType = "text/csv; charset=utf-8"

type csvOutput struct {
	ContentType string `header:"Content-Type"`
	Body        []byte
}

func (s *Server) exportEarnings(ctx context.Context, input *earningsInput) (*csvOutput, error) {
	input.IncludeSites = true
	report, err := s.getEarnings(ctx, input)
	if err != nil {
		return nil, err
	}
	return newCSVOutput(report.ListRows())
}

func newCSVOutput(rows [][]string) (*csvOutput, error) {
	var body bytes.Buffer
	err := csv.NewWriter(&body).WriteAll(rows)
	return &csvOutput{ContentType: csvMediaType, Body: body.Bytes()}, err
}

func (s dataSources) newSettleFunc(ctx context.Context, inputs *economics.Inputs, month time.Time) settleFunc {
	return func(previous earnings.Report, acceptsStale bool) (result cachedReport, err error) {
		readContext, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		result.readAt = time.Now()
		indexes := convertAll(inputs.Sites, func(site economics.Site) units.SiteIndex { return site.Index })
		if err := s.setStoredStaleness(readContext, &result.coverage, indexes); err != nil {
			return result, err
		}
		readUsage, err := s.telemetry.OpenUsageReader(readContext)
		if err != nil {
			return result, convertBackendError(err)
		}
		fleetUsage, err := s.telemetry.ListFleetUsage(readContext, telemetry.TimeRange{
			FromUnixMilli: month.AddDate(0, -1, 0).UnixMilli(), ToUnixMilli: month.AddDate(0, 1, 1).UnixMilli(),
		})
		if err != nil {
			return result, convertBackendError(err)
		}
		result.Report, err = earnings.UpdateReport(
			previous,
			inputs,
			month,
			acceptsStale,
			s.telemetry.GetUsageVersion,
			func(site units.SiteIndex, period telemetry.TimeRange, buffer []telemetry.IntervalUsage) ([]telemetry.IntervalUsage, error) {
				if ctx.Err() != nil {
					return nil, ctx.Err()
				}
				return readUsage(site, period, buffer)
			},
		)
		result.SetFleetUsage(fleetUsage)
		return result, err
	}
}

func convertEarnings(site *earnings.Earnings, completeness earnings.Completeness) client.SiteEarnings {
	return client.SiteEarnings{
		SiteID: site.SiteID, Region: site.Region, Tariff: site.Tariff, IsComplete: completeness.IsComplete(),
		MeteredMS: completeness.Metered.Milliseconds(), PeriodMS: completeness.Period.Milliseconds(),
		Earnings: client.Earnings{
			BillWithoutBattery: site.BillWithoutBattery, BillWithBattery: site.BillWithBattery,
			Savings: site.BillWithoutBattery - site.BillWithBattery,
			Revenue: site.Revenue, Sold: site.Sold, Energy: client.Energy(site.Energy),
		},
	}
}

func addEarnings(report *client.EarningsReport, row client.SiteEarnings, hasReadings, includesRow bool) {
	if includesRow {
		report.Sites = append(report.Sites, row)
	}
	report.BillWithoutBattery += row.BillWithoutBattery
	report.BillWithBattery += row.BillWithBattery
	report.Savings += row.Savings
	report.Revenue += row.Revenue
	report.Sold += row.Sold
	report.Charged += row.Charged
	report.Discharged += row.Discharged
	report.Coverage.SiteCount++
	if hasReadings {
		report.Coverage.ReportingCount++
	}
}
