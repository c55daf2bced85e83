package dst

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

// orderObserver converts the saved orders from calendar time to true time.
type orderObserver struct {
	sim *simulation
	// orders is in order of appearance. Those in open may still start or end.
	orders, open    []*observedOrder
	lastOrderID     fleet.OrderID
	isTradeObserved map[tradeKey]bool
	// appliedIndex is that of the newest state that was sampled.
	appliedIndex uint64
	// leaderOffsets holds, for each error of a leader's calendar time, the newest time at which it was in use.
	leaderOffsets map[time.Duration]units.Instant
}

type observedOrder struct {
	tracking.Order
	saved fleet.Order
	// findSaved returns nil if the state no longer has the order.
	findSaved func(*fleet.State) *fleet.Order
}

func (o *orderObserver) takeSample() {
	s := o.sim
	o.updateOffsets()
	newest := slices.MaxFunc(s.voters, func(x, y *voter) int {
		return int(x.node.getAppliedIndex()) - int(y.node.getAppliedIndex())
	})
	state := newest.node.control.State
	isCurrent := state.Version.Index >= o.appliedIndex // All nodes may be replaying their logs.
	if isCurrent {
		o.appliedIndex = state.Version.Index
		for ; o.lastOrderID < state.Orders.LastID; o.lastOrderID++ {
			id := o.lastOrderID + 1
			o.addOrder(state, tracking.OrderSource, func(state *fleet.State) *fleet.Order {
				return state.Orders.Find(id)
			})
		}
		o.addTrades(state)
	}
	o.open = slices.DeleteFunc(o.open, func(order *observedOrder) bool {
		if isCurrent {
			order.saved = *cmp.Or(order.findSaved(state), &order.saved)
		}
		o.updateBounds(order)
		return order.End.End != tracking.Never
	})
}

func (o *orderObserver) addOrder(
	state *fleet.State, source tracking.Source, findSaved func(*fleet.State) *fleet.Order,
) {
	saved, never := findSaved(state), tracking.Interval{Start: tracking.Never, End: tracking.Never}
	order := &observedOrder{saved: *saved, findSaved: findSaved}
	order.Order = tracking.Order{Source: source, Power: saved.Power, AnnouncedAt: o.sim.now, Start: never, End: never}
	o.orders = append(o.orders, order)
	o.open = append(o.open, order)
}

// updateOffsets keeps each offset for as long as a lease with a timetable on that clock can last.
func (o *orderObserver) updateOffsets() {
	if o.leaderOffsets == nil {
		o.leaderOffsets = map[time.Duration]units.Instant{}
	}
	if leader := o.sim.findLeader(); leader != nil {
		offset := leader.control.Contacts.GetFleetTime(leader.ReadClocks()).Sub(calendarOrigin) - time.Duration(o.sim.now)
		o.leaderOffsets[offset.Round(trackingInterval)] = o.sim.now
	}
	for offset, usedAt := range o.leaderOffsets {
		if o.sim.now.Sub(usedAt) > leaseDuration {
			delete(o.leaderOffsets, offset)
		}
	}
}

func (o *orderObserver) updateBounds(order *observedOrder) {
	state := order.saved.State
	hasEnded := state != fleet.OrderScheduled && state != fleet.OrderActive
	o.updateBound(&order.Start, order.saved.Start, state != fleet.OrderScheduled && state != fleet.OrderCancelled)
	o.updateBound(&order.End, order.saved.GetEnd(), hasEnded)
	if state == fleet.OrderCancelled && order.Start.End == tracking.Never {
		order.FailedAt = o.sim.now
	}
}

// updateBound sets bound.Start once the clock of some recent leader has reached deadline, and bound.End once all have.
// The log can show earlier that it has passed. A deadline of zero is never reached.
func (o *orderObserver) updateBound(bound *tracking.Interval, deadline fleet.UnixMilli, hasPassed bool) {
	now, reachedCount := o.sim.now, 0
	for offset := range o.leaderOffsets {
		if deadline != 0 && !calendarOrigin.Add(time.Duration(now)+offset).Before(deadline.Time()) {
			reachedCount++
		}
	}
	if hasPassed || reachedCount > 0 {
		bound.Start = min(bound.Start, now)
	}
	if hasPassed || reachedCount > 0 && reachedCount == len(o.leaderOffsets) {
		bound.End = min(bound.End, now)
	}
}

// listOrders returns the orders by region.
func (o *orderObserver) listOrders() map[string][]tracking.Order {
	byRegion := map[string][]tracking.Order{}
	for _, order := range o.orders {
		order.IsCancelled = order.saved.State == fleet.OrderCancelled
		o.sim.writeTrace("order %d of scope %q had %+v", order.saved.ID, order.saved.Region, order.Order)
		byRegion[order.saved.Region] = append(byRegion[order.saved.Region], order.Order)
	}
	return byRegion
}
