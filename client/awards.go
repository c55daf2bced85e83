package client

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

// AwardInterval is a time for which an award holds power for a signal.
type AwardInterval struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	Up    Watts     `json:"up_w,omitempty" minimum:"0" maximum:"1000000000000" doc:"The most that the signal may add."`
	Down  Watts     `json:"down_w,omitempty" minimum:"0" maximum:"1000000000000" doc:"The most that it may subtract."`

	PricePerMWh *float64 `json:"price_per_mwh,omitempty" minimum:"0" maximum:"1000000" doc:"For one MW of the larger direction, held for an hour."`
}

// AwardRequest submits or amends a capacity award. An amendment keeps the scope and the duration that it omits.
type AwardRequest struct {
	Name       string          `json:"name,omitempty" maxLength:"64" doc:"Required for a new award. Unique among open awards."`
	Scope      string          `json:"scope,omitempty" maxLength:"259" doc:"A region or a group. Empty for the whole fleet."`
	DurationMS int64           `json:"duration_ms,omitempty" doc:"The time for which the held energy lasts at full power, from 1 s to 24 hours. Required for a new award."`
	Intervals  []AwardInterval `json:"intervals" minItems:"1" maxItems:"2028" nullable:"false" doc:"By start."`
}

// Award is capacity that the fleet has sold.
type Award struct {
	ID         uint64        `json:"id"`
	Name       string        `json:"name"`
	State      ScheduleState `json:"state" enum:"accepted,active,completed,withdrawn"`
	Scope      string        `json:"scope,omitempty" doc:"Empty for the whole fleet."`
	DurationMS int64         `json:"duration_ms"`
	Actor      string        `json:"actor" doc:"Name of the token that made the newest change."`
	Version    Version       `json:"version"`
	Risk       *AwardRisk    `json:"risk,omitempty" doc:"Set while the reachable sites cannot hold the rest."`
	// Total has no price, and the highest powers of the intervals.
	Total AwardRow `json:"total"`

	Rows         []AwardRow         `json:"rows,omitempty" doc:"The report. Absent in a list."`
	Bases        []AwardBase        `json:"bases,omitempty" doc:"The bases that are fixed, which are those of at least the next 5 minutes. Absent in a list."`
	Curtailments []AwardCurtailment `json:"curtailments,omitempty" doc:"The newest 4,096. Absent in a list."`
}

// AwardRisk is the first expected shortfall of an award.
type AwardRisk struct {
	At     time.Time `json:"at"`
	Up     Watts     `json:"missing_up_w"`
	Down   Watts     `json:"missing_down_w"`
	CallID uint64    `json:"call_id,omitempty" doc:"The standby call that runs at that time."`
}

// AwardRow is the report for an interval of an award, or for a part of one. docs/awards.md has its formulas.
type AwardRow struct {
	AwardInterval
	Status       string `json:"status" enum:"future,in_progress,complete,partly_observed,unobserved"`
	ObservedMS   int64  `json:"observed_ms"`
	UnobservedMS int64  `json:"unobserved_ms" doc:"Past time without a record, as in a failover. It is not paid."`

	AvailableUp   Watts     `json:"available_up_w" doc:"Mean over the observed time."`
	AvailableDown Watts     `json:"available_down_w"`
	Precision     *float64  `json:"precision,omitempty" doc:"Absent without a signal. It is no market's official score."`
	PrecisionLow  *float64  `json:"precision_low,omitempty" doc:"With precision_high, it bounds the true precision in the observed time."`
	PrecisionHigh *float64  `json:"precision_high,omitempty"`
	Mileage       Watts     `json:"mileage_w" doc:"The sum of the magnitudes of the signal's steps."`
	Curtailed     WattHours `json:"curtailed_wh" doc:"What lower trades in its scope did not get."`
	Payment       *float64  `json:"payment,omitempty" doc:"Absent without a price."`
}

// AwardBase is the power to which the signal of an award adds, beside the targets of other trades.
type AwardBase struct {
	Start       time.Time `json:"start"`
	End         time.Time `json:"end"`
	Power       Watts     `json:"power_w"`
	Restoration Watts     `json:"restoration_w" doc:"The part of power_w that returns the energy which the signal moved."`
}

// AwardCurtailment is the power of lower trades in an award's scope that is not delivered, until the next element.
type AwardCurtailment struct {
	At         time.Time `json:"at"`
	Power      Watts     `json:"power_w"`
	OuterPower Watts     `json:"outer_power_w,omitempty" doc:"The same for the trades of the scopes around it, which its sites would otherwise carry."`
}

// AwardList holds the open awards by ID, then ended ones, newest first.
type AwardList struct {
	Awards []Award `json:"awards"`
}

// AwardFile is a CSV file with the columns start, end, up_mw, down_mw and price.
type AwardFile struct {
	CSV      []byte `json:"csv_base64"`
	TimeZone string `json:"time_zone,omitempty" maxLength:"64" doc:"For timestamps without a UTC offset."`
}

// ParsedAward is the content of an AwardFile.
type ParsedAward struct {
	Intervals []AwardInterval `json:"intervals"`
}

// FitCheck is the answer that a schedule or an award would get now. It holds nothing for that request.
type FitCheck struct {
	Fits     bool         `json:"fits"`
	Code     Code         `json:"code,omitempty" doc:"That of the refusal."`
	Reason   string       `json:"reason,omitempty"`
	Fit      *ScheduleFit `json:"fit,omitempty" doc:"For an award, each power is that of the larger direction."`
	Warnings []string     `json:"warnings,omitempty"`
}

func getAwardPath(name string) string { return "/v1/awards/" + url.PathEscape(name) }

// SubmitAward saves an award if the fleet can hold all of it. Otherwise Error.Fit says what would fit.
func (c *Client) SubmitAward(ctx context.Context, award AwardRequest) (Change, error) {
	return c.submitChange(ctx, http.MethodPost, "/v1/awards", award)
}

// AmendAward replaces the rest of the open award with award.Name. After a refusal that award is unchanged.
func (c *Client) AmendAward(ctx context.Context, award AwardRequest) (Change, error) {
	return c.submitChange(ctx, http.MethodPut, getAwardPath(award.Name), award)
}

// WithdrawAward removes the rest of an open award.
func (c *Client) WithdrawAward(ctx context.Context, name string) (Change, error) {
	return c.submitChange(ctx, http.MethodDelete, getAwardPath(name), nil)
}

// GetAward returns the open award with the given name, or else the newest that had it. NAME@ID selects an earlier one.
// Unless intervalMinutes is zero, the rows also end at each multiple of it, which must be one of 5.
func (c *Client) GetAward(ctx context.Context, name string, intervalMinutes int) (Award, error) {
	return getResource[Award](ctx, c, getAwardPath(name), parameters{"interval_minutes": intervalMinutes})
}

// ListAwards returns the open awards, and the newest endedCount ended ones.
func (c *Client) ListAwards(ctx context.Context, endedCount int) (AwardList, error) {
	return getResource[AwardList](ctx, c, "/v1/awards", parameters{"ended_count": endedCount})
}

// CheckAward says whether SubmitAward, or with isAmendment AmendAward, would accept award. It saves nothing.
func (c *Client) CheckAward(ctx context.Context, award AwardRequest, isAmendment bool) (FitCheck, error) {
	return postQuery[FitCheck](ctx, c, fmt.Sprintf("/v1/award-checks?amend=%t", isAmendment), award)
}

// CheckSchedule says whether SubmitSchedule would accept schedule, or AmendSchedule if scheduleID is not zero.
// It saves nothing.
func (c *Client) CheckSchedule(ctx context.Context, scheduleID uint64, schedule ScheduleRequest) (FitCheck, error) {
	return postQuery[FitCheck](ctx, c, fmt.Sprintf("/v1/schedule-checks?schedule_id=%d", scheduleID), schedule)
}

// ParseAwardFile returns the intervals of a file, and saves nothing.
func (c *Client) ParseAwardFile(ctx context.Context, file AwardFile) (ParsedAward, error) {
	return postQuery[ParsedAward](ctx, c, "/v1/award-files", file)
}

// postQuery sends a request with a body that changes nothing.
func postQuery[Result any](ctx context.Context, c *Client, path string, body any) (result Result, _ error) {
	encoded, err := json.Marshal(body)
	if err != nil {
		return result, &Error{Code: CodeInvalid, Reason: err.Error(), Outcome: OutcomeRefused, Final: true}
	}
	return callOperation[Result](ctx, c, request{method: http.MethodPost, path: path, body: encoded})
}

// WriteCSV writes a row for each of a.Rows.
func (a Award) WriteCSV(output io.Writer) error {
	formatMW := func(power Watts) string { return fmt.Sprintf("%.6f", power.MW()) }
	formatOptional := func(format string, value *float64) string {
		if value == nil {
			return ""
		}
		return fmt.Sprintf(format, *value)
	}
	rows := [][]string{{
		"award", "start", "end", "status", "up_mw", "down_mw", "available_up_mw", "available_down_mw", "precision",
		"mileage_mw", "price_per_mwh", "payment", "observed_s", "unobserved_s", "curtailed_kwh", "precision_low",
		"precision_high",
	}}
	for _, row := range a.Rows {
		rows = append(rows, []string{
			escapeFormula(a.Name), row.Start.UTC().Format(time.RFC3339Nano), row.End.UTC().Format(time.RFC3339Nano),
			row.Status, formatMW(row.Up), formatMW(row.Down), formatMW(row.AvailableUp), formatMW(row.AvailableDown),
			formatOptional("%.4f", row.Precision), formatMW(row.Mileage), formatOptional("%g", row.PricePerMWh),
			formatOptional("%.2f", row.Payment), fmt.Sprintf("%.3f", float64(row.ObservedMS)/1000),
			fmt.Sprintf("%.3f", float64(row.UnobservedMS)/1000), formatKWh(row.Curtailed),
			formatOptional("%.4f", row.PrecisionLow), formatOptional("%.4f", row.PrecisionHigh),
		})
	}
	return csv.NewWriter(output).WriteAll(rows)
}
