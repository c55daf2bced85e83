package allocator

import "zephra.example/zephra/internal/protocol/units"

// regionSums holds one amount for each region.
type regionSums []units.WattHours

func (s regionSums) computeTotal() units.WattHours {
	var total units.WattHours
	for _, sum := range s {
		total += sum
	}
	return total
}

// constraints are the bounds of a Requirement, each reduced to what ceilings allow.
type constraints struct {
	ceilings regionSums
	total    units.WattHours
	// outside is the bound on the sum outside each region.
	outside regionSums
	// reducedCount is the number of bounds of the Requirement that ceilings cannot meet.
	reducedCount int
}

// newConstraints reduces each bound separately, so a bound that cannot be met locks up only the
// regions that count toward it.
func newConstraints(r Requirement, ceilings regionSums) constraints {
	capacity := ceilings.computeTotal()
	c := constraints{ceilings: ceilings, outside: make(regionSums, len(ceilings))}
	reduceBound := func(bound, available units.WattHours) units.WattHours {
		if available < bound {
			c.reducedCount++
		}
		return min(bound, available)
	}
	c.total = reduceBound(r.getTotal(), capacity)
	for region, ceiling := range ceilings {
		c.outside[region] = reduceBound(r.OutsideRegion, capacity-ceiling)
	}
	return c
}

// dropUnmetBounds removes the bounds of the contingency that confirmed does not meet.
func (c *constraints) dropUnmetBounds(r Requirement, confirmed regionSums) {
	total := confirmed.computeTotal()
	if total < r.getTotal() {
		c.total = min(c.total, r.Commitment)
	}
	for region, sum := range confirmed {
		if total-sum < r.OutsideRegion {
			c.outside[region] = 0
		}
	}
}

func (c constraints) areMetBy(shares regionSums) bool {
	total := shares.computeTotal()
	for region, share := range shares {
		if total-share < c.outside[region] {
			return false
		}
	}
	return total >= c.total
}

// computeQuota returns the most that region may hold in a placement that sums to total.
func (c constraints) computeQuota(region int, total units.WattHours) units.WattHours {
	return min(c.ceilings[region], total-c.outside[region])
}

// computeLeastTotal returns the least sum of any placement between floors and c.ceilings that meets c.
// A total is feasible if the quotas sum to at least that total. Their sum less the total is concave in
// the total and zero at full capacity, so the feasible totals are an interval and bisection applies.
func (c constraints) computeLeastTotal(floors regionSums) units.WattHours {
	low, high := max(c.total, floors.computeTotal()), c.ceilings.computeTotal()
	for region, floor := range floors {
		low = max(low, floor+c.outside[region])
	}
	for low < high {
		middle := low + (high-low)/2
		var quotaSum units.WattHours
		for region := range floors {
			quotaSum += c.computeQuota(region, middle)
		}
		if quotaSum >= middle {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}
