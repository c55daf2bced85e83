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
	envelope.Changes = lease.PowerChanges{
		{Offset: 11 * time.Second, Power: -testPower},
		{Offset: 20 * time.Second, Power: 1000},
	}
	f.grantEnvelope(envelope)
	f.advanceTime(700 * time.Millisecond)
	f.isNodeSilent = true
	previous := testPower
	for _, change := range append(envelope.Changes, lease.PowerChange{Offset: 27700 * time.Millisecond}) {
		f.advanceTime(anchoredAt.Add(change.Offset).Sub(f.now) - 1)
		assertEqual(t, "true power before the change", f.getTruePower(), previous)
		f.advanceTime(1)
		assertEqual(t, "true power at the change", f.getTruePower(), change.Power)
		previous = change.Power
	}
}

// createStep returns an envelope for testPower that lapses to half of it after 1 s, unless it is confirmed.
func (f *fixture) createStep() lease.Envelope {
	envelope := f.createEnvelope(testFloor, testPower)
	envelope.Lapse = lease.Lapse{Timeout: time.Second, Step: envelope.Version}
	envelope.Lapse.Setpoints.Initial = testPower / 2
	return envelope
}

func TestUnconfirmedStepLapsesToThePowerThatItsEnvelopeNames(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.renewLease(testFloor, testPower/3, lease.RenewalInterval)
	f.connectSite(testClusterID) // Its round trip is zero.
	olderVersion := f.version
	step := f.createStep()
	status := f.grantEnvelope(step)
	assertEqual(t, "AwaitsConfirmation", status.AwaitsConfirmation, true)
	assertEqual(t, "stated power", status.Statement.Power.GetPower(5*time.Second), testPower)
	assertEqual(
		t,
		"stated power after the lapse",
		status.Statement.PowerAfterLapse.GetPower(5*time.Second),
		testPower/2,
	)
	f.deliverMessage(&wire.Confirmation{Version: olderVersion})
	f.advanceTime(time.Second - 1)
	assertEqual(t, "power before the lapse", f.getTruePower(), testPower)
	f.advanceTime(1)
	assertEqual(t, "power after the lapse", f.getTruePower(), testPower/2)
	assertEqual(t, "Limit", f.getStatus().Limit, wire.LimitNoContact)
	assertEqual(t, "Version", f.getStatus().Version, step.Version)

	f.deliverMessage(&wire.Confirmation{Version: step.Version})
	f.advanceTime(lease.ReportInterval)
	assertEqual(t, "power after a late confirmation", f.getTruePower(), testPower/2)
	renewal := f.createEnvelope(testFloor, testPower)
	renewal.Lapse = step.Lapse
	f.grantEnvelope(renewal)
	f.advanceTime(5 * time.Second)
	assertEqual(t, "power after the next envelope", f.getTruePower(), testPower)
}

func TestConfirmedStepOutlastsContact(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.isNodeSilent = true
	status := f.grantEnvelope(f.createStep())
	messageCount := len(f.connection.messages)
	f.deliverMessage(&wire.Confirmation{Version: status.Version})
	assertEqual(t, "answers to the confirmation", len(f.connection.messages)-messageCount, 0)
	f.advanceTime(15 * time.Second)
	assertEqual(t, "true power", f.getTruePower(), testPower)
}

func TestRepeatedEnvelopeProlongsALapseWithoutAStep(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	envelope := f.createEnvelope(testFloor, testPower)
	envelope.Lapse.Timeout = time.Second
	for range 5 {
		assertEqual(t, "AwaitsConfirmation", f.grantEnvelope(envelope).AwaitsConfirmation, false)
		f.deliverMessage(&wire.Confirmation{Version: envelope.Version})
		f.advanceTime(900 * time.Millisecond)
		assertEqual(t, "true power", f.getTruePower(), testPower)
	}
	f.advanceTime(100 * time.Millisecond)
	assertEqual(t, "true power after the last envelope", f.getTruePower(), 0)
	f.grantEnvelope(envelope)
	assertEqual(t, "true power after a late repetition", f.getTruePower(), 0)

	f.deliverMessage(&wire.Grant{Stamp: f.now, Envelope: envelope, CancelsLapse: true})
	f.advanceTime(10 * time.Second)
	assertEqual(t, "true power after the cancellation", f.getTruePower(), testPower)
}

func TestOnlyARevocationEndsTheLeaseEarly(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.renewLease(testFloor, testPower, lease.RenewalInterval)
	f.deliverMessage(&wire.Refusal{Reason: "retired"})
	f.site.HandleFailure(f.getTime(), io.EOF)
	assertEqual(t, "CloseNotice count", len(listMessages[*wire.CloseNotice](f.connection)), 1)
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
			envelope.Changes = lease.PowerChanges{{Offset: drawDuration(8000), Power: drawPower()}}
			if rapid.Bool().Draw(t, "hasLapse") {
				envelope.Lapse.Timeout, envelope.Lapse.Setpoints.Initial = drawDuration(4000), drawPower()
			}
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

func TestEndOfARechargeUnderAnEqualSetpointIsReportedAtOnce(t *testing.T) {
	for deficit := units.WattHours(200); deficit < 400; deficit += 40 {
		f := newFixture(t, testFloor-deficit)
		f.grantEnvelope(f.createEnvelope(testFloor, -testPower))
		assertEqual(t, "Available.Max during the recharge", f.getStatus().Available.Max, -testPower)
		for f.getTrueCharge() < testFloor+2*testGuardBand {
			f.advanceTime(10 * time.Millisecond)
		}
		f.advanceTime(minRechargeCheckInterval)
		assertInRange(t, "Available.Max after the recharge", f.getStatus().Available.Max, 0, testPower)
	}
}

func TestRenewalWithAReceiptIsAnsweredOnlyIfItChangesTheStatement(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	countAnswers := func(delay time.Duration, setpoint units.Watts) int {
		f.advanceTime(delay)
		messageCount, envelope := len(f.connection.messages), f.createEnvelope(testFloor, setpoint)
		f.deliverMessage(&wire.Grant{Stamp: f.now, Envelope: envelope, IsRenewal: true})
		assertEqual(t, "applied version", f.site.GetEnvelope().Version, envelope.Version)
		return len(f.connection.messages) - messageCount
	}
	assertEqual(t, "answers to the first lease", countAnswers(lease.ReportInterval, 1000), 1)
	assertEqual(t, "answers to a renewal", countAnswers(lease.MaxAnchorLag*lease.ReportInterval, 1000), 0)
	assertEqual(t, "answers to a late one", countAnswers((lease.MaxAnchorLag+1)*lease.ReportInterval, 1000), 1)
	assertEqual(t, "answers to a new setpoint", countAnswers(lease.ReportInterval, 2000), 1)
}

func TestFrequentChangesOfATimetableStayWithinTheMessageRateOfANode(t *testing.T) {
	const changeCount, changeInterval = 400, 25 * time.Millisecond
	f := newFixture(t, 2*testFloor)
	envelope := f.createEnvelope(testFloor, 0)
	for index := range changeCount {
		change := lease.PowerChange{Offset: time.Duration(index+1) * changeInterval, Power: units.Watts(1000 + index)}
		envelope.Changes = append(envelope.Changes, change)
	}
	f.grantEnvelope(envelope)
	f.connection.messages = nil
	f.advanceTime(changeCount*changeInterval + announcementInterval)
	// A node permits a burst of 100 messages, and 10 more in each second.
	assertInRange(t, "count of messages", len(f.connection.messages), announcementBurst, 100+10*10)
	assertEqual(t, "newest reported Setpoint", f.getStatus().Setpoint, envelope.Changes[changeCount-1].Power)
}
