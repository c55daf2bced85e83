package verify

import (
	"math"

	"zephra.example/zephra/internal/simulation/parallel"
)

// noRegion is the exclusion that leaves the whole fleet.
const noRegion = -1

// regionSums holds an amount of energy, in watt-hours, for each region.
type regionSums []float64

// sumByRegion calls getEnergy concurrently.
func (a *analysis) sumByRegion(getEnergy func(*site) float64) regionSums {
	totals := make(regionSums, len(a.regions))
	for _, sums := range parallel.MapParts(a.sites, func(part []*site) regionSums {
		sums := make(regionSums, len(a.regions))
		for _, s := range part {
			sums[s.region] += getEnergy(s)
		}
		return sums
	}) {
		for region, energy := range sums {
			totals[region] += energy
		}
	}
	return totals
}

func (r regionSums) sumOutside(excluded int) (sum float64) {
	for region, energy := range r {
		if region != excluded {
			sum += energy
		}
	}
	return sum
}

// listExclusions returns noRegion and each region whose loss the reserve must survive (E6).
func (a *analysis) listExclusions() []int {
	exclusions := []int{noRegion}
	if a.run.Settings.LargestRegion {
		for region := range a.regions {
			exclusions = append(exclusions, region)
		}
	}
	return exclusions
}

func (a *analysis) getChurnMargin(commitmentWh float64) float64 {
	if settings := a.run.Settings; settings.LargestRegion || settings.Contingency > 0 {
		return commitmentWh * settings.ChurnMarginPercent / 100
	}
	return 0
}

// addLosses returns the stored energy that delivers deliveredWh to the grid (E8).
func (a *analysis) addLosses(deliveredWh float64) float64 {
	return deliveredWh / (1 - a.run.Settings.DischargeLoss)
}

// computeMaxShare returns the largest share that the site's rated power delivers within the call duration (E8).
func (a *analysis) computeMaxShare(s *site) float64 {
	if a.run.Settings.CallDuration == 0 {
		return math.Inf(1)
	}
	return math.Ceil(a.addLosses(float64(s.RatedPower) * a.run.Settings.CallDuration.Hours()))
}

// getRequirement returns the stored energy that the settings require under each exclusion.
func (a *analysis) getRequirement(commitmentWh float64) float64 {
	return a.addLosses(commitmentWh + a.getChurnMargin(commitmentWh) + float64(a.run.Settings.Contingency))
}

// computeLeastTotal returns the least sum of shares, within limits, that meets the settings as far as limits allow.
func (a *analysis) computeLeastTotal(commitmentWh float64, limits regionSums) float64 {
	required := a.getRequirement(commitmentWh)
	capacity := limits.sumOutside(noRegion)
	low, high := min(required, capacity), capacity
	if !a.run.Settings.LargestRegion {
		return low
	}
	const bisectionCount = 60
	for range bisectionCount {
		total, placeable := (low+high)/2, 0.0
		for _, limit := range limits {
			placeable += min(limit, total-min(required, capacity-limit))
		}
		if placeable >= total-floatErrorWh {
			high = total
		} else {
			low = total
		}
	}
	return high
}
