package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/reporting"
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
			return reporting.CopyFleetInputs(view), nil
		}
		if siteID == "" {
			inputs := economics.CopyInputs(view, 0, 0)
			for _, index := range permittedSites {
				site := economics.CopyInputs(view, index, index+1)
				inputs.Sites = append(inputs.Sites, site.Sites...)
				inputs.MovedSites = append(inputs.MovedSites, site.MovedSites...)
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
	report, _, err := s.computeEarnings(ctx, input)
	return report, err
}

// computeEarnings also returns the source of the report, which is empty for a closed month.
func (s *Server) computeEarnings(ctx context.Context, input *earningsInput,
) (_ client.EarningsReport, source earnings.Report, _ error) {
	permittedSites := s.listPermittedSites(ctx)
	inputs, err := readFleetView(ctx, s.backend, newEarningsCopier(input.SiteID, permittedSites))
	if err != nil {
		return client.EarningsReport{}, source, err
	}
	presentTime := inputs.GetEarliestLocalTime()
	report := client.EarningsReport{Month: cmp.Or(input.Month, presentTime.Format(settlement.MonthLayout))}
	if closed := s.getClosedMonths().Find(report.Month); closed != nil {
		report, err = s.getClosedEarnings(ctx, input, closed)
		return report, source, err
	}
	month, err := time.Parse(settlement.MonthLayout, report.Month)
	if err != nil {
		return report, source, err
	}
	if inputs = inputs.AddMovedSites(month); len(inputs.Sites) == 0 {
		return report, source, nil
	}
	result, err := s.reports.GetReport(ctx, inputs, month, input.SiteID == "" && permittedSites == nil)
	if err != nil {
		return report, source, convertReportError(err)
	}
	report.Coverage = result.GetCoverage()
	for index, completeness := range result.ListCompleteness() {
		site := &result.Sites[index]
		addEarnings(&report, convertEarnings(site, completeness), site.HasReadings, input.IncludeSites)
	}
	return report, result.Report, nil
}

func convertReportError(err error) error {
	if errors.Is(err, reporting.ErrStillComputing) {
		return newRefusal(client.CodeTimeout, "%v; repeat the request", err)
	}
	if _, isReadError := errors.AsType[reporting.ReadError](err); isReadError {
		return convertBackendError(err)
	}
	return err
}

const csvMediaType = "text/csv; charset=utf-8"

type fileOutput struct {
	ContentType string `header:"Content-Type"`
	Body        []byte
}

func (s *Server) exportEarnings(ctx context.Context, input *earningsInput) (*fileOutput, error) {
	input.IncludeSites = true
	report, err := s.getEarnings(ctx, input)
	if err != nil {
		return nil, err
	}
	return newCSVOutput(report.ListRows())
}

func newCSVOutput(rows [][]string) (*fileOutput, error) {
	var body bytes.Buffer
	err := csv.NewWriter(&body).WriteAll(rows)
	return &fileOutput{ContentType: csvMediaType, Body: body.Bytes()}, err
}

func convertEarnings(site *earnings.Earnings, completeness earnings.Completeness) client.SiteEarnings {
	uncertainty, isCertain := site.GetUncertainty(completeness)
	return client.SiteEarnings{
		SiteID: site.SiteID, Region: site.Region, Tariff: site.Tariff,
		IsComplete: completeness.IsSufficient() && isCertain, IsEstimated: completeness.IsSufficient() && !isCertain,
		MeteredMS: completeness.Metered.Milliseconds(), PeriodMS: completeness.Period.Milliseconds(),
		Earnings: client.Earnings{
			BillWithoutBattery: site.BillWithoutBattery, BillWithBattery: site.BillWithBattery,
			Savings: site.BillWithoutBattery - site.BillWithBattery,
			Revenue: site.Revenue, Sold: site.Sold, Energy: client.Energy(site.Energy),
			Billed: site.Billed, Netted: site.Netted, Uncertainty: uncertainty,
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
	report.Billed += row.Billed
	report.Netted += row.Netted
	report.Uncertainty += row.Uncertainty
	report.IsEstimated = report.IsEstimated || !row.IsComplete
	report.Charged += row.Charged
	report.Discharged += row.Discharged
	report.Coverage.SiteCount++
	if hasReadings {
		report.Coverage.ReportingCount++
	}
}
