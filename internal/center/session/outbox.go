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
	// offlineVersion is that of the newest envelope with an offline timetable.
	offlineVersion lease.Version
	// stepClass and copyCount belong to the steps that grant makes.
	stepClass StepClass
	copyCount int
	// isRenewalWaiting is set while grant is unsent and only renews the sent envelope.
	isRenewalWaiting bool
	// renewalMode is the result of Session.selectRenewalMode at the newest drain.
	renewalMode renewalMode
	// isFleetLarge is set by the first Watch. The leader then keeps lease.LargeFleetRenewalInterval.
	isFleetLarge bool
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
	if o.isGrantDue || o.copyCount > 0 || o.probe.Token != 0 || o.isReceiptDue || o.isTakeoverDue ||
		o.placementFrames != nil || o.refusal != nil ||
		o.isRenewalWaiting && (o.renewalMode == renewalUnanswered || s.isAfterStall()) {
		s.output.RequestDrain()
	}
}

// Refuse sends reason and then closes the connection.
func (s *Session) Refuse(reason error) { s.updateOutbox(func(o *outbox) { o.refusal = reason }) }

// storeEnvelope makes envelope the next Grant unless it is outdated, and returns the magnitude of its step.
// The caller then calls releaseEnvelope or DrainOutbox.
func (s *Session) storeEnvelope(envelope *lease.Envelope) (step units.Watts) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	o := &s.outbox
	switch previous := &o.grant.Envelope; {
	case !previous.Version.Before(envelope.Version):
		return 0
	case envelope.IsRenewalOf(previous):
		o.isRenewalWaiting, o.isGrantDue = true, o.isGrantDue || o.renewalMode == renewalAnswered
	default:
		step, o.isGrantDue = measureStep(previous, envelope), true
	}
	o.grant.Envelope = *envelope
	if envelope.Offline.IsSet() {
		o.offlineVersion = envelope.Version
	}
	return step
}

// releaseEnvelope requests the drain of a stored envelope, with copyCount copies.
func (s *Session) releaseEnvelope(class StepClass, copyCount int) {
	s.updateOutbox(func(o *outbox) { o.stepClass, o.copyCount = max(o.stepClass, class), max(o.copyCount, copyCount) })
}

// GetStepClass returns the class of the largest step whose Grant or copies are unsent.
func (s *Session) GetStepClass() StepClass {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.outbox.stepClass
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
		return wire.AppendFrame(frames, &wire.Refusal{
			Reason: o.refusal.Error(),
			IsRevocation: errors.Is(
				o.refusal,
				ErrRevoked,
			),
			IsSpareLimit: errors.Is(o.refusal, errSpareFull),
		}), o.refusal
	}
	o.grant.Stamp, o.probe.Stamp, o.receipt.Stamp = now, now, now
	if o.isTakeoverDue && s.welcomedAt == 0 {
		frames = wire.AppendFrame(frames, &wire.Takeover{})
	}
	frames, o.placementFrames = append(frames, o.placementFrames...), nil
	s.queueProlongation(now)
	frames = s.appendGrant(now, frames)
	if o.probe.Token != 0 {
		frames = s.appendMessage(frames, &o.probe)
		s.solicitedCount++
	}
	if s.confirmation.Version != (lease.Version{}) {
		frames = s.appendMessage(frames, &s.confirmation)
		s.confirmation = wire.Confirmation{}
	}
	if o.isReceiptDue || s.isReportUnanswered {
		o.receipt.IsIsolated = s.table.isIsolated.Load()
		frames = s.appendMessage(frames, &o.receipt)
		o.receipt.Saved, o.receipt.Dropped = o.receipt.Saved[:0], nil
		s.isBacklogInFlight, o.answersBacklog = s.isBacklogInFlight && !o.answersBacklog, false
		o.isReceiptDue, s.isReportUnanswered = false, false
	}
	o.probe.Token, o.isTakeoverDue = 0, false
	frames = s.flushChannel(now, frames)
	o.copyCount = 0
	if !s.HasCopies() {
		o.stepClass = 0
	}
	return frames, nil
}

// appendGrant sends the envelope if it is due. The caller holds s.mutex.
func (s *Session) appendGrant(now units.Instant, frames []byte) []byte {
	o, envelope := &s.outbox, &s.outbox.grant.Envelope
	o.grant.CancelsLapse = s.table.isMajorityStopped.Load()
	o.grant.KeepsFloors = s.table.keepsFloors.Load()
	mode := s.selectRenewalMode()
	o.grant.IsRenewal = o.isRenewalWaiting && !o.isGrantDue && (s.isReportUnanswered || mode == renewalUnanswered)
	if o.isGrantDue || o.isRenewalWaiting && (o.grant.IsRenewal || mode == renewalAnswered) {
		frames = s.appendMessage(frames, &o.grant)
		needsRetries := o.isFleetLarge && !s.table.IsOverloaded(now)
		if o.grant.IsRenewal && !s.isReportUnanswered && !needsRetries && s.channel != nil && s.channel.IsUp() {
			s.channel.DeferAcknowledgement()
		}
		if envelope.Anchor != s.sentAnchor {
			s.renewedAtSequence = s.record.Status.Anchor.Sequence
		}
		o.isGrantDue, o.isRenewalWaiting, s.sentAnchor = false, false, envelope.Anchor
		s.prolongation = newProlongation(&envelope.Lapse, now)
		if !o.grant.IsRenewal {
			s.solicitedVersion = envelope.Version
			s.solicitedCount++
			if s.record.IsKnown() { // The envelope that follows Welcome may be for an earlier boot.
				s.table.config.Handler.HandleEnvelopeSent(s.site.Index, envelope.Version, now)
				s.delivery.recordEnvelope(envelope.Version, now)
			}
		}
	}
	o.renewalMode = s.selectRenewalMode()
	return frames
}
