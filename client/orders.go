package client

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// OrderRequest asks for a summed battery power. It replaces the active order of the same scope.
type OrderRequest struct {
	Power      Watts  `json:"power_w" doc:"Positive is discharge."`
	Region     string `json:"region,omitempty" doc:"Empty for the whole fleet."`
	DurationMS int64  `json:"duration_ms,omitempty" minimum:"0" maximum:"31536000000" doc:"Zero: until replaced or cancelled."`
	// Source and Sequence are set by Client.PlaceOrder if Source is empty.
	Source   string `json:"source,omitempty" maxLength:"64" doc:"Identifies the sender. An order never replaces one with the same source and a higher sequence."`
	Sequence uint64 `json:"sequence,omitempty"`
}

// OrderState is the stage of an order's life cycle.
type OrderState string

// Values of OrderState.
const (
	OrderActive    OrderState = "active"
	OrderReplaced  OrderState = "replaced"
	OrderCancelled OrderState = "cancelled"
	OrderCompleted OrderState = "completed"
)

// Order is a saved power order.
type Order struct {
	ID         uint64     `json:"id"`
	State      OrderState `json:"state" enum:"active,replaced,cancelled,completed"`
	Region     string     `json:"region,omitempty"`
	Requested  Watts      `json:"requested_w"`
	PlacedAt   time.Time  `json:"placed_at"`
	DurationMS int64      `json:"duration_ms,omitempty"`
	Delivery   *Delivery  `json:"delivery,omitempty" doc:"Only for an active order."`
}

// Delivery compares an active order with what its sites report.
type Delivery struct {
	Dispatched Watts    `json:"dispatched_w" doc:"Sum of the saved setpoints of reachable sites."`
	Delivered  Watts    `json:"delivered_w" doc:"Sum of the power that reachable sites report."`
	Coverage   Coverage `json:"coverage"`
	Reasons    []string `json:"reasons,omitempty" doc:"Why delivered_w differs from requested_w. Absent within tolerance."`
}

// OrderList holds the active orders and the most recent ended ones, newest first.
type OrderList struct {
	Orders []Order `json:"orders"`
}

func getOrderPath(orderID uint64) string { return fmt.Sprintf("/v1/orders/%d", orderID) }

// PlaceOrder saves an order. Among concurrent calls on one Client for one scope, the last to start stays active.
func (c *Client) PlaceOrder(ctx context.Context, order OrderRequest) (Change, error) {
	if order.Source == "" {
		order.Source, order.Sequence = c.orderSource, c.orderSequence.Add(1)
	}
	return c.submit(ctx, http.MethodPost, "/v1/orders", order)
}

// CancelOrder ends an active order.
func (c *Client) CancelOrder(ctx context.Context, orderID uint64) (Change, error) {
	return c.submit(ctx, http.MethodDelete, getOrderPath(orderID), nil)
}

// GetOrder returns an active or recently ended order.
func (c *Client) GetOrder(ctx context.Context, orderID uint64) (Order, error) {
	return get[Order](ctx, c, getOrderPath(orderID), nil)
}

// ListOrders returns the active orders and, if includeEnded is true, the most recent ended ones.
func (c *Client) ListOrders(ctx context.Context, includeEnded bool) (OrderList, error) {
	return get[OrderList](ctx, c, "/v1/orders", parameters{"include_ended": includeEnded})
}
