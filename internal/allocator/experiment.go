package allocator

import (
	"cmp"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"zephra.example/zephra/internal/units"
)

// chargeVariant selects a design of journal/contingency-charging.md. A number is a percentage of rated power.
var chargeVariant, isSplitAware = strings.CutSuffix(os.Getenv("CHARGE"), "+split")

// IsSplit is set by the leader.
var IsSplit bool

// SparePower is the forced charging that the active order leaves room for.
var SparePower float64

func (p *placement) raiseExperimentally(grants []units.WattHours) bool {
	switch chargeVariant {
	case "", "spread", "bound", "capacity":
		return false
	case "half":
		p.raiseGrants(grants, func(fairShare float64) float64 { return fairShare / 2 })
		return true
	}
	d := p.computeDemand()
	if d.amount <= 0 {
		return true
	}
	var rated, pending float64
	for index := range p.sites {
		if site := &p.sites[index]; site.State == Active {
			rated += float64(site.RatedPower)
			pending += float64(max(0, p.bounds[index].share-site.getPresentCeiling()))
		}
	}
	percent, _ := strconv.ParseFloat(chargeVariant, 64)
	hours, budget := (pending+float64(d.amount))/(rated*percent/100), math.Inf(1)
	if chargeVariant == "paced" {
		hours, budget = 1.0/15, SparePower
	}
	candidates := p.appendCandidates(nil, tier{getCeiling: (*Site).getChargedCeiling}, d.regionRooms)
	for index := range candidates {
		c := &candidates[index]
		site := &p.sites[c.index]
		c.cost = -float64(site.Limit-site.getPresentCeiling()) / float64(site.RatedPower)
		c.step = float64(site.RatedPower)*hours - float64(p.bounds[c.index].share-site.getPresentCeiling())
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.cost, b.cost) })
	for _, c := range candidates {
		site := &p.sites[c.index]
		amount := units.WattHours(min(c.step, float64(min(c.room, d.regionRooms[c.region], d.amount))))
		if amount <= 0 || c.step < float64(site.getMinimumRoom()) && p.bounds[c.index].share > site.getPresentCeiling() {
			continue
		}
		if budget -= float64(site.RatedPower); budget < 0 {
			break
		}
		grants[c.index] = max(grants[c.index], p.bounds[c.index].share+amount)
		d.amount, d.regionRooms[c.region] = d.amount-amount, d.regionRooms[c.region]-amount
	}
	return true
}

// FindShortRegions returns whether each region counts toward a bound that present charge cannot meet.
func FindShortRegions(sites []Site, r Requirement) []bool {
	present, isShort := make(regionSums, r.RegionCount), make([]bool, r.RegionCount)
	for index := range sites {
		if site := &sites[index]; site.State != Excluded {
			present[site.Region] += site.getPresentCeiling()
		}
	}
	total := present.computeTotal()
	for region := range present {
		for other, sum := range present {
			isShort[region] = isShort[region] || total < r.getTotal() || other != region && total-sum < r.OutsideRegion
		}
	}
	if os.Getenv("STEER") == "assist:1s" { // Also charge the regions whose charge would reduce the least total.
		limits, none := make(regionSums, r.RegionCount), make(regionSums, r.RegionCount)
		for index := range sites {
			if site := &sites[index]; site.State != Excluded {
				limits[site.Region] += site.getChargedCeiling()
			}
		}
		ideal := newConstraints(r, limits)
		least := ideal.computeLeastTotal(none)
		saves := newConstraints(r, present).computeLeastTotal(none)-least > r.getHysteresis()
		for region, sum := range present {
			isShort[region] = isShort[region] || saves && sum < ideal.computeQuota(region, least)
		}
	}
	return isShort
}
