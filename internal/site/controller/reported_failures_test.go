package controller

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// These tests repeat the schedules of failures in other systems. See docs/verification.md.

func TestDelayedOrReplayedGrantEndsWithItsAnchor(t *testing.T) {
	for _, delaySeconds := range []time.Duration{0, 27, 29, 31, 120} {
		f := newFixture(t, 2*testFloor)
		envelope, sentAt := f.createEnvelope(testFloor, testPower), f.now
		f.advanceTime(delaySeconds * time.Second)
		for attempt := range uint64(40) {
			envelope.Version.Index += attempt % 2 // A new version with the same anchor extends nothing either.
			previous := f.getStatus()
			status, isLive := f.grantEnvelope(envelope), f.now.Sub(sentAt) < 28*time.Second
			assertEqual(t, "Sequence", status.Sequence, previous.Sequence+1)
			assertEqual(t, "is leased", status.Mode == wire.ModeLeased, isLive)
			assertEqual(t, "is discharging", f.getTruePower() > 0, isLive)
			f.advanceTime(time.Second)
		}
	}
}

// A center of another release could ask for a longer lease than its successor waits for.
func TestSiteLimitsTheDurationOfAGrant(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	envelope := f.createEnvelope(testFloor, testPower)
	envelope.Duration = time.Hour
	assertEqual(t, "Mode", f.grantEnvelope(envelope).Mode, wire.ModeLeased)
	f.advanceTime(lease.Duration)
	assertEqual(t, "final Mode", f.getStatus().Mode, wire.ModeFallback)
}

func TestFloorHoldsIfControllerIsPausedJustAboveIt(t *testing.T) {
	for headroom := units.WattHours(50); headroom <= 1000; headroom += 50 {
		for runTime := time.Duration(0); runTime <= 12*time.Second; runTime += 500 * time.Millisecond {
			f := newFixture(t, testFloor+2*testGuardBand+headroom)
			assertInRange(t, "Power", f.grantEnvelope(f.createEnvelope(testFloor, testPower)).Power, 1, testPower)
			f.advanceTime(runTime)
			f.now = f.now.Add(10 * time.Minute)
			assertInRange(t, "lowest charge", f.computeMinCharge(), testFloor+testGuardBand, testCapacity)
		}
	}
}
