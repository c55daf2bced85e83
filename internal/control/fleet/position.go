package fleet

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
)

// GetPosition returns every claim from now on (D4). Its time does not depend on the number of sites.
func (s *State) GetPosition(now UnixMilli) position.Position {
	commitment := s.Ledger.Policy.Commitment
	overridesAt := s.PendingCommitment.OverridesAt
	for _, part := range s.ListRefills() {
		overridesAt = min(cmp.Or(overridesAt, position.NoEnd), part.OverridesAt)
	}
	claims := []position.Claim{
		{
			Kind: position.KindCommitment, Scope: dispatch.FleetRegion, End: position.NoEnd, Energy: commitment,
			OverridesAt: overridesAt,
		},
		{
			Kind: position.KindContingency, Scope: dispatch.FleetRegion, End: position.NoEnd,
			Energy: max(s.Ledger.Confirmed-s.Ledger.Policy.GetCommitment(), 0),
		},
	}
	for _, raise := range s.Raises.Open {
		if scope, _ := s.FindScope(raise.Region); !raise.HasEnded { // A raise of listed sites has no region.
			claims = append(claims, position.Claim{
				Kind: position.KindRaise, ID: uint64(raise.ID), Scope: scope, Start: raise.ReadyBy, End: raise.Until,
			})
		}
	}
	for _, call := range s.Calls.ListOpen() {
		claims = append(claims, s.GetCallClaim(&call))
	}
	for index := range s.Schedules.Open {
		schedule := &s.Schedules.Open[index]
		claims = append(claims, schedule.ListClaims(schedule.ListRemaining(now))...)
	}
	claims = append(s.Awards.appendClaims(claims, now), s.Orders.listOpenClaims()...)
	return position.New(now, len(s.Regions), s.Signals.appendClaims(claims))
}

// HasPowerClaims reports whether a call, an award, a schedule, an order or a signal is open.
func (s *State) HasPowerClaims() bool {
	tradeCount := len(s.Schedules.Open) + len(s.Awards.Open) + len(s.Orders.Open)
	return tradeCount+len(s.Signals.appendClaims(nil))+len(s.Calls.ListOpen()) > 0
}

// HasSoldEnergy reports whether the sites must prepare for a claim: a schedule, an award, an announced call, or an order that
// was placed before its start.
func (s *State) HasSoldEnergy() bool {
	return len(s.Schedules.Open)+len(s.Awards.Open) > 0 ||
		slices.ContainsFunc(s.Orders.Open, func(order Order) bool { return order.Start > order.SavedAt }) ||
		s.Calls.HasScheduled()
}

// HasScheduled reports whether a call is announced.
func (l CallLog) HasScheduled() bool {
	return slices.ContainsFunc(l.ListOpen(), func(call Call) bool { return call.State == CallScheduled })
}

// ListActiveClaims returns the claims on power at the given time, to which the state must have advanced.
func (s *State) ListActiveClaims(at UnixMilli) (claims []position.Claim) {
	claims = slices.Grow(claims, s.Orders.countActive())
	for _, call := range s.Calls.ListActive() {
		claims = append(claims, s.GetCallClaim(&call))
	}
	for index := range s.Schedules.Open {
		schedule := &s.Schedules.Open[index]
		if remaining := schedule.ListRemaining(at); len(remaining) > 0 && remaining[0].Start <= at {
			claims = append(claims, schedule.ListClaims(remaining[:1])...)
		}
	}
	for index := range s.Orders.Open {
		if order := &s.Orders.Open[index]; order.State == OrderActive {
			claims = append(claims, order.GetClaim())
		}
	}
	claims = s.Signals.appendClaims(s.appendAwardClaims(claims, at))
	for index := range claims {
		claims[index].Reach = s.ReachBounds.GetReach(claims[index].Scope)
	}
	return claims
}

// ListDisplacements returns what orders and calls have displaced of a schedule, and will, as far as they are kept.
func (s *State) ListDisplacements(schedule *Schedule) []position.Displacement {
	if len(schedule.Intervals) == 0 {
		return nil
	}
	start, end, claims := schedule.Intervals[0].Start, schedule.GetEnd(), schedule.ListClaims(schedule.Intervals)
	addClaim := func(claim position.Claim) {
		if claim.Start < end && claim.End > start &&
			(claim.Kind == position.KindCall || claim.Scope == schedule.Scope) {
			claims = append(claims, claim)
		}
	}
	for index := len(s.Orders.Closed) - 1; index >= 0 && s.Orders.Closed[index].ClosedAt > start; index-- {
		addClaim(s.Orders.Closed[index].GetClaim())
	}
	for _, claim := range s.Orders.listOpenClaims() {
		addClaim(claim)
	}
	for index := range s.Calls {
		for _, claim := range s.listCallClaims(&s.Calls[index]) {
			addClaim(claim)
		}
	}
	return position.New(start, len(s.Regions), claims).ListDisplacements()
}

// listOpenClaims returns the claims of the open orders. Each ends when the next one of its scope replaces it.
func (b *OrderBook) listOpenClaims() (claims []position.Claim) {
	nextStarts := map[int]UnixMilli{}
	for index := len(b.Open) - 1; index >= 0; index-- {
		claim := b.Open[index].GetClaim()
		claim.End = min(claim.End, cmp.Or(nextStarts[claim.Scope], position.NoEnd))
		claims, nextStarts[claim.Scope] = append(claims, claim), claim.Start
	}
	return claims
}

// ListClaims returns a claim for each of intervals, as a part of the schedule.
func (s *Schedule) ListClaims(intervals []ScheduleInterval) []position.Claim {
	claims := make([]position.Claim, len(intervals))
	for index, interval := range intervals {
		claims[index] = position.Claim{
			Kind: position.KindSchedule, ID: uint64(s.ID), Scope: s.Scope,
			Start: interval.Start, End: interval.End, Power: interval.Power, OfflineDuration: s.OfflineDuration,
		}
	}
	return claims
}

// CallOverrunTime is the time by which the claim of a call outlasts its energy.
const CallOverrunTime = callResponseTime

// GetCallClaim returns a call's claim, which it has from the moment at which it is announced (D5).
func (s *State) GetCallClaim(call *Call) position.Claim {
	refillTime := call.RefillTime
	if call.State == CallActive && s.Ledger.Policy.IsCalled { // Calls without a gap share the shortest time.
		refillTime = min(refillTime, s.Refill.Time)
	}
	return position.Claim{
		Kind: position.KindCall, ID: uint64(call.ID), Scope: dispatch.FleetRegion, Start: call.Start, End: call.End,
		Power: call.GetPower(), Energy: min(call.GetEnergy(), s.Ledger.Policy.Commitment),
		IsExclusive: call.SuspendsOrders, DisplacesWholeScope: !s.LimitsCallDisplacement(), RefillTime: refillTime,
		OfflineDuration: call.OfflineDuration, SumsAwardsWithSignal: !s.DisplacesAwardsSeparately(),
	}
}

// GetClaim returns the claim of an open order, or that which a closed one had.
func (o *Order) GetClaim() position.Claim {
	claim := position.Claim{
		Kind: position.KindOrder, ID: uint64(o.ID), Scope: o.Scope,
		Start: o.GetRunStart(), End: cmp.Or(o.GetEnd(), position.NoEnd), Power: o.Power,
		TakesSoldEnergy: o.TakesSoldEnergy,
	}
	if o.ClosedAt != 0 {
		claim.End = o.GetRunEnd()
	}
	return claim
}

func (s Signals) appendClaims(claims []position.Claim) []position.Claim {
	for _, signal := range s {
		if !signal.IsExpired && signal.AwardID == 0 {
			claims = append(claims, position.Claim{
				Kind: position.KindSignal, Scope: signal.Scope,
				Start: signal.SavedAt, End: signal.GetExpiry(), Power: signal.Power,
				TakesSoldEnergy: signal.TakesSoldEnergy,
			})
		}
	}
	return claims
}
