package settlement

import (
	"cmp"
	"math"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

// claim is a line's span in one segment: a period in which no trade starts, ends or changes its power.
type claim struct {
	*Line
	span Span
}

// attributeSegment divides the energy that each region metered in segment among the lines. Each watt-hour goes to at
// most one line: first to the standby call, then to the trades of its region, and else to the fleet's trades.
func attributeSegment(lines []Line, segment Period, regionEnergy []units.WattHours) {
	call, scopes := selectClaims(lines, segment)
	fleetClaims := scopes[dispatch.FleetRegion]
	// regional holds the energy of the regions with trades of their own, and remaining that of the others.
	regional, remaining := make([]units.WattHours, len(regionEnergy)), slices.Clone(regionEnergy)
	for region := range regionEnergy {
		if len(scopes[region]) > 0 {
			regional[region], remaining[region] = remaining[region], 0
		}
	}
	if call != nil {
		due := min(max(sumEnergy(regionEnergy), 0), call.span.getEnergy(segment))
		available := max(sumEnergy(remaining), 0)
		if len(fleetClaims) > 0 {
			available = min(available, due)
		}
		call.takeEnergy(available, remaining)
		call.takeEnergy(max(due-available, 0), regional)
	}
	for region, energy := range regional {
		for index, part := range divideEnergy(energy, listEnergies(scopes[region], segment)) {
			scopes[region][index].RegionEnergy[region] += part
		}
	}
	// A regional target counts toward the fleet's, so the fleet's trades are not expected to deliver that part.
	requested := listEnergies(fleetClaims, segment)
	due := divideEnergy(sumEnergy(requested)-sumEnergy(regional), requested)
	for index, part := range divideEnergy(sumEnergy(remaining), requested) {
		fleetClaims[index].takeEnergy(part, remaining)
		fleetClaims[index].Displaced += requested[index] - due[index]
	}
}

// selectClaims returns the standby call, if any, and by scope the other trades that dispatch followed in segment.
// An order replaces the schedules of its scope (D4), and a call suspends a scope that would charge (D1).
// It records on each line whether it applied or was displaced.
func selectClaims(lines []Line, segment Period) (call *claim, scopes map[int][]claim) {
	var claims []claim
	hasOrder := map[int]bool{}
	for index := range lines {
		line := &lines[index]
		switch spans := line.selectSpans(segment); {
		case len(spans) == 0:
		case line.Kind == KindCall && call == nil:
			call = &claim{line, spans[0]}
			line.Applied = appendPeriod(line.Applied, segment)
		default:
			claims = append(claims, claim{line, spans[0]})
			hasOrder[line.Scope] = hasOrder[line.Scope] || line.Kind == KindOrder
		}
	}
	isReplaced := func(c claim) bool { return c.Kind == KindSchedule && hasOrder[c.Scope] }
	targets := map[int]units.Watts{}
	for _, c := range claims {
		if !isReplaced(c) {
			targets[c.Scope] += c.span.Power
		}
	}
	scopes = map[int][]claim{}
	for _, c := range claims {
		if isReplaced(c) || call != nil && targets[c.Scope] < 0 {
			c.Displaced += c.span.getRequested(segment)
			continue
		}
		c.Applied = appendPeriod(c.Applied, segment)
		scopes[c.Scope] = append(scopes[c.Scope], c)
	}
	return call, scopes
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
