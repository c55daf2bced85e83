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

// getAdded returns the scope's signal plus the power of its awards.
func (d *scopeDemands) getAdded() demand { return d[Signal].add(d[Award]) }

// getTraded returns the scope's base plus its signal.
func (d *scopeDemands) getTraded() demand { return d.getBase().add(d.getAdded()) }

// getLowerBesideCall returns what a call leaves of base and the scope's signal: their sum if that discharges, or else
// base if that does, or else replacement.
func (d *scopeDemands) getLowerBesideCall(base, replacement demand) demand {
	return base.add(d[Signal]).getDischarge(base.getDischarge(replacement))
}

// getBesideCall is getLowerBesideCall with the scope's awards, if that sum discharges.
func (d *scopeDemands) getBesideCall(base, replacement demand) demand {
	lower := d.getLowerBesideCall(base, replacement)
	return lower.add(d[Award]).getDischarge(lower)
}

// position holds the demands of each element of Fleet.Scopes at one time.
type position []scopeDemands

func (f *Fleet) collectDemands(getDemand func(*source) demand) position {
	p := make(position, len(f.Scopes))
	for index, scope := range f.Scopes {
		p[index] = scopeDemands{idle, idle, idle, idle, idle}
		for _, s := range scope.sources {
			kind := s.claims[0].Kind
			p[index][kind] = p[index][kind].add(getDemand(s))
		}
	}
	return p
}

// getAddition returns the scope's claims that come on top of the targets inside it, without and beside a call.
func (d *scopeDemands) getAddition() (added, kept demand) {
	order := d[Order]
	// Beside a call the signal stays or goes with the order, by the direction of their sum.
	signal := order.getActive().add(d[Signal]).getDischarge(idle).selectByActivity(d[Signal], idle)
	lower := d.getLowerBesideCall(order.getActive(), idle)
	signal = signal.add(lower.add(d[Award]).getDischarge(idle).selectByActivity(d[Award], idle))
	return order.selectByActivity(d.getAdded(), d[Sale].add(d.getAdded())),
		order.selectByActivity(signal, d.getBesideCall(d[Sale], idle))
}

// sumInner returns what the scopes inside scope ask for, without and beside a call.
func (p position) sumInner(scope *Scope) (traded, discharge demand) {
	traded, discharge = idle, idle
	for _, child := range scope.children {
		childTraded, childDischarge := p.sumWithInner(child)
		traded, discharge = traded.add(childTraded), discharge.add(childDischarge)
	}
	return traded, discharge
}

// sumWithInner is sumInner together with the trades of scope itself.
func (p position) sumWithInner(scope *Scope) (traded, discharge demand) {
	own := &p[scope.index]
	if len(scope.children) == 0 {
		return own.getTraded(), own.getBesideCall(own.getBase(), idle)
	}
	order := own[Order]
	traded, discharge = p.sumInner(scope)
	return order.selectByActivity(order.getActive().add(own.getAdded()), own[Sale].add(own.getAdded()).add(traded)),
		order.selectByActivity(own.getBesideCall(order.getActive(), discharge),
			own.getBesideCall(own[Sale], idle).add(discharge))
}

// resolveTarget applies D4, D5 and G1, and is the only code that does. It returns the target of scope, and what the
// claims of the scopes around it may add to that.
//
// A scope's schedules, signal and calls come on top of the targets inside it, whereas its order includes them. A call
// outranks trades, so during one only the scopes that discharge keep their targets.
func (p position) resolveTarget(scope *Scope) (target demand, addition PowerRange) {
	own, call := &p[scope.index], p[fleetIndex][Call]
	for _, outer := range scope.ancestors {
		added, kept := p[outer.index].getAddition()
		addition = addition.add(call.selectByActivity(kept.add(p[outer.index][Call]), added).getHull().include(0))
	}
	if scope.index != fleetIndex && len(scope.children) == 0 {
		traded, discharge := p.sumWithInner(scope)
		return call.selectByActivity(discharge, traded), addition
	}
	inner, innerDischarge := p.sumInner(scope)
	addInner := func(d, inner demand) demand { return d.selectByActivity(d.getActive().add(inner), idle) }
	order := own[Order]
	traded := order.selectByActivity(
		order.getActive().add(own.getAdded()),
		addInner(own[Sale].add(own.getAdded()), inner),
	)
	discharge := order.selectByActivity(own.getBesideCall(order.getActive(), idle),
		addInner(own.getBesideCall(own[Sale], idle), innerDischarge))
	if scope.index == fleetIndex {
		_, discharge = p.sumWithInner(scope)
		discharge = call.getActive().add(discharge)
	}
	return call.selectByActivity(discharge, traded), addition
}

// sumByKind returns, for each kind, the summed charging and the summed discharging claims within a scope.
// A schedule that an order displaces is left out.
func (p position) sumByKind(scope *Scope) (sums [Call + 1]PowerRange) {
	own := &p[scope.index]
	for kind, d := range own {
		if isDisplaced := ClaimKind(kind) == Sale && !own[Order].mayBeIdle; !isDisplaced {
			sums[kind] = d.getHull().include(0)
		}
	}
	for _, child := range scope.children {
		for kind, sum := range p.sumByKind(child) {
			sums[kind] = sums[kind].add(sum)
		}
	}
	return sums
}

func (f *Fleet) getRequested(t units.Instant) position {
	return f.collectDemands(func(s *source) demand { return s.getRequested(t) })
}

// hasOrder reports whether an order of scope applies, and no call displaces it. Only such an order asks other sites for
// what a scope inside it lacks (D4).
func (p position) hasOrder(scope *Scope) bool {
	own := &p[scope.index]
	return !own[Order].mayBeIdle &&
		(p[fleetIndex][Call].mayBeIdle || !own.getLowerBesideCall(own[Order], idle).mayBeIdle)
}

// hasRequestedOrder is hasOrder for the claims requested at t. It reads other scopes only while scope has an order.
func (f *Fleet) hasRequestedOrder(scope *Scope, t units.Instant) bool {
	isActiveOrder := func(s *source) bool { return s.claims[0].Kind == Order && s.findActive(t) != nil }
	return slices.ContainsFunc(scope.sources, isActiveOrder) && f.getRequested(t).hasOrder(scope)
}

// boundRegionalErrors bounds the power, less their targets, of the regions within scope that lack a part of those at t.
// Their own checks judge that. A region within the range of its target carries an opposite claim of the fleet, unless
// readsLimits is set and its limits or higher claims keep it from its target. With readsLimits, an unexplained error is
// left out, so that it also counts toward the fleet's MaxOffTarget.
func (f *Fleet) boundRegionalErrors(scope *Scope, t units.Instant, readsLimits bool) (sum PowerRange) {
	for _, region := range scope.listActiveInner(t) {
		target, power := region.FindTarget(t), region.getPower(t)
		if len(region.children) > 0 && !f.hasRequestedOrder(region, t) { // It passes on the errors inside it.
			inner := f.boundRegionalErrors(region, t, readsLimits)
			sum, target.Power = sum.add(inner), target.Power+inner.clamp(power-target.Power)
		}
		lacking := newPoint(units.LimitAmount(power-target.Power, -target.Power)).include(0)
		var carried, innerPower units.Watts // What its groups carry for the scopes around it fills no part of its own target.
		for _, inner := range region.listActiveInner(t) {
			carried += inner.getPower(t) - inner.FindTarget(t).Power
			innerPower += inner.FindTarget(t).Power
		}
		if innerPower != 0 && f.hasRequestedOrder(region, t) { // It also asks its other sites to offset those targets.
			lacking = lacking.include(units.LimitAmount(power-target.Power, innerPower-target.Power))
		}
		lacking = lacking.include(units.LimitAmount(power-target.addition.clamp(carried)-target.Power, -target.Power))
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
	for _, region := range scope.listActiveInner(t) {
		target, power := region.FindTarget(t), region.getPower(t)
		if target.getRange().getDistance(power) <= region.getTolerance(target.Power) {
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
func (f *Fleet) restoreSilentShortfalls(scope *Scope, requested, due PowerRange, t units.Instant) PowerRange {
	if due == requested {
		return due
	}
	var sum units.Watts
	for _, region := range scope.listActiveInner(t) {
		l, target := f.computeLimits(region, t, f.findTargetAge(region, t, t)), region.FindTarget(t)
		sum -= l.sumErrors().include(0).clamp(units.LimitAmount(region.getPower(t)-target.Power, -target.Power))
	}
	return requested.cover(due).clampRange(due.add(newPoint(sum)))
}

// computeDuePower returns the powers that are right for scope at t. readsLimits is that of boundRegionalErrors.
func (f *Fleet) computeDuePower(scope *Scope, target Target, t units.Instant, readsLimits bool) PowerRange {
	errorBound := f.boundRegionalErrors(scope, t, readsLimits)
	if errorBound == (PowerRange{}) || target.Kind != Active || f.hasRequestedOrder(scope, t) {
		return target.getRange()
	}
	return target.getRange().add(errorBound)
}

// listPossibleTargets returns the powers that may be right for scope at t, if the sites surely know only the requests
// that were answered by knownUntil.
func (f *Fleet) listPossibleTargets(scope *Scope, t, knownUntil units.Instant) demand {
	return f.collectDemands(func(s *source) demand { return s.getPossible(t, knownUntil) }).listPossibleTargets(scope)
}

func (p position) listPossibleTargets(scope *Scope) demand {
	target, addition := p.resolveTarget(scope)
	return target.selectByActivity(target.getActive().add(demand{powers: []PowerRange{addition}}), idle)
}

// SetClaims derives the timeline of every scope from the requests alone. Scopes must hold the fleet, and then each
// scope that has a claim. It sorts claims, and keeps them.
func (f *Fleet) SetClaims(claims []Claim) {
	f.claims, f.fleetCaches = claims, &fleetCaches{callEnergies: map[*Claim][]float64{}}
	sources := groupClaims(claims)
	f.firmClaims = nil
	for index := range claims {
		if claims[index].Kind >= Sale {
			f.firmClaims = append(f.firmClaims, &claims[index])
		}
	}
	f.linkScopes()
	for _, scope := range f.Scopes {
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
			power, addition := p.resolveTarget(scope)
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
