package verify

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// maintenanceTimeout is the time that an undisturbed fleet has to drain a site, or to undo a raise that has ended.
const maintenanceTimeout = 30 * time.Second

// maintenance holds a site's temporary raises and changes of service, refused ones included, by ScheduledAt.
type maintenance struct {
	raises, serviceChanges []request
	operatorStops          []*stop
}

func (a *analysis) indexMaintenance(r request) error {
	if r.Service != nil {
		s, err := a.findSite(r.Service.Site)
		if err == nil {
			s.serviceChanges = append(s.serviceChanges, r)
		}
		return err
	}
	for _, id := range r.Raise.Sites {
		s, err := a.findSite(id)
		if err != nil {
			return err
		}
		s.raises = append(s.raises, r)
	}
	return nil
}

// listDrains returns the times at which the site may be draining or out of service.
func (s *site) listDrains() (drains intervalSet) {
	for _, r := range s.serviceChanges {
		if !r.Service.IsInService && r.Outcome != history.Refused {
			drains = append(drains, interval{r.SentAt, s.findReturn(r).end})
		}
	}
	return mergeIntervals(drains)
}

// findReturn bounds the time at which the site is in service again after drain.
func (s *site) findReturn(drain request) interval {
	bound := interval{endOfTime, endOfTime}
	for _, r := range s.serviceChanges {
		if r.Service.IsInService && r.Outcome != history.Refused && r.repliedAt > drain.SentAt {
			bound.start = min(bound.start, r.SentAt)
			if r.Outcome == history.Saved && drain.Outcome == history.Saved && r.SentAt > drain.repliedAt {
				bound.end = min(bound.end, r.repliedAt)
			}
		}
	}
	return bound
}

// mayBeDrained includes an operator's stop, under which the site serves no trade and no call either.
func (s *site) mayBeDrained(window interval) bool { return s.listSuspensions().overlaps(window) }

func (s *site) getRaiseTarget(r request) units.WattHours {
	return units.WattHours(r.Raise.Percent/100*float64(s.Capacity) + roundingWh)
}

// findHighestRaise returns the highest target of the raises that were sent by t and that isIncluded accepts.
func (s *site) findHighestRaise(t units.Instant, isIncluded func(request) bool) (highest units.WattHours) {
	for _, r := range s.raises {
		if r.SentAt <= t && isIncluded(r) {
			highest = max(highest, s.getRaiseTarget(r))
		}
	}
	return highest
}

// getHighestClientReserve bounds the client reserve that any request up to the end of window asks for.
func (s *site) getHighestClientReserve(window interval) units.WattHours {
	_, regular := s.clientReserve.getRange(window, nil)
	return max(regular, s.findHighestRaise(window.end, func(request) bool { return true }))
}

// allowsClientReserve reports whether current has the regular reserve of its version, or one between that and the
// target of a raise. saved is the result of listSavedWrites.
func (s *site) allowsClientReserve(saved []access, current *state) bool {
	t := current.start.Add(s.clockError)
	if s.clientReserve.allowsValue(saved, current.Version, t, current.ClientReserve) {
		return true
	}
	lowest, _ := s.clientReserve.getRange(interval{current.anchoredAt, t}, nil)
	target := s.findHighestRaise(t, func(r request) bool { return r.Outcome != history.Refused })
	return lowest <= current.ClientReserve && current.ClientReserve <= target
}

// isRaisedEarly reports whether only raises keep the site's reserve above its charge at t, and half of its power could
// still meet each of them. The center then chose to charge (D1).
func (s *site) isRaisedEarly(t units.Instant) bool {
	if len(s.raises) == 0 {
		return false
	}
	_, regular := s.clientReserve.getRange(interval{t, t}.extendBack(leaseDuration), nil)
	current, chargeWh := *s.findState(t), s.getCharge(t)
	isRaised := current.ClientReserve > regular
	current.ClientReserve = regular
	isDue := func(r request) bool { return s.isRaiseDue(r, t) }
	return isRaised && chargeWh > current.getTotalFloor()+s.getRestBand() && !slices.ContainsFunc(s.raises, isDue)
}

// isRaiseDue reports whether the site may have to charge at t, to hold raise beside its share in time.
func (s *site) isRaiseDue(raise request, t units.Instant) bool {
	missingWh := float64(s.getRaiseTarget(raise)) + float64(s.findState(t).Share) - s.getCharge(t)
	hours := missingWh / (float64(s.RatedPower) / 2)
	return raise.SentAt <= t && raise.Raise.ReadyBy.Sub(t.Add(maintenanceTimeout)).Hours() < max(hours, 0)
}

// checkMaintenance checks that drains and raises take effect in time, and that raises end.
func (a *analysis) checkMaintenance() {
	a.checkShownRests()
	splits := a.possibleSplits
	isUndisturbed := func(s *site, window interval) bool {
		return window.end <= a.run.SettledAt && !s.isDisturbed(window, nil) && !a.disruptions.overlaps(window)
	}
	hasFreeCharge := map[units.Instant]bool{} // By scheduled time, which the drains of one event share.
	for _, s := range a.sites {
		a.checkKeptFloors(s, func(window interval) bool { return isUndisturbed(s, window) && !splits.overlaps(window) })
		for _, r := range s.serviceChanges {
			window := interval{r.SentAt, r.repliedAt.Add(maintenanceTimeout)}
			if r.Service.IsInService || r.Outcome != history.Saved || s.findReturn(r).start < window.end ||
				!isUndisturbed(s, window) || splits.overlaps(window) || s.mayBeStopped(window) {
				continue
			}
			if _, isKnown := hasFreeCharge[r.ScheduledAt]; !isKnown {
				hasFreeCharge[r.ScheduledAt] = a.canReplaceDrainedShares(window)
			}
			share := s.findState(window.end).Share
			if hasFreeCharge[r.ScheduledAt] && a.countCheck(Maintenance, share > 0) {
				a.addViolation(Maintenance, window.end,
					"site %s still has a share of %d Wh, %s after its drain was saved",
					s.id, share, maintenanceTimeout)
			}
		}
		for _, r := range s.raises {
			readyBy := max(r.Raise.ReadyBy, r.repliedAt)
			ready := interval{readyBy, readyBy.Add(recoveryTime)}
			if r.Outcome == history.Saved && ready.end < r.Raise.Until && isUndisturbed(s, ready) {
				a.checkRaiseInForce(s, r, ready)
			}
			if end := (interval{r.Raise.Until, r.Raise.Until.Add(maintenanceTimeout)}); isUndisturbed(s, end) &&
				!splits.overlaps(end) {
				a.checkRaiseEnded(s, end)
			}
		}
	}
}

// checkShownRests checks that a battery has no power from a read that shows it out of service until a request for its
// return (S5).
func (a *analysis) checkShownRests() {
	for _, r := range a.requests {
		if r.Read == nil || !r.Read.IsOutOfService {
			continue
		}
		s, rest := a.sitesByID[r.Read.Site], interval{r.repliedAt, endOfTime}
		for _, change := range s.serviceChanges {
			isEarlier := change.Outcome == history.Saved && change.repliedAt < r.SentAt
			if change.Service.IsInService && change.Outcome != history.Refused && !isEarlier {
				rest.end = min(rest.end, change.SentAt)
			}
		}
		rest = interval{rest.start.Add(s.clockError), rest.end.Add(-s.clockError)}
		for index := s.battery.findIndex(rest.start); index < len(s.battery); index++ {
			part := &s.battery[index]
			at := max(part.start, rest.start)
			if at >= rest.end {
				break
			}
			if a.countCheck(Maintenance, part.power != 0) {
				a.addViolation(Maintenance, at, "site %s runs at %d W after a read showed it out of service",
					s.id, part.power)
				break
			}
		}
	}
}

// canReplaceDrainedShares reports whether, throughout window, the charge at the other sites in contact meets the
// commitment and its contingency beside every sale. An order blocks no drain (D1).
func (a *analysis) canReplaceDrainedShares(window interval) bool {
	_, commitment := a.commitment.getRange(window, nil)
	requiredWh := a.getRequirement(float64(commitment)) + a.sumCalledEnergy(window.end) + a.sumSoldEnergy(window)
	possible := a.sumByRegion(func(s *site) float64 {
		if s.isImpaired(window) {
			return 0
		}
		highest := *s.findState(window.end)
		highest.ClientReserve = s.getHighestClientReserve(window)
		chargeWh := min(s.getCharge(window.start), s.getCharge(window.end)) - s.getRestBand()
		return min(max(chargeWh-highest.getShareOffset(highest.getBase()), 0), s.getShareLimit(&highest))
	})
	isShort := func(excluded int) bool { return possible.sumOutside(excluded) < requiredWh }
	return !slices.ContainsFunc(a.listExclusions(), isShort)
}

// sumSoldEnergy bounds the stored energy that schedules claim during window.
func (a *analysis) sumSoldEnergy(window interval) (energyWh float64) {
	for _, r := range a.requests {
		if r.Schedule == nil || r.Outcome == history.Refused || r.SentAt > window.end {
			continue
		}
		for index, power := range r.Schedule.Powers {
			if r.Schedule.Start.Add(time.Duration(index+1)*r.Schedule.Interval) > window.start {
				energyWh += a.addLosses(float64(max(power, 0).For(r.Schedule.Interval)))
			}
		}
	}
	return energyWh
}

func (a *analysis) checkRaiseInForce(s *site, r request, window interval) {
	expected := min(float64(s.getRaiseTarget(r))-2*roundingWh, s.getUsableCapacity())
	actual := s.findState(window.end).ClientReserve
	if !s.mayBeDrained(window) && a.countCheck(Maintenance, float64(actual) < expected) {
		a.addViolation(Maintenance, window.end, "site %s has a client reserve of %d Wh, expected %.0f Wh for %s",
			s.id, actual, expected, r)
	}
}

func (a *analysis) checkRaiseEnded(s *site, window interval) {
	_, regular := s.clientReserve.getRange(window, nil)
	isOpen := func(r request) bool { return r.Raise.Until > window.start }
	expected := max(regular, s.findHighestRaise(window.end, isOpen))
	if actual := s.findState(window.end).ClientReserve; a.countCheck(Maintenance, actual > expected) {
		a.addViolation(Maintenance, window.end,
			"site %s has a client reserve of %d Wh, %s after its raise ended, expected at most %d Wh",
			s.id, actual, maintenanceTimeout, expected)
	}
}
