// Package offline divides the trades that have an offline duration into the parts that sites deliver without a
// lease (F1). It performs no I/O and reads no clock. All offsets have their origin at the Unix epoch.
// See journal/offline-delivery.md.
package offline

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// maxAnchorAge exceeds the age of the anchor of a site that is being renewed.
	maxAnchorAge = 2 * lease.RenewalInterval
	// A profile grows by 1/longStepDivisor of the longest offline duration at a time, and by 1/shortStepDivisor of any
	// other. Each step changes the envelope of every site.
	longStepDivisor  = 10
	shortStepDivisor = 100
)

// Slot is a time in which no offline power changes.
type Slot struct {
	Start, End time.Duration
	// Powers is indexed by zone, and its last element is the fleet's own power.
	Powers []units.Watts
	// CalledPower is the part of the fleet's power that standby calls ask for.
	CalledPower units.Watts
}

// Profile is the power that the fleet is to deliver if it loses contact now.
type Profile struct {
	// Slots ascend without gaps. There are none if no offline trade is near.
	Slots []Slot
	// OmittedSlots follow them, and exceed the changes that a timetable can hold.
	OmittedSlots []Slot
	// Groups holds the ascending groups that have a zone. No such trade lies inside one of another group or a region.
	Groups []int
	// Duration is the longest offline duration of the trades in Slots.
	Duration time.Duration
}

// NewProfile returns the profile of the claims that have an OfflineDuration, as far as no other claim displaces them.
//
// A site ends its timetable by itself Duration after its anchor, so the claims with that duration reach beyond it.
// Any other claim ends in the profile, in time for the oldest anchor and the slowest clock.
func NewProfile(claims position.Position) (profile Profile) {
	now := claims.Time.GetOffset()
	for _, claim := range claims.Claims {
		if claim.Start.GetOffset() < now+claim.OfflineDuration {
			profile.Duration = max(profile.Duration, claim.OfflineDuration)
		}
	}
	if profile.Duration == 0 {
		return Profile{}
	}
	getHorizon := func(duration time.Duration) units.UnixMilli {
		if duration == profile.Duration {
			step := max(duration/longStepDivisor, lease.RenewalInterval)
			return units.UnixMilli((now.Truncate(step) + 2*step + duration).Milliseconds())
		}
		duration = min(duration, profile.Duration)
		step := max(duration/shortStepDivisor, lease.RenewalInterval)
		return units.UnixMilli(
			(now.Truncate(step) - maxAnchorAge + duration - lease.BoundDrift(duration)).Milliseconds(),
		)
	}
	end := getHorizon(profile.Duration)
	claims = claims.Remove(func(claim position.Claim) bool { return !claim.Kind.HasPower() || claim.Start >= end })
	var horizons []units.UnixMilli
	zones := scopetree.Partition{RegionCount: claims.RegionCount}
	for _, claim := range claims.Claims {
		if horizons = append(horizons, getHorizon(claim.OfflineDuration)); claim.OfflineDuration > 0 {
			zones = zones.Add(claim.Scope)
		}
	}
	profile.Groups = zones.Groups
	for _, interval := range claims.ListIntervals(horizons...) {
		slot := Slot{
			Start: interval.Start.GetOffset(), End: interval.End.GetOffset(),
			Powers: make([]units.Watts, zones.Len()+1),
		}
		for _, claim := range interval.Claims {
			if interval.Start < getHorizon(claim.OfflineDuration) &&
				position.FindDisplacer(interval.Claims, &claim) == nil {
				slot.addClaim(&claim, zones)
			}
		}
		profile.appendSlot(slot)
	}
	// The end of the last slot is a change too.
	if count := lease.MaxOfflineChangeCount; len(profile.Slots) > count {
		profile.Slots, profile.OmittedSlots = profile.Slots[:count], profile.Slots[count:]
	}
	for count := len(profile.Slots); count > 0 && profile.Slots[count-1].getBounds() == (lease.PowerRange{}); count-- {
		profile.Slots = profile.Slots[:count-1]
	}
	return profile
}

func (s *Slot) addClaim(claim *position.Claim, zones scopetree.Partition) {
	zone := len(s.Powers) - 1
	if claim.Scope != dispatch.FleetRegion {
		zone = zones.FindZone(claim.Scope)
	}
	s.Powers[zone] += claim.Power
	if claim.Kind == position.KindCall {
		s.CalledPower += claim.Power
	}
}

func (p *Profile) appendSlot(slot Slot) {
	if last := len(p.Slots) - 1; last >= 0 && p.Slots[last].hasPowersOf(&slot) {
		p.Slots[last].End = slot.End
	} else {
		p.Slots = append(p.Slots, slot)
	}
}

func (s *Slot) hasPowersOf(other *Slot) bool {
	return slices.Equal(s.Powers, other.Powers) && s.CalledPower == other.CalledPower
}

// IsContinuedBy reports whether later holds the same powers as p from its own start on.
func (p *Profile) IsContinuedBy(later *Profile) bool {
	remaining := p.Slots[max(len(p.Slots)-len(later.Slots), 0):]
	return p.Duration == later.Duration && slices.Equal(p.Groups, later.Groups) &&
		(len(later.Slots) > 0) == (len(p.Slots) > 0) &&
		slices.EqualFunc(remaining, later.Slots, func(x, y Slot) bool { return x.End == y.End && x.hasPowersOf(&y) })
}

func (s *Slot) getFleetPower() units.Watts { return s.Powers[len(s.Powers)-1] }

// getBounds returns the sum of the scopes that charge, and that of the scopes that discharge.
func (s *Slot) getBounds() (bounds lease.PowerRange) {
	for _, power := range s.Powers {
		bounds = addRanges(bounds, spanPower(power))
	}
	return bounds
}

// getRegionBounds is getBounds for the scopes that the sites of region serve.
func (s *Slot) getRegionBounds(region int) lease.PowerRange {
	return addRanges(spanPower(s.Powers[region]), spanPower(s.getFleetPower()))
}

func (s *Slot) getHours() float64 { return (s.End - s.Start).Hours() }

// spanPower returns the range from zero to power.
func spanPower(power units.Watts) lease.PowerRange { return lease.PowerRange{}.Extend(power) }

func addRanges(x, y lease.PowerRange) lease.PowerRange {
	return lease.PowerRange{Min: x.Min + y.Min, Max: x.Max + y.Max}
}

func subtractRanges(x, y lease.PowerRange) lease.PowerRange {
	return lease.PowerRange{Min: x.Min - y.Min, Max: x.Max - y.Max}
}
