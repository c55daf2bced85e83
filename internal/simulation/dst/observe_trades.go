package dst

import (
	"slices"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/simulation/tracking"
)

// tradeKey identifies a signal value, or an interval of one version of a schedule.
type tradeKey struct {
	signalKey string
	schedule  fleet.ScheduleID
	interval  fleet.ScheduleInterval
}

// addTrades observes each new signal value and interval of a schedule as an order of its own source.
func (o *orderObserver) addTrades(state *fleet.State) {
	if o.isTradeObserved == nil {
		o.isTradeObserved = map[tradeKey]bool{}
	}
	addTrade := func(key tradeKey, source tracking.Source, findSaved func(*fleet.State) *fleet.Order) {
		if !o.isTradeObserved[key] {
			o.isTradeObserved[key] = true
			o.addOrder(state, source, findSaved)
		}
	}
	for index, signal := range state.Signals {
		addTrade(tradeKey{signalKey: signal.Key}, tracking.SignalSource, func(state *fleet.State) *fleet.Order {
			return convertSignal(signal, state.Signals[index])
		})
	}
	for _, schedule := range state.Schedules.Open {
		source := tracking.FirstScheduleSource + tracking.Source(schedule.ID-1)
		for _, interval := range schedule.ListRemaining(state.Schedules.AdvancedTo) {
			addTrade(tradeKey{schedule: schedule.ID, interval: interval}, source,
				func(state *fleet.State) *fleet.Order {
					return convertInterval(interval, &state.Schedules, schedule.ID)
				})
		}
	}
}

func convertSignal(signal, newest fleet.Signal) *fleet.Order {
	order := &fleet.Order{State: fleet.OrderActive, OrderRequest: fleet.OrderRequest{
		Region: signal.Region, Power: signal.Power, Start: signal.SavedAt, Duration: signal.Timeout,
	}}
	if newest.Key != signal.Key || newest.IsExpired {
		order.State = fleet.OrderCompleted
	}
	return order
}

func convertInterval(interval fleet.ScheduleInterval, book *fleet.ScheduleBook, id fleet.ScheduleID) *fleet.Order {
	schedule, duration := book.Find(id), (interval.End - interval.Start).GetOffset()
	order := &fleet.Order{State: fleet.OrderScheduled, OrderRequest: fleet.OrderRequest{
		Region: schedule.Region, Power: interval.Power, Start: interval.Start, Duration: duration,
	}}
	switch {
	case !slices.Contains(schedule.Intervals, interval):
		order.State = fleet.OrderCancelled
	case interval.End <= book.AdvancedTo || !book.IsOpen(id):
		order.State = fleet.OrderCompleted
	case interval.Start <= book.AdvancedTo:
		order.State = fleet.OrderActive
	}
	return order
}
