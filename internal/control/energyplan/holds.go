package energyplan

// Hold is the part of a battery that no target may use in a slot, because another claim may need it at any time.
type Hold struct {
	// Power contains zero.
	Power Range
	// Energy lies above the floor, and Capacity is empty. The battery gets both in the time without a target.
	Energy, Capacity float64
	// MayBeSpent lets the slot's targets spend Energy.
	MayBeSpent bool
}

// Deficit is what a battery lacks of its Hold at the start or the end of a slot.
type Deficit struct{ Energy, Capacity float64 }

// Subtract returns the limits that hold leaves. They refer to hold.
func (l Limits) Subtract(hold *Hold) Limits {
	if *hold == (Hold{MayBeSpent: hold.MayBeSpent}) {
		return l
	}
	l.Held, l.MaxPower = hold, l.MaxPower-hold.Power.High
	l.MinPower = min(l.MinPower-hold.Power.Low, l.MaxPower)
	if !hold.MayBeSpent {
		l.KeptEnergy += hold.Energy
	}
	return l
}

// GetHeldPower returns the power that Subtract has removed.
func (l *Limits) GetHeldPower() Range {
	if l.Held == nil {
		return Range{}
	}
	return l.Held.Power
}

// getCeiling returns the energy up to which a battery may charge, if it has at least lowest.
func (l *Limits) getCeiling(battery *Battery, lowest float64) float64 {
	if l.Held == nil {
		return battery.Capacity
	}
	return Clamp(max(battery.Capacity-l.Held.Capacity, l.Floor), lowest, battery.Capacity)
}

// GetDeficit returns the deficit of a battery under the initial flow. The network never makes it larger.
func (p *Plan) GetDeficit(slotIndex, batteryIndex int) Deficit {
	if deficits := p.slots[slotIndex].deficits; deficits != nil {
		return deficits[batteryIndex]
	}
	return Deficit{}
}

// recordDeficit needs the reaches at both ends of the slot.
func (d *divider) recordDeficit(slotIndex, batteryIndex int) {
	limits, result := &d.limits[batteryIndex], &d.slots[slotIndex]
	if limits.Held == nil {
		return
	}
	battery, before, after := &d.Batteries[batteryIndex], d.previous[batteryIndex], d.reaches[batteryIndex]
	// The reserve that the slot has placed is a part of the floor.
	floor := d.pool.getChange(batteryIndex).applyTo(d.given[batteryIndex], battery, &d.Slots[slotIndex]).Floor
	deficit := Deficit{
		Energy:   max(limits.Held.Energy-min(before.High-limits.Floor, after.High-floor), 0),
		Capacity: max(limits.Held.Capacity-battery.Capacity+max(before.Low, after.Low), 0),
	}
	if deficit.Energy+deficit.Capacity < minReserveEnergy {
		return
	}
	if result.deficits == nil {
		result.deficits = make([]Deficit, len(d.Batteries))
	}
	result.deficits[batteryIndex] = deficit
}
