package session

import (
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

// reportsPerRenewal is the number of Reports after a renewal from which a large fleet's next one cannot wait.
const reportsPerRenewal = uint64(lease.LargeFleetRenewalInterval / lease.ReportInterval)

// renewalMode is the way in which an envelope that only renews the previous one reaches the site.
// See journal/gateway-packets.md.
type renewalMode uint8

const (
	// renewalAnswered is sent at once, and answered with a Status.
	renewalAnswered renewalMode = iota
	// renewalUnanswered is sent at once, and acknowledged by the next Report. If it is lost, that Report's Receipt
	// repeats it, and the site then states its new lease end in a Status. In a large fleet it is rare, so the channel
	// retries it, unless the node is overloaded.
	renewalUnanswered
	// renewalDeferred travels with the Receipt of the next Report, so it costs no packet.
	renewalDeferred
)

// selectRenewalMode saves packets only if the site follows the envelope that it was sent. That envelope must cover the
// lease end which the newest Report has stated and, for a deferred renewal, that of the next Report (D3).
func (s *Session) selectRenewalMode() renewalMode {
	status, lastCovered := &s.record.Status, s.sentAnchor.Sequence+lease.MaxAnchorLag
	switch {
	case status.Mode != wire.ModeLeased, status.Limit == wire.LimitNoContact, status.Version.Before(s.solicitedVersion),
		status.Anchor.BootID != s.sentAnchor.BootID, status.Anchor.Sequence > lastCovered:
		return renewalAnswered
	case status.Anchor.Sequence == lastCovered,
		s.outbox.isFleetLarge && status.Anchor.Sequence >= s.renewedAtSequence+reportsPerRenewal:
		return renewalUnanswered
	default:
		return renewalDeferred
	}
}
