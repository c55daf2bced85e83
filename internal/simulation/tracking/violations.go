package tracking

import (
	"cmp"
	"fmt"
	"slices"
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
	// NoQuorum and NoContact: the target needs a new setpoint at sites that cannot receive one.
	NoQuorum  Reason = "no_quorum"
	NoContact Reason = "no_contact"
	// LapsedLease: leases ended, and the sites that could replace their power cannot receive a setpoint.
	LapsedLease Reason = "lapsed_lease"
	// HiddenStop: the error is at most the power of controllers that stopped without evidence, within their leases.
	HiddenStop Reason = "stop_without_evidence"
	// ReceiptInTransit: the error is at most the steps that were being confirmed when contact ended.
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

// classifySpan decides whether the target of s, which is off target, is feasible, and finds its excuses. Of several
// possible targets, it takes the first that explains the power.
func (f *Fleet) classifySpan(scope *Scope, s *span) {
	l := f.computeLimits(scope, s.Start)
	candidates := scope.findCandidates(s.Start)
	if slices.ContainsFunc(candidates, func(c candidate) bool { return c.isActive && c.power < 0 }) {
		s.isImporting = false
	}
	f.explainPower(scope, s, s.period.target.Power, l)
	for _, c := range candidates {
		if c.isActive && s.excuse == "" && !s.isInfeasible {
			f.explainPower(scope, s, c.power, l)
		}
	}
}

func (f *Fleet) explainPower(scope *Scope, s *span, target units.Watts, l limits) {
	tolerance := scope.getTolerance(target)
	// A restriction explains only power between the target and the best that is possible under it.
	isExplained := func(possible, errorBound PowerRange) bool {
		return newPoint(possible.clamp(target)).add(errorBound).include(target).getDistance(s.power) <= tolerance
	}
	s.isInfeasible = l.feasible.getDistance(target) > tolerance
	switch {
	case s.isInfeasible && !s.isImporting:
	case isExplained(l.permitted, PowerRange{}):
		s.excuse = SiteFloor
	case isExplained(l.reachable, l.silentError):
		s.excuse = f.getSilenceReason(l, s.Start)
	case isExplained(l.reachable, l.silentError.add(l.stopError)):
		s.excuse = HiddenStop
	case isExplained(l.reachable, l.silentError.add(l.stopError).add(l.doubt)):
		s.excuse = ReceiptInTransit
	case s.power < target && (f.LacksReserve(s.Start) || f.LacksReserve(s.Start.Add(-MaxOffTarget))):
		s.excuse = Commitment
	case s.period.target.Kind == Active && s.period.getDuration() < f.ResponseTime:
		s.excuse = Replaced
	}
	s.importExcuse = s.excuse
	if s.excuse == "" && s.isImporting && s.power+l.uncontrolledFall >= -scope.getTolerance(0) {
		s.importExcuse = f.getSilenceReason(l, s.Start)
	}
}

func (f *Fleet) getSilenceReason(l limits, t units.Instant) Reason {
	switch {
	case l.hasLapsedLease:
		return LapsedLease
	case f.LacksQuorum(t):
		return NoQuorum
	case l.reachable == l.permitted && l.silentError == PowerRange{}:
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

// judgeExcursion adds the violations and the excuses of one excursion to result.
func (f *Fleet) judgeExcursion(scope *Scope, excursion spanGroup, result *Result) {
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
			f.judgeImport(scope, episode, result)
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
	for target := s.findTarget(t); target.Kind == Active && target.Power >= 0; target = s.findTarget(target.Start - 1) {
		if target.Start < delayStart {
			return false
		}
	}
	return true
}

// judgeImport permits an import for ResponseTime, because sites do not apply the setpoints of one round at one instant.
func (f *Fleet) judgeImport(scope *Scope, episode spanGroup, result *Result) {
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

func (r *Result) addViolation(scope *Scope, group spanGroup, description string) {
	name := "the fleet"
	if scope.Region != "" {
		name = "region " + scope.Region
	}
	getError := func(s span) units.Watts { return (s.power - s.period.target.Power).Abs() }
	byError := slices.Clone(group)
	slices.SortFunc(byError, func(x, y span) int { return cmp.Compare(getError(x), getError(y)) })
	median, interval := byError[len(group)/2], group.getInterval()
	detail := fmt.Sprintf("%s %s for %v: after %v, expected %.3f MW, actual %.3f MW", name, description,
		interval.getDuration().Round(time.Millisecond), median.Start.Sub(interval.Start).Round(time.Millisecond),
		median.period.target.Power.MW(), median.power.MW())
	r.Violations = append(r.Violations, Violation{interval, detail})
}
