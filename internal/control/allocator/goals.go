package allocator

import "zephra.example/zephra/internal/protocol/units"

// ComputeGoals returns each site's share in the ideal placement for a rebalance. A site that is not
// Active keeps Granted as its goal.
//
// The placement has the least total that meets r within the first of these that suffices: the present
// charge of sites with a positive Weight, the present charge of all sites, and their capacity. A bound
// that exceeds capacity is met as far as capacity allows (E6).
func ComputeGoals(sites []Site, r Requirement) []units.WattHours {
	p := newPlacement(sites, r)
	defer p.releaseBounds()
	for _, getCeiling := range []func(*Site) units.WattHours{
		(*Site).getPreferredCeiling, (*Site).getPresentCeiling, (*Site).getChargedCeiling,
	} {
		p.setBounds(getGranted, func(_ int, site *Site) bounds { return bounds{ceiling: getCeiling(site)} })
		if p.constraints.reducedCount == 0 {
			break
		}
	}
	p.fill(grantTiers, getZeroStep)
	goals := copyGrants(sites)
	for index := range sites {
		if sites[index].State == Active {
			goals[index] = p.bounds[index].share
		}
	}
	return goals
}
