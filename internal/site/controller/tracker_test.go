package controller

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/siteconfig"
)

func TestRampAndDelayCauseNoTrimLimitOrFault(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixtureWithBattery(t, siteconfig.Battery{
			Capacity: testCapacity, RatedPower: testPower, InitialCharge: 2 * testFloor,
			RampPercentPerSecond: rapid.SampledFrom([]float64{0, 1, 10, 100}).Draw(t, "ramp"),
			ResponseDelayMillis:  rapid.SampledFrom([]int64{0, 300, 2000, 5000}).Draw(t, "delay"),
		})
		var setpoint units.Watts
		for range 30 {
			setpoint = testPower / 10 * units.Watts(rapid.IntRange(-10, 10).Draw(t, "setpoint"))
			f.grantEnvelope(f.createEnvelope(testFloor, setpoint))
			f.advanceTime(
				drawDuration(t, rapid.SampledFrom([]time.Duration{time.Second, 10 * time.Second}).Draw(t, "gap")),
			)
			assertEqual(t, "commanded power", f.site.controller.regulator.command.Power, setpoint)
			assertEqual(t, "Available", f.getStatus().Available, lease.PowerRange{Min: -testPower, Max: testPower})
			assertEqual(t, "Faults", f.getStatus().Faults, 0)
		}
	})
}

func TestMeasuredPowerIsReportedSoonAfterItSettles(t *testing.T) {
	f := newFixtureWithBattery(t, siteconfig.Battery{
		Capacity: testCapacity, RatedPower: testPower, InitialCharge: 2 * testFloor, RampPercentPerSecond: 10,
	})
	for seconds := range units.Watts(8) {
		f.renewLease(testFloor, 0, lease.RenewalInterval)
		setpoint := (seconds + 1) * testPower / 10
		assertEqual(t, "acknowledged Power", f.grantEnvelope(f.createEnvelope(testFloor, setpoint)).Power, 0)
		f.advanceTime(time.Duration(seconds+1)*time.Second + settlingInterval)
		assertEqual(t, "Power", f.getStatus().Power, setpoint)
	}
}

func TestSiteDeliversWhatItOffers(t *testing.T) {
	const setpoint = 200 * units.Kilowatt
	for name, test := range map[string]struct {
		distortPower func(units.Watts) units.Watts
		expected     units.Watts
		faults       wire.Faults
	}{
		"low gain":     {func(p units.Watts) units.Watts { return p * 95 / 100 }, setpoint, 0},
		"high gain":    {func(p units.Watts) units.Watts { return p * 104 / 100 }, setpoint, 0},
		"offset":       {func(p units.Watts) units.Watts { return p - 3000 }, setpoint, 0},
		"slight limit": {func(p units.Watts) units.Watts { return min(p, 190_000) }, 190_000, wire.FaultShortfall},
		"deep limit":   {func(p units.Watts) units.Watts { return min(p, 50_000) }, 50_000, wire.FaultShortfall},
		"no power":     {func(units.Watts) units.Watts { return 0 }, 0, wire.FaultShortfall},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2*testFloor)
			f.battery.modifyCommand = func(command *device.Command) { command.Power = test.distortPower(command.Power) }
			f.renewLease(testFloor, setpoint, 10*time.Second)
			for range 50 {
				status := f.getStatus()
				assertInRange(t, "true power", f.getTruePower(), test.expected-1000, test.expected+1000)
				assertEqual(t, "Power", status.Power, f.getTruePower())
				assertEqual(t, "offered power", status.Available.Clamp(setpoint), test.expected)
				assertEqual(t, "Faults", status.Faults, test.faults)
				assertEqual(t, "confirms a share", status.Held > 0, test.expected > 0)
				f.renewLease(testFloor, setpoint, lease.RenewalInterval)
			}
			f.battery.modifyCommand = nil
			f.renewLease(testFloor, setpoint, time.Minute)
			assertInRange(t, "true power after the repair", f.getTruePower(), setpoint-1000, setpoint+1000)
			assertEqual(t, "Faults after the repair", f.getStatus().Faults, 0)
		})
	}
}

func TestIgnoredSmallSetpointIsNoLimit(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.battery.modifyCommand = func(command *device.Command) { command.Power = 0 }
	f.renewLease(testFloor, testPower/100, time.Minute)
	assertInRange(t, "Available.Max", f.getStatus().Available.Max, testPower*99/100, testPower)
	assertEqual(t, "Held", f.getStatus().Held, testFloor)
}

func TestUndeliverableEnergyConfirmsNoShare(t *testing.T) {
	for fault, injectFault := range map[wire.Faults]func(*faultyDevice){
		wire.FaultTripped: func(d *faultyDevice) {
			d.modifySample = func(s *device.Sample) { s.Faults = wire.FaultTripped }
		},
		wire.FaultCommandRefused: func(d *faultyDevice) { d.beforeWrite = func() error { return errInjected } },
		wire.FaultUncontrolled: func(d *faultyDevice) {
			d.modifyCommand = func(c *device.Command) { c.Power = testPower }
		},
		0: func(d *faultyDevice) {
			d.modifySample = func(s *device.Sample) { s.PowerLimits.Max = 0 }
		},
	} {
		f := newFixture(t, 2*testFloor)
		injectFault(f.battery)
		f.renewLease(testFloor, 0, 10*time.Second)
		assertEqual(t, "Held", f.getStatus().Held, 0)
		assertEqual(t, "Faults", f.getStatus().Faults, fault)
		assertEqual(t, "Available.Max", f.getStatus().Available.Max, 0)
		*f.battery = faultyDevice{Battery: f.battery.Battery}
		f.renewLease(testFloor, 0, uncontrolledDuration+lease.RenewalInterval)
		assertEqual(t, "Held after the repair", f.getStatus().Held, testFloor)
	}
}

// A busy host stalls the process between its clock and the sample, and then delivers queued envelopes back to back.
func TestStallBeforeASampleIsNoFault(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.renewLease(testFloor, testPower, lease.RenewalInterval)
	beforeStall := f.getTime()
	f.site.HandleMessage(beforeStall, &wire.Probe{})
	f.now = f.now.Add(1500 * time.Millisecond)
	f.site.HandleMessage(beforeStall, &wire.Probe{})
	assertEqual(t, "Flags", f.getStatus().Flags, 0)
}
