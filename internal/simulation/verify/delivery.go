package verify

import (
	"math"
	"slices"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

// An order's first crossing is within orderTolerance of its power, or ratedTolerance of its scope's rated power.
const (
	orderTolerance = 0.02
	ratedTolerance = 0.002
)

func isDelivered(scope *tracking.Scope, actual, target units.Watts) bool {
	tolerance := max(orderTolerance*math.Abs(float64(target)), ratedTolerance*float64(scope.RatedPower))
	return float64((actual - target).Abs()) <= tolerance
}

// findDelivery returns the first instant in window at which the power matches a value from low to high, or endOfTime.
func findDelivery(scope *tracking.Scope, window interval, low, high units.Watts) units.Instant {
	for part, power := range scope.IteratePower(interval{window.start, window.end + 1}.export()) {
		if isDelivered(scope, power, min(max(power, low), high)) {
			return part.Start
		}
	}
	return endOfTime
}

// measureDeliveries returns the time to the first crossing of each feasible order of scope. orders are saved or
// unknown, by ScheduledAt. It visits them newest first, because a replaced order runs on until its successor is
// complete. An infeasible order is complete when the batteries deliver as much of it as they can.
func (a *analysis) measureDeliveries(fleet *tracking.Fleet, scope *tracking.Scope, orders []request) samples {
	var replyTimes []units.Instant
	for _, r := range orders {
		if r.Order.Region == scope.Region {
			replyTimes = append(replyTimes, r.repliedAt)
		}
	}
	fleet.PrepareFeasiblePower(scope, replyTimes)
	var deliveries samples
	replacedAt, completedAt := a.run.SettledAt, endOfTime
	for _, r := range slices.Backward(orders) {
		if r.Order.Region != scope.Region || r.Order.Start != 0 || a.mayHaveCall(r.getInterval()) {
			continue
		}
		target, active := r.Order.Power, interval{r.SentAt, min(replacedAt, r.getExpiry(r.Order).end)}
		if active.end < replacedAt {
			completedAt = endOfTime
		}
		if r.Outcome == history.Saved {
			replacedAt = min(replacedAt, r.repliedAt)
		}
		deliveredAt := findDelivery(scope, active, target, target)
		feasible := fleet.ComputeFeasiblePower(scope, r.repliedAt, target)
		if deliveredAt == endOfTime && !isDelivered(scope, feasible, target) {
			a.report.InfeasibleOrderCount++
			completedAt = min(completedAt, findDelivery(scope, active, min(feasible, target), max(feasible, target)))
			continue
		}
		completedAt = min(completedAt, deliveredAt)
		if completedAt == endOfTime {
			a.report.UndeliveredOrderCount++
			completedAt = max(active.end, r.repliedAt)
		}
		deliveries = append(deliveries, interval{r.ScheduledAt, completedAt})
	}
	return deliveries
}
