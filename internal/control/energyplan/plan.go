package energyplan

import (
	"math"
	"slices"

	"zephra.example/zephra/internal/platform/parallel"
)

const (
	// shortfallTolerance is the fraction of a target that counts as rounding error.
	shortfallTolerance = 1e-4
	// heldFractionStepCount resolves the time of a shortfall to a second in a quarter hour.
	heldFractionStepCount = 10
)

// Plan is the division of a Problem's claims. It is immutable, and safe for concurrent use if Problem.GetLimits is.
type Plan struct {
	*Problem
	// Shortfalls ascend by slot.
	Shortfalls []Shortfall
	// MissingReserve is the most that the displaced reserve lacks when it is due, after losses.
	MissingReserve float64
	// NetworkSlotCount is the number of slots that the network covered. It is zero if the initial flow was final.
	NetworkSlotCount int
	// Work is about proportional to the time that Solve took. Its unit is the visit of one edge.
	Work int

	slots []slotResult
	// choice is nil, or the last change of the shares.
	choice *placementChoice
	// bindings memoizes findReserveBindings, which takes almost as long as Solve, because most plans are never traced.
	// It is nil unless the flow is complete.
	bindings *parallel.Memos
}

// Shortfall is a target that its batteries cannot hold throughout a slot.
type Shortfall struct {
	Slot, Target int
	// MissingPower is the target less the constant power that the batteries can hold.
	MissingPower float64
	// UnreachablePower is the part of MissingPower that no energy could provide, because it lies beyond their limits.
	UnreachablePower float64
	// HeldFraction is the part of the slot for which they could hold the whole target.
	HeldFraction float64
}

type slotResult struct {
	// powers is indexed like Problem.Batteries, and targets like Slot.Targets. Both are nil without a target.
	powers  []float64
	targets []targetResult
	// changes holds the shares at the end of the slot. It is nil if all are as granted.
	changes []shareChange
	// lacksReserve is set if the unplaced reserve has taken all charge at the start of the slot, and needs more.
	lacksReserve bool
	// dueReserveFraction is the part of the placed reserve that Slot.IsDisplacementDue needs.
	dueReserveFraction float64
	// deficits is nil, or indexed like Problem.Batteries.
	deficits []Deficit
}

type targetResult struct {
	// power is what the target gets, without the power of its children. base is what its own batteries are forced to.
	power, base               float64
	hasBatteries, hasChildren bool
	peak                      rechargePeak
	// maxCarriedPower is Target.CarriedPower with the recharge of Target.CarriesRecharge.
	maxCarriedPower float64
}

// rechargePeak is the power that a target lacks from startFraction of its slot on, while its batteries must recharge.
type rechargePeak struct{ missingPower, startFraction float64 }

// Solve returns the plan for problem. Unless shouldStop is nil, it ends at the first shortfall that satisfies it. That
// is then the last of Plan.Shortfalls. A plan with shouldStop or CoverNone cannot be traced.
func Solve(problem *Problem, shouldStop func(Shortfall) bool) *Plan {
	p := &Plan{Problem: problem}
	// settleTarget records the shortfall of a target whose power is final, and reports whether to go on.
	settleTarget := func(slotIndex, targetIndex int) bool {
		found, exists := p.findShortfall(slotIndex, targetIndex)
		if exists {
			p.Shortfalls = append(p.Shortfalls, found)
		}
		return !exists || shouldStop == nil || !shouldStop(found)
	}
	if problem.Coverage == CoverNone {
		p.divideClaims(settleTarget)
		return p
	}
	p.divideClaims(func(int, int) bool { return true })
	if p.improveFlow(settleTarget) && shouldStop == nil {
		p.bindings = new(parallel.Memos)
	}
	return p
}

// improveFlow turns the initial flow into a maximum flow, until settleTarget returns false for a target whose power is
// final. It reports whether the flow is complete.
func (p *Plan) improveFlow(settleTarget func(slotIndex, targetIndex int) bool) (isComplete bool) {
	var flow *claimFlow
	if p.NetworkSlotCount = p.countNetworkSlots(); p.NetworkSlotCount > 0 {
		flow = p.buildFlow()
		budget := flow.stepBudget + flow.cycleBudget
		defer func() { p.Work += budget - flow.stepBudget - flow.cycleBudget }()
	}
	ranks := p.listRanks()
	for _, rank := range ranks {
		for slotIndex := range p.Slots {
			for targetIndex := range p.Slots[slotIndex].Targets {
				if flow != nil && slotIndex < len(flow.slots) {
					flow.serveTarget(slotIndex, targetIndex, rank)
				}
				if rank == ranks[len(ranks)-1] && !settleTarget(slotIndex, targetIndex) {
					return false
				}
			}
		}
	}
	if flow != nil {
		flow.servePreferences()
		for slotIndex := range flow.slots {
			flow.readPowers(slotIndex)
		}
		flow.readPlacement()
	}
	return true
}

func (p *Plan) listRanks() (ranks []int) {
	for slotIndex := range p.Slots {
		for _, target := range p.Slots[slotIndex].Targets {
			for _, claim := range target.Claims {
				if !slices.Contains(ranks, claim.Rank) {
					ranks = append(ranks, claim.Rank)
				}
			}
		}
	}
	slices.Sort(ranks)
	return ranks
}

// GetTolerance returns the shortfall of a target of the given power that counts as rounding error.
func GetTolerance(power float64) float64 { return 1 + shortfallTolerance*math.Abs(power) }

// computeClaimedPower returns the power of a target's claims up to maxRank, with what it takes over from its children.
// Opposite claims cancel, so that power never lies beyond the sum of all claims.
func (p *Plan) computeClaimedPower(slotIndex, targetIndex, maxRank int) (power float64) {
	targets := p.Slots[slotIndex].Targets
	target := &targets[targetIndex]
	for _, claim := range target.Claims {
		if claim.Rank <= maxRank {
			power += claim.Power
		}
	}
	power = limitAmount(power, target.GetPower())
	coversChildren := target.CoversChildren && target.Claims[len(target.Claims)-1].Rank <= maxRank
	for index := p.findFirstChild(slotIndex, targetIndex); index < targetIndex; index++ {
		if child := &targets[index]; child.Parent == targetIndex {
			missing := child.GetPower() - p.slots[slotIndex].targets[index].power
			if coversChildren {
				power += missing
			} else if target.OffsetsChildren {
				power += missing - limitAmount(missing, child.GetPower())
			}
		}
	}
	return power
}

// findFirstChild returns the index from which the children of a target can lie. That is targetIndex if it has none.
func (p *Plan) findFirstChild(slotIndex, targetIndex int) int {
	if p.slots[slotIndex].targets[targetIndex].hasChildren {
		return 0
	}
	return targetIndex
}

// computeDuePower is computeClaimedPower as far as the target's batteries move for it.
func (p *Plan) computeDuePower(slotIndex, targetIndex, maxRank int) float64 {
	target, base := &p.Slots[slotIndex].Targets[targetIndex], p.slots[slotIndex].targets[targetIndex].base
	power := p.computeClaimedPower(slotIndex, targetIndex, maxRank)
	if target.IsOptional && (power-base)*target.GetPower() <= 0 {
		return base
	}
	return power
}

// getTolerance is GetTolerance for the sum of a target and its children.
func (p *Plan) getTolerance(slotIndex, targetIndex int) float64 {
	var power float64
	for index := p.findFirstChild(slotIndex, targetIndex); index <= targetIndex; index++ {
		if target := &p.Slots[slotIndex].Targets[index]; index == targetIndex || target.Parent == targetIndex {
			power += math.Abs(target.GetPower())
		}
	}
	return GetTolerance(power)
}

func (p *Plan) findShortfall(slotIndex, targetIndex int) (_ Shortfall, exists bool) {
	outcome, tolerance := &p.slots[slotIndex].targets[targetIndex], p.getTolerance(slotIndex, targetIndex)
	found := Shortfall{Slot: slotIndex, Target: targetIndex, HeldFraction: 1}
	found.MissingPower = p.computeClaimedPower(slotIndex, targetIndex, math.MaxInt) - outcome.power
	if math.Abs(found.MissingPower) > tolerance {
		p.explainShortfall(&found)
	}
	if outcome.peak.missingPower > tolerance && found.MissingPower > -tolerance {
		found.MissingPower += outcome.peak.missingPower
		found.HeldFraction = min(found.HeldFraction, outcome.peak.startFraction)
	}
	return found, math.Abs(found.MissingPower) > tolerance
}

// explainShortfall sets UnreachablePower, and HeldFraction if each battery spends its part's energy at up to its limit.
func (p *Plan) explainShortfall(found *Shortfall) {
	slot, sign := &p.Slots[found.Slot], math.Copysign(1, found.MissingPower)
	var portions []portion
	needed, unusedPower := math.Abs(found.MissingPower), 0.0
	for index := range p.Batteries {
		target := slot.TargetByScope[p.Batteries[index].Scope]
		for target != NoTarget && target != found.Target && slot.Targets[found.Target].CarriedPower != 0 {
			target = slot.Targets[target].Parent
		}
		if target != found.Target {
			continue
		}
		limits, power := p.GetLimits(found.Slot, index), sign*p.slots[found.Slot].powers[index]
		limit := max(sign*limits.MinPower, sign*limits.MaxPower)
		if power > 0 {
			portions, needed = append(portions, portion{stock: power, limit: limit}), needed+power
		}
		if power >= 0 {
			unusedPower += limit - power
		}
	}
	found.UnreachablePower = sign * max(math.Abs(found.MissingPower)-unusedPower, 0)
	lower, upper := 0.0, 1.0
	for range heldFractionStepCount {
		fraction, sum := (lower+upper)/2, 0.0
		for _, part := range portions {
			sum += Clamp(part.stock, 0, part.limit*fraction)
		}
		if sum >= needed*fraction {
			lower = fraction
		} else {
			upper = fraction
		}
	}
	found.HeldFraction = lower
}

func (p *Plan) getChange(slotIndex, batteryIndex int) shareChange {
	if changes := p.slots[slotIndex].changes; changes != nil {
		return changes[batteryIndex]
	}
	return shareChange{}
}

// advanceReach returns the range of energy that a battery can have after a slot.
func (p *Plan) advanceReach(slotIndex, batteryIndex int, before Range, limits *Limits) Range {
	battery, slot := &p.Batteries[batteryIndex], &p.Slots[slotIndex]
	var after Range
	if slot.TargetByScope[battery.Scope] == NoTarget {
		after.Low = before.Low - battery.ComputeDrain(limits.MaxPower, slot.Hours)
		after.High = before.High - battery.ComputeDrain(limits.MinPower, slot.Hours)
		after.High = Clamp(after.High, min(before.High, limits.ForcedFloor), battery.Capacity)
	} else {
		drain := battery.computeStoredDrain(p.slots[slotIndex].powers[batteryIndex], slot.Hours, limits, before)
		after = Range{before.Low - drain, min(before.High-drain, battery.Capacity)}
	}
	after.Low = Clamp(after.Low, limits.Floor+limits.KeptEnergy, after.High)
	after.High = min(after.High, limits.getCeiling(battery, after.Low))
	return after
}
