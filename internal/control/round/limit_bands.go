package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// maxBandAge exceeds the time after which dispatch computes the bands again, while a target competes with sales.
const maxBandAge = 3 * time.Second

// unsoldPowers holds the power that spends no sold energy at each site, whatever its allowance (D4).
type unsoldPowers struct {
	bySite     []allowance.Powers
	computedAt units.Instant
}

// reset gives each of siteCount sites no band, and returns b.
func (b *unsoldPowers) reset(siteCount int, now units.Instant) *unsoldPowers {
	b.bySite, b.computedAt = slices.Grow(b.bySite[:0], siteCount)[:siteCount], now
	for index := range b.bySite {
		b.bySite[index] = allowance.UnlimitedPowers
	}
	return b
}

func (b *unsoldPowers) setBand(site units.SiteIndex, unsold lease.PowerRange) {
	b.bySite[site] = allowance.ConvertRange(unsold)
}

func (b *unsoldPowers) find(site units.SiteIndex, now units.Instant) (_ allowance.Powers, exists bool) {
	if int(site) >= len(b.bySite) || now.Sub(b.computedAt) > maxBandAge {
		return allowance.Powers{}, false
	}
	return b.bySite[site], true
}
