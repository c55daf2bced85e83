package settlement

import (
	"slices"

	"zephra.example/zephra/internal/control/fleet"
)

// convertAward returns the base plus the signal of an award up to now. The trade has no price, because that of an award
// pays for capacity.
func convertAward(award *fleet.Award, history fleet.SignalHistory, now fleet.UnixMilli) []Trade {
	trade := Trade{Kind: KindAward, ID: uint64(award.ID), Scope: award.Scope, Reference: award.Name}
	var values []fleet.SignalSpan
	for _, value := range history {
		if value.AwardID == award.ID {
			values = append(values, value)
		}
	}
	slices.SortStableFunc(values, func(x, y fleet.SignalSpan) int { return int(x.Start - y.Start) })
	for _, base := range award.ListBases(0, now) {
		interval := award.Intervals[slices.IndexFunc(award.Intervals, func(interval fleet.AwardInterval) bool {
			return interval.End > base.Start
		})]
		for start := base.Start; start < base.End; {
			for len(values) > 0 && values[0].End <= start {
				values = values[1:]
			}
			span := Span{Period: Period{start, base.End}, Power: base.Plans + base.Restoration}
			if len(values) > 0 && values[0].Start <= start {
				span.End = min(span.End, values[0].End)
				span.Power += min(max(values[0].GetMeanPower(), -interval.Down), interval.Up)
			} else if len(values) > 0 {
				span.End = min(span.End, values[0].Start)
			}
			trade.Spans, start = append(trade.Spans, span), span.End
		}
	}
	return []Trade{trade}
}
