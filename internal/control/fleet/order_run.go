package fleet

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// PowerSampleInterval is the period at which a leader saves Command.RegionPower while an order is active.
	PowerSampleInterval = time.Second
	// maxPowerSampleGap is the longest time that one sample stands for. It covers a failover, but not an outage.
	maxPowerSampleGap = 5 * time.Second
)

// OrderRun is the integral of a scope's power over the time for which an order was active.
type OrderRun struct {
	// SampledUntil is the time of the newest sample.
	SampledUntil UnixMilli
	// Observed is the part of the run that WattSeconds covers.
	Observed    time.Duration
	WattSeconds int64
}

// GetEnergy returns the net energy over the observed time. Positive is discharge.
func (r OrderRun) GetEnergy() units.WattHours {
	return units.WattHours(r.WattSeconds / int64(time.Hour/time.Second))
}

// GetMeanPower returns the mean power over the observed time, which must not be zero.
func (r OrderRun) GetMeanPower() units.Watts {
	return units.ConvertKW(units.Watts(r.WattSeconds).KW() / r.Observed.Seconds())
}

// addSample counts power for the time from the previous sample, or else from start, to until.
func (r *OrderRun) addSample(start, until UnixMilli, power units.Watts) {
	r.addSampleWithin(maxPowerSampleGap, start, until, power)
}

// addSampleWithin is addSample for a sample that stands for at most maxGap.
func (r *OrderRun) addSampleWithin(maxGap time.Duration, start, until UnixMilli, power units.Watts) {
	elapsed := (until - max(r.SampledUntil, start)).GetOffset()
	if elapsed <= 0 {
		return
	}
	r.SampledUntil = until
	if elapsed <= maxGap {
		r.Observed += elapsed
		r.WattSeconds += int64(power) * elapsed.Milliseconds() / 1000
	}
}

// GetRunStart returns the time from which the order applies. An order cannot apply before it was saved.
func (o *Order) GetRunStart() UnixMilli { return max(o.Start, o.SavedAt) }

// GetRunEnd returns the time at which a closed order ended. The entry that closes it can be later than its end.
func (o *Order) GetRunEnd() UnixMilli { return o.limitToEnd(o.ClosedAt) }

func (o *Order) limitToEnd(at UnixMilli) UnixMilli {
	if o.ReplacedAt != 0 {
		at = min(at, o.ReplacedAt)
	}
	if o.Duration == 0 {
		return at
	}
	return min(at, o.GetEnd())
}

// GetReportedState returns State, except that an order whose successor closed it at or after its end is completed.
func (o *Order) GetReportedState() OrderState {
	if o.State == OrderReplaced && o.Duration != 0 && o.GetEnd() <= o.GetRunEnd() {
		return OrderCompleted
	}
	return o.State
}

// GroupPower is the power of the sites in a group that lie in no other group of the same list.
type GroupPower struct {
	Scope int
	Power units.Watts
}

// SetPowers sets RegionPower and GroupPower.
func (c *Command) SetPowers(powers position.Powers) {
	c.RegionPower, c.GroupPower = powers.SumRegions(), nil
	for index, scope := range powers.Groups {
		c.GroupPower = append(c.GroupPower, GroupPower{scope, powers.ByZone[powers.RegionCount+index]})
	}
}

// getPowers is the inverse of SetPowers.
func (c *Command) getPowers() position.Powers {
	powers := scopetree.ByRegion(slices.Clone(c.RegionPower))
	for _, group := range c.GroupPower {
		powers.ByZone[scopetree.GetRegion(group.Scope)] -= group.Power
		powers.Groups, powers.ByZone = append(powers.Groups, group.Scope), append(powers.ByZone, group.Power)
	}
	return powers
}

// getServedPower returns the part of the fleet's power that serves the active calls, which have the first claim on it.
func (l CallLog) getServedPower(fleetPower units.Watts) units.Watts {
	return min(max(fleetPower, 0), l.GetActivePower())
}

// getTradedPower returns the power of scope that does not serve a standby call, so that none is counted twice (P6).
func (l CallLog) getTradedPower(scope int, powers position.Powers) units.Watts {
	switch call, power := l.GetActive(), powers.Sum(scope); {
	case call != nil && call.SuspendsOrders:
		return 0
	case call != nil && scope == dispatch.FleetRegion:
		return power - l.getServedPower(power)
	case call != nil:
		return min(power, l.getTradedPower(dispatch.FleetRegion, powers))
	default:
		return power
	}
}

// RecordsSettledOrderPower reports whether a region's order leaves a fleet signal its power, as in settlement.
func (s *State) RecordsSettledOrderPower() bool { return s.hasVersion6() }

// RanksInnerSchedules reports whether an opposite outer claim explains what inner schedules lack before what orders do.
func (s *State) RanksInnerSchedules() bool { return s.hasVersion7() }

// recordOrderPower adds the command's power to the run of each active order. A sample is the power before its
// command changes any setpoint, so it stands for the time since the previous sample.
func (t *transaction) recordOrderPower() {
	if len(t.command.RegionPower) == 0 || len(t.Orders.Open) == 0 || !t.keepsHistory() {
		return
	}
	computeOwnPowers := position.ComputeOwnPowers
	if t.RanksInnerSchedules() {
		computeOwnPowers = position.ComputeSettledPowers
	} else if t.RecordsSettledOrderPower() {
		computeOwnPowers = position.ComputeUnrankedPowers
	}
	claims, powers := t.ListActiveClaims(t.GetAdvancedTime()), t.command.getPowers()
	own := computeOwnPowers(claims, powers)
	for index := range t.Orders.Open {
		if order := &t.Orders.Open[index]; order.State == OrderActive {
			power := t.Calls.getTradedPower(order.Scope, powers)
			if order.Scope != dispatch.FleetRegion && own.Has(order.Scope) && t.RecordsRegionalOrderPower() {
				power = own.Sum(order.Scope)
			}
			power -= position.SumAwardPower(claims, order.Scope)
			if t.ExcludesSignalsFromOrderRuns() {
				power -= position.ComputeSignalPower(claims, order.Scope, power)
			}
			until := order.limitToEnd(t.command.Time)
			if interruption := t.Orders.FindInterruption(order); interruption.At != 0 && t.SavesOrderEnds() {
				until = min(until, interruption.At)
			}
			order.Run.addSample(order.GetRunStart(), until, power)
		}
	}
}

// Interruption names the scheduled order that will replace another before its end. The zero value names none.
type Interruption struct {
	Order OrderID
	At    UnixMilli
}

// FindInterruption returns the first scheduled order that will replace the open order before its end.
func (b *OrderBook) FindInterruption(order *Order) Interruption {
	isLater := false
	for index := range b.Open {
		other := &b.Open[index]
		if isLater && other.Scope == order.Scope {
			if order.Duration != 0 && other.Start >= order.GetEnd() {
				break
			}
			return Interruption{Order: other.ID, At: other.Start}
		}
		isLater = isLater || other.ID == order.ID
	}
	return Interruption{}
}
