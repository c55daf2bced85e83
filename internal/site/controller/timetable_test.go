package controller

import (
	"io"
	"testing"
	"time"

	"pgregory.net/rapid"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/siteconfig"
)

func TestConfirmedTimetableRunsWithoutContactUntilTheLeaseEnds(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	envelope, anchoredAt := f.createEnvelope(testFloor, testPower), f.now
	envelope.Changes = lease.PowerChanges{{Offset: 11 * time.Second, Power: -testPower}, {Offset: 20 * time.Second, Power: 1000}}
	f.grantEnvelope(envelope)
	f.advanceTime(700 * time.Millisecond)
	f.isNodeSilent = true
	previous := testPower
	for _, change := range append(envelope.Changes.List(), lease.PowerChange{Offset: 27700 * time.Millisecond}) {
		f.advanceTime(anchoredAt.Add(change.Offset).Sub(f.now) - 1)
		assertEqual(t, "true power before the change", f.getTruePower(), previous)
		f.advanceTime(1)
		assertEqual(t, "true power at the change", f.getTruePower(), change.Power)
		previous = change.Power
	}
}

func TestUnconfirmedStepIsWithdrawnUntilAReportIsAnswered(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.renewLease(testFloor, testPower/2, lease.RenewalInterval)
	f.isNodeSilent = true
	f.grantEnvelope(f.createEnvelope(testFloor, testPower))
	assertEqual(t, "provisional power", f.getTruePower(), testPower)
	f.advanceTime(1300 * time.Millisecond)
	assertEqual(t, "power without a Receipt", f.getTruePower(), testPower/2)
	assertEqual(t, "Limit", f.getStatus().Limit, wire.LimitNoContact)
	f.connectSite(testClusterID)
	assertEqual(t, "IsInDoubt before the Receipt", f.getStatus().Statement.IsInDoubt, true)
	f.deliverMessage(&wire.Receipt{Stamp: f.now})
	assertEqual(t, "power after the Receipt", f.getTruePower(), testPower)
	assertEqual(t, "IsInDoubt after the Receipt", f.getStatus().Statement.IsInDoubt, false)
}

func TestOnlyARevocationEndsTheLeaseEarly(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.renewLease(testFloor, testPower, lease.RenewalInterval)
	f.deliverMessage(&wire.Refusal{Reason: "retired"})
	f.site.HandleFailure(f.getTime(), io.EOF)
	assertEqual(t, "Goodbye count", len(listMessages[*wire.Goodbye](f.connection)), 1)
	f.advanceTime(10 * time.Second)
	assertEqual(t, "true power after other failures", f.getTruePower(), testPower)
	f.connectSite(testClusterID)
	f.deliverMessage(&wire.Refusal{IsRevocation: true})
	assertEqual(t, "true power after the revocation", f.getTruePower(), 0)
	f.connectSite(testClusterID)
	assertEqual(t, "Mode", f.getStatus().Mode, wire.ModeFallback)
	assertEqual(t, "Held", f.getStatus().Held, testFloor)
}

// A site is cut off after random envelopes. Its battery must do what its last status stated.
func TestCutOffSiteFollowsItsStatement(t *testing.T) {
	const timeTolerance = 300 * time.Millisecond
	rapid.Check(t, func(t *rapid.T) {
		drawPower := func() units.Watts { return units.Watts(rapid.IntRange(-3, 3).Draw(t, "power")) * testPower / 3 }
		drawDuration := func(maxMillis int) time.Duration {
			return time.Duration(rapid.IntRange(1, maxMillis).Draw(t, "milliseconds")) * time.Millisecond
		}
		headroom := rapid.SampledFrom([]units.WattHours{-2500, 2500, 50_000}).Draw(t, "headroom")
		f := newFixtureWithBattery(t, siteconfig.Battery{
			Capacity: testCapacity, RatedPower: testPower, InitialCharge: testFloor + headroom, Load: testPower,
		})
		demand := lease.MeterLimit{IsSet: rapid.Bool().Draw(t, "hasDemandLimit"), Power: testPower / 2}
		for range rapid.IntRange(1, 8).Draw(t, "envelopeCount") {
			envelope := f.createEnvelope(testFloor, drawPower())
			envelope.Changes[0] = lease.PowerChange{Offset: drawDuration(8000), Power: drawPower()}
			envelope.FallbackPower, envelope.Meter.FallbackDemand = envelope.Power, demand
			f.grantEnvelope(envelope)
			f.advanceTime(drawDuration(2500))
		}
		status := f.getStatus()
		f.site.HandleDisconnect()
		for range 200 {
			f.advanceTime(200 * time.Millisecond)
			offset, stated := f.now.Sub(status.SampledAt), &status.Statement.Power
			if stated.GetNextChange(offset-timeTolerance) > offset+timeTolerance {
				expected := stated.GetPower(offset)
				assertInRange(t, "true power", f.getTruePower(), expected-testPower/50, expected+testPower/50)
			}
		}
	})
}

func TestOldEnvelopeAtAReconnectDoesNotShortenTheRenewal(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	old := f.createEnvelope(testFloor, 0)
	f.advanceTime(27 * time.Second)
	f.connectSite(testClusterID)
	f.grantEnvelope(old)
	f.deliverMessage(&wire.Receipt{Stamp: f.now})
	status := f.grantEnvelope(f.createEnvelope(testFloor, 0))
	assertEqual(t, "remaining lease", status.LeaseEnd.Sub(f.now), lease.ContactDuration)
}

func TestFrequentStepsAreFollowedButRarelyConfirmed(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	for step := range units.Watts(100) {
		f.grantEnvelope(f.createEnvelope(testFloor, 1000+step))
		f.advanceTime(time.Second)
		assertEqual(t, "true power", f.getTruePower(), 1000+step)
	}
	doubtCount := 0
	for _, report := range listMessages[*wire.Report](f.connection) {
		if report.Status.Statement.IsInDoubt {
			doubtCount++
		}
	}
	assertInRange(t, "count of reports in doubt", doubtCount, 5, 10)
	f.advanceTime(3 * time.Second)
	f.isNodeSilent = true
	f.advanceTime(15 * time.Second)
	assertEqual(t, "true power without contact", f.getTruePower(), 1099)
}

func TestRepeatedReceiptConfirmsNoLaterStep(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	receipt := &wire.Receipt{Stamp: f.now}
	f.deliverMessage(receipt)
	f.isNodeSilent = true
	f.grantEnvelope(f.createEnvelope(testFloor, testPower))
	f.advanceTime(500 * time.Millisecond)
	f.deliverMessage(receipt)
	f.advanceTime(time.Second)
	assertEqual(t, "true power", f.getTruePower(), 0)
}
