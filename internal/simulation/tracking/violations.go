package tracking

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Reason says why time off target is no violation.
type Reason string

// Values of Reason.
const (
	// SiteFloor: sites recharge to their own floors, which outrank an order, and the others cannot make up for it.
	SiteFloor Reason = "site_floor"
	// Commitment: free charge cannot restore the commitment, which outranks an order.
	Commitment Reason = "commitment"
	// HigherClaim: sales or calls need all the energy that is left, and outrank the missing power.
	HigherClaim Reason = "higher_claim"
	// CallBehind: a standby call has had less than its energy, and makes up for that.
	CallBehind Reason = "call_behind"
	// UnknownOutcome: the sender cannot know whether a request is in effect, and power is right for the other case.
	UnknownOutcome Reason = "unknown_outcome"
	// NoQuorum and NoContact: the target needs a new setpoint at sites that cannot receive one.
	NoQuorum  Reason = "no_quorum"
	NoContact Reason = "no_contact"
	// LapsedLease: leases ended, and the sites that could replace their power cannot receive a setpoint.
	LapsedLease Reason = "lapsed_lease"
	// HiddenStop: the error is at most the power of controllers that stopped without evidence, within their leases
	// or offline timetables.
	HiddenStop Reason = "stop_without_evidence"
	// ReceiptInTransit: the error is at most the steps of the last round trip before contact ended.
	ReceiptInTransit Reason = "receipt_in_transit"
	// Replaced: the target was replaced within Fleet.ResponseTime.
	Replaced Reason = "replaced"
)

// Excuse is a time that would count toward a violation but for Reason.
type Excuse struct {
	Interval
	Region string
	Reason Reason
}

// Violation is a time off a feasible target, or of import against a discharge target, without an excuse.
type Violation struct {
	Interval
	Detail string
}

// classifySpan decides whether the target of s, which is off target, is feasible, and finds its excuses.
func (f *Fleet) classifySpan(scope *Scope, s *span) {
	t, target := s.Start, f.computeDuePower(scope, s.period.target, s.Start, true)
	tolerance := scope.getTolerance(s.period.target.Power)
	l := f.computeLimits(scope, t, f.findTargetAge(scope, t, t))
	s.hasHiddenStop = l.stopError != PowerRange{}
	s.isInfeasible = l.feasible.getDistance(target.clamp(l.feasible.Low)) > tolerance ||
		target.getDistance(s.power) <= tolerance
	if s.skipsExcuses || s.isInfeasible && !s.isImporting {
		return
	}
	s.excuse = f.explainPower(scope, s, f.restoreSilentShortfalls(scope, s.period.target.getRange(), target, t), l)
	if s.excuse == "" && f.isExplainedByOtherOutcome(scope, s, l) {
		s.excuse = UnknownOutcome
	}
	if s.excuse == "" && s.period.target.Kind == Active && s.period.getDuration() < f.ResponseTime {
		s.excuse = Replaced
	}
	s.importExcuse = s.excuse
	// If no setpoints can end an import, only its size can be wrong, and that has MaxOffTarget like any other error.
	isUnavoidable := l.correctable.High < -scope.getTolerance(0)
	if s.excuse == "" && s.isImporting && (isUnavoidable || s.power+l.uncontrolledFall >= -scope.getTolerance(0)) {
		s.importExcuse = f.getSilenceReason(l, s.Start)
	}
}

// isExplainedByOtherOutcome reports whether s would be no violation if a request had the other of two possible effects.
func (f *Fleet) isExplainedByOtherOutcome(scope *Scope, s *span, l limits) bool {
	possible := f.listPossibleTargets(scope, s.Start, s.Start)
	if possible.mayBeIdle && s.period.target.Kind == Active {
		return true
	}
	// The regions' errors apply unless every outcome has a fleet order. A call that may be active counts as active.
	p := f.collectDemands(func(source *source) demand { return source.getPossible(s.Start, s.Start) })
	p[fleetIndex][Call].mayBeIdle = len(p[fleetIndex][Call].powers) == 0
	var errorBound PowerRange
	if !p.hasOrder(scope) {
		errorBound = f.boundRegionalErrors(scope, s.Start, true).include(0)
	}
	return slices.ContainsFunc(possible.powers, func(other PowerRange) bool {
		return other != s.period.target.getRange() &&
			f.explainPower(scope, s, f.restoreSilentShortfalls(scope, other, other.add(errorBound), s.Start), l) != ""
	})
}

// isBetween reports whether the power of s is between target and the best that is possible, with errorBound.
// A restriction explains no other power.
func (s *span) isBetween(scope *Scope, target, possible, errorBound PowerRange) bool {
	explained := possible.clampRange(target).cover(target).add(errorBound)
	return explained.getDistance(s.power) <= scope.getTolerance(target.clamp(s.power))
}

func (f *Fleet) explainPower(scope *Scope, s *span, target PowerRange, l limits) Reason {
	t := s.Start
	var regionalError PowerRange
	if l.permitted.getDistance(target.clamp(l.permitted.Low)) > 0 { // No site can then make up for a region.
		regionalError = f.sumToleratedRegionalErrors(scope, t)
	}
	unavoidable := l.permitted
	if l.recharge < 0 {
		unavoidable.High += f.sumAvoidableRecharge(scope, t)
	}
	if s.isBetween(scope, target, unavoidable, regionalError) {
		return SiteFloor
	}
	if reason := f.explainBySilence(scope, s, target, l); reason != "" {
		return reason
	}
	// A shortage that has ended explains only the charging that it started, and no missing discharge.
	if s.power < target.Low && (f.GetSpareEnergy(t) < 0 || s.power < 0 && f.GetSpareEnergy(t.Add(-MaxOffTarget)) < 0) {
		return Commitment
	}
	if reduced := f.includeCurtailments(scope, t, f.boundFirmPower(scope, t, target, l.recharge)); reduced != target {
		if s.isBetween(scope, reduced, l.permitted, PowerRange{}) || f.explainBySilence(scope, s, reduced, l) != "" {
			return HigherClaim
		}
	}
	if f.isNeededByFleet(scope, s) || f.carriesOuterSale(scope, s, l) || f.lacksTradablePower(scope, s, target, l) ||
		f.holdsDemandLimits(scope, s, target, l) {
		return HigherClaim
	}
	// A call that runs on also goes on suspending a region's charging. That region then has no target: it does not offset
	// its recharges, and it may charge as far as the fleet still exceeds the trades that discharge.
	isSuspended := scope.index != fleetIndex && target.High < 0 &&
		(s.power >= l.recharge-scope.getTolerance(0) || f.exceedsTradesBesideCall(t))
	if (s.power > target.High || isSuspended) && f.isCallCatchingUp(t) {
		return CallBehind
	}
	return ""
}

// carriesOuterSale reports whether scope cannot reach the power of its orders and signals, and s is what it can reach
// plus a part of what the other sites lack of the opposite sales and signals around it. The unreachable rest cancels
// none of those (D4).
func (f *Fleet) carriesOuterSale(scope *Scope, s *span, l limits) bool {
	own, p := s.period.target.Power, f.getRequested(s.Start)
	if !p[scope.index][Sale].mayBeIdle && p[scope.index][Order].mayBeIdle {
		return false
	}
	var lacking units.Watts
	for _, outer := range scope.ancestors {
		lacking += f.computeLackingOnTop(outer, s.Start)
	}
	best, tolerance := l.permitted.clamp(own), scope.getTolerance(own)
	if units.LimitAmount(-lacking, own) == 0 || units.LimitAmount(own-best, own).Abs() <= tolerance {
		return false
	}
	return newPoint(best).add(newPoint(lacking).include(0)).getDistance(s.power) <= scope.getTolerance(s.power)
}

// computeLackingOnTop returns the part of the sales and the signal of scope that its sites under no inner target cannot
// deliver at t. Those sites also deliver its order, less what the inner targets can reach.
func (f *Fleet) computeLackingOnTop(scope *Scope, t units.Instant) units.Watts {
	claims := &f.getRequested(t)[scope.index]
	var onTop units.Watts
	if !claims[Signal].mayBeIdle {
		onTop = claims[Signal].getHull().clamp(0)
	}
	if !claims[Sale].mayBeIdle && claims[Order].mayBeIdle {
		onTop += claims[Sale].getHull().clamp(0)
	}
	due := onTop
	if onTop != 0 && !claims[Order].mayBeIdle {
		due += claims[Order].getHull().clamp(0)
		for _, inner := range scope.listActiveInner(t) {
			due -= f.computeLimits(inner, t, f.findTargetAge(inner, t, t)).permitted.clamp(inner.FindTarget(t).Power)
		}
	}
	reach := f.sumUntargetedReach(scope, t)
	if !claims[Signal].mayBeIdle {
		reach = reach.clampRange(f.sumUntargetedSustainedPower(scope, t))
	}
	return units.LimitAmount(due-reach.clamp(due), onTop)
}

// signalHorizon is the time for which the center expects a signal, and an order without a duration, to go on.
const signalHorizon = time.Hour

// sumUntargetedSustainedPower returns the power that the sites of scope under no inner target can hold for signalHorizon.
func (f *Fleet) sumUntargetedSustainedPower(scope *Scope, t units.Instant) (sum PowerRange) {
	inners := scope.listActiveInner(t)
	for index := range f.Sites {
		site := &f.Sites[index]
		isTargeted := slices.ContainsFunc(inners, func(inner *Scope) bool { return inner.includes(site.Region) })
		if scope.includes(site.Region) && !isTargeted {
			state := site.GetState(t)
			sum = sum.add(state.Range.clampRange(PowerRange{
				-units.Watts(state.FreeCapacityWh / signalHorizon.Hours()),
				units.Watts(state.DeliverableWh / signalHorizon.Hours()),
			}))
		}
	}
	return sum
}

// sumUntargetedReach returns the reachable power at t of the sites of scope that are under no target inside it.
func (f *Fleet) sumUntargetedReach(scope *Scope, t units.Instant) PowerRange {
	targeted := map[string]bool{}
	for _, inner := range scope.listActiveInner(t) {
		targeted[inner.Region] = true
	}
	return f.sumSiteLimits(scope, limitsQuery{t, f.findTargetAge(scope, t, t)}, targeted).active.reachable
}

// lacksTradablePower reports whether the trades beside a call lack only power that no trade may use (D1).
func (f *Fleet) lacksTradablePower(scope *Scope, s *span, target PowerRange, l limits) bool {
	if l.tradable == l.reachable {
		return false
	}
	if scope.index == fleetIndex {
		l.tradable = l.tradable.include(l.reachable.clamp(f.getRequested(s.Start)[fleetIndex][Call].getHull().High))
	}
	return s.isBetween(scope, target, l.tradable, l.sumErrors())
}

// exceedsTradesBesideCall reports whether the fleet's power at t is above the trades that a call leaves in effect.
func (f *Fleet) exceedsTradesBesideCall(t units.Instant) bool {
	fleet, traded := f.Scopes[fleetIndex], f.getDischargeBesideCall(t)
	return fleet.getPower(t) > traded+fleet.getTolerance(traded)
}

func (l *limits) sumErrors() PowerRange { return l.silentError.add(l.stopError).add(l.doubt) }

// explainBySilence returns the reason if the sites that the center cannot reach explain the power of s. If it can reach
// none, they must still follow every change that was known before the silence (D2).
func (f *Fleet) explainBySilence(scope *Scope, s *span, target PowerRange, l limits) Reason {
	if l.silentSince == 0 {
		return ""
	}
	reason := f.getSilenceReason(l, s.Start)
	knownUntil := l.silentSince.Add(-f.ResponseTime)
	query := limitsQuery{s.Start, f.findTargetAge(scope, s.Start, s.Start)}
	// Sites that may know of no target are free to follow a plan, or to charge for a share. After the end of a region's
	// target they must stop, unless they may know of one of a scope around it.
	mustStop := s.period.target.Kind == Ending && !slices.ContainsFunc(scope.ancestors, func(outer *Scope) bool {
		return len(f.listPossibleTargets(outer, s.Start, knownUntil).powers) > 0
	})
	if known := f.listPossibleTargets(scope, s.Start, knownUntil); !l.hasContact && (!known.mayBeIdle || mustStop) {
		target = target.cover(known.getHull())
		// An error that the center had yet to correct lasts through the silence.
		lastTarget, lastPower := scope.FindTarget(l.silentSince-1).getRange(), scope.getPower(l.silentSince-1)
		target = target.add(newPoint(lastPower - lastTarget.clamp(lastPower)).include(0))
		query.age = f.findTargetAge(scope, s.Start, knownUntil)
		l = f.computeLimits(scope, s.Start, query.age)
	}
	switch {
	case s.isBetween(scope, target, l.reachable, l.silentError):
		return reason
	case s.isBetween(scope, target, l.reachable, l.silentError.add(l.stopError)):
		return HiddenStop
	case s.isBetween(scope, target, l.reachable, l.sumErrors()):
		return ReceiptInTransit
	case s.isBetween(scope, target, l.correctable, l.sumErrors()):
		changes := f.boundLaterChanges(scope, l.silentSince, query)
		if s.isBetween(scope, target, target, l.sumErrors().add(changes)) {
			return reason
		}
	}
	return ""
}

func (f *Fleet) getSilenceReason(l limits, t units.Instant) Reason {
	switch {
	case l.hasLapsedLease:
		return LapsedLease
	case f.LacksQuorum(t):
		return NoQuorum
	case l.silentSince == 0:
		return SiteFloor
	}
	return NoContact
}

// minDwellTime is the least time on target that ends an excursion, unless the target changes first.
const minDwellTime = 100 * time.Millisecond

// listExcursions returns the times off target. Power that only passes through the tolerance does not end one.
func listExcursions(spans []span) []spanGroup {
	isPassing := map[*span]bool{}
	for _, visit := range groupSpans(spans, func(s *span) bool { return !s.isOff }) {
		isPassing[&visit[0]] = visit.getInterval().getDuration() < minDwellTime && visit[0].End < visit[0].period.End
	}
	return groupSpans(spans, func(s *span) bool { return s.isOff || isPassing[s] })
}

// checkExcursion adds the violations and the excuses of one excursion to result.
func (f *Fleet) checkExcursion(scope *Scope, excursion spanGroup, result *Result) {
	if excursion.getInterval().getDuration() > MaxOffTarget {
		for _, s := range excursion {
			result.addExcuse(Excuse{s.Interval, scope.Region, s.excuse})
		}
	}
	isCounted := func(s *span) bool {
		return s.excuse == Replaced || s.excuse == "" && (s.isImporting || !s.isInfeasible)
	}
	for _, group := range groupSpans(excursion, isCounted) {
		var duration time.Duration
		for _, s := range group {
			if s.excuse == "" {
				duration += s.getDuration()
			}
		}
		if duration > MaxOffTarget {
			result.addViolation(scope, group, "was off a feasible target")
		}
	}
	for _, episode := range groupSpans(excursion, func(s *span) bool { return s.isImporting }) {
		if !scope.isImportInherited(f.findDelayStart(excursion, episode[0].Start), episode[0].Start) {
			f.checkImport(scope, episode, result)
		}
	}
}

// findDelayStart returns the earliest time at which a target can have applied that takes effect only at t: MaxOffTarget
// before it, or the start of the excursion if new setpoints could not be sent in that time.
func (f *Fleet) findDelayStart(excursion spanGroup, t units.Instant) units.Instant {
	recent := Interval{t.Add(-MaxOffTarget), t}
	isDelayed := func(s span) bool {
		return s.getOverlap(recent) > 0 && (s.excuse == NoContact || f.LacksQuorum(s.Start))
	}
	if slices.ContainsFunc(excursion, isDelayed) {
		return min(excursion[0].Start, recent.Start)
	}
	return recent.Start
}

// isImportInherited reports whether an import that begins at t can stem from a charge target or a plan that applied
// since delayStart. Such an import has MaxOffTarget to end.
func (s *Scope) isImportInherited(delayStart, t units.Instant) bool {
	target := s.FindTarget(t)
	for target.Kind == Active && target.getRange().Low >= 0 {
		if target.Start < delayStart {
			return false
		}
		target = s.FindTarget(target.Start - 1)
	}
	return true
}

// checkImport permits an import for ResponseTime, because sites do not apply the setpoints of one round at one instant.
func (f *Fleet) checkImport(scope *Scope, episode spanGroup, result *Result) {
	if episode.getInterval().getDuration() <= f.ResponseTime {
		return
	}
	for _, s := range episode {
		result.addExcuse(Excuse{s.Interval, scope.Region, s.importExcuse})
	}
	for _, group := range groupSpans(episode, func(s *span) bool { return s.importExcuse == "" }) {
		if group.getInterval().getDuration() > f.ResponseTime {
			result.addViolation(scope, group, "imported against a discharge target")
		}
	}
}

func (r *Result) addExcuse(excuse Excuse) {
	if excuse.Reason != "" {
		r.Excuses = append(r.Excuses, excuse)
	}
}

// mergeExcuses joins the adjacent excuses of one scope and reason. It overwrites excuses.
func mergeExcuses(excuses []Excuse) []Excuse {
	slices.SortStableFunc(excuses, func(x, y Excuse) int {
		return cmp.Or(cmp.Compare(x.Region, y.Region), cmp.Compare(x.Start, y.Start))
	})
	merged := excuses[:0]
	for _, next := range excuses {
		last := len(merged) - 1
		if last >= 0 && merged[last].Region == next.Region && merged[last].Reason == next.Reason &&
			next.Start <= merged[last].End {
			merged[last].End = next.End
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (s *Scope) formatName() string {
	switch {
	case s.Region == "":
		return "the fleet"
	case strings.Contains(s.Region, "/"):
		return "group " + s.Region
	}
	return "region " + s.Region
}

func (r *Result) addViolation(scope *Scope, group spanGroup, description string) {
	getError := func(s span) units.Watts { return s.period.target.getRange().getDistance(s.power) }
	byError := slices.Clone(group)
	slices.SortFunc(byError, func(x, y span) int { return cmp.Compare(getError(x), getError(y)) })
	median, interval := byError[len(group)/2], group.getInterval()
	detail := fmt.Sprintf("%s %s for %v: after %v, expected %.3f MW, actual %.3f MW", scope.formatName(), description,
		interval.getDuration().Round(time.Millisecond), median.Start.Sub(interval.Start).Round(time.Millisecond),
		median.period.target.Power.MW(), median.power.MW())
	r.Violations = append(r.Violations, Violation{interval, detail})
}
