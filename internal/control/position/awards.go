package position

import (
	"slices"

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
