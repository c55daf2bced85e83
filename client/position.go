package client

import (
	"context"
	"time"
)

// Claim is a power or an energy that a scope owes. A schedule has one for each of its intervals.
type Claim struct {
	Kind   string    `json:"kind" enum:"reserve_raise,commitment,standby_call,award,award_power,schedule,order,signal,contingency"`
	ID     uint64    `json:"id,omitempty" doc:"ID of the raise, call, award, schedule or order."`
	Region string    `json:"region,omitempty" doc:"Empty for the fleet, and for a raise of listed sites."`
	Start  time.Time `json:"start,omitzero" doc:"For a raise, the time at which it must be ready."`
	End    time.Time `json:"end,omitzero" doc:"Absent if the claim has no end."`
	Power  Watts     `json:"power_w,omitempty"`
	Energy WattHours `json:"energy_wh,omitempty" doc:"What the reserve holds, or what a call may release of it."`
	Up     Watts     `json:"up_w,omitempty" doc:"What an award holds. The kind award_power is its base, with its signal in a status."`
	Down   Watts     `json:"down_w,omitempty"`
}

// Position is every claim on a scope in a window, and what can be sold beside them.
type Position struct {
	Time      time.Time          `json:"time"`
	Region    string             `json:"region,omitempty"`
	Coverage  Coverage           `json:"coverage"`
	Claims    []Claim            `json:"claims" doc:"By start. A region's list includes the fleet's claims."`
	Intervals []PositionInterval `json:"intervals"`
}

// PositionInterval holds the mean powers of a scope's claims in one interval. The fleet's include the regions'.
type PositionInterval struct {
	CapabilityPeriod
	Called    Watts    `json:"called_w"`
	Scheduled Watts    `json:"scheduled_w" doc:"Without displaced_w."`
	Ordered   Watts    `json:"ordered_w" doc:"What orders and signals add."`
	Displaced Watts    `json:"displaced_w" doc:"Sold power that an order or a call displaces, or that is withheld for a call."`
	RaiseIDs  []uint64 `json:"raise_ids,omitempty" doc:"The raises that are in force."`

	AwardedUp   Watts `json:"awarded_up_w,omitempty" doc:"What the awards hold."`
	AwardedDown Watts `json:"awarded_down_w,omitempty"`
}

// GetPosition returns the claims in a future window. It ignores query.Power.
func (c *Client) GetPosition(ctx context.Context, query CapabilityQuery) (Position, error) {
	return getResource[Position](ctx, c, "/v1/position", parameters{
		"region": query.Region, "from": query.From, "to": query.To, "interval_minutes": query.IntervalMinutes,
	})
}
