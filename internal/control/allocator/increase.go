package allocator

import (
	"math"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// PlanIncreases returns the increases to save now, at most one for each site, in index order.
//
// If rebalancing, it raises sites to their goals. Otherwise, unless r.IsSplit, it gives a share to sites that
// have none, and raises regions whose larger share would let PlanLowerings reduce the total. In all cases it
// covers the contingency from unclaimed charge, and the commitment from any charge. No increase makes a site
// charge (D1). An increase counts as soon as it is in Granted, so it is not repeated before its confirmation.
func PlanIncreases(sites []Site, r Requirement, rebalancing bool) []Change {
	grants := copyGrants(sites)
	if rebalancing {
		increaseToGoals(sites, r, grants)
	} else if !r.IsSplit {
		grantFirstShares(sites, r, grants)
	}
	p := newPlacement(sites, r)
	defer p.releaseBounds()
	allowsMoves := !rebalancing && !r.IsSplit
	p.increaseWithinCharge(grants, allowsMoves)
	if p.constraints.reducedCount > 0 {
		increaseForCommitment(sites, r, grants)
	} else if allowsMoves {
		p.moveOntoOrderedCharge(grants)
	}
	if !r.IsSplit {
		p.replaceUnheldShares(grants)
	}
	return listChanges(sites, grants)
}

// moveOntoOrderedCharge raises the regions whose Ordered charge would let PlanLowerings reduce the total. The order
// then gets more charge back than it gives (E6).
func (p *placement) moveOntoOrderedCharge(grants []units.WattHours) {
	if !slices.ContainsFunc(p.sites, func(site Site) bool { return site.Ordered > 0 }) {
		return
	}
	p.setBounds(getGranted, func(index int, site *Site) bounds {
		share := min(grants[index], site.getConfirmableCeiling())
		if ceiling := site.getMoveCeiling(); !site.isLastResort() && ceiling-share >= site.getMinimumHeadroom() {
			return bounds{share: share, ceiling: ceiling}
		}
		return bounds{share: share, ceiling: share}
	})
	if p.computeMoveSaving() > p.requirement.getHysteresis() {
		p.fill(grantTiers, getHalfStep)
		p.increaseGrants(grants)
	}
}

// replaceUnheldShares raises grants for the shares that their sites must give up, as far as a bound that is met depends
// on them. That is no new claim, so it takes the charge of orders, and then buffers. Only increaseForCommitment takes
// sold charge (D1).
func (p *placement) replaceUnheldShares(grants []units.WattHours) {
	confirmed, hasUnheldShare := make(regionSums, p.requirement.RegionCount), false
	for index := range p.sites {
		site := &p.sites[index]
		if site.State != Excluded {
			confirmed[site.Region] += site.Confirmed
		}
		hasUnheldShare = hasUnheldShare || site.State == Active && site.Confirmed > site.getHeld()
	}
	if !hasUnheldShare {
		return
	}
	p.setBounds(getGranted, func(index int, site *Site) bounds {
		share := min(grants[index], site.getConfirmableCeiling())
		return bounds{share: share, ceiling: max(share, site.getReplacementCeiling())}
	})
	p.constraints.dropUnmetBounds(p.requirement, confirmed)
	if !p.constraints.areMetBy(p.shares) {
		p.fill(grantTiers, getHalfStep)
		p.increaseGrants(grants)
	}
}

// getHalfStep makes about 2 sites replace one site of their own size.
func getHalfStep(fairShare float64) float64 { return fairShare / 2 }

// increaseForCommitment covers what grants lack of r.Commitment from claimed charge and buffers. Every site gives the
// same fraction of its free charge, so that all keep their power for as long as any does. Sold charge comes last (D1).
func increaseForCommitment(sites []Site, r Requirement, grants []units.WattHours) {
	// While charge is short, a share follows it in steps of 0.1% of Limit.
	const stepDivisor = 1000
	headrooms, soldHeadrooms := make([]units.WattHours, len(sites)), make([]units.WattHours, len(sites))
	var headroomSum, retained units.WattHours
	deficit := r.Commitment
	for index := range sites {
		coverage := sites[index].GetCoverage()
		retained += sites[index].GetRetainedShare()
		headrooms[index] = max(coverage-grants[index], 0)
		deficit -= coverage - headrooms[index]
		headroomSum += headrooms[index]
		if site := &sites[index]; site.Sold > 0 {
			soldHeadrooms[index] = min(max(coverage-site.getUnsoldCeiling(), 0), headrooms[index])
			headrooms[index] -= soldHeadrooms[index]
		}
	}
	unsoldSum := units.ReduceProportionally(headrooms, deficit)
	units.ReduceProportionally(soldHeadrooms, deficit-unsoldSum-retained)
	// No site charges for an active commitment that the headrooms cover, so they must complete it whatever their size.
	activeDeficit := deficit - (r.Commitment - r.ActiveCommitment)
	completesBound := deficit <= headroomSum || 0 < activeDeficit && activeDeficit <= headroomSum
	for index := range sites {
		amount, limit := headrooms[index]+soldHeadrooms[index], sites[index].Limit
		if completesBound || amount >= min(limit/stepDivisor, limit-grants[index]) {
			grants[index] += amount
		}
	}
}

// increaseToGoals raises sites toward Goal within unsold charge. In a split no lowering returns that charge to
// orders, so their claims apply.
func increaseToGoals(sites []Site, r Requirement, grants []units.WattHours) {
	for index := range sites {
		site := &sites[index]
		share := min(site.Goal, site.getUnsoldCeiling())
		if r.IsSplit {
			share = min(share, site.getUnclaimedCeiling())
		}
		if site.isRaisable() && (share == site.Goal || share-site.Granted >= site.getMinimumHeadroom()) {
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
		if grant == 0 && site.isRaisable() && !site.isLastResort() &&
			site.getHeadroomCeiling() >= site.getMinimumHeadroom() {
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
		if site.Cost <= highestCosts[site.Region] && share >= site.getMinimumHeadroom() {
			grants[index] = share
		}
	}
}

// increaseWithinCharge raises grants as far as unclaimed charge allows, if the shares that present charge
// can confirm miss a bound or, if allowsMoves, are in the wrong regions.
func (p *placement) increaseWithinCharge(grants []units.WattHours, allowsMoves bool) {
	p.selectPresentBounds(grants)
	if !p.constraints.areMetBy(p.shares) || (allowsMoves && p.computeMoveSaving() > p.requirement.getHysteresis()) {
		p.fill(grantTiers, getHalfStep)
		p.increaseGrants(grants)
	}
}

// selectPresentBounds limits increases to unclaimed charge. It includes last-resort sites only if a bound
// needs them, and headrooms below getMinimumHeadroom only if they complete a bound or fill a site.
func (p *placement) selectPresentBounds(grants []units.WattHours) {
	includeHeadrooms := func(isIncluded func(site *Site, headroom units.WattHours) bool) (reducedCount int) {
		p.setBounds(getGranted, func(index int, site *Site) bounds {
			share := min(grants[index], site.getConfirmableCeiling())
			ceiling := max(share, site.getUnclaimedCeiling())
			if !isIncluded(site, ceiling-share) {
				ceiling = share
			}
			return bounds{share: share, ceiling: ceiling}
		})
		return p.constraints.reducedCount
	}
	isAny := func(*Site, units.WattHours) bool { return true }
	isLarge := func(site *Site, headroom units.WattHours) bool {
		return p.requirement.IncludesSmallHeadrooms || headroom >= site.getMinimumHeadroom() ||
			site.Present-site.Claimed >= site.Limit
	}
	isPreferred := func(site *Site, headroom units.WattHours) bool {
		return isLarge(site, headroom) && !site.isLastResort()
	}
	if includeHeadrooms(isPreferred) == 0 {
		return
	}
	if leastReducedCount := includeHeadrooms(isAny); includeHeadrooms(isLarge) > leastReducedCount {
		includeHeadrooms(isAny)
	}
}

// computeMoveSaving returns the least total that lowerings alone can reach, less the least total that
// increases and lowerings can reach.
func (p *placement) computeMoveSaving() units.WattHours {
	return newConstraints(p.requirement, p.shares).computeLeastTotal(p.floors) - p.computeLeastTotal()
}

func (p *placement) increaseGrants(grants []units.WattHours) {
	for index := range grants {
		grants[index] = max(grants[index], p.bounds[index].share)
	}
}
