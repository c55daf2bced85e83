package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// sustainHorizon is the time for which a site should be able to hold its setpoint.
const sustainHorizon = time.Minute

// dispatchState is the leader's memory between dispatch rounds. Its timetables have their origin at the Unix epoch.
// See journal/incremental-dispatch.md.
type dispatchState struct {
	// inputs is by site index, regions by region index, and zones like partition.
	inputs    []siteInput
	regions   []regionState
	zones     []*zoneState
	partition scopetree.Partition
	// moved holds the sites that have changed their region or group since the newest round.
	moved siteSet
	// changed holds the sites whose inputs are outdated, and unsaved those whose timetables the round must compare
	// with the saved ones.
	changed, unsaved siteSet
	backlog          statusBacklog
	// stepping holds the sites whose counted timetables have changes.
	stepping siteSet
	// restated holds the unresponsive sites that have been sent their statements.
	restated siteSet
	// doubted holds the unresponsive sites whose unacknowledged envelopes this leader has examined.
	doubted siteSet
	// endingRecharges holds the sites whose recharge ends with a floor that is proposed, and not yet applied.
	endingRecharges siteSet
	// passSites and updates are the buffers of the passes over sites.
	passSites []units.SiteIndex
	updates   []inputUpdate
	timers    siteTimers
	sweep     sweepState
	policy    sitePolicy
	selection
	ramps map[units.SiteIndex]ramp
	// unsold is indexed like intervals.
	unsold     []unsoldRanges
	allowances allowanceTables
	// intervals are those of the newest round. They lack the end of projection if the round could not divide it.
	intervals  []fleet.TargetInterval
	projection projection
	// previousChanges are the changes of the projection of the round before.
	previousChanges               []dispatch.TargetChange
	correctionWindow, sliceWindow intervalWindow
	split                         splitState
	rotation                      rotation
	idle                          idleSites
	stalls                        stallState
	// outdatedSteps holds the offsets of the stated changes that have been withdrawn since the last correction.
	outdatedSteps []time.Duration
	// targetChangedAt is the time of the newest change of target that was known in advance.
	targetChangedAt fleet.UnixMilli
	fanOut          fanOutLimit
	allowanceCheck  allowanceCheck
	correction      correctionInFlight
	// visitCount is the number of sites that the newest round has passed to the dispatcher.
	visitCount int
	// wakeAt is the next time at which a round has work without a new status.
	wakeAt units.Instant
}

// planDispatch saves the queued orders together with their timetables, and corrects the timetables for the power that
// unresponsive sites have stated and that responsive ones can no longer deliver.
func (l *leader) planDispatch(view *View) *fleet.Command {
	state, command := &l.dispatch, newCommand(fleet.KindDispatch, view)
	filter := l.newClaimFilter()
	if view.Now >= state.fanOut.ordersDueAt {
		command.Requests, l.orders = l.orders, nil
	}
	if dueChange := l.State.GetDueTargetChange(command.Time); dueChange != 0 {
		state.targetChangedAt, command.IsTargetChangeDue = dueChange, true
	}
	previous := state.intervals
	if previous == nil {
		previous = []fleet.TargetInterval{{Targets: l.State.GetTargets(command.Time)}}
	}
	projected, hasNewRequest := l.projectTargets(command, filter)
	intervals := projected.intervals
	state.projection, state.previousChanges = projected, state.projection.changes
	state.intervals, state.visitCount, state.wakeAt = intervals, 0, view.Now.Add(sweepPeriod/2)
	needsSplit, hasMovedSite := l.prepareReservation(command.Time), len(state.moved) > 0
	l.updateInputs(view, previous, command)
	hasWithdrawn := l.updateStalledNodes(view)
	l.sampleAwards(view, filter)
	if len(command.Requests) == 0 && hasCallEndedInSampleGap(l.State.Calls.ListActive(), command.Time) {
		command.RegionPower, command.GroupPower = nil, nil // This command closes that call, and the next sample stands for the gap.
	}
	hasEndedTurn := l.rotateSites(view)
	if l.needsImmediateSplit(previous) {
		state.split.startImmediate(view.Now)
	}
	maxSliceCount := state.split.startSlice(view.Now, needsSplit || hasEndedTurn || l.sitePlans.needsSplit)
	l.sitePlans.needsSplit = false
	isSmallChange := hasNewRequest && state.isSmallChange(previous)
	if !isSmallChange && l.splitChangedTargets(view, previous) {
		state.split.finish(view.Now)
	} else if maxSliceCount > 0 {
		l.moveSlice(view, maxSliceCount)
	}
	if hasWithdrawn || hasNewRequest && len(state.stalls.nodes) > 0 {
		state.split.nextAt = min(state.split.nextAt, view.Now.Add(stallSplitDelay))
	}
	l.correctTimetables(view, dispatch.Options{IsExact: isSmallChange, ReturnsOnTop: hasMovedSite})
	l.updateBandedPowers(view.Now)
	l.planReachBounds(filter, command)
	unsaved := l.saveTimetables(view, state.listMembers(state.unsaved), hasNewRequest, command)
	l.saveLapses(view, unsaved, hasNewRequest, command)
	clear(state.unsaved)
	if hasNewRequest && !isSmallChange {
		state.fanOut.recordRound(view.Now, len(command.Setpoints))
	}
	state.visitCount += projected.countVisits()
	state.wakeAt = state.timers.getNextAt(min(state.wakeAt, state.split.nextAt))
	if len(intervals) > 1 {
		state.wakeAt = min(state.wakeAt, view.Now.Add((intervals[1].Start - command.Time).GetOffset()))
	}
	if len(l.orders) > 0 {
		state.wakeAt = min(state.wakeAt, state.fanOut.ordersDueAt)
	}
	return command
}

// getNow returns the time of the newest round as an offset of its timetables.
func (s *dispatchState) getNow() time.Duration { return s.intervals[0].Start.GetOffset() }

// isResponsive reports whether the newest round has found a site responsive.
func (s *dispatchState) isResponsive(site units.SiteIndex) bool {
	return int(site) < len(s.inputs) && s.inputs[site].isResponsive
}

// findInterval returns the position of the interval that holds the offset at, or else of the first one.
func findInterval(intervals []fleet.TargetInterval, at time.Duration) (position int) {
	for position+1 < len(intervals) && intervals[position+1].Start.GetOffset() <= at {
		position++
	}
	return position
}

// isSaved reports whether site needs no envelope for timetable. Past changes are removed from a saved timetable, so
// that no step back of the calendar repeats them, but not while another change is near.
func (s *dispatchState) isSaved(timetable *lease.Timetable, site *fleet.Site) bool {
	saved, now := site.GetTimetable(), s.getNow()
	if timetable.GetNextChange(now) <= now+anticipationHorizon {
		for len(saved.Changes) > 0 && saved.Changes[0].Offset <= now {
			saved = lease.Timetable{Initial: saved.Changes[0].Power, Changes: saved.Changes[1:]}
		}
	}
	return timetable.IsSimilar(&saved, 0)
}

func addTimetable(index units.SiteIndex, timetable lease.Timetable, command *fleet.Command) {
	command.Setpoints.Add(index, timetable.Initial)
	if len(timetable.Changes) > 0 {
		command.SetpointChanges.Add(index, timetable.Changes)
	}
}

// repeatTimetables issues the envelope of one responsive site in each zone. A saved request that changes no setpoint
// is enforced once a site of its scope has acknowledged its version.
func (l *leader) repeatTimetables(command *fleet.Command) {
	var repeated siteSet
	for _, zone := range l.dispatch.zones {
		sites := zone.sites
		position := slices.IndexFunc(sites, func(site units.SiteIndex) bool {
			return l.dispatch.isResponsive(site) && !l.dispatch.correction.sites.contains(site)
		})
		if position >= 0 {
			repeated.add(sites[position])
		}
	}
	for index := range repeated.listBelow(len(l.State.Sites)) {
		addTimetable(index, l.State.Sites[index].GetTimetable(), command)
	}
}

// getSetpoints returns the timetable for the envelope of a responsive site. A site that recharges to its floor against
// a discharge target gets zero: it recharges without a setpoint, and with one it would go on charging above the floor.
func (s *dispatchState) getSetpoints(input *siteInput) lease.Timetable {
	now, counted := s.getNow(), &input.timetable
	forcedPower := input.forcedPower
	if input.isRamping {
		forcedPower = 0
	}
	if forcedPower == 0 && (len(counted.Changes) == 0 || counted.Changes[0].Offset > now) {
		return *counted
	}
	isDischarge := func(target dispatch.Target) bool {
		return target.Power > 0 && scopetree.Contains(target.Region, input.Region)
	}
	return s.mapTimetable(counted, func(position int, _ time.Duration, power units.Watts) units.Watts {
		if power == forcedPower && slices.ContainsFunc(s.intervals[position].Targets, isDischarge) {
			return 0
		}
		return power
	})
}

// mapTimetable returns the timetable that convert makes of source, from the time of the round on. It calls convert
// at each change of source, and at the start of each interval.
func (s *dispatchState) mapTimetable(
	source *lease.Timetable, convert func(position int, at time.Duration, power units.Watts) units.Watts,
) (result lease.Timetable) {
	at, position := s.getNow(), 0
	result.Initial = convert(position, at, source.GetPower(at))
	for previous := result.Initial; ; {
		next := source.GetNextChange(at)
		if position+1 < len(s.intervals) && s.intervals[position+1].Start.GetOffset() <= next {
			position++
			next = s.intervals[position].Start.GetOffset()
		}
		if next == lease.Never {
			return result
		}
		at = next
		if power := convert(position, at, source.GetPower(at)); power != previous {
			result.Changes, previous = append(result.Changes, lease.PowerChange{Offset: at, Power: power}), power
		}
	}
}

// restateTimetable returns the setpoints under which a silent site keeps to its statement whether or not they arrive
// (D3). isSaved is true if its saved setpoints have that effect.
func (l *leader) restateTimetable(
	view *View, index units.SiteIndex, now fleet.UnixMilli,
) (_ lease.Timetable, isSaved bool) {
	site, origin := &l.State.Sites[index], now.GetOffset()
	stated := view.getStatedTimetable(index, 0)
	stated.LimitChanges(view.getMaxChangeCount())
	if l.State.Ledger.Rows[index].State != escrow.Leased {
		stated.Changes = nil
	}
	isSavedFrom := func(delay time.Duration) bool {
		saved := lease.NewTimetable(site.Setpoint, site.Changes, origin+delay)
		return saved.IsSimilar(new(stated.MoveOrigin(delay)), intervalGuard)
	}
	// A change that is due about now may have taken effect in only one of the two.
	isSaved = isSavedFrom(0) || isSavedFrom(intervalGuard)
	return stated.MoveOrigin(-origin), isSaved
}

// isEnvelopeInFlight reports whether a site's status precedes its newest envelope, although its node has reported no
// fault of the site. The delay is then that of the center, and the envelope will probably arrive.
func (v *View) isEnvelopeInFlight(index units.SiteIndex) bool {
	record := &v.Records[index]
	return record.Status.Version.Before(v.State.Sites[index].Version) && record.IsReachable(v.Now) &&
		!record.IsOverdue && !record.Disconnected
}

// hasLapsed reports whether a site has left its newest setpoints. Only a newer envelope returns it to them.
func (v *View) hasLapsed(index units.SiteIndex) bool {
	status := &v.Records[index].Status
	return status.Limit == wire.LimitNoContact && status.Version == v.State.Sites[index].Version
}
