package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

const stopsPath = "/v1/stops"

// StopRequest sets every battery of a scope to 0 W until an operator resumes it.
type StopRequest struct {
	Scope  string `json:"scope,omitempty" maxLength:"300" doc:"fleet, which is the default, a region, a group, or site:ID. A stop that a recovery has adopted shows 'recovered sites'."`
	Reason string `json:"reason" minLength:"1" maxLength:"500"`
}

// Stop is a stop that is in force.
type Stop struct {
	StopRequest
	ID            uint64    `json:"id"`
	Actor         string    `json:"actor"`
	SavedAt       time.Time `json:"saved_at"`
	SiteCount     int       `json:"site_count"`
	RunningCount  int       `json:"running_count" doc:"Sites that may still run."`
	Undeliverable WattHours `json:"undeliverable_reserve_wh" doc:"The enforced reserve in the scope."`
}

// StopList holds the stops that are in force, oldest first.
type StopList struct {
	Stops []Stop `json:"stops"`
}

// StopReport says what a stop has not reached, and what it suspends.
type StopReport struct {
	Stop
	Time         time.Time     `json:"time" doc:"The fleet's calendar time."`
	RunningSites []RunningSite `json:"running_sites"`
	Trades       []StopTrade   `json:"trades" doc:"The open calls, awards, schedules, orders and signals that use sites of the scope."`
}

// RunningSite is a site in the scope of a stop that may still run.
type RunningSite struct {
	SiteID     string `json:"site_id"`
	Region     string `json:"region"`
	Cause      string `json:"cause" enum:"unacknowledged,no_contact,old_release,not_at_rest,blackout,retired,lost"`
	RatedPower Watts  `json:"rated_power_w,omitempty" doc:"Absent for a lost site."`
	// LastContact is nil if the leader has heard nothing from the site.
	LastContact *Contact  `json:"last_contact,omitempty"`
	TradesUntil time.Time `json:"trades_until,omitzero" doc:"Latest end of the setpoints that it may follow. Absent once passed."`
	ShavesPeaks bool      `json:"shaves_peaks" doc:"It may run for a limit at its meter until the stop arrives."`
	Activity    string    `json:"activity" doc:"What it may still do and until when, for people to read."`
}

// StopTrade is a trade that a stop affects. The intervals of a schedule or an award are one trade, without a power.
type StopTrade struct {
	Claim
	Effect string `json:"effect" enum:"suspended,reassigned" doc:"A reassigned trade has sites outside the scope, which deliver what they can."`
}

// Stop saves a stop, which only a missing quorum refuses. It returns once the sites in contact are at rest, or after
// 2 s. Change.Stop lists the others.
func (c *Client) Stop(ctx context.Context, request StopRequest) (Change, error) {
	return c.submitChange(ctx, http.MethodPost, stopsPath, request)
}

// Resume ends a stop. A site runs again once no stop contains it.
func (c *Client) Resume(ctx context.Context, id uint64) (Change, error) {
	return c.submitChange(ctx, http.MethodDelete, fmt.Sprint(stopsPath, "/", id), nil)
}

// ListStops returns the stops that are in force.
func (c *Client) ListStops(ctx context.Context) (StopList, error) {
	return getResource[StopList](ctx, c, stopsPath, nil)
}

// GetStop returns CodeNotFound unless the stop is in force.
func (c *Client) GetStop(ctx context.Context, id uint64) (StopReport, error) {
	return getResource[StopReport](ctx, c, fmt.Sprint(stopsPath, "/", id), nil)
}
