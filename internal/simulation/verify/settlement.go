package verify

import (
	"fmt"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

const (
	// interpolationError, at the size of a step, bounds the energy that interpolating between readings moves across it.
	interpolationError = reportInterval / 4
	// settlementStep is the resolution at which time is divided into that with and without a trade.
	settlementStep = 50 * time.Millisecond
	// calendarSlewPercent is the rate at which calendar time closes a small difference from the voters' clocks.
	calendarSlewPercent = 1
)

// SettlementReport compares the settled energy of all trades with the batteries' true net energy under them.
type SettlementReport struct {
	SettledMWh   float64 `json:"settled_mwh"`
	BatteryMWh   float64 `json:"battery_mwh"`
	ToleranceMWh float64 `json:"tolerance_mwh"`
	// Unchecked says why the settlement could not be judged. It is empty if it was.
	Unchecked string `json:"unchecked,omitempty"`
}

func (r request) isTrade() bool {
	return r.Order != nil || r.Signal != nil || r.Schedule != nil || r.WithdrawnSchedule != 0 || r.Call != nil ||
		r.Award != nil
}

// findUncheckedReason returns the reason why the requests and the batteries do not determine the settlement, or "".
func (a *analysis) findUncheckedReason() string {
	isInDoubt := func(r request) bool {
		return r.isTrade() &&
			(r.Outcome == history.Unknown || r.Outcome == history.Refused && r.Schedule == nil && r.Call == nil && r.Award == nil)
	}
	hasLeft := func(s *site) bool { return s.getDepartureTime() < a.run.SettledAt }
	switch {
	case slices.ContainsFunc(a.requests, isInDoubt):
		return "a trade was refused or has an unknown outcome"
	case a.mayRestartOnSteppedClock():
		return "a site or a majority of the voters was killed, and its clocks were stepped"
	case slices.ContainsFunc(a.sites, hasLeft):
		return "a site has left the fleet"
	}
	return ""
}

// hasActionOnMajority reports whether the events with action, taken together, affect at least half of the voters.
func (a *analysis) hasActionOnMajority(action history.Action) bool {
	var nodes []int
	for _, event := range a.events {
		if event.Action == action {
			nodes = append(nodes, event.Nodes...)
		}
	}
	return a.breaksQuorum(nodes)
}

// mayRestartOnSteppedClock reports whether a stepped wall clock may have dated a site's backlog or calendar time.
func (a *analysis) mayRestartOnSteppedClock() bool {
	hasAction := func(s *site, action history.Action) bool {
		return slices.ContainsFunc(a.events, func(event *history.Fault) bool {
			return event.Action == action && slices.Contains(event.Sites, s.id)
		})
	}
	return a.hasActionOnMajority(history.StepClock) && a.hasActionOnMajority(history.KillReplica) ||
		slices.ContainsFunc(a.sites, func(s *site) bool {
			return hasAction(s, history.StepClock) && hasAction(s, history.KillSites)
		})
}

// boundCalendarError bounds how far calendar time follows stepped clocks. It follows only a majority, at
// calendarSlewPercent, and no run accepts a step (R6).
func (a *analysis) boundCalendarError() (bound time.Duration) {
	if !a.hasActionOnMajority(history.StepClock) {
		return 0
	}
	for _, event := range a.events {
		if event.Action != history.StepClock || len(event.Nodes) == 0 {
			continue
		}
		end := event.End
		if event.UndoAt == event.AppliedAt { // The step was never undone.
			end = a.run.SettledAt
		}
		bound += end.Sub(event.Start) * calendarSlewPercent / 100
	}
	return bound
}

// checkSettlement requires that the trades together are settled at the energy that the batteries metered under them,
// within the uncertainty and the ranges that the settlement states. A trade must be complete unless a site stopped.
func (a *analysis) checkSettlement(fleet *tracking.Fleet) {
	if a.settlement == nil || !slices.ContainsFunc(a.requests, request.isTrade) {
		return
	}
	report := &SettlementReport{Unchecked: a.findUncheckedReason()}
	isDetermined := report.Unchecked == ""
	var settledWh, uncertaintyWh float64
	for _, trade := range a.settlement.Trades {
		settledWh, uncertaintyWh = settledWh+float64(trade.Metered), uncertaintyWh+float64(trade.Uncertainty)
		if report.Unchecked != "" || !trade.IsIncomplete && trade.Uncertainty == 0 {
			continue
		}
		status := "estimated"
		if trade.IsIncomplete {
			status, report.Unchecked = "incomplete", trade.Name+" lacks readings"
		}
		if a.countCheck(Settlement, !slices.ContainsFunc(a.sites, (*site).mayLackReadings)) {
			a.addViolation(Settlement, a.run.SettledAt, "%s is %s, although no site stopped", trade.Name, status)
		}
	}
	batteryWh, toleranceWh := a.measureTradedEnergy(fleet)
	if isDetermined {
		a.checkRanges(batteryWh, toleranceWh)
	}
	toleranceWh += a.boundIslandError() + uncertaintyWh
	report.SettledMWh, report.BatteryMWh = convertToMWh(settledWh), convertToMWh(batteryWh)
	report.ToleranceMWh, a.report.Settlement = convertToMWh(toleranceWh), report
	if report.Unchecked == "" && a.countCheck(Settlement, math.Abs(settledWh-batteryWh) > toleranceWh) {
		a.addViolation(
			Settlement,
			a.run.SettledAt,
			"the trades are settled at %.0f Wh, expected %.0f Wh within %.0f Wh",
			settledWh,
			batteryWh,
			toleranceWh,
		)
	}
}

// checkRanges requires that each trade's range contains its metered energy, and that their sum contains batteryWh, also
// while readings are missing. toleranceWh bounds the error of batteryWh.
func (a *analysis) checkRanges(batteryWh, toleranceWh float64) {
	var sum history.EnergyRange
	for _, trade := range a.settlement.Trades {
		if trade.Range == nil { // The trade has yet to be metered, or the center runs an earlier release.
			return
		}
		if a.countCheck(Settlement, trade.Metered < trade.Range.Low || trade.Metered > trade.Range.High) {
			a.addViolation(Settlement, a.run.SettledAt, "%s has %d Wh, outside its range of %d to %d Wh",
				trade.Name, trade.Metered, trade.Range.Low, trade.Range.High)
		}
		sum.Low, sum.High = sum.Low+trade.Range.Low, sum.High+trade.Range.High
	}
	if a.countCheck(Settlement, batteryWh < float64(sum.Low)-toleranceWh || batteryWh > float64(sum.High)+toleranceWh) {
		a.addViolation(Settlement, a.run.SettledAt,
			"the ranges of the trades add up to %d to %d Wh, expected to contain %.0f Wh within %.0f Wh",
			sum.Low, sum.High, batteryWh, toleranceWh)
	}
}

func (s *site) mayLackReadings() bool {
	return slices.ContainsFunc(s.faults, stopsSites) || s.battery.hasInjectedEvent(interval{0, endOfTime})
}

// measureTradedEnergy returns the batteries' net energy while a scope around them had a trade. toleranceWh is the
// energy that may lie on either side of the start or the end of such a time, plus the rounding of the registers.
func (a *analysis) measureTradedEnergy(fleet *tracking.Fleet) (energyWh, toleranceWh float64) {
	margin, endMargin := a.getTradeTimeError(fleet), interpolationError+a.boundCalendarError()
	hasTrade := func(scope *tracking.Scope, t units.Instant) bool {
		return scope.FindOutermostActive(t) != nil
	}
	wasTraded := make([]bool, len(fleet.Scopes))
	for t := a.run.Start; t < a.settlement.MeteredUntil; t = t.Add(settlementStep) {
		window := interval{t, min(t.Add(settlementStep), a.settlement.MeteredUntil)}
		isNearEnd, hasCall := window.end.Add(endMargin) > a.settlement.MeteredUntil, a.mayHaveCall(window)
		// Each scope stands for its sites outside the scopes inside it.
		for index, scope := range slices.Backward(fleet.Scopes) {
			netWh := scope.MeasureEnergy(window.export())
			for _, child := range scope.ListChildren() {
				netWh -= child.MeasureEnergy(window.export())
			}
			isTraded := hasTrade(scope, t)
			if isTraded {
				energyWh += netWh
			}
			if isTraded != wasTraded[index] {
				wasTraded[index], toleranceWh = isTraded, toleranceWh+float64(len(a.sites))*roundingWh
			}
			isNearChange := isTraded != hasTrade(scope, t.Add(-margin)) || isTraded != hasTrade(scope, t.Add(margin))
			// A call may run on, and takes no charge.
			if isNearChange || isTraded && isNearEnd || hasCall && (!isTraded || netWh < 0) {
				toleranceWh += math.Abs(netWh)
			}
		}
	}
	return energyWh, toleranceWh
}

// boundIslandError bounds the energy that readings cannot assign to either side of the start or the end of an island.
func (a *analysis) boundIslandError() (energyWh float64) {
	for _, s := range a.sites {
		for index := 1; index < len(s.battery); index++ {
			if t := s.battery[index].start; s.battery[index].isIslanded != s.battery[index-1].isIslanded {
				before := s.battery.findSegment(t.Add(-reportInterval))
				after := s.battery.findSegment(t.Add(reportInterval))
				energyWh += float64((before.getGridPower().Abs() + after.getGridPower().Abs()).For(reportInterval / 2))
			}
		}
	}
	return energyWh
}

// getTradeTimeError bounds the difference between the time at which a trade changes by its request and by the meters.
func (a *analysis) getTradeTimeError(fleet *tracking.Fleet) time.Duration {
	var latency time.Duration
	for _, r := range a.requests {
		if r.isTrade() && r.Schedule == nil {
			latency = max(latency, r.repliedAt.Sub(r.ScheduledAt))
		}
	}
	return latency + fleet.OnsetError + interpolationError + settlementStep + a.boundCalendarError()
}

// isInterpolationExact reports whether the readings around t determine the energy up to t. They locate one step of a
// battery's power, unless a fault may have made their timestamps early.
func (a *analysis) isInterpolationExact(t units.Instant) bool {
	hasSeveralSteps := func(s *site) bool {
		var stepCount int
		for index := s.battery.findIndex(t.Add(-reportInterval)); index < s.battery.findIndex(t.Add(reportInterval)); index++ {
			if s.battery[index].power != s.battery[index+1].power {
				stepCount++
			}
		}
		return stepCount > 1
	}
	return !slices.ContainsFunc(a.events, disablesNodes) &&
		!slices.ContainsFunc(a.sites, func(s *site) bool { return len(s.faults) > 0 || hasSeveralSteps(s) })
}

// checkSettledSale requires that a sale that nothing displaced is settled at its energy. It returns what is settled.
func (a *analysis) checkSettledSale(fleet *tracking.Fleet, sale *tracking.SaleOutcome, sold *history.Schedule) float64 {
	if a.report.Settlement == nil {
		return 0
	}
	var settledWh, uncertaintyWh float64
	for _, trade := range a.settlement.Trades {
		if trade.Name == fmt.Sprint("schedule-", sold.ID) {
			settledWh, uncertaintyWh = float64(trade.Metered), float64(trade.Uncertainty)
		}
	}
	if a.report.Settlement.Unchecked != "" || sale.DisplacedWh > 0 || sale.End > a.settlement.MeteredUntil {
		return settledWh
	}
	metered, window := *fleet, interval{min(sold.Start, sale.End), sale.End}
	metered.OnsetError += a.boundCalendarError()
	if !a.isInterpolationExact(window.start) || !a.isInterpolationExact(window.end) {
		metered.OnsetError += interpolationError
	}
	errorWh := metered.BoundSettlementError(sale.Region, window.export(), window.end.Sub(window.start))
	errorWh += a.boundIslandError() + uncertaintyWh
	if err := sale.CheckSettlement(settledWh, errorWh); a.countCheck(Settlement, err != nil) {
		a.addViolation(Settlement, sale.End, "%v", err)
	}
	return settledWh
}
