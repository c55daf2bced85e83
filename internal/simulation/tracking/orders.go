package tracking

import (
	"cmp"
	"slices"
	"sort"

	"zephra.example/zephra/internal/protocol/units"
)

// Order is an order as its sender knows it. An order that starts replaces those of its scope that started before.
type Order struct {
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

// ResolveOrders sets Targets from the scope's orders. Where the sender cannot know which of several targets is in
// effect, the one nearest to Power is.
func (s *Scope) ResolveOrders(orders []Order) {
	slices.SortStableFunc(orders, func(x, y Order) int { return cmp.Compare(x.Start.Start, y.Start.Start) })
	times := []units.Instant{Never}
	for _, order := range orders {
		times = append(times, order.Start.Start, order.Start.End, order.End.Start, order.End.End, order.FailedAt)
	}
	slices.Sort(times)
	times = slices.Compact(times)
	var open []*Order
	var current candidate
	for index, t := range times[:len(times)-1] {
		for ; len(orders) > 0 && orders[0].Start.Start <= t; orders = orders[1:] {
			open = append(open, &orders[0])
		}
		open = slices.DeleteFunc(open, func(o *Order) bool { return o.hasFailed(t) && !o.IsUnknown })
		open = removeReplaced(open, t, func(o *Order) bool { return o.FailedAt == 0 })
		candidates := listCandidates(open, t)
		window := Interval{t, times[index+1]}
		if len(candidates) > 1 {
			s.ambiguities = append(s.ambiguities, ambiguity{window, candidates})
		}
		for part, power := range s.IteratePower(window) {
			nearest := s.selectCandidate(candidates, power)
			if nearest != current {
				s.Targets = append(s.Targets, nearest.newTarget(current, part.Start))
				current = nearest
			}
		}
	}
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

// candidate is a possible state of a scope: order is active, or it has ended. The zero value precedes all orders.
type candidate struct {
	order    *Order
	isActive bool
}

// ambiguity is a time in which the sender cannot know which candidate is in effect.
type ambiguity struct {
	Interval
	candidates []candidate
}

// findCandidates returns nil if the scope's target at t is certain.
func (s *Scope) findCandidates(t units.Instant) []candidate {
	index := sort.Search(len(s.ambiguities), func(index int) bool { return s.ambiguities[index].End > t })
	if index == len(s.ambiguities) || s.ambiguities[index].Start > t {
		return nil
	}
	return s.ambiguities[index].candidates
}

// listCandidates returns at least one candidate, newest first.
func listCandidates(open []*Order, t units.Instant) (candidates []candidate) {
	hasStarted := false
	for _, order := range slices.Backward(removeReplaced(open, t, func(o *Order) bool { return !o.hasFailed(t) })) {
		hasStarted = hasStarted || order.Start.End <= t && !order.hasFailed(t)
		if t < order.End.End {
			candidates = append(candidates, candidate{order, true})
		}
		if t >= order.End.Start {
			candidates = append(candidates, candidate{order, false})
		}
	}
	if !hasStarted {
		candidates = append(candidates, candidate{})
	}
	return candidates
}

// selectCandidate returns the active order that is nearest to power. If power misses it, and the scope may have no
// active order, it has none.
func (s *Scope) selectCandidate(candidates []candidate, power units.Watts) candidate {
	getExcess := func(c candidate) units.Watts {
		if !c.isActive {
			return 0
		}
		return (c.order.Power - power).Abs() - s.getTolerance(c.order.Power)
	}
	return slices.MinFunc(candidates, func(x, y candidate) int { return cmp.Compare(getExcess(x), getExcess(y)) })
}

// newTarget returns the change from previous to c at t. A return to an older order is not known in advance.
func (c candidate) newTarget(previous candidate, t units.Instant) Target {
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
