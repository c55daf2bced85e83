package tracking

import (
	"cmp"
	"slices"
	"sort"

	"zephra.example/zephra/internal/protocol/units"
)

// Source names a sequence of orders that replace each other. A scope's target is its active order, or else the sum of
// its schedules, plus its signal (D4).
type Source int

// Values of Source. Each further schedule of a scope takes the next value.
const (
	OrderSource Source = iota
	SignalSource
	FirstScheduleSource
)

// ResolveOrders sets Targets from the scope's orders. Where the sender cannot know which of several targets is in
// effect, the one nearest to Power is.
func (s *Scope) ResolveOrders(orders []Order) {
	for _, order := range orders {
		if end := min(order.Start.End, order.End.End); end > order.AnnouncedAt {
			s.preparations = append(s.preparations, Interval{order.AnnouncedAt, end})
		}
	}
	slices.SortStableFunc(orders, func(x, y Order) int { return cmp.Compare(x.Start.Start, y.Start.Start) })
	times, sources := []units.Instant{Never}, make([]source, FirstScheduleSource)
	for index, order := range orders {
		times = append(times, order.Start.Start, order.Start.End, order.End.Start, order.End.End, order.FailedAt)
		sources = append(sources, make([]source, max(int(order.Source)+1-len(sources), 0))...)
		sources[order.Source].future = append(sources[order.Source].future, &orders[index])
	}
	slices.Sort(times)
	times = slices.Compact(times)
	current := candidate{states: make([]orderState, len(sources))}
	for index, t := range times[:len(times)-1] {
		candidates := listCandidates(sources, t)
		window := Interval{t, times[index+1]}
		if len(candidates) > 1 {
			s.ambiguities = append(s.ambiguities, ambiguity{window, candidates})
		}
		for part, power := range s.IteratePower(window) {
			nearest := s.selectCandidate(candidates, power)
			if !slices.Equal(nearest.states, current.states) {
				s.Targets = append(s.Targets, nearest.newTarget(current, part.Start))
				current = nearest
			}
		}
	}
}

// candidate is a possible state of a scope.
type candidate struct {
	// states is indexed by Source. A schedule that an order hides has the zero value.
	states   []orderState
	isActive bool
	power    units.Watts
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

// listCandidates advances sources to t, and returns every combination of their states, newest first.
func listCandidates(sources []source, t units.Instant) []candidate {
	candidates := []candidate{{}}
	for index := range sources {
		var extended []candidate
		states := sources[index].advanceTo(t)
		for _, partial := range candidates {
			if Source(index) >= FirstScheduleSource && partial.states[OrderSource].isActive {
				extended = append(extended, partial.addState(orderState{}))
				continue
			}
			for _, state := range states {
				extended = append(extended, partial.addState(state))
			}
		}
		candidates = extended
	}
	return candidates
}

func (c candidate) addState(state orderState) candidate {
	c.states = append(slices.Clip(c.states), state)
	if state.isActive {
		c.isActive = true
		c.power += state.order.Power
	}
	return c
}

// selectCandidate returns the active candidate that is nearest to power. If power misses it, and the scope may have no
// target, it has none.
func (s *Scope) selectCandidate(candidates []candidate, power units.Watts) candidate {
	getExcess := func(c candidate) units.Watts {
		if !c.isActive {
			return 0
		}
		return (c.power - power).Abs() - s.getTolerance(c.power)
	}
	return slices.MinFunc(candidates, func(x, y candidate) int { return cmp.Compare(getExcess(x), getExcess(y)) })
}

// newTarget returns the change from previous to c, which differ, at t. The first source that changed announced it.
func (c candidate) newTarget(previous candidate, t units.Instant) Target {
	index := 0
	for c.states[index] == previous.states[index] {
		index++
	}
	target := c.states[index].newTarget(previous.states[index], t)
	if c.isActive {
		target.Kind, target.Power = Active, c.power
	}
	return target
}
