package allocator

import (
	"math"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// PlanRaises returns the raises to save now, at most one for each site, in index order.
//
// If rebalancing, it raises sites to their goals. Otherwise, unless r.IsSplit, it gives a share to sites that
// have none, and raises regions whose larger share would let PlanLowerings reduce the total. In all cases it
// covers every deficit, from present charge if possible. A raise that present charge can confirm counts
// as soon as it is in Granted, so it is not repeated while its confirmation is outstanding.
func PlanRaises(sites []Site, r Requirement, rebalancing bool) []Change {
	grants := copyGrants(sites)
	if rebalancing {
		raiseToGoals(sites, grants)
	} else if !r.IsSplit {
		grantFirstShares(sites, r, grants)
	}
	p := newPlacement(sites, r)
	p.raiseWithinCharge(grants, !rebalancing && !r.IsSplit)
	if p.constraints.reducedCount > 0 {
		raiseForCommitment(sites, r, grants)
		p.raiseForContingency(grants)
	}
	return listChanges(sites, grants)
}

// raiseToGoals raises sites toward Goal within present charge. Only a deficit justifies forced charging.
func raiseToGoals(sites []Site, grants []units.WattHours) {
	for index := range sites {
		site := &sites[index]
		share := min(site.Goal, site.getPresentCeiling())
		if site.isRaisable() && (share == site.Goal || share-site.Granted >= site.getMinimumRoom()) {
			grants[index] = max(site.Granted, share)
		}
	}
}

// grantFirstShares gives each site without a share its proportional part of its region's reserve,
// unless it costs more than every holder there. PlanLowerings then relieves the most loaded sites.
// Otherwise the sites that connect first would keep the whole reserve.
func grantFirstShares(sites []Site, r Requirement, grants []units.WattHours) {
	var newIndexes []int
	for index, grant := range grants {
		site := &sites[index]
		if grant == 0 && site.isRaisable() && !site.isLastResort() && site.getHeadroomCeiling() >= site.getMinimumRoom() {
			newIndexes = append(newIndexes, index)
		}
	}
	if len(newIndexes) == 0 {
		return
	}
	held := make(regionSums, r.RegionCount)
	highestCosts := slices.Repeat([]float64{math.Inf(-1)}, r.RegionCount)
	for index := range sites {
		if site := &sites[index]; site.State == Active && site.getHeld() > 0 && !site.isLastResort() {
			held[site.Region] += site.getHeld()
			highestCosts[site.Region] = max(highestCosts[site.Region], site.Cost)
		}
	}
	levels := computeLevels(sites, held)
	for _, index := range newIndexes {
		site := &sites[index]
		share := min(units.WattHours(levels[site.Region]*site.getProportion()), site.getHeadroomCeiling())
		if site.Cost <= highestCosts[site.Region] && share >= site.getMinimumRoom() {
			grants[index] = share
		}
	}
}

// raiseWithinCharge raises grants as far as present charge allows, if the shares that present charge
// can confirm miss a bound or, if allowsMoves, are in the wrong regions.
func (p *placement) raiseWithinCharge(grants []units.WattHours, allowsMoves bool) {
	p.selectPresentBounds(grants)
	if !p.constraints.areMetBy(p.shares) || (allowsMoves && p.computeMoveSaving() > p.requirement.getHysteresis()) {
		// About 2 sites replace one site of their own size.
		p.fill(grantTiers, func(fairShare float64) float64 { return fairShare / 2 })
		p.raiseGrants(grants)
	}
}

// selectPresentBounds limits raises to present charge. It includes last-resort sites only if a bound
// needs them, and rooms below getMinimumRoom only if they complete a bound.
func (p *placement) selectPresentBounds(grants []units.WattHours) {
	includeRooms := func(isIncluded func(site *Site, room units.WattHours) bool) (reducedCount int) {
		p.setBounds(getGranted, func(index int, site *Site) bounds {
			ceiling := site.getPresentCeiling()
			share := min(grants[index], ceiling)
			if !isIncluded(site, ceiling-share) {
				ceiling = share
			}
			return bounds{share: share, ceiling: ceiling}
		})
		return p.constraints.reducedCount
	}
	isAny := func(*Site, units.WattHours) bool { return true }
	isLarge := func(site *Site, room units.WattHours) bool { return room >= site.getMinimumRoom() }
	isPreferred := func(site *Site, room units.WattHours) bool { return isLarge(site, room) && !site.isLastResort() }
	if includeRooms(isPreferred) == 0 {
		return
	}
	if leastReducedCount := includeRooms(isAny); includeRooms(isLarge) > leastReducedCount {
		includeRooms(isAny)
	}
}

// computeMoveSaving returns the least total that lowerings alone can reach, less the least total that
// raises and lowerings can reach.
func (p *placement) computeMoveSaving() units.WattHours {
	return newConstraints(p.requirement, p.shares).computeLeastTotal(p.floors) - p.computeLeastTotal()
}

func (p *placement) raiseGrants(grants []units.WattHours) {
	for index := range grants {
		grants[index] = max(grants[index], p.bounds[index].share)
	}
}
