package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// sustainHorizon is the time for which a site should be able to hold its setpoint.
	sustainHorizon = time.Minute
	// slowRoundTripMargin is the round trip, beyond twice the fleet's shortest, from which a site is slow.
	// It grows with the fleet like the answer timeout, because a round trip includes the queues of a fan-out.
	slowRoundTripMargin = 250 * time.Millisecond
	// intervalGuard is the distance from a change of target at which statements are evaluated. It covers the error
	// of the site clock estimate, so that a site's own part of that change is counted on the right side.
	intervalGuard = 100 * time.Millisecond
)

// dispatchState is the leader's memory between dispatch rounds.
type dispatchState struct {
	// sites, and setpoints for each target interval, are buffers by site index.
	sites     []dispatch.Site
	setpoints [][]units.Watts
	// forcedPowers holds, by site index, the power of a responsive site that must recharge, or else zero.
	forcedPowers []units.Watts
	// unresponsive lists the sites that are counted at their statements, and slow those that keep their setpoints if possible.
	unresponsive, slow []units.SiteIndex
	// unrestricted is sites before the allowances of any interval. hasNewAllowances is set by a new escrow.
	unrestricted     []dispatch.Site
	hasNewAllowances bool
	// minRoundTrip is the shortest round trip of any responsive site in the previous round.
	minRoundTrip time.Duration
	// leadTime is the time that a correction takes to reach the sites, so it answers the statements of that later time.
	leadTime time.Duration
	split    splitState
	// targets are those of the previous round, and intervalCount is the number of its intervals.
	targets       []dispatch.Target
	intervalCount int
	// plannedUntil is the start of the last interval that the saved timetables hold.
	plannedUntil fleet.UnixMilli
	// targetChangedAt is the time of the newest change of target that was known in advance.
	targetChangedAt units.Instant
	// fanOutEnd is the time at which the rounds to all sites would be complete, at one for each getFanOutInterval.
	fanOutEnd units.Instant
	// statementDelay is the time after the round at which its first interval counts the statements.
	statementDelay time.Duration
	// steps is indexed by region.
	steps []stepHistory
	// wakeAt is the time of the next known change of a target or a statement.
	wakeAt units.Instant
}

func (s *dispatchState) isUnresponsive(site units.SiteIndex) bool {
	_, isListed := slices.BinarySearch(s.unresponsive, site)
	return isListed
}

// planDispatch saves the queued orders together with their timetables, or else corrects the timetables
// for the power that unresponsive sites have stated and that responsive ones can no longer deliver.
func (l *leader) planDispatch(view *View) *fleet.Command {
	state, command := &l.dispatch, newCommand(fleet.KindDispatch, view)
	if view.Now >= l.getOrdersDueAt() {
		command.Requests, l.orders = l.orders, nil
	}
	hasNewRequest := slices.ContainsFunc(command.Requests, func(request fleet.Request) bool {
		return l.State.FindResult(&request.Change) == nil
	})
	dueChange := l.State.GetDueTargetChange(command.Time)
	if dueChange != 0 {
		state.targetChangedAt = view.Now
	}
	intervals := l.State.ProjectTargets(command)
	state.wakeAt = view.Now.Add(sustainHorizon)
	l.describeSites(view, command, intervals[0].Targets)
	isSmallChange := hasNewRequest && dueChange == 0 && l.isSmallChange(command.Time, intervals)
	isLargeChange := hasNewRequest && !isSmallChange
	command.IssuesAllEnvelopes = isLargeChange || dueChange != 0
	needsSplit := l.prepareEscrow(command.Time) || l.sitePlans.needsSplit
	plan := intervalPlan{savedUntil: max(state.plannedUntil, command.Time), isExact: isSmallChange}
	// A target also changes without a request, for example when a call has spent its energy.
	isUnforeseen := !hasNewRequest && dueChange == 0 && state.intervalCount > 0 &&
		!slices.Equal(state.targets, intervals[0].Targets)
	if isLargeChange || isUnforeseen || dueChange > state.plannedUntil {
		plan.savedUntil = 0
	}
	plan.maxSliceCount = state.split.startSlice(view.Now, needsSplit)
	if isLargeChange {
		state.fanOutEnd = max(state.fanOutEnd, view.Now).Add(l.getFanOutInterval())
	}
	state.wakeAt = min(state.wakeAt, state.split.nextAt)
	if len(l.orders) > 0 {
		state.wakeAt = min(state.wakeAt, l.getOrdersDueAt())
	}
	l.divideIntervals(view, intervals, plan)
	l.savePlans(intervals[0].Targets, command)
	l.saveTimetables(view, intervals, command)
	l.saveLapses(view, hasNewRequest, command)
	return command
}

// describeSites fills the parts of dispatchState.sites that hold in every interval, and the command's RegionPower.
func (l *leader) describeSites(view *View, command *fleet.Command, targets []dispatch.Target) {
	state, siteCount := &l.dispatch, len(view.Records)
	state.sites = slices.Grow(state.sites[:0], siteCount)[:siteCount]
	state.forcedPowers = append(state.forcedPowers[:0], make([]units.Watts, siteCount)...)
	state.unresponsive, state.slow = state.unresponsive[:0], state.slow[:0]
	slowRoundTrip := 2*state.minRoundTrip + l.scaleBySiteCount(slowRoundTripMargin, answerTimeoutPerSite)
	state.minRoundTrip = lease.Duration
	command.RegionPower = make([]units.Watts, len(l.State.Regions))
	hasPlans := l.startSitePlans()
	hasFleetOrder := dispatch.FindTarget(targets, dispatch.FleetRegion) != nil
	for index := range units.SiteIndex(siteCount) {
		row, record, site := &l.State.Ledger.Rows[index], &view.Records[index], &state.sites[index]
		if row.State != escrow.Leased || record.Status.Mode != wire.ModeLeased || !l.isResponsive(view, index) {
			state.unresponsive = append(state.unresponsive, index)
			view.addStatedPower(index, command)
			continue
		}
		command.RegionPower[row.Region] += record.Status.Power
		*site = describeResponsiveSite(view, index, l.predictAvailable(view, index))
		state.forcedPowers[index] = min(site.Available.Max, 0)
		state.minRoundTrip = min(state.minRoundTrip, record.GetRoundTrip())
		if record.GetRoundTrip() > slowRoundTrip {
			state.slow = append(state.slow, index)
		}
		if hasPlans {
			l.applySitePlan(view, index, command.Time, site)
		}
		if row.Service == escrow.OutOfService {
			idle := lease.PowerRange{Min: site.Available.Clamp(0), Max: site.Available.Clamp(0)}
			site.Available, site.Sustained = idle, idle
			continue
		}
		l.preferRaiseCharging(index, site)
		l.preferCharging(index, hasFleetOrder, site)
	}
	state.leadTime = 0
	if len(state.unresponsive) < siteCount {
		state.leadTime = state.minRoundTrip / 2
	}
}

// describeInterval completes dispatchState.sites for the interval at position, and returns the targets to divide.
// isAffected marks the regions whose target differs from that of the previous interval.
func (l *leader) describeInterval(
	view *View, intervals []fleet.TargetInterval, position int, isAffected []bool,
) []dispatch.Target {
	state, now, start := &l.dispatch, intervals[0].Start, intervals[position].Start
	l.applyAllowances(start)
	for index := range state.sites {
		if site := &state.sites[index]; position == 0 || isAffected[site.Region] {
			site.Current = l.State.Sites[index].GetSetpoint(start)
		} else {
			site.Current = state.setpoints[position-1][index]
		}
	}
	for _, index := range state.slow {
		// A slow site would delay the whole order, so it keeps its setpoint unless the others are exhausted.
		site := &state.sites[index]
		site.Sustained = lease.PowerRange{Min: site.Current, Max: site.Current}
	}
	delay := max(state.leadTime, state.targetChangedAt.Add(intervalGuard).Sub(view.Now))
	if position > 0 {
		delay = (start - now).GetOffset() + intervalGuard
	}
	if position+1 < len(intervals) {
		remaining := (intervals[position+1].Start - now).GetOffset()
		delay, state.wakeAt = min(delay, remaining-intervalGuard), min(state.wakeAt, view.Now.Add(remaining))
	}
	if position == 0 {
		state.statementDelay = delay
	}
	for _, index := range state.unresponsive {
		stated := view.GetStatedPower(index, delay)
		fixed := lease.PowerRange{Min: stated.Expected, Max: stated.Expected}
		state.sites[index] = dispatch.Site{Region: l.State.Ledger.Rows[index].Region, Available: fixed, Sustained: fixed, Current: stated.Expected}
		if position == 0 {
			state.wakeAt = min(state.wakeAt, view.Now.Add(stated.ChangesIn))
		}
	}
	l.withholdSoldEnergy(view, intervals[position])
	return intervals[position].Targets
}

// clearForcedCharges gives a setpoint of zero to each responsive site that recharges to its floor against a discharge
// target. The site recharges without a setpoint, and with one it would go on charging after it has reached the floor.
func (l *leader) clearForcedCharges(targets []dispatch.Target, setpoints []units.Watts) {
	for index := range units.SiteIndex(len(setpoints)) {
		forcedPower := l.dispatch.forcedPowers[index]
		if forcedPower == 0 || setpoints[index] != forcedPower {
			continue
		}
		isDischarge := func(target dispatch.Target) bool {
			region := l.dispatch.sites[index].Region
			return target.Power > 0 && (target.Region == region || target.Region == dispatch.FleetRegion)
		}
		if slices.ContainsFunc(targets, isDischarge) {
			setpoints[index] = 0
		}
	}
}

// saveTimetables adds the timetables that differ from the saved ones to command.
func (l *leader) saveTimetables(view *View, intervals []fleet.TargetInterval, command *fleet.Command) {
	state := &l.dispatch
	unresponsive := state.unresponsive
	var changes lease.PowerChanges
	for index := range units.SiteIndex(len(state.sites)) {
		saved, status := &l.State.Sites[index], &view.Records[index].Status
		var timetable lease.Timetable
		var isSaved bool
		if len(unresponsive) > 0 && unresponsive[0] == index {
			unresponsive = unresponsive[1:]
			timetable, isSaved = l.restateTimetable(view, index, command.Time)
		} else {
			changes = changes[:0]
			for position := 1; position < len(intervals); position++ {
				if power := state.setpoints[position][index]; power != state.setpoints[position-1][index] {
					offset := intervals[position].Start.GetOffset()
					changes = append(changes, lease.PowerChange{Offset: offset, Power: power})
				}
			}
			timetable = lease.Timetable{Initial: state.setpoints[0][index], Changes: changes}
			timetable.LimitChanges(view.getMaxChangeCount())
			// Only a newer envelope returns a site to a step that has lapsed.
			hasLapsed := status.Limit == wire.LimitNoContact && status.Version == saved.Version
			isSaved = !hasLapsed && timetable.IsSimilar(new(saved.GetTimetable()), 0)
		}
		if isSaved {
			continue
		}
		command.Setpoints.Add(index, timetable.Initial)
		if len(timetable.Changes) > 0 {
			command.SetpointChanges.Add(index, slices.Clone(timetable.Changes))
		}
	}
}

// restateTimetable returns the setpoints under which a silent site keeps to its statement whether or not they arrive
// (D3), with their origin at the Unix epoch. isSaved is true if its saved setpoints have that effect.
func (l *leader) restateTimetable(
	view *View, index units.SiteIndex, now fleet.UnixMilli,
) (_ lease.Timetable, isSaved bool) {
	delay, site := l.dispatch.statementDelay, &l.State.Sites[index]
	stated := lease.Timetable{Initial: l.dispatch.setpoints[0][index]}
	if l.State.Ledger.Rows[index].State == escrow.Leased {
		stated = view.getStatedTimetable(index, delay)
		stated.LimitChanges(view.getMaxChangeCount())
	}
	origin := (now.GetOffset() + delay).Round(time.Millisecond)
	isSaved = stated.IsSimilar(new(lease.NewTimetable(site.Setpoint, site.Changes, origin)), intervalGuard)
	return stated.MoveOrigin(-origin), isSaved
}

// predictAvailable returns the setpoints that a responsive site will deliver when an envelope of this round arrives.
// The other sites then make up for a recharge as it starts and ends, and not a round trip later.
func (l *leader) predictAvailable(view *View, index units.SiteIndex) lease.PowerRange {
	site, status := &l.State.Sites[index], &view.Records[index].Status
	available := lease.PowerRange{Min: -site.RatedPower, Max: site.RatedPower}.ClampRange(status.Available)
	if status.Version.Before(site.Version) && available.Max >= 0 &&
		max(status.Charge, status.RestLevel) < l.State.GetFloors(index).Total() {
		return lease.PowerRange{Min: available.Min, Max: available.Min}
	}
	if available.Max < 0 && status.Limit == wire.LimitRecharge {
		stated := view.GetStatedPower(index, l.dispatch.leadTime)
		l.dispatch.wakeAt = min(l.dispatch.wakeAt, view.Now.Add(stated.ChangesIn))
		if stated.Expected != status.Statement.Power.Initial {
			return lease.PowerRange{Min: stated.Expected, Max: stated.Expected}
		}
	}
	return available
}

func describeResponsiveSite(view *View, index units.SiteIndex, available lease.PowerRange) dispatch.Site {
	row, site, status := &view.State.Ledger.Rows[index], &view.State.Sites[index], &view.Records[index].Status
	headroom := max(status.Charge-max(view.State.GetFloors(index).Total(), status.RestLevel), 0)
	// A site at its floor adds no power to a peak order, so dispatch keeps or restores the 1% of capacity that shares leave free.
	capacity := view.GetCapacity(index)
	buffer := capacity - escrow.GetUsableCapacity(capacity)
	chargeHeadroom := max(capacity-status.Charge, 0)
	sustained := lease.PowerRange{
		Min: available.Clamp(-chargeHeadroom.Over(sustainHorizon)),
		Max: available.Clamp(max(headroom-buffer, -chargeHeadroom).Over(sustainHorizon)),
	}
	return dispatch.Site{Region: row.Region, Available: available, Sustained: sustained, Current: site.Setpoint}
}
