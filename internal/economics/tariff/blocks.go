package tariff

import (
	"math"
	"slices"
)

// nestTiers takes the energy tiers of a period in the file's order, and bounds each run of kWh tiers by the
// kWh/kW block that contains it. URDB lists a block as a kWh/kW tier followed by its kWh tiers, which replace it.
// The kWh tiers before the first kWh/kW tier lie inside that tier.
func (c *converter) nestTiers(path string, tiers Tiers) (nested Tiers) {
	for from := 0; from < len(tiers); {
		to := from + 1
		for to < len(tiers) && !tiers[to].IsPerKW {
			to++
		}
		first, run, isLast := tiers[from], tiers[from:to], to == len(tiers)
		switch {
		case !first.IsPerKW && !isLast:
			run = boundTiers(run, tiers[to])
		case !first.IsPerKW || len(run) == 1:
		case !isLast:
			if first.Rate != 0 && first.Rate != run[1].Rate {
				c.addUnbilled("%s[%d].rate is not billed: the kWh tiers after it price its kWh/kW block", path, from)
			}
			run = boundTiers(run[1:], first)
		case first.isUnbounded() || first.Rate == 0 && len(run) > 2:
			run = run[1:] // The last block has no upper limit.
		}
		nested, from = append(nested, run...), to
	}
	return nested
}

func boundTiers(tiers Tiers, block Tier) Tiers {
	if block.isUnbounded() {
		return tiers
	}
	bounded := slices.Clone(tiers)
	for index := range bounded {
		bounded[index].Block = &block
	}
	return bounded
}

func (t Tier) isUnbounded() bool { return math.IsInf(t.Max, 1) && t.Block == nil }

func (t Tier) dependsOnDemand() bool { return t.Block != nil || t.IsPerKW && !t.isUnbounded() }

// resolveLimit returns the upper limit of an energy tier in kWh.
func (t Tier) resolveLimit(dayCount, demandKW float64) float64 {
	limit := t.Max
	if t.IsDaily && !math.IsInf(limit, 1) {
		limit *= dayCount
	}
	if t.IsPerKW && !math.IsInf(limit, 1) {
		limit *= demandKW
	}
	if t.Block != nil {
		return min(limit, t.Block.resolveLimit(dayCount, demandKW))
	}
	return limit
}
