package tracking

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// awardTolerance is the part of an award's power that its scope may lack.
	awardTolerance = 0.02
	// maxAwardDelay is the time in which the center must end a curtailment, or name an award that lacks power.
	maxAwardDelay = 10 * time.Second
)

// CapacityAward is a saved award, with what the center has stated about it (C1).
type CapacityAward struct {
	ID uint64
	// Region is empty for the fleet.
	Region   string
	Up, Down units.Watts
	// Duration is the time for which its energy lasts.
	Duration time.Duration
	// Request, Start, End and Cancellation are like those of a Claim.
	Request, Start, End, Cancellation Interval
	// Values needs the powers and times of its signal's values, and Bases those of the stated bases.
	Values, Bases []Claim
	// Curtailments holds the stated power that lower trades in its scope do not get.
	Curtailments []Step
	// OuterCurtailments holds that of the trades around its scope.
	OuterCurtailments []Step
}

// ListClaims returns the values and the bases as claims.
func (a *CapacityAward) ListClaims() (claims []Claim) {
	for index, claim := range slices.Concat(a.Values, a.Bases) {
		claim.Region, claim.Kind, claim.ID, claim.Cancellation = a.Region, Award, a.getSignalID(), a.Cancellation
		if index >= len(a.Values) {
			claim.ID, claim.Request = claim.ID+1, a.Request
			claim.Start = Interval{max(claim.Start.Start, a.Start.Start), max(claim.Start.End, a.Start.End)}
		}
		claim.End = Interval{min(claim.End.Start, a.End.Start), min(claim.End.End, a.End.End)}
		claims = append(claims, claim)
	}
	return claims
}

func (a *CapacityAward) getSignalID() uint64 { return 2 * a.ID }

// isBase reports whether a claim of the kind Award is a base.
func (c *Claim) isBase() bool { return c.ID%2 == 1 }

// getHeldTime returns the time in which the award surely holds capacity.
func (a *CapacityAward) getHeldTime() Interval {
	return Interval{a.Start.End, min(a.End.Start, cmp.Or(a.Cancellation.Start, Never))}
}

// getHeldPower returns the magnitude of the award in one direction.
func (a *CapacityAward) getHeldPower(sign direction) units.Watts {
	if sign > 0 {
		return a.Up
	}
	return a.Down
}

// getCurtailedPower returns the stated curtailment at t, and the time of the next one.
func (a *CapacityAward) getCurtailedPower(t units.Instant) (power units.Watts, until units.Instant) {
	return a.findStatedPower(a.Curtailments, t)
}

func (a *CapacityAward) findStatedPower(steps []Step, t units.Instant) (power units.Watts, until units.Instant) {
	next := sort.Search(len(steps), func(index int) bool { return steps[index].Time > t })
	if until = Never; next < len(steps) {
		until = steps[next].Time
	}
	if next > 0 && t < min(a.End.End, cmp.Or(a.Cancellation.End, Never)) {
		power = steps[next-1].Power
	}
	return power, until
}

// listHeldBlocks returns the energy in one direction that the awards open at t keep within scope.
func (f *Fleet) listHeldBlocks(scope *Scope, t units.Instant, sign direction) (blocks []block) {
	for _, award := range f.Awards {
		if power := award.getHeldPower(sign); power > 0 && scope.includes(award.Region) &&
			award.Request.Start <= t && t < min(award.End.End, cmp.Or(award.Cancellation.End, Never)) {
			blocks = append(blocks, block{power, award.Duration})
		}
	}
	return blocks
}

// includeCurtailments extends target by the stated curtailments that concern scope around t. AwardOutcome judges them.
func (f *Fleet) includeCurtailments(scope *Scope, t units.Instant, target PowerRange) PowerRange {
	for _, award := range f.Awards {
		includeSteps := func(steps []Step) {
			present, _ := award.findStatedPower(steps, t)
			earlier, _ := award.findStatedPower(steps, t.Add(-f.ResponseTime))
			target = target.add(newPoint(0).include(-present).include(-earlier))
		}
		if scope.includes(award.Region) || f.findScope(award.Region).includes(scope.Region) {
			includeSteps(award.Curtailments)
		}
		if scope.includes(award.Region) && scope.Region != award.Region {
			includeSteps(award.OuterCurtailments)
		}
	}
	return target
}

func (f *Fleet) findScope(region string) *Scope {
	return f.Scopes[slices.IndexFunc(f.Scopes, func(scope *Scope) bool { return scope.Region == region })]
}

// AwardOutcome compares the true power of an award's scope with its target, less the stated curtailment.
type AwardOutcome struct {
	*CapacityAward
	// Held is the time that was judged.
	Held Interval
	// SignalWh and ErrorWh integrate magnitudes while a value is in force.
	// HiddenWh is the part of ErrorWh that the center could not see.
	SignalWh, ErrorWh, HiddenWh float64
	// A call may displace the award for a cause that only the center knows. ErrorWh may then be too high by up to
	// ErrorBelowWh, or too low by up to ErrorAboveWh.
	ErrorBelowWh, ErrorAboveWh float64
	// TimingWh bounds the part of ErrorWh that depends on the uncertain times of the target's steps.
	TimingWh float64
	// Mileage sums the magnitudes of the target's steps.
	Mileage units.Watts
	// Miss is the first time of over MaxOffTarget in which the scope was off its power, although the award had energy
	// left and no call had been requested. It may be zero.
	Miss Interval
	// EvidentLack is the longest time in which the center could see that the sites lacked the power.
	EvidentLack Interval
	// UnneededCurtailment is the longest time for which trades were curtailed beside enough power and energy, or by more
	// than their power.
	UnneededCurtailment time.Duration
	// IsAlone is false if another award applied at the same time. HasCall is true if a call ran beside a value.
	IsAlone, HasCall bool
}

// GetPrecision returns 1 less the mean absolute error over the mean absolute signal.
func (o *AwardOutcome) GetPrecision() float64 { return max(1-o.ErrorWh/max(o.SignalWh, 1), 0) }

// CheckDelivery returns an error unless the award was held against all lower claims, and only as far as it needed.
// hasDisruption is the result of Disruptions.Affects from its request to the end of its Miss.
func (o *AwardOutcome) CheckDelivery(hasDisruption, isNamedByAlarm bool) error {
	for _, value := range o.Values {
		if !value.IsRefused && !value.IsUnknown && (value.Power > o.Up || value.Power < -o.Down) {
			return fmt.Errorf("award %d holds %d W to %d W, and accepted %d W", o.ID, -o.Down, o.Up, value.Power)
		}
	}
	switch {
	case o.Miss != Interval{} && !hasDisruption:
		return fmt.Errorf("award %d missed its signal from %v for %v without a higher claim or a loss of sites",
			o.ID, time.Duration(o.Miss.Start), o.Miss.getDuration())
	case o.EvidentLack.getDuration() > maxAwardDelay && !isNamedByAlarm:
		return fmt.Errorf("no alarm named award %d, although it lacked power from %v for %v",
			o.ID, time.Duration(o.EvidentLack.Start), o.EvidentLack.getDuration())
	case o.UnneededCurtailment > maxAwardDelay:
		return fmt.Errorf(
			"award %d curtailed trades for %v beside enough power and energy, or beyond their power",
			o.ID,
			o.UnneededCurtailment,
		)
	}
	return nil
}

// MeasureAward returns the outcome of award within window. result is that of Evaluate.
func (f *Fleet) MeasureAward(result *Result, award *CapacityAward, window Interval) AwardOutcome {
	scope, held := f.findScope(award.Region), award.getHeldTime()
	held = Interval{max(held.Start, window.Start), min(held.End, window.End, f.End)}
	outcome := AwardOutcome{CapacityAward: award, Held: held}
	firstCallAt := Never
	for _, claim := range f.claims {
		if claim.Kind == Call {
			firstCallAt = min(firstCallAt, claim.Request.Start)
		}
	}
	outcome.IsAlone = !slices.ContainsFunc(f.Awards, func(other *CapacityAward) bool {
		return other != award && other.getHeldTime().getOverlap(held) > 0
	})
	var movedWh float64
	var previousTarget units.Watts
	missedSince, lackingSince, mayMiss := held.Start, held.Start, false
	for t := held.Start; t < held.End; {
		curtailed, until := award.getCurtailedPower(t)
		target, signal := scope.FindTarget(t), scope.getAwardValue(award, t)
		value := signal.getHull().Low
		change := (target.Power - curtailed - previousTarget).Abs()
		outcome.Mileage, previousTarget = outcome.Mileage+change, target.Power-curtailed
		if change != 0 {
			outcome.TimingWh += float64(change) * f.boundStepTimeError(t).Hours()
		}
		tolerance := max(
			scope.getTolerance(target.Power),
			units.Watts(awardTolerance*float64(max(award.Up, award.Down))),
		)
		step := Interval{t, min(held.End, until, scope.findNextChange(t), t.Add(limitsInterval))}
		due := f.computeAwardDuePower(scope, t, curtailed)
		outer, _ := award.findStatedPower(award.OuterCurtailments, t)
		uncarried := target.addition.clamp(outer)
		due = PowerRange{min(due.Low-min(uncarried, 0), due.High), max(due.High-max(uncarried, 0), due.Low)}
		s := findSpan(result.scopeSpans[scope.index], t)
		holdsDemandLimits := s != nil && s.isOff && signal.mayBeIdle &&
			f.holdsDemandLimits(scope, s, due, f.computeLimits(scope, t, f.findTargetAge(scope, t, t)))
		for part, power := range scope.IteratePower(step) {
			if !signal.mayBeIdle {
				sample := awardError{due: due, power: power, value: value, tolerance: tolerance, curtailed: curtailed}
				errorWh := f.addAwardError(&outcome, scope, part, sample)
				if s != nil && !s.isEvident() {
					outcome.HiddenWh += errorWh
				}
			}
			if due.getDistance(power) <= tolerance || holdsDemandLimits {
				missedSince, lackingSince = part.End, part.End
			}
		}
		if s == nil || !s.isEvident() || f.LacksQuorum(t) ||
			!s.isInfeasible && !slices.Contains([]Reason{SiteFloor, Commitment, HigherClaim}, s.excuse) {
			lackingSince = step.End
		}
		hours := step.getDuration().Hours()
		outcome.SignalWh, movedWh = outcome.SignalWh+float64(value.Abs())*hours, movedWh+float64(value)*hours
		heldWh := float64(award.getHeldPower(direction(cmp.Compare(movedWh, 0)))) * award.Duration.Hours()
		mayMiss = mayMiss || step.End > firstCallAt || math.Abs(movedWh) > SellableFraction*heldWh
		isFirstMiss := outcome.Miss.Start == 0 || outcome.Miss.Start == missedSince
		if !mayMiss && isFirstMiss && step.End.Sub(missedSince) > MaxOffTarget {
			outcome.Miss = Interval{missedSince, step.End}
		}
		if t = step.End; t.Sub(lackingSince) > outcome.EvidentLack.getDuration() {
			outcome.EvidentLack = Interval{lackingSince, t}
		}
	}
	outcome.UnneededCurtailment = f.measureUnneededCurtailment(scope, award, held)
	return outcome
}

// computeAwardDuePower returns the powers that are right for scope at t, beside a stated curtailment. A region that cannot
// reach its target carries none of the award, unless the curtailment already includes what it lacks.
func (f *Fleet) computeAwardDuePower(scope *Scope, t units.Instant, curtailed units.Watts) PowerRange {
	target := scope.FindTarget(t)
	due := f.computeDuePower(scope, target, t, false).cover(f.computeDuePower(scope, target, t, true))
	if due = due.cover(target.getRange()); due != target.getRange() {
		possible := target.getRange()
		for _, region := range scope.listActiveInner(t) {
			lacking := f.computeUnreachablePower(region, t)
			lacking -= units.LimitAmount(-curtailed, lacking)
			possible = possible.add(newPoint(lacking).include(-region.FindTarget(t).Power))
			if len(region.children) > 0 { // Its groups may lack power in either direction.
				possible = possible.cover(due)
			}
		}
		due = possible.clampRange(due)
	}
	return due.add(newPoint(-curtailed))
}

// computeUnreachablePower returns the error of region at t that its batteries cannot avoid. An opposite claim around it
// may cancel sold power, which the region then need not reach.
func (f *Fleet) computeUnreachablePower(region *Scope, t units.Instant) units.Watts {
	target, sums := region.FindTarget(t), f.getRequested(t).sumByKind(region)
	lacking := units.LimitAmount(f.ComputeFeasiblePower(region, t, target.Power)-target.Power, -target.Power)
	return lacking - target.addition.clamp(-sums[Sale].add(sums[Award]).clamp(-lacking))
}

// getAwardValue returns the signal of award at t.
func (s *Scope) getAwardValue(award *CapacityAward, t units.Instant) demand {
	for _, source := range s.sources {
		if first := source.claims[0]; first.Kind == Award && first.ID == award.getSignalID() {
			return source.getRequested(t)
		}
	}
	return idle
}

func (f *Fleet) measureUnneededCurtailment(scope *Scope, award *CapacityAward, held Interval) (longest time.Duration) {
	neededAt, outerNeededAt := held.Start, held.Start
	for t := held.Start; t < held.End; t = t.Add(time.Second) {
		power, _ := award.getCurtailedPower(t)
		isNeededBy := func(other *CapacityAward) bool {
			own := f.findScope(other.Region)
			return (own.includes(scope.Region) || scope.includes(own.Region)) &&
				f.needsCurtailment(own, t, power)
		}
		if power == 0 || f.fitsLowerTrades(scope, t, power) && slices.ContainsFunc(f.Awards, isNeededBy) {
			neededAt = t
		}
		outerPower, _ := award.findStatedPower(award.OuterCurtailments, t)
		if outerPower == 0 || slices.ContainsFunc(scope.ancestors, func(outer *Scope) bool {
			return f.needsOuterCurtailment(outer, t, outerPower)
		}) {
			outerNeededAt = t
		}
		longest = max(longest, t.Sub(neededAt), t.Sub(outerNeededAt))
	}
	return longest
}

// needsOuterCurtailment reports whether the trades of outer ask for all of a curtailed power at t, and its sites lack the
// power or energy for those and the awards inside it together. Under an order, the sites of those awards carry nothing.
func (f *Fleet) needsOuterCurtailment(outer *Scope, t units.Instant, curtailed units.Watts) bool {
	sign := direction(cmp.Compare(curtailed, 0))
	getReach := func(scope *Scope) units.Watts {
		reach := f.computeLimits(scope, t, f.findTargetAge(scope, t, t)).correctable
		return max(units.Watts(sign)*reach.Low, units.Watts(sign)*reach.High)
	}
	needed, hasOrder := units.Watts(sign)*outer.FindTarget(t).Power, f.getRequested(t).hasOrder(outer)
	for _, award := range f.Awards {
		if !outer.includes(award.Region) || award.getHeldTime().getOverlap(Interval{t, t + 1}) <= 0 {
			continue
		}
		own := f.findScope(award.Region)
		value := units.Watts(sign) * own.getAwardValue(award, t).getHull().Low
		if needed += award.getHeldPower(sign) - value; hasOrder {
			needed += award.getHeldPower(
				-sign,
			) + value + max(
				getReach(own)-units.Watts(sign)*own.FindTarget(t).Power,
				0,
			)
		}
	}
	return f.fitsLowerTrades(outer, t, curtailed) &&
		(float64(needed) > SellableFraction*float64(getReach(outer)) || f.LacksQuorum(t) ||
			f.findTightestBalance(outer, t, sign, Sale).isClaimed)
}

// fitsLowerTrades reports whether the orders, signals and sales in scope ask for all of a curtailed power at t.
// Any more would come out of the awards' own signals.
func (f *Fleet) fitsLowerTrades(scope *Scope, t units.Instant, curtailed units.Watts) bool {
	return f.getRequested(t).boundCurtailment(scope, t).getDistance(curtailed) <= scope.getTolerance(curtailed)
}

// boundCurtailment returns the range by which the target of scope can change if its orders, signals and sales yield. An
// order replaces the sales and includes the inner targets (D4). It yields down to zero, or until it leaves its own sites
// at rest.
func (p position) boundCurtailment(scope *Scope, t units.Instant) PowerRange {
	own := &p[scope.index]
	var inner, bound PowerRange
	var sums [Call + 1]PowerRange // A sale yields by itself, whatever the others ask for.
	for _, source := range scope.sources {
		kind := source.claims[0].Kind
		sums[kind] = sums[kind].add(source.getRequested(t).getHull().include(0))
	}
	for _, child := range scope.children {
		inner = inner.add(p.boundCurtailment(child, t))
	}
	if !p.hasOrder(scope) {
		bound = sums[Sale].add(inner)
	}
	if len(own[Order].powers) > 0 {
		targets, _ := p.sumInner(scope)
		order, served := own[Order].getHull(), targets.getHull()
		bound = bound.cover(order).cover(order.add(PowerRange{-served.High, -served.Low}).add(inner))
	}
	return bound.add(sums[Signal])
}

// needsCurtailment reports whether scope lacks power or energy in the direction of curtailed for its trades and its
// awards together. A lack of power must be as large as curtailed, unless another award shares sites with scope.
func (f *Fleet) needsCurtailment(scope *Scope, t units.Instant, curtailed units.Watts) bool {
	sign := direction(cmp.Compare(curtailed, 0))
	needed, awardCount := units.Watts(sign)*scope.FindTarget(t).Power, 0
	for _, award := range f.Awards {
		if award.Region == scope.Region && award.getHeldTime().getOverlap(Interval{t, t + 1}) > 0 {
			needed += award.getHeldPower(sign) - units.Watts(sign)*scope.getAwardValue(award, t).getHull().Low
		}
		if scope.overlaps(award.Region) && award.Request.Start <= t && t < award.getHeldTime().End {
			awardCount++
		}
	}
	if awardCount == 1 {
		needed -= curtailed.Abs() - scope.getTolerance(curtailed)
	}
	reach := f.computeLimits(scope, t, f.findTargetAge(scope, t, t)).correctable
	available := max(units.Watts(sign)*reach.Low, units.Watts(sign)*reach.High)
	return float64(needed) > SellableFraction*float64(available) || f.LacksQuorum(t) || f.GetSpareEnergy(t) < 0 ||
		f.findTightestBalance(scope, t, 1, Sale).isClaimed || f.findTightestBalance(scope, t, -1, Sale).isClaimed
}
