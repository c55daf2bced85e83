package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// zoneState holds the sums of the inputs of one zone's sites. Each region is a zone, and so is each group while it has a
// target in an interval of this round or the previous one. No round does any work for another group (G1).
type zoneState struct {
	// index is the position in dispatchState.zones.
	index, scope int
	sites        []units.SiteIndex
	timetable    powerSum
	// width sums the widths of the Available ranges, and silentCharging the magnitudes of silent sites' charging.
	power, ratedPower, width, silentCharging, unprovenPower units.Watts
	reach                                                   lease.PowerRange
	silentDischarging                                       units.Watts
	supply                                                  zoneSupply
	// step is the sum of the changes of present setpoints that the newest round saves.
	step units.Watts
	// rotatedPower is the power under a target at the newest rotation.
	rotatedPower units.Watts
	// silentHeadroom and allowanceHeadroom sum those of the inputs.
	silentHeadroom, allowanceHeadroom lease.PowerRange
	// avoidedCount is the number of inputs with IsAvoided.
	avoidedCount int
	// cursor is the position in sites of the first candidate for the next correction.
	cursor  int
	history stepHistory
	delayed delayedPower
}

// add adds input to the sums if sign is 1, and removes it if sign is -1. It leaves out the timetable.
func (z *zoneState) add(input *siteInput, sign units.Watts) {
	z.power += sign * input.power
	z.reach = lease.PowerRange{Min: z.reach.Min + sign*input.reach.Min, Max: z.reach.Max + sign*input.reach.Max}
	z.supply.addInput(input, sign)
	z.ratedPower += sign * input.ratedPower
	z.unprovenPower += sign * input.unprovenPower
	z.width += sign * (input.Available.Max - input.Available.Min)
	if input.IsAvoided {
		z.avoidedCount += int(sign)
	}
	if !input.isResponsive {
		z.silentHeadroom.Min += sign * input.SilentHeadroom.Min
		z.silentHeadroom.Max += sign * input.SilentHeadroom.Max
		z.silentCharging += sign * max(-input.power, 0)
		z.silentDischarging += sign * max(input.power, 0)
	} else {
		z.allowanceHeadroom.Min += sign * input.allowanceHeadroom.Min
		z.allowanceHeadroom.Max += sign * input.allowanceHeadroom.Max
	}
}

// findZone returns the zone that holds the sites of scope.
func (s *dispatchState) findZone(scope int) *zoneState { return s.zones[s.partition.FindZone(scope)] }

// updateZones gives a zone to each group with a target in the round's intervals or in previous, and removes the others.
func (l *leader) updateZones(previous []fleet.TargetInterval) {
	state := &l.dispatch
	partition := scopetree.Partition{RegionCount: len(l.State.Regions)}
	var scopes []int
	for _, target := range previous[0].Targets {
		scopes = append(scopes, target.Region)
	}
	for _, changes := range [...][]dispatch.TargetChange{state.projection.changes, state.previousChanges} {
		for position := range changes {
			scopes = changes[position].AppendNextScopes(scopes)
		}
	}
	partition = partition.Add(scopes...)
	if partition.Equal(state.partition) && len(state.moved) == 0 {
		return
	}
	affected := l.takeMovedSites()
	zones := make([]*zoneState, partition.Len())
	for _, zone := range state.zones {
		if partition.Has(zone.scope) {
			zones[partition.FindZone(zone.scope)] = zone
		} else {
			affected.addAll(zone.sites)
		}
	}
	for index := range zones {
		if zones[index] == nil {
			zones[index] = &zoneState{scope: partition.GetScope(index)}
			if index >= partition.RegionCount {
				affected.addAll(slices.Collect(l.State.ListScopeSites(zones[index].scope)))
			}
		}
		zones[index].index = index
	}
	state.partition, state.zones = partition, zones
	l.moveToZones(affected)
}

// takeMovedSites returns the sites whose region or group an entry has changed. It marks them as changed, and moves them
// to their regions.
func (l *leader) takeMovedSites() (moved siteSet) {
	state := &l.dispatch
	for index := range state.moved.listBelow(len(state.inputs)) {
		from := &state.regions[scopetree.GetRegion(state.inputs[index].Region)]
		if to := &state.regions[l.State.Ledger.Rows[index].Region]; to != from {
			from.sites = slices.DeleteFunc(from.sites, func(site units.SiteIndex) bool { return site == index })
			to.sites = append(to.sites, index)
		}
		state.changed.add(index)
	}
	moved, state.moved = state.moved, nil
	return moved
}

// moveToZones moves each of sites to the zone of its present group, with its input and its timetable.
func (l *leader) moveToZones(sites siteSet) {
	state := &l.dispatch
	var moved siteSet
	arrivals, hasLostSite := make([][]units.SiteIndex, len(state.zones)), map[*zoneState]bool{}
	for index := range sites.listBelow(len(state.inputs)) {
		input, zone := &state.inputs[index], state.findZone(l.State.GetSiteScope(index))
		if zone == input.zone {
			continue
		}
		moved.add(index)
		arrivals[zone.index], hasLostSite[input.zone] = append(arrivals[zone.index], index), true
		input.zone.add(input, -1)
		input.zone.timetable.add(&input.timetable, -1)
		input.zone, input.Region = zone, zone.scope
		zone.add(input, 1)
		zone.timetable.add(&input.timetable, 1)
	}
	for _, zone := range state.zones {
		if hasLostSite[zone] {
			zone.sites = slices.DeleteFunc(zone.sites, moved.contains)
		}
		zone.sites = mergeSites(zone.sites, arrivals[zone.index])
	}
}

// mergeSites returns the union of two ascending lists, so that a pass over it reads memory in order.
func mergeSites(sites, added []units.SiteIndex) []units.SiteIndex {
	remaining := len(sites)
	sites = append(sites, added...)
	for end := len(sites); len(added) > 0; end-- {
		if last := added[len(added)-1]; remaining > 0 && sites[remaining-1] > last {
			sites[end-1], remaining = sites[remaining-1], remaining-1
		} else {
			sites[end-1], added = last, added[:len(added)-1]
		}
	}
	return sites
}

// listSteeringTargets returns, by zone, the element of targets that steers its sites, or nil.
func (s *dispatchState) listSteeringTargets(targets []dispatch.Target) []*dispatch.Target {
	byZone, positions := make([]*dispatch.Target, len(s.zones)), dispatch.IndexTargets(targets)
	for _, zone := range s.zones {
		if position, exists := scopetree.FindEnclosing(positions, zone.scope); exists {
			byZone[zone.index] = &targets[position]
		}
	}
	return byZone
}

// getPowers returns the present power of each zone.
func (s *dispatchState) getPowers() position.Powers {
	powers := scopetree.NewAmounts[units.Watts](s.partition)
	for _, zone := range s.zones {
		powers.ByZone[zone.index] = zone.power
	}
	return powers
}

// sumZones returns the sum of getPower over the zones in scope.
func (s *dispatchState) sumZones(scope int, getPower func(*zoneState) units.Watts) (sum units.Watts) {
	for _, zone := range s.zones {
		if scopetree.Contains(scope, zone.scope) {
			sum += getPower(zone)
		}
	}
	return sum
}

// sumRatedPower returns the rated power of the fleet, or of a scope with a zone.
func (s *dispatchState) sumRatedPower(scope int) units.Watts {
	return s.sumZones(scope, func(zone *zoneState) units.Watts { return zone.ratedPower })
}

// sumCountedPower returns the power at which such a scope is counted at the offset at.
func (s *dispatchState) sumCountedPower(scope int, at time.Duration) units.Watts {
	return s.sumZones(scope, func(zone *zoneState) units.Watts { return zone.timetable.getPower(at) })
}
