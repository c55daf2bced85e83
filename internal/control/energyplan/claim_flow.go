package energyplan

import (
	"cmp"
	"math"
	"slices"
)

const (
	// maxNetworkSize bounds the product of batteries and slots in a network, and maxStepCount the edges that its
	// searches visit. Later slots and claims keep the flow that they have, which is feasible but may deliver less.
	maxNetworkSize = 600_000
	maxStepCount   = 30_000_000
	// maxExtensionFactor multiplies both for CoverPromises. It covers the longest timeline on 1,000 batteries.
	maxExtensionFactor = 10
	// These are the Plan.Work of dividing a pair of a battery and a slot, and of adding it to a network.
	initialWorkPerPair = 5
	networkWorkPerPair = 12
	// These are the same for the search for cycles. Each cycle moves two batteries, so it gains little in a large network.
	maxCycleNetworkSize = 20_000
	maxCycleStepCount   = 20_000_000
	noArc               = -1
)

// claimFlow is a plan as a network. Each battery is a path of storage arcs through time, with one arc in each slot to
// the node of its target, or else to the grid. Each target has an arc to the outer one that it carries,
// and one to the grid for its claims.
type claimFlow struct {
	network
	plan  *Plan
	slots []slotArcs
	// choice is Plan.choice if slots covers the whole plan. choiceArcs carry each battery's deviation to choiceNode.
	choice     *placementChoice
	choiceArcs []int32
	choiceNode int32
	// energies is the working memory of addBattery.
	energies []float64
}

type slotArcs struct {
	// powerArcs is indexed like Problem.Batteries, and holds noArc for a battery whose power is not a part of the flow.
	powerArcs []int32
	// targetNodes, claimArcs and spareArcs are indexed like Slot.Targets. A spare arc starts at a node of its own.
	targetNodes, claimArcs, spareArcs []int32
	// yieldArc carries the charge in Slot.YieldingScopes.
	yieldArc int32
}

// GetNetworkSlotLimit returns the number of slots of CoverLimit.
func GetNetworkSlotLimit(batteryCount int) int { return maxNetworkSize / max(batteryCount, 1) }

// countNetworkSlots returns zero unless a network may deliver more than the initial flow, or serve a preference.
func (p *Plan) countNetworkSlots() int {
	limit := min(len(p.Slots), GetNetworkSlotLimit(len(p.Batteries)))
	for index := min(len(p.Slots), maxExtensionFactor*limit) - 1; p.Coverage == CoverPromises && index >= limit; index-- {
		if p.Slots[index].HasPromise && p.lacksPower(index) {
			return index + 1
		}
	}
	hasSparePower := func(target Target) bool { return target.SparePower != 0 }
	for index, slot := range p.Slots[:limit] {
		if p.lacksPower(index) || slices.ContainsFunc(slot.Targets, hasSparePower) ||
			slices.Contains(slot.YieldingScopes, true) {
			return limit
		}
	}
	return 0
}

// lacksPower reports whether a target of the slot differs from its due power.
func (p *Plan) lacksPower(slotIndex int) bool {
	for index, outcome := range p.slots[slotIndex].targets {
		if math.Abs(p.computeDuePower(slotIndex, index, math.MaxInt)-outcome.power) > p.getTolerance(slotIndex, index) {
			return true
		}
	}
	return false
}

// buildFlow returns the network with the initial flow. The shares are those of that flow, but for Plan.choice.
func (p *Plan) buildFlow() *claimFlow {
	f := &claimFlow{plan: p, slots: make([]slotArcs, p.NetworkSlotCount)}
	if len(f.slots) == len(p.Slots) {
		f.choice = p.choice
	}
	pairCount := len(f.slots) * len(p.Batteries)
	p.Work += pairCount * networkWorkPerPair
	f.arcs = make([]arc, 0, 2*pairCount+4*len(f.slots))
	f.stepBudget = max(pairCount, maxNetworkSize) * (maxStepCount / maxNetworkSize)
	if len(p.Slots)*len(p.Batteries) <= maxCycleNetworkSize {
		f.cycleBudget, f.maxAbsorbed = maxCycleStepCount, p.boundCycleLoss()
	}
	for index := range f.slots {
		f.addTargets(index)
	}
	f.choiceNode = f.addNode()
	var steps []Step
	for index := range p.Batteries {
		steps = p.listSteps(index, steps)
		f.addBattery(index, steps)
	}
	f.indexEdges()
	return f
}

// boundCycleLoss returns about the most that cycles can absorb. Each passes through a purchase and a sale, and absorbs
// the difference of two round-trip losses.
func (p *Plan) boundCycleLoss() float64 {
	efficiencies := Range{1, 0}
	for index := range p.Batteries {
		efficiencies = efficiencies.extend(p.Batteries[index].Efficiency)
	}
	var purchased, sold float64
	for index, result := range p.slots {
		for _, outcome := range result.targets {
			energy := outcome.power * p.Slots[index].Hours
			purchased, sold = purchased+max(-energy, 0), sold+max(energy, 0)
		}
	}
	return 2 * (efficiencies.High - efficiencies.Low) * min(purchased, sold)
}

func (f *claimFlow) addTargets(slotIndex int) {
	slot, result, arcs := &f.plan.Slots[slotIndex], &f.plan.slots[slotIndex], &f.slots[slotIndex]
	arcs.yieldArc = noArc
	if slices.Contains(slot.YieldingScopes, true) {
		arcs.yieldArc = f.addArc(f.addNode(), gridNode, 0, 1, Range{math.Inf(-1), 0})
	}
	if len(slot.Targets) == 0 {
		return
	}
	arcs.powerArcs = slices.Repeat([]int32{noArc}, len(f.plan.Batteries))
	// carried holds the power that the batteries of each target deliver beyond it.
	carried := make([]float64, len(slot.Targets))
	for index, power := range result.powers {
		if target := slot.TargetByScope[f.plan.Batteries[index].Scope]; target != NoTarget {
			carried[target] += power
		}
	}
	for range slot.Targets {
		arcs.targetNodes = append(arcs.targetNodes, f.addNode())
	}
	for index := range slot.Targets {
		target, outcome, node := &slot.Targets[index], &result.targets[index], arcs.targetNodes[index]
		due := f.plan.computeDuePower(slotIndex, index, math.MaxInt)
		bounds := Range{outcome.base * slot.Hours, outcome.base * slot.Hours}.extend(due * slot.Hours)
		arcs.claimArcs = append(arcs.claimArcs, f.addArc(node, gridNode, outcome.power*slot.Hours, 1, bounds))
		arcs.spareArcs = append(arcs.spareArcs, noArc)
		if target.SparePower != 0 {
			arcs.spareArcs[index] = f.addArc(f.addNode(), gridNode, 0, 1, Range{})
		}
		carried[index] -= outcome.power
		if nearest := slot.findCarriedTarget(index); nearest != NoTarget && outcome.hasBatteries {
			carried[nearest] += carried[index]
			bounds = Range{}
			for outer := nearest; outer != NoTarget; outer = slot.findCarriedTarget(outer) {
				energy := result.targets[outer].maxCarriedPower * slot.Hours
				bounds = Range{bounds.Low + min(energy, 0), bounds.High + max(energy, 0)}
			}
			f.addArc(node, arcs.targetNodes[nearest], carried[index]*slot.Hours, 1, bounds)
		}
	}
}

// addBattery adds the path of a battery.
func (f *claimFlow) addBattery(batteryIndex int, steps []Step) {
	battery, node := &f.plan.Batteries[batteryIndex], f.addNode()
	f.energies = f.plan.listEnergies(batteryIndex, steps, f.energies)
	var choiceSource int32
	var laterArcs []int32 // These are the storage arcs from the slot of the choice on.
	for slotIndex := range f.slots {
		step, hours, energy := &steps[slotIndex], f.plan.Slots[slotIndex].Hours, f.energies[slotIndex+1]
		storage := Range{min(step.Floor+step.KeptEnergy, step.after.High), step.getCeiling(battery, step.after.Low)}
		nextNode := int32(gridNode)
		if next := slotIndex + 1; next < len(f.slots) {
			if f.plan.slots[next].lacksReserve &&
				steps[next].ShareChange < steps[next].ReserveHeadroom-minReserveEnergy {
				storage.High = step.after.High // The reserve would take any further charge.
			}
			nextNode = f.addNode()
		} else if next < len(steps) {
			storage = Range{energy, energy}
		}
		storageArc := f.addArc(node, nextNode, energy, 1, storage)
		// The storage arc comes first, so that a search takes a battery's spare energy before it moves another claim.
		drains := Range{battery.ComputeDrain(step.MinPower, hours), battery.ComputeDrain(step.MaxPower, hours)}
		if !step.HasTarget {
			f.addFreeArcs(slotIndex, batteryIndex, node, f.energies[slotIndex]-energy, drains)
		} else if !battery.IsPassive && !step.storesNothing(step.Before) {
			f.addPowerArcs(slotIndex, batteryIndex, node, battery.ComputeDrain(step.Power, hours), drains)
		}
		if f.choice != nil && slotIndex >= f.choice.slotIndex {
			choiceSource, laterArcs = cmp.Or(choiceSource, node), append(laterArcs, storageArc)
		}
		node = nextNode
	}
	if f.choice != nil {
		f.addChoiceArc(batteryIndex, choiceSource, laterArcs)
	}
}

// listEnergies returns a battery's energy at each boundary of steps, in the memory of energies. Without a target it
// stays as near to its present energy as its later powers permit.
func (p *Plan) listEnergies(batteryIndex int, steps []Step, energies []float64) []float64 {
	battery, last := &p.Batteries[batteryIndex], &steps[len(steps)-1]
	energies = slices.Grow(energies[:0], len(steps)+1)[:len(steps)+1]
	energies[len(steps)] = Clamp(battery.Energy, last.after.Low, last.after.High)
	for index := len(steps) - 1; index >= 0; index-- {
		step, hours, after := &steps[index], p.Slots[index].Hours, energies[index+1]
		if step.HasTarget {
			energies[index] = after + battery.computeStoredDrain(step.Power, hours, &step.Limits, step.Before)
			continue
		}
		lowest, highest := battery.ComputeDrain(step.MinPower, hours), battery.ComputeDrain(step.MaxPower, hours)
		energies[index] = Clamp(Clamp(battery.Energy, after+lowest, after+highest), step.Before.Low, step.Before.High)
	}
	return energies
}

// addChoiceArc lets a battery hold less of the reserve, or more. The storage arcs do not carry a further part, so they
// leave room for it: up to half of the capacity that the initial flow does not use.
func (f *claimFlow) addChoiceArc(batteryIndex int, node int32, storageArcs []int32) {
	bounds := f.choice.deviations[batteryIndex]
	for _, index := range storageArcs {
		bounds.High = min(bounds.High, (f.arcs[index].bounds.High-f.arcs[index].flow)/2)
	}
	for _, index := range storageArcs {
		f.arcs[index].bounds.High -= bounds.High
	}
	f.choiceArcs = append(
		f.choiceArcs,
		f.addArc(node, f.choiceNode, 0, f.plan.Batteries[batteryIndex].Efficiency, bounds),
	)
}

// readPlacement copies the deviations to the plan, whose slots from that of the choice on share one slice of changes.
func (f *claimFlow) readPlacement() {
	for batteryIndex, index := range f.choiceArcs {
		f.plan.slots[f.choice.slotIndex].changes[batteryIndex].placed += f.arcs[index].flow
	}
}

// addFreeArcs adds the arcs of a battery without a target.
func (f *claimFlow) addFreeArcs(slotIndex, batteryIndex int, node int32, drain float64, drains Range) {
	yieldArc := f.slots[slotIndex].yieldArc
	if !f.plan.Slots[slotIndex].isYielding(f.plan.Batteries[batteryIndex].Scope) || drains.Low >= 0 {
		f.addArc(node, gridNode, drain, 1, drains)
		return
	}
	f.addArc(node, gridNode, max(drain, 0), 1, Range{0, drains.High})
	f.addArc(node, f.arcs[yieldArc].nodes[0], min(drain, 0), 1, Range{drains.Low, 0})
	f.arcs[yieldArc].flow += min(drain, 0)
}

// addPowerArcs adds the arcs of a battery with a target. It moves in one direction only, and against its target only
// as far as the initial flow does, because dispatch moves no energy between sites.
func (f *claimFlow) addPowerArcs(slotIndex, batteryIndex int, node int32, drain float64, drains Range) {
	battery, slot, arcs := &f.plan.Batteries[batteryIndex], &f.plan.Slots[slotIndex], &f.slots[slotIndex]
	targetIndex := slot.TargetByScope[battery.Scope]
	direction := f.getDirection(slotIndex, targetIndex)
	bounds, gain := Range{max(drains.Low, 0), max(drains.High, 0)}, battery.Efficiency
	if drain < 0 || drain == 0 && direction < 0 {
		bounds, gain = Range{min(drains.Low, 0), 0}, 1/battery.Efficiency
	}
	if drain*direction < 0 || direction == 0 {
		forced := Clamp(drain, 0, max(drains.Low, 0))
		bounds = Range{forced, forced}
	}
	arcs.powerArcs[batteryIndex] = f.addArc(node, arcs.targetNodes[targetIndex], drain, gain, bounds)
	for ; targetIndex != NoTarget; targetIndex = slot.Targets[targetIndex].Parent {
		if spareArc := arcs.spareArcs[targetIndex]; spareArc != noArc {
			bounds = Range{0, max(drains.High-max(drain, 0), 0)}
			if slot.Targets[targetIndex].SparePower < 0 {
				bounds = Range{min(drains.Low-min(drain, 0), 0), 0}
			}
			f.addArc(node, f.arcs[spareArc].nodes[0], 0, 1, bounds)
			return
		}
	}
}

// getDirection returns a number with the sign in which a target and the power that it carries move its batteries.
func (f *claimFlow) getDirection(slotIndex, targetIndex int) float64 {
	slot, outcome := &f.plan.Slots[slotIndex], &f.plan.slots[slotIndex].targets[targetIndex]
	bounds := f.arcs[f.slots[slotIndex].claimArcs[targetIndex]].bounds
	direction := bounds.Low + bounds.High - 2*outcome.base*slot.Hours
	if outer := slot.findCarriedTarget(targetIndex); math.Abs(direction) <= minResidual && outer != NoTarget {
		return slot.Targets[outer].CarriedPower
	}
	return direction
}

// serveTarget moves a target toward its claims up to rank, and keeps later claims from taking that back.
func (f *claimFlow) serveTarget(slotIndex, targetIndex, rank int) {
	slot, outcome := &f.plan.Slots[slotIndex], &f.plan.slots[slotIndex].targets[targetIndex]
	index, claims := f.slots[slotIndex].claimArcs[targetIndex], slot.Targets[targetIndex].Claims
	claimArc := &f.arcs[index]
	if claims[0].Rank <= rank {
		due := f.plan.computeDuePower(slotIndex, targetIndex, rank) * slot.Hours
		isFinal := claims[len(claims)-1].Rank <= rank
		isDischarge := f.plan.computeDuePower(slotIndex, targetIndex, math.MaxInt) >= outcome.base
		if isFinal || isDischarge == (claimArc.flow < due) {
			f.moveFlow(index, due, f.plan.getTolerance(slotIndex, targetIndex)*slot.Hours/2)
		}
		switch {
		case isFinal:
			claimArc.bounds = Range{claimArc.flow, claimArc.flow}
		case isDischarge:
			claimArc.bounds.Low = min(claimArc.flow, due)
		default:
			claimArc.bounds.High = max(claimArc.flow, due)
		}
	}
	outcome.power = claimArc.flow / slot.Hours
	missingPower := f.plan.computeClaimedPower(slotIndex, targetIndex, math.MaxInt) - outcome.power
	if math.Abs(missingPower) > f.plan.getTolerance(slotIndex, targetIndex) {
		f.readPowers(slotIndex) // For explainShortfall.
	}
}

// servePreferences serves Slot.YieldingScopes and Target.SparePower, by time. Every claim keeps its power.
func (f *claimFlow) servePreferences() {
	fixFlow := func(index int32, target float64) {
		if index != noArc {
			f.moveFlow(index, target, minReserveEnergy)
			f.arcs[index].bounds = Range{f.arcs[index].flow, f.arcs[index].flow}
		}
	}
	for slotIndex, arcs := range f.slots {
		fixFlow(arcs.yieldArc, 0)
		for index, spareArc := range arcs.spareArcs {
			slot := &f.plan.Slots[slotIndex]
			fixFlow(spareArc, slot.Targets[index].SparePower*slot.Hours)
		}
	}
}

// readPowers copies the powers of the batteries in a slot to the plan.
func (f *claimFlow) readPowers(slotIndex int) {
	for batteryIndex, index := range f.slots[slotIndex].powerArcs {
		if index != noArc {
			energy := f.arcs[index].flow * f.arcs[index].gain
			if math.Abs(energy) <= minResidual { // A rounding error must not give the battery a part in the target.
				energy = 0
			}
			f.plan.slots[slotIndex].powers[batteryIndex] = energy / f.plan.Slots[slotIndex].Hours
		}
	}
}
