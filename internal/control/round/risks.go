package round

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// A saved risk is replaced when its time moves by riskTimeTolerance, or its shortfall by 1/riskShortfallDivisor.
	riskTimeTolerance    = time.Minute
	riskShortfallDivisor = 10
	// shortfallSampleInterval is the least time between two comparisons of the reported power with the sales.
	shortfallSampleInterval = 50 * time.Millisecond
	// minStepTime and stepTimePerSite give the time within which the sites report a new target as delivered.
	minStepTime     = 900 * time.Millisecond
	stepTimePerSite = 10 * time.Microsecond
	// A sale is short if it lacks more than 1/saleToleranceDivisor of its power, and more than
	// 1/ratedToleranceDivisor of its scope's rated power.
	saleToleranceDivisor  = 100
	ratedToleranceDivisor = 2000
	// A sale that has lost 1/saleEnergyDivisor of its energy is at risk from any further shortfall, however brief.
	saleEnergyDivisor = 200
	// riskHoldTime is the time after its shortfall for which a sale stays at risk, so that the alarms see it.
	riskHoldTime = 2 * time.Second
	// A shortfall that is forecast during a cut, and over distantRiskTime ahead, is a risk only once it has lasted for
	// cutRiskDelay. Sites lose contact all the time, and most return within their leases.
	distantRiskTime = time.Hour
	cutRiskDelay    = lease.Duration
)

// riskState holds the two sources of the risks of schedules: the reservation's forecast, and the power that the sites
// report. The second names a sale that falls short for a cause that the forecast does not model (D4).
type riskState struct {
	// hasForecast is set if the reservation's risks are valid, and isOutdated while a source has yet to be proposed.
	hasForecast, isOutdated bool
	// targets are those of the newest sample, at sampledAt. They have applied since changedAt.
	targets              []dispatch.Target
	sampledAt, changedAt fleet.UnixMilli
	// shortSales holds the open schedules that have been short.
	shortSales map[fleet.ScheduleID]*shortSale
	// dueTimes holds the time from which each forecast risk is saved.
	dueTimes map[fleet.ScheduleID]units.Instant
}

// shortSale is what the reported power has lacked of one schedule.
type shortSale struct {
	// ScheduleRisk has the start of the newest time in which the sale was short, and shortAt its end.
	fleet.ScheduleRisk
	shortAt fleet.UnixMilli
	// toleratedWh is the energy that the sale may still lose. It is negative once that is used up.
	toleratedWh float64
	// atRiskUntil is zero while the sale is not at risk.
	atRiskUntil fleet.UnixMilli
}

// planRisks saves the schedules that are expected to fall short or that do, so that every node can report them.
func (l *leader) planRisks(view *View) *fleet.Command {
	state, command := &l.sales.risks, newCommand(fleet.KindOperator, view)
	l.sampleSales()
	if !state.isOutdated || !state.hasForecast || l.sales.reservation == nil {
		return command
	}
	state.isOutdated = false
	risks := l.listDueRisks(view)
	for _, short := range state.shortSales {
		if short.atRiskUntil != 0 {
			risks = append(risks, short.ScheduleRisk)
		}
	}
	slices.SortStableFunc(risks, func(x, y fleet.ScheduleRisk) int { return cmp.Compare(x.Schedule, y.Schedule) })
	risks = slices.CompactFunc(risks, func(x, y fleet.ScheduleRisk) bool { return x.Schedule == y.Schedule })
	if !slices.EqualFunc(l.State.Schedules.Risks, risks, isSameRisk) {
		command.SetsRisks, command.Risks = true, risks
	}
	return command
}

// listDueRisks returns the reservation's risks, without the distant ones that a brief cut explains.
func (l *leader) listDueRisks(view *View) (risks []fleet.ScheduleRisk) {
	state, previous := &l.sales.risks, l.sales.risks.dueTimes
	state.dueTimes = map[fleet.ScheduleID]units.Instant{}
	for _, risk := range l.sales.reservation.Risks {
		if !l.State.SavesRiskCauses() {
			risk.YieldsTo, risk.YieldsToID = 0, 0
		}
		dueAt, isKnown := previous[risk.Schedule]
		if !isKnown && l.State.Schedules.FindRisk(risk.Schedule) == nil && l.hasSilentLease() {
			dueAt = view.Now.Add(cutRiskDelay)
		}
		state.dueTimes[risk.Schedule] = dueAt
		if view.Now >= dueAt || risk.At.Time().Sub(view.Time) <= distantRiskTime {
			risks = append(risks, risk)
		}
	}
	return risks
}

// hasSilentLease reports whether a site that holds a lease is unresponsive.
func (l *leader) hasSilentLease() bool {
	for site := range units.SiteIndex(len(l.State.Sites)) {
		if l.State.Ledger.Rows[site].State == escrow.Leased && !l.dispatch.isResponsive(site) {
			return true
		}
	}
	return false
}

func isSameRisk(saved, found fleet.ScheduleRisk) bool {
	return saved.Schedule == found.Schedule && saved.YieldsToID == found.YieldsToID &&
		(saved.At-found.At).GetOffset().Abs() < riskTimeTolerance &&
		(saved.Shortfall-found.Shortfall).Abs() <= saved.Shortfall/riskShortfallDivisor
}

// sampleSales compares the power that the newest dispatch round has summed with the sales of its time.
func (l *leader) sampleSales() {
	state := &l.sales.risks
	if len(l.State.Schedules.Open)+len(state.shortSales) == 0 || len(l.dispatch.intervals) == 0 {
		return
	}
	interval, previousAt := &l.dispatch.intervals[0], state.sampledAt
	now, stepTime := interval.Start, l.scaleBySiteCount(minStepTime, stepTimePerSite)
	elapsed := (now - previousAt).GetOffset()
	if elapsed.Abs() < shortfallSampleInterval {
		return
	}
	state.sampledAt = now
	if !slices.Equal(state.targets, interval.Targets) || elapsed < 0 {
		state.targets, state.changedAt = interval.Targets, now
	}
	powers, active := l.dispatch.getPowers(), l.State.ListActiveClaims(now)
	scheduleSums := position.SumSchedulePowers(active)
	for index, shortfall := range position.ComputeSaleShortfalls(active, powers) {
		sale := &active[index]
		shortfall = l.attributeShortfall(sale, shortfall)
		if uncredited := computeUncreditedPower(active, sale, scheduleSums[sale.Scope]); uncredited > shortfall.Abs() {
			shortfall = uncredited
		}
		if shortfall.Abs() <= sale.Power.Abs()/saleToleranceDivisor ||
			shortfall.Abs() <= l.dispatch.sumRatedPower(sale.Scope)/ratedToleranceDivisor {
			continue
		}
		short := l.findShortSale(fleet.ScheduleID(sale.ID))
		if short.shortAt == 0 || short.shortAt != previousAt {
			short.At = now
		}
		short.shortAt, short.Shortfall = now, shortfall.Abs()
		hasSettled := (now - state.changedAt).GetOffset() >= stepTime
		if hasSettled {
			short.toleratedWh -= float64(short.Shortfall) * min(elapsed, stepTime).Hours()
		}
		if (now-short.At).GetOffset() >= stepTime || hasSettled && short.toleratedWh < 0 {
			short.atRiskUntil, state.isOutdated = now.Add(riskHoldTime), true
		}
	}
	for id, short := range state.shortSales {
		isOpen := l.State.Schedules.IsOpen(id)
		if short.atRiskUntil != 0 && (now >= short.atRiskUntil || !isOpen) {
			short.atRiskUntil, state.isOutdated = 0, true
		}
		if !isOpen {
			delete(state.shortSales, id)
		}
	}
}

// findShortSale returns the record of an open schedule, which it adds if there is none.
func (l *leader) findShortSale(id fleet.ScheduleID) *shortSale {
	state := &l.sales.risks
	if state.shortSales == nil {
		state.shortSales = map[fleet.ScheduleID]*shortSale{}
	}
	if state.shortSales[id] == nil {
		short := &shortSale{ScheduleRisk: fleet.ScheduleRisk{Schedule: id}}
		for _, interval := range l.State.Schedules.Find(id).Intervals {
			hours := (interval.End - interval.Start).GetOffset().Hours()
			short.toleratedWh += float64(interval.Power.Abs()) * hours / saleEnergyDivisor
		}
		state.shortSales[id] = short
	}
	return state.shortSales[id]
}
