package verify

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/history"
)

const (
	// expiryWait is the least true time from an anchor until its lease has surely expired (L3).
	expiryWait = leaseDuration + 5*time.Second
	// replacementTimeout is the time from a loss of contact within which replacements must be granted.
	replacementTimeout = expiryWait + 15*time.Second
	// allocationTolerance, of the commitment, covers the allocator's hysteresis and its routine moves.
	allocationTolerance = 0.02
	// replacementFactor bounds the share that replaces one lost watt-hour: it may be needed in two regions.
	replacementFactor = 2
	// earlyReplacementFraction, of the silent sites' shares, is the unexplained raise that counts as replacing them.
	earlyReplacementFraction = 0.25
)

// checkAllocation checks that shares move when they must, and not earlier.
func (a *analysis) checkAllocation() {
	for _, fault := range a.events {
		if !a.preventsContact(fault) {
			continue
		}
		a.checkEarlyReplacement(fault)
		window := interval{fault.UndoAt.Add(-replacementTimeout), fault.UndoAt}
		if a.isStable(window) {
			a.checkReplacement(window)
		}
	}
	a.checkSurplus()
	for _, r := range a.requests {
		if r.Rebalance && r.Outcome == history.Saved {
			a.report.RebalanceMS = convertToMilliseconds(max(a.findLastShareChange().Sub(r.SentAt), 0))
			a.report.RebalancedSiteCount = a.countChangedShares(interval{r.SentAt, a.run.SettledAt})
		}
	}
}

func (a *analysis) findLastShareChange() (last units.Instant) {
	for _, s := range a.sites {
		for index := 1; index < len(s.states); index++ {
			if s.states[index].Share != s.states[index-1].Share {
				last = max(last, s.states[index].start)
			}
		}
	}
	return last
}

func (a *analysis) countChangedShares(window interval) (count int) {
	for _, s := range a.sites {
		if s.findState(window.start).Share != s.findState(window.end).Share {
			count++
		}
	}
	return count
}

// isStable reports whether the center is undisturbed and no site event starts or ends inside window.
func (a *analysis) isStable(window interval) bool {
	return !a.disruptions.overlaps(window) && !slices.ContainsFunc(a.events, func(fault *history.Fault) bool {
		return (a.preventsContact(fault) || fault.Action == history.DelaySites) &&
			getOuterInterval(fault).overlaps(window) && !getInnerInterval(fault).contains(window)
	})
}

// getHeldShare returns the part of the site's share that its charge covers above the whole base.
func (s *site) getHeldShare(t units.Instant) float64 {
	current, part := s.findState(t), s.battery.findSegment(t)
	if part.isFailed {
		return 0
	}
	return min(max(part.getCharge(t)-current.getShareOffset(current.getBase()), 0), float64(current.Share))
}

// checkEarlyReplacement checks E4. An envelope does not say why a share rose, so the check subtracts
// every other cause from the fleet's net raise and compares the remainder with the silent sites' shares.
func (a *analysis) checkEarlyReplacement(fault *history.Fault) {
	window := interval{fault.AppliedAt, min(fault.UndoAt, fault.AppliedAt.Add(expiryWait))}
	if slices.ContainsFunc(a.requests, func(r request) bool {
		return (r.Rebalance || r.Commitment != nil) && r.Outcome != history.Refused && r.getInterval().overlaps(window.extendBack(leaseDuration))
	}) {
		return
	}
	var silentWh float64
	for _, id := range fault.Sites {
		silentWh += float64(a.sitesByID[id].findState(window.start).Share)
	}
	_, commitment := a.commitment.getRange(window, nil)
	changes := []step{{window.start, -replacementFactor * a.computeDeficit(window.start, float64(commitment))}}
	for _, s := range a.sites {
		changes = s.appendUnexplainedRaises(changes, window, a.getFaultMargin())
	}
	limit := earlyReplacementFraction*silentWh + allocationTolerance*float64(commitment)
	for _, raise := range accumulateSteps(changes) {
		if a.countCheck(FleetReserve, raise.value > limit) {
			a.addViolation(FleetReserve, raise.time, "shares rose by an unexplained %.6f MWh before the leases of %d silent sites, holding %.6f MWh, had surely expired",
				convertToMWh(raise.value), len(fault.Sites), convertToMWh(silentWh))
			return
		}
	}
}

// computeDeficit returns the largest amount by which the held shares miss a bound of the settings at t.
func (a *analysis) computeDeficit(t units.Instant, commitmentWh float64) (deficitWh float64) {
	held := a.sumByRegion(func(s *site) float64 { return s.getHeldShare(t) })
	for _, excluded := range a.listExclusions() {
		deficitWh = max(deficitWh, a.getRequirement(commitmentWh)-held.sumOutside(excluded))
	}
	return deficitWh
}

// appendUnexplainedRaises appends the site's share changes in window, less the raises elsewhere that its
// expiry, its battery events or a base that displaces its share can cause. A first share replaces nothing.
// On different clocks, a raise may appear to precede its cause by clockMargin.
func (s *site) appendUnexplainedRaises(changes []step, window interval, clockMargin units.Instant) []step {
	var explainedWh float64
	explainLoss := func(t units.Instant, lossWh float64) {
		if t -= clockMargin; t <= window.end && lossWh > explainedWh {
			changes, explainedWh = append(changes, step{t, -replacementFactor * (lossWh - explainedWh)}), lossWh
		}
	}
	if s.battery.hasInjectedEvent(window.extendBack(replacementTimeout)) {
		explainLoss(window.start, float64(s.findState(window.start).Share))
	}
	for index := s.findStateIndex(window.start.Add(-recoveryTime)); index <= s.findStateIndex(window.end); index++ {
		current := &s.states[index]
		explainLoss(current.start, float64(current.Share)-s.getShareLimit(current))
		if expiry := current.anchoredAt.Add(expiryWait); expiry < s.getStateEnd(index) {
			explainLoss(expiry, float64(current.Share))
		}
		if index > 0 && current.start > window.start && s.states[index-1].Share > 0 {
			changes = append(changes, step{current.start, float64(current.Share - s.states[index-1].Share)})
		}
	}
	return changes
}

// checkReplacement checks that the sites that were silent throughout window have been replaced at its
// end, as far as capacity allows.
func (a *analysis) checkReplacement(window interval) {
	granted, limits := make(regionSums, len(a.regions)), make(regionSums, len(a.regions))
	for _, s := range a.sites {
		if s.sureOutages.contains(window) {
			continue
		}
		current := s.findState(window.end)
		limit := float64(current.Share)
		granted[s.region] += limit
		isPending := s.battery.findSegment(window.end).getCharge(window.end) < current.getTotalFloor()
		if !isPending && !s.isDisturbed(window, nil) && !s.battery.hasInjectedEvent(window) {
			limit = s.getShareLimit(current)
		}
		limits[s.region] += limit
	}
	commitment, _ := a.commitment.getRange(window, nil)
	for _, excluded := range a.listExclusions() {
		expected := min(float64(commitment+a.run.Settings.Contingency), limits.sumOutside(excluded))
		actual := granted.sumOutside(excluded)
		if a.countCheck(Allocation, actual < expected-allocationTolerance*float64(commitment)-roundingWh) {
			a.addViolation(Allocation, window.end, "expired shares were not reassigned within %s: a bound of %.6f MWh is covered by %.6f MWh",
				replacementTimeout, convertToMWh(expected), convertToMWh(actual))
			return
		}
	}
}

// checkSurplus checks that lowerings alone could release no more than the tolerance at the end of the run.
func (a *analysis) checkSurplus() {
	end := a.run.SettledAt
	_, commitment := a.commitment.getRange(interval{end, end}, nil)
	held := a.sumByRegion(func(s *site) float64 { return s.getHeldShare(end) })
	leastTotal := a.computeLeastTotal(float64(commitment), held)
	if surplus := held.sumOutside(noRegion) - leastTotal; a.countCheck(Allocation, surplus > allocationTolerance*leastTotal+roundingWh) {
		a.addViolation(Allocation, end, "a surplus of %.6f MWh above the required %.6f MWh was not released", convertToMWh(surplus), convertToMWh(leastTotal))
	}
}
