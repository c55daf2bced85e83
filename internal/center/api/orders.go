package api

import (
	"context"
	"slices"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

// OrderPath is the path parameter that names an order.
type OrderPath struct {
	OrderID fleet.OrderID `path:"order_id" minimum:"1"`
}

func (s *Server) getOrder(ctx context.Context, input *OrderPath) (client.Order, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.Order, error) {
		order := view.State.Orders.Find(input.OrderID)
		if order == nil {
			return client.Order{}, newRefusal(
				client.CodeNotFound,
				"order %d does not exist or is no longer kept",
				input.OrderID,
			)
		}
		return presenter.ConvertOrders(view, *order)[0], nil
	})
}

type listOrdersInput struct {
	EndedCount int `query:"ended_count" minimum:"0" maximum:"10000" doc:"Number of ended orders to include."`
}

func (s *Server) listOrders(ctx context.Context, input *listOrdersInput) (client.OrderList, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.OrderList, error) {
		book := &view.State.Orders
		orders := slices.Concat(book.Open, book.Closed[max(len(book.Closed)-input.EndedCount, 0):])
		slices.Reverse(orders[len(book.Open):])
		return client.OrderList{Orders: presenter.ConvertOrders(view, orders...)}, nil
	})
}
