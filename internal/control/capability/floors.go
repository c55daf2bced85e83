package capability

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// raiseReleaseTime is the time after Raise.Until in which the floors come down, which needs a contact check (E5).
	raiseReleaseTime = 10 * time.Second
	// maxRechargeCount bounds the slots that recharges add.
	maxRechargeCount = 8
)

// Raise is one site's part of a temporary raise of client reserves. Its energies lie above Site.Floor.
type Raise struct {
	ID             fleet.RaiseID
	ReadyBy, Until fleet.UnixMilli
	// Held is the part of Target that the site's floor already includes.
	Held, Target units.WattHours
}

// placeDisplacedShares moves, for each raise, the shares for which its sites will have no room to the sites that have.
// Those hold them for the time of the raise. Once it has begun they keep them, because no share moves back by itself.
// A site counts with its displaced share until that has left, because a contingency can keep it there (E3).
func placeDisplacedShares(sites []Site) {
	displaced := map[fleet.RaiseID]Raise{}
	for index := range sites {
		for _, raise := range sites[index].Raises {
			if excess := sites[index].getDisplacedShare(&raise); excess > 0 {
				raise.Held, raise.Target = displaced[raise.ID].Held+raise.Held, displaced[raise.ID].Target+excess
				displaced[raise.ID] = raise
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(displaced)) {
		var headroomSum units.WattHours
		sum := displaced[id]
		for index := range sites {
			site := &sites[index]
			headroomSum += site.getHeadroomBeside(site.findRaise(sum))
		}
		moved := float64(min(sum.Target, headroomSum))
		for index := range sites {
			site := &sites[index]
			raise := site.findRaise(sum)
			added := units.WattHours(moved * float64(site.getHeadroomBeside(raise)) / float64(max(headroomSum, 1)))
			if sum.Held == 0 {
				raise.Target += added
				continue
			}
			site.addPendingShare(added)
		}
	}
}

// getDisplacedShare returns the part of the site's share for which raise leaves no room.
func (s *Site) getDisplacedShare(raise *Raise) units.WattHours {
	return max(min(s.Share, s.Floor+raise.Target-escrow.GetUsableCapacity(s.Capacity)), 0)
}

// getHeadroomBeside returns the part of ShareHeadroom that the rest of raise leaves.
func (s *Site) getHeadroomBeside(raise *Raise) units.WattHours {
	return max(s.ShareHeadroom-(raise.Target-raise.Held), 0)
}

// getPendingHeadroom returns the part of ShareHeadroom that a pending commitment can use.
func (s *Site) getPendingHeadroom() units.WattHours {
	return max(s.ShareHeadroom-max(s.NearCapacity-s.getHighestHeld(), 0), 0)
}

// getHeldEnergy returns the energy above Floor that a pending commitment leaves to the site's raises.
func (s *Site) getHeldEnergy() float64 { return float64(max(s.getHighestHeld(), s.NearTarget)) }

func (s *Site) getHighestHeld() (held units.WattHours) {
	for index := range s.Raises {
		held = max(held, s.Raises[index].Held)
	}
	return held
}

// getRaiseDeficit returns the part of getHeldEnergy that the site has yet to charge.
func (s *Site) getRaiseDeficit() float64 { return max(s.getHeldEnergy()-max(s.getEnergy(), 0), 0) }

// reachesRaisesWithin reports whether the site can charge its getRaiseDeficit in the given time.
func (s *Site) reachesRaisesWithin(hours float64) bool {
	return s.getRaiseDeficit() <= s.getChargingRate()*hours
}

// getRaisedEnergy returns the floor that the cohort's raises give it at the given time, if it can charge at minPower.
func (c *cohort) getRaisedEnergy(at fleet.UnixMilli, minPower float64) float64 {
	return c.addFloors(limits{minPower: minPower}, &slot{start: at, end: at}, exact).minEnergy
}

// addPendingShare adds a share that the site does not hold yet.
func (s *Site) addPendingShare(energy units.WattHours) {
	s.Floor, s.Share, s.pending = s.Floor+energy, s.Share+energy, s.pending+energy
	s.ShareHeadroom -= energy
}

// findRaise returns the site's part of raise, which it adds without a target if the site has none.
func (s *Site) findRaise(raise Raise) *Raise {
	index := slices.IndexFunc(s.Raises, func(own Raise) bool { return own.ID == raise.ID })
	if index < 0 {
		raise.Held, raise.Target = 0, 0
		index, s.Raises = len(s.Raises), append(s.Raises, raise)
	}
	return &s.Raises[index]
}

// addFloors returns bounds with the floors that raises and standby calls give the cohort at the end of a slot.
func (c *cohort) addFloors(bounds limits, current *slot, variant assumptions) limits {
	// A call suspends the sales unless all of its energy is free at its start, so none may count on a later release.
	start := current.callStart
	if variant == exact {
		start = current.start
	}
	var urgentEnergy float64 // Below it, a raise forces a recharge by the end of the slot.
	for _, raise := range c.Raises {
		if start < raise.Until.Add(raiseReleaseTime) {
			maxPower := max(units.Watts(-bounds.minPower), -c.Power.Min/10)
			remaining := (raise.ReadyBy - current.end).GetOffset()
			slack := fleet.ComputeRaiseSlack(remaining, maxPower)
			energy := min(float64(max(raise.Held, raise.Target-slack)), c.getUsableCapacity())
			chargeable := float64(maxPower.For(max(remaining-fleet.ForcedChargeMargin, 0))) / fleet.ForcedChargeFactor
			urgentEnergy = max(urgentEnergy, float64(raise.Held), float64(raise.Target)-chargeable*c.Efficiency)
			if energy > bounds.minEnergy {
				bounds.minEnergy = energy
				bounds.mayStopRecharge = variant != exact && current.start >= raise.Until && current.precedesDischarge
			}
		}
	}
	if current.isRefillDue {
		bounds.forcedEnergy = bounds.minEnergy
		return bounds
	}
	// A share that is pending or awaits its refill keeps a site from discharging, but does not make it charge (D1).
	bounds.forcedEnergy = bounds.minEnergy - float64(c.pending)
	if current.hasOnlyOptionalTarget(c.Region) { // It delays the charge for a raise until that is forced.
		bounds.forcedEnergy = min(bounds.minEnergy, urgentEnergy) - float64(c.pending)
	}
	// Before a firm sale such a share does, so that the other sites' free charge is not sold while the refill lacks it.
	if current.followsCall && (!current.needsRefill || variant == exact) {
		bounds.forcedEnergy = bounds.minEnergy - float64(c.Share)
		release := c.releaseFraction * current.releasedEnergy * variant.targetFactor
		if current.hasActiveCall {
			release = c.refill + max(release-c.released, 0)
		}
		bounds.minEnergy -= min(release, float64(c.Share))
	}
	return bounds
}

// hasOnlyOptionalTarget reports whether only orders and signals steer the sites of region in the slot.
func (s *slot) hasOnlyOptionalTarget(region int) bool {
	return len(s.targets) > 0 && !s.isShared && s.targetByRegion[region] != noTarget &&
		s.isOptional[s.targetByRegion[region]]
}

// listRechargeEnds returns the times, rounded down to seconds, until which the most powerful cohorts below their floors
// charge. They do so at full power (S2), which a slot that lasts beyond that time would average away.
func (s *Supply) listRechargeEnds(now fleet.UnixMilli) (ends []fleet.UnixMilli) {
	getEnd := func(c *cohort) fleet.UnixMilli {
		floor := c.getRaisedEnergy(now, float64(c.Power.Min)) - float64(c.pending)
		hours := (min(floor, c.getUsableCapacity()) - c.getEnergy()) / max(-c.computeDrain(float64(c.Power.Min), 1), 1)
		end := now.Add(time.Duration(clamp(hours, 0, fleet.ScheduleHorizon.Hours()) * float64(time.Hour)))
		return fleet.UnixMilli(end.GetOffset().Truncate(time.Second).Milliseconds())
	}
	var recharging []*cohort
	for index := range s.cohorts {
		if getEnd(&s.cohorts[index]) > now.Add(time.Second) {
			recharging = append(recharging, &s.cohorts[index])
		}
	}
	slices.SortStableFunc(recharging, func(x, y *cohort) int { return cmp.Compare(x.Power.Min, y.Power.Min) })
	for _, c := range recharging[:min(len(recharging), maxRechargeCount)] {
		ends = append(ends, getEnd(c))
	}
	return ends
}
