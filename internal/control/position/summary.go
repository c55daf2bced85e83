package position

import (
	"slices"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// Summary holds the mean powers of a scope's claims over a time. Ordered includes the signals, and Displaced the
// withheld sales.
type Summary struct {
	Called, Scheduled, Ordered, Displaced units.Watts
	// AwardedUp and AwardedDown are what the awards hold.
	AwardedUp, AwardedDown units.Watts
	RaiseIDs               []uint64
}

// Concerns reports whether the claim's scope shares a site with scope.
func (c *Claim) Concerns(scope int) bool {
	return scopetree.Overlaps(c.Scope, scope)
}

// Summarize returns a Summary for each time between two of boundaries, which ascend and are not before p.Time.
// It includes the claims inside scope.
func (p Position) Summarize(scope int, boundaries []units.UnixMilli, withheld Withholdings) []Summary {
	summaries, times := make([]Summary, len(boundaries)-1), slices.Clone(boundaries)
	for _, withholding := range withheld {
		times = append(times, withholding.Start, withholding.End)
	}
	for _, interval := range p.ListIntervals(times...) {
		next, _ := slices.BinarySearch(boundaries, interval.Start+1)
		if next == 0 || next == len(boundaries) {
			continue
		}
		sum := &summaries[next-1]
		fraction := float64(interval.End-interval.Start) / float64(boundaries[next]-boundaries[next-1])
		addPower := func(mean *units.Watts, claim *Claim) {
			if scopetree.Contains(scope, claim.Scope) {
				*mean += units.Watts(fraction * float64(claim.Power))
			}
		}
		means := [...]*units.Watts{
			KindCall: &sum.Called, KindSchedule: &sum.Scheduled, KindOrder: &sum.Ordered, KindSignal: &sum.Ordered,
		}
		kept := withheld.RemoveFrom(slices.Clone(interval.Claims), interval.Start)
		for _, claim := range listServed(kept) {
			if claim.Kind != KindAward { // A base is the power of the sites' own plans.
				addPower(means[claim.Kind], &claim)
			}
		}
		for _, claim := range interval.Claims {
			isWithheld := len(kept) < len(interval.Claims) && !slices.Contains(kept, claim)
			if isSchedule(claim) && (isWithheld || FindDisplacer(kept, &claim) != nil) {
				addPower(&sum.Displaced, &claim)
			}
			if claim.Kind == KindCapacity {
				addPower(&sum.AwardedUp, &Claim{Scope: claim.Scope, Power: claim.Capacity.Up})
				addPower(&sum.AwardedDown, &Claim{Scope: claim.Scope, Power: claim.Capacity.Down})
			}
			if claim.Kind == KindRaise && claim.Concerns(scope) && !slices.Contains(sum.RaiseIDs, claim.ID) {
				sum.RaiseIDs = append(sum.RaiseIDs, claim.ID)
			}
		}
	}
	return summaries
}
