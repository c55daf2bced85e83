package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// echoTimeMargin covers the amount by which the ContactAt of another node's record understates the time of a send.
const echoTimeMargin = 100 * time.Millisecond

// downlinkEvidence shows whether messages still reach a region. After a cut of only that direction, its sites report
// for up to 5 s, and each looks responsive until it misses an envelope of its own.
type downlinkEvidence struct {
	// echoedAt is the send time of the newest message that any of its sites has echoed.
	echoedAt units.Instant
	// lostAt is the send time of the first envelope after echoedAt whose acknowledgement is overdue, or else zero.
	lostAt units.Instant
}

func (e *downlinkEvidence) recordEcho(record *contact.StatusRecord) {
	e.echoedAt = max(e.echoedAt, record.ContactAt)
	if e.echoedAt.Add(echoTimeMargin) >= e.lostAt {
		e.lostAt = 0
	}
}

// hasFailedBefore reports whether the region's statuses, which arrived until cutAt, lack an echo that was due by then.
// A report echoes the Receipt of the previous one.
func (e *downlinkEvidence) hasFailedBefore(cutAt units.Instant, answerTimeout time.Duration) bool {
	return cutAt.Sub(e.echoedAt) > lease.ReportInterval+answerTimeout ||
		e.lostAt != 0 && cutAt.Sub(e.lostAt) > answerTimeout
}

// hasLostDownlink reports whether the newest status of a site lacks an echo that was due. It can have received a later
// envelope only if its downlink returned just as its reports ended.
func hasLostDownlink(record *contact.StatusRecord) bool {
	return record.ReceivedAt.Sub(record.ContactAt) > lease.ReportInterval+record.GetAnswerTimeout()
}

// recordLostEnvelope examines a site that has just ceased to be responsive.
func (l *leader) recordLostEnvelope(view *View, index units.SiteIndex) {
	record, evidence := &view.Records[index], &l.dispatch.regions[l.State.Ledger.Rows[index].Region].contact.downlink
	if !record.IsOverdue || evidence.lostAt != 0 || !record.Status.Version.Before(l.State.Sites[index].Version) {
		return
	}
	for _, round := range l.recentRounds {
		if _, exists := round.findSetpoints(index); exists && record.Status.Version.Before(round.version) {
			if round.appliedAt > evidence.echoedAt.Add(echoTimeMargin) {
				evidence.lostAt = round.appliedAt
			}
			return
		}
	}
}

// isSuspect reports whether the region has lost an envelope, has echoed no later message, and still has sites that
// look responsive.
func (r *regionState) isSuspect(now units.Instant) bool {
	return r.contact.downlink.lostAt != 0 && !r.contact.isCut && now.Sub(r.contact.downlink.echoedAt) < contact.Timeout
}

func (s *dispatchState) hasSuspectDownlink(now units.Instant) bool {
	return slices.ContainsFunc(s.regions, func(region regionState) bool { return region.isSuspect(now) })
}

// holdSuspectMembers removes the selected sites of suspect regions from the first tier of a correction.
func (s *dispatchState) holdSuspectMembers(now units.Instant) {
	for member := range s.members {
		if site := &s.sites[member]; s.regions[scopetree.GetRegion(site.Region)].isSuspect(now) {
			current := site.Available.Clamp(site.Current)
			site.Sustained = lease.PowerRange{Min: current, Max: current}
		}
	}
}
