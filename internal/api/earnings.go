package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/round"
	"zephra.example/zephra/internal/units"
)

const monthLayout = "2006-01"

type earningsInput struct {
	Month        string `query:"month" pattern:"^2[01][0-9][0-9]-(0[1-9]|1[0-2])$" doc:"Such as 2027-07. The present month by default."`
	SiteID       string `query:"site_id" maxLength:"64" doc:"The whole fleet by default."`
	IncludeSites bool   `query:"include_sites" doc:"Add a row for each site."`
}

func (s *Server) getEarnings(ctx context.Context, input *earningsInput) (client.EarningsReport, error) {
	inputs, err := readView(ctx, s.backend, func(view *round.View) (*economics.Inputs, error) {
		if input.SiteID == "" {
			return economics.CopyInputs(view, 0, units.SiteIndex(len(view.Records))), nil
		}
		index, err := (&SitePath{SiteID: input.SiteID}).findSite(view)
		if err != nil {
			return nil, err
		}
		return economics.CopyInputs(view, index, index+1), nil
	})
	if err != nil {
		return client.EarningsReport{}, err
	}
	report := client.EarningsReport{Month: cmp.Or(input.Month, inputs.GetEarliestLocalTime().Format(monthLayout))}
	if len(inputs.Sites) == 0 {
		return report, nil
	}
	month, err := time.Parse(monthLayout, report.Month)
	if err != nil {
		return report, err
	}
	var result settlement
	compute := func() (settlement, error) { return s.settleMonth(context.WithoutCancel(ctx), inputs, month) }
	if input.SiteID == "" {
		result, err = s.reports.getReport(ctx, reportKey{month, inputs.Saved.Revision, len(inputs.Sites)}, compute)
	} else {
		result, err = compute()
	}
	if report.Coverage = result.coverage; !report.Coverage.OldestTimestamp.IsZero() && report.Coverage.StalenessMS != client.UnknownStalenessMS {
		report.Coverage.StalenessMS += time.Since(result.readAt).Milliseconds() + 1
	}
	for _, site := range result.sites {
		addEarnings(&report, site, input.IncludeSites)
	}
	return report, err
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
	var body bytes.Buffer
	err = csv.NewWriter(&body).WriteAll(report.ListRows())
	return &csvOutput{ContentType: csvMediaType, Body: body.Bytes()}, err
}

// settlement holds the earnings of some sites, and the timestamp and staleness of their readings at readAt.
type settlement struct {
	sites    []economics.Earnings
	coverage client.Coverage
	readAt   time.Time
}

func (s *Server) settleMonth(ctx context.Context, inputs *economics.Inputs, month time.Time) (settlement, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	result := settlement{readAt: time.Now()}
	indexes := convertAll(inputs.Sites, func(site economics.Site) units.SiteIndex { return site.Index })
	if err := s.setStoredStaleness(ctx, &result.coverage, indexes); err != nil {
		return result, err
	}
	readUsage, err := s.telemetry.OpenUsageReader(ctx)
	if err != nil {
		return result, convertBackendError(err)
	}
	result.sites, err = economics.ComputeEarnings(inputs, month, readUsage)
	return result, err
}

func addEarnings(report *client.EarningsReport, site economics.Earnings, includesRow bool) {
	row := client.Earnings{
		BillWithoutBattery: site.BillWithoutBattery, BillWithBattery: site.BillWithBattery, Savings: site.BillWithoutBattery - site.BillWithBattery,
		Revenue: site.Revenue, Sold: site.Sold, Energy: client.Energy(site.Energy),
	}
	if includesRow {
		report.Sites = append(report.Sites, client.SiteEarnings{SiteID: site.SiteID, Region: site.Region, Tariff: site.Tariff, Earnings: row})
	}
	report.BillWithoutBattery += row.BillWithoutBattery
	report.BillWithBattery += row.BillWithBattery
	report.Savings += row.Savings
	report.Revenue += row.Revenue
	report.Sold += row.Sold
	report.Charged += row.Charged
	report.Discharged += row.Discharged
	if report.Coverage.SiteCount++; site.HasReadings {
		report.Coverage.ReportingCount++
	}
}
