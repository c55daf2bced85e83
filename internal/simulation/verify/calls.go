package verify

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

const (
	// callTolerance, of the called energy or power, is the tolerance of comparisons with it.
	callTolerance = 0.01
	// callResponseTime is the time that the center has for the contact check and for suspending orders.
	callResponseTime = time.Second
	// callReleaseMargin, at the call's power, is what a fleet without free energy may release for measurement error.
	callReleaseMargin = 500 * time.Millisecond
	defaultRefillTime = 12 * time.Hour
)

// CallReport describes one standby call that was saved.
type CallReport struct {
	StartS float64 `json:"start_s"`
	// ResponseMS is the time from the scheduled send time until the fleet first has the call's power, or -1.
	ResponseMS  float64 `json:"response_ms"`
	CalledMWh   float64 `json:"called_mwh"`
	ReleasedMWh float64 `json:"released_mwh"`
	// MeteredMWh is the batteries' true discharge that served the call, and TradedMWh that which served trades.
	MeteredMWh float64 `json:"metered_mwh"`
	TradedMWh  float64 `json:"traded_mwh"`
	// UnavoidableMWh is what the call lost to stops without evidence, and had no time to make up. It excuses nothing.
	UnavoidableMWh float64 `json:"unavoidable_mwh"`
	// RefillS is the time from the called end until the sites hold the commitment again, or -1.
	RefillS float64 `json:"refill_s"`
}

// call is a standby call that was not refused.
type call struct{ request }

func (c call) getEnergy() float64 { return float64(c.Call.Power.For(c.Call.Duration)) }

// getPossibleRun returns the time in which the call may be active, and getSureRun that in which a saved one is.
func (c call) getPossibleRun() interval {
	longest := c.Call.Duration + tracking.GetMaxCallOverrun(c.Call.Duration)
	return interval{c.SentAt, c.repliedAt.Add(longest + envelopeDelay)}
}

func (c call) getSureRun() interval {
	return interval{c.repliedAt, max(c.repliedAt, c.SentAt.Add(c.Call.Duration))}
}

// measureEnergy returns the part of the fleet's discharge that served the call.
func (c call) measureEnergy(fleet *tracking.Fleet) (energyWh float64) {
	run := interval{c.ScheduledAt, c.SentAt.Add(c.Call.Duration)}
	run.end = fleet.FindSuspensionEnd(c.Call.Power, interval{run.end, run.end.Add(callResponseTime)}.export())
	return fleet.MeasureCallEnergy(c.Call.Power, run.export(), c.getPossibleRun().end)
}

// mayHaveCall reports whether a standby call may be active in window.
func (a *analysis) mayHaveCall(window interval) bool {
	return slices.ContainsFunc(a.calls, func(c call) bool { return c.getPossibleRun().overlaps(window) })
}

// sumCallPower returns the power of the calls that may be active in window.
func (a *analysis) sumCallPower(window tracking.Interval) (power units.Watts) {
	for _, c := range a.calls {
		if c.getPossibleRun().overlaps(interval{window.Start, window.End}) {
			power += c.Call.Power
		}
	}
	return power
}

// sumCalledEnergy returns the stored energy of the calls that were sent before t.
func (a *analysis) sumCalledEnergy(t units.Instant) (energyWh float64) {
	for _, c := range a.calls {
		if c.SentAt < t {
			energyWh += a.addLosses(c.getEnergy())
		}
	}
	return energyWh
}

// checkCalls checks that each saved call releases at most its energy, gets all of it, and is refilled in time (D5).
func (a *analysis) checkCalls(fleet *tracking.Fleet) {
	for _, c := range a.calls {
		if c.Outcome != history.Saved {
			continue
		}
		report := CallReport{StartS: a.getSeconds(c.ScheduledAt), CalledMWh: convertToMWh(c.getEnergy())}
		a.checkRelease(c, &report)
		a.checkCallDelivery(fleet, c, &report)
		a.checkRefill(c, &report)
		a.report.Calls = append(a.report.Calls, report)
	}
}

// checkRelease permits more than the called energy only as a replacement for released energy that the call lost:
// at a site with a fault, under a client's raised reserve, or in a guard band that self-discharge had drawn on.
// The history does not say for which of several calls a share falls, but none falls for a call that is yet to be sent.
func (a *analysis) checkRelease(c call, report *CallReport) {
	run, margin := c.getSureRun(), a.getFaultMargin()
	exceedsLimitAt := func(end units.Instant) bool {
		var limitWh float64
		for _, other := range a.calls {
			if min(end+margin, run.end) >= other.SentAt && other.repliedAt.Add(callResponseTime) >= c.SentAt {
				limitWh += a.addLosses(other.getEnergy() + float64(other.Call.Power.For(callReleaseMargin)))
			}
		}
		releasedWh, lostWh := a.measureRelease(c, end)
		return releasedWh-lostWh > limitWh
	}
	releasedWh, _ := a.measureRelease(c, run.end)
	report.ReleasedMWh = convertToMWh(releasedWh / a.addLosses(1))
	isExcess := exceedsLimitAt(run.end) || slices.ContainsFunc(a.calls, func(next call) bool {
		return c.SentAt < next.SentAt && next.SentAt <= run.end && exceedsLimitAt(next.SentAt-margin-1)
	})
	if a.countCheck(NoDoubleCount, isExcess) {
		a.addViolation(NoDoubleCount, run.end, "%s released %.6f MWh of shares for %.6f MWh",
			c, report.ReleasedMWh, report.CalledMWh)
	}
}

// measureRelease returns the shares that fell from the call's start until end, and the part of them that it may have lost.
func (a *analysis) measureRelease(c call, end units.Instant) (releasedWh, lostWh float64) {
	for _, s := range a.sites {
		var siteWh, baseRaiseWh float64
		for index := s.findStateIndex(c.SentAt) + 1; index <= s.findStateIndex(end); index++ {
			if previous, current := &s.states[index-1], &s.states[index]; c.Version.Before(current.Version) {
				siteWh += float64(max(previous.Share-current.Share, 0))
				baseRaiseWh += max(current.getBase()-previous.getBase(), 0)
			}
		}
		releasedWh += siteWh
		if s.isImpaired(c.getSureRun()) {
			lostWh += siteWh
		} else {
			lostWh += min(siteWh, baseRaiseWh+guardFraction/2*float64(s.Capacity))
		}
	}
	return releasedWh, lostWh
}

func (s *site) isImpaired(window interval) bool {
	return s.isDisturbed(window, nil) || s.battery.hasInjectedEvent(window) || s.mayBeDrained(window)
}

func (a *analysis) checkCallDelivery(fleet *tracking.Fleet, c call, report *CallReport) {
	run, power := c.getSureRun(), c.Call.Power
	tolerance := units.Watts(callTolerance * float64(power))
	meteredWh := c.measureEnergy(fleet)
	var tradedWh float64
	report.ResponseMS = -1
	for part, actual := range fleet.Scopes[0].IteratePower(c.getPossibleRun().export()) {
		hours := part.End.Sub(part.Start).Hours()
		if part.Start > run.start.Add(callResponseTime) && part.End < run.end {
			requested := min(actual, fleet.Scopes[0].FindTarget(part.Start).Power)
			tradedWh += float64(max(requested-a.sumCallPower(part)-tolerance, 0)) * hours
		}
		if report.ResponseMS < 0 && actual >= power-tolerance {
			report.ResponseMS = convertToMilliseconds(part.Start.Sub(c.ScheduledAt))
		}
	}
	report.MeteredMWh, report.TradedMWh = convertToMWh(meteredWh), convertToMWh(tradedWh)
	unavoidableWh := a.measureUnavoidableShortfall(fleet, c, meteredWh)
	report.UnavoidableMWh = convertToMWh(min(unavoidableWh, max(c.getEnergy()-meteredWh, 0)))
	freeWh, releasableWh := a.computeCallSupply(c)
	isShort := meteredWh < c.getEnergy() && c.getPossibleRun().end < a.run.SettledAt
	lacksOwedEnergy := isShort && meteredWh < a.computeOwedEnergy(c, freeWh)
	isDeliverable := freeWh+releasableWh > (1+callTolerance)*c.getEnergy()
	isTraded := tradedWh > callTolerance*c.getEnergy() && (isDeliverable || a.isStable(run))
	if a.countCheck(NoDoubleCount, isShort && isTraded) {
		a.addViolation(NoDoubleCount, run.end, "orders took %.6f MWh during %s, which got only %.6f of its %.6f MWh",
			report.TradedMWh, c, report.MeteredMWh, report.CalledMWh)
	} else if a.countCheck(FleetReserve, lacksOwedEnergy && isDeliverable) {
		a.addViolation(
			FleetReserve,
			run.end,
			"%s got only %.6f of its %.6f MWh, although the sites in contact had them",
			c,
			report.MeteredMWh,
			report.CalledMWh,
		)
	}
}

// measureUnavoidableShortfall returns the further energy that the call would have had if the controllers that stopped
// without evidence had kept their discharge for the rest of their leases. The center gets the same messages in both
// cases, so it cannot replace that power (D3). If all of them report again in time, the call must run on for it.
func (a *analysis) measureUnavoidableShortfall(fleet *tracking.Fleet, c call, meteredWh float64) float64 {
	var changes []step
	var revealedAt units.Instant
	for _, s := range a.sites {
		if !slices.ContainsFunc(s.faults, stopsSites) {
			continue
		}
		site := a.newCapability(s)
		for _, stop := range site.hiddenStops {
			if silence, _ := site.silences.findOverlap(stop); stop.overlaps(c.getPossibleRun()) {
				changes = s.appendLostDischarge(changes, stop)
				revealedAt = max(revealedAt, min(silence.end, a.run.SettledAt).Add(reconnectTime+reportInterval))
			}
		}
	}
	if len(changes) == 0 {
		return 0
	}
	assumed, scope := *fleet, *fleet.Scopes[0]
	scope.Power, assumed.Scopes = a.sumPower("", changes), append([]*tracking.Scope{&scope}, fleet.Scopes[1:]...)
	lostWh := c.measureEnergy(&assumed) - meteredWh
	if revealedAt < c.getSureRun().end {
		lostWh -= float64(c.Call.Power.For(tracking.GetMaxCallOverrun(c.Call.Duration) - callResponseTime))
	}
	return max(lostWh, 0)
}

// appendLostDischarge appends each change of the power that the site lacks, during stop, of its discharge before it.
func (s *site) appendLostDischarge(changes []step, stop interval) []step {
	assigned := max(s.battery.findSegment(stop.start-1).getGridPower(), s.findState(stop.start).Setpoint, 0)
	for index := s.battery.findIndex(stop.start); index < len(s.battery) && s.battery[index].start < stop.end; index++ {
		lost := float64(max(assigned-max(s.battery[index].getGridPower(), 0), 0))
		changes = append(changes, step{max(s.battery[index].start, stop.start), lost},
			step{min(s.battery.getEnd(index), stop.end), -lost})
	}
	return changes
}

// computeOwedEnergy returns the called energy, as far as freeWh and the commitment cover it. No call may release more
// than the commitment (D5), so one that needs all of it can lack what the center cannot measure. A later lowering
// takes nothing back from the call.
func (a *analysis) computeOwedEnergy(c call, freeWh float64) float64 {
	commitment, _ := a.commitment.getRange(interval{c.SentAt, c.repliedAt.Add(callResponseTime)}, nil)
	errorWh := min(callTolerance*c.getEnergy(), float64(c.Call.Power.For(callReleaseMargin)))
	return min(c.getEnergy(), freeWh+float64(commitment)-errorWh)
}

// computeCallSupply returns the free charge and the shares that the sites without any fault could surely have given to
// the call.
func (a *analysis) computeCallSupply(c call) (freeWh, releasableWh float64) {
	run := c.getPossibleRun()
	if a.quorumLosses.overlaps(interval{run.start, c.repliedAt.Add(callResponseTime)}) ||
		slices.ContainsFunc(a.quorumLosses, func(loss interval) bool {
			return loss.overlaps(run) && loss.end.Sub(loss.start) > recoveryTime
		}) {
		return 0, 0
	}
	var shareWh float64
	for _, s := range a.sites {
		if s.isImpaired(run) {
			continue
		}
		current, capacityWh := *s.findState(run.start), s.getSureFraction(
			run,
		)*float64(
			s.RatedPower.For(c.Call.Duration),
		)
		current.ClientReserve = s.getHighestClientReserve(run)
		getUsable := func(floorWh float64) float64 {
			energyWh := s.getCharge(run.start) - floorWh - (guardFraction+deadbandFraction)*float64(s.Capacity)
			return min(max(energyWh/a.addLosses(1), 0), capacityWh)
		}
		freeWh += getUsable(current.getTotalFloor())
		releasableWh += getUsable(current.getBase()) - getUsable(current.getTotalFloor())
		shareWh += s.getHeldShare(run.start) / a.addLosses(1)
	}
	if !a.run.Settings.AllowsCallInSplit && a.possibleSplits.overlaps(run) {
		return freeWh, 0
	}
	_, commitment := a.commitment.getRange(run, nil)
	return freeWh, max(min(releasableWh, shareWh-max(float64(commitment)-c.getEnergy(), 0)), 0)
}

// checkRefill requires that, at the deadline, the sites hold the commitment or the fleet charges for it.
func (a *analysis) checkRefill(c call, report *CallReport) {
	run := c.getPossibleRun()
	report.RefillS = -1
	deadline := run.end.Add(cmp.Or(c.Call.RefillTime, defaultRefillTime))
	isRefilled := false
	for t := c.getSureRun().end; t <= a.run.SettledAt && report.RefillS < 0; t = t.Add(time.Second) {
		commitment, _ := a.commitment.getRange(interval{c.SentAt, t}, nil)
		held := a.sumByRegion(func(s *site) float64 { return s.getHeldShare(t) })
		if held.sumOutside(noRegion) >= a.addLosses(float64(commitment))-roundingWh {
			report.RefillS, isRefilled = t.Sub(c.getSureRun().end).Seconds(), t <= deadline
		}
	}
	window := interval{deadline, deadline}.extendBack(leaseDuration + recoveryTime)
	isInterrupted := !a.isStable(window) || a.mayHaveCall(interval{run.end + 1, deadline})
	if deadline > a.run.SettledAt || isInterrupted {
		return
	}
	power := a.sumByRegion(func(s *site) float64 { return float64(s.battery.findSegment(deadline).power) })
	if a.countCheck(FleetReserve, !isRefilled && power.sumOutside(noRegion) >= 0) {
		a.addViolation(FleetReserve, deadline, "%s was not refilled in time, and the fleet does not charge", c)
	}
}
