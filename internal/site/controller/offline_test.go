package controller

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/siteconfig"
)

const offlinePower = testPower / 3

// grantOfflinePart grants a discharge that turns into a charge after 2 minutes, for 5 minutes, and then cuts the site off.
func (f *fixture) grantOfflinePart(edit func(*lease.Envelope)) wire.Status {
	envelope := f.createEnvelope(testFloor, testPower/10)
	envelope.FallbackPower = envelope.Power
	envelope.Offline = lease.OfflineTimetable{Duration: 5 * time.Minute, Setpoints: lease.Timetable{
		Initial: offlinePower, Changes: lease.PowerChanges{{Offset: 2 * time.Minute, Power: -offlinePower}},
	}}
	edit(&envelope)
	f.isNodeSilent = true
	return f.grantEnvelope(envelope)
}

func TestOfflineTimetableFollowsTheLeaseAsStated(t *testing.T) {
	f := newFixtureWithBattery(t, siteconfig.Battery{
		Capacity: testCapacity, RatedPower: testPower, InitialCharge: 2 * testFloor, Load: testPower / 2,
	})
	anchoredAt := f.now
	status := f.grantOfflinePart(func(envelope *lease.Envelope) { // The charge exceeds this limit, and outranks it.
		envelope.Meter.FallbackDemand = lease.NewMeterLimit(testPower * 2 / 3)
	})
	previous := testPower / 10
	for _, change := range []lease.PowerChange{
		{Offset: 27700 * time.Millisecond, Power: offlinePower},
		{Offset: 2 * time.Minute, Power: -offlinePower},
		{Offset: 297 * time.Second},
	} {
		f.advanceTime(anchoredAt.Add(change.Offset).Sub(f.now) - 1)
		assertEqual(t, "true power before the change", f.getTruePower(), previous)
		f.advanceTime(1)
		assertEqual(t, "true power at the change", f.getTruePower(), change.Power)
		assertEqual(t, "stated power", status.Statement.Power.GetPower(change.Offset), change.Power)
		assertEqual(t, "Mode", f.site.controller.mode, wire.ModeFallback)
		previous = change.Power
	}
	f.advanceTime(time.Minute)
	assertEqual(t, "true power after the timetable", f.getTruePower(), 0)
}

func TestOfflineTimetableEndsAtTheFloorAsStated(t *testing.T) {
	f := newFixture(t, testFloor+2*units.KilowattHour)
	statement, start := f.grantOfflinePart(func(*lease.Envelope) {}).Statement.Power, f.now
	end := statement.GetNextChange(lease.Duration)
	assertInRange(t, "stated end of the discharge", end, 40*time.Second, 100*time.Second)
	f.advanceTime(end - time.Second)
	assertEqual(t, "true power before the floor", f.getTruePower(), offlinePower)
	f.advanceTime(start.Add(119 * time.Second).Sub(f.now))
	assertEqual(t, "true power at the floor", f.getTruePower(), 0)
	assertInRange(t, "lowest charge", f.computeMinCharge(), testFloor, testFloor+3*testGuardBand)
}

func TestOfflineTimetableEndsEarly(t *testing.T) {
	for name, endTimetable := range map[string]func(*fixture){
		"restart":   (*fixture).restartSite,
		"dismissal": func(f *fixture) { f.site.HandleFailure(f.getTime(), ErrRevoked) },
		"blackout": func(f *fixture) {
			f.battery.modifySample = func(sample *device.Sample) { sample.IsIslanded = true }
			f.advanceTime(lease.ReportInterval)
			f.battery.modifySample = nil
		},
		"envelope without a part": func(f *fixture) {
			f.connectSite(testClusterID)
			f.grantOfflinePart(func(envelope *lease.Envelope) { envelope.Offline = lease.OfflineTimetable{} })
		},
		"stop": func(f *fixture) {
			f.connectSite(testClusterID)
			f.grantOfflinePart(func(envelope *lease.Envelope) {
				envelope.Power = lease.StopByOperator.GetPowerRange(testPower)
				envelope.FallbackPower = envelope.Power
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2*testFloor)
			f.grantOfflinePart(func(*lease.Envelope) {})
			f.advanceTime(40 * time.Second)
			assertEqual(t, "true power in fallback", f.getTruePower(), offlinePower)
			endTimetable(f)
			f.advanceTime(lease.Duration + 10*time.Second)
			assertInRange(t, "true power after the end", f.getTruePower(), -testPower/100, 0)
		})
	}
}

func TestEnvelopeWithTooLongAnOfflineDurationIsIgnored(t *testing.T) {
	status := newFixture(t, 2*testFloor).grantOfflinePart(func(envelope *lease.Envelope) {
		envelope.Offline.Duration = lease.MaxOfflineDuration + time.Millisecond
	})
	assertEqual(t, "Mode", status.Mode, wire.ModeHold)
}
