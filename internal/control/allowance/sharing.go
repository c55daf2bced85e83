package allowance

import (
	"math"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// heldDelay is the time after which a site that has not confirmed its allowance counts as held in a Sharing.
const heldDelay = 10 * time.Second

// Sharing says which part of a limit each site can count on for a long time, as for a call (G3).
//
// The limit first loses what the held sites keep. The sites that can take a share divide the rest by rated power. Any other
// site adds to what it keeps only a part of the power that their reserves do not need.
type Sharing struct {
	// IsSet is false for a limit that is divided among all sites by rated power.
	IsSet bool
	// Held is the sum that the held sites keep.
	Held Powers
	// RatedPower is that of the sites that can take a share, and ReservePower the discharge that their reserves need.
	RatedPower, ReservePower units.Watts
	// OtherPower is the rated power of the other sites, less what they keep.
	OtherPower Powers
	// Highest is the highest value of the limit at any time.
	Highest Powers
}

// Sharer is the input of a Sharing for one site.
type Sharer struct {
	// CanTakeShare is set for a site in service that no stop blocks.
	HasLease, CanTakeShare bool
	// ReservePower delivers the site's confirmed reserve within the call duration.
	ReservePower units.Watts
}

// getKept returns what the site at position keeps although the center would move it, and whether it can take a share.
func (c *Counter) getKept(position int, sharer Sharer) (kept Powers, canTakeShare bool) {
	row := &c.book.Rows[position]
	switch {
	case !sharer.HasLease:
		return c.countRow(position, row, math.MaxInt64), false
	case !row.IsConfirmed() && c.now > row.UnconfirmedSince.Add(heldDelay):
		return c.countRow(position, row, c.now), false
	default:
		return Powers{}, sharer.CanTakeShare
	}
}

// UpdateSharing sets the Sharing of the limit at index.
func (b *Book) UpdateSharing(index int, now units.UnixMilli, describeSite func(units.SiteIndex) Sharer) {
	c := Counter{book: b, now: now}
	limit, entry := &b.Limits[index], &b.index.limits[index]
	sharing := Sharing{IsSet: true, Highest: limit.Sharing.Highest}
	if !limit.Sharing.IsSet {
		sharing.Highest = limit.Base
		for _, step := range limit.Steps {
			sharing.Highest = sharing.Highest.Max(step.Power)
		}
	}
	for _, position := range entry.positions {
		site, sharer := &b.index.rows[position], describeSite(b.Rows[position].Site)
		kept, canTakeShare := c.getKept(position, sharer)
		sharing.Held = sharing.Held.Add(kept)
		if canTakeShare {
			sharing.RatedPower += site.ratedPower
			sharing.ReservePower += sharer.ReservePower
		} else if !site.isRetired {
			sharing.OtherPower = sharing.OtherPower.Add(Powers{site.ratedPower, site.ratedPower}.Subtract(kept))
		}
	}
	for _, position := range entry.departed {
		if sharer := describeSite(b.Rows[position].Site); !sharer.HasLease {
			_, fallback := c.GetCounted(position)
			sharing.Held = sharing.Held.Add(fallback)
		}
	}
	limit.Sharing = sharing
}

// GetPart returns the power that the site at position can count on. getPower returns the value of a limit.
func (b *Book) GetPart(position int, sharer Sharer, now units.UnixMilli, getPower func(limitIndex int) Powers) Powers {
	c := Counter{book: b, now: now}
	site := &b.index.rows[position]
	rated := Powers{site.ratedPower, site.ratedPower}
	kept, canTakeShare := c.getKept(position, sharer)
	result := rated
	for _, limit := range site.limits {
		power, sharing := getPower(limit), &b.Limits[limit].Sharing
		rest := power.Subtract(sharing.Held)
		switch {
		case !sharing.IsSet:
			sum := b.index.limits[limit].ratedPower
			result = result.Min(rated.Scale(power, Powers{sum, sum}))
		case canTakeShare:
			result = result.Min(rated.Scale(rest, Powers{sharing.RatedPower, sharing.RatedPower}))
		default:
			// No reserve needs charging power, so that is divided among all sites.
			spare := rest.Subtract(Powers{Discharge: sharing.ReservePower})
			added := rated.Subtract(kept).Scale(spare, sharing.OtherPower.Add(Powers{Charge: sharing.RatedPower}))
			result = result.Min(kept.Scale(power, sharing.Held).Add(added))
		}
	}
	return result
}
