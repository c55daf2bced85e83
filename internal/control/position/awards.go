package position

import (
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Capacity is what a claim of KindAward or KindCapacity holds (C1). Up and Down are not negative.
type Capacity struct {
	Up, Down units.Watts
	// Signal is the part of Claim.Power that the award's signal asks for. The rest is its base.
	Signal units.Watts
	// HasSignal is set while a value is in force, even one of zero.
	HasSignal bool
	// Restoration is the part of the base that returns the energy which the signal has moved.
	Restoration units.Watts
	// Hours is the time for which Up and Down must last.
	Hours float64
	// Discharged and Charged are what the signal and Restoration have moved so far, at the grid.
	Discharged, Charged units.WattHours
}

// SumAwards returns the summed Capacity of the awards of scope among active, which lists the claims of one time. It has
// only powers, and leaves out the signal of a displaced award.
func SumAwards(active []Claim, scope int) (sum Capacity) {
	for index, claim := range active {
		if claim.Kind == KindAward && claim.Scope == scope {
			sum.Up, sum.Down = sum.Up+claim.Capacity.Up, sum.Down+claim.Capacity.Down
			if FindDisplacer(active, &active[index]) == nil {
				sum.Signal += claim.Capacity.Signal
			}
		}
	}
	return sum
}

// SumAwardPower returns the power that the awards of scope add to its target.
func SumAwardPower(active []Claim, scope int) (power units.Watts) {
	for index, claim := range active {
		if claim.Kind == KindAward && claim.Scope == scope && FindDisplacer(active, &active[index]) == nil {
			power += claim.Power
		}
	}
	return power
}

// Curtail reduces the served trades of active within scope by up to power in total, and only toward zero. Signals yield
// first, then orders, and then, with includesSales, schedules. Trades of one kind yield in proportion to their power.
// An order also yields what it asks of its sites in order to offset the targets inside its scope, and so may pass zero.
func Curtail(active []Claim, scope int, power units.Watts, includesSales bool) {
	kinds := []Kind{KindSignal, KindOrder}
	if includesSales {
		kinds = append(kinds, KindSchedule)
	}
	curtailKinds(active, scope, power, kinds...)
}

// CurtailOrders is Curtail for the orders alone.
func CurtailOrders(active []Claim, scope int, power units.Watts) {
	curtailKinds(active, scope, power, KindOrder)
}

func curtailKinds(active []Claim, scope int, power units.Watts, kinds ...Kind) {
	sign, amounts := units.LimitAmount(power, 1)+units.LimitAmount(power, -1), make([]units.Watts, len(active))
	remaining := power.Abs()
	for _, kind := range kinds {
		for index := range active {
			claim := &active[index]
			amounts[index] = 0
			if claim.Kind == kind && addsToTarget(active, claim, scope) {
				amounts[index] = max(sign*claim.Power, sign*computeAddedPower(active, claim), 0)
			}
		}
		remaining -= units.ReduceProportionally(amounts, remaining)
		for index, amount := range amounts {
			active[index].Power -= sign * amount
		}
	}
}

// computeAddedPower returns the power of a served claim. That of an order is less the targets inside its scope (D4).
func computeAddedPower(active []Claim, claim *Claim) units.Watts {
	if claim.Kind != KindOrder {
		return claim.Power
	}
	return findClaim(listServed(active), KindOrder, claim.Scope).Power
}

// addsToTarget reports whether a change of the power of claim changes the target of scope. An order includes the targets
// of the scopes inside its own (D4).
func addsToTarget(active []Claim, claim *Claim, scope int) bool {
	includesClaim := func(order Claim) bool {
		return order.Kind == KindOrder && order.Scope != claim.Scope && scopetree.Contains(order.Scope, claim.Scope) &&
			scopetree.Contains(scope, order.Scope)
	}
	return scopetree.Contains(scope, claim.Scope) && FindDisplacer(active, claim) == nil &&
		!slices.ContainsFunc(active, includesClaim)
}

// AwardDeviation holds what decides the error for which the awards of a scope answer (C1).
type AwardDeviation struct {
	// own is the excess of the scope, and outer that of the outermost target around it.
	own, outer targetExcess
	// outerOnTop is the power that the scope may carry for the targets around it.
	outerOnTop units.Watts
}

// targetExcess is the power of a scope less its target, without what its inner targets lack beyond their reach.
type targetExcess struct {
	power units.Watts
	// lacking bounds what they lack besides, because they may also carry that power for the scope.
	lacking lease.PowerRange
}

func (e *targetExcess) computePower(shift units.Watts) units.Watts {
	return e.power + shift - e.lacking.Clamp(e.power+shift)
}

// ScopePowers describes the sites of each scope that has a target.
type ScopePowers struct {
	GetPower func(scope int) units.Watts
	GetReach func(scope int) lease.PowerRange
}

// MeasureAwardDeviation returns the deviation of scope from its element of targets. As in settlement, the power that
// another scope lacks of its target is that scope's own error.
func MeasureAwardDeviation(targets []dispatch.Target, scope int, powers ScopePowers) (deviation AwardDeviation) {
	var outermost *dispatch.Target
	for index := range targets {
		if target := &targets[index]; target.Region != scope && scopetree.Contains(target.Region, scope) {
			outermost, deviation.outerOnTop = target, deviation.outerOnTop+target.OnTop
		}
	}
	measureExcess := func(target *dispatch.Target, onTop units.Watts) targetExcess {
		excess := targetExcess{power: powers.GetPower(target.Region) - target.Power}
		for _, child := range dispatch.ListChildren(targets, target.Region) {
			if !target.AddsToRegions || scopetree.Contains(child.Region, scope) {
				continue
			}
			unreachable := units.LimitAmount(powers.GetReach(child.Region).Clamp(child.Power)-child.Power, -child.Power)
			// Dispatch nets sold power against an opposite claim on top, and the child then delivers both.
			netted := units.LimitAmount(unreachable-units.LimitAmount(unreachable, -child.Optional), onTop)
			rest := units.LimitAmount(powers.GetPower(child.Region)-child.Power-unreachable, -child.Power-unreachable)
			excess.power, onTop = excess.power-(unreachable-netted), onTop-netted
			excess.lacking.Min, excess.lacking.Max = excess.lacking.Min+min(rest, 0), excess.lacking.Max+max(rest, 0)
		}
		return excess
	}
	own := dispatch.FindTarget(targets, scope)
	if deviation.own = measureExcess(own, own.OnTop+deviation.outerOnTop); outermost != nil {
		deviation.outer = measureExcess(outermost, outermost.OnTop)
	}
	return deviation
}

// ComputeError returns the error if the power of the scope is higher by shift, and that of the other sites around it by
// outerShift. It rises with both. Carried power is an error only as far as the targets around the scope do not need it.
func (d *AwardDeviation) ComputeError(shift, outerShift units.Watts) units.Watts {
	excess := d.own.computePower(shift)
	carried := units.LimitAmount(excess, d.outerOnTop)
	own := excess - carried
	return own + units.LimitAmount(d.outer.computePower(shift+outerShift-own), carried)
}
