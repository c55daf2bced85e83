package tracking

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Result is the evaluation of a Fleet.
type Result struct {
	Violations []Violation
	// Excuses are sorted by region, then by time.
	Excuses []Excuse
	// Sales has one element for each schedule that was saved.
	Sales []SaleOutcome
	// CheckedCount is the number of targets that were judged.
	CheckedCount int

	spans      []span
	scopeSpans [][]span
	offTarget  []spanGroup
	excursions []Interval
	settlings  []settling
}

// Figures summarize the tracking of all scopes in a window. Times of different scopes add up.
type Figures struct {
	// Settling has the sorted settling times of the feasible changes that start in the window. KnownSettling has those
	// of the changes known in advance, for which an early change counts like a late one.
	Settling, KnownSettling      []time.Duration
	OffTargetFraction            float64
	OffTarget, LongestOffTarget  time.Duration
	ErrorEnergyFraction, ErrorWh float64
	WorstOvershoot, WorstImport  units.Watts
	Infeasible                   time.Duration
}

// Summarize returns the figures of window.
func (r *Result) Summarize(window Interval) (figures Figures) {
	var total time.Duration
	var targetWh float64
	for index := range r.spans {
		s := &r.spans[index]
		overlap := s.getOverlap(window)
		if overlap == 0 || s.period.target.Kind != Active {
			continue
		}
		total += overlap
		targetWh += float64(s.period.target.Power.Abs()) * overlap.Hours()
		figures.ErrorWh += s.errorWattSeconds / s.getDuration().Seconds() * overlap.Hours()
		figures.WorstOvershoot = max(figures.WorstOvershoot, s.overshoot)
		if s.isOff {
			figures.OffTarget += overlap
		}
		if s.isImporting {
			figures.WorstImport = max(figures.WorstImport, -s.lowestPower)
		}
		if s.isInfeasible {
			figures.Infeasible += overlap
		}
	}
	if total > 0 {
		figures.OffTargetFraction = float64(figures.OffTarget) / float64(total)
	}
	if targetWh > 0 {
		figures.ErrorEnergyFraction = figures.ErrorWh / targetWh
	}
	for _, group := range r.offTarget {
		for _, active := range groupSpans(group, func(s *span) bool { return s.period.target.Kind == Active }) {
			figures.LongestOffTarget = max(figures.LongestOffTarget, active.getInterval().getOverlap(window))
		}
	}
	for _, sample := range r.settlings {
		if sample.target.Start < window.Start || sample.target.Start > window.End {
			continue
		}
		figures.Settling = append(figures.Settling, sample.duration)
		if sample.target.isKnownInAdvance {
			figures.KnownSettling = append(figures.KnownSettling, sample.duration)
		}
	}
	slices.Sort(figures.Settling)
	slices.Sort(figures.KnownSettling)
	return figures
}

// MeasureRecovery returns the time from t until every scope that is then off target has first met its target.
func (r *Result) MeasureRecovery(t units.Instant) (recovery time.Duration) {
	for _, excursion := range r.excursions {
		if excursion.Start <= t {
			recovery = max(recovery, excursion.End.Sub(t))
		}
	}
	return recovery
}
