package controller

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/siteconfig"
)

// newSlowInverterFixture returns a site whose inverter takes trueDelay, and whose nameplate states statedDelay.
func newSlowInverterFixture(t failer, trueDelay, statedDelay time.Duration) *fixture {
	f := newFixtureWithBattery(t, siteconfig.Battery{
		Capacity: testCapacity, RatedPower: testPower, InitialCharge: 2 * testFloor,
		ResponseDelayMillis: trueDelay.Milliseconds(),
	})
	f.site.controller.regulator.nameplate.StartDelay = statedDelay
	return f
}

// assertPowerSteps requires that the true power, which is zero at start, makes each of steps at its offset.
func (f *fixture) assertPowerSteps(t *testing.T, start units.Instant, steps lease.PowerChanges) {
	t.Helper()
	var previous units.Watts
	for _, step := range steps {
		f.advanceTime(start.Add(step.Offset).Sub(f.now) - 1)
		assertEqual(t, "true power before "+step.Offset.String(), f.getTruePower(), previous)
		f.advanceTime(1)
		assertEqual(t, "true power at "+step.Offset.String(), f.getTruePower(), step.Power)
		previous = step.Power
	}
}

func TestSlowInverterMakesKnownRisesAndFallsOnTime(t *testing.T) {
	f := newSlowInverterFixture(t, time.Second, time.Second)
	envelope, start := f.createEnvelope(testFloor, 0), f.now
	envelope.Changes = lease.PowerChanges{
		{Offset: 3 * time.Second, Power: testPower / 2},
		{Offset: 6 * time.Second, Power: testPower},
		{Offset: 9 * time.Second, Power: testPower / 4},
		{Offset: 12 * time.Second, Power: -testPower},
	}
	f.grantEnvelope(envelope)
	f.assertPowerSteps(t, start, append(envelope.Changes[:3:3],
		lease.PowerChange{Offset: 12 * time.Second}, lease.PowerChange{Offset: 13 * time.Second, Power: -testPower}))
}

func TestKnownRiseDoesNotJoinARiseThatIsUnderWay(t *testing.T) {
	f := newSlowInverterFixture(t, time.Second, time.Second)
	envelope, start := f.createEnvelope(testFloor, testPower/10), f.now
	envelope.Changes = lease.PowerChanges{{Offset: 1900 * time.Millisecond, Power: testPower}}
	f.grantEnvelope(envelope)
	f.assertPowerSteps(t, start, lease.PowerChanges{
		{Offset: time.Second, Power: testPower / 10}, {Offset: 2*time.Second + riseSampleMargin, Power: testPower},
	})
}

func TestWithdrawnRiseNeverStarts(t *testing.T) {
	f := newSlowInverterFixture(t, time.Second, time.Second)
	envelope := f.createEnvelope(testFloor, 0)
	envelope.Changes = lease.PowerChanges{{Offset: 3 * time.Second, Power: testPower}}
	f.grantEnvelope(envelope)
	f.advanceTime(2900 * time.Millisecond)
	f.grantEnvelope(f.createEnvelope(testFloor, 0))
	for range 20 {
		f.advanceTime(100 * time.Millisecond)
		assertEqual(t, "true power", f.getTruePower(), 0)
	}
}

func TestLowerSetpointAppliesAtOnceBeforeItsConfirmation(t *testing.T) {
	f := newSlowInverterFixture(t, 2*time.Second, 2*time.Second)
	f.renewLease(testFloor, testPower, lease.RenewalInterval)
	f.connectSite(testClusterID) // Its round trip is zero.
	step := f.createEnvelope(testFloor, 0)
	step.Lapse = lease.Lapse{
		Timeout: 1500 * time.Millisecond, Step: step.Version, Setpoints: lease.Timetable{Initial: testPower},
	}
	f.grantEnvelope(step)
	assertEqual(t, "true power before the confirmation", f.getTruePower(), 0)
	f.deliverMessage(&wire.Confirmation{Version: step.Version})
	f.advanceTime(3 * time.Second)
	assertEqual(t, "true power after the confirmation", f.getTruePower(), 0)
}

func TestExcessiveStartDelayAnticipatesNoLapse(t *testing.T) {
	f := newSlowInverterFixture(t, 0, time.Second)
	f.connectSite(testClusterID)
	step := f.createEnvelope(testFloor, 0)
	step.Lapse = lease.Lapse{
		Timeout: 1500 * time.Millisecond, Step: step.Version, Setpoints: lease.Timetable{Initial: testPower},
	}
	f.grantEnvelope(step)
	f.assertPowerSteps(t, f.now, lease.PowerChanges{{Offset: step.Lapse.Timeout, Power: testPower}})
}

func TestExcessiveStartDelayAnticipatesNoRiseAfterTheLease(t *testing.T) {
	f := newSlowInverterFixture(t, 0, 2*time.Second)
	envelope := f.createEnvelope(testFloor, 0)
	envelope.Changes = lease.PowerChanges{{Offset: lease.ComputeEnd(0, envelope.Duration).Sub(0), Power: testPower}}
	f.grantEnvelope(envelope)
	for range lease.Duration / (100 * time.Millisecond) {
		f.advanceTime(100 * time.Millisecond)
		assertEqual(t, "true power", f.getTruePower(), 0)
	}
}

// The true power stays within the setpoints of the next statedDelay less trueDelay, so a correct delay delivers nothing
// early. Each envelope may withdraw or move the rises of the previous one.
func TestEarlyCommandExceedsNoSetpointByMoreThanTheErrorOfItsDelay(t *testing.T) {
	const tick = 50 * time.Millisecond
	rapid.Check(t, func(t *rapid.T) {
		drawTime := func(name string, low, high time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(int64(low/tick), int64(high/tick)).Draw(t, name)) * tick
		}
		drawPower := func() units.Watts { return units.Watts(rapid.IntRange(-2, 2).Draw(t, "power")) * testPower / 2 }
		trueDelay := drawTime("trueDelay", 0, 2*time.Second)
		statedDelay := drawTime("statedDelay", trueDelay, 2*time.Second)
		f := newSlowInverterFixture(t, trueDelay, statedDelay)
		for range 4 {
			reports := f.site.controller.reports
			envelope, start := f.createEnvelope(testFloor, drawPower()), reports[len(reports)-1].sentAt
			offset := f.now.Sub(start)
			for range rapid.IntRange(0, 3).Draw(t, "changeCount") {
				offset += drawTime("gap", tick, 3*time.Second)
				envelope.Changes = append(envelope.Changes, lease.PowerChange{Offset: offset, Power: drawPower()})
			}
			f.grantEnvelope(envelope)
			setpoints := envelope.GetTimetable()
			for range drawTime("lifetime", tick, 6*time.Second) / tick {
				var allowed lease.PowerRange
				for lead := time.Duration(0); lead <= statedDelay-trueDelay; lead += tick {
					allowed = allowed.Extend(setpoints.GetPower(f.now.Sub(start) + lead))
				}
				assertInRange(t, "true power", f.getTruePower(), allowed.Min, allowed.Max)
				f.advanceTime(tick)
			}
		}
	})
}
