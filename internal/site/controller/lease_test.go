package controller

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestGrantIsAcknowledgedAfterTheCommand(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	envelope := f.createEnvelope(testFloor, testPower)
	envelope.Power.Max = testPower / 2
	status := f.grantEnvelope(envelope)
	assertEqual(t, "true power", f.getTruePower(), testPower/2)
	assertEqual(t, "Power", status.Power, testPower/2)
	assertEqual(t, "Limit", status.Limit, wire.LimitPower)
	assertEqual(t, "Version", status.Version, envelope.Version)
	assertEqual(t, "Held", status.Held, testFloor)
	assertEqual(t, "Available", status.Available, envelope.Power)
}

func TestInadmissibleEnvelopeIsAnsweredButNotApplied(t *testing.T) {
	for name, modify := range map[string]func(*fixture, *lease.Envelope){
		"equal version":  func(_ *fixture, e *lease.Envelope) { e.Version.Index-- },
		"older epoch":    func(_ *fixture, e *lease.Envelope) { e.Version = lease.Version{Index: 1000} },
		"other boot":     func(_ *fixture, e *lease.Envelope) { e.Anchor.BootID++ },
		"unsent anchor":  func(_ *fixture, e *lease.Envelope) { e.Anchor.Sequence++ },
		"other cluster":  func(_ *fixture, e *lease.Envelope) { e.ClusterID++ },
		"negative share": func(_ *fixture, e *lease.Envelope) { e.Floors.Share = -1 },
		"floor overflow": func(_ *fixture, e *lease.Envelope) { e.Floors.Share = 1<<63 - 1 },
		"empty range":    func(_ *fixture, e *lease.Envelope) { e.Power.Min = e.Power.Max + 1 },
		"expired":        func(f *fixture, _ *lease.Envelope) { f.advanceTime(28 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2*testFloor)
			f.version.Epoch = 1
			applied := f.grantEnvelope(f.createEnvelope(testFloor, 0))
			envelope := f.createEnvelope(0, testPower)
			modify(f, &envelope)
			previous := f.getStatus()
			status := f.grantEnvelope(envelope)
			assertEqual(t, "Sequence", status.Sequence, previous.Sequence+1)
			assertEqual(t, "Version", status.Version, applied.Version)
			assertEqual(t, "Held", status.Held, testFloor)
			assertEqual(t, "true power", f.getTruePower(), 0)
		})
	}
}

// Operators have reported setpoints that outlive the link or the controller that wrote them.
func TestSetpointEndsExactlyWithTheLease(t *testing.T) {
	for _, setpoint := range []units.Watts{testPower, -testPower} {
		f := newFixture(t, 2*testFloor)
		envelope, leaseEnd := f.createEnvelope(testFloor, setpoint), f.now.Add(27700*time.Millisecond)
		f.advanceTime(10 * time.Second)
		f.grantEnvelope(envelope)
		f.advanceTime(leaseEnd.Sub(f.now) - 1)
		assertEqual(t, "true power before the end", f.getTruePower(), setpoint)
		f.now++
		assertEqual(t, "true power at the end, before the controller runs", f.getTruePower(), 0)
		f.advanceTime(0)
		assertEqual(t, "Mode", f.getStatus().Mode, wire.ModeFallback)
		assertEqual(t, "Held", f.getStatus().Held, testFloor)
	}
}

func TestNewerEnvelopeWithOlderAnchorShortensTheLease(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	oldAnchor := f.getStatus().Anchor
	f.advanceTime(27 * time.Second)
	f.grantEnvelope(f.createEnvelope(testFloor, testPower))
	envelope := f.createEnvelope(testFloor, testPower)
	envelope.Anchor = oldAnchor
	assertEqual(t, "Version", f.grantEnvelope(envelope).Version, envelope.Version)
	f.now = f.now.Add(700 * time.Millisecond)
	assertEqual(t, "true power", f.getTruePower(), 0)
}

func TestBatteryStopsWithoutItsController(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	assertEqual(t, "Power", f.grantEnvelope(f.createEnvelope(testFloor, testPower)).Power, testPower)
	f.now = f.now.Add(CommandTimeout)
	assertEqual(t, "true power", f.getTruePower(), 0)
}

func TestRestartRevivesNoLease(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	envelope := f.createEnvelope(testFloor, testPower)
	f.grantEnvelope(envelope)
	f.restartSite()
	status := f.grantEnvelope(envelope)
	assertEqual(t, "Mode", status.Mode, wire.ModeHold)
	assertEqual(t, "true power", f.getTruePower(), 0)
	assertEqual(t, "Held", status.Held, f.getTrueCharge()-testGuardBand)
}

func TestRechargeWithoutItsControllerOutlastsTheLease(t *testing.T) {
	for _, setpoint := range []units.Watts{0, -testPower} {
		f := newFixture(t, testFloor-6*units.KilowattHour)
		f.grantEnvelope(f.createEnvelope(testFloor, setpoint))
		f.now = f.now.Add(2 * time.Minute)
		assertInRange(t, "charge", f.getTrueCharge(), testFloor+testGuardBand, testFloor+2*testGuardBand)
	}
}

func TestRestartLetsARechargeReachTheFloor(t *testing.T) {
	f := newFixture(t, testFloor-6*units.KilowattHour)
	f.grantEnvelope(f.createEnvelope(testFloor, 0))
	f.restartSite()
	assertEqual(t, "Power", f.getStatus().Power, -testPower)
	f.advanceTime(24 * time.Hour)
	assertInRange(t, "charge", f.getTrueCharge(), testFloor, testFloor+3*testGuardBand)
}

func TestFirstEnvelopeReplacesAnInheritedRecharge(t *testing.T) {
	f := newFixture(t, testFloor)
	f.grantEnvelope(f.createEnvelope(2*testFloor, 0))
	f.restartSite()
	f.grantEnvelope(f.createEnvelope(testFloor/2, 0))
	assertEqual(t, "true power", f.getTruePower(), 0)
}
