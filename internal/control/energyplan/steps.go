package energyplan

import (
	"math"
	"slices"

	"zephra.example/zephra/internal/platform/parallel"
)

// PreparationFraction is the part of its power with which a battery prepares for a target. The rest makes up for a lost
// contact or an unexpected load.
const PreparationFraction = 0.8

// Step is one battery's part of a plan in one slot.
type Step struct {
	// Limits has the floors of the battery's share at the end of the slot, which differs by ShareChange from the granted.
	Limits
	ShareChange float64
	// Power is zero without a target.
	HasTarget bool
	// IsYielding is set in one of Slot.YieldingScopes.
	IsYielding bool
	Power      float64
	// Before is the range of energy that the battery can have at the start of the slot.
	Before Range
	// With any energy in Required at the end of the slot, the battery can deliver its power in all later slots, whatever
	// the others have within theirs. Required.Low is -Inf if no claim needs its energy.
	Required Range

	after  Range
	placed float64
}

// discharges reports whether the battery discharges for its target, and not only for an import limit.
func (s *Step) discharges() bool { return s.Power > max(s.MinPower, 0) }

// listSteps returns a battery's steps without Required, in the memory of steps.
func (p *Plan) listSteps(batteryIndex int, steps []Step) []Step {
	battery := &p.Batteries[batteryIndex]
	reach := Range{battery.Energy, battery.Energy}
	steps = slices.Grow(steps[:0], len(p.Slots))[:len(p.Slots)]
	for index := range steps {
		step, slot, change := &steps[index], &p.Slots[index], p.getChange(index, batteryIndex)
		*step = Step{
			Limits: change.applyTo(p.GetLimits(index, batteryIndex), battery, slot), ShareChange: change.getNet(),
			HasTarget: slot.TargetByScope[battery.Scope] != NoTarget, Before: reach, placed: change.placed,
		}
		if step.HasTarget {
			step.Power = p.slots[index].powers[batteryIndex]
		}
		reach = p.advanceReach(index, batteryIndex, reach, &step.Limits)
		step.after = reach
	}
	return steps
}

// TraceBattery returns a battery's part of a complete plan, in the memory of steps.
//
// With isPrepared, Step.Required is narrower as far as the battery can reach that. The battery then needs only
// PreparationFraction of its power to get ready, and has charged for a raised floor before that forces it under a target.
// Without it, a yielding step also requires what the battery would have to charge against the order later.
func (p *Plan) TraceBattery(batteryIndex int, isPrepared bool, steps []Step) []Step {
	steps = p.listSteps(batteryIndex, steps)
	var bindsReserve []bool
	if p.bindings != nil {
		bindsReserve = parallel.Memoize(p.bindings, p.findReserveBindings)
	}
	p.setRequired(batteryIndex, isPrepared, bindsReserve, steps)
	return steps
}

// setRequired sets Step.Required, backward in time. bindsReserve is nil, or the result of findReserveBindings.
func (p *Plan) setRequired(batteryIndex int, isPrepared bool, bindsReserve []bool, steps []Step) {
	battery := &p.Batteries[batteryIndex]
	required := Range{math.Inf(-1), battery.Capacity}
	// rested is required.Low if the battery did not charge in the slots in which that costs an order its power.
	prepared, rested, precedesFirm := required, required.Low, false
	for index := len(steps) - 1; index >= 0; index-- {
		step, slot := &steps[index], &p.Slots[index]
		floor, isFirm := math.Inf(-1), step.HasTarget && p.isFirm(slot, slot.TargetByScope[battery.Scope])
		switch {
		case step.placed > 0 && bindsReserve != nil && bindsReserve[index], step.discharges() && !slot.HasOnlyCalls:
			floor = step.Floor
		case step.discharges():
			floor = step.Floor - min(step.placed, battery.Share+step.ShareChange)
		case isPrepared && isFirm && step.ForcedFloor > step.ShareChange:
			floor = step.ForcedFloor
		case isPrepared && battery.RechargesSlowly && !isFirm && precedesFirm:
			floor = step.ForcedFloor // The next slot offsets only what is missing after a recharge at full power.
		}
		if due := step.placed * p.slots[index].dueReserveFraction; due > 0 {
			floor = max(floor, step.Floor-step.placed+due)
		}
		if step.Held != nil && step.Held.Energy > 0 {
			floor = max(floor, step.Floor+step.Held.Energy)
		}
		required.High = min(required.High, step.getCeiling(battery, step.after.Low))
		required.Low = max(required.Low, min(floor, step.after.High))
		required.High = max(required.High, step.Floor)
		prepared.Low = Clamp(min(prepared.Low, step.after.High), required.Low, max(required.Low, required.High))
		prepared.High = Clamp(max(prepared.High, step.after.Low), prepared.Low, required.High)
		rested = max(rested, required.Low)
		if step.Required, step.IsYielding = required, slot.isYielding(battery.Scope); isPrepared {
			step.Required = prepared
		} else if step.IsYielding {
			step.Required.Low = rested
		}
		// The floor itself makes the battery charge up to forcedFloor, which costs no claim anything without a firm target.
		forcedFloor := step.ForcedFloor - step.placed
		if slot.ForcesReserve && !isFirm && forcedFloor < required.Low && required.Low <= step.ForcedFloor {
			// So does an overdue refill, but only from the start of the slot. The rest must be charged before.
			low := required.Low + battery.ComputeDrain(step.MinPower, slot.Hours)
			required = battery.limitRange(Range{low, battery.ExtendRange(step, required, slot.Hours, 1).High})
			prepared, rested = required, low
			continue
		}
		if !isFirm && !battery.RechargesSlowly && required.Low <= min(forcedFloor, step.after.High) {
			required.Low, prepared.Low = math.Inf(-1), math.Inf(-1)
			if rested <= forcedFloor {
				rested = math.Inf(-1)
			}
		}
		if !step.IsYielding {
			rested = battery.ExtendRange(step, Range{rested, battery.Capacity}, slot.Hours, 1).Low
		}
		required = battery.limitRange(battery.ExtendRange(step, required, slot.Hours, 1))
		prepared = battery.limitRange(battery.ExtendRange(step, prepared, slot.Hours, PreparationFraction))
		precedesFirm = isFirm
	}
}

// isFirm reports whether a target or one that contains it offsets a forced recharge.
func (p *Plan) isFirm(slot *Slot, targetIndex int) bool {
	for targetIndex != NoTarget && slot.Targets[targetIndex].IsOptional {
		targetIndex = slot.Targets[targetIndex].Parent
	}
	return targetIndex != NoTarget
}

// ExtendRange returns the range of energy from which the battery reaches required in the given time of a step. Without
// a target it may use powerFraction of its power for that.
func (b *Battery) ExtendRange(step *Step, required Range, hours, powerFraction float64) Range {
	lowestPower, highestPower := step.Power, step.Power
	if !step.HasTarget {
		lowestPower = max(step.MinPower, step.MinPower*powerFraction)
		if required.High < b.Capacity {
			highestPower = min(step.MaxPower, step.MaxPower*powerFraction)
		}
	}
	return Range{required.Low + b.ComputeDrain(lowestPower, hours), required.High + b.ComputeDrain(highestPower, hours)}
}

func (b *Battery) limitRange(energies Range) Range {
	low := min(energies.Low, b.Capacity)
	return Range{low, Clamp(energies.High, max(low, 0), b.Capacity)}
}

// findReserveBindings marks the slots at whose end each battery must hold its part of the unplaced reserve. That
// reserve would otherwise take the charge that some battery holds for a claim then, or gains in the next slot.
func (p *Plan) findReserveBindings() []bool {
	if len(p.slots) == 0 || p.slots[len(p.slots)-1].changes == nil {
		return nil
	}
	bindsReserve := make([]bool, len(p.Slots))
	var steps []Step
	for batteryIndex := range p.Batteries {
		steps = p.listSteps(batteryIndex, steps)
		p.setRequired(batteryIndex, true, nil, steps)
		for index := range steps {
			step := &steps[index]
			holdsCharge := step.Required.Low > step.Floor+minReserveEnergy
			bindsReserve[index] = bindsReserve[index] || holdsCharge ||
				step.discharges() && !p.Slots[index].HasOnlyCalls
			if index > 0 && holdsCharge && !step.HasTarget {
				bindsReserve[index-1] = true
			}
		}
	}
	return bindsReserve
}
