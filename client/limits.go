package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"
)

const limitsPath = "/v1/limits"

// LimitPowers holds a magnitude for each direction.
type LimitPowers struct {
	Discharge *Watts `json:"discharge_w,omitempty" minimum:"0" maximum:"1000000000000"`
	Charge    *Watts `json:"charge_w,omitempty" minimum:"0" maximum:"1000000000000"`
}

// LimitStep is the value of a limit from Start up to End.
type LimitStep struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end" doc:"At least 5 minutes after start."`
	LimitPowers
}

// LimitRequest bounds the summed power of the batteries of a scope. Each direction is either a constant, or has a value
// in every step, or is not limited.
type LimitRequest struct {
	Scope string `json:"scope" minLength:"1" maxLength:"300" doc:"fleet, a region, a group or site:ID."`
	LimitPowers
	Steps      []LimitStep `json:"steps,omitempty" maxItems:"4032" doc:"Ascending, without overlap. Absent in a list."`
	Default    LimitPowers `json:"default,omitzero" doc:"Bounds the sum of the sites without contact, and all sites outside the steps. Required for a direction with steps. Otherwise the constant by default."`
	FreesSites bool        `json:"free_sites,omitempty" doc:"Permits a replacement that drops a direction, or a part of the scope. Absent in a response."`
}

// Limit is a limit that is in force.
type Limit struct {
	Name string `json:"name"`
	LimitRequest
	Actor           string      `json:"actor"`
	SavedAt         time.Time   `json:"saved_at"`
	State           ChangeState `json:"state" enum:"saved,pending,enforced" doc:"enforced once the excess is zero. pending while sites that the center cannot move cause it, or a lost site may be in the scope."`
	StepCount       int         `json:"step_count"`
	StepsEnd        time.Time   `json:"steps_end,omitzero" doc:"The end of the last step."`
	SiteCount       int         `json:"site_count"`
	Present         LimitPowers `json:"present" doc:"The limit now."`
	Counted         LimitPowers `json:"counted" doc:"The sum of the allowances that the sites may hold now."`
	Excess          LimitPowers `json:"excess" doc:"The most by which the allowances may exceed the limit or its default, now or later."`
	Deadline        time.Time   `json:"deadline,omitzero" doc:"The time at which expiring leases end the excess of a pending limit. Absent if they do not."`
	Power           Watts       `json:"power_w" doc:"The measured power of the sites in contact, without those in a blackout. It omits the sites of unmeasured_count."`
	UnmeasuredCount int         `json:"unmeasured_count" doc:"Sites whose power is unknown, because they have no present measurement."`
	UnmeasuredSince time.Time   `json:"unmeasured_since,omitzero" doc:"The oldest last contact of those sites. Absent if one has had none with this leader."`
	HeldCount       int         `json:"held_count" doc:"Sites whose allowances the center cannot move."`
	Undeliverable   WattHours   `json:"undeliverable_reserve_wh" doc:"The enforced reserve in the scope that limits and stops keep from a standby call."`
}

// LimitList holds the limits by name.
type LimitList struct {
	Limits []Limit `json:"limits"`
}

// LimitReport is a limit with its steps, and the sites whose allowances the center cannot move.
type LimitReport struct {
	Limit
	Time      time.Time  `json:"time" doc:"The fleet's calendar time."`
	HeldSites []HeldSite `json:"held_sites"`
}

// HeldSite is a site that counts at all the power that it may use.
type HeldSite struct {
	SiteID   string      `json:"site_id"`
	Cause    string      `json:"cause" enum:"no_contact,old_release,not_confirmed,retired,arriving,lost"`
	Counted  LimitPowers `json:"counted" doc:"Empty for a lost site, whose power is unknown."`
	Fallback LimitPowers `json:"fallback" doc:"What stays counted after its lease."`
}

// LimitFile is a spreadsheet's CSV with a time and one or two limits in each row. Its options are inferred if absent.
type LimitFile struct {
	FileOptions
	CSV             []byte `json:"csv_base64"`
	DischargeColumn string `json:"discharge_column,omitempty" maxLength:"128" doc:"Name or number of the column."`
	ChargeColumn    string `json:"charge_column,omitempty" maxLength:"128" doc:"Name or number of the column."`
}

// FileOptions say how to read the times and the numbers of a CSV file.
type FileOptions struct {
	TimeZone         string `json:"time_zone,omitempty" maxLength:"64" doc:"For timestamps without a UTC offset."`
	TimeColumn       string `json:"time_column,omitempty" maxLength:"128" doc:"Name or number of the time column."`
	IntervalEnding   bool   `json:"interval_ending,omitempty" doc:"The times are the ends of intervals."`
	Unit             string `json:"unit,omitempty" maxLength:"16"`
	DateOrder        string `json:"date_order,omitempty" enum:"mdy,dmy"`
	DecimalSeparator string `json:"decimal_separator,omitempty" enum:"point,comma"`
}

// ParsedLimit is the content of a LimitFile.
type ParsedLimit struct {
	Steps []LimitStep `json:"steps"`
	Scope string      `json:"scope,omitempty" doc:"The region, group or site:ID that the rows name. Check it against the limit's."`
	Notes []string    `json:"notes" doc:"What the reader found and assumed. Show them to the user."`
}

func getLimitPath(name string) string { return limitsPath + "/" + url.PathEscape(name) }

// SetLimit creates or replaces a limit. It returns once the sites in contact keep it, or after 2 s. Change.Limit lists
// the others.
func (c *Client) SetLimit(ctx context.Context, name string, request LimitRequest) (Change, error) {
	return c.submitChange(ctx, http.MethodPut, getLimitPath(name), request)
}

// RemoveLimit ends a limit.
func (c *Client) RemoveLimit(ctx context.Context, name string) (Change, error) {
	return c.submitChange(ctx, http.MethodDelete, getLimitPath(name), nil)
}

// ReleaseAllowance states that a site without a lease is disconnected from the grid, so that no limit counts it.
// A retired or departed site also leaves the lists of the stops.
func (c *Client) ReleaseAllowance(ctx context.Context, siteID string) (Change, error) {
	return c.submitChange(ctx, http.MethodDelete, "/v1/sites/"+url.PathEscape(siteID)+"/allowance", nil)
}

// ListLimits returns the limits without their steps.
func (c *Client) ListLimits(ctx context.Context) (LimitList, error) {
	return getResource[LimitList](ctx, c, limitsPath, nil)
}

// GetLimit returns CodeNotFound unless a limit has that name.
func (c *Client) GetLimit(ctx context.Context, name string) (LimitReport, error) {
	return getResource[LimitReport](ctx, c, getLimitPath(name), nil)
}

// ParseLimitFile returns the steps of a file, and saves nothing.
func (c *Client) ParseLimitFile(ctx context.Context, file LimitFile) (ParsedLimit, error) {
	body, _ := json.Marshal(file) // Encoding bytes and strings cannot fail.
	return callOperation[ParsedLimit](ctx, c, request{method: http.MethodPost, path: "/v1/limit-files", body: body})
}
