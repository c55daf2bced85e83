package tracking

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// Order is an order, a signal value or an interval of a schedule, as its sender knows it.
// One that starts replaces the earlier ones of its scope and Source.
type Order struct {
	Source      Source
	Power       units.Watts
	AnnouncedAt units.Instant
	// Start and End bound the times at which the order starts and ends. Without a duration, End is {Never, Never}.
	Start, End Interval
	// FailedAt is zero for an order that binds. Otherwise the order is the target until then. Afterwards it is void,
	// or, with IsUnknown, it may or may not be in effect.
	FailedAt  units.Instant
	IsUnknown bool
	// IsCancelled is true if End is a cancellation, which is not known in advance.
	IsCancelled bool
}

func (o *Order) hasFailed(t units.Instant) bool { return o.FailedAt != 0 && o.FailedAt <= t }

// removeReplaced removes the orders that surely started before one that isBinding accepts and that has started by t.
func removeReplaced(open []*Order, t units.Instant, isBinding func(*Order) bool) []*Order {
	for index, newest := range slices.Backward(open) {
		if newest.Start.End <= t && isBinding(newest) {
			isReplaced := func(o *Order) bool { return o.Start.End <= newest.Start.Start }
			return append(slices.DeleteFunc(slices.Clone(open[:index]), isReplaced), open[index:]...)
		}
	}
	return open
}

// orderState is a possible state of one source: order is active, or it has ended. The zero value precedes all orders.
type orderState struct {
	order    *Order
	isActive bool
}

// source holds the orders of one Source, by start.
type source struct{ future, open []*Order }

// advanceTo returns at least one possible state at t, newest first. t never decreases.
func (s *source) advanceTo(t units.Instant) (states []orderState) {
	for ; len(s.future) > 0 && s.future[0].Start.Start <= t; s.future = s.future[1:] {
		s.open = append(s.open, s.future[0])
	}
	s.open = slices.DeleteFunc(s.open, func(o *Order) bool { return o.hasFailed(t) && !o.IsUnknown })
	s.open = removeReplaced(s.open, t, func(o *Order) bool { return o.FailedAt == 0 })
	hasStarted := false
	for _, order := range slices.Backward(removeReplaced(s.open, t, func(o *Order) bool { return !o.hasFailed(t) })) {
		hasStarted = hasStarted || order.Start.End <= t && !order.hasFailed(t)
		if t < order.End.End {
			states = append(states, orderState{order, true})
		}
		if t >= order.End.Start {
			states = append(states, orderState{order, false})
		}
	}
	if !hasStarted {
		states = append(states, orderState{})
	}
	return states
}

// newTarget returns the change from previous to c at t. A return to an older order is not known in advance.
func (c orderState) newTarget(previous orderState, t units.Instant) Target {
	target := Target{AnnouncedAt: t, Start: t}
	var bound Interval
	if c.isActive {
		target.Kind, target.Power, bound = Active, c.order.Power, c.order.Start
	} else if c.order == previous.order && c.order.End.End.Sub(t) < transitionTime {
		target.Kind, bound = Ending, c.order.End
	}
	if isCancellation := target.Kind == Ending && c.order.IsCancelled; !isCancellation && t <= bound.End {
		target.AnnouncedAt, target.isStartUncertain = c.order.AnnouncedAt, bound.getDuration() >= transitionTime
	}
	return target
}
