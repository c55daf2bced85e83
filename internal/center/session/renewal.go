package session

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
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
		s.outbox.isFleetLarge && status.Anchor.Sequence >= s.renewedAtSequence+reportsPerRenewal, s.isAfterStall():
		return renewalUnanswered
	default:
		return renewalDeferred
	}
}

// stallRecoveryTime is the time in which a node reads the envelopes that were committed during its stall.
const stallRecoveryTime = time.Second

// RecordPoll takes the times of two consecutive reads of the sites' sockets. In a stall of a report interval, the
// socket of a large node overflows, and the Reports that its renewals wait for are lost. It therefore sends those at
// once, unless it is late all the time, because that would add packets. Calls must not overlap.
func (t *Table) RecordPoll(now, previousAt units.Instant) {
	wasLate := t.pollGap >= overloadLag
	if t.pollGap = now.Sub(previousAt); t.pollGap < lease.ReportInterval || wasLate {
		if t.isAfterStall.Load() && now >= t.stallRecoveryEnd {
			t.isAfterStall.Store(false)
		}
		return
	}
	t.stallRecoveryEnd = now.Add(stallRecoveryTime)
	t.isAfterStall.Store(true)
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for session := range t.primaries.iterateSessions {
		session.updateOutbox(func(*outbox) {})
	}
}

// isAfterStall needs s.mutex.
func (s *Session) isAfterStall() bool { return s.outbox.isFleetLarge && s.table.isAfterStall.Load() }
