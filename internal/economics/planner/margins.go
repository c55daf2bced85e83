package planner

import (
	"math"
	"slices"
	"time"
)

// Margins are multiples of the forecast's mean absolute error. journal/load-forecast.md has their effect.
const (
	// limitMargin is added to the load from which demand limits are chosen. It is small, because a limit
	// that is too high costs as soon as the load reaches it.
	limitMargin = 0.4
	// chargeMargin is added to the load for which charge is kept. It is large, because that costs only arbitrage.
	chargeMargin = 6
)

// anticipatePeaks returns the month's usage, with each peak raised to what an average next working day
// needs. Shaving below that, as on a weekend that starts a month, would save nothing.
func (p *Planner) anticipatePeaks(calendar Calendar, history *History, battery Battery) monthUsage {
	now := calendar.Intervals[0].Start
	start := time.Date(now.Year(), now.Month(), now.Day()+[...]int{1, 1, 1, 1, 1, 3, 2}[now.Weekday()], 0, 0, 0, 0, now.Location())
	if last := p.workingDay.Intervals; len(last) == 0 || p.workingDay.Tariff != calendar.Tariff ||
		!last[0].Start.Equal(start) || last[0].Start.Location() != start.Location() {
		p.workingDay = NewCalendar(calendar.Tariff, start, time.Hour, 24, nil)
	}
	p.loadKW = p.loadKW[:0]
	for _, interval := range p.workingDay.Intervals {
		var meanKW float32
		for range 60 / binMinutes {
			meanKW += history.forecaster.getProfileLoad(&interval) * binMinutes / 60
			interval.minuteOfDay = (interval.minuteOfDay + binMinutes) % (24 * 60)
		}
		p.loadKW = append(p.loadKW, float64(meanKW))
	}
	usage := history.usage
	battery.ChargeKWh, usage.peaks = battery.CapacityKWh, slices.Clone(usage.peaks)
	p.buildProblem(p.workingDay, &usage, battery, p.loadKW, p.loadKW)
	p.searchLimits()
	for index, charge := range p.problem.charges {
		usage.peaks.raisePeak(charge.key, p.bestKW[index])
	}
	return usage
}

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
