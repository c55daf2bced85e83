package verify

import (
	"cmp"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/history"
)

const (
	// unusedChargeFraction, of capacity, is the charge that the allocator may leave above a floor in any case.
	unusedChargeFraction = 0.03
	// orderHeadroomFraction, of capacity, is the further charge that it may leave so that a site keeps its power.
	orderHeadroomFraction = 0.1
	// splitHeadroomFraction replaces orderHeadroomFraction in a split.
	splitHeadroomFraction = 0.25
	// openEndedOrderHorizon is the time for which an order without a duration may claim energy.
	openEndedOrderHorizon = time.Hour
)

// checkReplacement checks that the sites that were silent throughout window have been replaced at its end, as far
// as present charge allows. Orders and plans for demand limits outrank the contingency, but not the commitment (D1).
func (a *analysis) checkReplacement(window interval) {
	commitment, _ := a.commitment.getRange(window, nil)
	granted := a.sumPossibleShares(window, 1)
	isShort := func(expected, actual float64) bool {
		isViolated := a.countCheck(Allocation, actual < expected-allocationTolerance*float64(commitment)-roundingWh)
		if isViolated {
			a.addViolation(Allocation, window.end,
				"expired shares were not reassigned within %s: a bound of %.6f MWh is covered by %.6f MWh",
				replacementTimeout, convertToMWh(expected), convertToMWh(actual))
		}
		return isViolated
	}
	limits := a.sumPossibleShares(window, unusedChargeFraction)
	expected := min(a.addLosses(float64(commitment)), limits.sumOutside(noRegion))
	if isShort(expected, granted.sumOutside(noRegion)) || a.run.HasPlans {
		return
	}
	orderedWh, hasOrder := a.sumOrderedEnergy(window.end)
	if hasOrder && a.findPossibleSplits().overlaps(window) {
		limits = a.sumPossibleShares(window, unusedChargeFraction+splitHeadroomFraction)
	} else if hasOrder {
		limits = a.sumPossibleShares(window, unusedChargeFraction+orderHeadroomFraction)
	}
	required := a.addLosses(float64(commitment + a.run.Settings.Contingency))
	for _, excluded := range a.listExclusions() {
		if isShort(min(required, limits.sumOutside(excluded)-a.addLosses(orderedWh)), granted.sumOutside(excluded)) {
			return
		}
	}
}

// sumPossibleShares returns the shares that the sites in contact could hold at the end of window, if each kept
// freeFraction of its capacity as free charge. It is at least their present shares.
func (a *analysis) sumPossibleShares(window interval, freeFraction float64) regionSums {
	return a.sumByRegion(func(s *site) float64 {
		current := s.findState(window.end)
		share := float64(current.Share)
		switch {
		case s.sureOutages.contains(window):
			return 0
		case s.isImpaired(window):
			return share
		}
		present := s.getCharge(window.end) - current.getShareOffset(current.getBase()) - freeFraction*float64(s.Capacity)
		return max(share, min(present, s.getShareLimit(current)))
	})
}

// sumOrderedEnergy bounds the energy that the orders that may be open at t have yet to discharge.
func (a *analysis) sumOrderedEnergy(t units.Instant) (energyWh float64, hasOrder bool) {
	replacedUntil := map[string]units.Instant{}
	for _, r := range a.requests {
		if r.Order != nil && r.Order.Start == 0 && r.Outcome == history.Saved && r.repliedAt.Add(recoveryTime) < t {
			replacedUntil[r.Order.Region] = max(replacedUntil[r.Order.Region], r.SentAt)
		}
	}
	for _, r := range a.requests {
		if r.Order == nil || r.Outcome == history.Refused || r.SentAt > t {
			continue
		}
		start, duration := max(r.Order.Start, r.repliedAt), r.Order.Duration
		if start >= replacedUntil[r.Order.Region] && (duration == 0 || start > t.Add(-duration-recoveryTime)) {
			energyWh += float64(max(r.Order.Power, 0)) * cmp.Or(duration, openEndedOrderHorizon).Hours()
			hasOrder = true
		}
	}
	return energyWh, hasOrder
}
