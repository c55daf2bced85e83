package gateway

import (
	"errors"
	"time"

	"zephra.example/zephra/internal/clock"
	"zephra.example/zephra/internal/lease"
	"zephra.example/zephra/internal/wire"
)

// outbox holds a session's unsent messages. Its size is bounded even if the site never reads.
type outbox struct {
	envelope   *lease.Envelope
	probeToken uint64
	// receipt collects ranges until isReceiptDue.
	receipt      wire.Receipt
	isReceiptDue bool
	refusal      error
}

func (s *session) updateOutbox(update func(*outbox)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	o := &s.outbox
	if o.refusal != nil {
		return
	}
	if update(o); max(len(o.receipt.Saved), len(o.receipt.Dropped)) > wire.MaxReceiptRanges {
		o.refusal = errors.New("the site does not read its receipts")
	}
	if o.envelope != nil || o.probeToken != 0 || o.isReceiptDue || o.refusal != nil {
		select {
		case s.wake <- struct{}{}:
		default:
		}
	}
}

// refuse sends reason and then closes the connection.
func (s *session) refuse(reason error) { s.updateOutbox(func(o *outbox) { o.refusal = reason }) }

func (s *session) queueEnvelope(envelope *lease.Envelope) {
	s.updateOutbox(func(o *outbox) {
		if s.queuedVersion.Before(envelope.Version) {
			o.envelope, s.queuedVersion = envelope, envelope.Version
		}
	})
}

// drainOutbox appends the due frames to buffer. isLast is set after a refusal.
func (s *session) drainOutbox(buffer []byte) (frames []byte, isLast bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	o, stamp := &s.outbox, clock.Now()
	if o.refusal != nil {
		return wire.AppendFrame(buffer, &wire.Refusal{Reason: o.refusal.Error()}), true
	}
	if o.envelope != nil {
		buffer, o.envelope = wire.AppendFrame(buffer, &wire.Grant{Stamp: stamp, Envelope: *o.envelope}), nil
		s.solicitedCount.Add(1)
	}
	if o.probeToken != 0 {
		buffer, o.probeToken = wire.AppendFrame(buffer, &wire.Probe{Stamp: stamp, Token: o.probeToken}), 0
		s.solicitedCount.Add(1)
	}
	if o.isReceiptDue {
		o.receipt.Stamp = stamp
		buffer = wire.AppendFrame(buffer, &o.receipt)
		o.receipt, o.isReceiptDue = wire.Receipt{}, false
	}
	return buffer, false
}

func (s *session) writeMessages() {
	defer s.connection.NetConn().Close()
	var buffer []byte
	for isLast := false; !isLast; {
		<-s.wake
		buffer, isLast = s.drainOutbox(buffer[:0])
		_ = s.connection.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := s.connection.Write(buffer); err != nil {
			return
		}
	}
}
