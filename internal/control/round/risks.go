package round

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// A saved risk is replaced when its time moves by riskTimeTolerance, or its shortfall by 1/riskShortfallDivisor.
	riskTimeTolerance    = time.Minute
	riskShortfallDivisor = 10
	// minShortfallTime and shortfallTimePerSite give the time for which a sale must be short. No step takes as long.
	minShortfallTime     = fleet.PowerSampleInterval * 9 / 10
	shortfallTimePerSite = 10 * time.Microsecond
	// A sale is short if it lacks more than 1/saleToleranceDivisor of its power, and more than
	// 1/ratedToleranceDivisor of its scope's rated power.
	saleToleranceDivisor  = 100
	ratedToleranceDivisor = 2000
)

// riskState holds the two sources of the risks of schedules: the reservation's forecast, and the power that the sites report.
// The second names a sale that falls short for a cause that the forecast does not model (D4).
type riskState struct {
	// hasForecast is set if the reservation's risks are valid, and isOutdated while a source has yet to be proposed.
	hasForecast, isOutdated bool
	// regionPower is the newest saved power. evaluatedAt is the sampledAt behind shortSales.
	regionPower            []units.Watts
	sampledAt, evaluatedAt fleet.UnixMilli
	// shortSales lists the sales that are short, each with the time since which it has been.
	shortSales []fleet.ScheduleRisk
}

// planRisks saves the schedules that are expected to fall short or that do, so that every node can report them.
func (l *leader) planRisks(view *View) *fleet.Command {
	state, command := &l.sales.risks, newCommand(fleet.KindOperator, view)
	if len(l.State.Schedules.Open) > 0 &&
		(state.sampledAt-state.evaluatedAt).GetOffset().Abs() >= fleet.PowerSampleInterval/2 {
		state.updateShortSales(l.State)
	}
	if !state.isOutdated || !state.hasForecast || l.sales.reservation == nil {
		return command
	}
	state.isOutdated = false
	risks := slices.Clone(l.sales.reservation.Risks)
	for _, short := range state.shortSales {
		if (state.evaluatedAt - short.At).GetOffset() >= l.scaleBySiteCount(minShortfallTime, shortfallTimePerSite) {
			risks = append(risks, short)
		}
	}
	slices.SortStableFunc(risks, func(x, y fleet.ScheduleRisk) int { return cmp.Compare(x.Schedule, y.Schedule) })
	risks = slices.CompactFunc(risks, func(x, y fleet.ScheduleRisk) bool { return x.Schedule == y.Schedule })
	if !slices.EqualFunc(l.State.Schedules.Risks, risks, isSameRisk) {
		command.SetsRisks, command.Risks = true, risks
	}
	return command
}

func isSameRisk(saved, found fleet.ScheduleRisk) bool {
	return saved.Schedule == found.Schedule && (saved.At-found.At).GetOffset().Abs() < riskTimeTolerance &&
		(saved.Shortfall-found.Shortfall).Abs() <= saved.Shortfall/riskShortfallDivisor
}

// updateShortSales compares the newest saved power with the sales of its time.
func (s *riskState) updateShortSales(state *fleet.State) {
	active := slices.DeleteFunc(slices.Clone(state.GetPosition(s.sampledAt).Claims), func(claim position.Claim) bool {
		return claim.Start > s.sampledAt
	})
	previous, ratedPowers := s.shortSales, map[int]units.Watts(nil)
	s.shortSales, s.evaluatedAt = nil, s.sampledAt
	for index, shortfall := range position.ComputeSaleShortfalls(active, s.regionPower) {
		sale := &active[index]
		if shortfall.Abs() <= sale.Power.Abs()/saleToleranceDivisor {
			continue
		}
		if ratedPowers == nil {
			ratedPowers = sumRatedPowers(state)
		}
		if shortfall.Abs() <= ratedPowers[sale.Scope]/ratedToleranceDivisor {
			continue
		}
		short := fleet.ScheduleRisk{Schedule: fleet.ScheduleID(sale.ID), At: s.sampledAt, Shortfall: shortfall.Abs()}
		for _, earlier := range previous {
			if earlier.Schedule == short.Schedule {
				short.At = min(short.At, earlier.At)
			}
		}
		s.shortSales = append(s.shortSales, short)
	}
	s.isOutdated = s.isOutdated || len(previous)+len(s.shortSales) > 0
}

// sumRatedPowers returns the rated power of each scope.
func sumRatedPowers(state *fleet.State) map[int]units.Watts {
	byRegion := make([]units.Watts, len(state.Regions))
	for index := range state.Sites {
		byRegion[state.Ledger.Rows[index].Region] += state.Sites[index].RatedPower
	}
	byScope := map[int]units.Watts{}
	for region, power := range byRegion {
		byScope[region], byScope[dispatch.FleetRegion] = power, byScope[dispatch.FleetRegion]+power
	}
	return byScope
}
