package controller

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// suspendSession silences the node for 8 s, and returns the start of that silence.
func (f *fixture) suspendSession() (silentFrom units.Instant) {
	silentFrom, f.isNodeSilent, f.connection.canSuspend = f.now, true, true
	f.advanceTime(8 * time.Second)
	assertEqual(f.t, "is suspended", f.site.suspended != nil, true)
	return silentFrom
}

func (f *fixture) resumeSession(newest wire.Message) {
	f.site.ResumeSession(f.getTime(), newest, 0)
	f.deliverMessage(newest)
}

// After a cut of the downlink, the stream delivers the Receipts of the two Reports before the suspension.
func TestReceiptFromBeforeAResumptionConfirmsNoLaterReport(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.grantEnvelope(f.createEnvelope(testFloor, 0))
	f.advanceTime(3 * time.Second)
	silentFrom, contactEnd := f.suspendSession(), f.site.controller.contactEnd
	f.resumeSession(&wire.Receipt{Stamp: silentFrom.Add(time.Second)})
	f.deliverMessage(&wire.Receipt{Stamp: silentFrom.Add(3 * time.Second)})
	assertEqual(t, "end of contact", f.site.controller.contactEnd, contactEnd)
	assertEqual(t, "is answered", f.site.session.isAnswered, false)

	f.deliverMessage(&wire.Receipt{Stamp: f.now})
	assertEqual(t, "is contact extended by the answer", f.site.controller.contactEnd > contactEnd, true)
}

func TestResumedSessionIsRecordedWithItsAuthority(t *testing.T) {
	f := newFixture(t, testFloor)
	f.site.HandleDisconnect()
	f.site.StartSession(f.getTime(), f.connection, &wire.Welcome{Node: 4, Stamp: f.now}, 0, 2)
	f.advanceTime(3 * time.Second)
	f.suspendSession()
	f.records = nil
	f.resumeSession(&wire.Receipt{Stamp: f.now})
	assertEqual(t, "recorded session", *f.records[0].Session, history.Session{Node: 4, AuthorityGeneration: 2})
}
