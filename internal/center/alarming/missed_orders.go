package alarming

import (
	"time"

	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

// orderStepTime is the time in which the statuses may not yet show a new order.
const orderStepTime = 3 * time.Second

// listMissedOrders returns the active orders that are missed for another cause than the saved one.
func listMissedOrders(view *round.View) (missed []alarmlog.MissedOrder) {
	for _, order := range view.State.Orders.Open {
		if !view.State.KeepsMissCauses() || order.State != fleet.OrderActive ||
			view.Time.Sub(order.GetRunStart().Time()) < orderStepTime {
			continue
		}
		if cause := presenter.ConvertOrders(view, order)[0].Delivery.Cause; cause != "" && cause != order.MissCause {
			missed = append(missed, alarmlog.MissedOrder{ID: uint64(order.ID), Cause: cause})
		}
	}
	return missed
}
