package round

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
)

// blockingLimitsInterval is the least time between two passes of listBlockingLimits.
const blockingLimitsInterval = time.Second

// blockingLimit is a limit below the power that its sites could deliver under the limits inside it.
type blockingLimit struct {
	scope scopetree.Scope
	// siteScope is the scope index of one of its sites.
	siteScope int
	blocked   allowance.Powers
	savedAt   fleet.UnixMilli
}

// blockingLimits caches the result of listBlockingLimits.
type blockingLimits struct {
	limits     []blockingLimit
	computedAt fleet.UnixMilli
}

// listBlockingLimits visits every limited site, so a round with a request gets the previous result.
func (l *leader) listBlockingLimits(command *fleet.Command) []blockingLimit {
	cache, book := &l.limits.blocking, &l.State.Limits
	if len(command.Requests) > 0 || (command.Time-cache.computedAt).GetOffset().Abs() < blockingLimitsInterval {
		return cache.limits
	}
	// enclosing lists the limit itself, and then those around it.
	type limitSum struct {
		enclosing []int
		siteScope int
		reach     allowance.Powers
	}
	sums := make([]limitSum, len(book.Limits))
	for position := range book.Rows {
		site, enclosing := book.Rows[position].Site, book.ListLimits(position)
		if len(enclosing) == 0 || int(site) >= len(l.dispatch.inputs) {
			continue
		}
		input := &l.dispatch.inputs[site]
		headroom := input.SilentHeadroom
		if input.isResponsive {
			headroom = input.allowanceHeadroom
		}
		sums[enclosing[0]].reach = sums[enclosing[0]].reach.Add(getMagnitudes(input.reach.Add(headroom)))
		for depth := 0; depth < len(enclosing) && sums[enclosing[depth]].enclosing == nil; depth++ {
			sum := &sums[enclosing[depth]]
			sum.enclosing, sum.siteScope = enclosing[depth:], l.State.GetSiteScope(site)
		}
	}
	var innerFirst []*limitSum
	for index := range sums {
		if sums[index].enclosing != nil {
			innerFirst = append(innerFirst, &sums[index])
		}
	}
	slices.SortStableFunc(
		innerFirst,
		func(x, y *limitSum) int { return cmp.Compare(len(y.enclosing), len(x.enclosing)) },
	)
	*cache = blockingLimits{computedAt: command.Time}
	for _, sum := range innerFirst {
		limit := &book.Limits[sum.enclosing[0]]
		passed := sum.reach.Min(limit.GetPower(command.Time))
		if passed != sum.reach {
			blocked := sum.reach.Subtract(passed)
			loweredAt := limit.GetLoweredAt()
			cache.limits = append(cache.limits, blockingLimit{limit.Scope, sum.siteScope, blocked, loweredAt})
		}
		if len(sum.enclosing) > 1 {
			sums[sum.enclosing[1]].reach = sums[sum.enclosing[1]].reach.Add(passed)
		}
	}
	return cache.limits
}
