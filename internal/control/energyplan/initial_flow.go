package energyplan

import (
	"math"
	"slices"
)

const (
	// minRechargeHours is the duration below which the peak of a forced recharge does not count.
	minRechargeHours = 1.0 / 3600
	// minBidEnergy exceeds the rounding error of a battery that has reached its floor, which must force no recharge.
	minBidEnergy = 1e-4
	// maxImprovementCount bounds the networks of improveEarlierSlots, whose work would grow with the square of the calls.
	maxImprovementCount = 8
)

// bid is what one battery can contribute to a target in one slot.
type bid struct {
	battery int
	// power is the battery's power so far. It starts at the possible power that is nearest to zero.
	power float64
	// possible is the power that it can hold throughout the slot, and rated what its limits alone allow. exhausting is
	// the power that would fill or empty it in the slot.
	possible, rated, exhausting Range
}

// divider computes the initial flow. It simulates the slots in order, and divides each target among the batteries that
// last longest. That spreads the claims evenly, and is a maximum flow already for most schedules in one direction.
type divider struct {
	*Plan
	pool reservePool
	// reaches holds the range of energy that each battery can have. It widens while the battery has no target.
	// previous holds them for the start of the slot, once they have advanced.
	reaches, previous []Range
	// given holds the slot's limits from Problem.GetLimits, and limits those with the changed shares.
	given, limits []Limits
	// bids is indexed like the slot's targets.
	bids     [][]bid
	portions []portion
	// improvementCount is the number of networks that improveEarlierSlots has solved.
	improvementCount int
}

// divideClaims sets p.slots to the initial flow, until shouldContinue returns false for a divided target.
func (p *Plan) divideClaims(shouldContinue func(slotIndex, targetIndex int) bool) {
	count := len(p.Batteries)
	d := divider{
		Plan: p, reaches: make([]Range, count), previous: make([]Range, count),
		given: make([]Limits, count), limits: make([]Limits, count),
		pool: reservePool{batteries: p.Batteries, unplaced: p.UnplacedReserve, called: p.CalledReserve},
	}
	for index, battery := range p.Batteries {
		d.reaches[index] = Range{battery.Energy, battery.Energy}
	}
	p.slots = make([]slotResult, len(p.Slots))
	precedesDischarge := make([]bool, len(p.Slots))
	for index := len(p.Slots) - 1; index > 0; index-- {
		precedesDischarge[index-1] = slices.ContainsFunc(p.Slots[index].Targets, func(target Target) bool {
			return target.GetPower() > 0 || precedesDischarge[index]
		})
	}
	for index := range p.Slots {
		d.divideSlot(index, precedesDischarge[index])
		p.Work += count * initialWorkPerPair
		for targetIndex := range p.Slots[index].Targets {
			if !shouldContinue(index, targetIndex) {
				return
			}
		}
	}
	p.choice = d.pool.choice
}

func (d *divider) divideSlot(slotIndex int, precedesDischarge bool) {
	slot, result := &d.Slots[slotIndex], &d.slots[slotIndex]
	for index := range d.Batteries {
		d.given[index] = d.GetLimits(slotIndex, index)
	}
	d.pool.slotIndex = slotIndex
	result.lacksReserve = d.pool.startSlot(slot, d.given, d.reaches)
	d.bids = append(d.bids, make([][]bid, max(len(slot.Targets)-len(d.bids), 0))...)
	for index := range d.bids {
		d.bids[index] = d.bids[index][:0]
	}
	if len(slot.Targets) > 0 {
		result.powers, result.targets = make([]float64, len(d.Batteries)), make([]targetResult, len(slot.Targets))
	}
	for index := range slot.Targets {
		if parent := slot.Targets[index].Parent; parent != NoTarget {
			result.targets[parent].hasChildren = true
		}
	}
	for index := range d.Batteries {
		battery := &d.Batteries[index]
		d.limits[index] = d.pool.getChange(index).applyTo(d.given[index], battery, slot)
		if target := slot.TargetByScope[battery.Scope]; target != NoTarget {
			d.bids[target] = append(d.bids[target], d.computeBid(index, slot.Hours))
		}
	}
	for index := range slot.Targets {
		d.divideTarget(slotIndex, index, precedesDischarge)
	}
	d.previous, d.reaches = d.reaches, d.previous
	for index, before := range d.previous {
		d.reaches[index] = d.advanceReach(slotIndex, index, before, &d.limits[index])
	}
	if !slot.DefersReserve {
		d.pool.endSlot(d.given, d.previous, d.reaches)
	}
	for index := range d.Batteries {
		d.recordDeficit(slotIndex, index)
	}
	if slot.EndsCalls {
		d.improveEarlierSlots(slotIndex)
		d.pool.endCalls(d.given, d.reaches)
	}
	result.changes = d.pool.changes
	if due := d.pool.displaced + min(d.pool.unplaced, 0); slot.IsDisplacementDue && due >= minReserveEnergy {
		result.dueReserveFraction = min(due/max(d.pool.placed, minReserveEnergy), 1)
		d.MissingReserve = max(d.MissingReserve, due-d.pool.placed)
	}
}

// improveEarlierSlots replaces the initial flow up to the end of a slot with a maximum flow, if it has a shortfall.
// The refill that is placed next would otherwise keep the charge that the initial flow has failed to give to the calls.
func (d *divider) improveEarlierSlots(lastSlotIndex int) {
	problem := *d.Problem
	problem.Slots, problem.Coverage = d.Slots[:lastSlotIndex+1], CoverLimit
	d.slots[lastSlotIndex].changes = d.pool.changes
	earlier := &Plan{Problem: &problem, slots: d.slots[:lastSlotIndex+1], choice: d.pool.choice}
	isShort := earlier.lacksPower(lastSlotIndex)
	for index := lastSlotIndex - 1; index >= 0 && !isShort && !d.Slots[index].EndsCalls; index-- {
		isShort = d.Slots[index].HasPromise && earlier.lacksPower(index)
	}
	if d.Coverage == CoverNone || !isShort || d.improvementCount == maxImprovementCount ||
		earlier.countNetworkSlots() <= lastSlotIndex {
		return
	}
	d.improvementCount++
	earlier.improveFlow(func(int, int) bool { return true })
	d.pool.choice, d.Work = nil, d.Work+earlier.Work
	var steps []Step
	for index := range d.Batteries {
		steps = earlier.listSteps(index, steps)
		d.reaches[index] = steps[lastSlotIndex].after
	}
}

func (d *divider) computeBid(index int, hours float64) bid {
	battery, limits, reach := &d.Batteries[index], &d.limits[index], d.reaches[index]
	emptying := battery.ComputePower(reach.High-Clamp(reach.High, limits.ForcedFloor, limits.Floor), hours)
	if math.Abs(emptying*hours) < minBidEnergy {
		emptying = 0
	}
	filling := battery.ComputePower(reach.Low-limits.getCeiling(battery, reach.Low), hours)
	minPower := Clamp(limits.MinPower, filling, Clamp(emptying, 0, math.MaxFloat64))
	if limits.KeptEnergy > 0 && emptying > 0 {
		emptying = battery.ComputePower(max(reach.High-limits.Floor-limits.KeptEnergy, 0), hours)
	}
	maxPower := Clamp(Clamp(emptying, minPower, limits.MaxPower), minPower, math.MaxFloat64)
	base := Clamp(0, minPower, maxPower)
	if battery.IsPassive {
		minPower, maxPower = base, base
	}
	return bid{
		index,
		base,
		Range{minPower, maxPower},
		Range{limits.MinPower, limits.MaxPower},
		Range{filling, emptying},
	}
}

// divideTarget sets the powers of a target's batteries, and passes their bids on if they may carry an outer power.
func (d *divider) divideTarget(slotIndex, targetIndex int, precedesDischarge bool) {
	slot, result := &d.Slots[slotIndex], &d.slots[slotIndex]
	target, outcome, bids := &slot.Targets[targetIndex], &result.targets[targetIndex], d.bids[targetIndex]
	// The bids of the children follow the target's own, and have their power for those children already.
	var own Range
	for index := range bids {
		offered := &bids[index]
		if slot.TargetByScope[d.Batteries[offered.battery].Scope] == targetIndex {
			own = Range{own.Low + offered.possible.Low, own.High + offered.possible.High}
			outcome.base += offered.power
		}
	}
	if outcome.maxCarriedPower = target.CarriedPower; target.CarriesRecharge {
		outcome.maxCarriedPower += max(-own.High, 0)
	}
	reachable := Range{own.Low + min(outcome.maxCarriedPower, 0), own.High + max(outcome.maxCarriedPower, 0)}
	amount := Clamp(
		d.computeDuePower(slotIndex, targetIndex, math.MaxInt),
		reachable.Low,
		reachable.High,
	) - outcome.base
	d.portions = d.portions[:0]
	for index := range bids {
		d.portions = append(d.portions, d.getPortion(&bids[index], amount, precedesDischarge))
	}
	level := findLevel(d.portions, math.Abs(amount))
	outcome.power, outcome.hasBatteries = outcome.base, len(bids) > 0
	for index := range bids {
		change := math.Copysign(d.portions[index].getAmount(level), amount)
		bids[index].power += change
		outcome.power += change
		result.powers[bids[index].battery] = bids[index].power
	}
	outcome.peak = d.findRechargePeak(bids, slot.Hours)
	if outer := slot.findCarriedTarget(targetIndex); outer != NoTarget {
		d.bids[outer] = append(d.bids[outer], bids...)
	}
}

// getPortion returns what a bid can add in the direction of sign. Weighing batteries by their rating draws on those that
// last longest. A charge before a discharge weighs them by capacity, so that those with a short duration are filled too.
func (d *divider) getPortion(offered *bid, sign float64, precedesDischarge bool) portion {
	if sign > 0 {
		return portion{
			stock:  offered.exhausting.High - offered.power,
			weight: max(offered.rated.High, offered.rated.High-offered.power),
			limit:  offered.possible.High - offered.power,
		}
	}
	weight := max(-offered.rated.Low, offered.power-offered.rated.Low)
	if precedesDischarge {
		weight = d.Batteries[offered.battery].Capacity + 1
	}
	return portion{
		stock:  offered.power - offered.exhausting.Low,
		weight: weight,
		limit:  offered.power - offered.possible.Low,
	}
}

// findRechargePeak returns what bids cannot offset of their forced recharges. Those run at full power (S2), which their
// mean over the slot hides.
func (d *divider) findRechargePeak(bids []bid, hours float64) rechargePeak {
	peak, isForced := rechargePeak{startFraction: 1}, false
	for index := range bids {
		offered := &bids[index]
		if offered.possible.High > 0 {
			peak.missingPower += offered.power - offered.rated.High
		}
		if offered.possible.High >= 0 {
			continue
		}
		fraction, limits := offered.possible.High/offered.rated.Low, &d.limits[offered.battery]
		if fraction*hours < minRechargeHours {
			continue
		}
		isForced, peak.missingPower = true, peak.missingPower+offered.power-offered.rated.Low
		if !limits.IsRamp {
			fraction = 1
		}
		peak.startFraction = min(peak.startFraction, 1-fraction)
	}
	if !isForced || peak.missingPower <= 0 {
		return rechargePeak{}
	}
	return peak
}
