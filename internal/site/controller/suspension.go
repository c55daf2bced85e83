package controller

import (
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

func (s *Site) suspendOrAbortSession(reason error) {
	if s.session.connection.Suspend(reason) {
		s.suspended, s.session = s.session, nil
	} else {
		s.abortSession(reason)
	}
}

// RequestResumption sends a Status in the suspended session. Its echo is old, so the node answers with a Receipt.
func (s *Site) RequestResumption() {
	s.session = s.suspended
	s.sendStatus()
	s.session = nil
}

// ResumeSession continues the suspended session with a Report. newest is the last of the messages that have just
// arrived, which the caller then passes to HandleMessage. The spool is sent after backlogDelay.
func (s *Site) ResumeSession(now Time, newest wire.Message, backlogDelay time.Duration) {
	resumed := *s.suspended // A load of the spool that is still running then has no effect.
	resumed.unansweredSince, resumed.isAnswered = 0, false
	resumed.upload = upload{mayHaveBacklog: true, isDeferred: true, deferredUntil: now.Instant.Add(backlogDelay)}
	// The stream may still deliver Receipts from before the suspension. The answer to that Report has a later stamp.
	elapsed := now.Instant.Sub(resumed.echo.ReceivedAt)
	resumed.isResumed, resumed.receiptStamp = true, resumed.echo.Stamp.Add(elapsed-lease.BoundDrift(elapsed))
	if receipt, isReceipt := newest.(*wire.Receipt); isReceipt { // It must not count as the answer to that Report.
		resumed.recordStamp(now, receipt.Stamp)
		resumed.receiptStamp = max(resumed.receiptStamp, receipt.Stamp)
	}
	s.session, s.suspended = &resumed, nil
	s.config.Record(history.Record{Session: new(resumed.started)})
	s.controller.runStep(now, false)
	s.reportReading()
}

// RecoverFromLoss sends a Report after the Connection has dropped Reports or Statuses. Their readings join the backlog.
func (s *Site) RecoverFromLoss(now Time) {
	upload := &s.session.upload
	upload.live, upload.mayHaveBacklog, upload.isDeferred = nil, true, true
	s.controller.runStep(now, false)
	s.reportReading()
}
