package verify

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/simulation/history"
	"zephra.example/zephra/internal/simulation/tracking"
)

// sellableFraction is the least part of the sites' power and free charge that the center must sell, after its margin.
const sellableFraction = 0.9

// convertPart converts a signal value, or an interval of a schedule, like an order with the outcome of r.
func (a *analysis) convertPart(r request, part history.Order, source tracking.Source) tracking.Order {
	r.Request = new(*r.Request)
	r.Order = &part
	order := a.convertOrder(r)
	order.Source = source
	return order
}

// appendSchedule appends the intervals of r to the orders of its scope, as a new source.
func (a *analysis) appendSchedule(orders []tracking.Order, r request) []tracking.Order {
	source, schedule := tracking.FirstScheduleSource, r.Schedule
	for _, order := range orders {
		source = max(source, order.Source+1)
	}
	withdrawal := a.findWithdrawal(schedule.ID)
	for index, power := range schedule.Powers {
		start := schedule.Start.Add(time.Duration(index) * schedule.Interval)
		order := a.convertPart(r, history.Order{Power: power, Start: start, Duration: schedule.Interval}, source)
		if withdrawal.start < order.End.Start {
			order.End, order.IsCancelled = interval{withdrawal.start, min(withdrawal.end, order.End.End)}.export(), true
		}
		if start < withdrawal.end {
			orders = append(orders, order)
		}
	}
	return orders
}

// findWithdrawal bounds the time at which a schedule was withdrawn.
func (a *analysis) findWithdrawal(scheduleID uint64) interval {
	for _, r := range a.requests {
		switch {
		case scheduleID == 0 || r.WithdrawnSchedule != scheduleID:
		case r.Outcome == history.Saved:
			return interval{r.ScheduledAt, r.repliedAt}
		case r.Outcome == history.Unknown:
			return interval{r.ScheduledAt, endOfTime}
		}
	}
	return interval{endOfTime, endOfTime}
}

// isSurelyDeliverable reports whether the sites in contact could have held the highest power of r in each direction
// until all of its energy in that direction was delivered. It does not model tariffs or other targets, and so is false
// beside any.
func (a *analysis) isSurelyDeliverable(r request) bool {
	mayCompete := func(other request) bool {
		isOpen := other.Schedule != nil || other.Commitment != nil || other.Raise != nil || other.Order != nil &&
			other.getExpiry().end > r.SentAt
		return isOpen && other.Outcome != history.Refused && other.SentAt < r.repliedAt
	}
	if a.run.HasPlans || a.lacksReserve(r.SentAt) || slices.ContainsFunc(a.requests, mayCompete) {
		return false
	}
	for _, sign := range []float64{1, -1} {
		var peakW, energyWh, availableW float64
		for _, power := range r.Schedule.Powers {
			peakW = max(peakW, sign*float64(power))
			energyWh += max(sign*float64(power), 0) * r.Schedule.Interval.Hours()
		}
		for _, s := range a.sites {
			isInContact := !s.possibleOutages.overlaps(r.getInterval().extendBack(recoveryTime))
			isWorking := s.leases.contains(r.getInterval()) && !s.battery.hasInjectedEvent(interval{0, r.repliedAt})
			isWorking = isWorking && !s.mayBeDrained(r.getInterval())
			freeWh := float64(s.Capacity) - s.getCharge(r.SentAt)
			if sign > 0 {
				freeWh = deliverableFraction * (s.getCharge(r.SentAt) - s.findState(r.SentAt).getTotalFloor())
			}
			if s.isInScope(r.Schedule.Region) && isInContact && isWorking && peakW > 0 {
				availableW += min(float64(s.RatedPower), freeWh*peakW/energyWh)
			}
		}
		if sellableFraction*availableW < peakW {
			return false
		}
	}
	return true
}
