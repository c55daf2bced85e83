package allocator

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// forcedPowerFraction is the part of the active sites' rated power that floors force to charge for the
// contingency. Orders lose twice that power. See journal/contingency-charging.md.
const forcedPowerFraction = 0.05

// ChargeEffect is what more charge in a region would achieve once PlanRaises has reserved it.
type ChargeEffect uint8

const (
	// NoEffect means that the region has enough charge.
	NoEffect ChargeEffect = iota
	// ReducesTotal means that the other regions could release more than the region takes over.
	ReducesTotal
	// ReducesDeficit means that the region counts toward a bound that present charge cannot meet.
	ReducesDeficit
)

// ComputeChargeEffects returns the ChargeEffect of each region.
func ComputeChargeEffects(sites []Site, r Requirement) []ChargeEffect {
	presentSums, chargedSums, floors := make(regionSums, r.RegionCount), make(regionSums, r.RegionCount), make(regionSums, r.RegionCount)
	for index := range sites {
		if site := &sites[index]; site.State == Active {
			presentSums[site.Region] += site.getPresentCeiling()
			chargedSums[site.Region] += site.getChargedCeiling()
		} else if site.State == Frozen {
			presentSums[site.Region] += site.Granted
			chargedSums[site.Region] += site.Granted
		}
	}
	present, charged := newConstraints(r, presentSums), newConstraints(r, chargedSums)
	leastTotal := charged.computeLeastTotal(floors)
	hasSaving := !r.IsSplit && present.computeLeastTotal(floors)-leastTotal > r.getHysteresis()
	deficitSum := charged.total - present.total + charged.outside.computeTotal() - present.outside.computeTotal()
	effects := make([]ChargeEffect, r.RegionCount)
	for region, sum := range presentSums {
		if deficitOutside := charged.outside[region] - present.outside[region]; deficitSum > deficitOutside {
			effects[region] = ReducesDeficit
		} else if hasSaving && sum < charged.computeQuota(region, leastTotal) {
			effects[region] = ReducesTotal
		}
	}
	return effects
}

// getChargingStep is small, so that many sites charge in parallel.
func getChargingStep(fairShare float64) float64 { return fairShare / 64 }

// raiseForCommitment divides the charge that the commitment lacks among all sites (E7). Grants above present
// charge do not count, because the few sites that raiseForContingency chose may need an hour for them.
func raiseForCommitment(sites []Site, r Requirement, grants []units.WattHours) {
	p := newPlacement(sites, Requirement{RegionCount: r.RegionCount, Commitment: r.Commitment})
	p.setBounds(getGranted, func(_ int, site *Site) bounds {
		share := max(site.Confirmed, site.getPresentCeiling())
		return bounds{floor: share, share: share, ceiling: max(share, site.getChargedCeiling())}
	})
	p.fill(chargedTiers, getChargingStep)
	for index, b := range p.bounds {
		if isCharging := grants[index] > b.floor; !isCharging && b.share > b.floor {
			grants[index] = b.share
		}
	}
}

// raiseForContingency covers the remaining deficit with the least energy that sites must charge (E7).
// A charging site is lost to orders, so the sites that can charge longest take that energy, at forcedPowerFraction
// if their capacity allows.
func (p *placement) raiseForContingency(grants []units.WattHours) {
	var pending units.WattHours
	var ratedPower units.Watts
	p.setBounds(getGranted, func(index int, site *Site) bounds {
		ceiling := site.getChargedCeiling()
		share := min(grants[index], ceiling)
		pending, ratedPower = pending+max(0, share-site.getPresentCeiling()), ratedPower+site.RatedPower
		return bounds{floor: share, share: share, ceiling: ceiling}
	})
	d := p.fill(slices.Concat(preferenceTiers, presentTiers), getChargingStep)
	hours := float64(pending+d.amount) / (forcedPowerFraction * float64(max(ratedPower, 1)))
	for _, t := range chargedTiers {
		if d.amount <= 0 {
			break
		}
		candidates := p.appendCandidates(make([]candidate, 0, len(p.sites)), t, d.regionRooms)
		for index := range candidates {
			c := &candidates[index]
			site := &p.sites[c.index]
			present, power := site.getPresentCeiling(), float64(max(site.RatedPower, 1))
			step := power*hours - float64(p.bounds[c.index].share-present)
			c.step, c.cost = max(step, float64(site.getMinimumRoom())), -float64(site.Limit-present)/power
			if step <= 0 {
				c.cost = 0 // The site already charges for that long, so it is used last.
			}
		}
		sortByCost(candidates)
		p.distribute(candidates, &d)
	}
	p.raiseGrants(grants)
}
