package fleet

import (
	"slices"
	"time"
)

// OpenEndedOrderHorizon is the time for which an order without a duration claims energy.
const OpenEndedOrderHorizon = time.Hour

// Claims is an immutable copy of everything that will set a target, as of one time. It leaves out regulation
// signals, whose future values are unknown.
type Claims struct {
	sources *State
	Time    UnixMilli
}

// CopyClaims returns the claims from now on.
func (s *State) CopyClaims(now UnixMilli) Claims {
	sources := s.cloneTargetSources()
	sources.Signals = nil
	sources.advanceTargets(&Command{Time: now})
	for index := range sources.Orders.Open {
		if order := &sources.Orders.Open[index]; order.Duration == 0 {
			order.Duration = max(now-order.Start, 0).GetOffset() + OpenEndedOrderHorizon
		}
	}
	return Claims{sources: sources, Time: now}
}

// HasSoldEnergy reports whether a schedule, or an order that was placed before its start, is open.
func (s *State) HasSoldEnergy() bool {
	isPlacedAhead := func(order Order) bool { return order.Start > order.SavedAt }
	return len(s.Schedules.Open) > 0 || slices.ContainsFunc(s.Orders.Open, isPlacedAhead)
}

// GetSchedules returns the book of the open schedules. The caller must not modify it.
func (c Claims) GetSchedules() *ScheduleBook { return &c.sources.Schedules }

// ListOrders returns the open orders. The caller must not modify them.
func (c Claims) ListOrders() []Order { return c.sources.Orders.Open }

// CountRegions returns the number of the fleet's regions.
func (c Claims) CountRegions() int { return len(c.sources.Regions) }

// AddSchedule returns the claims after request, or the refusal that it would get whatever the fleet can deliver.
func (c Claims) AddSchedule(request ScheduleRequest) (Claims, *Refusal) {
	c.sources = c.sources.cloneTargetSources()
	projection := transaction{State: c.sources, command: &Command{Time: c.Time}}
	_, refusal := projection.setSchedule(&Request{Change: Change{SetSchedule: &request}, Admission: &Admission{}},
		&Result{})
	return c, refusal
}

// ReplaceOrders returns the claims with other open orders, which ascend by start.
func (c Claims) ReplaceOrders(orders []Order) Claims {
	c.sources = c.sources.cloneTargetSources()
	c.sources.Orders.Open = orders
	return c
}

// ListIntervals returns the targets from Time on. The last interval has none.
func (c Claims) ListIntervals() []TargetInterval {
	return slices.Collect(c.sources.cloneTargetSources().iterateTargets(c.Time))
}
