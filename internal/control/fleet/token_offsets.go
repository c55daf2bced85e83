package fleet

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// restrictedOrder is an active order whose token has a maximum power.
type restrictedOrder struct {
	claim *position.Claim
	token *credential.Token
}

func convertToMagnitudes(power units.Watts) allowance.Powers {
	return allowance.ConvertRange(lease.PowerRange{}.Extend(power))
}

// RestrictOffsets changes the orders of active, which lists the claims of the given time, so that they offset the trades
// inside their scopes, and replace what those lack, only within the maximum powers of their tokens.
// checkTokenPower cannot prevent that excess, because another actor may add an inner trade later.
func (s *State) RestrictOffsets(active []position.Claim, at UnixMilli) {
	orders := s.listRestrictedOrders(active)
	if len(orders) == 0 {
		return
	}
	enclosing := findEnclosingScopes(active)
	isEnclosing := func(order restrictedOrder) bool { return enclosing[order.claim.Scope] }
	if !slices.ContainsFunc(orders, isEnclosing) {
		return
	}
	// Each order keeps its requested power, which it delivers if the inner trades fail.
	unused, enclosingCounts := map[*credential.Token]allowance.Powers{}, map[*credential.Token]units.Watts{}
	for _, order := range orders {
		token := order.token
		if _, exists := unused[token]; !exists {
			unused[token] = allowance.Powers{token.MaxPower, token.MaxPower}.Subtract(s.sumOtherTrades(token, at))
		}
		unused[token] = unused[token].Subtract(convertToMagnitudes(order.claim.Power))
	}
	orders = slices.DeleteFunc(orders, func(order restrictedOrder) bool { return !isEnclosing(order) })
	added, assigned := position.ListAddedPowers(active), make([]allowance.Powers, len(orders))
	for index, order := range orders {
		requested, power := convertToMagnitudes(order.claim.Power), added[order.claim.ID]
		permitted := requested.Add(unused[order.token]).GetRange().Clamp(power)
		assigned[index] = requested.Max(convertToMagnitudes(permitted))
		unused[order.token] = unused[order.token].Subtract(assigned[index].Subtract(requested))
		enclosingCounts[order.token]++
		order.claim.Offset = &position.OffsetBound{Excess: permitted - power}
		if permitted != power {
			order.claim.Power += permitted - power
			added = position.ListAddedPowers(active)
		}
	}
	for index, order := range orders { // A token's orders share its remaining power equally.
		for direction, power := range unused[order.token] {
			assigned[index][direction] += power / enclosingCounts[order.token]
		}
		order.claim.Offset.Range = assigned[index].GetRange()
	}
}

// findEnclosingScopes marks the scopes that have a claim with power strictly inside them.
func findEnclosingScopes(active []position.Claim) map[int]bool {
	enclosing := map[int]bool{}
	for index := range active {
		for scope := active[index].Scope; scope != scopetree.Fleet && active[index].Kind.HasPower(); {
			scope = scopetree.GetParent(scope)
			enclosing[scope] = true
		}
	}
	return enclosing
}

// listRestrictedOrders returns the orders of active that may offset a trade beyond a maximum power, the innermost first.
func (s *State) listRestrictedOrders(active []position.Claim) (orders []restrictedOrder) {
	if len(active) < 2 || len(s.Orders.Open) == 0 {
		return nil
	}
	tokens := map[string]*credential.Token{}
	for index := range s.Tokens {
		if token := &s.Tokens[index]; token.MaxPower != 0 {
			tokens[token.Name] = token
		}
	}
	if len(tokens) == 0 {
		return nil
	}
	tokensByOrder := map[uint64]*credential.Token{}
	for index := range s.Orders.Open {
		if order := &s.Orders.Open[index]; tokens[order.Actor] != nil {
			tokensByOrder[uint64(order.ID)] = tokens[order.Actor]
		}
	}
	for index := range active {
		if claim := &active[index]; claim.Kind == position.KindOrder && tokensByOrder[claim.ID] != nil {
			orders = append(orders, restrictedOrder{claim, tokensByOrder[claim.ID]})
		}
	}
	slices.SortFunc(orders, func(x, y restrictedOrder) int { return cmp.Compare(y.claim.Scope, x.claim.Scope) })
	return orders
}

// sumOtherTrades returns the power of the schedules, awards and signals of token at the given time.
func (s *State) sumOtherTrades(token *credential.Token, at UnixMilli) (sum allowance.Powers) {
	for _, claim := range (&transaction{State: s, command: &Command{Time: at}}).listActorClaims(matchName(token)) {
		if claim.Kind != position.KindOrder && claim.Start <= at && at < claim.End {
			sum = sum.Add(convertToMagnitudes(claim.Power))
		}
	}
	return sum
}
