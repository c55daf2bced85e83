package dst

import (
	"cmp"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
	"zephra.example/zephra/internal/site/device/simulated"
)

const (
	// minEfficiency is below the efficiency of every simulated battery.
	minEfficiency = 0.8
	// reportInterval is the longest time from an event to the site's report of it.
	reportInterval = 2 * time.Second
	// resolutionDivisor is the ratio of a battery's capacity and rated power to the resolution of its recorded limits.
	resolutionDivisor = 10_000
	// A raise overrides orders from forcedChargeMargin plus forcedChargeFactor times its charging time before its deadline.
	forcedChargeMargin = 2 * time.Minute
	forcedChargeFactor = 1.1
	// deferredTradeMargin is the time of rated power that a site keeps above a stacked floor which it does not enforce.
	deferredTradeMargin = time.Minute
)

// siteObserver records what one site did, and what it could have done.
type siteObserver struct {
	*siteHost
	center *centerObserver
	states timeline[tracking.SiteState]
	// paths holds the site's saved scopes.
	paths timeline[string]

	// previous and batteryEventCount are from the previous sample.
	previous          tracking.SiteState
	batteryEventCount int
	// reachedShare is the newest applied share that the charge has covered, and coveredShare the newest saved one.
	reachedShare, coveredShare units.WattHours
	savedFloors                timeline[lease.Floors]
	// faultAt is the newest time at which a fault affected the controller or one of its links.
	faultAt units.Instant
	// limitedAt is the newest time at which the site was silent, and had a demand limit for its fallback.
	limitedAt units.Instant
	// hasSlowLink is true if messages can have crossed the link late in the present silence.
	hasSlowLink bool
	// batteryEventAt is the time of the newest injected event. knownChargeWh is the charge, or that before the event
	// while a center cannot have a report of it.
	batteryEventAt units.Instant
	knownChargeWh  float64
	// Until chargeInvalidUntil, the controller may distrust its battery after an injected event.
	chargeInvalidUntil units.Instant
}

// takeSample returns the energy that the site could add to the fleet reserve without charging.
func (o *siteObserver) takeSample() (reserveWh float64) {
	now, battery := o.sim.now, o.battery.ComputeState()
	if battery.IsIslanded {
		battery.Power = 0 // None of it reaches the grid.
	}
	state := tracking.SiteState{
		Power: battery.Power, IsStopped: !o.controller.isRunning(), Setpoint: o.applied.Setpoint,
		Base:     max(o.applied.MakerMinimum, o.applied.ClientReserve),
		IsLeased: o.isLeased && now < o.leaseDeadline && !o.isRetired,
	}
	if envelope := o.controller.envelope; envelope != nil {
		state.Setpoint = new(envelope.GetTimetable()).GetPower(now.Sub(o.leaseDeadline) + leaseDuration)
	}
	if o.isRetired && !o.isLeased {
		state.Power = 0 // The site has left the fleet.
	}
	if len(o.batteryEvents) > o.batteryEventCount || state.IsStopped && now < o.chargeInvalidUntil {
		o.chargeInvalidUntil = now.Add(lossDetectionTime)
	}
	if len(o.batteryEvents) > o.batteryEventCount {
		o.batteryEventAt = now
	}
	o.measureSilence(&state)
	o.measureUnobservedError(&state)
	o.measureRange(&state, battery)
	o.ignoreDrift(&state)
	state.UnreturnableWh = o.computeUnreturnableEnergy(state.DeliverableWh)
	path := o.getPath()
	if saved := o.center.newestVoter.control.State; o.isRegistered() && int(o.index) < len(saved.Sites) {
		path = saved.GetPath(o.index)
		if limit := saved.GetPlan(o.index).Demand; limit.IsSet {
			state.DemandLimitRise = state.Range.LimitImport(o.load, limit.Power).Low - state.Range.Low
		}
	}
	o.states.setValue(now, state)
	o.paths.setValue(now, path)
	o.previous, o.batteryEventCount = state, len(o.batteryEvents)
	if !o.isRegistered() || o.isRetired || o.isOutOfService() || battery.IsFailed || battery.IsIslanded ||
		o.applied.IsOperatorStop || o.sim.reserve.published.Rows[o.index].IsBlocked ||
		now < o.chargeInvalidUntil || !state.IsLeased && state.SilentSince != 0 {
		return 0
	}
	// What one command can still discharge does not count (E1).
	outstandingWh := float64(o.definition.RatedPower.For(commandTimeout)) / minEfficiency
	reserveWh = o.computeDeliverable(max(0, o.computeHeadroom(battery, 0)-outstandingWh), o.center.getCallDuration())
	if row := &o.sim.reserve.published.Rows[o.index]; row.IsLimited { // The rest cannot reach the grid (G3).
		return min(reserveWh, float64(row.MaxDeliverable))
	}
	return reserveWh
}

// listMemberships returns one site for each path that the battery has had. Each has no lease and no power at the
// other times, because package tracking needs fixed scopes.
func (o *siteObserver) listMemberships() (sites []tracking.Site) {
	paths := slices.Compact(slices.Sorted(slices.Values(o.paths.values)))
	for _, path := range paths {
		getState := func(t units.Instant) tracking.SiteState {
			if len(paths) > 1 && o.paths.getValue(t) != path {
				return tracking.SiteState{}
			}
			return o.states.getValue(t)
		}
		sites = append(sites, tracking.Site{ID: o.definition.ID, Region: path, GetState: getState})
	}
	return sites
}

// computeUnreturnableEnergy returns the part of deliverableWh beyond the largest share that fits beside the site's saved
// floors, and that it can deliver within the call duration.
func (o *siteObserver) computeUnreturnableEnergy(deliverableWh float64) float64 {
	if !o.isRegistered() {
		return 0
	}
	saved, _ := o.getDeferredFloors()
	getReserve := func(share units.WattHours) float64 {
		return o.computeDeliverable(float64(share), o.center.getCallDuration())
	}
	maxShare := o.definition.Capacity - saved.Accounting.GetShareOffset(saved.Base())
	return max(deliverableWh-max(getReserve(maxShare)-getReserve(o.applied.Share), 0), 0)
}

// getDeferredFloors returns the site's saved floors, and whether a call keeps a part of them out of its envelopes.
func (o *siteObserver) getDeferredFloors() (saved lease.Floors, isDeferred bool) {
	if !o.isRegistered() {
		return saved, false
	}
	ledger := &o.sim.reserve.published
	row := &ledger.Rows[o.index]
	return row.GetFloors(ledger.Policy.Accounting), row.Deferral.IsActive
}

// excludeDeferredCharge leaves a site whose change to stacked is deferred only the charge that it may trade: that above
// its stacked floor, less deferredTradeMargin of its rated power (D1).
func (o *siteObserver) excludeDeferredCharge(state *tracking.SiteState, limits tracking.Battery, chargeWh float64) {
	saved, isDeferred := o.getDeferredFloors()
	if !isDeferred || saved.Accounting != lease.Stacked || !o.applied.Overlapping {
		return
	}
	efficiency := o.battery.GetNameplate().Efficiency
	marginWh := float64(o.definition.RatedPower.For(deferredTradeMargin)) /
		o.sim.reserve.economics.GetTerms(o.index).Efficiency // The center knows only the registered efficiency.
	limits.HeadroomWh = max(chargeWh-float64(saved.Total())-marginWh, 0)
	state.DeliverableWh = min(state.DeliverableWh, efficiency*limits.HeadroomWh)
	state.CallOnlyPower = max(state.Range.High-limits.ComputeRange().High, 0)
}

// ignoreDrift keeps the limits of the previous sample while they are right within the resolution. Self-discharge would
// otherwise add a state to the timeline at every sample.
func (o *siteObserver) ignoreDrift(state *tracking.SiteState) {
	previous, resolutionWh := &o.previous, float64(o.definition.Capacity)/resolutionDivisor
	if math.Abs(state.DeliverableWh-previous.DeliverableWh) < resolutionWh &&
		math.Abs(state.FreeCapacityWh-previous.FreeCapacityWh) < resolutionWh {
		state.DeliverableWh, state.FreeCapacityWh = previous.DeliverableWh, previous.FreeCapacityWh
	}
	change := max((state.Range.Low - previous.Range.Low).Abs(), (state.Range.High - previous.Range.High).Abs())
	if change < o.definition.RatedPower/resolutionDivisor && state.Power == previous.Power {
		state.Range = previous.Range
	}
}

// computeHeadroom returns the charge that the site could discharge if it had the given share.
func (o *siteObserver) computeHeadroom(battery simulated.State, share units.WattHours) float64 {
	truth := siteTruth{applied: o.applied}
	truth.applied.Share = share
	return battery.ChargeWh - float64(truth.getTotalFloor()+o.getRestMargin())
}

// computeRaiseClaim returns the charge above the applied floors that the site's temporary raises claim by now (D4). A
// raise counts only if it forces its floor before a sale or a call ends, and lasts until that starts. It counts
// its whole target if that claim lasts from then until Raise.ReadyBy, because the other sites must offset all of it.
// A sale that continues after Raise.Until does not qualify, because it can use that charge then.
func (o *siteObserver) computeRaiseClaim(chargeWh float64) (claimWh float64) {
	state := o.center.newestVoter.control.State
	if !o.isRegistered() || int(o.index) >= len(state.Sites) {
		return 0
	}
	getFloor := func(reserve units.WattHours) float64 {
		truth := siteTruth{applied: o.applied}
		truth.applied.Share, truth.applied.ClientReserve = o.reachedShare, max(o.applied.ClientReserve, reserve)
		return float64(truth.getTotalFloor())
	}
	for raise := range state.Raises.ListActive(o.index) {
		target := raise.GetTarget(o.definition.Capacity)
		forcedAt := raise.ReadyBy.Add(-o.computeForcedChargeTime(state, max(getFloor(target)-chargeWh, 0)))
		for _, claim := range state.GetPosition(state.Calendar.Time).Claims {
			isFirm := claim.Kind == position.KindSchedule || claim.Kind == position.KindCall
			if !isFirm || claim.End <= forcedAt || claim.Start >= raise.Until {
				continue
			}
			reserve := state.GetClaimedReserve(raise, o.index)
			coversCharge := claim.Start <= max(forcedAt, state.Calendar.Time) && claim.End >= raise.ReadyBy
			if coversCharge && (claim.Kind == position.KindCall || claim.End <= raise.Until) {
				reserve = target
			}
			claimWh = max(claimWh, getFloor(reserve)-getFloor(0))
		}
	}
	return claimWh
}

// computeForcedChargeTime returns the time before Raise.ReadyBy from which a site that lacks deficitWh must charge.
func (o *siteObserver) computeForcedChargeTime(state *fleet.State, deficitWh float64) time.Duration {
	power := o.definition.RatedPower
	if limit := state.Economics.GetTerms(o.index).Import; limit.IsSet {
		power = min(power, max(limit.Power-o.load, limit.Power/10, 1))
	}
	hours := forcedChargeFactor * deficitWh / o.battery.GetNameplate().Efficiency / float64(power)
	return forcedChargeMargin + time.Duration(min(hours, fleet.ScheduleHorizon.Hours())*float64(time.Hour))
}

func (o *siteObserver) updateKnownCharge(now units.Instant, chargeWh float64) {
	if now.Sub(o.batteryEventAt) >= saveTimeout || chargeWh > o.knownChargeWh {
		o.knownChargeWh = chargeWh
	}
}

// updateReachedShare also accepts a saved share if the charge covered it when the center chose it. Its envelope may
// arrive late, and a client's raise or a loss of charge may have crossed it. A share within the base needs no charge.
func (o *siteObserver) updateReachedShare(chargeWh float64) {
	o.updateKnownCharge(o.sim.now, chargeWh)
	if state := o.center.newestVoter.control.State; o.isRegistered() && int(o.index) < len(state.Sites) {
		saved := state.GetFloors(o.index)
		o.savedFloors.setValue(o.sim.now, saved)
		earlier := o.savedFloors.getValue(o.sim.now.Add(-responseTime))
		earlier.Share = saved.Share
		isCovered := func(floors lease.Floors) bool {
			return float64(floors.Total()) <= max(o.knownChargeWh, float64(floors.Base()))
		}
		if isCovered(saved) || isCovered(earlier) {
			o.coveredShare = saved.Share
		}
	}
	if o.applied.Share < o.reachedShare || o.applied.Share == o.coveredShare || chargeWh >= float64(o.getTotalFloor()) {
		o.reachedShare = o.applied.Share
	}
}

func (o *siteObserver) measureRange(state *tracking.SiteState, battery simulated.State) {
	o.updateReachedShare(battery.ChargeWh)
	if battery.IsFailed || battery.IsIslanded || o.isOutOfService() || o.applied.IsOperatorStop ||
		o.sim.now < o.chargeInvalidUntil {
		state.MustCharge = state.Power < 0
		if state.MustCharge { // The site supplies nothing, but the others must offset its recharge during a sale (D1).
			headroomWh := min(o.computeHeadroom(battery, o.reachedShare), 0)
			state.DeliverableWh = o.battery.GetNameplate().Efficiency * headroomWh
		}
		return
	}
	capacity := float64(o.definition.Capacity)
	limits := tracking.Battery{
		RatedPower: o.definition.RatedPower, HeadroomWh: o.computeHeadroom(battery, o.reachedShare),
		FreeCapacityWh: capacity - battery.ChargeWh, DeadbandWh: capacity / restLevelDivisor / 8,
		Horizon: time.Duration(float64(commandTimeout) / minEfficiency),
	}
	state.MustCharge = limits.HeadroomWh < 0 && state.Power < 0
	state.Range = limits.ComputeRange()
	if !o.isRegistered() || o.sim.reserve.published.Rows[o.index].Service == escrow.InService {
		state.DeliverableWh = o.battery.GetNameplate().Efficiency * (limits.HeadroomWh - o.computeRaiseClaim(battery.ChargeWh))
		state.FreeCapacityWh = limits.FreeCapacityWh
		if ledger := &o.sim.reserve.published; o.isRegistered() && ledger.ActiveAccounting == lease.Stacked {
			limit, duration := ledger.Rows[o.index].GetShareLimit(lease.Stacked), o.center.getCallDuration()
			state.ShareWh = o.computeDeliverable(float64(o.reachedShare), duration)
			state.ShareLimitWh = o.computeDeliverable(float64(limit-2*o.statedError), duration)
		}
	}
	if limit := o.getExportLimit(); limit.IsSet {
		state.Range = state.Range.LimitExport(o.load, limit.Power)
	}
	// In contact, an order outranks a demand limit (D1).
	if envelope := o.controller.envelope; envelope != nil && envelope.Meter.Demand.IsSet && state.SilentSince != 0 {
		state.Range = state.Range.LimitImport(o.load, envelope.Meter.Demand.Power)
	}
	if allowed, isLimited := o.getAllowedRange(); isLimited {
		state.Range, state.UnlimitedRange = state.Range.LimitTo(allowed), state.Range
	}
	o.excludeDeferredCharge(state, limits, battery.ChargeWh)
}

func (o *siteObserver) measureSilence(state *tracking.SiteState) {
	s := o.sim
	hasLinkFault := func(v *voter) bool { return !s.isLinkIntact(&o.host, &v.host) }
	if state.IsStopped || slices.ContainsFunc(s.machines, hasLinkFault) {
		o.faultAt = s.now
	}
	isInOutage := o.previous.IsLeased && o.center.hasRecentFault() || o.previous.HasLapsedInOutage
	state.HasLapsedInOutage = !state.IsLeased && isInOutage && o.faultAt != s.now && !o.isRetired
	hasRecentFault := s.now.Sub(o.faultAt) < failoverTime || o.center.hasRecentFault()
	if !hasRecentFault || o.center.canCommand(o.controller) {
		return
	}
	state.SilentSince = cmp.Or(o.previous.SilentSince, s.now)
}

func (o *siteObserver) measureUnobservedError(state *tracking.SiteState) {
	s, known := o.sim, o.evidence
	// A controller that has restarted does not know the command that it found.
	if state.IsStopped || o.controller.envelope == nil || s.now < o.chargeInvalidUntil {
		known.disturbedAt = s.now
	}
	version := o.controller.logic.GetEnvelope().Version
	if state.SilentSince == s.now || state.SilentSince != 0 && version != known.restated.version {
		statement, origin := o.controller.logic.GetStatement()
		known.restated = newStatedEvidence(o.controller, statement, origin, version)
	}
	isDegraded := func(v *voter) bool { return s.findDegradation(&o.host, &v.host) != nil || s.now < v.slowUntil }
	o.hasSlowLink = state.SilentSince != 0 && (o.hasSlowLink || slices.ContainsFunc(s.machines, isDegraded))
	known.readLog(o.siteHost, o.center)
	known.discardOutdated(o.center, o.hasSlowLink)
	if state.SilentSince != 0 {
		if envelope := o.controller.envelope; envelope != nil && envelope.Meter.FallbackDemand.IsSet {
			o.limitedAt = s.now
		}
		mustRest := s.now > max(o.leaseDeadline, o.offlineStatedUntil) && o.limitedAt < state.SilentSince
		isIsolated := o.hasSlowLink || !o.center.canReach(o.controller)
		state.UnobservedError = known.boundError(s.now, state.Power, isIsolated, mustRest)
	}
}
