package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// slowRoundTripMargin is the round trip, beyond twice the fleet's shortest, from which a site is slow.
	slowRoundTripMargin = 250 * time.Millisecond
	// intervalGuard is the distance from a change of target within which a stated change counts as a part of it.
	// It covers the error of the site clock estimate.
	intervalGuard = 100 * time.Millisecond
	// statedTimeStep is the step to which the time of any other stated change is rounded, which bounds a powerSum.
	statedTimeStep = 10 * time.Millisecond
	// countedHorizon is the time ahead within which a stated change is counted. The sweep adds a later one in time.
	// Most sites state a recharge that is hours away, and each would need a step in a powerSum and a timer of its own.
	countedHorizon = 2 * lease.Duration
)

// siteInput is what dispatch knows of one site. The ranges of an unresponsive site are zero.
type siteInput struct {
	// Site holds in every interval, and has no Current.
	// Site.Region is the scope of zone.
	dispatch.Site
	zone *zoneState
	// timetable is the power at which the site is counted: its setpoints as it will deliver them, or its statement.
	timetable lease.Timetable
	// forcedPower is the power of a responsive site that must recharge, or else zero.
	forcedPower units.Watts
	// projection is nil unless an empty or full battery narrows Available.
	projection *chargeProjection
	// fixedFrom is the offset from which a ramp or the end of a recharge fixes the site's power, or lease.Never.
	fixedFrom time.Duration
	// power is the measured or stated power at present.
	power, ratedPower units.Watts
	// reach is the power that the site can deliver for a target, which outranks its demand limit.
	reach lease.PowerRange
	// allowanceHeadroom is what the allowance of a responsive site in service removes from Available.
	allowanceHeadroom lease.PowerRange
	sample            statusSample
	// unprovenPower is the stated discharge of a site that has been silent since before a short call.
	unprovenPower units.Watts
	// isRamping is set if the site has a ramp.
	isResponsive, isSlow, hasLapsed, isRamping bool
	// togglesDemandLimit is set if an envelope can tell the site when to suspend or restore its demand limit.
	togglesDemandLimit bool
	// isLimited is set for a responsive site with an allowance, and hasSupply for any responsive site while one has.
	isLimited, hasSupply bool
}

// sitePolicy holds the conditions of all inputs that a new order must not find outdated.
type sitePolicy struct {
	hasPlans, hasCall, hasLimits bool
	// chargesUnderFleetOrder is set if sites should charge for the reserve while the fleet has a target.
	chargesUnderFleetOrder bool
	// ignoresUnprovenPower is set if the active calls would otherwise depend on siteInput.unprovenPower.
	ignoresUnprovenPower bool
	// hasOfflineFleetSchedule is set while an open schedule of the fleet continues without contact.
	hasOfflineFleetSchedule bool
}

func (s *dispatchState) growRegions(count int) {
	s.regions = append(s.regions, make([]regionState, count-len(s.regions))...)
}

// updateInputs describes the sites that have changed, and sets the power sample of command. previous holds the
// intervals of the previous round.
func (l *leader) updateInputs(view *View, previous []fleet.TargetInterval, command *fleet.Command) {
	state, siteCount := &l.dispatch, len(view.Records)
	state.growRegions(len(l.State.Regions))
	l.updateZones(previous)
	l.addInputs(siteCount)
	hasEffect := func(effect allocator.ChargeEffect) bool { return effect != allocator.NoEffect }
	policy := sitePolicy{
		hasPlans:  l.startSitePlans(),
		hasCall:   l.State.Calls.GetActive() != nil,
		hasLimits: len(l.State.Limits.Rows) > 0,
		chargesUnderFleetOrder: dispatch.FindTarget(state.intervals[0].Targets, dispatch.FleetRegion) != nil &&
			slices.ContainsFunc(l.allocation.charging.effects, hasEffect),
		ignoresUnprovenPower: l.needsUnprovenPower(view),
		hasOfflineFleetSchedule: slices.ContainsFunc(l.State.Schedules.Open, func(schedule fleet.Schedule) bool {
			return schedule.Scope == dispatch.FleetRegion && schedule.OfflineDuration > 0
		}),
	}
	if policy != state.policy {
		state.policy = policy
		state.changed.addRange(0, siteCount)
	}
	state.resizeRamps()
	state.timers.fire(view.Now, &state.backlog.changed.sites)
	sweepsAll := !l.defersRoutineWork() || l.hasPlannerResults()
	state.sweep.advance(view.Now, siteCount, l.getScanLimits().SiteCount, sweepsAll, &state.changed)
	l.takeStatuses(view, &state.backlog, &state.changed, len(command.Requests) > 0)
	l.detectRegionCuts(view)
	deferred := state.correction.takeCorrectedSites(state.changed)
	l.updateChangedInputs(view)
	clear(state.changed)
	copy(state.changed, deferred)
	command.SetPowers(state.getPowers())
	if l.State.CorrectsCallEnergy() && policy.hasCall {
		command.SilentCharging = state.sumZones(dispatch.FleetRegion, func(zone *zoneState) units.Watts {
			return zone.silentCharging
		})
	}
}

// setTimetable replaces the timetable at which a site is counted.
func (s *dispatchState) setTimetable(index units.SiteIndex, timetable lease.Timetable) {
	input := &s.inputs[index]
	if timetable.IsSimilar(&input.timetable, 0) {
		return
	}
	input.zone.timetable.replace(input.timetable, timetable)
	input.timetable = timetable
	s.stepping.setMember(index, len(timetable.Changes) > 0)
	s.unsaved.add(index)
	s.idle.update(index, input)
}

// countStatement returns the timetable at which a site that takes no envelope is counted, which is its statement (D3),
// and the time of its next change, or 0.
func (l *leader) countStatement(
	view *View, index units.SiteIndex, input *siteInput,
) (counted lease.Timetable, changesAt units.Instant) {
	state := &l.dispatch
	now, stated := state.getNow(), view.getStatedTimetableWithin(index, -intervalGuard, countedHorizon)
	stated = l.discountLostReceipt(view, index, stated, -intervalGuard)
	if view.isSilentSinceBeforeShortCall(index) {
		input.unprovenPower = max(stated.GetPower(intervalGuard), 0)
	}
	if input.unprovenPower > 0 && state.policy.ignoresUnprovenPower {
		stated = lease.Timetable{}
	}
	input.power = stated.GetPower(intervalGuard)
	if next := stated.GetNextChange(intervalGuard); next != lease.Never {
		changesAt = max(view.Now.Add(next-intervalGuard), 1)
	}
	counted = lease.Timetable{Initial: stated.Initial}
	for _, change := range stated.Changes {
		at := state.alignStatedTime(now - intervalGuard + change.Offset)
		if at <= now {
			at = 0
		}
		counted.SetPowerFrom(at, change.Power)
	}
	if counted.IsSimilar(&input.timetable, statedTimeStep) {
		return input.timetable, changesAt
	}
	return counted, changesAt
}

// alignStatedTime returns the time at which a change is counted that a site has stated for the offset at.
func (s *dispatchState) alignStatedTime(at time.Duration) time.Duration {
	start := s.targetChangedAt.GetOffset()
	if position := findInterval(s.intervals, at+intervalGuard); position > 0 {
		start = s.intervals[position].Start.GetOffset()
	}
	if (at - start).Abs() <= intervalGuard {
		return start
	}
	return at.Round(statedTimeStep)
}

// describeSite fills the input of a responsive site.
func (l *leader) describeSite(view *View, index units.SiteIndex, update *inputUpdate) {
	state, record, input := &l.dispatch, &view.Records[index], &l.dispatch.inputs[index]
	site := &input.Site
	available := view.predictAvailable(index)
	if state.endingRecharges.contains(index) {
		available.Max = max(available.Max, 0)
	}
	*site = describeResponsiveSite(view, index, l.addReleasedPower(view, index, available))
	unlimited := site.Available
	l.restrictLimitedSite(index, site)
	input.allowanceHeadroom = lease.PowerRange{
		Min: unlimited.Min - site.Available.Min, Max: unlimited.Max - site.Available.Max,
	}
	input.isLimited, input.hasSupply = l.State.Limits.FindRow(index) != nil, state.policy.hasLimits
	site.Region = input.zone.scope
	input.power, input.forcedPower = record.Status.Power, min(site.Available.Max, 0)
	if record.Status.IsRampless {
		site.Pooling.IsEnabled = len(view.Records) >= minPooledSiteCount
	} else { // A ramp takes longer for a block than for a proportional part.
		site.Pooling.Band = dispatch.ComputeBand(input.ratedPower, record.Status.RampPercent)
	}
	site.IsAvoided = l.isSiteAvoided(index, record)
	input.hasLapsed = view.hasLapsed(index)
	input.togglesDemandLimit = record.Status.TogglesDemandLimit && l.State.TogglesDemandLimits()
	if state.policy.hasPlans {
		update.wakeAt, update.hasEndedStep = l.applySitePlan(view, index, state.intervals[0].Start, site)
	}
	if row := &l.State.Ledger.Rows[index]; row.Service == escrow.OutOfService || row.IsBlocked {
		idle := lease.PowerRange{Min: site.Available.Clamp(0), Max: site.Available.Clamp(0)}
		site.Available, site.Sustained, site.Preferred, site.Offer = idle, idle, 0, nil
		input.allowanceHeadroom = lease.PowerRange{}
		return
	}
	reported := site.Available
	l.preferRaiseCharging(index, site)
	l.preferCharging(view, index, state.policy.chargesUnderFleetOrder, site)
	l.exceedDemandLimitForSales(index, site)
	if site.Available == reported {
		input.projection = l.newChargeProjection(view, index, reported)
	}
}

// describeSiteAt sets site to the dispatcher's input at the offset at, which lies in the interval at position.
func (l *leader) describeSiteAt(index units.SiteIndex, position int, at time.Duration, site *dispatch.Site) {
	input := &l.dispatch.inputs[index]
	current := input.timetable.GetPower(at)
	if !input.isResponsive || at >= input.fixedFrom {
		*site = newFixedSite(input.Region, current)
		site.SilentHeadroom = input.SilentHeadroom
		return
	}
	*site = input.Site
	site.Current = current
	if position > 0 && input.projection != nil {
		input.projection.extendRanges(&input.timetable, l.dispatch.getNow(), at, site)
		l.restrictLimitedSite(index, site)
	}
	l.suspendCharging(index, l.dispatch.intervals[position].Start, site)
	l.applyAllowance(index, position, site)
	if position > 0 && site.Offer != nil && !input.togglesDemandLimit && !l.isLimitSuspended(index, at) {
		site.Offer = new(*site.Offer) // The site's input shares it.
		site.Offer.PeakHeadroom, site.Offer.SustainedPeakHeadroom = 0, 0
	}
	if input.isSlow { // It would delay the whole order, so it keeps its setpoint unless the others are exhausted.
		site.Sustained = lease.PowerRange{Min: current, Max: current}
	}
}

func newFixedSite(region int, power units.Watts) dispatch.Site {
	fixed := lease.PowerRange{Min: power, Max: power}
	return dispatch.Site{Region: region, Available: fixed, Sustained: fixed, Current: power}
}

// restrictSetpoints returns the saved setpoints of a responsive site, as far as its input allows them. If it has
// returned, they may be its statement, so only the changes of its target stay.
func (l *leader) restrictSetpoints(index units.SiteIndex, hasReturned bool) lease.Timetable {
	state, input, saved := &l.dispatch, &l.dispatch.inputs[index], l.State.Sites[index].GetTimetable()
	if hasReturned && len(saved.Changes) > 0 {
		restated := saved
		saved = lease.Timetable{Initial: restated.GetPower(state.getNow())}
		for position := 1; position < len(state.intervals); position++ {
			if start := state.intervals[position].Start.GetOffset(); state.startsTarget(input.Region, position) {
				saved.SetPowerFrom(start, restated.GetPower(start))
			}
		}
	}
	return state.mapTimetable(&saved, func(position int, at time.Duration, power units.Watts) units.Watts {
		var site dispatch.Site
		l.describeSiteAt(index, position, at, &site)
		return site.Restrict(power, state.intervals[position].Targets, l.isLimitSuspended(index, at))
	})
}

// predictAvailable returns the setpoints that a responsive site will deliver when an envelope of this round arrives.
// The other sites then make up for a recharge as it starts and ends, and not a round trip later.
func (v *View) predictAvailable(index units.SiteIndex) lease.PowerRange {
	site, status := &v.State.Sites[index], &v.Records[index].Status
	available := lease.PowerRange{Min: -site.RatedPower, Max: site.RatedPower}.ClampRange(status.Available)
	if status.Version.Before(site.Version) && v.mustRecharge(index, v.State.GetFloors(index).Total()) {
		return lease.PowerRange{Min: v.getRechargePower(index), Max: v.getRechargePower(index)}
	}
	if available.Max < 0 && status.Limit == wire.LimitRecharge {
		if restLevel := v.predictRestLevel(index); restLevel < status.RestLevel && status.Charge >= restLevel {
			return lease.PowerRange{Min: available.Min} // The saved floors end the recharge.
		}
		if stated := v.GetStatedPower(index, 0); stated.Expected != status.Statement.Power.Initial {
			return lease.PowerRange{Min: stated.Expected, Max: stated.Expected}
		}
	}
	return available
}

// fixPower sets fixedFrom in the input of a responsive site, and returns its power from then on.
func (l *leader) fixPower(view *View, index units.SiteIndex, previousFixedFrom time.Duration) lease.Timetable {
	state, status := &l.dispatch, &view.Records[index].Status
	input, now := &state.inputs[index], state.getNow()
	if active, exists := state.ramps[index]; exists {
		// The calendar may have stepped back, or the battery may have stopped.
		if now < active.end && now > active.start-anticipationHorizon && !isHeldAtZero(status) {
			state.timers.start(index, view.Now.Add(active.end-now))
			input.fixedFrom, input.isRamping = active.start, true
			return active.timetable
		}
		delete(state.ramps, index)
	}
	if input.forcedPower == 0 || status.Limit != wire.LimitRecharge {
		return lease.Timetable{}
	}
	stated := view.GetStatedPower(index, 0)
	if stated.Expected != status.Statement.Power.Initial || stated.ChangesIn >= lease.Duration {
		return lease.Timetable{}
	}
	end := (now + stated.ChangesIn).Round(statedTimeStep)
	nextPower := view.GetStatedPower(index, stated.ChangesIn).Expected
	if nextPower < input.forcedPower { // A setpoint speeds up a refill, which does not end there.
		return lease.Timetable{}
	}
	isNear, maxDrift := stated.ChangesIn <= anticipationHorizon, intervalGuard
	if isNear {
		maxDrift = statedTimeStep
	}
	if (end - previousFixedFrom).Abs() <= maxDrift {
		end = previousFixedFrom // Each status dates it a little differently.
	}
	if isNear {
		state.timers.start(index, view.Now.Add(stated.ChangesIn))
		return state.fixRechargeEnd(index, end, input.forcedPower, nextPower)
	}
	// Until a ramp replaces this single step, it keeps the other sites' timetables right through an outage of the center.
	state.timers.start(index, view.Now.Add(stated.ChangesIn-anticipationHorizon))
	input.fixedFrom = end
	return lease.Timetable{Initial: nextPower}
}

func describeResponsiveSite(view *View, index units.SiteIndex, available lease.PowerRange) dispatch.Site {
	row, status := &view.State.Ledger.Rows[index], &view.Records[index].Status
	headroom := max(status.Charge-max(view.State.GetFloors(index).Total(), status.RestLevel), 0)
	// A site at its floor adds no power to a peak order, so dispatch keeps or restores the 1% of capacity that
	// shares leave free.
	capacity := view.GetCapacity(index)
	buffer := capacity - escrow.GetUsableCapacity(capacity)
	chargeHeadroom := max(capacity-status.Charge, 0)
	sustained := lease.PowerRange{
		Min: available.Clamp(-chargeHeadroom.Over(sustainHorizon)),
		Max: available.Clamp(max(headroom-buffer, -chargeHeadroom).Over(sustainHorizon)),
	}
	return dispatch.Site{Region: row.Region, Available: available, Sustained: sustained}
}
