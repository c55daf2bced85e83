package round

import (
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// targetReaches computes, on demand, what dispatch could have the sites of each target deliver if they carried nothing.
type targetReaches struct {
	*leader
	claims []position.Claim
	// parents, children and known are indexed like targets.
	targets  []dispatch.Target
	parents  []int
	children [][]int
	known    []*targetReach
}

// targetReach leaves out what the bands withhold, and what is curtailed of the target.
type targetReach struct {
	lease.PowerRange
	// due is the target's power, less what its inner targets cannot reach and no order replaces.
	due   units.Watts
	sites siteReach
}

// getBase returns the power that the sites deliver if they carry nothing.
func (r *targetReach) getBase() units.Watts { return r.Clamp(r.due) }

// siteReach holds the sums of some sites. A silent one counts in reach at its statement.
type siteReach struct{ reach, silentHeadroom lease.PowerRange }

func (r siteReach) subtract(other siteReach) siteReach {
	return siteReach{
		r.reach.Add(lease.PowerRange{Min: -other.reach.Min, Max: -other.reach.Max}),
		r.silentHeadroom.Add(lease.PowerRange{Min: -other.silentHeadroom.Min, Max: -other.silentHeadroom.Max}),
	}
}

// getRange returns what the sites are able to deliver for power, of which schedules ask for sold. It contains zero.
// As in dispatch, silent sites carry against a schedule, or against a charge that they answer with a discharge.
func (r siteReach) getRange(power, sold units.Watts) lease.PowerRange {
	if power < 0 && r.reach.Min > 0 {
		sold = power
	}
	return r.reach.Extend(r.reach.Clamp(sold) + r.silentHeadroom.Clamp(sold-r.reach.Clamp(sold))).Extend(0)
}

func (l *leader) newTargetReaches(targets []dispatch.Target, claims []position.Claim) *targetReaches {
	r := &targetReaches{
		leader: l, claims: claims, targets: targets, parents: dispatch.ListParents(targets),
		children: make([][]int, len(targets)), known: make([]*targetReach, len(targets)),
	}
	for index, parent := range r.parents {
		if parent != dispatch.NoParent {
			r.children[parent] = append(r.children[parent], index)
		}
	}
	return r
}

// affectsOuterClaim reports whether power that the target at index cannot reach would be taken for, or hide, power that
// is carried for a claim around it. A target that is nested in no other inner one, and contains none, carries nothing in
// the direction in which it lacks power.
func (r *targetReaches) affectsOuterClaim(index int) bool {
	parent := r.parents[index]
	if parent == dispatch.NoParent {
		return false
	}
	isNested := len(r.children[index]) > 0 || r.parents[parent] != dispatch.NoParent
	mayCarry := func(power units.Watts) bool {
		return isNested && power != 0 || units.LimitAmount(-power, r.targets[index].Power) != 0
	}
	// The round's own requests are missing from claims, but not from OnTop.
	return mayCarry(r.targets[parent].OnTop) || slices.ContainsFunc(r.claims, func(claim position.Claim) bool {
		return claim.Kind != position.KindOrder && mayCarry(claim.Power) &&
			scopetree.Contains(claim.Scope, r.targets[parent].Region)
	})
}

func (r *targetReaches) getReach(index int) *targetReach {
	if r.known[index] == nil {
		r.known[index] = r.computeReach(index)
	}
	return r.known[index]
}

func (r *targetReaches) computeReach(index int) *targetReach {
	target := &r.targets[index]
	result := &targetReach{due: target.Power, sites: r.sumSiteReach(target.Region)}
	var sold, innerPower units.Watts
	for _, claim := range r.claims {
		if claim.Kind == position.KindSchedule && scopetree.Contains(target.Region, claim.Scope) {
			sold += claim.Power
		}
	}
	own := result.sites
	for _, child := range r.children[index] {
		inner := r.getReach(child)
		own, innerPower = own.subtract(inner.sites), innerPower+inner.getBase()
		if target.AddsToRegions {
			result.due -= r.targets[child].Power - inner.getBase()
		}
	}
	result.PowerRange = result.sites.getRange(result.due, sold)
	if len(r.children[index]) > 0 && !target.AddsToRegions { // Only the other sites deliver an order (D4).
		carried := lease.PowerRange{Min: innerPower, Max: innerPower}.Extend(innerPower + target.OnTop)
		result.PowerRange = own.getRange(result.due-innerPower, 0).Add(carried)
		if target.OnTop != 0 {
			result.PowerRange = result.sites.getRange(result.due, sold).Extend(innerPower).ClampRange(result.PowerRange)
		}
	}
	var servedPower units.Watts
	if served := dispatch.FindTarget(r.dispatch.intervals[0].Targets, target.Region); served != nil {
		servedPower = served.Power - served.FixedCarried
	}
	if curtailed := units.LimitAmount(servedPower, target.Power); curtailed != target.Power {
		result.PowerRange = result.ClampRange(lease.PowerRange{}.Extend(curtailed))
	}
	return result
}

func (r *targetReaches) sumSiteReach(scope int) (sum siteReach) {
	state := &r.dispatch
	hasBands := len(state.unsold) > 0 && r.competesWithSales(state.intervals[0])
	for _, zone := range state.zones {
		if scopetree.Contains(scope, zone.scope) {
			sum = siteReach{sum.reach.Add(zone.reach), sum.silentHeadroom.Add(zone.silentHeadroom)}
			if hasBands {
				sum.reach = sum.reach.Add(state.unsold[0].reachChanges[zone.scope])
			}
		}
	}
	return sum
}
