package verify

import (
	"cmp"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// openEndedOrderHorizon is the time for which an order without a duration may claim energy.
const openEndedOrderHorizon = time.Hour

// checkReplacement checks that the sites that were silent throughout window have been replaced at its end, as far
// as present charge allows. Trades and plans for demand limits outrank the contingency, but not the commitment (D1).
func (a *analysis) checkReplacement(window interval) {
	commitment, _ := a.commitment.getRange(window, nil)
	granted := a.sumByRegion(func(s *site) float64 {
		if s.sureOutages.contains(window) {
			return 0
		}
		return float64(s.findState(window.end).Share)
	})
	isShort := func(expected, actual float64) bool {
		isViolated := a.countCheck(Allocation, actual < expected-allocationTolerance*float64(commitment)-roundingWh)
		if isViolated {
			a.addViolation(Allocation, window.end,
				"expired shares were not reassigned within %s: a bound of %.6f MWh is covered by %.6f MWh",
				replacementTimeout, convertToMWh(expected), convertToMWh(actual))
		}
		return isViolated
	}
	limits := a.sumPossibleShares(window)
	expected := min(a.addLosses(float64(commitment)), limits.sumOutside(noRegion))
	if isShort(expected, granted.sumOutside(noRegion)) || a.run.HasPlans {
		return
	}
	claimedWh := a.addLosses(a.sumOrderedEnergy(window.end)+a.sumAwardedEnergy(window)) + a.sumSoldEnergy(window)
	required := a.addLosses(float64(commitment + a.run.Settings.Contingency))
	for _, excluded := range a.listExclusions() {
		if isShort(min(required, limits.sumOutside(excluded)-claimedWh), granted.sumOutside(excluded)) {
			return
		}
	}
}

// sumPossibleShares returns the shares that the charge of the sites in contact covers at the end of window. It is at
// least their present shares.
func (a *analysis) sumPossibleShares(window interval) regionSums {
	return a.sumByRegion(func(s *site) float64 {
		current := s.findState(window.end)
		share := float64(current.Share)
		switch {
		case s.sureOutages.contains(window):
			return 0
		case s.isImpaired(window):
			return share
		}
		present := s.getCharge(window.end) - current.getShareOffset(current.getBase()) - s.getRestBand()
		return max(share, min(present, s.getShareLimit(current)))
	})
}

// sumOrderedEnergy bounds the energy that the orders that may be open at t have yet to discharge.
func (a *analysis) sumOrderedEnergy(t units.Instant) (energyWh float64) {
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
		}
	}
	return energyWh
}
