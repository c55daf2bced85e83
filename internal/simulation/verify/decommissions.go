package verify

import (
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// decommission is the end of a site's service. Its times are endOfTime for a site that stays in service.
type decommission struct {
	// decommissionedAt is the earliest time at which the site may have been retired or revoked.
	decommissionedAt units.Instant
	// retiredAt is the time from which the site is surely retired, and counts toward no reserve total.
	retiredAt    units.Instant
	mayBeRetired bool
	// offlineEnd is the result of findOfflineEnd for a site that may be retired, and otherwise zero.
	offlineEnd units.Instant
}

func (d decommission) mayBeDecommissioned() bool { return d.decommissionedAt != endOfTime }

// indexDecommissions returns, for each retirement or revocation that was not refused, the endless loss of contact that
// it causes. The loss is sure only after a saved request.
func (a *analysis) indexDecommissions(requests []request) (outages []*history.Fault, err error) {
	for _, s := range a.sites {
		s.decommission = decommission{decommissionedAt: endOfTime, retiredAt: endOfTime}
	}
	for _, r := range requests {
		if r.Decommission == nil {
			continue
		}
		s, err := a.findSite(r.Decommission.Site)
		if err != nil {
			return nil, err
		}
		if r.Outcome == history.Refused {
			continue
		}
		savedAt := endOfTime
		if r.Outcome == history.Saved {
			savedAt = r.repliedAt
		}
		s.decommissionedAt = min(s.decommissionedAt, r.SentAt)
		if r.Decommission.IsRetirement {
			s.retiredAt, s.mayBeRetired = min(s.retiredAt, savedAt), true
			s.offlineEnd = s.findOfflineEnd()
		}
		outages = append(outages, &history.Fault{
			Action: history.IsolateSites, Sites: []string{s.id}, Churn: true,
			Start: r.SentAt, AppliedAt: min(savedAt.Add(evidenceAge), endOfTime), UndoAt: endOfTime, End: endOfTime,
		})
	}
	return outages, nil
}

// getDepartureTime returns the time from which the site's power is not the fleet's: it is retired, has no lease, and
// has delivered the last of its offline timetable.
func (s *site) getDepartureTime() units.Instant {
	if lease, isLeased := s.leases.findOverlap(interval{s.retiredAt, s.retiredAt}); isLeased {
		return max(lease.end, s.offlineEnd)
	}
	return max(s.retiredAt, s.offlineEnd)
}
