package dispatch

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// blockDivisor is the ratio of a scope's smallest tolerance to the most power that one site takes from a pool.
	// A lost envelope then stays within the tolerance, even if it reverses the site.
	blockDivisor = 2
	// A step above 1/fullStepDivisor of the rated power meets several sites whose silence is not yet known. So each
	// doubling of the step halves its blocks, up to maxHalvingCount times.
	fullStepDivisor = 32
	maxHalvingCount = 2
)

// Direction is the sign of a change of power, as an index.
type Direction int

// Values of Direction.
const (
	Discharge Direction = iota
	Charge
)

// GetDirection returns the direction of a change of power.
func GetDirection(change units.Watts) Direction {
	if change < 0 {
		return Charge
	}
	return Discharge
}

// Pooling lets SplitPooled give a site more or less than its proportional part, so that fewer sites move.
// The zero value keeps the site at that part. The arrays are indexed by Direction.
type Pooling struct {
	IsEnabled bool
	// Ranks order the sites of a pool. The lowest is the first to take power, and the last to return it.
	Ranks [2]uint8
	// Yields is set if only its rank, and not its Current, gives the site a part of the pool.
	Yields [2]bool
	// Band is, for a site outside the pool, the power in watts by which it may differ from its proportional part.
	Band int32
}

// ComputeBlockSize returns the most power that one site takes from the pool of a scope of ratedPower.
func ComputeBlockSize(ratedPower units.Watts) units.Watts {
	return units.Watts(ComputeTolerance(0, ratedPower)) / blockDivisor
}

// LimitBlockSize returns the block size for a step that adds power to the pool of a scope of ratedPower.
func LimitBlockSize(ratedPower, power units.Watts) units.Watts {
	size, fullStep := ComputeBlockSize(ratedPower), ratedPower/fullStepDivisor
	for range maxHalvingCount {
		if power > fullStep {
			size, fullStep = size/2, fullStep*2
		}
	}
	return size
}

// selectPooled is a selectFunc that gives each site its proportional part, except that the parts below the block size
// form a pool. That goes to few sites, in whole blocks within their Sustained ranges. Sites that have a part of it
// keep that as far as possible, so a change of target moves only the sites between the two levels.
// See journal/pooled-dispatch.md.
func selectPooled(s *scope, headrooms []units.Watts, headroomSum, amount units.Watts) {
	idleHeadroom := s.idleHeadroom[GetDirection(s.shortfall)]
	if !s.hasPooling && !s.hasBands && idleHeadroom == 0 {
		selectProportionally(s, headrooms, headroomSum, amount)
		return
	}
	p := pool{power: amount, blocks: slices.Clone(headrooms)}
	selectProportionally(s, headrooms, headroomSum+idleHeadroom, amount)
	if s.hasBands {
		s.applyBands(p.blocks, headrooms)
	}
	p.collectParts(s, headrooms)
	// A site may always take its proportional part, so the blocks of all sites cover the pool.
	blockSize, added, addedSum := LimitBlockSize(s.ratedPower, p.power-p.keptSum), p.blocks, units.Watts(0)
	for position, block := range p.blocks {
		if block > 0 {
			added[position] = max(min(block, max(blockSize, headrooms[position]))-p.kept[position], 0)
			headrooms[position], addedSum = 0, addedSum+added[position]
		}
	}
	switch {
	case p.power > p.keptSum+addedSum:
		s.needsIdleSites = true
		return
	case p.power < p.keptSum:
		s.selectByClass(p.kept, p.ranks, p.power, selectLargest)
		clear(added)
	default:
		s.selectByClass(added, p.ranks, p.power-p.keptSum, selectLargest)
	}
	for position := range headrooms {
		headrooms[position] += p.kept[position] + added[position]
	}
}

// pool holds magnitudes of power in the direction of a scope's shortfall. Its slices are indexed like the scope's
// members, and are zero for a site outside the pool.
type pool struct {
	power, keptSum units.Watts
	// blocks holds the most that each site may have, and kept the part of that which it has now.
	blocks, kept []units.Watts
	ranks        []uint8
}

// collectParts takes a pool with the whole amount and the whole headrooms, and removes the sites that keep their
// proportional parts.
func (p *pool) collectParts(s *scope, parts []units.Watts) {
	sign, direction := s.shortfall/s.shortfall.Abs(), GetDirection(s.shortfall)
	blockSize := ComputeBlockSize(s.ratedPower)
	p.kept, p.ranks = make([]units.Watts, len(parts)), make([]uint8, len(parts))
	for position, index := range s.members {
		site, block := &s.sites[index], min(p.blocks[position], blockSize)
		if block > parts[position] && site.Pooling.IsEnabled {
			block = min(block, getHeadroom(site.getSustained(), s.setpoints[index], sign))
		}
		if block <= parts[position] || !site.Pooling.IsEnabled {
			p.power, p.blocks[position] = p.power-parts[position], 0
			continue
		}
		if !site.Pooling.Yields[direction] {
			p.kept[position] = min(max(sign*(site.Current-s.setpoints[index]), 0), block)
		}
		p.blocks[position], p.ranks[position] = block, site.Pooling.Ranks[direction]
		p.keptSum += p.kept[position]
	}
}
