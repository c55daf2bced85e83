package fleet

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// restrictedOrder is an active order whose token has a maximum power.
type restrictedOrder struct {
	claim *position.Claim
	token *credential.Token
}

// getOwnPart returns the part of added, which the order adds to the inner targets, that is no offset of those.
func (o restrictedOrder) getOwnPart(added units.Watts) units.Watts {
	return units.LimitAmount(added, o.claim.Power)
}

func convertToMagnitudes(power units.Watts) allowance.Powers {
	return allowance.ConvertRange(lease.PowerRange{}.Extend(power))
}

// RestrictOffsets changes the orders of active, which lists the claims of the given time, so that they offset the trades
// inside their scopes only within the maximum powers of their tokens. It returns the orders that it has changed.
// checkTokenPower cannot prevent that excess, because another actor may add an inner trade later.
func (s *State) RestrictOffsets(active []position.Claim, at UnixMilli) (changed []OrderID) {
	orders := s.listRestrictedOrders(active)
	if len(orders) == 0 {
		return nil
	}
	added, used := position.ListAddedPowers(active), map[*credential.Token]allowance.Powers{}
	hasOffset := func(order restrictedOrder) bool {
		return order.getOwnPart(added[order.claim.ID]) != added[order.claim.ID]
	}
	if !slices.ContainsFunc(orders, hasOffset) {
		return nil
	}
	counted := make([]allowance.Powers, len(orders))
	for index, order := range orders {
		if _, exists := used[order.token]; !exists {
			used[order.token] = s.sumOtherTrades(order.token, at)
		}
		counted[index] = convertToMagnitudes(order.getOwnPart(added[order.claim.ID]))
		used[order.token] = used[order.token].Add(counted[index])
	}
	for index, order := range orders {
		others, power := used[order.token].Subtract(counted[index]), added[order.claim.ID]
		left := allowance.Powers{order.token.MaxPower, order.token.MaxPower}.Subtract(others).Max(counted[index])
		permitted := left.GetRange().Clamp(power)
		if used[order.token] = others.Add(convertToMagnitudes(permitted)); permitted != power {
			order.claim.Power += permitted - power
			added, changed = position.ListAddedPowers(active), append(changed, OrderID(order.claim.ID))
		}
	}
	return changed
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
