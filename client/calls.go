package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// StandbyCallRequest asks the fleet to deliver the utility's standby energy.
type StandbyCallRequest struct {
	Power      Watts     `json:"power_w" minimum:"1" maximum:"100000000000"`
	DurationMS int64     `json:"duration_ms" minimum:"1000" maximum:"604800000"`
	Start      time.Time `json:"start,omitzero" doc:"Absent: at once. A start in the past shortens the call."`
	RefillMS   int64     `json:"refill_ms,omitempty" minimum:"0" maximum:"2678400000" doc:"Absent: 12 hours."`
	Reference  string    `json:"reference,omitempty" maxLength:"128" doc:"The utility's name; unique among open calls."`

	PricePerMWh *float64 `json:"price_per_mwh,omitempty" minimum:"-1000000" maximum:"1000000"`

	OfflineDurationMS int64 `json:"offline_duration_ms,omitempty" doc:"For this long a site continues its part without contact, and cannot be stopped. 0, or from 1 minute to 4 hours."`
}

// StandbyCallState is the stage of a standby call.
type StandbyCallState string

// Values of StandbyCallState.
const (
	CallScheduled  StandbyCallState = "scheduled"
	CallActive     StandbyCallState = "active"
	CallCompleted  StandbyCallState = "completed"
	CallEndedEarly StandbyCallState = "ended_early"
	CallCancelled  StandbyCallState = "cancelled"
)

// StandbyCall is a saved standby call and its progress.
type StandbyCall struct {
	ID         uint64           `json:"id"`
	State      StandbyCallState `json:"state" enum:"scheduled,active,completed,ended_early,cancelled"`
	Actor      string           `json:"actor" doc:"Name of the token that placed the call."`
	Reference  string           `json:"reference,omitempty"`
	Power      Watts            `json:"power_w"`
	Start      time.Time        `json:"start"`
	DurationMS int64            `json:"duration_ms"`
	End        time.Time        `json:"end" doc:"Planned or actual. A call runs on briefly, to make up for its start."`

	Called       WattHours `json:"called_wh"`
	Released     WattHours `json:"released_wh" doc:"Reserve that the call has taken. The rest comes from free charge."`
	Delivered    WattHours `json:"delivered_wh" doc:"Until delivered_at. From the reported power at first."`
	IsMetered    bool      `json:"metered" doc:"delivered_wh and shortfall_wh come from every site's meter."`
	Uncertainty  WattHours `json:"uncertainty_wh,omitempty" doc:"By how much missing readings may change delivered_wh."`
	DeliveredAt  time.Time `json:"delivered_at,omitzero"`
	UnobservedMS int64     `json:"unobserved_ms" doc:"Time without a leader, which only the meters cover."`
	Shortfall    WattHours `json:"shortfall_wh" doc:"Least energy that was not delivered or, as far as is known, will not be."`

	SuspendsOrders bool     `json:"suspends_orders" doc:"The call leaves no energy or power for orders."`
	Obstacle       string   `json:"obstacle,omitempty" doc:"Why an open call can release no share now."`
	Coverage       Coverage `json:"coverage,omitzero" doc:"The readings behind the shortfall of an open call."`

	PricePerMWh       *float64 `json:"price_per_mwh,omitempty"`
	OfflineDurationMS int64    `json:"offline_duration_ms,omitempty"`
}

// Refill is the part of the commitment that standby calls have spent and that has yet to return.
type Refill struct {
	Missing     WattHours `json:"missing_wh"`
	Due         WattHours `json:"due_wh,omitempty" doc:"The part of missing_wh that must return by the deadline."`
	OverridesAt time.Time `json:"overrides_orders_at,omitzero" doc:"From then on, charging precedes orders."`
	Deadline    time.Time `json:"deadline,omitzero" doc:"The earliest one. Absent until a call has ended."`
}

// StandbyCallList holds the newest standby calls, newest first.
type StandbyCallList struct {
	Time   time.Time     `json:"time" doc:"The fleet's calendar time."`
	Calls  []StandbyCall `json:"calls"`
	Refill *Refill       `json:"refill,omitempty" doc:"Absent while the commitment is whole."`
}

const standbyCallsPath = "/v1/standby-calls"

// PlaceStandbyCall saves a standby call. Calls that overlap add up.
func (c *Client) PlaceStandbyCall(ctx context.Context, call StandbyCallRequest) (Change, error) {
	return c.submitChange(ctx, http.MethodPost, standbyCallsPath, call)
}

// EndStandbyCall ends an active call early, or cancels a scheduled one.
func (c *Client) EndStandbyCall(ctx context.Context, callID uint64) (Change, error) {
	return c.submitChange(ctx, http.MethodDelete, fmt.Sprint(standbyCallsPath, "/", callID), nil)
}

// GetStandbyCall returns one of the newest 1,000 standby calls.
func (c *Client) GetStandbyCall(ctx context.Context, callID uint64) (StandbyCall, error) {
	return getResource[StandbyCall](ctx, c, fmt.Sprint(standbyCallsPath, "/", callID), nil)
}

// ListStandbyCalls returns the newest 1,000 standby calls, and the refill.
func (c *Client) ListStandbyCalls(ctx context.Context) (StandbyCallList, error) {
	return getResource[StandbyCallList](ctx, c, standbyCallsPath, nil)
}
