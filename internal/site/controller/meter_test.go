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

func createLimit(powerKW units.Watts) lease.MeterLimit {
	return lease.MeterLimit{IsSet: true, Power: powerKW * units.Kilowatt}
}

func (f *fixture) grantMeterLimits(setpoint units.Watts, limits lease.MeterLimits) {
	envelope := f.createEnvelope(testFloor, setpoint)
	envelope.FallbackPower, envelope.Meter = envelope.Power, limits
	f.grantEnvelope(envelope)
}

// measureImportKW changes the load, and returns the power through the meter one control cycle later.
func (f *fixture) measureImportKW(loadKW units.Watts) float64 {
	f.battery.modifySample = func(sample *device.Sample) { sample.Load = loadKW * units.Kilowatt }
	f.advanceTime(lease.ReportInterval)
	return (loadKW*units.Kilowatt - f.getTruePower()).KW()
}

// Operators have asked for limits at the grid connection, apart from the inverter's rating.
func TestExportLimitHoldsWhenLoadDropsAtFullDischarge(t *testing.T) {
	f := newFixture(t, testCapacity)
	f.grantMeterLimits(testPower, lease.MeterLimits{Export: createLimit(50)})
	assertEqual(t, "import under high load", f.measureImportKW(400), 100)
	assertEqual(t, "import under low load", f.measureImportKW(20), -50)
	assertEqual(t, "Limit", f.getStatus().Limit, wire.LimitExport)
	f.advanceTime(lease.Duration)
	assertEqual(t, "import in fallback", f.measureImportKW(20), 20)
	assertEqual(t, "import with surplus generation in fallback", f.measureImportKW(-80), -50)
}

func TestImportLimitHoldsWhenLoadRisesDuringARecharge(t *testing.T) {
	f := newFixture(t, testFloor/2)
	f.grantMeterLimits(
		0,
		lease.MeterLimits{Import: createLimit(500), Demand: createLimit(100), FallbackDemand: createLimit(100)},
	)
	for _, mode := range []wire.Mode{wire.ModeLeased, wire.ModeFallback} {
		assertEqual(t, "import under low load", f.measureImportKW(100), 400)
		assertEqual(t, "import under high load", f.measureImportKW(450), 500)
		assertEqual(
			t,
			"import under a load above the limit",
			f.measureImportKW(600),
			600+testPower.KW()/minRechargeDivisor,
		)
		assertEqual(t, "Mode", f.getStatus().Mode, mode)
		f.advanceTime(lease.Duration)
	}
}

func TestDemandLimitOverridesTheSetpoint(t *testing.T) {
	f := newFixture(t, testCapacity/2)
	f.grantMeterLimits(-testPower, lease.MeterLimits{Demand: createLimit(400)})
	assertEqual(t, "import under low load", f.measureImportKW(50), 350)
	assertEqual(t, "import under medium load", f.measureImportKW(300), 400)
	assertEqual(t, "import under high load", f.measureImportKW(550), 400)
	assertEqual(t, "Limit", f.getStatus().Limit, wire.LimitDemand)
	assertEqual(t, "Available.Min", f.getStatus().Available.Min, 150*units.Kilowatt)
}

// The battery reaches its rest level between two steps, so only the command's timeout can end the charge there.
func TestSetpointContinuesARechargeOnlyWithinTheDemandLimit(t *testing.T) {
	const deficit, ratedPower = 1000, 60 * units.Megawatt
	measureCharge := func(limit units.Watts) (charge, restLevel units.WattHours) {
		f := newFixtureWithBattery(t, siteconfig.Battery{
			Capacity: testCapacity, RatedPower: ratedPower, InitialCharge: testFloor - deficit, Efficiency: 1,
		})
		f.grantMeterLimits(-ratedPower, lease.MeterLimits{Demand: lease.MeterLimit{IsSet: true, Power: limit}})
		f.advanceTime(time.Second)
		return f.getTrueCharge(), f.getStatus().RestLevel
	}
	charge, restLevel := measureCharge(0)
	assertInRange(t, "charge above the rest level", charge-restLevel, -1, 1)
	charge, _ = measureCharge(ratedPower)
	assertInRange(t, "error of the charge", charge-(testFloor-deficit+ratedPower.For(time.Second)), -1, 1)
}

func TestFallbackShavesPeaksAboveTheFloorAndNeverTrades(t *testing.T) {
	const charge = testFloor + 10*units.KilowattHour
	f := newFixture(t, charge)
	f.grantMeterLimits(0, lease.MeterLimits{FallbackDemand: createLimit(400)})
	f.advanceTime(lease.Duration)
	assertEqual(t, "import before the peak", f.measureImportKW(300), 300)
	assertEqual(t, "import in the peak", f.measureImportKW(600), 400)
	f.advanceTime(10 * time.Minute)
	assertEqual(t, "import at the floor", f.measureImportKW(600), 600)
	assertEqual(t, "import during the refill", f.measureImportKW(300), 400)
	f.advanceTime(10 * time.Minute)
	assertEqual(t, "import after the refill", f.measureImportKW(300), 300)
	assertInRange(t, "charge after the refill", f.getTrueCharge(), charge-testGuardBand, charge+testGuardBand)
	assertInRange(t, "lowest charge", f.computeMinCharge(), testFloor+testGuardBand, testFloor+2*testGuardBand)
}

func TestEnvelopeWithANegativeMeterLimitIsIgnored(t *testing.T) {
	f := newFixture(t, testCapacity)
	f.grantMeterLimits(0, lease.MeterLimits{FallbackDemand: createLimit(-1)})
	assertEqual(t, "Mode", f.getStatus().Mode, wire.ModeHold)
}

func TestLostMeterStopsThePowerThatCouldBreakALimit(t *testing.T) {
	limit := lease.MeterLimit{IsSet: true, Power: testPower / 3}
	for limits, expected := range map[lease.MeterLimits]lease.PowerRange{
		{}:              {Min: -testPower, Max: testPower},
		{Demand: limit}: {Max: testPower},
		{Import: limit}: {Max: testPower},
		{Export: limit}: {Min: -testPower},
	} {
		f := newFixtureWithBattery(t, siteconfig.Battery{
			Capacity: testCapacity, RatedPower: testPower, InitialCharge: 2 * testFloor, Load: testPower / 2,
		})
		f.battery.modifySample = func(s *device.Sample) { s.HasLoad, s.Load, s.Faults = false, 0, wire.FaultMeterLost }
		envelope := f.createEnvelope(testFloor, 0)
		envelope.Meter = limits
		f.grantEnvelope(envelope)
		f.advanceTime(3 * lease.ReportInterval)
		status := f.getStatus()
		assertEqual(t, "Available", status.Available, expected)
		assertEqual(t, "Load", status.Load, testPower/2)
		assertEqual(t, "Flags", status.Flags, wire.FlagLoadUnknown)
		assertEqual(t, "confirms a share", status.Held > 0, expected.Max > 0)
	}
}

func TestLaggingMeterDoesNotFeedBack(t *testing.T) {
	const load, meterLag = 100 * units.Kilowatt, 900 * time.Millisecond
	f := newFixtureWithBattery(t, siteconfig.Battery{
		Capacity:            testCapacity,
		RatedPower:          testPower,
		InitialCharge:       2 * testFloor,
		Load:                load,
		ResponseDelayMillis: 1000,
	})
	f.battery.modifySample = func(s *device.Sample) {
		var meteredPower units.Watts
		for _, record := range f.records {
			if record.Battery != nil && f.now.Sub(record.Time) >= meterLag {
				meteredPower = record.Battery.Power
			}
		}
		s.Load += s.Power - meteredPower
	}
	for range 200 {
		envelope := f.createEnvelope(testFloor, 0)
		envelope.Meter.Demand = lease.MeterLimit{IsSet: true, Power: load / 4}
		f.grantEnvelope(envelope)
		f.advanceTime(200 * time.Millisecond)
		assertEqual(t, "commanded power", f.site.controller.regulator.command.Power, load*3/4)
	}
}
