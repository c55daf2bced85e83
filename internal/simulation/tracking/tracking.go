// Package tracking compares the batteries' true power with the targets of a fleet and of its regions. It performs no
// I/O and imports no dispatch logic. The history checker and the deterministic simulation both use it.
// docs/history.md defines its figures, violations and excuses.
package tracking

import (
	"iter"
	"math"
	"sort"
	"sync"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/parallel"
)

const (
	// MaxOffTarget is the longest time for which power may be off a feasible target without an excuse.
	MaxOffTarget = 3 * time.Second
	// Never is later than every time of a run, and leaves room to add a duration.
	Never = units.Instant(math.MaxInt64 / 2)

	// The tolerance is targetTolerance of the target, and at least ratedTolerance of the scope's rated power.
	targetTolerance = 0.01
	ratedTolerance  = 0.0005

	fleetIndex = 0
)

// Fleet is the record of one run. Its functions, and those of its sites, are called concurrently.
type Fleet struct {
	// End is the end of the evaluated time.
	End units.Instant
	// Scopes has the fleet at fleetIndex, and then each region and group that ever has a target.
	Scopes []*Scope
	Sites  []Site
	// Awards holds the capacity awards. SetClaims must get their claims too.
	Awards []*CapacityAward
	// Limits is needed only for CheckRanks and CheckCredits.
	Limits []PowerLimit
	// Events are the times at which the run applied or undid an action that is no claim. Settling is judged up to the
	// next one.
	Events []units.Instant
	// ResponseTime is the time that the run's network needs to carry a new target to the batteries.
	ResponseTime time.Duration
	// RoundTrip bounds the time from a site's step until the answer to its acknowledgement. OnsetError bounds the time
	// from SiteState.SilentSince until the last message has arrived.
	RoundTrip, OnsetError time.Duration
	// HasPlans is true if sites may have a power of their own while no target applies to them.
	HasPlans bool
	// NeedsCharge, if not nil, reports whether the reserve is short of its settings at a time, so that sites without a
	// target may charge for it.
	NeedsCharge func(units.Instant) bool
	// LacksQuorum reports whether the run's faults prevent a quorum at a time.
	LacksQuorum func(units.Instant) bool
	// GetSpareEnergy returns the Wh that the sites in reach could deliver at a time beyond the commitment, as lowered
	// by running calls. It is negative if only charging can restore the commitment.
	GetSpareEnergy func(units.Instant) float64
	// GetCommitment, if not nil, returns the commitment at a time, without any lowering by calls.
	GetCommitment func(units.Instant) units.WattHours
	// PrepareSpareEnergy, if not nil, is told the times at which GetSpareEnergy will probably be called.
	PrepareSpareEnergy func([]units.Instant)

	claims []Claim
	// firmClaims holds those of the kind Sale and above, in the same order.
	firmClaims   []*Claim
	scopesByPath map[string]*Scope
	*fleetCaches
}

// fleetCaches is created by SetClaims, and shared by the copies of a Fleet.
type fleetCaches struct {
	siteLimits     []siteLimits
	groupSitesOnce sync.Once
	// shareMoves maps a time to a function that computes its *shareMoves once.
	shareMoves sync.Map
	// callEnergies caches the energy of each call at every callCheckpointInterval from its start.
	callEnergies      map[*Claim][]float64
	callEnergiesMutex sync.Mutex
}

// Scope is the fleet, a region or a group.
type Scope struct {
	// Region is the path, which is empty for the fleet.
	Region     string
	RatedPower units.Watts
	// Power is the summed true power of the scope's batteries, by time. It is zero before the first step.
	Power []Step
	// Targets is the timeline of targets, by Start. Each lasts until the next. See Fleet.SetClaims.
	Targets []Target

	index   int
	sources []*source
	// ancestors has the innermost first.
	ancestors, children []*Scope
}

// Step is the power from Time until the next step.
type Step struct {
	Time  units.Instant
	Power units.Watts
}

// TargetKind says what a Target requires.
type TargetKind uint8

// Values of TargetKind.
const (
	// NoTarget requires nothing.
	NoTarget TargetKind = iota
	// Active requires Target.Power.
	Active
	// Ending follows an Active target, and requires only that its power stops.
	Ending
)

// Target is one element of a scope's timeline.
type Target struct {
	Kind  TargetKind
	Power units.Watts
	Start units.Instant

	// addition bounds the part of the fleet's own claims that a region may carry on top of Power.
	addition         PowerRange
	isKnownInAdvance bool
	// isContinuation is true if only addition differs from the previous target. That is no change of target.
	isContinuation bool
}

// getRange returns the powers that meet the target exactly.
func (t Target) getRange() PowerRange { return newPoint(t.Power).add(t.addition) }

// Interval is the time from Start to End.
type Interval struct{ Start, End units.Instant }

func (i Interval) getDuration() time.Duration { return i.End.Sub(i.Start) }

func (i Interval) getOverlap(other Interval) time.Duration {
	return max(0, min(i.End, other.End).Sub(max(i.Start, other.Start)))
}

// PowerRange is a closed interval of power.
type PowerRange struct{ Low, High units.Watts }

func newPoint(power units.Watts) PowerRange { return PowerRange{power, power} }

func (p PowerRange) clamp(power units.Watts) units.Watts { return min(max(power, p.Low), p.High) }

func (p PowerRange) getDistance(power units.Watts) units.Watts { return (power - p.clamp(power)).Abs() }

func (p PowerRange) add(other PowerRange) PowerRange {
	return PowerRange{p.Low + other.Low, p.High + other.High}
}

func (p PowerRange) cover(other PowerRange) PowerRange {
	return p.include(other.Low).include(other.High)
}

// clampRange returns the powers within p that are nearest to those of other.
func (p PowerRange) clampRange(other PowerRange) PowerRange {
	return PowerRange{p.clamp(other.Low), p.clamp(other.High)}
}

func (p PowerRange) include(power units.Watts) PowerRange {
	return PowerRange{min(p.Low, power), max(p.High, power)}
}

func (s *Scope) getTolerance(target units.Watts) units.Watts {
	return units.Watts(max(targetTolerance*float64(target.Abs()), ratedTolerance*float64(s.RatedPower)))
}

// IteratePower returns the parts of window in which the power is constant, with that power.
func (s *Scope) IteratePower(window Interval) iter.Seq2[Interval, units.Watts] {
	return func(yield func(Interval, units.Watts) bool) {
		next := sort.Search(len(s.Power), func(index int) bool { return s.Power[index].Time > window.Start })
		for start := window.Start; start < window.End; next++ {
			end, power := window.End, units.Watts(0)
			if next > 0 {
				power = s.Power[next-1].Power
			}
			if next < len(s.Power) {
				end = min(end, s.Power[next].Time)
			}
			if end > start && !yield(Interval{start, end}, power) {
				return
			}
			start = end
		}
	}
}

func (s *Scope) getPower(t units.Instant) units.Watts {
	for _, power := range s.IteratePower(Interval{t, t + 1}) {
		return power
	}
	return 0
}

func (s *Scope) countStarted(t units.Instant) int {
	return sort.Search(len(s.Targets), func(index int) bool { return s.Targets[index].Start > t })
}

// FindTarget returns the target at t.
func (s *Scope) FindTarget(t units.Instant) Target {
	count := s.countStarted(t)
	if count == 0 {
		return Target{}
	}
	return s.Targets[count-1]
}

// findNextChange returns the start of the first target after t, or Never.
func (s *Scope) findNextChange(t units.Instant) units.Instant {
	if count := s.countStarted(t); count < len(s.Targets) {
		return s.Targets[count].Start
	}
	return Never
}

// Evaluate judges every scope.
func (f *Fleet) Evaluate() *Result {
	result := &Result{}
	for _, part := range parallel.MapItems(f.Scopes, f.evaluateScope) {
		result.CheckedCount += part.CheckedCount
		result.Violations = append(result.Violations, part.Violations...)
		result.Excuses = append(result.Excuses, part.Excuses...)
		result.scopeSpans = append(result.scopeSpans, part.spans)
		result.spans = append(result.spans, part.spans...)
		result.offTarget = append(result.offTarget, part.offTarget...)
		result.settlings = append(result.settlings, part.settlings...)
		result.excursions = append(result.excursions, part.excursions...)
	}
	f.checkCallEnds(result)
	result.Excuses, result.Sales = mergeExcuses(result.Excuses), f.measureSales(result.scopeSpans)
	return result
}

func (f *Fleet) evaluateScope(scope *Scope) *Result {
	periods := f.listPeriods(scope)
	result := &Result{CheckedCount: len(periods), spans: f.measureSpans(scope, periods)}
	result.offTarget = groupSpans(result.spans, func(s *span) bool { return s.isOff })
	result.settlings = f.measureSettling(scope, periods, result.offTarget)
	for _, excursion := range listExcursions(result.spans) {
		result.excursions = append(result.excursions, excursion.getInterval())
		f.checkExcursion(scope, excursion, result)
	}
	return result
}
