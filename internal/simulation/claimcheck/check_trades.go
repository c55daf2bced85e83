package claimcheck

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// forecastTolerance is the fraction of a claim's energy by which a forecast may differ from the outcome.
	forecastTolerance = 0.05
	// minRiskLead is the time by which a risk must precede a shortfall that no request has caused within that time.
	minRiskLead = time.Minute
)

func (c *checker) checkSale(sale *request) {
	d, id := c.measureSale(sale), sale.result.Schedule
	missingWh, shortStep := d.sumMissing(), d.findShortStep()
	c.SoldWh, c.DeliveredSaleWh = c.SoldWh+d.dueWh, c.DeliveredSaleWh+d.dueWh-d.displacedWh-missingWh
	c.assertRule("sale_overcredited", d.overcreditedWh <= d.toleranceWh,
		"schedule %d is credited with %.0f Wh that the batteries cannot have given it", id, d.overcreditedWh)
	causeEnd := d.end
	if shortStep >= 0 {
		causeEnd = shortStep + 1
	}
	if !c.hasRequest(sale.step+1, causeEnd, outranksSales) && !c.hasDisplacingOrder(sale.step, d.end) {
		c.assertRule("sale_short", shortStep < 0,
			"schedule %d lacks %.0f of %.0f Wh from %s, and no higher claim followed it",
			id, missingWh, d.dueWh, formatStep(shortStep))
	} else if shortStep >= 0 {
		c.checkShortSale(sale, &d)
	}
	step := c.findLastRequest(d.end) + countSteps(forecastDelay)
	if risk := c.findRisk(step, id); risk != nil && convertToStep(risk.At) > step {
		// A risk is the first shortfall. It is false only if a large one is forecast, and next to none occurs.
		isLarge := float64(risk.Shortfall) > forecastTolerance*d.dueWh/convertToEnergy(units.Watts(len(d.missingWh)))
		c.assertRule("sale_risk_false", !isLarge || missingWh > d.toleranceWh/20 ||
			d.displacedWh > 0 || d.exceededWh > d.toleranceWh,
			"schedule %d was delivered, but at %s it was forecast to lack %d W at %s",
			id, formatStep(step), risk.Shortfall, formatStep(convertToStep(risk.At)))
	}
}

// checkShortSale judges a sale that a higher claim may have taken.
func (c *checker) checkShortSale(sale *request, d *delivery) {
	id, shortStep := sale.result.Schedule, d.findShortStep()
	if d.sumMissing()-d.suspendedWh > d.toleranceWh {
		isNamed := false
		for step := sale.step; step < d.end; step++ {
			isNamed = isNamed || c.findRisk(step, id) != nil
		}
		c.assertRule("sale_risk_unreported", isNamed,
			"schedule %d lacks %.0f of %.0f Wh, and was never at risk", id, d.sumMissing(), d.dueWh)
	}
	// The step is before the shortfall begins, because the center also reports one that it measures.
	step := shortStep
	for step > d.first && d.missingWh[step-1-d.first] > 0 {
		step--
	}
	step -= countSteps(minRiskLead)
	if d.suspendedWh == 0 && d.sumMissing() > forecastTolerance*d.dueWh &&
		c.findLastRequest(d.end)+countSteps(forecastDelay) <= step {
		c.assertRule("sale_risk_late", c.findRisk(step, id) != nil,
			"schedule %d lacks %.0f of %.0f Wh from %s, and was not at risk at %s",
			id, d.sumMissing(), d.dueWh, formatStep(shortStep), formatStep(step))
	}
	if !c.hasDisplacingOrder(sale.step, d.end) {
		c.checkWithoutLowerClaims("sale_yields_to_order", sale, d)
	}
}

func (r *run) findRisk(step int, id fleet.ScheduleID) *fleet.ScheduleRisk {
	risks := r.samples[step].risks
	if index := slices.IndexFunc(risks, func(risk fleet.ScheduleRisk) bool { return risk.Schedule == id }); index >= 0 {
		return &risks[index]
	}
	return nil
}

// findLastRequest returns the step of the last accepted request before the step end.
func (r *run) findLastRequest(end int) (step int) {
	for _, submitted := range r.requests {
		if submitted.isAccepted() && submitted.step < end {
			step = submitted.step
		}
	}
	return step
}

// hasDisplacingOrder reports whether an order displaces any schedule before the step end, and the run has an order
// from after the step first. That schedule's energy may then be missing from another.
func (r *run) hasDisplacingOrder(first, end int) bool {
	isOrder := func(change *fleet.Change) bool { return change.PlaceOrder != nil }
	return r.hasRequest(first, end, isOrder) && slices.ContainsFunc(r.samples[first:end], func(s sample) bool {
		return slices.ContainsFunc(s.claims, func(claim position.Claim) bool {
			displacer := position.FindDisplacer(s.claims, &claim)
			return claim.Kind == position.KindSchedule && displacer != nil && displacer.Kind == position.KindOrder
		})
	})
}

func (c *checker) checkCall(call *request) {
	d, id := c.measureCall(call), call.result.Call
	missingWh := d.sumMissing()
	c.DeliveredCallWh += d.dueWh - missingWh
	canTakeCall := func(change *fleet.Change) bool { return isReserveChange(change) || change.PlaceCall != nil }
	// Calls that overlap share one shortfall, which the center divides by other rules than measureCall.
	overlaps := slices.ContainsFunc(c.listAccepted(), func(other *request) bool {
		if other == call || other.change.PlaceCall == nil {
			return false
		}
		first, end := getCallSteps(other)
		return first < d.end && d.first < end
	})
	hasOptimismCheck, hasPessimismCheck := overlaps, overlaps
	for _, forecasts := range c.forecasts {
		forecast, exists := forecasts.byCall[id]
		if !exists || forecasts.step >= d.end {
			continue
		}
		first, slackWh := forecasts.step-countSteps(forecastDelay)+1, d.toleranceWh
		if forecast.MaxShortfall > 0 {
			slackWh += forecastTolerance * d.dueWh
		}
		const format = "call %d lacks %.0f of %.0f Wh, but the forecast at %s was %d Wh"
		if !hasOptimismCheck && !c.hasRequest(first, d.end, canTakeCall) {
			hasOptimismCheck = true
			c.assertRule("call_short", missingWh <= float64(forecast.MaxShortfall)+slackWh,
				format, id, missingWh, d.dueWh, formatStep(forecasts.step), forecast.MaxShortfall)
		}
		if !hasPessimismCheck && !c.hasRequest(first, d.end, isAnyChange) {
			hasPessimismCheck = true
			c.assertRule("call_forecast_pessimistic", missingWh >= float64(forecast.Shortfall)-slackWh,
				format, id, missingWh, d.dueWh, formatStep(forecasts.step), forecast.Shortfall)
		}
	}
	if missingWh > d.toleranceWh {
		c.checkWithoutLowerClaims("call_yields_to_trade", call, &d)
	}
}
