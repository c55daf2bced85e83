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

// Operators have reported a charge that reads zero for one poll, many times an hour.
func TestLoneBadChargeStopsDischargeAndKeepsHeld(t *testing.T) {
	for name, modify := range map[string]func(*device.Sample){
		"zero":         func(s *device.Sample) { s.Charge = 0 },
		"full":         func(s *device.Sample) { s.Charge = testCapacity },
		"0xFFFF":       func(s *device.Sample) { s.Charge = testCapacity * 0xFFFF / 100 },
		"not reported": func(s *device.Sample) { s.HasCharge = false },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2*testFloor)
			for range 5 {
				f.grantEnvelope(f.createEnvelope(testFloor, testPower))
				f.battery.modifySample = modify
				f.advanceTime(lease.ReportInterval)
				assertEqual(t, "Flags", f.getStatus().Flags, wire.FlagChargeInvalid)
				assertEqual(t, "Limit", f.getStatus().Limit, wire.LimitUnknownCharge)
				assertEqual(t, "Held", f.getStatus().Held, testFloor)
				assertEqual(t, "true power", f.getTruePower(), 0)
				f.battery.modifySample = nil
				f.advanceTime(lease.ReportInterval)
				assertEqual(t, "true power after a valid sample", f.getTruePower(), testPower)
			}
		})
	}
}

func TestLoneBadSampleAtBootIsIgnored(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.battery.modifySample = func(s *device.Sample) { s.Charge, f.battery.modifySample = 0, nil }
	f.restartSite()
	assertEqual(t, "Held", f.getStatus().Held, 2*testFloor-testGuardBand)
}

// Operators have reported a charge that falls through the floor within minutes.
func TestLastingLossOfChargeLowersHeld(t *testing.T) {
	for event, expectedHeld := range map[siteconfig.BatteryEvent]units.WattHours{
		{Action: siteconfig.ActionSetCharge, Charge: testFloor / 2}: testFloor/2 - testGuardBand,
		{Action: siteconfig.ActionSetCharge}:                        0,
		{Action: siteconfig.ActionFail}:                             0,
	} {
		f := newFixture(t, 2*testFloor)
		f.grantEnvelope(f.createEnvelope(testFloor, testPower))
		f.advanceTime(lease.ReportInterval) // The early report of the step would be an additional sample.
		assertEqual(t, "error", f.battery.ApplyEvents([]siteconfig.BatteryEvent{event}), nil)
		f.advanceTime(lease.ReportInterval)
		assertEqual(t, "true power", f.getTruePower(), 0)
		f.advanceTime(2 * lease.ReportInterval)
		assertInRange(t, "Held", f.getStatus().Held, max(expectedHeld-200, 0), expectedHeld)
	}
}

// sumDischarged adds the register range of each meter epoch, as the center does (T2).
func (f *fixture) sumDischarged() units.WattHours {
	var total units.WattHours
	newest := map[uint64]units.WattHours{}
	for _, record := range f.records {
		if reading := record.Reading; reading != nil && !reading.MeterInvalid {
			if previous, exists := newest[reading.MeterEpoch]; exists {
				assertInRange(f.t, "register", reading.Discharged, previous, previous+testCapacity/100)
				total += reading.Discharged - previous
			}
			newest[reading.MeterEpoch] = reading.Discharged
		}
	}
	return total
}

// Operators have reported counters that reset, or fall to zero and return, and so book false energy.
func TestMeterDiscontinuitiesAddNoEnergy(t *testing.T) {
	const tickEnergy = 167
	f := newFixture(t, 2*testFloor)
	offset, isDipping := units.WattHours(1<<32-4000), false
	f.battery.modifySample = func(s *device.Sample) {
		s.Meter.Epoch, s.Meter.Discharged = 0, (s.Meter.Discharged+offset)%(1<<32)
		if isDipping {
			s.Meter.Discharged = 0
		}
	}
	f.records = nil
	f.restartSite()
	dipMeter := func(duration time.Duration) {
		isDipping = true
		f.advanceTime(duration)
		isDipping = false
	}
	var missed units.WattHours
	for _, step := range []struct {
		name      string
		inject    func()
		maxMissed units.WattHours
	}{
		{"lone dip", func() { dipMeter(lease.ReportInterval) }, 0},
		{"wrap", func() { f.renewLease(testFloor, testPower, time.Minute) }, 3 * tickEnergy},
		{"lasting dip", func() { dipMeter(10 * time.Second) }, 8 * tickEnergy},
		{"reset", func() { offset = -units.WattHours(f.battery.ComputeState().DischargedWh) }, 3 * tickEnergy},
		{"restart", f.restartSite, tickEnergy},
		{"jump during a restart", func() { offset += units.MegawattHour; f.restartSite() }, tickEnergy},
	} {
		f.renewLease(testFloor, testPower, 10*time.Second)
		step.inject()
		f.renewLease(testFloor, testPower, 10*time.Second)
		f.renewLease(testFloor, 0, 5*time.Second)
		difference := units.WattHours(f.battery.ComputeState().DischargedWh) - f.sumDischarged()
		assertInRange(t, "energy missed at "+step.name, difference-missed, 0, step.maxMissed)
		missed = difference
	}
}

func TestDeviceEpochKeepsTotalsExactAcrossRestarts(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	var expected units.WattHours
	var events []siteconfig.BatteryEvent
	for range 3 {
		f.renewLease(testFloor, testPower, 10*time.Second)
		f.now = f.now.Add(time.Minute)
		f.spool = &memorySpool{}
		f.restartSite()
		expected += units.WattHours(f.battery.ComputeState().DischargedWh)
		events = append(events, siteconfig.BatteryEvent{Action: siteconfig.ActionResetMeter})
		assertEqual(t, "error", f.battery.ApplyEvents(events), nil)
		f.restartSite()
	}
	assertEqual(t, "total", f.sumDischarged(), expected)
}
