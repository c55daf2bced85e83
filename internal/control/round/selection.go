package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/platform/prefetch"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// selection is the part of the fleet that one call of the dispatcher may move.
type selection struct {
	members []units.SiteIndex
	// sites and setpoints are indexed like members. One more element for each zone stands for its other sites.
	sites     []dispatch.Site
	setpoints []units.Watts
	arena     lease.ChangeArena
}

// unsoldRanges holds, by site, the ranges that withholdSoldEnergy has left in one interval.
type unsoldRanges struct {
	ranges []lease.PowerRange
	// reachChanges holds, by the scope of each zone, its summed ranges less the sum before the withholding.
	reachChanges map[int]lease.PowerRange
	// The ranges hold for these targets and this reservation, until the end of a whole second.
	targets     []dispatch.Target
	reservation *capability.Reservation
	second      int64
}

// selectSites describes countSites(zone) sites of each zone, from its cursor on, at the offset at of the interval
// at position. It reports whether that is every site under a target.
func (l *leader) selectSites(view *View, position int, at time.Duration, countSites func(*zoneState) int) (isAll bool) {
	state, interval := &l.dispatch, l.dispatch.intervals[position]
	state.members, isAll = state.members[:0], true
	for _, zone := range state.zones {
		sites := zone.sites
		count, first := min(countSites(zone), len(sites)), 0
		if count < len(sites) {
			first = zone.cursor % len(sites)
			isAll = isAll && !dispatch.HasTarget(interval.Targets, zone.scope)
		}
		end := min(first+count, len(sites))
		state.members = append(append(state.members, sites[first:end]...), sites[:count-(end-first)]...)
	}
	var unsold *unsoldRanges
	if l.competesWithSales(interval) {
		state.unsold = append(state.unsold, make([]unsoldRanges, max(position+1-len(state.unsold), 0))...)
		unsold = &state.unsold[position]
		if isAll || unsold.reservation != l.sales.reservation || unsold.second != view.Time.Unix() ||
			len(unsold.ranges) != len(state.inputs) || !slices.Equal(unsold.targets, interval.Targets) {
			l.selectUnsoldPower(view, position, at)
			return true
		}
	}
	isWholeFleet := len(state.members) == len(state.inputs)
	if isWholeFleet {
		state.selectFleet()
	}
	l.describeMembers(position, at)
	if !isWholeFleet {
		state.appendOtherSites(at)
	}
	for member := 0; unsold != nil && member < len(state.members); member++ {
		site, limits := &state.sites[member], unsold.ranges[state.members[member]]
		limits = lease.PowerRange{Min: min(limits.Min, site.Current), Max: max(limits.Max, site.Current)}
		site.Available = site.Available.ClampRange(limits)
	}
	state.resizeSetpoints()
	return isAll
}

// selectUnsoldPower selects the whole fleet, by site index, without the power that would spend sold energy.
func (l *leader) selectUnsoldPower(view *View, position int, at time.Duration) {
	state, intervals := &l.dispatch, l.dispatch.intervals
	state.selectFleet()
	l.describeMembers(position, at)
	before := state.sumAvailableByZone()
	l.withholdSoldEnergy(view, intervals[position])
	reachChanges := map[int]lease.PowerRange{}
	for zone, after := range state.sumAvailableByZone() {
		change := lease.PowerRange{Min: after.Min - before[zone].Min, Max: after.Max - before[zone].Max}
		reachChanges[state.zones[zone].scope] = change
	}
	ranges := state.unsold[position].ranges[:0]
	for index := range state.sites {
		ranges = append(ranges, state.sites[index].Available)
	}
	state.unsold[position] = unsoldRanges{
		ranges:       ranges,
		reachChanges: reachChanges,
		targets:      intervals[position].Targets,
		reservation:  l.sales.reservation,
		second:       view.Time.Unix(),
	}
	state.resizeSetpoints()
}

// sumAvailableByZone needs a selection of the whole fleet.
func (s *dispatchState) sumAvailableByZone() []lease.PowerRange {
	sums := make([]lease.PowerRange, len(s.zones))
	for index := range s.sites {
		sum := &sums[s.inputs[index].zone.index]
		*sum = sum.Add(s.sites[index].Available)
	}
	return sums
}

func (s *selection) resizeSetpoints() {
	s.setpoints = slices.Grow(s.setpoints[:0], len(s.sites))[:len(s.sites)]
}

// selectFleet makes every site a member, by site index, so that a pass reads memory in order.
func (s *dispatchState) selectFleet() {
	s.members = s.members[:0]
	for index := range units.SiteIndex(len(s.inputs)) {
		s.members = append(s.members, index)
	}
}

func (l *leader) describeMembers(position int, at time.Duration) {
	state := &l.dispatch
	state.visitCount += len(state.members) + len(state.zones)
	state.sites = slices.Grow(state.sites[:0], len(state.members)+len(state.zones))[:len(state.members)]
	l.runParts(len(state.members), func(first, end int) {
		for member := first; member < end; member++ {
			prefetch.Indexed(state.inputs, state.members, member)
			index, site := state.members[member], &state.sites[member]
			l.describeSiteAt(index, position, at, site)
			state.rotation.describePooling(index, &site.Pooling)
		}
	})
	l.markStalledMembers(at)
}

// appendOtherSites appends one fixed element for each zone's sites that are no members.
func (s *dispatchState) appendOtherSites(at time.Duration) {
	for _, zone := range s.zones {
		s.sites = append(s.sites, dispatch.Site{
			Current: zone.timetable.getPower(at), MergedWidth: zone.width, SilentHeadroom: zone.silentHeadroom,
			Available: zone.reach,
		})
	}
	others := s.sites[len(s.members):]
	for member, index := range s.members {
		site, input := &s.sites[member], &s.inputs[index]
		others[input.zone.index].Current -= input.timetable.GetPower(at)
		others[input.zone.index].SilentHeadroom.Min -= input.SilentHeadroom.Min
		others[input.zone.index].SilentHeadroom.Max -= input.SilentHeadroom.Max
		others[input.zone.index].MergedWidth -= site.Available.Max - site.Available.Min
		others[input.zone.index].Available.Min -= input.reach.Min
		others[input.zone.index].Available.Max -= input.reach.Max
	}
	for index, other := range others {
		others[index] = newFixedSite(s.zones[index].scope, other.Current)
		others[index].MergedWidth, others[index].SilentHeadroom = other.MergedWidth, other.SilentHeadroom
		if other.MergedWidth > 0 { // The range of a silent site is its present power, and not that at the offset at.
			others[index].MergedHeadroom = lease.PowerRange{
				Min: min(other.Available.Min-other.Current, 0), Max: max(other.Available.Max-other.Current, 0),
			}
		}
	}
}

// setPower sets the power of a site from the offset start on, as far as it is free.
func (s *dispatchState) setPower(index units.SiteIndex, start time.Duration, power units.Watts) {
	input := &s.inputs[index]
	if !input.isResponsive || start >= input.fixedFrom {
		return
	}
	timetable, count := input.timetable, len(input.timetable.Changes)
	switch {
	case start <= s.getNow():
		timetable = lease.Timetable{Initial: power}
	case count < lease.MaxChangeCount && timetable.GetNextChange(start-1) == lease.Never &&
		timetable.GetPower(start) != power:
		// A new order appends a change for every site, so this case has no allocation of its own.
		timetable.Changes = s.arena.Allocate(count + 1)
		copy(timetable.Changes, input.timetable.Changes)
		timetable.Changes[count] = lease.PowerChange{Offset: start, Power: power}
	default:
		timetable.SetPowerFrom(start, power)
	}
	if input.fixedFrom != lease.Never {
		timetable.ReplaceFrom(input.fixedFrom, &input.timetable)
	}
	s.setTimetable(index, timetable)
}

// shiftPower moves a free site to power at the offset start, and its later changes up to end by the same amount, within
// available. Those changes make up for steps of other sites, and could not move to a third one in time.
func (s *dispatchState) shiftPower(
	index units.SiteIndex, start, end time.Duration, power units.Watts, available lease.PowerRange,
) {
	previous := s.inputs[index].timetable
	timetable, shift := previous, power-previous.GetPower(start)
	if start <= s.getNow() {
		timetable = lease.Timetable{Initial: power}
	} else {
		timetable.SetPowerFrom(start, power)
	}
	end, available.Min = min(end, s.inputs[index].fixedFrom), min(available.Min, power)
	for _, change := range previous.Changes {
		if start < change.Offset && change.Offset < end {
			timetable.SetPowerFrom(change.Offset, available.Clamp(change.Power+shift))
		}
	}
	if end != lease.Never {
		timetable.ReplaceFrom(end, &previous)
	}
	s.setTimetable(index, timetable)
}

// applySetpoints gives each member that has moved its new setpoint, from the offset at of the interval at position
// until the target of its zone changes.
func (s *dispatchState) applySetpoints(position int, at time.Duration) {
	ends := make([]time.Duration, len(s.zones))
	for member, index := range s.members {
		input := &s.inputs[index]
		if !input.isResponsive || at >= input.fixedFrom || s.setpoints[member] == input.timetable.GetPower(at) {
			continue
		}
		if ends[input.zone.index] == 0 {
			ends[input.zone.index] = s.findTargetEnd(input.Region, position)
		}
		s.shiftPower(index, at, ends[input.zone.index], s.setpoints[member], s.sites[member].Available)
	}
}

// findTargetEnd returns the offset of the first change of a zone's target after the interval at position.
func (s *dispatchState) findTargetEnd(scope, position int) time.Duration {
	for position++; position < len(s.intervals); position++ {
		if s.startsTarget(scope, position) {
			return s.intervals[position].Start.GetOffset()
		}
	}
	return lease.Never
}

// startsTarget reports whether the interval at position is the first, or changes the target of the zone of scope.
func (s *dispatchState) startsTarget(scope, position int) bool {
	return position == 0 || s.projection.changes[position].AffectsScope(scope)
}
