package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// SettlementGrouping selects what one row of a SettlementReport covers.
type SettlementGrouping string

// Values of SettlementGrouping.
const (
	ByTrade    SettlementGrouping = "trade"
	ByInterval SettlementGrouping = "interval"
	BySite     SettlementGrouping = "site"
)

// SettlementStatus says whether the energy of a row is final.
type SettlementStatus string

// Values of SettlementStatus.
const (
	// SettlementIncomplete means that readings are missing. It clears when they arrive.
	SettlementIncomplete SettlementStatus = "incomplete"
	// SettlementInProgress means that no reading is missing so far, and that the row's time has not ended, or ended
	// within about 20 s.
	SettlementInProgress SettlementStatus = "in_progress"
	// SettlementEstimated means that no reading is awaited, and that the readings leave a site's energy in doubt.
	SettlementEstimated SettlementStatus = "estimated"
	// SettlementComplete means that the meters determine the energy within a narrow range. The row no longer changes.
	SettlementComplete SettlementStatus = "complete"
)

// MeteredRange contains the true energy of a row. Both ends are nil if a part of the row has yet to be metered, or was
// settled by a release without ranges.
type MeteredRange struct {
	MeteredLow  *WattHours `json:"metered_low_wh,omitempty" doc:"The least that the true energy can be. Absent if unknown."`
	MeteredHigh *WattHours `json:"metered_high_wh,omitempty" doc:"The most that the true energy can be. Absent if unknown."`
}

// listCells returns both ends in kWh, or empty cells.
func (r MeteredRange) listCells() []string {
	if r.MeteredLow == nil || r.MeteredHigh == nil {
		return []string{"", ""}
	}
	return []string{formatKWh(*r.MeteredLow), formatKWh(*r.MeteredHigh)}
}

// SettlementRow compares requested with metered energy. Energy is net, and positive for discharge.
type SettlementRow struct {
	Trade     string    `json:"trade" doc:"Such as order-12, schedule-3, call-1, signal or signal-north."`
	Reference string    `json:"reference,omitempty"`
	Region    string    `json:"region,omitempty" doc:"The trade's scope. Absent for the fleet."`
	Start     time.Time `json:"start"`
	End       time.Time `json:"end"`
	Requested WattHours `json:"requested_wh"`
	Metered   WattHours `json:"metered_wh" doc:"The metered energy that belongs to this trade and to no other."`
	Displaced WattHours `json:"displaced_wh" doc:"Requested energy that another trade replaced or was credited with."`

	ContractAmount  float64 `json:"contract_amount" doc:"Requested energy at the trade's or the day-ahead price."`
	ImbalanceAmount float64 `json:"imbalance_amount" doc:"Metered less requested energy at the real-time price."`
	Revenue         float64 `json:"revenue" doc:"The sum of both amounts."`
	LacksPrice      bool    `json:"lacks_price" doc:"Some of the energy has no price, and the amounts omit it. Or an imbalance lies in a gap of the month's real-time prices, and has the contract's price."`

	Status           SettlementStatus `json:"status" enum:"incomplete,in_progress,estimated,complete"`
	MissingSiteCount int              `json:"missing_site_count" doc:"Most sites that lack readings in one interval."`

	Uncertainty WattHours `json:"uncertainty_wh,omitempty" doc:"Distance to the farther end of the range. 0 if complete."`
	MeteredRange
}

// SiteSettlement is one site's part of a trade.
type SiteSettlement struct {
	SiteID  string           `json:"site_id"`
	Region  string           `json:"region"`
	Group   string           `json:"group,omitempty" doc:"The site's group in that time. A site that moved has a row for each."`
	Battery WattHours        `json:"battery_wh" doc:"All that the battery metered while the trade applied."`
	Metered WattHours        `json:"metered_wh" doc:"The part of battery_wh that belongs to this trade."`
	Status  SettlementStatus `json:"status" enum:"incomplete,in_progress,estimated,complete"`
	MeteredRange
}

// SettlementReport covers the trades of a period.
type SettlementReport struct {
	From         time.Time `json:"from"`
	To           time.Time `json:"to"`
	MeteredUntil time.Time `json:"metered_until" doc:"The end of the period, or else a few seconds ago."`
	Requested    WattHours `json:"requested_wh"`
	Metered      WattHours `json:"metered_wh"`
	Revenue      float64   `json:"revenue"`

	Rows    []SettlementRow  `json:"rows" doc:"By start."`
	Sites   []SiteSettlement `json:"sites,omitempty" doc:"Only if grouped by site."`
	Closure *ClosedMonth     `json:"closure,omitempty" doc:"Only if the query names a month that is closed."`
}

// SettlementQuery selects a report. The period is Month, or else From to To, or else that of Trade, or else 24 hours.
type SettlementQuery struct {
	// Trade is empty for all trades. BySite needs one.
	Trade string
	// Scope selects the trades in a region or a group.
	Scope    string
	Month    string
	From, To time.Time
	// By is ByTrade by default. IntervalMinutes applies to ByInterval, and is 15 by default.
	By              SettlementGrouping
	IntervalMinutes int
}

// ClosedMonth is a month whose trades and earnings no longer change.
type ClosedMonth struct {
	Month    string    `json:"month"`
	ClosedAt time.Time `json:"closed_at"`
	Actor    string    `json:"actor"`
	Digest   string    `json:"sha256" doc:"Hash of the stored month record."`
}

// ClosedMonthList is in the order of closing.
type ClosedMonthList struct {
	Months []ClosedMonth `json:"months"`
}

// CloseMonthRequest names a month that has ended.
type CloseMonthRequest struct {
	Month            string `json:"month" pattern:"^2[01][0-9][0-9]-(0[1-9]|1[0-2])$" doc:"Such as 2027-07."`
	AllowsIncomplete bool   `json:"allow_incomplete,omitempty" doc:"Close although readings or prices are missing."`
}

// GetSettlement returns the requested and metered energy of trades, and their revenue.
func (c *Client) GetSettlement(ctx context.Context, query SettlementQuery) (SettlementReport, error) {
	return getResource[SettlementReport](ctx, c, "/v1/settlement", parameters{
		"trade": query.Trade, "month": query.Month, "from": query.From, "to": query.To,
		"scope": query.Scope, "by": string(query.By), "interval_minutes": query.IntervalMinutes,
	})
}

// CloseMonth freezes a month's settlement and earnings. It cannot be undone.
func (c *Client) CloseMonth(ctx context.Context, request CloseMonthRequest) (Change, error) {
	return c.submitChange(ctx, http.MethodPost, "/v1/closed-months", request)
}

// ListClosedMonths returns every closed month.
func (c *Client) ListClosedMonths(ctx context.Context) (ClosedMonthList, error) {
	return getResource[ClosedMonthList](ctx, c, "/v1/closed-months", nil)
}

// ListRows returns the CSV form of the report's sites if it has any, and else of its rows, with a header.
func (r SettlementReport) ListRows() [][]string {
	formatAmount := units.FormatMoney
	if len(r.Sites) > 0 {
		rows := [][]string{
			{"site_id", "region", "battery_kwh", "metered_kwh", "status", "metered_low_kwh", "metered_high_kwh"},
		}
		hasGroups := slices.ContainsFunc(r.Sites, func(site SiteSettlement) bool { return site.Group != "" })
		if hasGroups {
			rows[0] = append(rows[0], "group")
		}
		for _, site := range r.Sites {
			row := []string{
				site.SiteID,
				site.Region,
				formatKWh(site.Battery),
				formatKWh(site.Metered),
				string(site.Status),
			}
			if row = append(row, site.listCells()...); hasGroups {
				row = append(row, site.Group)
			}
			rows = append(rows, row)
		}
		return rows
	}
	rows := [][]string{{
		"trade", "reference", "region", "start", "end", "requested_kwh", "metered_kwh", "displaced_kwh",
		"contract_amount", "imbalance_amount", "revenue", "lacks_price", "missing_site_count", "status",
		"uncertainty_kwh", "metered_low_kwh", "metered_high_kwh",
	}}
	for _, row := range r.Rows {
		rows = append(rows, append([]string{
			row.Trade,
			escapeFormula(row.Reference),
			row.Region,
			row.Start.Format(time.RFC3339Nano),
			row.End.Format(time.RFC3339Nano),
			formatKWh(row.Requested),
			formatKWh(row.Metered),
			formatKWh(row.Displaced),
			formatAmount(row.ContractAmount),
			formatAmount(row.ImbalanceAmount),
			formatAmount(row.Revenue),
			fmt.Sprint(row.LacksPrice),
			fmt.Sprint(row.MissingSiteCount),
			string(row.Status),
			formatKWh(row.Uncertainty),
		}, row.listCells()...))
	}
	return rows
}

func formatKWh(energy WattHours) string { return fmt.Sprintf("%.3f", energy.KWh()) }

// escapeFormula puts an apostrophe before a user's text that a spreadsheet would evaluate.
func escapeFormula(text string) string {
	if strings.IndexAny(strings.TrimSpace(text), "=+-@") == 0 {
		return "'" + text
	}
	return text
}
