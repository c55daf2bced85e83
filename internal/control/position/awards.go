package position

import (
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
	// IsExhausted is set if the signal has spent the award's energy in its direction. It then gets only unsold energy.
	IsExhausted bool
	// LimitsCarried and MaxCarried are those of the dispatch.Target of its scope.
	LimitsCarried bool
	MaxCarried    lease.PowerRange
	// FixedCarried is a part of the schedules of FixedCarriedScope that the award's sites deliver under any value.
	FixedCarried      units.Watts
	FixedCarriedScope int
	// IsWithheld marks the claim without power that stands for a Withholding of the award.
	IsWithheld bool
	// Restoration is the part of the base that returns the energy which the signal has moved.
	Restoration units.Watts
	// Hours is the time for which Up and Down must last.
	Hours float64
	// Discharged and Charged are what the signal and Restoration have moved so far, at the grid.
	Discharged, Charged units.WattHours
}

// BelongsToAward reports whether the claim is the capacity or the power of the award with the given ID.
func (c *Claim) BelongsToAward(id uint64) bool {
	return (c.Kind == KindAward || c.Kind == KindCapacity) && c.ID == id
}

// SumAwards returns the summed Capacity of the awards of scope among active, which lists the claims of one time. It has
// only powers, and leaves out the signal of a displaced award.
func SumAwards(active []Claim, scope int) (sum Capacity) {
	for index := range active {
		if claim := &active[index]; claim.Kind == KindAward && claim.Scope == scope {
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

// CurtailFirm is Curtail for the orders that take sold energy, and then the schedules. The bands stop every other trade
// before those lack any energy.
func CurtailFirm(active []Claim, scope int, power units.Watts) {
	isFirm := func(claim *Claim) bool { return claim.IsFirm() && addsToTarget(active, claim, scope) }
	curtailSelected(active, power, isFirm, KindOrder, KindSchedule)
}

// CurtailOnTop is Curtail for the signal and the schedules of scope itself, which the scopes inside it may carry.
func CurtailOnTop(active []Claim, scope int, power units.Watts) {
	curtailOwn(active, scope, power, KindSignal, KindSchedule)
}

// CurtailSignal is CurtailOnTop for the signal alone.
func CurtailSignal(active []Claim, scope int, power units.Watts) {
	curtailOwn(active, scope, power, KindSignal)
}

func curtailOwn(active []Claim, scope int, power units.Watts, kinds ...Kind) {
	isOwn := func(claim *Claim) bool { return claim.Scope == scope && FindDisplacer(active, claim) == nil }
	curtailSelected(active, power, isOwn, kinds...)
}

func curtailKinds(active []Claim, scope int, power units.Watts, kinds ...Kind) {
	curtailSelected(active, power, func(claim *Claim) bool { return addsToTarget(active, claim, scope) }, kinds...)
}

func curtailSelected(active []Claim, power units.Watts, isSelected func(*Claim) bool, kinds ...Kind) {
	if power == 0 {
		return
	}
	sign, amounts := units.LimitAmount(power, 1)+units.LimitAmount(power, -1), make([]units.Watts, len(active))
	remaining := power.Abs()
	for _, kind := range kinds {
		for index := range active {
			claim := &active[index]
			amounts[index] = 0
			if claim.Kind == kind && isSelected(claim) {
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
	return findClaim(listServed(SelectWithin(active, claim.Scope)), KindOrder, claim.Scope).Power
}

// addsToTarget reports whether a change of the power of claim changes the target of scope. An order includes the targets
// of the scopes inside its own (D4).
func addsToTarget(active []Claim, claim *Claim, scope int) bool {
	if !scopetree.Contains(scope, claim.Scope) || FindDisplacer(active, claim) != nil {
		return false
	}
	for outer := claim.Scope; outer != scope; {
		if outer = scopetree.GetParent(outer); findClaim(active, KindOrder, outer) != nil {
			return false
		}
	}
	return true
}

// SelectWithin returns the claims of active that decide the powers of the targets within scope: its own, and the calls
// that may displace them. A round needs those for each award in each interval. Callers must not change the result.
func SelectWithin(active []Claim, scope int) (selected []Claim) {
	if scope == scopetree.Fleet {
		return active
	}
	for index := range active {
		if claim := &active[index]; claim.Kind == KindCall || scopetree.Contains(scope, claim.Scope) {
			selected = append(selected, *claim)
		}
	}
	return selected
}

// HasScope reports whether a claim of active has the given scope.
func HasScope(active []Claim, scope int) bool {
	for index := range active {
		if active[index].Scope == scope {
			return true
		}
	}
	return false
}
