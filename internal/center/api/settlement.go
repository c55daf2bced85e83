package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/settling"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/settlement"
)

const maxSettlementPeriod = 32 * 24 * time.Hour

func (s *Server) registerSettlement(api huma.API) {
	registerOperation(api, http.MethodGet, "/v1/settlement", "get-settlement",
		"Requested and metered energy of trades, and their revenue", s.getSettlement)
	registerCSV(api, "/v1/settlement.csv", "export-settlement", "The settlement as CSV", s.exportSettlement)
	registerOperation(
		api,
		http.MethodGet,
		"/v1/closed-months",
		"list-closed-months",
		"Closed months",
		s.listClosedMonths,
	)
	registerOperation(api, http.MethodPost, "/v1/closed-months", "close-month",
		"Freeze a month's settlement and earnings", s.closeMonth)
}

func (s *Server) copySettlementInputs(ctx context.Context) (*settlement.Inputs, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (*settlement.Inputs, error) {
		return settling.CopyInputs(view), nil
	})
}

type settlementInput struct {
	Period
	Month string `query:"month" pattern:"^2[01][0-9][0-9]-(0[1-9]|1[0-2])$" doc:"In UTC, instead of from and to."`
	Trade string `query:"trade" maxLength:"280" pattern:"^(order-|schedule-|call-|award-|signal)" patternDescription:"a name such as order-12"`

	Scope string `query:"scope" maxLength:"259" doc:"Only the trades in this region or group."`

	By              client.SettlementGrouping `query:"by" default:"trade" enum:"trade,interval,site"`
	IntervalMinutes int                       `query:"interval_minutes" default:"15" enum:"5,10,15,30,60"`
}

// resolvePeriod returns the month, or else from and to, or else the time of the trade, or else the default period.
func (input *settlementInput) resolvePeriod(inputs *settlement.Inputs) (settlement.Period, error) {
	period, hasBound := input.Period, input.Period != Period{}
	if input.Month != "" {
		month, err := time.Parse(settlement.MonthLayout, input.Month)
		if hasBound {
			err = newFinalRefusal(client.CodeInvalid, "expected either month, or from and to")
		}
		return settlement.GetMonthPeriod(month), err
	}
	if extent, exists := inputs.FindExtent(input.Trade); exists && !hasBound {
		period = Period{From: extent.Start.Time(), To: max(extent.Start, min(extent.End, inputs.Horizon+1)).Time()}
	}
	resolved, err := period.resolveBoundedRange((inputs.Horizon + 1).Time(), maxSettlementPeriod)
	start, end := fleet.UnixMilli(resolved.FromUnixMilli), fleet.UnixMilli(resolved.ToUnixMilli)
	return settlement.Period{Start: start, End: end}.Align(), err
}

func (s *Server) getSettlement(ctx context.Context, input *settlementInput) (report client.SettlementReport, _ error) {
	if input.By == client.BySite && input.Trade == "" {
		return report, newFinalRefusal(client.CodeInvalid, "a settlement by site needs a trade, such as order-12")
	}
	inputs, err := s.copySettlementInputs(ctx)
	if err != nil {
		return report, err
	}
	s.backend.ReadApplied(func(view *round.View) { _, err = findScope(view, input.Scope) })
	if err != nil {
		return report, err
	}
	period, err := input.resolvePeriod(inputs)
	if err != nil {
		return report, err
	}
	report, err = s.settlement.BuildReport(ctx, inputs, settlement.Query{
		Scope:  input.Scope,
		Period: period, Trade: input.Trade, By: input.By, Step: time.Duration(input.IntervalMinutes) * time.Minute,
	})
	if err != nil {
		return report, convertSettlementError(err)
	}
	if _, exists := inputs.FindExtent(input.Trade); input.Trade != "" && !exists && len(report.Rows) == 0 {
		return report, newRefusal(
			client.CodeNotFound,
			"trade %q did not run from %s to %s; for an old one, name its month",
			input.Trade,
			period.Start.FormatRFC3339(),
			period.End.FormatRFC3339(),
		)
	}
	if closed := inputs.ClosedMonths.Find(input.Month); closed != nil {
		report.Closure = new(convertClosedMonth(*closed))
	}
	return report, nil
}

func (s *Server) exportSettlement(ctx context.Context, input *settlementInput) (*fileOutput, error) {
	report, err := s.getSettlement(ctx, input)
	if err != nil {
		return nil, err
	}
	return newCSVOutput(report.ListRows())
}

func convertSettlementError(err error) error {
	switch {
	case errors.Is(err, settlement.ErrTooLarge), errors.Is(err, settlement.ErrTooFragmented):
		return newFinalRefusal(client.CodeInvalid, "%v; choose a shorter period", err)
	case errors.Is(err, context.DeadlineExceeded):
		return newRefusal(client.CodeTimeout, "the settlement took more than %s; repeat the request, "+
			"or end its period before the running 5-minute interval, which is metered for each request", requestTimeout)
	case errors.Is(err, settlement.ErrNeedsUpgrade):
		return newRefusal(client.CodeConflict, "%v", err)
	case errors.Is(err, settlement.ErrUnreadable):
		return newRefusal(client.CodeInternal, "%v", err)
	default:
		return convertBackendError(err)
	}
}

// parseTradePrice returns no price for nil.
func parseTradePrice(perMWh *float64) fleet.TradePrice {
	if perMWh == nil {
		return fleet.TradePrice{}
	}
	return fleet.TradePrice{IsSet: true, PerMWh: *perMWh + 0} // The sum is never -0.
}
