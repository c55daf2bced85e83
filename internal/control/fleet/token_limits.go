package fleet

import (
	"cmp"
	"maps"
	"slices"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// RefusedForbidden is the code of a change that exceeds the scope or the power of its actor's token.
const RefusedForbidden RefusalCode = "forbidden"

// tradeChange is the part of a change that a restricted token bounds.
type tradeChange struct {
	operation Operation
	path      string
	// claims holds the power that the change adds. They share one Kind and ID.
	claims []position.Claim
}

// checkTokenLimits refuses a change outside the scope of its actor's token, or above its power. It is part of the
// state machine, so that concurrent requests cannot exceed the power together.
func (t *transaction) checkTokenLimits(change *Change) (Operation, *Refusal) {
	index := t.Tokens.FindName(change.Actor)
	if index < 0 || !t.Tokens[index].IsRestricted() {
		return "", nil
	}
	token, trade := &t.Tokens[index], t.describeTradeChange(change)
	scope, refusal := t.FindScope(trade.path)
	if trade.operation == "" || refusal != nil {
		return "", nil // The change is no trade, or its own check refuses it.
	}
	if permitted, refusal := t.FindScope(token.Scope); refusal != nil || !scopetree.Contains(permitted, scope) {
		return trade.operation, newRefusal(
			RefusedForbidden,
			"token %q is restricted to the scope %q, and the change is for %s",
			token.Name,
			token.Scope,
			scopetree.Scope{Path: trade.path},
		)
	}
	if token.MaxPower != 0 && trade.operation == OperationSetPrices &&
		change.Economics.SetPrices.Market == commercial.DayAhead {
		return trade.operation, newRefusal(RefusedForbidden,
			"token %q has a maximum power, so it may not set day-ahead prices, which the sites follow at any power",
			token.Name)
	}
	if token.MaxPower == 0 || len(trade.claims) == 0 {
		return "", nil
	}
	if !t.CountsOffsetsInTokenPower() {
		replaced := trade.claims[0]
		others := slices.DeleteFunc(t.listActorClaims(matchName(token)), func(claim position.Claim) bool {
			return claim.Kind == replaced.Kind && claim.ID == replaced.ID && claim.Scope == scope
		})
		return trade.operation, checkTotalPower(token, append(others, trade.claims...), t.command.Time)
	}
	for index := range trade.claims {
		trade.claims[index].Scope = scope
	}
	return trade.operation, t.checkTokenPower(token, trade.claims)
}

// CountsOffsetsInTokenPower reports whether a token's maximum power includes the power with which its orders offset the
// trades inside their scopes.
func (s *State) CountsOffsetsInTokenPower() bool { return s.HasCurrentVersion() }

// matchName returns a function that reports whether an actor is token.
func matchName(token *credential.Token) func(string) bool {
	return func(actor string) bool { return actor == token.Name }
}

// checkTokenPower checks the trades of token, in which added replace those with their Kind, ID and Scope.
func (t *transaction) checkTokenPower(token *credential.Token, added []position.Claim) *Refusal {
	listClaims := func(matchesActor func(string) bool) []position.Claim {
		return append(slices.DeleteFunc(t.listActorClaims(matchesActor), func(claim position.Claim) bool {
			return claim.Kind == added[0].Kind && claim.ID == added[0].ID && claim.Scope == added[0].Scope
		}), added...)
	}
	var counted []position.Claim
	ordersByScope := map[int][]position.Claim{}
	for _, claim := range listClaims(matchName(token)) {
		if claim.Kind == position.KindOrder {
			ordersByScope[claim.Scope] = append(ordersByScope[claim.Scope], claim)
		} else {
			counted = append(counted, claim)
		}
	}
	var all []position.Claim
	if len(ordersByScope) > 0 {
		all = listClaims(func(string) bool { return true })
	}
	for _, scope := range slices.Sorted(maps.Keys(ordersByScope)) {
		claims := ordersByScope[scope]
		for _, claim := range all {
			if claim.Scope != scope && scopetree.Contains(scope, claim.Scope) {
				claims = append(claims, claim)
			}
		}
		for _, interval := range position.New(t.command.Time, 0, claims).ListIntervals() {
			extremes, refusal := listOrderExtremes(token, scope, interval)
			if refusal != nil {
				return refusal
			}
			counted = append(counted, extremes...)
		}
	}
	return checkTotalPower(token, counted, t.command.Time)
}

// listOrderExtremes returns the highest discharge and charge that the orders of scope can cause in interval, whose other
// claims lie inside scope. An order offsets those (D4), and any of them may be withdrawn.
func listOrderExtremes(token *credential.Token, scope int, interval position.Interval) ([]position.Claim, *Refusal) {
	var inner lease.PowerRange
	var powers []units.Watts
	hasAward, innerOrders := false, map[int]lease.PowerRange{}
	for _, claim := range interval.Claims {
		if claim.Scope == scope {
			powers = append(powers, claim.Power)
			continue
		}
		added := lease.PowerRange{Min: min(claim.Power, 0), Max: max(claim.Power, 0)}
		if counted := innerOrders[claim.Scope]; claim.Kind == position.KindOrder { // A scope runs one order at a time.
			innerOrders[claim.Scope] = lease.PowerRange{
				Min: min(counted.Min, added.Min),
				Max: max(counted.Max, added.Max),
			}
			added = lease.PowerRange{Min: min(added.Min-counted.Min, 0), Max: max(added.Max-counted.Max, 0)}
		}
		inner.Min, inner.Max = inner.Min+added.Min, inner.Max+added.Max
		hasAward = hasAward || claim.Kind == position.KindCapacity
	}
	if len(powers) == 0 {
		return nil, nil
	}
	if hasAward {
		return nil, newRefusal(
			RefusedForbidden,
			"token %q has a maximum power, and at %s its order would offset an award inside its scope, whose base has no bound",
			token.Name,
			interval.Start.FormatRFC3339(),
		)
	}
	return []position.Claim{
		{Start: interval.Start, End: interval.End, Power: max(slices.Max(powers)-inner.Min, 0)},
		{Start: interval.Start, End: interval.End, Power: min(slices.Min(powers)-inner.Max, 0)},
	}, nil
}

// CheckTokenLimits returns the refusal of checkTokenLimits for a change that would be saved now.
func (s *State) CheckTokenLimits(change *Change, now UnixMilli) *Refusal {
	_, refusal := (&transaction{State: s, command: &Command{Time: now}}).checkTokenLimits(change)
	return refusal
}

// describeTradeChange returns no operation unless change creates, changes or ends a trade, or sets prices.
func (t *transaction) describeTradeChange(change *Change) tradeChange {
	now := t.command.Time
	switch {
	case change.PlaceOrder != nil:
		order := Order{OrderRequest: *change.PlaceOrder}
		order.Start = cmp.Or(order.Start, now)
		return tradeChange{OperationPlaceOrder, order.Region, []position.Claim{order.getRequestedClaim()}}
	case change.CancelOrder != 0:
		if order := t.Orders.Find(change.CancelOrder); order != nil {
			return tradeChange{operation: OperationCancelOrder, path: order.Region}
		}
	case change.SetAward != nil || change.WithdrawAward != "" || change.SetSignal != nil && change.SetSignal.Award != "":
		return t.describeAwardChange(change)
	case change.SetSignal != nil:
		value := change.SetSignal
		claim := position.Claim{Kind: position.KindSignal, Start: now, End: now.Add(value.Timeout), Power: value.Power}
		return tradeChange{OperationStartSignal, value.Region, []position.Claim{claim}}
	case change.SetSchedule != nil:
		request := change.SetSchedule
		claims := (&Schedule{ID: request.ID}).ListClaims(request.Intervals)
		if request.ID == 0 {
			return tradeChange{OperationSubmitSchedule, request.Region, claims}
		}
		if schedule := t.Schedules.Find(request.ID); schedule != nil {
			return tradeChange{OperationAmendSchedule, schedule.Region, claims}
		}
	case change.WithdrawSchedule != 0:
		if schedule := t.Schedules.Find(change.WithdrawSchedule); schedule != nil {
			return tradeChange{operation: OperationWithdrawSchedule, path: schedule.Region}
		}
	case change.Economics != nil && change.Economics.SetPrices != nil:
		return tradeChange{operation: OperationSetPrices, path: change.Economics.SetPrices.Region}
	}
	return tradeChange{}
}

// getRequestedClaim ignores the order that will replace o, which may be cancelled. It has no ID, because the orders of
// one scope never run together.
func (o *Order) getRequestedClaim() position.Claim {
	return position.Claim{
		Kind: position.KindOrder, Scope: o.Scope, Power: o.Power,
		Start: o.Start, End: cmp.Or(o.GetEnd(), position.NoEnd),
	}
}

// listActorClaims returns the claims of the open trades that an actor who satisfies matchesActor changed last.
func (t *transaction) listActorClaims(matchesActor func(string) bool) (claims []position.Claim) {
	for index := range t.Orders.Open {
		if order := &t.Orders.Open[index]; matchesActor(order.Actor) {
			claims = append(claims, order.getRequestedClaim())
		}
	}
	for index := range t.Schedules.Open {
		if schedule := &t.Schedules.Open[index]; matchesActor(schedule.Actor) {
			claims = append(claims, schedule.ListClaims(schedule.ListRemaining(t.command.Time))...)
		}
	}
	claims = t.appendActorAwardClaims(claims, matchesActor)
	for index := range t.Signals {
		if matchesActor(t.Signals[index].Actor) {
			claims = t.Signals[index : index+1].appendClaims(claims)
		}
	}
	return claims
}

// checkTotalPower refuses claims if from now on those of one direction ever add up to more than token.MaxPower.
func checkTotalPower(token *credential.Token, claims []position.Claim, now UnixMilli) *Refusal {
	type step struct {
		at       UnixMilli
		change   units.Watts
		isCharge bool
	}
	var steps []step
	for _, claim := range claims {
		if start, power := max(claim.Start, now), claim.Power.Abs(); start < claim.End {
			steps = append(steps, step{start, power, claim.Power < 0}, step{claim.End, -power, claim.Power < 0})
		}
	}
	slices.SortStableFunc(steps, func(a, b step) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.change, b.change))
	})
	totals := map[bool]units.Watts{}
	for _, step := range steps {
		if totals[step.isCharge] += step.change; totals[step.isCharge] > token.MaxPower {
			return newRefusal(RefusedForbidden,
				"token %q may trade %g kW in each direction, and its trades would reach %g kW at %s",
				token.Name, token.MaxPower.KW(), totals[step.isCharge].KW(), step.at.FormatRFC3339())
		}
	}
	return nil
}
