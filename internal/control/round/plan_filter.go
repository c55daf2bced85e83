package round

import (
	"slices"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
)

// planFilter removes from the claims of one time what the energy plan withholds or curtails. That depends on no
// allowance, so dispatch and the division of the limits both use it.
type planFilter struct {
	withheld     position.Withholdings
	curtailments []capability.Curtailment
	bandedScopes []int
}

func (l *leader) newPlanFilter() planFilter {
	filter := planFilter{withheld: l.getWithholdings(), bandedScopes: l.awards.bandedScopes}
	// Those of an outdated reservation last until the next one, or the trades would take the awards' energy meanwhile.
	if reservation := l.sales.reservation; reservation != nil && len(l.State.Awards.Open) > 0 {
		filter.curtailments = reservation.Curtailments
	}
	return filter
}

// reduceClaims may change active in place.
func (f *planFilter) reduceClaims(active []position.Claim, at fleet.UnixMilli) []position.Claim {
	active = f.withheld.RemoveFrom(active, at)
	for _, curtailment := range f.curtailments {
		switch {
		case at < curtailment.Start || at >= curtailment.End:
		case curtailment.AwaitsBands && !slices.Contains(f.bandedScopes, curtailment.Scope):
		case curtailment.IncludesSales:
			position.CurtailFirm(active, curtailment.Scope, curtailment.Power)
		default:
			position.Curtail(active, curtailment.Scope, curtailment.Power, false)
		}
	}
	return active
}

// MergeNextChange implements fleet.ClaimFilter.
func (f *planFilter) MergeNextChange(next, after fleet.UnixMilli) fleet.UnixMilli {
	for _, curtailment := range f.curtailments {
		next = position.Withholdings{{Start: curtailment.Start, End: curtailment.End}}.MergeNextChange(next, after)
	}
	return f.withheld.MergeNextChange(next, after)
}
