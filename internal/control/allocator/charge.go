package allocator

import "zephra.example/zephra/internal/protocol/units"

// ChargeEffect is what more charge in a region would achieve once PlanIncreases has reserved it.
type ChargeEffect uint8

const (
	// NoEffect means that the region has enough charge.
	NoEffect ChargeEffect = iota
	// ReducesTotal means that the other regions could release more than the region takes over.
	ReducesTotal
	// ReducesDeficit means that the region counts toward a bound that unclaimed charge cannot meet.
	ReducesDeficit
)

// ComputeChargeEffects returns the ChargeEffect of each region.
func ComputeChargeEffects(sites []Site, r Requirement) []ChargeEffect {
	presentSums, chargedSums := make(regionSums, r.RegionCount), make(regionSums, r.RegionCount)
	floors := make(regionSums, r.RegionCount)
	for index := range sites {
		if site := &sites[index]; site.State == Active {
			presentSums[site.Region] += site.getUnclaimedCeiling()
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

// LacksChargeForFrozenShares reports whether the commitment would take sold charge if all Frozen sites expired.
// getSold replaces Site.Sold, which is only an upper bound.
func LacksChargeForFrozenShares(sites []Site, r Requirement, getSold func(units.SiteIndex) units.WattHours) bool {
	var frozen, unsold units.WattHours
	for index := range sites {
		if site := &sites[index]; site.State == Active {
			unsold += site.getCeilingBeside(getSold(units.SiteIndex(index)))
		} else if site.State == Frozen {
			frozen += site.Granted
		}
	}
	return frozen > 0 && unsold < r.Commitment
}

// GetCoverage returns the most that the site can contribute to the commitment without charging.
func (s *Site) GetCoverage() units.WattHours {
	switch s.State {
	case Active:
		return max(s.getConfirmableCeiling(), min(s.Confirmed, s.Limit))
	case Frozen:
		return s.Granted
	default:
		return 0
	}
}

// GetRetainedShare returns the part of Confirmed that must leave the site, but that no floor needs yet, as in a drain.
// It covers the commitment until unsold charge replaces it (D1).
func (s *Site) GetRetainedShare() units.WattHours {
	if s.State != Active || s.FloorsExceedCapacity {
		return 0
	}
	return max(s.Confirmed-max(s.Limit, 0), 0)
}
