package planner

// Duty is a site's part of the fleet's schedules and orders in one slot.
type Duty struct {
	// MinChargeKWh is the charge that later sales need at the end of the slot.
	MinChargeKWh float64
	// IsSold is true if a target sets the battery's power, which is then expected to be PowerKW.
	IsSold  bool
	PowerKW float64
}

// applyDuties makes the plan charge for sold energy when that is cheapest. A sold power is a lower bound, because the
// site still discharges more to hold its demand limit. A duty beyond the battery's reach is reduced.
func (p *problem) applyDuties() {
	reachableKWh := p.battery.ChargeKWh
	for index, duty := range p.battery.Duties {
		slot := &p.slots[index]
		if duty.IsSold {
			slot.limitDraw(max(-duty.PowerKW, p.convertToDraw(slot.floorKWh-reachableKWh)))
		}
		drawKW := min(max(slot.maxDrawKW, 0), slot.getHighestDraw())
		reachableKWh = min(reachableKWh+p.convertToStored(drawKW), p.battery.CapacityKWh)
		slot.floorKWh = max(slot.floorKWh, min(duty.MinChargeKWh, reachableKWh))
	}
}

// limitDraw removes the pieces above drawKW. It keeps the first, if necessary with no length.
func (s *slotCost) limitDraw(drawKW float64) {
	for s.pieceCount > 1 && s.pieces[s.pieceCount-2].endKW >= drawKW {
		s.pieceCount--
	}
	last := &s.pieces[s.pieceCount-1]
	last.endKW = min(last.endKW, max(drawKW, s.minDrawKW))
}

func (s *slotCost) getHighestDraw() float64 { return s.pieces[s.pieceCount-1].endKW }
