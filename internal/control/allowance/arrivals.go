package allowance

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// arrivals holds the sites with a pending move into the scope of a limit. Each counts there as it will after the move,
// but takes no part in the division (G1).
type arrivals struct {
	sites []units.SiteIndex
	// positions lists the rows of those that have one. ratedPower is that of the others.
	positions  []int
	ratedPower units.Watts
}

// addArrival adds site to the limits that contain member.NextPath, other than its present limits. It follows addRow.
func (b *Book) addArrival(site units.SiteIndex, member Member, limits []int, finder *limitFinder) {
	position, hasRow := b.FindPosition(site)
	if b.index.nextLimits == nil {
		b.index.nextLimits = map[units.SiteIndex][]int{}
	}
	b.index.nextLimits[site] = finder.listSiteLimits(member.ID, member.NextPath)
	for _, limit := range finder.listPathLimits(member.NextPath) {
		if slices.Contains(limits, limit) {
			continue
		}
		entry := &b.index.limits[limit].arrivals
		entry.sites = append(entry.sites, site)
		if hasRow {
			entry.positions = append(entry.positions, position)
			b.index.rows[position].boundingLimits = append(slices.Clip(b.index.rows[position].boundingLimits), limit)
		} else {
			entry.ratedPower += member.RatedPower
		}
	}
}

// ListNextLimits is ListLimits for a site after its pending move, if it has one. The site needs no row.
func (b *Book) ListNextLimits(site units.SiteIndex) []int {
	limits, isMoving := b.index.nextLimits[site]
	if position, hasRow := b.FindPosition(site); hasRow && !isMoving {
		return b.ListLimits(position)
	}
	return limits
}

// ListArrivingSites returns the sites with a pending move into the scope of the limit at index.
func (b *Book) ListArrivingSites(index int) []units.SiteIndex {
	return b.index.limits[index].arrivals.sites
}

// GetArrivingPowers is GetCounted for a site of ListArrivingSites, which may have no row.
func (c *Counter) GetArrivingPowers(site units.SiteIndex, ratedPower units.Watts) (leased, fallback Powers) {
	if position, hasRow := c.book.FindPosition(site); hasRow {
		return c.GetCounted(position)
	}
	return Powers{ratedPower, ratedPower}, Powers{ratedPower, ratedPower}
}
