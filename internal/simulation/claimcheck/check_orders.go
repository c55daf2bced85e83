package claimcheck

import (
	"time"

	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

// orderOutcome is what an order got while it was open, from the step first on.
type orderOutcome struct {
	first int
	// powers holds the magnitude for each step, which is at most the order's. isExceeded marks the steps beyond that.
	powers     []units.Watts
	isExceeded []bool
}

func (r *run) measureOrder(accepted *request) *orderOutcome {
	outcome := &orderOutcome{first: convertToStep(max(accepted.change.PlaceOrder.Start, accepted.result.Time))}
	for step := outcome.first; step < len(r.samples); step++ {
		s := &r.samples[step]
		index := s.findClaim(position.KindOrder, uint64(accepted.result.Order))
		if index < 0 {
			break
		}
		claim, missing := &s.claims[index], s.claims[index].Power
		if position.FindDisplacer(s.claims, claim) == nil {
			missing = s.getTargetError(claim.Scope)
		}
		outcome.powers = append(outcome.powers, (claim.Power - units.LimitAmount(missing, claim.Power)).Abs())
		outcome.isExceeded = append(
			outcome.isExceeded,
			limitToDirection(-missing, claim.Power).Abs() > claim.Power.Abs()/50,
		)
	}
	return outcome
}

// sumEnergy returns the Wh of the first stepCount steps.
func (o *orderOutcome) sumEnergy(stepCount int) (energyWh float64) {
	for _, power := range o.powers[:stepCount] {
		energyWh += convertToEnergy(power)
	}
	return energyWh
}

// sumHeldEnergy returns the Wh of power for the time in which the order got that without a pause, to within 2%.
func (o *orderOutcome) sumHeldEnergy(power units.Watts) (energyWh float64) {
	for step := 0; step < len(o.powers) && o.powers[step] >= power-power/50 && !o.isExceeded[step]; step++ {
		energyWh += convertToEnergy(power)
	}
	return energyWh
}

func (r *run) sumOrderEnergy() (energyWh float64) {
	for _, accepted := range r.listAccepted() {
		if accepted.change.PlaceOrder != nil {
			outcome := r.measureOrder(accepted)
			energyWh += outcome.sumEnergy(len(outcome.powers))
		}
	}
	return energyWh
}

func (c *checker) checkOrder(accepted *request) {
	outcome := c.measureOrder(accepted)
	c.checkOrderYield(accepted, outcome)
	c.checkOrderEstimate(accepted, outcome)
}

func (c *checker) checkOrderEstimate(accepted *request, outcome *orderOutcome) {
	order, estimate := accepted.change.PlaceOrder, accepted.estimate
	// The estimate is for an order that runs to its end, in the position of its answer.
	stepCount := len(outcome.powers)
	if estimate == nil || stepCount < countSteps(order.Duration) ||
		c.hasRequest(accepted.step+1, outcome.first+stepCount, isAnyChange) {
		return
	}
	estimatedCount := min(countSteps(estimate.Duration), stepCount)
	estimatedWh := convertToEnergy(estimate.Power.Abs()) * float64(estimatedCount)
	slackWh := convertToEnergy(
		order.Power.Abs(),
	) * (forecastTolerance*float64(stepCount) + float64(countSteps(time.Minute)))
	c.assertRule("order_estimate_optimistic", outcome.sumEnergy(estimatedCount) >= estimatedWh-slackWh,
		"order %d got %.0f Wh in the time of its estimate %+v",
		accepted.result.Order, outcome.sumEnergy(estimatedCount), *estimate)
	heldWh := max(outcome.sumHeldEnergy(estimate.Power.Abs()), outcome.sumHeldEnergy(order.Power.Abs()))
	c.assertRule("order_estimate_pessimistic", heldWh <= estimatedWh+2*slackWh,
		"order %d got %.0f Wh without a pause, but its estimate was %+v", accepted.result.Order, heldWh, *estimate)
}
