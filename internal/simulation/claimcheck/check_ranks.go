package claimcheck

import (
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/control/fleet"
)

// repeatUntil returns the actions that repeat the requests of r before the step end.
func (r *run) repeatUntil(end int) *workload {
	repeated := &workload{}
	for _, submitted := range r.requests {
		schedule := submitted.change.SetSchedule
		// The repeated refusal submits the smaller schedule.
		if submitted.step < end && (schedule == nil || !strings.HasSuffix(schedule.Reference, resubmittedSuffix)) {
			repeated.addChange(submitted.step, submitted.change)
		}
	}
	return repeated
}

// listFirmClaims returns the accepted calls and schedules that satisfy matches.
func (r *run) listFirmClaims(matches func(*fleet.Change) bool) []*request {
	return slices.DeleteFunc(r.listAccepted(), func(accepted *request) bool {
		return accepted.change.PlaceCall == nil && accepted.change.SetSchedule == nil || !matches(&accepted.change)
	})
}

// checkWithoutLowerClaims repeats the run, and ends every lower trade once the center knows claim and all that may
// outrank it. If claim then gets more energy than in d, and no other of its rank loses that, those trades took it (D1).
func (c *checker) checkWithoutLowerClaims(kind string, claim *request, d *delivery) {
	isCall := claim.change.PlaceCall != nil
	isLower := func(change *fleet.Change) bool {
		return change.SetSignal != nil || change.SetSchedule != nil && isCall ||
			change.PlaceOrder != nil && (!change.PlaceOrder.TakesSoldEnergy || isCall)
	}
	if !c.hasRequest(0, d.end, isLower) {
		return
	}
	known := claim.step + 1
	for _, accepted := range c.listAccepted() {
		if accepted.step < d.end && !isLower(&accepted.change) {
			known = max(known, accepted.step+1)
		}
	}
	repeated := c.repeatUntil(known)
	for _, accepted := range c.listAccepted() {
		if result := accepted.result; accepted.step < known && isLower(&accepted.change) {
			repeated.addChange(known, fleet.Change{CancelOrder: result.Order, WithdrawSchedule: result.Schedule})
		}
	}
	other := executeActions(c.workload, repeated.actions, d.end)
	var rankGainWh float64
	for _, peer := range c.listFirmClaims(func(change *fleet.Change) bool { return !isLower(change) }) {
		if peer.step < known {
			rankGainWh += c.sumMissingUntil(peer, d.end) - other.sumMissingUntil(peer, d.end)
		}
	}
	otherWh := other.sumMissingUntil(claim, d.end)
	c.assertRule(kind, min(d.sumMissing()-otherWh, rankGainWh) <= d.toleranceWh+forecastTolerance*d.dueWh,
		"%s at %s lacks %.0f of %.0f Wh, and only %.0f Wh if the lower trades end at %s", claim.result.Operation,
		formatStep(claim.step), d.sumMissing(), d.dueWh, otherWh, formatStep(known))
}

// sumMissingUntil returns the Wh that a call or a schedule lacks before the step end.
func (r *run) sumMissingUntil(claim *request, end int) float64 {
	truncated := *r
	truncated.samples = r.samples[:end]
	d := truncated.measureDelivery(claim)
	return d.sumMissing()
}

// checkOrderYield repeats the run, and lets an order take sold energy for a part of the time in which it yielded after
// the last request. If the orders then get more, and every sale and call the same, nothing needed it to yield (D1).
func (c *checker) checkOrderYield(accepted *request, outcome *orderOutcome) {
	order, end := *accepted.change.PlaceOrder, outcome.first+len(outcome.powers)
	known := max(c.findLastRequest(len(c.samples))+countSteps(forecastDelay), outcome.first)
	claims := c.listFirmClaims(isAnyChange)
	if order.TakesSoldEnergy || known >= end || len(claims) == 0 {
		return
	}
	toleranceWh := c.getYieldTolerance(known, convertToEnergy(order.Power.Abs())*float64(end-known))
	first, last, missingWh := -1, known, 0.0
	for ; last < end && missingWh < 1.3*toleranceWh; last++ {
		if missing := order.Power.Abs() - outcome.powers[last-outcome.first]; missing > order.Power.Abs()/50 {
			if missingWh += convertToEnergy(missing); first < 0 {
				first = last
			}
		}
	}
	if missingWh <= toleranceWh {
		return
	}
	repeated := c.repeatUntil(known)
	for _, part := range [][2]int{{first, last}, {last, end}} {
		if part[0] < part[1] {
			order.Start, order.Duration = 0, time.Duration(part[1]-part[0])*stepLength
			order.TakesSoldEnergy = part[0] == first
			repeated.addChange(part[0], fleet.Change{PlaceOrder: new(order)})
		}
	}
	other := executeActions(c.workload, repeated.actions, len(c.samples))
	hasLoss := slices.ContainsFunc(claims, func(claim *request) bool {
		original, changed := c.measureDelivery(claim), other.measureDelivery(claim)
		return changed.sumMissing()+changed.displacedWh > original.sumMissing()+original.displacedWh+original.toleranceWh/2
	})
	gainWh := other.sumOrderEnergy() - c.sumOrderEnergy()
	c.assertRule("order_yields_to_delivered_sale", hasLoss || gainWh <= toleranceWh,
		"the orders get %.0f Wh more if order %d takes sold energy from %s to %s, and no sale or call loses any",
		gainWh, accepted.result.Order, formatStep(first), formatStep(last))
}
