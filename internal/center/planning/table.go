package planning

import (
	"slices"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/units"
)

// planTable holds the newest plan of each site in one term.
type planTable struct {
	// bySite is nil before the first pass.
	bySite []round.SitePlan
	// changed lists the sites for the next update.
	changed []units.SiteIndex
}

// startPass deletes the plans of the sites that inputs lacks. In the first pass, the other sites are pending.
func (t *planTable) startPass(inputs *economics.Inputs) {
	isFirst, sites := t.bySite == nil, inputs.Sites
	t.bySite = append(t.bySite, make([]round.SitePlan, inputs.FleetSize-len(t.bySite))...)
	for index := range units.SiteIndex(len(t.bySite)) {
		switch plan := &t.bySite[index]; {
		case len(sites) > 0 && sites[0].Index == index:
			plan.IsPending, sites = plan.IsPending || isFirst, sites[1:]
		case isFirst || plan.IsPending || plan.Steps != nil:
			*plan, t.changed = round.SitePlan{}, append(t.changed, index)
		}
	}
}

func (t *planTable) setPlans(sites []economics.Site, plans []round.SitePlan) {
	for position, plan := range plans {
		t.bySite[sites[position].Index], t.changed = plan, append(t.changed, sites[position].Index)
	}
}

func (t *planTable) takeUpdate(isLast bool) round.SitePlanUpdate {
	update := round.SitePlanUpdate{Plans: slices.Clone(t.bySite), Changed: t.changed, IsLast: isLast}
	update.HasPending = slices.ContainsFunc(t.bySite, func(plan round.SitePlan) bool { return plan.IsPending })
	t.changed = nil
	return update
}
