package presenter

import (
	"fmt"
	"slices"
	"strings"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// maxNamedScopeCount bounds the length of a cause.
const maxNamedScopeCount = 10

// findBindingClaim names the other claim that keeps a missed order from power that its sites could deliver, if any.
// Like findPhysicalCause, it states no figure, so that its result changes only with the cause.
func (f *fleetSummary) findBindingClaim(order *fleet.Order, scope *scopeSummary, target units.Watts) string {
	remaining, tolerance := target-scope.unconfirmedPower, scope.getTolerance(target)
	attainable := f.limitToRegionTargets(order.Scope, scope.available).Clamp(remaining)
	withheld := attainable - scope.dispatchedPower
	holdsCapacity := func(claim position.Claim) bool {
		return claim.Kind == position.KindAward && claim.Concerns(order.Scope)
	}
	offset := f.findOffsetBound(order.ID)
	switch {
	case scope.countByLimit[wire.LimitOperatorStop] > 0 && scope.available.Clamp(remaining) != remaining:
		return "an operator's stop holds sites of its scope at 0 W"
	case offset != nil && offset.Excess != 0:
		return "it would offset the trades inside its scope beyond the maximum power of its token"
	case withheld > tolerance && f.chargesForReserve:
		return "the standby commitment needs the remaining charge, and takes precedence"
	case units.LimitAmount(withheld, target).Abs() > tolerance && slices.ContainsFunc(f.claims, holdsCapacity):
		return "a capacity award holds the remaining power or energy, and takes precedence"
	case units.LimitAmount(withheld, target).Abs() > tolerance && f.hasScheduleIn(order.Scope) && !order.TakesSoldEnergy:
		return SoldEnergyReason
	case offset != nil && withheld.Abs() > tolerance:
		return "it would replace a trade inside its scope beyond the maximum power of its token"
	case (attainable - scope.available.Clamp(remaining)).Abs() > tolerance:
		var regions []string
		children := dispatch.ListChildren(f.targets, order.Scope)
		for _, other := range children[:min(len(children), maxNamedScopeCount)] {
			regions = append(regions, f.names.GetPath(other.Region))
		}
		if len(children) > len(regions) {
			regions = append(regions, "others")
		}
		return fmt.Sprintf("a regional order takes precedence, or a regional sale or signal, in %s",
			strings.Join(regions, " and "))
	default:
		return ""
	}
}

// findOffsetBound returns nil unless the order has a token with a maximum power, and a trade inside its scope.
func (f *fleetSummary) findOffsetBound(id fleet.OrderID) *position.OffsetBound {
	for index := range f.restrictedClaims {
		if claim := &f.restrictedClaims[index]; claim.Offset != nil && claim.ID == uint64(id) {
			return claim.Offset
		}
	}
	return nil
}

// findPhysicalCause says why the scope's sites miss target although no other claim binds.
func (s *scopeSummary) findPhysicalCause(target units.Watts) string {
	switch remaining := target - s.unconfirmedPower; {
	case target.Abs() > s.RatedPower:
		return "the target, with any signal, exceeds the rated power of the sites"
	case s.available.Clamp(remaining) == remaining:
		return "the batteries do not deliver their setpoints"
	case s.ReachableCount < s.SiteCount:
		return "sites are out of contact, and the others lack the power or the charge"
	default:
		return "the sites lack the power or the charge within their floors and limits"
	}
}
