package round

import (
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// minAnswerTimeout and answerTimeoutPerSite give the time, beyond two round trips, in which a site must
// answer an envelope or send a due report. A false alarm only moves power between sites.
const (
	minAnswerTimeout     = 400 * time.Millisecond
	answerTimeoutPerSite = 10 * time.Microsecond
)

// delivery tracks the envelopes that a site has yet to acknowledge.
type delivery struct {
	// oldest is the oldest unacknowledged envelope and newest the last one sent. A zero sentAt means none.
	oldest, newest sentEnvelope
}

type sentEnvelope struct {
	version lease.Version
	sentAt  units.Instant
}

func (d *delivery) recordSend(version lease.Version, now units.Instant) {
	d.newest = sentEnvelope{version: version, sentAt: now}
	if d.oldest.sentAt == 0 {
		d.oldest = d.newest
	}
}

// isOverdue discards the envelopes that record answers, and reports whether another is older than timeout.
func (d *delivery) isOverdue(record *contact.StatusRecord, now units.Instant, timeout time.Duration) bool {
	// Later contact also answers an envelope: the site ignored it, or it was lost with a connection.
	for d.oldest.sentAt != 0 && (!record.Status.Version.Before(d.oldest.version) || record.ContactAt > d.oldest.sentAt.Add(timeout)) {
		d.oldest, d.newest = d.newest, sentEnvelope{}
	}
	return d.oldest.sentAt != 0 && now.Sub(d.oldest.sentAt) > timeout
}

// isResponsive reports whether an envelope for the site can be expected to take effect at once.
// It detects a loss of contact sooner than contact.Timeout does.
func (l *leader) isResponsive(view *View, site units.SiteIndex) bool {
	record := &view.Records[site]
	timeout := l.scaleBySiteCount(minAnswerTimeout, answerTimeoutPerSite) + 2*record.GetRoundTrip()
	return !l.deliveries[site].isOverdue(record, view.Now, timeout) && record.IsReachable(view.Now) && !record.Disconnected &&
		view.Now.Sub(record.ReceivedAt) < lease.ReportInterval+timeout && l.Contacts.IsNodeAlive(record.Node, view.Now)
}
