package api

import (
	"cmp"
	"context"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/center/reporting"
	"zephra.example/zephra/internal/center/settling"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/earnings"
	"zephra.example/zephra/internal/economics/settlement"
)

func convertClosedMonth(closed commercial.ClosedMonth) client.ClosedMonth {
	return client.ClosedMonth{
		Month: closed.Month, ClosedAt: closed.ClosedAt.Time(), Actor: closed.Actor, Digest: closed.Digest,
	}
}

func (s *Server) getClosedMonths() (months commercial.ClosedMonths) {
	s.backend.ReadApplied(func(view *round.View) { months = view.State.ClosedMonths })
	return months
}

func (s *Server) listClosedMonths(context.Context, *struct{}) (client.ClosedMonthList, error) {
	return client.ClosedMonthList{Months: presenter.ConvertAll(s.getClosedMonths(), convertClosedMonth)}, nil
}

// closeMonth stores the month record first, and then commits its digest to the control log.
func (s *Server) closeMonth(ctx context.Context, input *changeInput[client.CloseMonthRequest]) (client.Change, error) {
	closed, err := readView(ctx, s.backend, func(view *round.View) (*commercial.ClosedMonth, error) {
		closed := view.State.ClosedMonths.Find(input.Body.Month)
		if err := settling.CheckRecordSupport(view); err != nil {
			return closed, convertBackendError(err)
		}
		return closed, nil
	})
	var closure commercial.MonthClosure
	if closed != nil {
		closure = closed.MonthClosure // A repeated key returns the first result, and any other is refused.
	} else if err == nil {
		closure, err = s.saveMonthRecord(ctx, input.Body)
	}
	if err != nil {
		return client.Change{}, err
	}
	ctx = withFingerprint(ctx, fleet.OperationCloseMonth, input.Body.Month) // Each attempt has its own month record.
	return s.submitChange(ctx, fleet.Change{Key: input.Key, CloseMonth: &closure})
}

func (s *Server) saveMonthRecord(ctx context.Context, request client.CloseMonthRequest,
) (closure commercial.MonthClosure, _ error) {
	month, err := time.Parse(settlement.MonthLayout, request.Month)
	if err != nil {
		return closure, err
	}
	sites, err := readFleetView(ctx, s.backend, newEarningsCopier("", nil))
	if err != nil {
		return closure, err
	}
	inputs, err := s.copySettlementInputs(ctx)
	if err != nil {
		return closure, err
	}
	period := settlement.GetMonthPeriod(month)
	sites.Time = inputs.Horizon.Time()
	if inputs.Horizon < period.End || sites.GetEarliestLocalTime().Format(settlement.MonthLayout) <= request.Month {
		return closure, newFinalRefusal(client.CodeConflict,
			"month %s has not ended in UTC and in the time zone of every site", request.Month)
	}
	var monthRecord settlement.MonthRecord
	var source earnings.Report
	monthRecord.Earnings, source, err = s.computeEarnings(ctx, &earningsInput{Month: request.Month, IncludeSites: true})
	if err != nil {
		return closure, err
	}
	monthRecord.TimeZones = map[string]string{}
	for index := range source.Sites {
		monthRecord.TimeZones[source.Sites[index].SiteID] = source.Sites[index].TimeZone
	}
	trades, err := s.settlement.PrepareMonth(ctx, inputs, period, request.AllowsIncomplete)
	if err != nil {
		return closure, convertSettlementError(err)
	}
	monthRecord.Lines, monthRecord.Pages, monthRecord.Sites = trades.Lines, trades.Pages, trades.Sites
	if gap := cmp.Or(trades.Gap, source.DescribeGap()); gap != "" && !request.AllowsIncomplete {
		return closure, newRefusal(client.CodeConflict, // Another attempt may find the missing data.
			"month %s is incomplete: %s; wait for the data, or allow an incomplete month record", request.Month, gap)
	}
	closure, err = s.settlement.SaveMonthRecord(ctx, request.Month, monthRecord)
	if err != nil {
		return closure, convertSettlementError(err)
	}
	return closure, nil
}

// getClosedEarnings returns the frozen earnings of the sites that input selects and that the token may read.
func (s *Server) getClosedEarnings(ctx context.Context, input *earningsInput, closed *commercial.ClosedMonth,
) (client.EarningsReport, error) {
	report := client.EarningsReport{Month: closed.Month, Closure: new(convertClosedMonth(*closed))}
	monthRecord, err := s.settlement.LoadMonthRecord(ctx, closed.MonthClosure)
	if err != nil {
		return report, convertSettlementError(err)
	}
	permittedSites, isPermitted := s.listPermittedSites(ctx), map[string]bool{}
	report.Coverage = monthRecord.Earnings.Coverage
	s.backend.ReadApplied(func(view *round.View) {
		for _, index := range permittedSites {
			isPermitted[view.State.Sites[index].ID] = true
		}
		report.Coverage = reporting.AddStaleness(report.Coverage, view.Time.Sub(closed.ClosedAt.Time())+requestTimeout)
	})
	report.Coverage.SiteCount, report.Coverage.ReportingCount = 0, 0
	for _, site := range monthRecord.Earnings.Sites {
		if (input.SiteID == "" || input.SiteID == site.SiteID) && (permittedSites == nil || isPermitted[site.SiteID]) {
			addEarnings(&report, site, site.MeteredMS > 0, input.IncludeSites)
		}
	}
	return report, nil
}
