package verify

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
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
	// increasePause is longer than the time between two batches of raises of one rebalance.
	increasePause = 2 * time.Second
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
		if a.isStable(window) && !a.mayHaveCall(window) {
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
	if part.isOffGrid() || t >= s.retiredAt {
		return 0
	}
	return min(max(part.getCharge(t)-current.getShareOffset(current.getBase()), 0), float64(current.Share))
}

// checkEarlyReplacement checks E4. An envelope does not say why a share rose, so the check subtracts
// every other cause from the fleet's net raise and compares the remainder with the silent sites' shares.
func (a *analysis) checkEarlyReplacement(fault *history.Fault) {
	window := interval{fault.AppliedAt, min(fault.UndoAt, fault.AppliedAt.Add(expiryWait))}
	var silentWh float64
	for _, id := range fault.Sites {
		silentWh += float64(a.sitesByID[id].findState(window.start).Share)
	}
	lowest, commitment := a.commitment.getRange(window.extendBack(recoveryTime), nil)
	deficitWh := max(a.computeDeficit(window.start, float64(commitment)), float64(commitment-lowest))
	deficitWh += a.sumCalledEnergy(window.end) // The refill raises shares.
	changes := a.explainRebalances(window)
	// The lowerings of a rebalance belong to its own raises, and must not conceal others.
	countsLowerings := len(changes) == 0
	changes = append(changes, step{window.start, -replacementFactor * deficitWh})
	for _, s := range a.sites {
		changes = s.appendUnexplainedIncreases(changes, window, a.getFaultMargin(), countsLowerings)
	}
	limit := earlyReplacementFraction*silentWh + allocationTolerance*float64(commitment)
	for _, raise := range accumulateSteps(changes) {
		if a.countCheck(FleetReserve, raise.value > limit) {
			a.addViolation(
				FleetReserve,
				raise.time,
				"shares rose by an unexplained %.6f MWh before the leases of %d silent sites, holding %.6f MWh, had surely expired",
				convertToMWh(raise.value),
				len(fault.Sites),
				convertToMWh(silentWh),
			)
			return
		}
	}
}

// explainRebalances returns a negative step for each recent rebalance: the raises in window that it explains. A
// rebalance only moves share, so they are at most what the sites in contact that it did not raise can give up.
func (a *analysis) explainRebalances(window interval) (changes []step) {
	for _, r := range a.requests {
		if !r.Rebalance || r.Outcome == history.Refused {
			continue
		}
		phase := a.findRaisePhase(r)
		if !phase.overlaps(window.extendBack(recoveryTime)) {
			continue
		}
		var raisedWh, movableWh float64
		for _, s := range a.sites {
			raisedWh += s.sumIncreases(interval{max(phase.start, window.start), phase.end})
			if s.sumIncreases(phase) == 0 && !s.sureOutages.contains(window) {
				movableWh += s.getGrantedShare(phase.start)
			}
		}
		changes = append(changes, step{phase.start, -min(raisedWh, movableWh)})
	}
	return changes
}

// findRaisePhase returns the time in which a rebalance raised shares. It ends with the first increasePause in which the
// center is undisturbed and no more than routine raises arrive.
func (a *analysis) findRaisePhase(rebalance request) interval {
	phase := interval{rebalance.SentAt - a.getFaultMargin(), rebalance.repliedAt.Add(a.run.RoundTrip)}
	for phase.end < a.run.SettledAt {
		next := interval{phase.end, phase.end.Add(increasePause)}
		raised := a.sumByRegion(func(s *site) float64 { return s.sumIncreases(next) })
		isRoutine := raised.sumOutside(noRegion) <= allocationTolerance/4*float64(a.run.Commitment)
		if isRoutine && !a.disruptions.overlaps(next.extendBack(evidenceAge)) {
			break
		}
		phase.end = next.end
	}
	return phase
}

// sumIncreases returns the sum of the share raises that the site applied in window.
func (s *site) sumIncreases(window interval) (raisedWh float64) {
	for index := s.findStateIndex(window.start) + 1; index <= s.findStateIndex(window.end); index++ {
		raisedWh += float64(max(0, s.states[index].Share-s.states[index-1].Share))
	}
	return raisedWh
}

// computeDeficit returns the largest amount by which the held shares miss a bound of the settings at t.
func (a *analysis) computeDeficit(t units.Instant, commitmentWh float64) (deficitWh float64) {
	held := a.sumByRegion(func(s *site) float64 { return s.getHeldShare(t) })
	for _, excluded := range a.listExclusions() {
		deficitWh = max(deficitWh, a.getRequirement(commitmentWh)-held.sumOutside(excluded))
	}
	return deficitWh
}

// appendUnexplainedIncreases appends the site's share changes in window, less the raises elsewhere that its
// expiry, its battery events or a base that displaces its share can cause. A first share replaces nothing.
// On different clocks, a raise may appear to precede its cause by clockMargin.
func (s *site) appendUnexplainedIncreases(
	changes []step, window interval, clockMargin units.Instant, countsLowerings bool,
) []step {
	var explainedWh float64
	explainLoss := func(t units.Instant, lossWh float64) {
		t -= clockMargin
		if t <= window.end && lossWh > explainedWh {
			changes, explainedWh = append(changes, step{t, -replacementFactor * (lossWh - explainedWh)}), lossWh
		}
	}
	if s.battery.hasInjectedEvent(window.extendBack(replacementTimeout)) {
		explainLoss(window.start, float64(s.findState(window.start).Share))
	}
	for _, drain := range s.listSuspensions() {
		if drain.overlaps(window.extendBack(recoveryTime)) {
			explainLoss(drain.start, s.getHighestShare(window.extendBack(recoveryTime)))
		}
	}
	for _, l := range s.limits {
		if recent := window.extendBack(recoveryTime); recent.overlaps(interval{l.SentAt, l.replacement.end}) {
			explainLoss(l.SentAt, s.getHighestShare(recent)-s.getDeliverableShare(recent))
		}
	}
	if s.mayBeRetired && s.decommissionedAt > window.start.Add(-recoveryTime) {
		explainLoss(s.decommissionedAt, float64(s.findState(window.start).Share))
	}
	for _, t := range s.listReserveRequestTimes(window) {
		explainLoss(t, s.getDisplacedShare(t))
	}
	for index := s.findStateIndex(window.start.Add(-recoveryTime)); index <= s.findStateIndex(window.end); index++ {
		current := &s.states[index]
		explainLoss(current.start, float64(current.Share)-s.getShareLimit(current))
		if expiry := current.anchoredAt.Add(expiryWait); expiry < s.getStateEnd(index) {
			explainLoss(expiry, float64(current.Share))
		}
		if index == 0 || current.start <= window.start || s.states[index-1].Share == 0 {
			continue
		}
		if countsLowerings || current.Share > s.states[index-1].Share {
			changes = append(changes, step{current.start, float64(current.Share - s.states[index-1].Share)})
		}
	}
	return changes
}

// listReserveRequestTimes returns window.start, and each time in window at which a client reserve or a raise was
// requested for the site, in ascending order.
func (s *site) listReserveRequestTimes(window interval) []units.Instant {
	times := []units.Instant{window.start}
	for _, write := range s.clientReserve.writes {
		times = append(times, write.SentAt)
	}
	for _, raise := range s.raises {
		times = append(times, raise.SentAt)
	}
	slices.Sort(times)
	return slices.DeleteFunc(times, func(t units.Instant) bool { return !window.contains(interval{t, t}) })
}

// getDisplacedShare returns the part of the held share at t whose charge a requested reserve needs. The center moves it
// before any envelope has that reserve, unless it knows that the site is silent (E4).
func (s *site) getDisplacedShare(t units.Instant) float64 {
	now, current := interval{t, t}, s.findState(t)
	requested := *current
	_, regular := s.clientReserve.getRange(now, nil)
	isDue := func(r request) bool { return r.Outcome != history.Refused && t < r.Raise.Until && s.isRaiseDue(r, t) }
	requested.ClientReserve = max(regular, s.findHighestRaise(t, isDue))
	if requested.getTotalFloor() <= current.getTotalFloor() || s.sureOutages.contains(now.extendBack(evidenceAge)) {
		return 0
	}
	return min(s.getHeldShare(t), max(0, requested.getTotalFloor()+s.getRestBand()-s.getCharge(t)))
}

// checkSurplus checks that lowerings alone could release no more than the tolerance at the end of the run.
func (a *analysis) checkSurplus() {
	end := a.run.SettledAt
	if a.mayHaveCall(interval{end, end}) {
		return
	}
	_, commitment := a.commitment.getRange(interval{end, end}, nil)
	held := a.sumByRegion(func(s *site) float64 {
		if s.mayBeDecommissioned() || s.mayBeDrained(interval{end, end}) {
			return 0
		}
		return min(s.getHeldShare(end), s.getDeliverableShare(interval{end, end}))
	})
	leastTotal := a.computeLeastTotal(float64(commitment), held)
	surplus := held.sumOutside(noRegion) - leastTotal
	if a.countCheck(Allocation, surplus > allocationTolerance*leastTotal+roundingWh) {
		a.addViolation(
			Allocation,
			end,
			"a surplus of %.6f MWh above the required %.6f MWh was not released",
			convertToMWh(surplus),
			convertToMWh(leastTotal),
		)
	}
}
