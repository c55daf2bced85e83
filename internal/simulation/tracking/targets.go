package tracking

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// scopeDemands holds the sum of one scope's claims of each ClaimKind.
type scopeDemands [Call + 1]demand

// getBase returns the scope's order, or else its schedules (D4).
func (d *scopeDemands) getBase() demand {
	return d[Order].selectByActivity(d[Order].getActive(), d[Sale])
}

// getTraded returns the scope's base plus its signal.
func (d *scopeDemands) getTraded() demand { return d.getBase().add(d[Signal]) }

// getBesideCall returns what a call leaves of base and the scope's signal: their sum if that discharges, or else base if
// that does, or else replacement.
func (d *scopeDemands) getBesideCall(base, replacement demand) demand {
	return base.add(d[Signal]).getDischarge(base.getDischarge(replacement))
}

// position holds the demands of each element of Fleet.Scopes at one time.
type position []scopeDemands

func (f *Fleet) collectDemands(getDemand func(*source) demand) position {
	p := make(position, len(f.Scopes))
	for index, scope := range f.Scopes {
		p[index] = scopeDemands{idle, idle, idle, idle}
		for _, s := range scope.sources {
			kind := s.claims[0].Kind
			p[index][kind] = p[index][kind].add(getDemand(s))
		}
	}
	return p
}

// resolveTarget applies D4 and D5, and is the only code that does. It returns the target of the scope at scopeIndex,
// and what the fleet's own claims may add to that in a region.
//
// The fleet's schedules, signal and calls come on top of the regions' targets, whereas its order includes them. A call
// outranks trades, so during one only the scopes that discharge keep their targets.
func (p position) resolveTarget(scopeIndex int) (target demand, addition PowerRange) {
	fleet := &p[fleetIndex]
	call, order := fleet[Call], fleet[Order]
	unordered := fleet[Sale].add(fleet[Signal])
	ordered := order.getActive().add(fleet[Signal])
	if scopeIndex != fleetIndex {
		traded, added := p[scopeIndex].getTraded(), order.selectByActivity(fleet[Signal], unordered)
		// Beside a call the signal stays or goes with the order, by the direction of their sum.
		kept := order.selectByActivity(
			ordered.getDischarge(idle).selectByActivity(fleet[Signal], idle), fleet.getBesideCall(fleet[Sale], idle))
		addition = call.selectByActivity(kept.add(call), added).getHull().include(0)
		return call.selectByActivity(p[scopeIndex].getBesideCall(p[scopeIndex].getBase(), idle), traded), addition
	}
	regions, regionalDischarge := idle, idle
	for index := fleetIndex + 1; index < len(p); index++ {
		regions = regions.add(p[index].getTraded())
		regionalDischarge = regionalDischarge.add(p[index].getBesideCall(p[index].getBase(), idle))
	}
	traded := order.selectByActivity(ordered, unordered.selectByActivity(unordered.getActive().add(regions), idle))
	discharge := order.selectByActivity(fleet.getBesideCall(order.getActive(), regionalDischarge),
		fleet.getBesideCall(fleet[Sale], idle).add(regionalDischarge))
	return call.selectByActivity(call.getActive().add(discharge), traded), PowerRange{}
}

// sumByKind returns, for each kind, the summed charging and the summed discharging claims within a scope.
// A schedule that an order displaces is left out.
func (p position) sumByKind(scopeIndex int) (sums [Call + 1]PowerRange) {
	for index := range p {
		for kind, d := range p[index] {
			isDisplaced := ClaimKind(kind) == Sale && !p[index][Order].mayBeIdle
			if (scopeIndex == fleetIndex || scopeIndex == index) && !isDisplaced {
				sums[kind] = sums[kind].add(d.getHull().include(0))
			}
		}
	}
	return sums
}

func (f *Fleet) getRequested(t units.Instant) position {
	return f.collectDemands(func(s *source) demand { return s.getRequested(t) })
}

// hasFleetOrder reports whether an order of the fleet applies, and no call displaces it. Only such an order asks other
// sites for what a region lacks (D4).
func (p position) hasFleetOrder() bool {
	fleet := &p[fleetIndex]
	return !fleet[Order].mayBeIdle && (fleet[Call].mayBeIdle || !fleet.getBesideCall(fleet[Order], idle).mayBeIdle)
}

// boundRegionalErrors bounds the power, less their targets, of the regions within scope that lack a part of those at t.
// Their own checks judge that. A region within the range of its target carries an opposite claim of the fleet, unless
// readsLimits is set and its limits or higher claims keep it from its target. With readsLimits, an unexplained error is
// left out, so that it also counts toward the fleet's MaxOffTarget.
func (f *Fleet) boundRegionalErrors(scope *Scope, t units.Instant, readsLimits bool) (sum PowerRange) {
	for _, region := range f.Scopes {
		target := region.FindTarget(t)
		if region == scope || !scope.includes(region.Region) || target.Kind != Active {
			continue
		}
		power := region.getPower(t)
		lacking := newPoint(units.LimitAmount(power-target.Power, -target.Power)).include(0)
		bound := newPoint(power - target.getRange().clamp(power))
		if readsLimits && lacking != (PowerRange{}) {
			if !f.isRegionalPowerExplained(region, t) {
				continue
			}
			l := f.computeLimits(region, t, f.findTargetAge(region, t, t))
			possible := l.reachable.clampRange(f.boundFirmPower(region, t, newPoint(target.Power), l.recharge))
			bound = bound.cover(possible.add(newPoint(-target.Power)))
		}
		sum = sum.add(lacking.clampRange(bound))
	}
	return sum
}

// sumToleratedRegionalErrors covers zero and the summed errors at t of the regions within scope that meet their targets
// within their own tolerances.
func (f *Fleet) sumToleratedRegionalErrors(scope *Scope, t units.Instant) PowerRange {
	var sum units.Watts
	for _, region := range f.Scopes {
		target, power := region.FindTarget(t), region.getPower(t)
		if region != scope && scope.includes(region.Region) && target.Kind == Active &&
			target.getRange().getDistance(power) <= region.getTolerance(target.Power) {
			sum += power - target.getRange().clamp(power)
		}
	}
	return newPoint(sum).include(0)
}

// isRegionalPowerExplained reports whether region is on target at t, or its target is infeasible, or it has an excuse.
func (f *Fleet) isRegionalPowerExplained(region *Scope, t units.Instant) bool {
	target := region.FindTarget(t)
	s := span{
		Interval: Interval{t, t.Add(limitsInterval)}, power: region.getPower(t),
		period: &period{Interval{target.Start, region.findNextChange(t)}, target},
	}
	f.classifySpan(region, &s)
	return s.isInfeasible || s.excuse != "" && s.excuse != Replaced
}

// restoreSilentShortfalls moves due toward requested by the part of the regions' shortfalls at t that limits.sumErrors
// covers. explainPower adds those errors, and would otherwise count them twice.
func (f *Fleet) restoreSilentShortfalls(requested, due PowerRange, t units.Instant) PowerRange {
	if due == requested {
		return due
	}
	var sum units.Watts
	for _, region := range f.Scopes[fleetIndex+1:] {
		if target := region.FindTarget(t); target.Kind == Active {
			l := f.computeLimits(region, t, f.findTargetAge(region, t, t))
			sum -= l.sumErrors().include(0).clamp(units.LimitAmount(region.getPower(t)-target.Power, -target.Power))
		}
	}
	return requested.cover(due).clampRange(due.add(newPoint(sum)))
}

// computeDuePower returns the powers that are right for scope at t. readsLimits is that of boundRegionalErrors.
func (f *Fleet) computeDuePower(scope *Scope, target Target, t units.Instant, readsLimits bool) PowerRange {
	errorBound := f.boundRegionalErrors(scope, t, readsLimits)
	if errorBound == (PowerRange{}) || target.Kind != Active || f.getRequested(t).hasFleetOrder() {
		return target.getRange()
	}
	return target.getRange().add(errorBound)
}

// listPossibleTargets returns the powers that may be right for scope at t, if the sites surely know only the requests
// that were answered by knownUntil.
func (f *Fleet) listPossibleTargets(scope *Scope, t, knownUntil units.Instant) demand {
	p := f.collectDemands(func(s *source) demand { return s.getPossible(t, knownUntil) })
	target, addition := p.resolveTarget(scope.index)
	return target.selectByActivity(target.getActive().add(demand{powers: []PowerRange{addition}}), idle)
}

// SetClaims derives the timeline of every scope from the requests alone. Scopes must hold the fleet, and then each
// region that has a claim. It sorts claims, and keeps them.
func (f *Fleet) SetClaims(claims []Claim) {
	f.claims = claims
	sources := groupClaims(claims)
	for index, scope := range f.Scopes {
		scope.index = index
		isElsewhere := func(s *source) bool { return s.claims[0].Region != scope.Region }
		scope.sources = slices.DeleteFunc(slices.Clone(sources), isElsewhere)
	}
	// isSudden holds the times at which a request takes effect as soon as it is sent or answered.
	isSudden := map[units.Instant]bool{}
	var times []units.Instant
	for _, claim := range claims {
		times = append(times, claim.Start.Start, claim.getEnd())
		isSudden[claim.Cancellation.Start] = true
		isSudden[claim.Request.Start] = isSudden[claim.Request.Start] || claim.Start.Start == claim.Request.Start
		isSudden[claim.Request.End] = isSudden[claim.Request.End] || claim.IsRefused
	}
	slices.Sort(times)
	for _, t := range slices.Compact(times) {
		if t >= f.End {
			break
		}
		p := f.getRequested(t)
		for _, scope := range f.Scopes {
			power, addition := p.resolveTarget(scope.index)
			next := Target{Start: t, isKnownInAdvance: !isSudden[t]}
			if !power.mayBeIdle {
				next.Kind, next.Power, next.addition = Active, power.powers[0].Low, addition
			}
			scope.appendTarget(next)
		}
	}
}

// appendTarget skips a target that repeats the last one, and makes the first one after an active target its ending.
func (s *Scope) appendTarget(next Target) {
	last := s.FindTarget(next.Start)
	switch {
	case next.Kind != Active && last.Kind != Active:
		return
	case next.Kind != Active:
		next.Kind = Ending
	case last.Kind == Active && last.Power == next.Power:
		if last.addition == next.addition {
			return
		}
		next.isContinuation = true
	}
	s.Targets = append(s.Targets, next)
}
