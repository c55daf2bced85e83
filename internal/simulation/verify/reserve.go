package verify

import (
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/parallel"
)

// linear is an amount of energy and its rate of change.
type linear struct{ valueWh, slopeW float64 }

func (l linear) advance(elapsed time.Duration) linear {
	return linear{l.valueWh + l.slopeW*elapsed.Hours(), l.slopeW}
}

func (l linear) add(other linear) linear {
	return linear{l.valueWh + other.valueWh, l.slopeW + other.slopeW}
}

func (l linear) subtract(other linear) linear { return l.add(linear{-other.valueWh, -other.slopeW}) }

// reserveChange is a change to the reserve totals, or to what they must cover.
type reserveChange struct {
	time             units.Instant
	region           int
	enforced, leased linear
	endsLease        bool
	// excusedWh is a share that an injected battery event destroyed (E2).
	excusedWh float64
	// shownWh is a commitment that the center showed as active.
	shownWh float64
	// calledWh is the energy of a standby call, by which the commitment falls (D5). callEnd is its latest end.
	calledWh float64
	callEnd  units.Instant
	uncertainty
}

// reserveTotals sums the held shares of a set of sites.
type reserveTotals struct{ enforced, leased linear }

// contingencyBound tracks the sites that must cover the commitment without the region at index excluded (E6).
type contingencyBound struct {
	excluded int
	reserveTotals
	// budgetWh is the further share that these sites may lose within the contingency last confirmed.
	// It is negative if their losses exceed that contingency.
	budgetWh float64
}

// reserveSweep evaluates P2 on both sides of every change. The totals are linear in between.
type reserveSweep struct {
	*analysis
	time units.Instant
	reserveTotals
	uncertainty
	bounds []contingencyBound
	// requiredWh is the stored energy for the commitment that is surely saved and no longer pending (E7).
	requiredWh float64
	excusedWh  float64
	excusedAt  units.Instant
	// deficitCalls began in a deficit. The requirement falls by their energy before the shares do, which ends no deficit.
	deficitCalls []reserveChange
	// unreleasedWh is their energy by which the shares have yet to fall below lowestEnforcedWh.
	unreleasedWh, lowestEnforcedWh float64

	isEnforcedShort, isLeasedShort, isUndecided bool

	// leastTotals caches the least reserve that meets the settings, by commitment.
	leastTotals map[units.WattHours]float64
}

func (a *analysis) checkReserve(changes []reserveChange) {
	sweep := reserveSweep{analysis: a, leastTotals: map[units.WattHours]float64{}}
	sweep.requiredWh = a.addLosses(float64(a.run.Commitment))
	for _, excluded := range a.listExclusions() {
		sweep.bounds = append(sweep.bounds, contingencyBound{excluded: excluded, budgetWh: math.Inf(-1)})
	}
	changes = a.appendCheckpoints(changes)
	parallel.SortByTime(changes, func(change reserveChange) units.Instant { return change.time })
	for len(changes) > 0 && changes[0].time <= a.run.SettledAt {
		sweep.advanceTo(changes[0].time)
		if sweep.time > a.run.Start {
			sweep.checkTotals()
		}
		for ; len(changes) > 0 && changes[0].time == sweep.time; changes = changes[1:] {
			sweep.applyChange(&changes[0])
		}
		sweep.updateRequirement()
		if sweep.time >= a.run.Start {
			sweep.checkTotals()
		}
	}
	a.report.ExcessReserveMWh.Final = convertToMWh(sweep.computeExcess(sweep.enforced.valueWh))
}

// appendCheckpoints adds the limits of the run and the instants at which the commitment may change.
func (a *analysis) appendCheckpoints(changes []reserveChange) []reserveChange {
	changes = append(
		changes,
		reserveChange{time: a.run.Start},
		reserveChange{time: a.run.End},
		reserveChange{time: a.run.SettledAt},
	)
	for _, c := range a.calls {
		changes = append(changes, reserveChange{
			time: c.SentAt - a.getFaultMargin(), calledWh: c.getEnergy() + 1, callEnd: c.getPossibleRun().end,
		})
	}
	for _, r := range a.requests {
		if r.Commitment != nil {
			changes = append(
				changes,
				reserveChange{time: r.SentAt},
				reserveChange{time: r.repliedAt.Add(leaseDuration + 1)},
			)
		} else if r.Outcome == history.Answered && r.Read != nil && r.Read.ActiveCommitment != nil {
			lowest, _ := a.commitment.getRange(r.getInterval(), nil)
			changes = append(
				changes,
				reserveChange{time: r.repliedAt, shownWh: float64(min(lowest, *r.Read.ActiveCommitment))},
			)
		}
	}
	return changes
}

func (t *reserveTotals) advanceBy(elapsed time.Duration) {
	t.enforced, t.leased = t.enforced.advance(elapsed), t.leased.advance(elapsed)
}

func (t *reserveTotals) addChange(change *reserveChange) {
	t.enforced, t.leased = t.enforced.add(change.enforced), t.leased.add(change.leased)
}

func (w *reserveSweep) advanceTo(t units.Instant) {
	elapsed := t.Sub(w.time)
	if w.time >= w.run.Start && t <= w.run.End {
		weight, meanWh := float64(elapsed)/float64(w.run.End-w.run.Start), w.enforced.advance(elapsed/2).valueWh
		w.report.ExcessReserveMWh.Mean += weight * convertToMWh(w.computeExcess(meanWh))
		_, commitment := w.commitment.getRange(interval{w.time, w.time}, nil)
		getLocked := func(enforcedWh float64) float64 {
			return convertToMWh(max(0, enforcedWh-w.addLosses(float64(commitment))))
		}
		locked := &w.report.LockedReserveMWh
		locked.Mean += weight * getLocked(meanWh)
		locked.Max = max(locked.Max, getLocked(w.enforced.valueWh), getLocked(w.enforced.advance(elapsed).valueWh))
	}
	w.time = t
	w.advanceBy(elapsed)
	for index := range w.bounds {
		w.bounds[index].advanceBy(elapsed)
	}
}

// computeExcess returns the part of enforcedWh that the settings do not need, given the capacity at the start.
func (w *reserveSweep) computeExcess(enforcedWh float64) float64 {
	_, commitment := w.commitment.getRange(interval{w.time, w.time}, nil)
	leastTotal, exists := w.leastTotals[commitment]
	if !exists {
		limits := w.sumByRegion(func(s *site) float64 { return s.getShareLimit(s.findState(w.run.Start)) })
		leastTotal = w.computeLeastTotal(float64(commitment), limits)
		w.leastTotals[commitment] = leastTotal
	}
	return max(0, enforcedWh-leastTotal)
}

func (w *reserveSweep) applyChange(change *reserveChange) {
	w.addChange(change)
	w.aboveWh, w.belowWh = w.aboveWh+change.aboveWh, w.belowWh+change.belowWh
	for index := range w.bounds {
		if bound := &w.bounds[index]; bound.excluded != change.region {
			bound.addChange(change)
			if change.endsLease {
				bound.budgetWh += change.leased.valueWh
			}
			bound.budgetWh -= change.excusedWh
		}
	}
	if change.excusedWh > 0 {
		w.excusedWh, w.excusedAt = w.excusedWh+change.excusedWh, w.time
		w.lowestEnforcedWh -= change.excusedWh // A loss is no release.
	}
	if change.calledWh > 0 && w.excusedWh > 0 && !w.hasReplacedLosses() {
		w.deficitCalls = append(w.deficitCalls, *change)
		w.unreleasedWh, w.lowestEnforcedWh = w.unreleasedWh+w.addLosses(change.calledWh), w.enforced.valueWh
	}
	w.requiredWh = max(w.requiredWh-w.addLosses(change.calledWh), 0)
	w.increaseRequirement(w.addLosses(change.shownWh))
}

// updateUnreleasedEnergy takes each new low of the enforced reserve for a release of deficitCalls, and drops ended calls.
func (w *reserveSweep) updateUnreleasedEnergy() {
	var calledWh float64
	for _, call := range w.deficitCalls {
		if w.time <= call.callEnd {
			calledWh += w.addLosses(call.calledWh)
		}
	}
	releasedWh := max(w.lowestEnforcedWh-w.enforced.valueWh, 0)
	w.lowestEnforcedWh -= releasedWh
	w.unreleasedWh = min(max(w.unreleasedWh-releasedWh, 0), calledWh)
}

// hasReplacedLosses reports whether the enforced reserve covers the requirement after the releases of deficitCalls.
func (w *reserveSweep) hasReplacedLosses() bool {
	return w.enforced.valueWh-w.belowWh >= w.requiredWh+w.unreleasedWh
}

func (w *reserveSweep) increaseRequirement(requiredWh float64) {
	now := interval{w.time, w.time + w.getFaultMargin()}
	if requiredWh > w.requiredWh && !w.mayHaveCall(now.extendBack(recoveryTime)) {
		w.requiredWh = requiredWh
		for index := range w.bounds {
			w.bounds[index].budgetWh = math.Inf(-1)
		}
	}
}

func (w *reserveSweep) updateRequirement() {
	now := interval{w.time, w.time}
	// One lease after a raise, no leased site can still receive a lowering that was saved before it.
	settled, _ := w.commitment.getRange(now.extendBack(leaseDuration), nil)
	if settledWh := w.addLosses(float64(settled)); w.leased.valueWh-w.belowWh >= settledWh {
		w.increaseRequirement(settledWh)
	}
	lowest, _ := w.commitment.getRange(now, nil)
	w.requiredWh = min(w.requiredWh, w.addLosses(float64(lowest)))
	w.updateUnreleasedEnergy()
	if w.time > w.excusedAt.Add(replacementTimeout) && w.hasReplacedLosses() {
		w.excusedWh = 0
	}
	fixed := w.addLosses(float64(w.run.Settings.Contingency))
	for index := range w.bounds {
		bound := &w.bounds[index]
		if surplus := bound.leased.valueWh - w.belowWh - w.requiredWh + roundingWh; surplus >= fixed {
			// The center may release surplus beyond the settings, and counts sites in fallback until they expire.
			unleased := bound.enforced.valueWh - bound.leased.valueWh
			bound.budgetWh = min(surplus, fixed+w.getChurnMargin(w.requiredWh)-unleased+roundingWh)
		}
	}
}

// checkTotals reports the start of each deficit.
func (w *reserveSweep) checkTotals() {
	enforced, leased := convertToMWh(w.enforced.valueWh), convertToMWh(w.leased.valueWh)
	required := convertToMWh(w.requiredWh)
	w.report.MinEnforcedReserveMWh = min(w.report.MinEnforcedReserveMWh, enforced)
	w.report.MinLeasedReserveMWh = min(w.report.MinLeasedReserveMWh, leased)

	limit := w.requiredWh - w.excusedWh - roundingWh
	isWithinContingency := slices.ContainsFunc(
		w.bounds,
		func(bound contingencyBound) bool { return bound.budgetWh >= 0 },
	)
	isEnforcedShort := w.enforced.valueWh+w.aboveWh < limit
	isLeasedShort := w.leased.valueWh+w.aboveWh < limit && isWithinContingency
	mayBeShort := w.enforced.valueWh-w.belowWh < limit || w.leased.valueWh-w.belowWh < limit && isWithinContingency
	w.recordUncertainty(mayBeShort && !isEnforcedShort && !isLeasedShort)
	if w.countCheck(FleetReserve, isEnforcedShort && !w.isEnforcedShort) {
		w.addViolation(
			FleetReserve,
			w.time,
			"enforced reserve %.6f MWh is below the commitment of %.6f MWh",
			enforced,
			required,
		)
	} else if isLeasedShort && !w.isLeasedShort {
		w.addViolation(
			FleetReserve,
			w.time,
			"leased reserve %.6f MWh is below the commitment of %.6f MWh, although the lost sites were within the contingency",
			leased,
			required,
		)
	}
	w.isEnforcedShort, w.isLeasedShort = isEnforcedShort, isLeasedShort
}

func (w *reserveSweep) recordUncertainty(isUndecided bool) {
	summary := &w.report.Clocks
	summary.MinProvenReserveMWh = min(summary.MinProvenReserveMWh, convertToMWh(w.enforced.valueWh-w.belowWh))
	if isUndecided && !w.isUndecided {
		summary.UndecidedCount++
	}
	w.isUndecided = isUndecided
}

// convertToMWh rounds to whole watt-hours.
func convertToMWh(energyWh float64) float64 { return units.WattHours(math.Round(energyWh)).MWh() }
