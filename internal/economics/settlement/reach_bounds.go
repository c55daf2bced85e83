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
				span.Reach = position.Reach{PowerRange: bounds[0].Range, IsBounded: true}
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
	return s.Reach
}
