package capability

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// minDeliveryTime is the time for which sites must hold a power for it to count as deliverable.
const minDeliveryTime = time.Minute

// OrderEstimate is what the fleet can deliver of an order, without a margin.
type OrderEstimate struct {
	// Power is the part of the order's power that can be delivered at its start, and Duration the time for which it
	// lasts, at most until the order's end.
	Power    units.Watts
	Duration time.Duration
	// IsComplete is true if the whole power lasts until the order's end.
	IsComplete bool
	// Risks lists the schedules that cannot be delivered together with the order.
	Risks []fleet.ScheduleRisk
}

// EstimateOrder returns the estimate for an open order. It returns false for any other order, and for one that starts
// after fleet.ScheduleHorizon.
func (f *Fleet) EstimateOrder(id fleet.OrderID) (OrderEstimate, bool) {
	orders, horizonEnd := slices.Clone(f.Claims.ListOrders()), f.Claims.Time.Add(fleet.ScheduleHorizon)
	index := slices.IndexFunc(orders, func(order fleet.Order) bool { return order.ID == id })
	if index < 0 || orders[index].Start >= horizonEnd {
		return OrderEstimate{}, false
	}
	order := &orders[index]
	start, end := max(order.Start, f.Claims.Time), min(order.GetEnd(), horizonEnd)
	findShortfall := func(solved *solution) *shortfall {
		for _, found := range solved.shortfalls {
			if found.target.Region == order.Scope && start <= found.at && found.at < end {
				return &found
			}
		}
		return nil
	}
	solved := f.solveClaims(f.Claims, exact, min(start.Add(minDeliveryTime), end))
	first := findShortfall(solved)
	estimate := OrderEstimate{IsComplete: first == nil, Risks: solved.listRisks(f.Claims.GetSchedules().Open)}
	if first != nil && first.at < start.Add(minDeliveryTime) {
		order.Power = min(max(order.Power-first.missing, min(order.Power, 0)), max(order.Power, 0))
		// At exactly their summed ratings, the first site to run out would end the estimate.
		order.Power = scalePower(order.Power, 1-searchPrecision/2)
		first = findShortfall(f.solveClaims(f.Claims.ReplaceOrders(orders), exact))
	}
	if first != nil {
		end = first.at
	}
	estimate.Power, estimate.Duration = order.Power, (end - order.GetRunStart()).GetOffset()
	return estimate, true
}
