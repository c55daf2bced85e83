package verify

import (
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/history"
)

const (
	// An order is delivered within orderTolerance of its power, or ratedTolerance of its scope's rated power.
	orderTolerance = 0.02
	ratedTolerance = 0.002
	// commandHorizon is the time for which a site must be able to sustain a power to offer it (S2):
	// the command timeout of 4 s, and an allowance for losses.
	commandHorizon = 4500 * time.Millisecond
	// guardFraction, of capacity, is the band above its floor that a site cannot discharge (S2).
	guardFraction = 1.0 / 2000
	// deadbandFraction, of capacity, is the charge above that band within which a site raises no discharge.
	deadbandFraction = guardFraction / 8
)

// powerRange is a closed interval of power, in watts.
type powerRange struct{ low, high float64 }

func (p powerRange) clamp(power float64) float64 { return min(max(power, p.low), p.high) }

func (p powerRange) add(other powerRange) powerRange {
	return powerRange{p.low + other.low, p.high + other.high}
}

// scope is the fleet or one region.
type scope struct {
	// power is the summed power of the scope's batteries.
	power  []step
	ratedW float64
}

func (a *analysis) buildScope(region string) scope {
	c := scope{power: []step{{}}}
	for _, s := range a.sites {
		if !s.isInScope(region) {
			continue
		}
		c.ratedW += float64(s.RatedPower)
		var power units.Watts
		for index := range s.battery {
			if part := &s.battery[index]; part.power != power {
				c.power, power = append(c.power, step{part.start, float64(part.power - power)}), part.power
			}
		}
	}
	c.power = accumulateSteps(c.power)
	return c
}

func (c *scope) matches(actualW, targetW float64) bool {
	return math.Abs(actualW-targetW) <= max(orderTolerance*math.Abs(targetW), ratedTolerance*c.ratedW)
}

// findDelivery returns the first instant in window at which the power matches a value of targets, or endOfTime.
func (c *scope) findDelivery(window interval, targets powerRange) units.Instant {
	index := max(0, sort.Search(len(c.power), func(index int) bool { return c.power[index].time > window.start })-1)
	for ; index < len(c.power) && c.power[index].time <= window.end; index++ {
		if actualW := c.power[index].value; c.matches(actualW, targets.clamp(actualW)) {
			return max(c.power[index].time, window.start)
		}
	}
	return endOfTime
}

// measureDeliveries returns a sample for each feasible order. orders are saved or unknown, by ScheduledAt.
func (a *analysis) measureDeliveries(orders []request) (deliveries samples) {
	byScope := map[string][]request{}
	for _, r := range orders {
		byScope[r.Order.Region] = append(byScope[r.Order.Region], r)
	}
	for _, region := range slices.Sorted(maps.Keys(byScope)) {
		deliveries = append(deliveries, a.measureScope(region, byScope)...)
	}
	return deliveries
}

// measureScope visits the orders newest first, because a replaced order runs on until its successor is
// complete. An infeasible order is complete when the batteries deliver as much of it as they can.
func (a *analysis) measureScope(region string, byScope map[string][]request) (deliveries samples) {
	c := a.buildScope(region)
	replacedAt, completedAt := a.run.SettledAt, endOfTime
	for _, r := range slices.Backward(byScope[region]) {
		targetW, active := float64(r.Order.Power), interval{r.SentAt, min(replacedAt, r.getExpiry())}
		if active.end < replacedAt {
			completedAt = endOfTime
		}
		if r.Outcome == history.Saved {
			replacedAt = min(replacedAt, r.repliedAt)
		}
		getFeasible := func(t units.Instant) float64 { return a.computeFeasibleRange(region, t, byScope).clamp(targetW) }
		deliveredAt := c.findDelivery(active, powerRange{targetW, targetW})
		feasibleW := getFeasible(min(r.repliedAt, deliveredAt))
		if !c.matches(feasibleW, targetW) {
			a.report.InfeasibleOrderCount++
			completedAt = min(completedAt, c.findDelivery(active, powerRange{min(feasibleW, targetW), max(feasibleW, targetW)}))
			continue
		}
		final := interval{active.end.Add(-recoveryTime), active.end}
		isOverdue := deliveredAt == endOfTime && r.Outcome == history.Saved && final.start > r.repliedAt && a.isStable(final)
		if isOverdue {
			unknownW := a.sumUnobservablePower(region, final.start)
			isOverdue = c.findDelivery(final, powerRange{targetW - unknownW, targetW + unknownW}) == endOfTime
		}
		if a.countCheck(Delivery, isOverdue && findActiveOrder(byScope[region], final.start) == r.Order && c.matches(getFeasible(final.start), targetW)) {
			a.addViolation(Delivery, active.end, "%s was saved and feasible, but not delivered within %s", r, active.end.Sub(r.repliedAt))
		}
		if completedAt = min(completedAt, deliveredAt); completedAt == endOfTime {
			a.report.UndeliveredOrderCount++
			completedAt = max(active.end, r.repliedAt)
		}
		deliveries = append(deliveries, interval{r.ScheduledAt, completedAt})
	}
	return deliveries
}

// sumUnobservablePower bounds the error at t of any prediction of the silent sites' power. A site is predictable
// unless, since its last status, it restarted or applied an envelope, the center may have lost that status, or
// its controller stopped under meter limits. The prediction is then that status's power or zero.
func (a *analysis) sumUnobservablePower(region string, t units.Instant) (totalW float64) {
	for _, s := range a.sites {
		outage, isSilent := s.possibleOutages.findOverlap(interval{t, t})
		if !isSilent || !s.isInScope(region) {
			continue
		}
		silence := interval{outage.start, t}
		hasChanged := slices.ContainsFunc(s.states[s.findStateIndex(outage.start)+1:s.findStateIndex(t)+1], func(next state) bool { return next.mode != modeFallback })
		if hasChanged || a.quorumLosses.overlaps(silence) || s.findState(t).HasMeterLimits && s.stops.overlaps(silence) {
			reported, actual := s.battery.findSegment(outage.start).power, s.battery.findSegment(t).power
			totalW += float64(max(actual.Abs(), (actual - reported).Abs()))
		}
	}
	return totalW
}

// getExpiry returns the latest end of an order's duration.
func (r request) getExpiry() units.Instant {
	if r.Order.Duration == 0 {
		return endOfTime
	}
	return r.repliedAt.Add(r.Order.Duration)
}

// findActiveOrder returns the newest of one scope's orders at t, or nil if there is none or it has ended.
func findActiveOrder(orders []request, t units.Instant) *history.Order {
	count := sort.Search(len(orders), func(index int) bool { return orders[index].ScheduledAt > t })
	if count == 0 || orders[count-1].getExpiry() < t {
		return nil
	}
	return orders[count-1].Order
}

// computeFeasibleRange returns the power that a scope can deliver at t. In the fleet's range, a region
// with an order of its own is fixed at that order.
func (a *analysis) computeFeasibleRange(region string, t units.Instant, byScope map[string][]request) (total powerRange) {
	ranges := make([]powerRange, len(a.regions))
	for _, s := range a.sites {
		if s.isInScope(region) {
			ranges[s.region] = ranges[s.region].add(s.computeFeasibleRange(t))
		}
	}
	for index, regional := range ranges {
		if order := findActiveOrder(byScope[a.regions[index]], t); region == "" && order != nil {
			power := regional.clamp(float64(order.Power))
			regional = powerRange{power, power}
		}
		total = total.add(regional)
	}
	return total
}

func (s *site) computeFeasibleRange(t units.Instant) powerRange {
	part := s.battery.findSegment(t)
	power, rated, capacity := float64(part.power), float64(s.RatedPower), float64(s.Capacity)
	if part.isFailed || s.isDisturbed(interval{t, t}, nil) {
		return powerRange{power, power}
	}
	charge := part.getCharge(t)
	low := -min(rated, (capacity-charge)/commandHorizon.Hours())
	headroom := charge - s.findState(t).getTotalFloor() - guardFraction*capacity
	if headroom <= deadbandFraction*capacity {
		headroom = min(headroom, 0)
	}
	high := headroom / commandHorizon.Hours()
	return powerRange{min(low, power), max(min(high, rated), power)}
}
