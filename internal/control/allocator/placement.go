package allocator

import (
	"cmp"
	"math"
	"slices"

	"zephra.example/zephra/internal/platform/largeslice"
	"zephra.example/zephra/internal/protocol/units"
)

// bounds is one site's variable in a placement: floor <= share <= ceiling.
type bounds struct {
	floor, share, ceiling units.WattHours
}

func fixShare(share units.WattHours) bounds { return bounds{share, share, share} }

// placement is the one optimization problem behind goals, increases and lowerings: add to the shares,
// within their bounds, until they contain a placement of least total that meets the constraints.
type placement struct {
	sites       []Site
	requirement Requirement
	// bounds is zero for sites that are not Active.
	bounds         []bounds
	floors, shares regionSums
	constraints    constraints
}

// These slices were a sixth of a large leader's garbage. See journal/center-memory.md.
var (
	boundsPool    largeslice.Pool[bounds]
	candidatePool largeslice.Pool[candidate]
)

// newPlacement needs a call of releaseBounds.
func newPlacement(sites []Site, r Requirement) *placement {
	return &placement{sites: sites, requirement: r, bounds: boundsPool.Take(len(sites))}
}

func (p *placement) releaseBounds() { boundsPool.Release(p.bounds) }

// Increases count a Frozen site's whole grant, so that it is never replaced (E4). Lowerings count only
// what the ledger counts (E3).
func getGranted(site *Site) units.WattHours   { return site.Granted }
func getConfirmed(site *Site) units.WattHours { return site.Confirmed }

// setBounds defines the problem. getBounds is called for each Active site.
func (p *placement) setBounds(
	getFrozenShare func(*Site) units.WattHours,
	getBounds func(index int, site *Site) bounds,
) {
	p.floors = make(regionSums, p.requirement.RegionCount)
	p.shares = make(regionSums, p.requirement.RegionCount)
	ceilings := make(regionSums, p.requirement.RegionCount)
	for index := range p.sites {
		site := &p.sites[index]
		var b bounds
		switch site.State {
		case Excluded:
			continue
		case Frozen:
			b = fixShare(getFrozenShare(site))
		case Active:
			b = getBounds(index, site)
			p.bounds[index] = b
		}
		p.floors[site.Region] += b.floor
		p.shares[site.Region] += b.share
		ceilings[site.Region] += b.ceiling
	}
	p.constraints = newConstraints(p.requirement, ceilings)
}

func (p *placement) computeLeastTotal() units.WattHours {
	return p.constraints.computeLeastTotal(p.floors)
}

// tier is a class of capacity. fill exhausts one tier before it uses the next.
type tier struct {
	isLastResort bool
	getCeiling   func(*Site) units.WattHours
	// needsWholeStep leaves rooms below one step to later tiers, so that a preference causes no tiny changes.
	needsWholeStep bool
}

var (
	preferenceTiers = []tier{
		{getCeiling: (*Site).getOverlapCeiling, needsWholeStep: true},
		{getCeiling: (*Site).getHeadroomCeiling, needsWholeStep: true},
	}
	presentTiers = []tier{
		{getCeiling: (*Site).getPresentCeiling},
		{isLastResort: true, getCeiling: (*Site).getPresentCeiling},
	}
	chargedTiers = []tier{
		{getCeiling: (*Site).getChargedCeiling},
		{isLastResort: true, getCeiling: (*Site).getChargedCeiling},
	}
	// retentionTiers order the shares to keep in a release. Headroom is not among them: it would
	// spread each small release over all sites that are near their floors.
	retentionTiers = slices.Concat(presentTiers, chargedTiers)
	// grantTiers order the capacity for new shares.
	grantTiers = slices.Concat(preferenceTiers, retentionTiers)
)

// stepFunc returns the least amount that fill adds to a site, room permitting. fairShare is the
// site's proportional part of what its region held before the fill. Larger steps change fewer sites.
type stepFunc func(fairShare float64) float64

func getZeroStep(float64) float64      { return 0 }
func getUnlimitedStep(float64) float64 { return math.Inf(1) }

// candidate is a site with room in the tier being filled.
type candidate struct {
	index, region int32
	headroom      units.WattHours
	// step is at least 1 Wh, so that every pass makes progress.
	step             float64
	proportion, cost float64
}

// demand is what remains to be added in a fill.
type demand struct {
	amount          units.WattHours
	regionHeadrooms regionSums
	// fillsAllRegions is true if amount equals the sum of regionHeadrooms, apart from rounding.
	fillsAllRegions bool
	// levels is the energy that a pass offers in each region, per unit of Weight x Limit.
	levels []float64
}

// fill solves the problem: by tier, then by cost, then in proportion to Weight x Limit. Share above a
// region's quota stays, but does not count toward the least total. It returns what did not fit in tiers.
func (p *placement) fill(tiers []tier, getStep stepFunc) demand {
	d := p.computeDemand()
	if d.amount <= 0 {
		return d
	}
	levels := computeLevels(p.sites, p.shares)
	buffer := candidatePool.Take(len(p.sites))[:0]
	defer candidatePool.Release(buffer)
	for _, t := range tiers {
		candidates := p.appendCandidates(buffer, t, d.regionHeadrooms)
		for index := range candidates {
			c := &candidates[index]
			c.step = max(1, getStep(levels[c.region]*c.proportion))
		}
		if t.needsWholeStep {
			candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return float64(c.headroom) < c.step })
		}
		sortByCost(candidates)
		for len(candidates) > 0 && d.amount > 0 {
			count := 1
			for count < len(candidates) && candidates[count].cost == candidates[0].cost {
				count++
			}
			p.distribute(candidates[:count], &d)
			candidates = candidates[count:]
		}
		if d.amount == 0 {
			break
		}
	}
	return d
}

func sortByCost(candidates []candidate) {
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.cost, b.cost) })
}

func (p *placement) computeDemand() demand {
	total, regionCount := p.computeLeastTotal(), len(p.shares)
	d := demand{amount: total, regionHeadrooms: make(regionSums, regionCount), levels: make([]float64, regionCount)}
	for region, share := range p.shares {
		quota := p.constraints.computeQuota(region, total)
		d.amount -= min(share, quota)
		d.regionHeadrooms[region] = max(0, quota-share)
	}
	d.fillsAllRegions = d.regionHeadrooms.computeTotal()-d.amount < units.WattHours(regionCount)
	return d
}

// computeLevels returns, for each region, its element of shares per unit of Weight x Limit.
func computeLevels(sites []Site, shares regionSums) []float64 {
	levels := make([]float64, len(shares))
	for index := range sites {
		if site := &sites[index]; site.State != Excluded && site.Limit > 0 && !site.isLastResort() {
			levels[site.Region] += site.getProportion()
		}
	}
	for region, proportion := range levels {
		if proportion > 0 {
			levels[region] = float64(shares[region]) / proportion
		}
	}
	return levels
}

// appendCandidates appends the sites with room in t. The first index depends on the sum of shares, so
// that successive small deficits go to different sites.
func (p *placement) appendCandidates(candidates []candidate, t tier, regionHeadrooms regionSums) []candidate {
	start := int(p.shares.computeTotal() % units.WattHours(len(p.sites)))
	for offset := range p.sites {
		index := start + offset
		if index >= len(p.sites) {
			index -= len(p.sites)
		}
		site, b := &p.sites[index], &p.bounds[index]
		if b.share == b.ceiling || regionHeadrooms[site.Region] == 0 || site.isLastResort() != t.isLastResort {
			continue
		}
		if headroom := min(b.ceiling, t.getCeiling(site)) - b.share; headroom > 0 {
			candidates = append(candidates, candidate{
				index: int32(index), region: int32(site.Region),
				headroom: headroom, proportion: site.getProportion(), cost: site.Cost,
			})
		}
	}
	return candidates
}

// distribute adds as much of d as fits to candidates of equal cost. Each pass offers the remainder in
// proportion and drops the candidates that are full. It overwrites candidates.
func (p *placement) distribute(candidates []candidate, d *demand) {
	for len(candidates) > 0 && d.amount > 0 {
		d.updateLevels(candidates)
		remaining := candidates[:0]
		for _, c := range candidates {
			offer := max(c.step, d.levels[c.region]*c.proportion)
			amount := min(c.headroom, d.regionHeadrooms[c.region], d.amount)
			if offer < float64(amount) {
				amount = units.WattHours(offer)
			}
			p.bounds[c.index].share += amount
			c.headroom -= amount
			d.regionHeadrooms[c.region] -= amount
			d.amount -= amount
			if d.amount == 0 {
				return
			}
			if c.headroom > 0 && d.regionHeadrooms[c.region] > 0 {
				remaining = append(remaining, c)
			}
		}
		candidates = remaining
	}
}

// updateLevels sets d.levels for one pass over candidates.
func (d *demand) updateLevels(candidates []candidate) {
	proportions := d.levels
	clear(proportions)
	var proportionSum float64
	for index := range candidates {
		proportions[candidates[index].region] += candidates[index].proportion
		proportionSum += candidates[index].proportion
	}
	fleetLevel := float64(d.amount) / proportionSum
	if d.fillsAllRegions {
		fleetLevel = math.Inf(1)
	}
	for region, proportion := range proportions {
		if proportion > 0 {
			d.levels[region] = min(fleetLevel, float64(d.regionHeadrooms[region])/proportion)
		}
	}
}
