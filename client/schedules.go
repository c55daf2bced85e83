package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// ScheduleInterval is a sold power. Zero holds the scope at rest, whereas a time without an interval is not sold.
type ScheduleInterval struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	Power Watts     `json:"power_w" minimum:"-1000000000000" maximum:"1000000000000" doc:"Positive is discharge."`
}

// ScheduleRequest submits or amends a schedule. An amendment keeps the reference, region, price and offline duration
// that it omits.
type ScheduleRequest struct {
	Reference   string             `json:"reference,omitempty" maxLength:"128" doc:"Required for a new schedule."`
	Region      string             `json:"region,omitempty" maxLength:"259" doc:"A region or a group, such as north/node-11. Empty for the whole fleet."`
	PricePerMWh *float64           `json:"price_per_mwh,omitempty" minimum:"-1000000" maximum:"1000000"`
	Intervals   []ScheduleInterval `json:"intervals" minItems:"1" maxItems:"2028" nullable:"false" doc:"By start."`

	OfflineDurationMS *int64 `json:"offline_duration_ms,omitempty" doc:"For this long a site continues its part without contact, and cannot be stopped. 0, or from 1 minute to 4 hours."`

	ReplacesVersion Version `json:"replaces_version,omitzero" doc:"An amendment is refused if the schedule has another version."`
}

// ScheduleState is the stage of a schedule's life cycle.
type ScheduleState string

// Values of ScheduleState.
const (
	ScheduleAccepted  ScheduleState = "accepted"
	ScheduleActive    ScheduleState = "active"
	ScheduleCompleted ScheduleState = "completed"
	ScheduleWithdrawn ScheduleState = "withdrawn"
)

// Schedule is an accepted trade of firm power.
type Schedule struct {
	ID          uint64             `json:"id"`
	State       ScheduleState      `json:"state" enum:"accepted,active,completed,withdrawn"`
	Reference   string             `json:"reference"`
	Region      string             `json:"region,omitempty"`
	PricePerMWh *float64           `json:"price_per_mwh,omitempty"`
	Actor       string             `json:"actor" doc:"Name of the token that made the newest change."`
	Version     Version            `json:"version"`
	Start       time.Time          `json:"start,omitzero" doc:"Absent if it was withdrawn before its start."`
	End         time.Time          `json:"end,omitzero"`
	Discharge   WattHours          `json:"discharge_wh" doc:"Energy of the intervals with a positive power."`
	Charge      WattHours          `json:"charge_wh" doc:"Energy of the intervals with a negative power."`
	Risk        *ScheduleRisk      `json:"risk,omitempty" doc:"Set while the reachable sites cannot deliver the rest."`
	Intervals   []ScheduleInterval `json:"intervals,omitempty" doc:"Absent in a list."`

	OfflineDurationMS int64 `json:"offline_duration_ms,omitempty"`

	Displacements []Displacement `json:"displacements,omitempty" doc:"The first 100, past and future."`
	Displaced     WattHours      `json:"displaced_wh,omitempty" doc:"Sold energy that orders and calls displace."`

	Withdrawn *WithdrawnSale `json:"withdrawn,omitempty" doc:"What had been sold for the time after the withdrawal."`
}

// WithdrawnSale sums the intervals that a withdrawal removed.
type WithdrawnSale struct {
	Start     time.Time `json:"start"`
	End       time.Time `json:"end"`
	Discharge WattHours `json:"discharge_wh"`
	Charge    WattHours `json:"charge_wh"`
}

// Displacement is a time in which an order or a standby call keeps a schedule from being delivered.
type Displacement struct {
	Kind   string    `json:"kind" enum:"order,standby_call"`
	ID     uint64    `json:"id"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	Energy WattHours `json:"energy_wh" doc:"What the schedule has sold in that time, in either direction."`
}

// ScheduleRisk is the first expected shortfall of a schedule.
type ScheduleRisk struct {
	At        time.Time `json:"at"`
	Shortfall Watts     `json:"shortfall_w"`

	WithheldForCallID uint64 `json:"withheld_for_call_id,omitempty" doc:"The standby call that needs the energy."`
}

// ScheduleList holds the open schedules by ID, then ended ones, newest first.
type ScheduleList struct {
	Schedules []Schedule `json:"schedules"`
}

// ScheduleFit explains the refusal of a schedule that the fleet cannot deliver.
type ScheduleFit struct {
	Interval ScheduleInterval `json:"interval" doc:"The first interval that does not fit after those before it."`
	Power    Watts            `json:"power_w" doc:"The power that would fit in that interval."`
	Percent  float64          `json:"percent" doc:"The percentage of every power at which the whole schedule fits."`
}

func getSchedulePath(scheduleID uint64) string { return fmt.Sprintf("/v1/schedules/%d", scheduleID) }

// SubmitSchedule saves a schedule if the fleet can deliver all of it. Otherwise Error.Fit says what would fit.
func (c *Client) SubmitSchedule(ctx context.Context, schedule ScheduleRequest) (Change, error) {
	return c.submitChange(ctx, http.MethodPost, "/v1/schedules", schedule)
}

// AmendSchedule replaces the rest of a schedule. After a refusal the schedule is unchanged.
func (c *Client) AmendSchedule(ctx context.Context, scheduleID uint64, schedule ScheduleRequest) (Change, error) {
	return c.submitChange(ctx, http.MethodPut, getSchedulePath(scheduleID), schedule)
}

// WithdrawSchedule removes the rest of a schedule.
func (c *Client) WithdrawSchedule(ctx context.Context, scheduleID uint64) (Change, error) {
	return c.submitChange(ctx, http.MethodDelete, getSchedulePath(scheduleID), nil)
}

// GetSchedule returns an open or recently ended schedule, with its intervals.
func (c *Client) GetSchedule(ctx context.Context, scheduleID uint64) (Schedule, error) {
	return getResource[Schedule](ctx, c, getSchedulePath(scheduleID), nil)
}

// ListSchedules returns the open schedules, and the newest endedCount ended ones (at most 10,000).
func (c *Client) ListSchedules(ctx context.Context, endedCount int) (ScheduleList, error) {
	return getResource[ScheduleList](ctx, c, "/v1/schedules", parameters{"ended_count": endedCount})
}

// ScheduleFile is a spreadsheet's CSV with a time and a power in each row. Its options are inferred if absent.
type ScheduleFile struct {
	CSV              []byte `json:"csv_base64"`
	TimeZone         string `json:"time_zone,omitempty" maxLength:"64" doc:"For timestamps without a UTC offset."`
	Column           string `json:"column,omitempty" maxLength:"128" doc:"Name or number of the power column."`
	TimeColumn       string `json:"time_column,omitempty" maxLength:"128" doc:"Name or number of the time column."`
	IntervalEnding   bool   `json:"interval_ending,omitempty" doc:"The times are the ends of intervals."`
	Unit             string `json:"unit,omitempty" maxLength:"16"`
	DateOrder        string `json:"date_order,omitempty" enum:"mdy,dmy"`
	DecimalSeparator string `json:"decimal_separator,omitempty" enum:"point,comma"`
}

// ParsedSchedule is the content of a ScheduleFile.
type ParsedSchedule struct {
	Intervals []ScheduleInterval `json:"intervals"`
	Region    string             `json:"region,omitempty" doc:"The region that the rows name. Sell them only there."`
	Notes     []string           `json:"notes" doc:"What the reader found and assumed. Show them to the user."`
}

// ParseScheduleFile returns the intervals of a file, and saves nothing.
func (c *Client) ParseScheduleFile(ctx context.Context, file ScheduleFile) (ParsedSchedule, error) {
	body, _ := json.Marshal(file) // Encoding bytes and strings cannot fail.
	return callOperation[ParsedSchedule](ctx, c,
		request{method: http.MethodPost, path: "/v1/schedule-files", body: body})
}
