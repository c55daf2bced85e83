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

// claim is a line's span in one segment: a period in which no trade starts, ends or changes its power.
type claim struct {
	*Line
	span Span
}

// AttributeEnergy returns the energy of each of trades in a period in which none starts, ends or changes its power.
// regionEnergy is what each region metered in that period.
func AttributeEnergy(trades []Trade, period Period, regionEnergy []units.WattHours) []Metering {
	lines, meterings := make([]Line, len(trades)), make([]Metering, len(trades))
	for index, trade := range trades {
		lines[index] = Line{Trade: trade, Metering: Metering{RegionEnergy: make([]units.WattHours, len(regionEnergy))}}
	}
	attributeSegment(listPointers(lines), period, regionEnergy, noCallLimit)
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

// attributeSegment divides the energy that each region metered in segment among the lines. Each watt-hour goes to at
// most one line, in the order of their ranks (D1). The calls take at most callLimit from other trades.
func attributeSegment(lines []*Line, segment Period, regionEnergy []units.WattHours, callLimit units.WattHours) {
	calls, scopes := selectClaims(lines, segment)
	fleetClaims := scopes[dispatch.FleetRegion]
	regional, remaining := separateRegions(calls, scopes, segment, regionEnergy)
	called := takeCalledEnergy(calls, fleetClaims, segment, regional, remaining, callLimit)
	var trades []claim
	var shortfalls []units.WattHours
	addTrade := func(c claim, due, part units.WattHours) {
		trades, shortfalls = append(trades, c), append(shortfalls, min(max(due-part, 0), max(due, 0)))
	}
	for region, energy := range regional {
		due := listEnergies(scopes[region], segment)
		for index, part := range divideAmongTrades(energy, scopes[region], due) {
			scopes[region][index].RegionEnergy[region] += part
			addTrade(scopes[region][index], due[index], part)
		}
	}
	due := listFleetEnergies(fleetClaims, segment, regional)
	if index := slices.IndexFunc(fleetClaims, claim.isOrder); index >= 0 {
		fleetClaims[index].Displaced += sumEnergy(regional)
	}
	for index, part := range divideAmongTrades(sumEnergy(remaining), fleetClaims, due) {
		fleetClaims[index].takeEnergy(part, remaining)
		addTrade(fleetClaims[index], due[index], part)
	}
	// The trades would have had the energy that the calls took.
	units.ReduceProportionally(shortfalls, called)
	for index, trade := range trades {
		trade.Displaced += shortfalls[index]
	}
}

// divideAmongTrades divides total among the trades of one scope, which ask for due. A shortfall comes out of a signal
// before it comes out of a schedule, because a signal yields to sold energy (D1).
func divideAmongTrades(total units.WattHours, trades []claim, due []units.WattHours) []units.WattHours {
	signal := slices.IndexFunc(trades, func(c claim) bool { return c.Kind == KindSignal })
	if signal >= 0 && !slices.ContainsFunc(trades, claim.isOrder) {
		due = slices.Clone(due)
		due[signal] -= units.LimitAmount(sumEnergy(due)-total, due[signal])
	}
	return divideEnergy(total, due)
}

func (c claim) isOrder() bool { return c.Kind == KindOrder }

// listFleetEnergies returns what each of the fleet's trades must deliver beside the energy of the regions' trades.
// A fleet order includes the regions' targets, so it is not expected to deliver that part (D4).
func listFleetEnergies(fleetClaims []claim, segment Period, regional []units.WattHours) []units.WattHours {
	due := listEnergies(fleetClaims, segment)
	if index := slices.IndexFunc(fleetClaims, claim.isOrder); index >= 0 {
		due[index] -= sumEnergy(regional)
	}
	return due
}

// separateRegions divides each region's energy into that for its own trades and that for the fleet's.
func separateRegions(calls []claim, scopes map[int][]claim, segment Period, regionEnergy []units.WattHours,
) (regional, remaining []units.WattHours) {
	claims := slices.Concat(calls, slices.Concat(slices.Collect(maps.Values(scopes))...))
	getDue := func(index int) units.WattHours { return claims[index].span.getEnergy(segment) }
	regional = position.ComputeOwnParts(convertClaims(claims), getDue, scopetree.ByRegion(regionEnergy)).ByZone
	remaining = slices.Clone(regionEnergy)
	// As in position.ComputeSaleShortfalls, a region carries at most the fleet's own claims. The rest is its own error.
	carried := slices.DeleteFunc(slices.Concat(calls, scopes[dispatch.FleetRegion]), claim.isOrder)
	onTop := sumEnergy(listEnergies(carried, segment))
	for region := range regional {
		if len(scopes[region]) > 0 {
			regional[region] = regionEnergy[region] - units.LimitAmount(regionEnergy[region]-regional[region], onTop)
		}
	}
	for region, energy := range regional {
		remaining[region] -= energy
	}
	return regional, remaining
}

// takeCalledEnergy moves the energy of calls out of remaining and, if that is too little, out of regional.
// It returns that energy. Without fleetClaims, the calls also get what the fleet delivered beyond them.
func takeCalledEnergy(calls, fleetClaims []claim, segment Period, regional, remaining []units.WattHours,
	limit units.WattHours,
) units.WattHours {
	if len(calls) == 0 {
		return 0
	}
	requested := listEnergies(calls, segment)
	due := min(max(sumEnergy(regional)+sumEnergy(remaining), 0), sumEnergy(requested), limit)
	// A fleet order below the regions' targets charges the difference, which hides that much of the calls in remaining.
	charged := min(sumEnergy(listFleetEnergies(fleetClaims, segment, regional)), 0)
	available := max(sumEnergy(remaining)-charged, 0)
	if len(fleetClaims) > 0 {
		available = min(available, due)
	}
	takeFrom := func(pool []units.WattHours, energy units.WattHours) {
		for index, part := range divideEnergy(energy, requested) {
			calls[index].takeEnergy(part, pool)
		}
	}
	takeFrom(remaining, available)
	takeFrom(regional, max(due-available, 0))
	return max(due, available)
}

// claimKinds gives each Kind its rank in the position.
var claimKinds = map[Kind]position.Kind{
	KindCall: position.KindCall, KindSchedule: position.KindSchedule,
	KindOrder: position.KindOrder, KindSignal: position.KindSignal,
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

// takeEnergy moves energy from the regions of pool to the line.
func (l *Line) takeEnergy(energy units.WattHours, pool []units.WattHours) {
	if energy == 0 && sumEnergy(pool) != 0 {
		return
	}
	for region, part := range divideEnergy(energy, pool) {
		l.RegionEnergy[region] += part
		pool[region] -= part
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
