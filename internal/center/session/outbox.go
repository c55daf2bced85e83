package session

import (
	"errors"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// outbox holds a session's unsent messages. A newer message replaces an older one, so its size is bounded.
type outbox struct {
	grant wire.Grant
	// probe is due if its token is not zero.
	probe wire.Probe
	// maxProbeToken is the highest token of any probe of the session.
	maxProbeToken uint64
	// receipt collects ranges until it is due.
	receipt                                 wire.Receipt
	isGrantDue, isReceiptDue, isTakeoverDue bool
	answersBacklog, isBacklogWithinRate     bool
	refusal                                 error
	// placementFrames holds Move and Watch, which always use the stream.
	placementFrames []byte
}

// updateOutbox runs update, and requests a drain if messages are then due.
func (s *Session) updateOutbox(update func(*outbox)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	o := &s.outbox
	if o.refusal != nil {
		return
	}
	update(o)
	if max(len(o.receipt.Saved), len(o.receipt.Dropped)) > wire.MaxReceiptRanges {
		o.refusal = errors.New("the readings form too many ranges for one receipt")
	}
	if o.isGrantDue || o.probe.Token != 0 || o.isReceiptDue || o.isTakeoverDue || o.placementFrames != nil ||
		o.refusal != nil {
		s.output.RequestDrain()
	}
}

// Refuse sends reason and then closes the connection.
func (s *Session) Refuse(reason error) { s.updateOutbox(func(o *outbox) { o.refusal = reason }) }

func (s *Session) queueEnvelope(envelope *lease.Envelope) {
	s.updateOutbox(func(o *outbox) {
		if o.grant.Envelope.Version.Before(envelope.Version) {
			o.grant.Envelope, o.isGrantDue = *envelope, true
		}
	})
}

// DrainOutbox appends the due frames to frames, and returns the reason if they end the session.
func (s *Session) DrainOutbox(now units.Instant, frames []byte) (_ []byte, refusal error) {
	s.retryHello(now)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	o := &s.outbox
	if s.welcome != nil {
		frames = wire.AppendFrame(frames, s.welcome)
		s.welcome = nil
	}
	if o.refusal != nil {
		return wire.AppendFrame(frames, &wire.Refusal{Reason: o.refusal.Error(),
			IsRevocation: errors.Is(o.refusal, ErrRevoked), IsSpareLimit: errors.Is(o.refusal, errSpareFull)}), o.refusal
	}
	o.grant.Stamp, o.probe.Stamp, o.receipt.Stamp = now, now, now
	if o.isTakeoverDue && s.welcomedAt == 0 {
		frames = wire.AppendFrame(frames, &wire.Takeover{})
	}
	frames, o.placementFrames = append(frames, o.placementFrames...), nil
	if o.isGrantDue {
		frames = s.appendMessage(frames, &o.grant, s.table.loss.countCopies(s.sentSetpoint, &o.grant.Envelope))
		s.sentSetpoint = o.grant.Envelope.Setpoint
		s.solicitedCount++
	}
	if o.probe.Token != 0 {
		frames = s.appendMessage(frames, &o.probe, 0)
		s.solicitedCount++
	}
	if s.confirmation.Version != (lease.Version{}) {
		frames = s.appendMessage(frames, &s.confirmation, 0)
		s.confirmation = wire.Confirmation{}
	}
	if o.isReceiptDue || s.isReportUnanswered {
		o.receipt.IsIsolated = s.table.isIsolated.Load()
		frames = s.appendMessage(frames, &o.receipt, 0)
		o.receipt.Saved, o.receipt.Dropped = o.receipt.Saved[:0], nil
		s.isBacklogInFlight, o.answersBacklog = s.isBacklogInFlight && !o.answersBacklog, false
		o.isReceiptDue, s.isReportUnanswered = false, false
	}
	o.probe.Token, o.isGrantDue, o.isTakeoverDue = 0, false, false
	return s.flushChannel(now, frames), nil
}
