package settlement

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// groupReachBounds returns Inputs.reachBounds. It takes ownership of bounds.
func groupReachBounds(bounds []fleet.ReachBound) map[int][]fleet.ReachBound {
	slices.SortStableFunc(bounds, func(x, y fleet.ReachBound) int { return cmp.Compare(x.Start, y.Start) })
	byScope := map[int][]fleet.ReachBound{}
	for _, bound := range bounds {
		byScope[bound.Scope] = append(byScope[bound.Scope], bound)
	}
	return byScope
}

// AddReach returns the spans of trade with their Reach. It divides them where that changes.
func (i *Inputs) AddReach(trade *Trade) (spans []Span) {
	bounds := i.reachBounds[trade.Scope]
	for _, span := range trade.Spans {
		for rest := span.Period; !rest.isEmpty(); rest.Start = span.End {
			for len(bounds) > 0 && bounds[0].End <= rest.Start {
				bounds = bounds[1:]
			}
			span.Period, span.Reach = rest, position.Reach{}
			if len(bounds) > 0 && bounds[0].Start <= rest.Start {
				span.End = min(rest.End, bounds[0].End)
				span.Reach = bounds[0].GetReach()
			} else if len(bounds) > 0 {
				span.End = min(rest.End, bounds[0].Start)
			}
			spans = append(spans, span)
		}
	}
	return spans
}

// getReachEnergy returns the span's Reach in watt-hours for period.
func (s Span) getReachEnergy(period Period) position.Reach {
	convert := func(power units.Watts) units.Watts {
		return units.Watts(Span{Period: s.Period, Power: power}.getEnergy(period))
	}
	s.Reach.PowerRange = lease.PowerRange{Min: convert(s.Reach.Min), Max: convert(s.Reach.Max)}
	physical := &s.Reach.Physical
	// A bound that rounds to zero would mean that the batteries cannot run, or that no schedule is bounded.
	convertBound := func(power units.Watts) units.Watts {
		return cmp.Or(convert(power), units.Watts(cmp.Compare(power, 0)))
	}
	physical.PowerRange = lease.PowerRange{Min: convertBound(physical.Min), Max: convertBound(physical.Max)}
	physical.MaxScheduled = convertBound(physical.MaxScheduled)
	return s.Reach
}

// limitCanceledEnergy changes parts, the energies of the trades of one scope in segment, so that their layers and schedules
// cancel no energy beyond the scope's physical reach. It keeps their sum. inner is the energy of the trades inside the scope.
func limitCanceledEnergy(parts []units.WattHours, trades []claim, segment Period, inner units.WattHours) {
	if len(trades) < 2 || !trades[0].span.Reach.Physical.IsBounded {
		return
	}
	physical := trades[0].span.getReachEnergy(segment).Physical
	reach := physical.Extend(units.Watts(inner + sumEnergy(parts)))
	requested, credited := inner, inner
	for layer := range position.LayerCount {
		var indexes []int
		var energies []units.WattHours
		for index, trade := range trades {
			if claimKinds[trade.Kind].GetLayer() == layer {
				indexes, energies = append(indexes, index), append(energies, parts[index])
			}
		}
		if len(indexes) == 0 {
			continue
		}
		requested += sumEnergy(energies)
		energy := units.WattHours(reach.Clamp(units.Watts(requested))) - credited
		energies = divideEnergy(energy, energies)
		if claimKinds[trades[indexes[0]].Kind] == position.KindSchedule {
			removeCanceledEnergy(energies, physical)
		}
		for member, part := range energies {
			parts[indexes[member]] = part
		}
		credited += energy
	}
}

// removeCanceledEnergy reduces the sales and the purchases of energies alike, by what physical keeps them from
// cancelling. physical is in watt-hours.
func removeCanceledEnergy(energies []units.WattHours, physical position.PhysicalReach) {
	sales, purchases := make([]units.WattHours, len(energies)), make([]units.WattHours, len(energies))
	for index, energy := range energies {
		sales[index], purchases[index] = max(energy, 0), max(-energy, 0)
	}
	sums := lease.PowerRange{Min: -units.Watts(sumEnergy(purchases)), Max: units.Watts(sumEnergy(sales))}
	excess := units.WattHours(physical.ComputeUncanceled(sums))
	units.ReduceProportionally(sales, excess)
	units.ReduceProportionally(purchases, excess)
	for index := range energies {
		energies[index] += purchases[index] - sales[index]
	}
}
