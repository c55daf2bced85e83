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

// delayStart makes the battery deliver nothing for delay after each start from zero power.
func (f *fixture) delayStart(delay time.Duration, statesStart bool) {
	var startedAt units.Instant
	isStarting := func() bool { return startedAt == 0 || f.now.Sub(startedAt) < delay }
	f.battery.modifySample = func(s *device.Sample) { s.IsStarting = statesStart && isStarting() }
	f.battery.modifyCommand = func(command *device.Command) {
		startedAt = updateRunStart(startedAt, f.now, command.Power != 0)
		if isStarting() {
			command.Power = 0
		}
	}
}

func TestStartingInverterKeepsItsShareAndItsOrder(t *testing.T) {
	for _, delay := range []time.Duration{6 * time.Second, time.Minute} {
		f := newFixture(t, 2*testFloor)
		f.delayStart(delay, true)
		f.renewLease(testFloor, testPower/3, delay+2*lease.RenewalInterval)
		assertEqual(t, "true power", f.getTruePower(), testPower/3)
		for _, status := range listMessages[*wire.Status](f.connection) {
			assertEqual(t, "Held", status.Held, testFloor)
			assertEqual(t, "Faults", status.Faults, 0)
		}
	}
}

func TestInverterThatNeverStartsLosesItsShare(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.delayStart(time.Hour, true)
	f.renewLease(testFloor, testPower/3, maxStartDuration+2*lease.RenewalInterval)
	assertEqual(t, "Faults", f.getStatus().Faults, wire.FaultShortfall)
	assertEqual(t, "Held", f.getStatus().Held, 0)
}

// The setpoint follows the stated range one renewal late, as the center's does.
func TestInverterThatStartsUnderTheProbeDoesNotReturnToStandby(t *testing.T) {
	const startDelay = 40 * time.Second
	f := newFixture(t, 2*testFloor)
	f.delayStart(startDelay, true)
	for range 3 {
		f.renewLease(testFloor, testPower/3, 35*time.Second)
		f.renewLease(testFloor, 0, lease.RenewalInterval)
	}
	available := f.getStatus().Available
	for range (startDelay + 20*time.Second) / lease.RenewalInterval {
		setpoint := available.Clamp(testPower / 3)
		available = f.getStatus().Available
		f.renewLease(testFloor, setpoint, lease.RenewalInterval)
	}
	assertEqual(t, "true power", f.getTruePower(), testPower/3)
	assertEqual(t, "Faults", f.getStatus().Faults, 0)
}

// The center gives a site that offers no power a setpoint of zero.
func TestRecoveryFromZeroPowerIsNoticedWithoutASetpoint(t *testing.T) {
	for _, setpoint := range []units.Watts{testPower / 3, -testPower / 3} {
		f := newFixture(t, 2*testFloor)
		f.delayStart(15*time.Second, false)
		f.renewLease(testFloor, setpoint, 10*time.Second)
		assertEqual(t, "offered power", f.getStatus().Available.Clamp(setpoint), 0)
		f.renewLease(testFloor, 0, 15*time.Second)
		assertEqual(t, "Available", f.getStatus().Available, lease.PowerRange{Min: -testPower, Max: testPower})
		assertEqual(t, "Held", f.getStatus().Held, testFloor)
		assertEqual(t, "true power", f.getTruePower(), 0)
	}
}

func TestRecoveryProbeObeysTheExportLimitAndTheLease(t *testing.T) {
	for name, modify := range map[string]func(*lease.Envelope){
		"export limit": func(e *lease.Envelope) { e.Meter.Export.IsSet = true },
		"lease end":    func(e *lease.Envelope) { e.Duration = 5 * time.Second },
	} {
		f := newFixture(t, 2*testFloor)
		f.delayStart(time.Hour, false)
		f.renewLease(testFloor, testPower/3, 10*time.Second)
		envelope := f.createEnvelope(testFloor, 0)
		modify(&envelope)
		f.grantEnvelope(envelope)
		f.advanceTime(6 * time.Second)
		assertEqual(t, "commanded power at the "+name, f.site.controller.regulator.command.Power, 0)
	}
}

func TestMissingPowerKeepsTheLastValueWithAFlag(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.renewLease(testFloor, testPower/3, lease.RenewalInterval)
	f.battery.modifySample = func(s *device.Sample) { s.Power, s.Faults = 0, wire.FaultPowerUnknown }
	f.renewLease(testFloor, testPower/3, time.Minute)
	status := f.getStatus()
	assertEqual(t, "Power", status.Power, testPower/3)
	assertEqual(t, "Flags", status.Flags, wire.FlagMeterInvalid)
	assertEqual(t, "Faults", status.Faults, wire.FaultPowerUnknown)
	assertEqual(t, "true power", f.getTruePower(), testPower/3)
}

func TestPowerFromBeforeAReversalIsNoOppositeSign(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.renewLease(testFloor, testPower/3, lease.RenewalInterval)
	f.battery.modifySample = func(s *device.Sample) { s.Power = testPower / 3 }
	f.renewLease(testFloor, -testPower/3, 10*time.Second)
	assertEqual(t, "Faults", f.getStatus().Faults, wire.FaultUncontrolled)
	f.battery.modifySample = nil
	f.renewLease(testFloor, -testPower/3, uncontrolledDuration+lease.RenewalInterval)
	assertEqual(t, "true power", f.getTruePower(), -testPower/3)
}

func TestInverterThatNeverStartsIsFoundUnderChangingOrders(t *testing.T) {
	for _, otherSetpoint := range []units.Watts{-testPower / 3, 0} {
		f := newFixture(t, 2*testFloor)
		f.delayStart(time.Hour, true)
		for range 4 {
			f.renewLease(testFloor, otherSetpoint, 40*time.Second)
			f.renewLease(testFloor, testPower/3, 40*time.Second)
		}
		assertEqual(t, "Faults", f.getStatus().Faults, wire.FaultShortfall)
		assertEqual(t, "Held", f.getStatus().Held, 0)
	}
}
