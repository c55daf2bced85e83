package verify

import (
	"cmp"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// missedRenewalGap is just under two renewal intervals.
	missedRenewalGap = 9500 * time.Millisecond
	// failoverRenewalGap replaces missedRenewalGap while a minority of the center is disturbed.
	failoverRenewalGap = 25 * time.Second
	// fallbackLead covers the margin by which a site ends its lease before leaseDuration (L2).
	fallbackLead = 3 * time.Second
	// rechargeFraction, of capacity, bounds the charge above the floor at which a recharge may start (S2).
	rechargeFraction = 0.02
	// maxShavingTimeout bounds a command that depends on the load: two report intervals, and a margin for clock drift.
	maxShavingTimeout = 5 * time.Second
)

// checkEnvelopes checks that versions only rise, that anchors are live (L1, L2), and that each
// envelope carries the floors that were saved at its version.
func (a *analysis) checkEnvelopes(s *site) {
	saved := s.clientReserve.listSavedWrites()
	for index := 1; index < len(s.states); index++ {
		previous, current := &s.states[index-1], &s.states[index]
		if current.mode != modeLeased {
			continue
		}
		t := current.start
		switch {
		case a.countCheck(SavedAndOrdered, !previous.Version.Before(current.Version)):
			a.addViolation(
				SavedAndOrdered,
				t,
				"site %s applied version %v after version %v",
				s.id,
				current.Version,
				previous.Version,
			)
		case current.anchoredAt == 0:
			a.addViolation(SavedAndOrdered, t, "site %s applied an envelope whose anchor %d is not of this boot",
				s.id, current.anchorSequence)
		case !s.hasSavedFloors(saved, previous, *current):
			a.addViolation(
				SavedAndOrdered,
				t,
				"site %s: maker minimum %d Wh and client reserve %d Wh are not the floors saved at version %v",
				s.id,
				current.MakerMinimum,
				current.ClientReserve,
				current.Version,
			)
		case t > current.getDeadline() && !s.stops.overlaps(interval{current.getDeadline(), t}):
			a.addViolation(
				Fallback,
				t,
				"site %s applied an expired envelope, %s after its anchor",
				s.id,
				t.Sub(current.anchoredAt),
			)
		}
	}
}

// checkFallback checks that each lease ends in time. A stopped controller cannot record its fallback;
// checkCommands covers its battery.
func (a *analysis) checkFallback(s *site) {
	for index := range s.states {
		current := &s.states[index]
		deadline := current.getDeadline()
		if current.anchoredAt == 0 || s.stops.overlaps(interval{deadline.Add(-fallbackLead), deadline}) {
			continue
		}
		if current.mode == modeFallback && current.start <= a.run.SettledAt {
			a.report.MaxFallbackDelayS = max(
				a.report.MaxFallbackDelayS,
				current.start.Sub(s.findContactLoss(current)).Seconds(),
			)
		}
		if current.mode == modeLeased && a.countCheck(Fallback, min(s.getStateEnd(index), a.run.SettledAt) > deadline) {
			a.addViolation(
				Fallback,
				max(deadline, current.start),
				"site %s was not in fallback %s after the anchor of version %v",
				s.id,
				leaseDuration,
				current.Version,
			)
		}
	}
	for _, outage := range s.sureOutages {
		overdue := interval{outage.start.Add(leaseDuration + 1), outage.end - 1}
		if overdue.start <= overdue.end && a.countCheck(Fallback, s.leases.overlaps(overdue)) {
			a.addViolation(
				Fallback,
				overdue.start,
				"site %s held a lease more than %s after it was cut off",
				s.id,
				leaseDuration,
			)
		}
	}
}

// findContactLoss returns the start of the outage that caused a fallback, and at the earliest its anchor.
func (s *site) findContactLoss(fallback *state) units.Instant {
	if outage, exists := s.possibleOutages.findOverlap(interval{fallback.anchoredAt, fallback.start}); exists {
		return max(outage.start, fallback.anchoredAt)
	}
	return fallback.anchoredAt
}

// checkCommands checks that the battery follows a setpoint only under a live lease (L5, S2, S3).
func (a *analysis) checkCommands(s *site) {
	refillWh := map[*state]float64{}
	for index := range s.battery {
		part := &s.battery[index]
		if part.isIslanded {
			a.checkBackup(s, index)
		}
		if part.getGridPower() == 0 || part.start > a.run.SettledAt {
			continue
		}
		current := s.findState(part.start)
		mayRecharge := current.mode == modeHold ||
			part.chargeWh < current.getTotalFloor()+rechargeFraction*float64(s.Capacity)
		if part.power < 0 && (mayRecharge || part.isInjected) {
			continue
		}
		if s.followsOfflineTimetable(index) {
			continue
		}
		if current.mode == modeFallback && current.HasImportLimit {
			if part.power > 0 {
				refillWh[current] = max(refillWh[current], part.chargeWh)
			}
			a.checkPeakShaving(s, index, current.ImportLimit, refillWh[current])
			continue
		}
		isNewCommand := index == 0 || s.battery[index-1].power != part.power
		outlastsLease := s.battery.getEnd(index) > current.getDeadline()
		if a.countCheck(Fallback, outlastsLease || isNewCommand && current.mode != modeLeased) {
			a.addViolation(
				Fallback,
				part.start,
				"site %s ran its battery at %d W without a live lease",
				s.id,
				part.power,
			)
		}
	}
}

// checkPeakShaving checks a command in fallback (L5). It may discharge only the load above limit, and
// recharge only to refillWh, the highest charge from which a discharge began in this fallback.
func (a *analysis) checkPeakShaving(s *site, index int, limit units.Watts, refillWh float64) {
	part := &s.battery[index]
	load, duration := s.findHighestLoad(part.start), s.battery.getEnd(index).Sub(part.start)
	switch {
	case a.countCheck(Fallback, part.power > max(load, 0)):
		a.addViolation(
			Fallback,
			part.start,
			"site %s exported in fallback: it discharged %d W into a load of %d W",
			s.id,
			part.power,
			load,
		)
	case part.power > max(load-limit, 0):
		a.addViolation(
			Fallback,
			part.start,
			"site %s traded in fallback: it discharged %d W at a load of %d W and a limit of %d W",
			s.id,
			part.power,
			load,
			limit,
		)
	case part.power < 0 && part.chargeWh > refillWh:
		a.addViolation(
			Fallback,
			part.start,
			"site %s traded in fallback: it charged at %.0f Wh, above the %.0f Wh that it had to restore",
			s.id,
			part.chargeWh,
			refillWh,
		)
	case duration > maxShavingTimeout:
		a.addViolation(
			Fallback,
			part.start,
			"site %s ran one command for %s in fallback; the limit is %s",
			s.id,
			duration,
			maxShavingTimeout,
		)
	}
}

// checkRenewals checks that the site misses no renewal while no fault affects it, and ends with a lease.
func (a *analysis) checkRenewals(s *site) {
	end := a.run.SettledAt
	renewedAt := a.run.Start
	for index := s.findStateIndex(renewedAt) + 1; index <= s.findStateIndex(end); index++ {
		if current := &s.states[index]; current.anchoredAt > s.states[index-1].anchoredAt {
			a.checkRenewalGap(s, interval{renewedAt, current.start})
			renewedAt = current.start
		}
	}
	a.checkRenewalGap(s, interval{renewedAt, end})
	if a.countCheck(Convergence, !s.leases.contains(interval{end, end}) && !s.mayBeDecommissioned()) {
		a.addViolation(Convergence, end, "site %s has no live lease at the end of the run", s.id)
	}
}

func (a *analysis) checkRenewalGap(s *site, gap interval) {
	if s.isDisturbed(gap, nil) || a.quorumLosses.overlaps(gap) {
		return
	}
	limit := missedRenewalGap + a.run.RoundTrip
	if a.disruptions.overlaps(gap.extendBack(recoveryTime)) {
		limit = failoverRenewalGap
	}
	if duration := gap.end.Sub(gap.start); a.countCheck(Renewal, duration > limit) {
		a.recordLateRenewal(s, gap)
		a.addViolation(
			Renewal,
			gap.end,
			"site %s, which no fault affected, was not renewed for %s; the limit is %s",
			s.id,
			duration,
			limit,
		)
	}
}

// measureReconnects computes Report.Reconnect. It omits a site that another fault delayed.
func (a *analysis) measureReconnects() {
	for _, cut := range a.events {
		if cut.Action != history.IsolateSites && cut.Action != history.IsolateMinority {
			continue
		}
		for _, id := range cut.Sites {
			s := a.sitesByID[id]
			cutEnd := s.clock.findCutEnd(interval{cut.UndoAt + a.getFaultMargin(), cut.End - a.getFaultMargin()})
			updateWorst := func(worstMS *float64, end units.Instant) {
				if wait := (interval{cutEnd, min(end, a.run.SettledAt)}); !s.isDisturbed(wait, cut) {
					*worstMS = max(*worstMS, convertToMilliseconds(wait.end.Sub(wait.start)))
				}
			}
			savedAt := cutEnd
			readings := s.readings.unpack().readings
			for index := 0; index < len(readings) && readings[index].producedAt < cutEnd; index++ {
				savedAt = max(savedAt, readings[index].confirmedAt)
			}
			updateWorst(&a.report.Reconnect.LeaseMS, s.findApplyTime(cutEnd.Add(-s.clockError), history.Version{}))
			updateWorst(&a.report.Reconnect.BacklogMS, savedAt)
		}
	}
}

// hasSavedFloors reports whether current has the floors of its version. A site that keeps earlier floors must state the
// saved ones, and enforce exactly the higher of each and the previous one (E5).
func (s *site) hasSavedFloors(saved []access, previous *state, current state) bool {
	if stated := current.Saved; stated != nil {
		if current.MakerMinimum != max(previous.MakerMinimum, stated.MakerMinimum) ||
			current.ClientReserve != max(previous.ClientReserve, stated.ClientReserve) {
			return false
		}
		current.MakerMinimum, current.ClientReserve = stated.MakerMinimum, stated.ClientReserve
	}
	return current.MakerMinimum == s.MakerMinimum && s.allowsClientReserve(saved, &current)
}

// checkKeptFloors checks that a site keeps earlier floors for at most maintenanceTimeout of a time in which
// canGatherEvidence holds (E5).
func (a *analysis) checkKeptFloors(s *site, canGatherEvidence func(interval) bool) {
	var keptSince units.Instant
	for index := range s.states {
		current := &s.states[index]
		if current.Saved == nil {
			keptSince = 0
			continue
		}
		keptSince = cmp.Or(keptSince, current.start)
		window := interval{current.start.Add(-maintenanceTimeout), current.start}
		if keptSince <= window.start && canGatherEvidence(window) {
			a.addViolation(SavedAndOrdered, current.start,
				"site %s has kept floors above the saved ones for %s without a split", s.id, maintenanceTimeout)
			return
		}
	}
}
