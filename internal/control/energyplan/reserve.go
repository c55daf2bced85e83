package energyplan

import "slices"

// minReserveEnergy is the least energy that the pool moves.
const minReserveEnergy = 0.5

// shareChange is the difference between a battery's share at some time and its granted one.
type shareChange struct {
	// released is what calls have taken, and placed what the pool has added.
	released, placed float64
}

func (c shareChange) getNet() float64 { return c.placed - c.released }

// reservePool is the reserve that no share holds: a pending commitment, a deficit, the refills of calls and displaced
// shares. It has one rule. It outranks every claim on power (D1), so it takes all charge until it is complete, and that
// charge stays in its battery. If there is more than enough, it takes equal fractions, which the flow may change.
type reservePool struct {
	batteries []Battery
	// These are sums after losses. unplaced and called are those of Problem, at the present slot.
	unplaced, called, displaced, placed float64
	// changes is indexed like batteries, and nil until a share changes. A change replaces the slice.
	changes  []shareChange
	portions []portion
	// slotIndex is that of the present slot. choice is nil unless the newest change had more charge than it needed.
	slotIndex int
	choice    *placementChoice
}

// placementChoice is a part of the reserve that the batteries could also hold in other proportions. The allocator takes
// unsold charge first, so it follows the plan's choice.
type placementChoice struct {
	slotIndex int
	// deviations holds the stored energy by which each battery's part may differ from its equal fraction.
	deviations []Range
}

func (r *reservePool) getChange(index int) shareChange {
	if r.changes == nil {
		return shareChange{}
	}
	return r.changes[index]
}

func (r *reservePool) getMissing() float64 { return max(r.unplaced, 0) + r.displaced - r.placed }

// startSlot places what the present charge covers, and releases what the slot's calls need. It reports whether that
// charge is too little. limits holds those of Problem.GetLimits.
func (r *reservePool) startSlot(slot *Slot, limits []Limits, reaches []Range) (isShort bool) {
	r.displaced = slot.DisplacedReserve
	if excess := -r.getMissing(); excess >= minReserveEnergy {
		r.changes, r.choice = slices.Clone(r.changes), nil
		for index := range r.changes {
			r.changes[index].placed *= 1 - excess/r.placed
		}
		r.placed -= excess
	}
	if !slot.DefersReserve {
		r.placePresentCharge(limits, reaches)
		isShort = r.getMissing() >= minReserveEnergy
	}
	if slot.ForcesReserve {
		r.placeCharge(limits, func(index int) (energy, gain float64) {
			battery, before := &r.batteries[index], reaches[index].High
			energy = min(before-battery.ComputeDrain(limits[index].MinPower, slot.Hours), battery.Capacity)
			return energy, energy - before
		})
	}
	r.called += r.moveShares(slot.CalledReserve-r.called, func(index int) portion {
		battery := &r.batteries[index]
		share := (battery.Share + r.getChange(index).getNet()) * battery.Efficiency
		return portion{stock: share, weight: share, limit: min(share, limits[index].MaxPower*slot.Hours)}
	}, func(change *shareChange, energy float64) { change.released += energy })
	return isShort
}

// endSlot places what the batteries have gained in a slot.
func (r *reservePool) endSlot(limits []Limits, before, after []Range) {
	r.placeCharge(limits, func(index int) (energy, gain float64) {
		return after[index].High, after[index].High - before[index].High
	})
}

// endCalls takes back what the running calls have released.
func (r *reservePool) endCalls(limits []Limits, reaches []Range) {
	if r.called > 0 {
		r.unplaced, r.called = r.unplaced+r.called, 0
		r.placePresentCharge(limits, reaches)
	}
}

// placePresentCharge is placeCharge for the highest energies of reaches.
func (r *reservePool) placePresentCharge(limits []Limits, reaches []Range) {
	missing, before := r.getMissing(), *r
	r.placeCharge(limits, func(index int) (energy, gain float64) { return reaches[index].High, 0 })
	if missing < minReserveEnergy || r.getMissing() >= minReserveEnergy {
		return
	}
	r.choice = &placementChoice{slotIndex: r.slotIndex}
	for index := range r.batteries {
		part := r.changes[index].placed - before.getChange(index).placed
		highest := min(r.portions[index].limit, missing) / r.batteries[index].Efficiency
		r.choice.deviations = append(r.choice.deviations, Range{-part, max(highest-part, 0)})
	}
}

// placeCharge places the missing reserve in the energies that getEnergy returns. The batteries that have gained some of
// that evenly through a slot give what they have gained first.
func (r *reservePool) placeCharge(limits []Limits, getEnergy func(index int) (energy, gain float64)) {
	for _, leavesHolds := range [...]bool{true, false} { // The allocator takes held charge last.
		if leavesHolds && !slices.ContainsFunc(limits, func(own Limits) bool { return own.Held != nil }) {
			continue
		}
		r.placed += r.moveShares(r.getMissing(), func(index int) portion {
			battery, change, held := &r.batteries[index], r.getChange(index).getNet(), limits[index].Held
			energy, gain := getEnergy(index)
			if leavesHolds && held != nil {
				energy = min(energy, battery.Capacity-held.Capacity) - held.Energy
			}
			free := (energy - limits[index].ReserveFloor - change) * battery.Efficiency
			limit := min(free, (limits[index].ReserveHeadroom-change)*battery.Efficiency)
			if gain > 0 {
				return portion{stock: free, weight: gain * battery.Efficiency, limit: limit}
			}
			return portion{stock: limit, weight: limit, limit: limit}
		}, func(change *shareChange, energy float64) { change.placed += energy })
	}
}

// moveShares divides up to amount among the portions of the batteries, and returns the sum. Both are after losses.
// apply gets the stored energy of each battery.
func (r *reservePool) moveShares(
	amount float64, getPortion func(index int) portion, apply func(change *shareChange, energy float64),
) (sum float64) {
	if amount < minReserveEnergy {
		return 0
	}
	r.portions = r.portions[:0]
	for index := range r.batteries {
		r.portions = append(r.portions, getPortion(index))
	}
	level, changes := findLevel(r.portions, amount), make([]shareChange, len(r.batteries))
	copy(changes, r.changes)
	for index := range r.portions {
		part := r.portions[index].getAmount(level)
		apply(&changes[index], part/r.batteries[index].Efficiency)
		sum += part
	}
	r.changes, r.choice = changes, nil
	return sum
}

// applyTo returns limits with the floors of the changed share.
func (c shareChange) applyTo(limits Limits, battery *Battery, slot *Slot) Limits {
	limits.Floor = min(limits.Floor+c.getNet(), battery.Capacity)
	limits.ForcedFloor = min(limits.ForcedFloor+c.getNet(), battery.Capacity)
	limits.IsRamp = limits.IsRamp && !slot.ForcesReserve
	return limits
}
