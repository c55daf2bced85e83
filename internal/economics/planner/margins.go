package planner

import "math"

// Margins are fractions of the forecast load. journal/unseen-buildings.md has their effect.
const (
	// The limit margin raises the load from which demand limits are chosen. It is small, because a limit that is
	// too high costs as soon as the load reaches it. It falls during a month, as a higher later peak gets less likely.
	monthStartLimitMargin = 0.018
	monthEndLimitMargin   = -0.004
	// nextDayLimitMargin is negative, so that today sets no peak for one that tomorrow may not need.
	nextDayLimitMargin = -0.04
	// The high load is one that today is unlikely to exceed.
	highMargin      = 0.04
	highSpreadCount = 1.2
	// The charge margin raises the load for which charge is kept. It is large, because that costs only arbitrage.
	chargeMargin      = 0.125
	chargeSpreadCount = 2
	// marginHours is the time constant with which the limit margin and highMargin grow with the lead.
	marginHours = 2.4
	// holdingFraction, of the summed demand rates, is the value of keeping a kWh for an hour against an unforeseen
	// peak.
	holdingFraction = 1.9e-5
)

// addMargins derives peakLoadKW and highLoadKW from the forecast. The limit margin stops at highestKW, the highest
// load so far, because a battery that charges up to the margin would otherwise set a peak above every load.
func (p *Planner) addMargins(calendar Calendar, highestKW float64) {
	monthFraction := float64(calendar.Intervals[0].Start.Day()) / 31
	limitMargin := monthStartLimitMargin + monthFraction*(monthEndLimitMargin-monthStartLimitMargin)
	p.peakLoadKW, p.highLoadKW = p.peakLoadKW[:0], p.highLoadKW[:0]
	certainty, decay := 1.0, math.Exp(-calendar.Step.Hours()/marginHours)
	for index, loadKW := range p.forecast.loadKW {
		if calendar.Intervals[index].bin/binsPerDay > calendar.Intervals[0].bin/binsPerDay {
			limitMargin = nextDayLimitMargin
		}
		certainty *= decay
		uncertainKW := math.Abs(loadKW) * (1 - certainty)
		p.peakLoadKW = append(p.peakLoadKW, min(loadKW+limitMargin*uncertainKW, max(loadKW, highestKW)))
		p.highLoadKW = append(p.highLoadKW, loadKW+highMargin*uncertainKW+highSpreadCount*p.forecast.spreadKW[index])
	}
}

// valueHeldCharge makes the battery stay full unless arbitrage pays for the risk of an unforeseen peak in month.
func (p *problem) valueHeldCharge(month int) {
	for _, charge := range p.charges {
		if charge.key.month == month {
			p.holdingValuePerKWhHour += holdingFraction * charge.ratePerKW
		}
	}
	p.finalValuePerKWh += p.holdingValuePerKWhHour * p.slotHours * float64(len(p.slots))
}

// applyChargeMargin lowers setpoints so that the battery can hold its demand limits under a high load.
func (p *Plan) applyChargeMargin(source *problem, forecast *forecaster) {
	requiredKWh := p.battery.FloorKWh
	for index := len(p.Slots) - 1; index >= 0; index-- {
		slot := &p.Slots[index]
		if missingKWh := requiredKWh - slot.ChargeKWh; missingKWh > tolerance {
			drawKW := source.convertToDraw(source.convertToStored(-slot.PowerKW) + missingKWh)
			slot.setpointKW = min(slot.setpointKW, -min(drawKW, p.battery.PowerKW))
		}
		marginKW := chargeMargin*math.Abs(slot.LoadKW) + chargeSpreadCount*forecast.spreadKW[index]
		drawKW := min(max(slot.DemandLimitKW-slot.LoadKW-marginKW, -p.battery.PowerKW), p.battery.PowerKW)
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
