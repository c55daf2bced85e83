package tracking

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// rankInterval is the time between two samples of CheckRanks.
	rankInterval = 500 * time.Millisecond
	// maxRankInversion is the most by which the time with obtainable power may exceed the time without it. It covers a
	// move of allowances, and the new setpoints after it.
	maxRankInversion = 5 * time.Second
	// usableLimitFraction is the least part of a limit that the center must grant.
	usableLimitFraction = 0.95
	// heldAllowance exceeds every limit. A held site may count at any allowance that was sent to it.
	heldAllowance = 1_000_000 * units.Megawatt
)

// PowerLimit bounds the summed discharge and the summed charge of a scope's batteries for some time (G2).
type PowerLimit struct {
	Interval
	// Path is ignored if SiteID is not empty.
	Path, SiteID string
	Range        PowerRange
}

func (l *PowerLimit) containsSite(site *Site) bool {
	if l.SiteID != "" {
		return l.SiteID == site.ID
	}
	return ContainsPath(l.Path, site.Region)
}

// getMagnitude returns how far p extends in one direction.
func (p PowerRange) getMagnitude(sign direction) units.Watts {
	return max(units.Watts(sign)*p.Low, units.Watts(sign)*p.High, 0)
}

// CheckRanks returns a violation for each scope that lacks power which its batteries could have, if the limits' unused
// power and that of lower claims moved to them (D1). Unlike Evaluate, it judges infeasible targets too, reads no
// allowance as a bound, and does not restart its count after a moment on target. result is that of Evaluate.
func (f *Fleet) CheckRanks(result *Result) (violations []Violation) {
	for _, scope := range f.Scopes {
		var start units.Instant
		var inversion time.Duration
		for t := units.Instant(0); t < f.End; t = t.Add(rankInterval) {
			s := findSpan(result.scopeSpans[scope.index], t)
			best, isInverted := f.findObtainablePower(scope, s)
			if !isInverted {
				inversion = max(inversion-rankInterval, 0)
				continue
			}
			if inversion == 0 {
				start = t
			}
			if inversion += rankInterval; inversion > maxRankInversion {
				violations = append(violations, Violation{Interval{start, t}, fmt.Sprintf(
					"%s left obtainable power unused for %v: expected %.3f MW of its target of %.3f MW, actual %.3f MW",
					scope.formatName(), t.Sub(start), best.MW(), s.period.target.Power.MW(), s.power.MW())})
				break
			}
		}
	}
	return violations
}

// findObtainablePower returns the power nearest to the target that scope can have in s, which may be nil, and whether
// nothing explains that it has less.
func (f *Fleet) findObtainablePower(scope *Scope, s *span) (best units.Watts, isUnused bool) {
	if s == nil || !s.isOff || s.period.target.Kind != Active {
		return 0, false
	}
	t, requested := s.Start, s.period.target
	due := f.computeDuePower(scope, requested, t, true)
	shortfall := due.clamp(s.power) - s.power
	if shortfall.Abs() <= scope.getTolerance(requested.Power) {
		return 0, false
	}
	l := f.computeLimits(scope, t, f.findTargetAge(scope, t, t))
	if gain := f.measureObtainableGain(scope, t, shortfall); gain != 0 {
		for _, bound := range l.listBounds() {
			*bound = bound.include(s.power + gain)
		}
	}
	return l.permitted.clamp(s.power + shortfall),
		f.explainPower(scope, s, due, l) == "" && !f.isExplainedByOtherOutcome(scope, s, l)
}

// measureObtainableGain returns the part of shortfall that the sites of scope could add at t within the limits. The
// lowest claims of scope bear a shortfall first, and each part of it has the rank of the claim that bears it.
func (f *Fleet) measureObtainableGain(scope *Scope, t units.Instant, shortfall units.Watts) units.Watts {
	sign := direction(cmp.Compare(shortfall, 0))
	sums, lacking := f.getRequested(t).sumByKind(scope), shortfall.Abs()
	sums[Signal] = sums[Signal].add(sums[Order]) // They have one rank.
	var gain units.Watts
	for rank := Signal; rank <= Call && lacking > 0; rank++ {
		if claimed := sums[rank].getMagnitude(sign); claimed > 0 {
			gain = max(gain, min(lacking, f.newReallocation(scope, t, sign, rank).sumGain()))
			lacking -= claimed
		}
	}
	return units.Watts(sign) * gain
}

// reallocation moves the power of the limits to a claim of scope. Its powers are magnitudes in the direction sign. It
// is greedy, so it finds a possible division, and not always the best one.
type reallocation struct {
	*Fleet
	scope    *Scope
	time     units.Instant
	sign     direction
	rank     ClaimKind
	demands  position
	headroom []limitHeadroom
}

// limitHeadroom is the power that a limit leaves.
type limitHeadroom struct {
	*PowerLimit
	power units.Watts
}

func (f *Fleet) newReallocation(scope *Scope, t units.Instant, sign direction, rank ClaimKind) *reallocation {
	r := &reallocation{Fleet: f, scope: scope, time: t, sign: sign, rank: rank, demands: f.getRequested(t)}
	for index := range f.Limits {
		if limit := &f.Limits[index]; limit.Start <= t && t < limit.End {
			usable := units.Watts(usableLimitFraction * float64(limit.Range.getMagnitude(sign)))
			r.headroom = append(r.headroom, limitHeadroom{limit, usable - r.sumHeldPower(limit)})
		}
	}
	return r
}

// sumHeldPower returns the idle power of the awards that have a site in limit, and that the claim does not outrank (C1).
func (r *reallocation) sumHeldPower(limit *PowerLimit) (held units.Watts) {
	for _, award := range r.Awards {
		own := r.findScope(award.Region)
		isOpen := award.Start.Start.Add(-MaxOffTarget) <= r.time && r.time < award.getHeldTime().End.Add(MaxOffTarget)
		if !isOpen || r.rank == Call || r.rank == Award && own == r.scope {
			continue
		}
		if slices.ContainsFunc(r.Sites, func(site Site) bool {
			return own.includes(site.Region) && limit.containsSite(&site)
		}) {
			held += award.getHeldPower(r.sign) - units.Watts(r.sign)*own.getAwardValue(award, r.time).getHull().Low
		}
	}
	return held
}

// addUsage counts power at site against its limits.
func (r *reallocation) addUsage(site *Site, power units.Watts) {
	for index := range r.headroom {
		if r.headroom[index].containsSite(site) {
			r.headroom[index].power -= power
		}
	}
}

// getHeadroom returns the least power that a limit of site leaves, and at most maxPower.
func (r *reallocation) getHeadroom(site *Site, maxPower units.Watts) units.Watts {
	for _, limit := range r.headroom {
		if limit.containsSite(site) {
			maxPower = min(maxPower, limit.power)
		}
	}
	return max(maxPower, 0)
}

// sumGain returns the power that the sites of the scope can add.
func (r *reallocation) sumGain() (gain units.Watts) {
	lowerPowers := r.listLowerPowers()
	for index := range r.Sites {
		site := &r.Sites[index]
		state := site.GetState(r.time)
		power := newPoint(state.Power).getMagnitude(r.sign)
		switch {
		case isHeld(site, r.time) || isHeld(site, r.time.Add(-MaxOffTarget)):
			power = heldAllowance
		case power > 0 && !r.scope.includes(site.Region) && !state.MustCharge:
			power -= r.takeLowerPower(site, power, lowerPowers)
		}
		r.addUsage(site, power)
	}
	for index := range r.Sites {
		site := &r.Sites[index]
		state := site.GetState(r.time)
		// Evaluate judges what the sites under an inner target carry.
		if r.findSteeringScope(site, r.time) == r.scope && state.IsLeased && state.SilentSince == 0 &&
			!state.MustCharge {
			reach := state.Range.cover(state.UnlimitedRange).getMagnitude(r.sign) - state.CallOnlyPower
			added := r.getHeadroom(site, reach-newPoint(state.Power).getMagnitude(r.sign))
			r.addUsage(site, added)
			gain += added
		}
	}
	return gain
}

// isHeld reports whether the center cannot lower the allowance of site at t (G2).
func isHeld(site *Site, t units.Instant) bool {
	state := site.GetState(t)
	return state.SilentSince != 0 || !state.IsLeased && state != SiteState{}
}

// listLowerPowers returns, for each scope with a target, its power outside r.scope that serves only lower claims.
func (r *reallocation) listLowerPowers() map[*Scope]units.Watts {
	sumUnserved := func(scope *Scope) units.Watts {
		power := units.Watts(r.sign) * scope.getPower(r.time)
		for kind, sum := range r.demands.sumByKind(scope) {
			if max(ClaimKind(kind), Signal) >= r.rank {
				power -= sum.getMagnitude(r.sign)
			}
		}
		return power
	}
	powers := map[*Scope]units.Watts{}
	for _, other := range r.Scopes {
		if other.FindTarget(r.time).Kind != Active {
			continue
		}
		if powers[other] = sumUnserved(other); other.includes(r.scope.Region) {
			powers[other] -= sumUnserved(r.scope)
		}
	}
	return powers
}

// takeLowerPower returns the part of power, at a site outside the scope, that the claim outranks, and subtracts it from
// lowerPowers.
func (r *reallocation) takeLowerPower(site *Site, power units.Watts, lowerPowers map[*Scope]units.Watts) units.Watts {
	if r.yieldsToPreparation() {
		return 0
	}
	for other, lower := range lowerPowers {
		if other.includes(site.Region) {
			power = max(min(power, lower), 0)
		}
	}
	for other := range lowerPowers {
		if other.includes(site.Region) {
			lowerPowers[other] -= power
		}
	}
	return power
}

// yieldsToPreparation reports whether sites may charge, or make room, for something that outranks the claim (D1).
func (r *reallocation) yieldsToPreparation() bool {
	needsCharge := r.rank == Signal && r.NeedsCharge != nil && r.NeedsCharge(r.time)
	if r.sign < 0 && (r.GetSpareEnergy(r.time) < 0 || needsCharge) {
		return true
	}
	fleet := r.Scopes[fleetIndex]
	return r.rank == Signal && (r.findFirstSale(fleet, r.time, -r.sign) != Never ||
		len(r.listHeldBlocks(fleet, r.time, -r.sign)) > 0)
}
