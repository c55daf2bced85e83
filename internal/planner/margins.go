package planner

import "math"

// Margins are multiples of the forecast's mean absolute error. journal/load-forecast.md has their effect.
const (
	// limitMargin is added to the load from which demand limits are chosen. It is small, because a limit
	// that is too high costs as soon as the load reaches it.
	limitMargin = 0.5
	// chargeMargin is added to the load for which charge is kept. It is large, because that costs only arbitrage.
	chargeMargin = 6
)

// applyChargeMargin lowers setpoints so that the battery can hold its demand limits under a high load.
func (p *Plan) applyChargeMargin(source *problem, errorKW []float64) {
	requiredKWh := p.battery.FloorKWh
	for index := len(p.Slots) - 1; index >= 0; index-- {
		slot := &p.Slots[index]
		if missingKWh := requiredKWh - slot.ChargeKWh; missingKWh > tolerance {
			drawKW := source.convertToDraw(source.convertToStored(-slot.PowerKW) + missingKWh)
			slot.setpointKW = min(slot.setpointKW, -min(drawKW, p.battery.PowerKW))
		}
		drawKW := min(max(slot.DemandLimitKW-slot.LoadKW-chargeMargin*errorKW[index], -p.battery.PowerKW), p.battery.PowerKW)
		requiredKWh = min(max(requiredKWh-source.convertToStored(drawKW), p.battery.FloorKWh), p.battery.CapacityKWh)
	}
}

// postponeCharge keeps the first slot's charging under the month's peaks so far, if later slots can make
// it up. A planned limit above those peaks may prove unnecessary.
func (p *Plan) postponeCharge(source *problem) {
	slot, peakKW := &p.Slots[0], math.Inf(1)
	for _, charge := range source.slots[0].charges {
		if charge != noCharge {
			peakKW = min(peakKW, source.charges[charge].peakKW)
		}
	}
	if peakKW < slot.DemandLimitKW-1e-3 {
		slot.setpointKW = max(slot.setpointKW, min(0, slot.LoadKW-peakKW, slot.PowerKW+slot.offer.SpareKWh/p.slotHours))
	}
}
