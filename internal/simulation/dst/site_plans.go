package dst

import (
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// setSitePlans gives the leader random plans in place of the planner's. No plan may break a promise or delay an order.
func (s *simulation) setSitePlans() {
	leader := s.findLeader()
	if leader == nil {
		return
	}
	plans := make([]round.SitePlan, len(leader.control.State.Sites))
	for index := range plans {
		if s.drawBool(0.6) {
			plans[index] = round.SitePlan{
				Steps: []round.Step{s.drawStep(s.registered[index])}, ReserveCostPerKWhDay: s.drawFloat(0, 0.1),
			}
		}
	}
	s.recordEvent("plans set", "%+v", plans)
	leader.control.SetSitePlans(leader.status.Term, plans)
}

func (s *simulation) drawStep(h *siteHost) round.Step {
	drawPower := func(total units.Watts, lowFraction, highFraction float64) units.Watts {
		return units.Watts(float64(total) * s.drawFloat(lowFraction, highFraction))
	}
	drawLimit := func() lease.MeterLimit {
		return drawElement(s.random, lease.MeterLimit{}, lease.MeterLimit{IsSet: true, Power: drawPower(h.load, 0, 2)})
	}
	rated := h.definition.RatedPower
	return round.Step{
		End:  s.drawFutureTime(2 * s.profile.MaxChargeTime),
		Plan: commercial.SavedPlan{Setpoint: drawPower(rated, -1, 1), Demand: drawLimit(), FallbackDemand: drawLimit()},
		Offer: dispatch.Offer{
			DischargeCost: dispatch.CostClass(s.random.IntN(4)),
			ChargeCost:    dispatch.CostClass(s.random.IntN(4)),
			SpareMax:      drawPower(rated, 0, 1),
		},
	}
}
