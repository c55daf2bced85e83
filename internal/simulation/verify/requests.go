package verify

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// evidenceAge bounds the true age of the evidence for a lowering: 5 s (E5) and 1 s for drift and queuing.
const evidenceAge = 6 * time.Second

// envelopeDelay bounds the time from a proposal to its envelope, on a network without delay.
const envelopeDelay = 500 * time.Millisecond

// requestAudit decides whether the outcome of each change was permitted.
type requestAudit struct {
	*analysis
	sureSplits intervalSet
	// shareCapacityWh is a sum of shares that the fleet can hold throughout the run.
	shareCapacityWh float64
}

func (a *analysis) checkRequests() {
	audit := requestAudit{analysis: a, sureSplits: a.findSureSplits()}
	for _, capacityWh := range checkParts(a, func(part *analysis) float64 {
		return (&requestAudit{analysis: part, sureSplits: audit.sureSplits}).checkShares()
	}) {
		audit.shareCapacityWh += capacityWh
	}
	for _, r := range a.requests {
		if r.Outcome == history.Saved || r.Outcome == history.Refused {
			audit.checkLowering(r)
		}
	}
	a.checkSavedVersions(a.countOutcomes(a.requests, audit.isRefusalJustified))
}

// countOutcomes sets Report.Requests, reports each unjustified refusal, and returns the saved changes.
func (a *analysis) countOutcomes(requests []request, isRefusalJustified func(request) bool) (saved []request) {
	for _, r := range requests {
		switch counts := &a.report.Requests; {
		case r.Read != nil:
			if r.Outcome != history.Answered {
				counts.FailedReads++
			}
		case r.Outcome == history.Saved:
			counts.Saved++
			saved = append(saved, r)
		case r.Outcome == history.Refused:
			counts.Refused++
			if a.countCheck(Refusal, !isRefusalJustified(r)) {
				counts.UnjustifiedRefusals++
				if strings.Contains(r.Reason, "split") {
					counts.FalseSplits++
				}
				a.addViolation(
					Refusal,
					r.repliedAt,
					"%s was refused without a split, lost contact, lost quorum or capacity limit: %s",
					r,
					r.Reason,
				)
			}
		default:
			counts.Unknown++
		}
	}
	return saved
}

// checkShares checks each site's share lowerings, and returns the sites' part of shareCapacityWh.
func (u *requestAudit) checkShares() (capacityWh float64) {
	for _, s := range u.sites {
		highest := *s.findState(u.run.SettledAt)
		highest.ClientReserve = s.getHighestClientReserve(interval{0, endOfTime})
		if len(s.serviceChanges) == 0 {
			capacityWh += s.getShareLimit(&highest)
		}
		u.checkShareLowerings(s)
	}
	return capacityWh
}

func (r request) String() string {
	switch {
	case r.Order != nil:
		return fmt.Sprintf("the order of %.3f MW", r.Order.Power.MW())
	case r.Signal != nil:
		return fmt.Sprintf("the signal value of %.3f MW", r.Signal.Power.MW())
	case r.Schedule != nil:
		return fmt.Sprintf("the schedule of %d intervals", len(r.Schedule.Powers))
	case r.Award != nil:
		return "award " + r.Award.Name
	case r.WithdrawnSchedule != 0:
		return fmt.Sprintf("the withdrawal of schedule %d", r.WithdrawnSchedule)
	case r.Call != nil:
		return fmt.Sprintf("the standby call of %.3f MW", r.Call.Power.MW())
	case r.Reserve != nil:
		return fmt.Sprintf("the client reserve of %d Wh for site %s", r.Reserve.ClientReserve, r.Reserve.Site)
	case r.Commitment != nil:
		return fmt.Sprintf("the commitment of %.3f MWh", r.Commitment.MWh())
	case r.Raise != nil:
		return fmt.Sprintf("the raise of %d sites to %g%%", len(r.Raise.Sites), r.Raise.Percent)
	case r.Service != nil:
		return "the change of service of site " + r.Service.Site
	case r.Stop != nil:
		return "the stop"
	case r.Limit != nil:
		return "the limit " + r.Limit.Name
	case r.RemovedLimit != "":
		return "the removal of the limit " + r.RemovedLimit
	case r.ResumedStop != 0:
		return fmt.Sprintf("the end of stop %d", r.ResumedStop)
	case r.Decommission != nil:
		return "the retirement or revocation of site " + r.Decommission.Site
	default:
		return "the rebalance"
	}
}

// getDecreaseRange bounds the amount by which r lowers a reserve. A raise is negative.
func (a *analysis) getDecreaseRange(r request) (least, greatest units.WattHours) {
	var target *register
	var value units.WattHours
	switch {
	case r.Reserve != nil:
		target, value = &a.sitesByID[r.Reserve.Site].clientReserve, r.Reserve.ClientReserve
	case r.Commitment != nil:
		target, value = &a.commitment, *r.Commitment
	case r.Decommission != nil && r.Decommission.IsRetirement:
		// A retirement is a lowering unless the site's lease has expired, whatever its share.
		if a.sitesByID[r.Decommission.Site].leases.contains(r.getInterval()) {
			return 1, 1
		}
		return 0, 1
	default:
		return 0, 0
	}
	lowest, highest := target.getRange(r.getInterval(), r.Request)
	return lowest - value, highest - value
}

// findChangedSite returns the site that r changes, or nil for a change of the fleet.
func (a *analysis) findChangedSite(r request) *site {
	switch {
	case r.Reserve != nil:
		return a.sitesByID[r.Reserve.Site]
	case r.Decommission != nil:
		return a.sitesByID[r.Decommission.Site]
	case r.Service != nil:
		return a.sitesByID[r.Service.Site]
	}
	return nil
}

// checkLowering checks that a lowering was refused if no evidence for it can have existed (E5).
func (u *requestAudit) checkLowering(r request) {
	span := r.getInterval()
	s := u.findChangedSite(r)
	isSiteSilent := s != nil && s.sureOutages.contains(span)
	if !isSiteSilent && !u.sureSplits.contains(span) {
		return
	}
	if least, _ := u.getDecreaseRange(r); least > 0 {
		u.report.Requests.ForbiddenLowerings++
		if u.countCheck(Fallback, r.Outcome == history.Saved) {
			u.addViolation(
				Fallback,
				r.repliedAt,
				"%s, a lowering, was saved during a split or without contact with its site",
				r,
			)
		}
	}
}

// checkShareLowerings checks the allocator's lowerings. Each was proposed after the anchor of the site's previous
// envelope, and before the site applied it. Unless a fault delayed it, that took at most envelopeDelay.
func (u *requestAudit) checkShareLowerings(s *site) {
	for index := 1; index < len(s.states); index++ {
		previous, current := &s.states[index-1], &s.states[index]
		if current.Share >= previous.Share {
			continue
		}
		proposal := interval{previous.anchoredAt, current.start}
		if !s.isDisturbed(proposal, nil) && !u.disruptions.overlaps(proposal.extendBack(electionTime)) {
			proposal.start = max(proposal.start, current.start.Add(-envelopeDelay-u.run.RoundTrip))
		}
		forbidden := u.sureSplits
		if u.run.Settings.AllowsCallInSplit && u.mayHaveCall(proposal) {
			forbidden = s.sureOutages
		}
		if u.countCheck(Fallback, forbidden.contains(proposal.extendBack(evidenceAge))) {
			u.addViolation(
				Fallback,
				current.start,
				"site %s: the share was lowered from %d Wh to %d Wh during a split",
				s.id,
				previous.Share,
				current.Share,
			)
		}
	}
}

func (u *requestAudit) isRefusalJustified(r request) bool {
	window := r.getInterval().extendBack(recoveryTime)
	least, greatest := u.getDecreaseRange(r)
	lacksContact := u.possibleSplits.overlaps(r.getInterval())
	s := u.findChangedSite(r)
	if s != nil && s.mayBeRetired && s.decommissionedAt <= r.repliedAt {
		return true
	}
	lacksContact = lacksContact || u.disruptions.overlaps(window) || s != nil && s.possibleOutages.overlaps(window)
	_, commitment := u.commitment.getRange(window, nil)
	exceedsCapacity := false
	switch {
	case r.Stop != nil || r.ResumedStop != 0 || r.Limit != nil || r.RemovedLimit != "":
		return u.disruptions.overlaps(window)
	case r.Award != nil && !u.isAwardSurelyDeliverable(r), r.SignalAward != "" && u.isAwardValueRefusable(r):
		return true
	case r.Schedule != nil && !u.isSurelyDeliverable(r):
		return true
	case r.Schedule != nil && u.mayHaveCall(r.getInterval()):
		return true
	case r.Raise != nil || r.Service != nil && !r.Service.IsInService:
		if u.getRequirement(float64(commitment)) > u.shareCapacityWh || r.Service != nil && lacksContact {
			return true
		}
	case r.Commitment != nil:
		exceedsCapacity = u.getRequirement(float64(*r.Commitment)) > u.shareCapacityWh
	case r.Decommission != nil && r.Decommission.IsRetirement:
		remaining := u.sumByRegion(func(other *site) float64 {
			if other == s || other.possibleOutages.overlaps(window) {
				return 0
			}
			return other.getLeastConfirmedShare(r.repliedAt)
		})
		return lacksContact || remaining.sumOutside(noRegion) < u.addLosses(float64(commitment))
	case r.Reserve != nil:
		target := *s.findState(r.repliedAt)
		target.ClientReserve = r.Reserve.ClientReserve
		exceedsCapacity = target.getTotalFloor() > s.getUsableCapacity() ||
			u.getRequirement(float64(commitment)) > u.shareCapacityWh+float64(least)
	}
	return u.quorumLosses.overlaps(r.getInterval().extendBack(recoveryTime-electionTime)) ||
		greatest > 0 && lacksContact || least < 0 && exceedsCapacity
}

// checkSavedVersions checks that each saved change had a majority, and a version above that of every
// change saved before it was sent. A log that lost a saved entry reuses its version.
func (a *analysis) checkSavedVersions(saved []request) {
	replied := slices.Clone(saved)
	slices.SortStableFunc(replied, func(x, y request) int { return cmp.Compare(x.repliedAt, y.repliedAt) })
	slices.SortStableFunc(saved, func(x, y request) int { return cmp.Compare(x.SentAt, y.SentAt) })
	var newest history.Version
	for _, r := range saved {
		for ; replied[0].repliedAt < r.SentAt; replied = replied[1:] {
			if newest.Before(replied[0].Version) {
				newest = replied[0].Version
			}
		}
		if a.countCheck(SavedAndOrdered, !newest.Before(r.Version)) {
			a.addViolation(
				SavedAndOrdered,
				r.repliedAt,
				"%s was saved at version %v, although version %v was saved before it was sent",
				r,
				r.Version,
				newest,
			)
		}
		if a.lacksQuorum(r.getInterval()) {
			a.addViolation(
				SavedAndOrdered,
				r.repliedAt,
				"%s was saved without a majority of the %d replicas",
				r,
				a.run.ReplicaCount,
			)
		}
	}
}
