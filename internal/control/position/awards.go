package position

import (
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/scopetree"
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
func Curtail(active []Claim, scope int, power units.Watts, includesSales bool) {
	kinds := []Kind{KindSignal, KindOrder}
	if includesSales {
		kinds = append(kinds, KindSchedule)
	}
	sign, amounts := units.LimitAmount(power, 1)+units.LimitAmount(power, -1), make([]units.Watts, len(active))
	remaining := power.Abs()
	for _, kind := range kinds {
		for index := range active {
			claim := &active[index]
			amounts[index] = 0
			if claim.Kind == kind && addsToTarget(active, claim, scope) {
				amounts[index] = max(sign*claim.Power, 0)
			}
		}
		remaining -= units.ReduceProportionally(amounts, remaining)
		for index, amount := range amounts {
			active[index].Power -= sign * amount
		}
	}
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

// ComputeAwardError returns the power of scope less its element of targets, as far as its awards answer for that (C1).
// As in settlement, an error of a scope inside it is that scope's own, and the power that it carries for a scope around
// it is no error. getPower returns the power of a scope that has a target.
func ComputeAwardError(targets []dispatch.Target, scope int, getPower func(scope int) units.Watts) units.Watts {
	own := dispatch.FindTarget(targets, scope)
	excess, onTop := getPower(scope)-own.Power, own.OnTop
	var outerExcess, outerOnTop units.Watts
	for _, target := range targets {
		if target.Region != scope && scopetree.Contains(target.Region, scope) {
			outerExcess, outerOnTop = getPower(target.Region)-target.Power, outerOnTop+target.OnTop
		}
	}
	for _, child := range dispatch.ListChildren(targets, scope) {
		if childExcess := getPower(child.Region) - child.Power; own.AddsToRegions {
			excess -= childExcess - units.LimitAmount(childExcess, onTop+outerOnTop)
		}
	}
	carried := units.LimitAmount(excess, outerOnTop)
	return excess - carried + units.LimitAmount(outerExcess, carried)
}
