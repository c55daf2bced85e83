package settlement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// Energies holds an energy for each zone of a partition.
type Energies = scopetree.Amounts[units.WattHours]

// claim is a line's span in one segment: a period in which no trade starts, ends or changes its power.
type claim struct {
	*Line
	span Span
}

// AttributeEnergy returns the energy of each of trades in a period in which none starts, ends or changes its power.
// metered has a zone for the scope of each.
func AttributeEnergy(trades []Trade, period Period, metered Energies) []Metering {
	lines, meterings := make([]Line, len(trades)), make([]Metering, len(trades))
	for index, trade := range trades {
		lines[index] = Line{
			Trade:    trade,
			Metering: Metering{RegionEnergy: make([]units.WattHours, metered.RegionCount)},
		}
	}
	attributeSegment(listPointers(lines), period, metered, noCallLimit)
	for index := range lines {
		meterings[index] = lines[index].Metering
	}
	return meterings
}

func listPointers(lines []Line) []*Line {
	pointers := make([]*Line, len(lines))
	for index := range lines {
		pointers[index] = &lines[index]
	}
	return pointers
}

// noCallLimit is a callLimit that never applies.
const noCallLimit units.WattHours = math.MaxInt64

// attributeSegment divides the energy that each zone metered in segment among the lines. Each watt-hour goes to at
// most one line, in the order of their ranks (D1). The calls take at most callLimit from other trades.
func attributeSegment(lines []*Line, segment Period, metered Energies, callLimit units.WattHours) {
	calls, scopes := selectClaims(lines, segment)
	fleetClaims := scopes[dispatch.FleetRegion]
	own, remaining := separateScopes(calls, scopes, segment, metered)
	called := takeCalledEnergy(calls, fleetClaims, segment, own, remaining, callLimit)
	var trades []claim
	var shortfalls []units.WattHours
	divideScope := func(claims []claim, energy, inner units.WattHours, take func(claim, units.WattHours)) {
		due := listDueEnergies(claims, segment, inner)
		parts := divideAmongTrades(energy, claims, due)
		limitCanceledEnergy(parts, claims, segment, inner)
		for index, part := range parts {
			if take(claims[index], part); claims[index].isOrder() {
				claims[index].Displaced += inner
			}
			trades = append(trades, claims[index])
			shortfalls = append(shortfalls, min(max(due[index]-part, 0), max(due[index], 0)))
		}
	}
	for zone, energy := range own.ByZone {
		if scope := own.GetScope(zone); len(scopes[scope]) > 0 {
			divideScope(scopes[scope], energy, own.Sum(scope)-energy, func(c claim, part units.WattHours) {
				c.RegionEnergy[scopetree.GetRegion(scope)] += part
			})
		}
	}
	divideScope(fleetClaims, sumEnergy(remaining.ByZone), sumEnergy(own.ByZone), func(c claim, part units.WattHours) {
		c.takeEnergy(part, remaining)
	})
	// The trades would have had the energy that the calls took.
	units.ReduceProportionally(shortfalls, called)
	for index, trade := range trades {
		trade.Displaced += shortfalls[index]
	}
}

// divideAmongTrades divides total among the trades of one scope, which ask for due. A shortfall comes out of a signal
// before it comes out of a schedule, because a signal yields to sold energy (D1).
func divideAmongTrades(total units.WattHours, trades []claim, due []units.WattHours) []units.WattHours {
	// An award outranks the other trades, so they bear a shortfall as far as their energy goes (C1).
	if award := slices.IndexFunc(trades, claim.isAward); award >= 0 && len(trades) > 1 {
		others, otherDue := slices.Delete(
			slices.Clone(trades),
			award,
			award+1,
		), slices.Delete(
			slices.Clone(due),
			award,
			award+1,
		)
		rest := sumEnergy(otherDue) - units.LimitAmount(sumEnergy(due)-total, sumEnergy(otherDue))
		return slices.Insert(divideAmongTrades(rest, others, otherDue), award, total-rest)
	}
	signal := slices.IndexFunc(trades, func(c claim) bool { return c.Kind == KindSignal })
	if signal >= 0 && !slices.ContainsFunc(trades, claim.isOrder) {
		due = slices.Clone(due)
		due[signal] -= units.LimitAmount(sumEnergy(due)-total, due[signal])
	}
	return divideEnergy(total, due)
}

func (c claim) isAward() bool { return c.Kind == KindAward }

func (c claim) isOrder() bool { return c.Kind == KindOrder }

// listDueEnergies returns what each trade of one scope must deliver beside inner, the energy of the trades inside that
// scope. An order includes their targets, so it is not expected to deliver that part (D4).
func listDueEnergies(claims []claim, segment Period, inner units.WattHours) []units.WattHours {
	due := listEnergies(claims, segment)
	if index := slices.IndexFunc(claims, claim.isOrder); index >= 0 {
		due[index] -= inner
	}
	return due
}

// separateScopes divides the metered energy into that for the trades of each zone's scope, and by region that for the
// fleet's.
func separateScopes(calls []claim, scopes map[int][]claim, segment Period, metered Energies) (own, remaining Energies) {
	claims := slices.Concat(calls, slices.Concat(slices.Collect(maps.Values(scopes))...))
	getDue := func(index int) units.WattHours { return claims[index].span.getEnergy(segment) }
	active := convertClaims(claims)
	for index := range active {
		active[index].Reach = claims[index].span.getReachEnergy(segment)
	}
	own = position.ComputeOwnParts(active, getDue, metered)
	carried := slices.DeleteFunc(slices.Concat(calls, scopes[dispatch.FleetRegion]), claim.isOrder)
	position.LimitCarriedParts(
		own,
		metered,
		slices.Collect(maps.Keys(scopes)),
		sumEnergy(listEnergies(carried, segment))+position.ComputeRechargeOffset(active, getDue, metered),
	)
	remaining = scopetree.ByRegion(metered.SumRegions())
	for region, energy := range own.SumRegions() {
		remaining.ByZone[region] -= energy
	}
	return own, remaining
}

// takeCalledEnergy moves the energy of calls out of remaining and, if that is too little, out of own.
// It returns that energy. Without fleetClaims, the calls also get what the fleet delivered beyond them.
func takeCalledEnergy(calls, fleetClaims []claim, segment Period, own, remaining Energies,
	limit units.WattHours,
) units.WattHours {
	if len(calls) == 0 {
		return 0
	}
	requested := listEnergies(calls, segment)
	due := min(max(sumEnergy(own.ByZone)+sumEnergy(remaining.ByZone), 0), sumEnergy(requested), limit)
	// A fleet order below the regions' targets charges the difference, which hides that much of the calls in remaining.
	charged := min(sumEnergy(listDueEnergies(fleetClaims, segment, sumEnergy(own.ByZone))), 0)
	available := max(sumEnergy(remaining.ByZone)-charged, 0)
	if len(fleetClaims) > 0 {
		available = min(available, due)
	}
	takeFrom := func(pool Energies, energy units.WattHours) {
		for index, part := range divideEnergy(energy, requested) {
			calls[index].takeEnergy(part, pool)
		}
	}
	takeFrom(remaining, available)
	takeFrom(own, max(due-available, 0))
	return max(due, available)
}

// claimKinds gives each Kind its rank in the position.
var claimKinds = map[Kind]position.Kind{
	KindCall: position.KindCall, KindSchedule: position.KindSchedule,
	KindOrder: position.KindOrder, KindSignal: position.KindSignal, KindAward: position.KindAward,
}

func convertClaims(claims []claim) []position.Claim {
	converted := make([]position.Claim, len(claims))
	for index, c := range claims {
		converted[index] = position.Claim{Kind: claimKinds[c.Kind], Scope: c.Scope, Power: c.span.Power}
	}
	return converted
}

// selectClaims returns the standby calls, and by scope the other trades that dispatch followed in segment.
// It records on each line whether it applied or was displaced.
func selectClaims(lines []*Line, segment Period) (calls []claim, scopes map[int][]claim) {
	var claims []claim
	for _, line := range lines {
		if spans := line.selectSpans(segment); len(spans) > 0 {
			claims = append(claims, claim{line, spans[0]})
		}
	}
	active, scopes := convertClaims(claims), map[int][]claim{}
	for index, c := range claims {
		// A displacer that an earlier metering lacked ran after a clock step back, when c had been delivered.
		if position.FindDisplacer(active, &active[index]) != nil && !segment.overlapsAny(c.previouslyApplied) {
			c.Displaced += c.span.getRequested(segment)
			continue
		}
		c.Applied = appendPeriod(c.Applied, segment)
		if c.Kind == KindCall {
			calls = append(calls, c)
		} else {
			scopes[c.Scope] = append(scopes[c.Scope], c)
		}
	}
	return calls, scopes
}

// appendPeriod extends the last of periods if next is adjacent to it.
func appendPeriod(periods []Period, next Period) []Period {
	if last := len(periods) - 1; last >= 0 && periods[last].End == next.Start {
		periods[last].End = next.End
		return periods
	}
	return append(periods, next)
}

func listEnergies(claims []claim, segment Period) []units.WattHours {
	energies := make([]units.WattHours, len(claims))
	for index, c := range claims {
		energies[index] = c.span.getEnergy(segment)
	}
	return energies
}

// takeEnergy moves energy from the zones of pool to the line.
func (l *Line) takeEnergy(energy units.WattHours, pool Energies) {
	if energy == 0 && sumEnergy(pool.ByZone) != 0 {
		return
	}
	for zone, part := range divideEnergy(energy, pool.ByZone) {
		l.RegionEnergy[scopetree.GetRegion(pool.GetScope(zone))] += part
		pool.ByZone[zone] -= part
	}
}

// divideEnergy returns parts that add up to exactly total. Each is its element of bases plus a share of the
// difference, in proportion to the element's magnitude. The shares are equal if all bases are zero.
func divideEnergy(total units.WattHours, bases []units.WattHours) []units.WattHours {
	var totalWeight, minWeight units.WattHours
	for _, base := range bases {
		totalWeight += max(base, -base)
	}
	if totalWeight == 0 {
		totalWeight, minWeight = units.WattHours(len(bases)), 1
	}
	parts, difference := slices.Clone(bases), total-sumEnergy(bases)
	// Each share is rounded down, and then those with the largest remainders up, which minimizes the largest error.
	remainders, indexes := make([]float64, len(bases)), make([]int, len(bases))
	for index, base := range bases {
		share := float64(difference) * float64(max(base, -base, minWeight)) / float64(totalWeight)
		parts[index] += units.WattHours(math.Floor(share))
		remainders[index], indexes[index] = share-math.Floor(share), index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(remainders[b], remainders[a]) })
	undivided := total - sumEnergy(parts)
	for rank, index := range indexes {
		if units.WattHours(rank) < undivided {
			parts[index]++
		}
	}
	return parts
}

func sumEnergy(energies []units.WattHours) (sum units.WattHours) {
	for _, energy := range energies {
		sum += energy
	}
	return sum
}
