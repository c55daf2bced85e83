package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// OrderRequest asks for a summed battery power. It replaces the active order of the same scope.
type OrderRequest struct {
	Power      Watts     `json:"power_w" minimum:"-1000000000000" maximum:"1000000000000" doc:"Positive is discharge."`
	Region     string    `json:"region,omitempty" maxLength:"259" doc:"A region or a group, such as north/node-11. Empty for the whole fleet."`
	Start      time.Time `json:"start,omitzero" doc:"Absent: at once."`
	DurationMS int64     `json:"duration_ms,omitempty" minimum:"0" maximum:"31536000000" doc:"Zero: until replaced or cancelled."`
	// Source and Sequence are set by Client.PlaceOrder if Source is empty.
	Source   string `json:"source,omitempty" maxLength:"64" doc:"Identifies the sender. An order never replaces one with the same source and a higher sequence, unless its start is later."`
	Sequence uint64 `json:"sequence,omitempty"`

	PricePerMWh     *float64 `json:"price_per_mwh,omitempty" minimum:"-1000000" maximum:"1000000"`
	TakesSoldEnergy bool     `json:"take_sold_energy,omitempty" doc:"Also spend the energy that open schedules need."`
}

// OrderState is the stage of an order's life cycle.
type OrderState string

// Values of OrderState.
const (
	OrderScheduled OrderState = "scheduled"
	OrderActive    OrderState = "active"
	OrderReplaced  OrderState = "replaced"
	OrderCancelled OrderState = "cancelled"
	OrderCompleted OrderState = "completed"
)

// Order is a saved power order.
type Order struct {
	ID         uint64     `json:"id"`
	State      OrderState `json:"state" enum:"scheduled,active,replaced,cancelled,completed"`
	Region     string     `json:"region,omitempty"`
	Requested  Watts      `json:"requested_w"`
	Actor      string     `json:"actor" doc:"Name of the token that placed the order."`
	Version    Version    `json:"version"`
	Start      time.Time  `json:"start" doc:"The requested start, or the time of saving if that is later."`
	DurationMS int64      `json:"duration_ms,omitempty" doc:"From start to the requested end."`
	EndedAt    time.Time  `json:"ended_at,omitzero"`
	FinalPower Watts      `json:"final_power_w,omitempty" doc:"Power of the scope at ended_at."`
	Delivery   *Delivery  `json:"delivery,omitempty" doc:"Only for an active order."`

	PricePerMWh  *float64      `json:"price_per_mwh,omitempty"`
	Run          *OrderRun     `json:"run,omitempty" doc:"Only for an ended order whose power was observed."`
	Interruption *Interruption `json:"interruption,omitempty" doc:"Only for an open order that another will cut short."`
}

// OrderRun is what the scope of an ended order delivered. It adds up the power that sites reported and, for silent
// sites, the power that dispatch expected. It is not metered energy.
type OrderRun struct {
	MeanPower    Watts     `json:"mean_power_w"`
	Energy       WattHours `json:"energy_wh" doc:"Discharge less charge."`
	UnobservedMS int64     `json:"unobserved_ms" doc:"Time without a leader, which the other fields exclude."`

	IsMissed bool   `json:"missed,omitempty" doc:"The mean power is outside the tolerance."`
	Cause    string `json:"cause,omitempty" doc:"The newest cause of that difference."`
}

// Interruption names the scheduled order that will replace another before its end.
type Interruption struct {
	OrderID uint64    `json:"order_id"`
	At      time.Time `json:"at"`
}

// Delivery compares an active order with what its sites report.
type Delivery struct {
	Cause string `json:"cause,omitempty" doc:"The cause that binds, while the order is missed."`

	Dispatched     Watts    `json:"dispatched_w" doc:"Sum of the saved setpoints of reachable sites."`
	Delivered      Watts    `json:"delivered_w" nullable:"true" doc:"Power that reachable sites report."`
	Unconfirmed    Watts    `json:"unconfirmed_w" doc:"Stated power of the sites without a valid measurement. Not part of delivered_w."`
	UnconfirmedMin Watts    `json:"unconfirmed_min_w" doc:"Lowest power that those sites can have, at their last loads."`
	UnconfirmedMax Watts    `json:"unconfirmed_max_w" doc:"Highest power of those sites."`
	IsMissed       bool     `json:"missed" doc:"The scope is off its target, whatever its unreachable sites deliver, unless one got an envelope although its last reports showed a lost downlink."`
	Coverage       Coverage `json:"coverage"`
	Reasons        []string `json:"reasons,omitempty" doc:"Why delivered_w differs from requested_w. Absent within tolerance."`
}

// OrderList holds the active and scheduled orders by start time, then ended ones, newest first.
type OrderList struct {
	Orders []Order `json:"orders"`
}

func getOrderPath(orderID uint64) string { return fmt.Sprintf("/v1/orders/%d", orderID) }

// PlaceOrder saves an order. Among concurrent calls on one Client for one scope, the last to start stays active.
// Under WithIdempotencyKey the caller sets Source and Sequence, because a repetition must have the same body.
func (c *Client) PlaceOrder(ctx context.Context, order OrderRequest) (Change, error) {
	if order.Source == "" && ctx.Value(idempotencyContextKey{}) == nil {
		order.Source, order.Sequence = c.orderSource, c.orderSequence.Add(1)
	}
	return c.submitChange(ctx, http.MethodPost, "/v1/orders", order)
}

// CancelOrder ends an active order.
func (c *Client) CancelOrder(ctx context.Context, orderID uint64) (Change, error) {
	return c.submitChange(ctx, http.MethodDelete, getOrderPath(orderID), nil)
}

// GetOrder returns an active or recently ended order.
func (c *Client) GetOrder(ctx context.Context, orderID uint64) (Order, error) {
	return getResource[Order](ctx, c, getOrderPath(orderID), nil)
}

// ListOrders returns the active and scheduled orders, and the newest endedCount ended ones (at most 10,000).
func (c *Client) ListOrders(ctx context.Context, endedCount int) (OrderList, error) {
	return getResource[OrderList](ctx, c, "/v1/orders", parameters{"ended_count": endedCount})
}
