package tracking

import (
	"cmp"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Site is one battery with its controller.
type Site struct {
	// ID is needed only for a PowerLimit of one site.
	ID       string
	Region   string
	GetState func(units.Instant) SiteState
}

// SiteState is the truth about a site at one time.
type SiteState struct {
	Power units.Watts
	// Range is the power that the battery's rating, its meter limits and the floors that it has reached permit.
	Range PowerRange
	// UnlimitedRange is what Range would be without the site's allowance. It may be zero at a site without one.
	UnlimitedRange PowerRange
	// DemandLimitRise is the power by which the demand limit of a site in contact would raise Range.Low.
	DemandLimitRise units.Watts
	// DeliverableWh is the energy that it can give to the grid above those floors, and FreeCapacityWh what it can take.
	DeliverableWh, FreeCapacityWh float64
	// UnreturnableWh is the part of DeliverableWh that the site's share could not take, because of its limit (E7, E8).
	UnreturnableWh float64
	// CallOnlyPower is the part of Range.High that only a call may use, while the site's change to stacked is deferred.
	// DeliverableWh then leaves out the charge that only a call may spend.
	CallOnlyPower units.Watts
	// ShareWh is what the reached share can give to the grid, and ShareLimitWh the most that a share there could. Both
	// are zero unless shares are stacked on the bases.
	ShareWh, ShareLimitWh float64
	// Setpoint is that of the site's newest envelope.
	Setpoint units.Watts
	IsLeased bool
	// HasLapsedInOutage is true if the site has no lease only because the center was down.
	HasLapsedInOutage bool
	// Base is the higher of the maker's minimum and the client's reserve in the site's newest envelope.
	Base units.WattHours
	// MustCharge is true while the site recharges to a floor that the center did not raise above its charge.
	MustCharge bool
	// IsStopped is true while the controller is killed or paused.
	IsStopped bool
	// SilentSince is the time since which the run's faults have kept new setpoints from the site, or else zero.
	SilentSince units.Instant
	// HasSlowLink is true if some messages have crossed the link in this silence, late or between losses.
	HasSlowLink bool
	// ShavedLoadRise bounds the part of Power with which a silent site holds its demand limit against a load that has
	// risen in the silence.
	ShavedLoadRise units.Watts
	// HiddenStopAt is the time at which the controller stopped in this silence without leaving evidence. It is zero
	// if it did not, and once the lease and any offline timetable that the site then held have ended.
	HiddenStopAt units.Instant
	// OfflinePower bounds the setpoints of that timetable.
	OfflinePower PowerRange
	// UnobservedError bounds Power less the power that follows from the messages that have reached the center, if an
	// event has made them differ. A recorder that sees those messages sets it instead of the two fields above.
	UnobservedError PowerRange
}

// limits bounds the power of a set of sites at one time. Each range adds a restriction to the one before.
type limits struct {
	// feasible holds sites without a lease at their power, unless an outage of the center ended that lease.
	feasible PowerRange
	// permitted also holds the sites that must charge.
	permitted PowerRange
	// reachable also holds the silent sites.
	reachable PowerRange
	// tradable is reachable without the unused power that only a call may use.
	tradable PowerRange
	// correctable holds every silent site at its power, so only the sites in contact can change it.
	correctable PowerRange
	// These bound the errors that silent sites, hidden stops and steps in doubt add to the reachable power.
	silentError, stopError, doubt PowerRange
	// recharge is the negative power of the sites that must charge.
	recharge units.Watts
	// uncontrolledFall is how far power can have just fallen at sites that do not follow the center.
	uncontrolledFall           units.Watts
	hasLapsedLease, hasContact bool
	// silentSince is the latest start of a site's silence.
	silentSince units.Instant
}

func (l *limits) listBounds() [5]*PowerRange {
	return [...]*PowerRange{&l.feasible, &l.permitted, &l.reachable, &l.tradable, &l.correctable}
}

func (l *limits) add(other limits) {
	l.feasible = l.feasible.add(other.feasible)
	l.permitted = l.permitted.add(other.permitted)
	l.reachable = l.reachable.add(other.reachable)
	l.tradable = l.tradable.add(other.tradable)
	l.correctable = l.correctable.add(other.correctable)
	l.silentError = l.silentError.add(other.silentError)
	l.stopError = l.stopError.add(other.stopError)
	l.doubt = l.doubt.add(other.doubt)
	l.recharge += other.recharge
	l.uncontrolledFall += other.uncontrolledFall
	l.hasLapsedLease = l.hasLapsedLease || other.hasLapsedLease
	l.hasContact = l.hasContact || other.hasContact
	l.silentSince = max(l.silentSince, other.silentSince)
}

// ComputeFeasiblePower returns the power nearest to target that the leased batteries of scope can deliver at t.
func (f *Fleet) ComputeFeasiblePower(scope *Scope, t units.Instant, target units.Watts) units.Watts {
	return f.computeLimits(scope, t, targetAge{knownUntil: t}).feasible.clamp(target)
}

// targetAge holds the newest times at which the targets changed.
type targetAge struct {
	// requestedAt is the reply to the newest request, and scheduledAt the newest change that may be in a timetable.
	requestedAt, scheduledAt units.Instant
	// knownUntil is the time of the newest reply of which the sites surely know.
	knownUntil units.Instant
}

// findTargetAge returns the age at t of the targets that concern the sites of scope, without the requests sent later
// than knownUntil. A change in one scope can move the setpoints of all that share a target with it.
func (f *Fleet) findTargetAge(scope *Scope, t, knownUntil units.Instant) targetAge {
	age := targetAge{knownUntil: knownUntil}
	outermost := cmp.Or(scope.FindOutermostActive(t), scope)
	for _, other := range f.Scopes {
		if !outermost.overlaps(other.Region) {
			continue
		}
		for _, s := range other.sources {
			for _, claim := range s.claims {
				age.addClaim(claim, t)
			}
		}
		for _, target := range other.Targets {
			if target.isKnownInAdvance && target.Start <= t.Add(transitionTime) {
				age.scheduledAt = max(age.scheduledAt, min(target.Start, t))
			}
		}
	}
	return age
}

func (a *targetAge) addClaim(claim *Claim, t units.Instant) {
	if claim.Request.Start > t {
		return
	}
	for _, request := range [...]Interval{claim.Request, claim.Cancellation} {
		if request.Start <= a.knownUntil {
			a.requestedAt = max(a.requestedAt, min(request.End, a.knownUntil))
		} else if request.Start <= t {
			a.scheduledAt = t
		}
	}
	for _, change := range [...]Interval{claim.Start, claim.End} {
		// Sites may have been told different times for this change.
		if change.getDuration() >= transitionTime && claim.Request.Start < change.Start && change.Start <= t {
			a.scheduledAt = max(a.scheduledAt, min(change.End, t))
		}
	}
}

// computeLimits sums the limits of the scope's sites. A scope inside it with a target is held at that target.
func (f *Fleet) computeLimits(scope *Scope, t units.Instant, age targetAge) limits {
	total, _ := f.computeLimitsFor(scope, scope, t, age)
	return total
}

// computeLimitsFor returns the limits of scope toward the target of judged, which includes it. The inner scopes depart
// from their targets for the claims of judged and inside it, and never to make up for its order (G1). Each bound of
// excused is what the inner scopes then lack, unless an order of scope asks its other sites for that.
func (f *Fleet) computeLimitsFor(judged, scope *Scope, t units.Instant, age targetAge) (total, excused limits) {
	outer := judged.FindTarget(t).addition
	heldRegions := map[string]bool{}
	// withoutAddition holds the regions at their own power, and addition is what the fleet's claims put on top of them.
	var withoutAddition limits
	var addition PowerRange
	var demands position
	if len(scope.children) > 0 {
		demands = f.collectDemands(func(s *source) demand { return s.getPossible(t, age.knownUntil) })
	}
	mayHaveTarget := func(inner *Scope) bool { return len(demands.listPossibleTargets(inner).powers) > 0 }
	for _, region := range scope.listInner(mayHaveTarget) {
		possible := demands.listPossibleTargets(region)
		// If the region's target is in doubt, the center may hold it at any of them.
		target := region.FindTarget(t)
		if target.Kind == Active {
			target.addition = target.addition.add(PowerRange{-outer.Low, -outer.High})
		}
		addition = addition.cover(target.addition)
		if possible.mayBeIdle || len(possible.powers) > 1 {
			target = Target{Power: region.getPower(t)}
		}
		regional, inner := f.computeRegionalLimits(judged, region, limitsQuery{t, age}, possible.getHull())
		for index, bound := range regional.listBounds() {
			sum := withoutAddition.listBounds()[index]
			due, lacking := target, excused.listBounds()[index]
			if target.Kind == Active {
				due.Power += inner.listBounds()[index].Low
				*lacking = lacking.add(newPoint(bound.clamp(due.Power) - target.Power))
			}
			*sum = sum.add(newPoint(bound.clamp(due.Power)))
			*bound = bound.clampRange(due.getRange())
		}
		total.add(regional)
		heldRegions[region.Region] = true
	}
	sums := f.sumSiteLimits(scope, limitsQuery{t, age}, heldRegions)
	others := sums.active
	if scope.FindTarget(t).Kind == Ending {
		others = sums.ending
	}
	if len(heldRegions) > 0 {
		// The regions together carry the addition once, and more only as far as a call would otherwise lack its power.
		call := f.getRequested(t)[fleetIndex][Call]
		for index, bound := range total.listBounds() {
			carried := withoutAddition.listBounds()[index].add(addition)
			if !call.mayBeIdle && judged.index == fleetIndex {
				carried.High = max(carried.High, call.getHull().High-others.listBounds()[index].High)
			}
			*bound = carried.clampRange(*bound)
		}
	}
	total.add(others)
	if len(heldRegions) > 0 && demands.hasOrder(scope) {
		excused = limits{}
	}
	return total, excused
}

// computeRegionalLimits returns the limits of a region whose sites may know any target in possible. If its target has
// ended, they may rest or still follow one of those.
func (f *Fleet) computeRegionalLimits(
	judged, region *Scope,
	query limitsQuery,
	possible PowerRange,
) (total, excused limits) {
	if region.FindTarget(query.time).Kind != Ending {
		return f.computeLimitsFor(judged, region, query.time, query.age)
	}
	sums := f.sumSiteLimits(region, query, nil)
	followed := possible.clamp(region.getPower(query.time))
	for index, bound := range sums.ending.listBounds() {
		*bound = bound.include(sums.active.listBounds()[index].clamp(followed))
	}
	return sums.ending, limits{}
}

// leaseDuration is the longest time for which a silent site follows its timetable.
const leaseDuration = 30 * time.Second

// transitionTime bounds how long before or after its start a change known in advance is under way.
const transitionTime = time.Second

func (f *Fleet) computeSiteLimits(s Site, t units.Instant, age targetAge) limits {
	state := s.GetState(t)
	actual := newPoint(state.Power)
	l := limits{feasible: actual, permitted: actual, silentSince: state.SilentSince}
	if state.IsLeased || state.HasLapsedInOutage {
		l.feasible = state.Range.include(state.Power)
	}
	if state.MustCharge {
		l.recharge = state.Power
	} else {
		l.permitted = l.feasible
	}
	l.reachable, l.correctable = l.permitted, l.permitted
	if state.SilentSince != 0 || state.Power >= l.permitted.High {
		for age := time.Second; age <= MaxOffTarget; age += time.Second {
			earlier := s.GetState(t.Add(-age))
			expected := max(0, earlier.Power, min(state.Setpoint, earlier.Range.High))
			l.uncontrolledFall = max(l.uncontrolledFall, expected-state.Power)
		}
	}
	if state.SilentSince == 0 {
		l.hasContact, l.tradable = l.feasible != actual, l.reachable
		if state.CallOnlyPower > 0 {
			l.tradable.High = l.reachable.clamp(max(state.Range.High-state.CallOnlyPower, state.Power))
		}
		return l
	}

	// assigned is what the site's lease may ask of it now.
	before := s.GetState(state.SilentSince - 1)
	assigned := newPoint(before.Power)
	l.correctable = actual
	// A returning site gets its lease one round before its setpoints, so every target is new to it until then.
	informedAt := state.SilentSince.Add(-f.ResponseTime)
	isNew := age.requestedAt > informedAt || state.IsLeased && !s.GetState(informedAt).IsLeased
	isInTimetable := age.scheduledAt > state.SilentSince.Add(-transitionTime)
	if isInTimetable {
		assigned = before.Range.include(before.Power)
	}
	// A lease that began in the silence came through a slow link, with a setpoint for an earlier time.
	hasLateLease := t.Sub(state.SilentSince) > leaseDuration
	hasRecharged := before.MustCharge && !state.MustCharge
	isIdle := state.IsStopped || !state.IsLeased
	switch {
	case isNew || hasLateLease || (isIdle || hasRecharged) && !isInTimetable:
		l.reachable = actual
	case isInTimetable:
		if isIdle {
			l.reachable = actual
		}
		l.silentError = PowerRange{min(0, l.reachable.High-assigned.High), max(0, l.reachable.Low-assigned.Low)}
		// Its timetable may date from a time at which it could take no setpoint.
		if hasRecharged || before.Range == (PowerRange{}) {
			l.reachable = actual.include(l.permitted.clamp(state.Setpoint))
			l.silentError = l.silentError.include(-before.Power)
		}
	default:
		l.reachable = newPoint(l.permitted.clamp(before.Power))
	}
	if state.IsLeased {
		step := f.measureStepInDoubt(s, state.SilentSince)
		if state.HasSlowLink {
			step = max(step, measureRecentSteps(s, Interval{state.SilentSince.Add(-f.RoundTrip), t}))
		}
		l.doubt = PowerRange{-step, step}
	}
	if state.MustCharge && (state.Base > before.Base || before.Range == PowerRange{}) ||
		!state.IsLeased && state.Power < 0 {
		// The site charges for a floor of its own of which the center cannot know: one from the silence, or
		// that it keeps without a lease or on the return of the grid.
		l.silentError.Low += state.Power - max(0, assigned.High)
	}
	// A site that returns within the silence gets its lease one round before its setpoint.
	wasLeased := s.GetState(max(t.Add(-MaxOffTarget), state.SilentSince)).IsLeased
	l.hasLapsedLease = state.HasLapsedInOutage || !isNew && (!state.IsLeased || !wasLeased)
	if state.HiddenStopAt != 0 {
		assigned = assigned.include(s.GetState(state.HiddenStopAt - 1).Power).include(state.Setpoint)
		if state.OfflinePower != (PowerRange{}) && hasLateLease { // No setpoint of its lease is counted any more.
			assigned = state.OfflinePower
		} else if state.OfflinePower != (PowerRange{}) {
			assigned = assigned.cover(state.OfflinePower)
		}
		l.stopError = PowerRange{state.Power - assigned.High, state.Power - assigned.Low}.include(0)
	}
	if state.UnobservedError != (PowerRange{}) {
		l.reachable, l.stopError = actual, state.UnobservedError
	}
	l.tradable = l.reachable
	return l
}

// restingDivisor is the ratio of a site's earlier power to a limit under which that site may rest.
const restingDivisor = 10

// boundLaterChanges bounds the changes of power in scope that no timetable of a silent site had to make up for: those
// of the sites in contact since the newest silence began, and those of the silent sites that cannot follow a setpoint.
func (f *Fleet) boundLaterChanges(scope *Scope, silentSince units.Instant, query limitsQuery) (sum PowerRange) {
	for _, site := range f.Sites {
		if !scope.includes(site.Region) {
			continue
		}
		state := site.GetState(query.time)
		sum.High += state.ShavedLoadRise
		if state.SilentSince == 0 {
			change := newPoint(0).include(state.Power - site.GetState(silentSince-1).Power)
			sum = sum.add(change.include(measureRenewedRecharge(site, Interval{silentSince, query.time})))
		} else if held := f.computeSiteLimits(site, query.time, query.age).reachable; held.Low == held.High {
			before := site.GetState(state.SilentSince - 1)
			change := newPoint(0).include(held.Low - before.Power).include(held.Low - state.Setpoint)
			// A site that can sustain almost none of its power has reached its limit, and may rest.
			if held.Low.Abs() < before.Power.Abs()/restingDivisor {
				change = change.include(held.include(0).clamp(state.Power) - before.Power)
			}
			sum = sum.add(change)
		}
	}
	return sum
}

// measureRenewedRecharge returns the power of the site's recharge at the end of window, if an earlier one at its start
// has ended in between. A timetable then ends its offset with the first, and cannot know of the second.
func measureRenewedRecharge(site Site, window Interval) units.Watts {
	if last := site.GetState(window.End); last.MustCharge && site.GetState(window.Start-1).MustCharge {
		for t := window.Start; t < window.End; t = t.Add(time.Second) {
			if !site.GetState(t).MustCharge {
				return last.Power
			}
		}
	}
	return 0
}

// measureStepInDoubt returns the size of the site's steps in the last round trip before silentSince. Whether their
// acknowledgements and the answers to those arrived cannot be known (D3).
func (f *Fleet) measureStepInDoubt(s Site, silentSince units.Instant) units.Watts {
	first := s.GetState(silentSince.Add(-f.RoundTrip) - 1)
	middle, last := s.GetState(silentSince.Add(-f.RoundTrip/2)), s.GetState(silentSince.Add(-f.OnsetError/2))
	// Only an envelope makes a step after that, so a battery that stops with the fault leaves nothing in doubt.
	powers := newPoint(first.Power).include(middle.Power).include(last.Power)
	setpoints := newPoint(first.Setpoint).include(middle.Setpoint).include(last.Setpoint).
		include(s.GetState(silentSince.Add(f.OnsetError)).Setpoint)
	return max(powers.High-powers.Low, setpoints.High-setpoints.Low)
}

// measureRecentSteps returns the range of the site's setpoints in window. On a slow link each may be the last one of
// which the center has heard.
func measureRecentSteps(s Site, window Interval) units.Watts {
	setpoints := newPoint(s.GetState(window.End).Setpoint)
	for t := max(window.Start, window.End.Add(-leaseDuration)); t < window.End; t = t.Add(limitsInterval) {
		setpoints = setpoints.include(s.GetState(t).Setpoint)
	}
	return setpoints.High - setpoints.Low
}
