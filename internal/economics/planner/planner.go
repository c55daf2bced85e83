// Package planner plans one site's battery against its tariff and the wholesale market, forecasts its
// load, and settles its metered energy. It performs no I/O and reads no clock. See docs/planning.md.
//
// Quantities are float64 kW, kWh and units of the tariff's currency. Positive power is discharge.
package planner

import (
	"math"
	"slices"

	"zephra.example/zephra/internal/protocol/lease"
)

const (
	// gapPerKW is the accepted distance from the optimal cost, for each kW of rated power.
	gapPerKW = 1e-5
	// maxCutCount bounds the search for demand limits. It then uses the best found.
	maxCutCount = 300
	// meanMonthHours scales a mean load to the monthly energy that selects a tier.
	meanMonthHours = 730
)

// Battery is a site's present state and ratings. CapacityKWh, PowerKW and Efficiency are positive.
type Battery struct {
	CapacityKWh, FloorKWh, ChargeKWh float64
	PowerKW                          float64
	// Efficiency applies to each direction, and is at most 1.
	Efficiency float64
	// WearPerKWh is the cost of each discharged AC kWh.
	WearPerKWh     float64
	Import, Export lease.MeterLimit
	// Duties is empty, or indexed like the calendar of PlanSite.
	Duties []Duty
}

// Planner holds the memory that planning reuses. The zero value is ready. It is not safe for concurrent use.
type Planner struct {
	problem  problem
	storage  storageSolver
	model    cutModel
	plan     Plan
	forecast forecaster
	// workingDay is the calendar that anticipatePeaks used last.
	workingDay Calendar

	peakLoadKW, highLoadKW, freeKW     []float64
	lowerKW, upperKW, bestKW, gradient []float64
	energyValues                       []float64
}

// PlanSite returns the cheapest plan over calendar for the load that history predicts. calendar is
// not empty. The Plan is valid until the next call.
func (p *Planner) PlanSite(calendar Calendar, history *History, battery Battery) *Plan {
	anticipated := p.anticipatePeaks(calendar, history, battery)
	p.forecast.predictLoad(&history.load, calendar)
	p.addMargins(calendar, float64(history.load.highestKW))
	if !history.load.hasWorkingDay() {
		p.highLoadKW = p.highLoadKW[:0] // No upper estimate of the load exists yet.
	}
	p.buildProblem(calendar, history, battery, p.forecast.loadKW, p.peakLoadKW)
	p.problem.applyDuties()
	p.applyAnticipatedPeaks(anticipated, calendar)
	p.problem.valueHeldCharge(calendar.Intervals[0].month)
	plan := p.solveProblem(p.forecast.loadKW)
	plan.applyChargeMargin(&p.problem, &p.forecast)
	plan.postponeCharge(&p.problem)
	return plan
}

// PlanKnownLoad is PlanSite with perfect foresight: loadKW holds the load of each slot.
func (p *Planner) PlanKnownLoad(calendar Calendar, history *History, battery Battery, loadKW []float64) *Plan {
	p.buildProblem(calendar, history, battery, loadKW, loadKW)
	return p.solveProblem(loadKW)
}

func (p *Planner) buildProblem(calendar Calendar, history *History, battery Battery, loadKW, peakLoadKW []float64) {
	hours, usage := calendar.Step.Hours(), &history.usage
	p.problem.reset(battery, hours)
	p.upperKW = p.upperKW[:0]
	monthKWh := usage.importKWh
	for _, power := range loadKW {
		monthKWh += max(power, 0) * hours
	}
	monthKWh *= meanMonthHours / (usage.hours + hours*float64(len(loadKW)))
	monthPeakKW := max(usage.peaks.getPeak(calendar.Intervals[0].getChargeKeys()[1]), slices.Max(loadKW))

	var buy, sell float64
	var charges [chargeKindCount]int
	for index := range calendar.Intervals {
		interval := &calendar.Intervals[index]
		if previous := &calendar.Intervals[max(index-1, 0)]; index == 0 || interval.periods != previous.periods ||
			interval.month != previous.month {
			if calendar.Tariff != nil {
				buy, sell = calendar.Tariff.GetEnergyRates(interval.Start, monthKWh, monthPeakKW)
			}
			for kind, key := range interval.getChargeKeys() {
				charges[kind] = p.findOrAddCharge(calendar, history, key)
			}
		}
		for _, charge := range charges {
			if charge != noCharge {
				p.upperKW[charge] = max(p.upperKW[charge], peakLoadKW[index])
			}
		}
		p.problem.addSlot(loadKW[index], peakLoadKW[index], getSettledRates(calendar, interval, buy, sell), charges)
	}
	// In a tie, end with a full battery only if the charge can serve a later peak.
	p.problem.finalValuePerKWh -= tolerance
	if len(p.problem.charges) > 0 {
		p.problem.finalValuePerKWh += p.problem.getHoldingOffset(len(loadKW))
	}
	p.priceCharges()
}

// priceCharges sets the rate and search range of each demand charge. upperKW holds its highest load on entry.
func (p *Planner) priceCharges() {
	battery := &p.problem.battery
	p.lowerKW = resize(p.lowerKW, len(p.upperKW))
	for index, highestLoadKW := range p.upperKW {
		charge := &p.problem.charges[index]
		p.lowerKW[index] = max(charge.peakKW, highestLoadKW-battery.PowerKW)
		p.upperKW[index] = max(charge.peakKW, highestLoadKW+battery.PowerKW)
		charge.ratePerKW = max(charge.tiers.GetMarginalRate(max(charge.peakKW, highestLoadKW)), 0)
	}
	for index := range p.problem.slots {
		slot := &p.problem.slots[index]
		for _, charge := range slot.charges {
			if charge != noCharge {
				slot.penaltyPerKW += 1.01 * p.problem.charges[charge].ratePerKW
			}
		}
	}
}

func (p *Planner) findOrAddCharge(calendar Calendar, history *History, key chargeKey) int {
	hasKey := func(charge demandCharge) bool { return charge.key == key }
	if index := slices.IndexFunc(p.problem.charges, hasKey); index >= 0 {
		return index
	}
	tiers := history.computeDemandTiers(calendar, key)
	if tiers == nil {
		return noCharge
	}
	charge := demandCharge{key: key, tiers: tiers, peakKW: history.usage.peaks.getPeak(key)}
	if tiers[0].Rate == 0 && !math.IsInf(tiers[0].Max, 1) {
		charge.peakKW = max(charge.peakKW, tiers[0].Max)
	}
	p.problem.charges = append(p.problem.charges, charge)
	p.upperKW = append(p.upperKW, 0)
	return len(p.problem.charges) - 1
}

func (p *Planner) solveProblem(loadKW []float64) *Plan {
	p.searchLimits()
	p.restoreSolution(p.bestKW)
	// The search leaves a limit too low if its rate is zero, or after maxCutCount cuts.
	for index := range p.problem.slots {
		slot := &p.problem.slots[index]
		for _, charge := range slot.charges {
			if charge != noCharge {
				p.bestKW[charge] = max(
					p.bestKW[charge],
					slot.peakLoadKW+p.problem.convertToDraw(p.storage.storedKWh[index]),
				)
			}
		}
	}
	p.plan.setSlots(&p.problem, loadKW, p.bestKW, p.storage.storedKWh)

	// The optimum lies where cuts meet, so its dual values are the weighted mean of theirs.
	p.energyValues = resize(p.energyValues, len(loadKW)+1)
	clear(p.energyValues)
	for _, active := range p.model.edges {
		if point := p.model.constraints[active.constraint].point; point != nil {
			p.restoreSolution(point)
			addScaled(p.energyValues, active.getWeight(), p.storage.energyValues)
		}
	}
	p.plan.setMarginalCosts(&p.problem, p.bestKW, p.energyValues)
	return &p.plan
}

// restoreSolution makes storage hold the solution for limitsKW, which the newest search evaluated.
func (p *Planner) restoreSolution(limitsKW []float64) {
	if !slices.Equal(limitsKW, p.storage.limitsKW) {
		p.storage.solve(&p.problem, limitsKW, p.gradient)
	}
}

// searchLimits sets bestKW to the demand limits of least cost, by Kelley's cutting-plane method.
func (p *Planner) searchLimits() {
	p.bestKW, p.gradient = append(p.bestKW[:0], p.lowerKW...), resize(p.gradient, len(p.lowerKW))
	bestCost := p.storage.solve(&p.problem, p.bestKW, p.gradient)
	p.model.reset(p.lowerKW, p.upperKW, bestCost, p.gradient)
	for range maxCutCount {
		limitsKW, lowerBound := p.model.getMinimum()
		if bestCost-lowerBound <= gapPerKW*p.problem.battery.PowerKW {
			return
		}
		cost := p.storage.solve(&p.problem, limitsKW, p.gradient)
		if cost < bestCost {
			bestCost = cost
			copy(p.bestKW, limitsKW)
		}
		p.model.addCut(limitsKW, cost, p.gradient)
	}
}
