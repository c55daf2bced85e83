package controller

import (
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

// suspendOrAbortSession aborts a resumed session that has had no Receipt, because a node that the site can only hear
// would otherwise end each of its searches.
func (s *Site) suspendOrAbortSession(reason error) {
	if s.session.hasReceipt && s.session.connection.Suspend(reason) {
		s.session.hasReceipt = false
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
// arrived, which the caller then passes to HandleMessage. Without sendsBacklog, the spool waits for the next session.
func (s *Site) ResumeSession(now Time, newest wire.Message, sendsBacklog bool) {
	resumed := *s.suspended // A load of the spool that is still running then has no effect.
	resumed.unansweredSince, resumed.isAnswered, resumed.upload = 0, false, upload{mayHaveBacklog: sendsBacklog}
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
