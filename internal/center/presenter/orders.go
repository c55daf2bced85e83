package presenter

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// SoldEnergyReason explains an order that is cut short for the energy of open schedules or announced calls.
const SoldEnergyReason = "open schedules or announced standby calls need the remaining energy " +
	"or the time to recharge, which only the option take_sold_energy spends"

// An order is delivered within 2% of its power, or 0.2% of its scope's rated power if that is more.
const (
	orderToleranceDivisor = 50
	ratedToleranceDivisor = 500
)

// ConvertOrders converts orders of the view's book, each with the order that will cut it short.
func ConvertOrders(view *round.View, orders ...fleet.Order) []client.Order {
	summary := summarizeFleet(view)
	return ConvertAll(orders, func(order fleet.Order) client.Order {
		converted := summary.convertOrder(view, order)
		if next := view.State.Orders.FindInterruption(&order); next.Order != 0 {
			converted.Interruption = &client.Interruption{OrderID: uint64(next.Order), At: next.At.Time()}
		}
		return converted
	})
}

func (f *fleetSummary) convertOrder(view *round.View, order fleet.Order) client.Order {
	converted := client.Order{
		ID: uint64(order.ID), State: client.OrderState(order.GetReportedState()), Region: order.Region,
		Requested: order.Power, Actor: order.Actor, Version: client.Version(order.Version),
		Start: order.GetRunStart().Time(), PricePerMWh: ConvertTradePrice(order.Price),
	}
	if order.Duration != 0 {
		converted.DurationMS = int64(order.GetEnd() - order.GetRunStart())
	}
	if order.ClosedAt != 0 {
		converted.EndedAt, converted.FinalPower = order.GetRunEnd().Time(), order.FinalPower
		converted.Run = convertOrderRun(order.Run, converted.EndedAt.Sub(converted.Start))
		if run := converted.Run; run != nil && order.MissCause != "" &&
			(run.MeanPower-order.Power).Abs() > f.summarizeScope(view, order.Scope).getTolerance(order.Power) {
			run.IsMissed, run.Cause = true, order.MissCause
		}
	}
	if order.State == fleet.OrderActive {
		converted.Delivery = f.convertDelivery(&order)
	}
	return converted
}

func (f *fleetSummary) convertDelivery(order *fleet.Order) *client.Delivery {
	scope := *f.getOwnSummary(order.Scope)
	if reason := DescribeSuspension(f.claims, order); reason != "" {
		return &client.Delivery{Coverage: scope.Coverage, Reasons: []string{reason}, Cause: reason, IsMissed: true}
	}
	target := dispatch.FindTarget(f.targets, order.Scope).Power
	for _, claim := range f.claims {
		if claim.Kind == position.KindCall && claim.Scope == order.Scope { // The call's power is not the order's.
			scope.subtractPower(claim.Power)
			target -= claim.Power
		}
	}
	awardPower := position.SumAwardPower(f.claims, order.Scope)
	scope.subtractPower(awardPower)
	target -= awardPower
	subtractSignal := func(power units.Watts) units.Watts {
		return power - position.ComputeSignalPower(f.claims, order.Scope, power+scope.unconfirmedPower)
	}
	delivery := &client.Delivery{
		Dispatched: subtractSignal(scope.dispatchedPower), Delivered: subtractSignal(scope.Power),
		Unconfirmed:    scope.unconfirmedPower,
		UnconfirmedMin: scope.unconfirmedRange.Min, UnconfirmedMax: scope.unconfirmedRange.Max,
		Coverage: scope.Coverage, Reasons: scope.explainDifference(target),
	}
	scope.unconfirmedRange.Min -= scope.lostRange.Min
	scope.unconfirmedRange.Max -= scope.lostRange.Max
	_, delivery.IsMissed = scope.compareWithTarget(target)
	if !delivery.IsMissed {
		return delivery
	}
	if cause := f.findBindingClaim(order, &scope, target); cause != "" {
		delivery.Cause, delivery.Reasons = cause, []string{cause}
	} else {
		delivery.Cause = scope.findPhysicalCause(target)
		if target != order.Power && target.Abs() > scope.RatedPower { // No other reason names the signal.
			delivery.Reasons = append([]string{delivery.Cause}, delivery.Reasons...)
		}
	}
	return delivery
}

// limitToRegionTargets returns the part of available that an order of scope can use. A scope inside it with its own
// target gives the order only that target (D4).
func (f *fleetSummary) limitToRegionTargets(scope int, available lease.PowerRange) lease.PowerRange {
	for _, target := range dispatch.ListChildren(f.targets, scope) {
		own := f.getScope(target.Region).available
		available.Min += own.Clamp(target.Power) - own.Min
		available.Max += own.Clamp(target.Power) - own.Max
	}
	available.Min = min(available.Min, available.Max)
	return available
}

// hasScheduleIn reports whether an open schedule can need the energy of sites in scope.
func (f *fleetSummary) hasScheduleIn(scope int) bool {
	return slices.ContainsFunc(f.scheduleScopes, func(other int) bool { return scopetree.Overlaps(other, scope) })
}

// convertOrderRun returns nil for a run of which nothing was observed.
func convertOrderRun(run fleet.OrderRun, length time.Duration) *client.OrderRun {
	if run.Observed == 0 {
		return nil
	}
	return &client.OrderRun{
		MeanPower:    run.GetMeanPower(),
		Energy:       run.GetEnergy(),
		UnobservedMS: max(length-run.Observed, 0).Milliseconds(),
	}
}

func (s *scopeSummary) getTolerance(requested units.Watts) units.Watts {
	return max(requested.Abs()/orderToleranceDivisor, s.RatedPower/ratedToleranceDivisor)
}

// explainDifference lists the causes of a difference between requested and the scope's reported power.
func (s *scopeSummary) explainDifference(requested units.Watts) (reasons []string) {
	tolerance := s.getTolerance(requested)
	if (requested - s.Power).Abs() <= tolerance {
		return nil
	}
	addReason := func(format string, arguments ...any) { reasons = append(reasons, fmt.Sprintf(format, arguments...)) }
	if unreachableCount := s.SiteCount - s.measuredCount; unreachableCount > 0 {
		addReason(
			"%d of %d sites are unreachable; they stated %.3f MW, and deliver %.3f to %.3f MW",
			unreachableCount,
			s.SiteCount,
			s.unconfirmedPower.MW(),
			s.unconfirmedRange.Min.MW(),
			s.unconfirmedRange.Max.MW(),
		)
	}
	if remaining := requested - s.unconfirmedPower; s.available.Clamp(remaining) != remaining {
		addReason(
			"ratings, floors, charge and any limits keep the reachable sites in the range %.3f to %.3f MW",
			s.available.Min.MW(),
			s.available.Max.MW(),
		)
	} else if (remaining - s.dispatchedPower).Abs() > tolerance {
		addReason(
			"%.3f MW is dispatched, and the next round has yet to run",
			s.dispatchedPower.MW(),
		)
	}
	if s.unacknowledgedCount > 0 {
		addReason("%d of %d sites have not acknowledged their setpoints", s.unacknowledgedCount, s.SiteCount)
	}
	for limit, count := range s.countByLimit {
		if count > 0 && wire.Limit(limit) != wire.LimitNone {
			addReason("%d of %d sites report the limit %q", count, s.SiteCount, limitNames[limit])
		}
	}
	if len(reasons) == 0 {
		addReason(
			"the batteries report %.3f MW for acknowledged setpoints of %.3f MW",
			s.Power.MW(),
			s.dispatchedPower.MW(),
		)
	}
	return reasons
}

// DescribeSuspension names the element of active that displaces an active order. It returns "" if none does.
func DescribeSuspension(active []position.Claim, order *fleet.Order) string {
	call := position.FindDisplacer(active, new(order.GetClaim()))
	if call == nil || order.State != fleet.OrderActive {
		return ""
	}
	return fmt.Sprintf("the order is suspended, because standby call %d takes precedence", call.ID)
}
