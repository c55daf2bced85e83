package session

import (
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// prolongation times the repetitions of a Grant whose lapse no Confirmation is asked for (D2). The site's own node
// sends them, so they need neither a log entry nor a leader. See journal/step-lapses.md.
type prolongation struct {
	// sentAt is the stamp of the newest Grant, and dueAt the time of its repetition, or zero.
	sentAt, dueAt units.Instant
}

func newProlongation(lapse *lease.Lapse, now units.Instant) prolongation {
	if !lapse.NeedsProlongation() {
		return prolongation{}
	}
	// The rest of the timeout, with the round trip that the site adds to it, covers the retry of a lost packet.
	return prolongation{sentAt: now, dueAt: now.Add(lapse.Timeout * 2 / 3)}
}

// getProlongationTime returns the time at which the Grant is to be repeated, or zero. A site that has not answered the
// previous one gets none, so that its step also lapses in a cut of the uplink alone.
func (s *Session) getProlongationTime() units.Instant {
	if s.record.ContactAt < s.prolongation.sentAt || s.record.Status.Limit == wire.LimitNoContact {
		return 0
	}
	return s.prolongation.dueAt
}

// queueProlongation makes the Grant due again if it is time. An isolated node waits, because a leader that cannot hear
// it counts on the lapse (D3). The caller holds s.mutex.
func (s *Session) queueProlongation(now units.Instant) {
	switch dueAt := s.getProlongationTime(); {
	case dueAt == 0 || now < dueAt:
	case s.table.isIsolated.Load() && !s.table.isMajorityStopped.Load():
		s.prolongation.dueAt = now.Add(contact.FlushInterval)
	default:
		s.outbox.isGrantDue = true
	}
}
