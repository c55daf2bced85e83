package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/siteconfig"
)

type memoryStopMarker struct {
	kind                lease.StopKind
	isInDoubt, isBroken bool
}

func (m *memoryStopMarker) Load() (lease.StopKind, bool) { return m.kind, m.isInDoubt }

func (m *memoryStopMarker) Save(kind lease.StopKind) bool {
	if !m.isBroken {
		m.kind, m.isInDoubt = kind, false
	}
	return m.kind == kind
}

func (f *fixture) createStop(floor units.WattHours) lease.Envelope {
	envelope := f.createEnvelope(floor, 0)
	envelope.Power = lease.PowerRange{}
	return envelope
}

// requireRest fails if the battery has any power from now until the end of action.
func (f *fixture) requireRest(action func()) {
	f.t.Helper()
	assertEqual(f.t, "true power", f.getTruePower(), 0)
	f.records = nil
	action()
	for _, record := range f.records {
		if record.Battery != nil {
			assertEqual(f.t, "true power", record.Battery.Power, 0)
		}
	}
}

func TestNothingStartsAStoppedBattery(t *testing.T) {
	const load = 100 * units.Kilowatt
	grant := func(f *fixture, modify func(*lease.Envelope)) {
		envelope := f.createStop(testFloor)
		modify(&envelope)
		f.grantEnvelope(envelope)
	}
	limits := lease.MeterLimits{Import: createLimit(0), Demand: createLimit(0), FallbackDemand: createLimit(0)}
	for name, trigger := range map[string]func(*fixture){
		"raised reserve": func(f *fixture) { f.grantEnvelope(f.createStop(2 * testFloor)) },
		"setpoint":       func(f *fixture) { grant(f, func(e *lease.Envelope) { e.Setpoint = testPower }) },
		"meter limits":   func(f *fixture) { grant(f, func(e *lease.Envelope) { e.Meter = limits }) },
		"self-discharge": func(f *fixture) { f.grantEnvelope(f.createStop(f.getTrueCharge())) },
		"restart":        func(f *fixture) { f.restartSite() },
		"blackout": func(f *fixture) {
			require.NoError(t, f.battery.ApplyEvents([]siteconfig.BatteryEvent{{Action: siteconfig.ActionBlackout, Load: load}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithBattery(t, siteconfig.Battery{
				Capacity: testCapacity, RatedPower: testPower, InitialCharge: testFloor + 50_000, Load: load,
			})
			assertEqual(t, "Limit", f.grantEnvelope(f.createStop(testFloor)).Limit, wire.LimitStopped)
			f.requireRest(func() {
				trigger(f)
				f.advanceTime(12 * time.Hour) // The lease ends, and self-discharge exceeds the guard band.
			})
			status := f.getStatus()
			require.True(t, status.HasStop())
			require.Zero(t, status.Statement.Power)
		})
	}
}

func TestStopEndsARechargeUntilTheReturnToService(t *testing.T) {
	f := newFixture(t, testFloor)
	f.renewLease(2*testFloor, 0, lease.RenewalInterval)
	assertEqual(t, "true power", f.getTruePower(), -testPower)
	assertEqual(t, "Limit", f.grantEnvelope(f.createStop(2*testFloor)).Limit, wire.LimitStopped)
	f.requireRest(func() { f.advanceTime(time.Minute) })
	f.renewLease(2*testFloor, 0, lease.RenewalInterval)
	assertEqual(t, "true power", f.getTruePower(), -testPower)
	require.Equal(t, lease.StopNone, f.stopMarker.kind)
}

func TestStopIsConfirmedOnlyByAMeasuredRest(t *testing.T) {
	setSample := func(modify func(*device.Sample)) func(*fixture) {
		return func(f *fixture) { f.battery.modifySample = modify }
	}
	for name, prepare := range map[string]func(*fixture){
		"power continues": setSample(func(s *device.Sample) { s.Power = -testPower / 50 }),
		"power unknown":   setSample(func(s *device.Sample) { s.Power, s.Faults = 0, wire.FaultPowerUnknown }),
		"other client":    setSample(func(s *device.Sample) { s.Faults = wire.FaultConflict }),
		"island":          setSample(func(s *device.Sample) { s.IsIslanded = true }),
		"broken disk":     func(f *fixture) { f.stopMarker.isBroken = true },
		"refused write beside a recharge that has yet to start": func(f *fixture) {
			f.battery.modifySample = func(s *device.Sample) { s.Power = 0 }
			f.battery.beforeWrite = func() error { return errInjected }
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testFloor)
			f.renewLease(2*testFloor, 0, lease.RenewalInterval)
			prepare(f)
			for range 10 {
				assertEqual(t, "Limit", f.grantEnvelope(f.createStop(2*testFloor)).Limit, wire.LimitStopping)
				f.advanceTime(lease.ReportInterval)
			}
		})
	}
}

func TestStoppedInverterGetsNoTimerTest(t *testing.T) {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.grantEnvelope(f.createStop(testFloor))
	f.advanceTime(lease.ReportInterval)
	assertEqual(t, "Limit before W can have been refreshed", f.getStatus().Limit, wire.LimitStopping)
	f.requireRest(func() {
		f.restartDriver(t)
		f.advanceTime(time.Minute)
	})
	assertEqual(t, "Limit", f.getStatus().Limit, wire.LimitStopped)
	f.renewLease(testFloor, testPower, 2*lease.RenewalInterval)
	assertEqual(t, "true power", f.getTruePower(), testPower)
}

func TestControllerWithAnEmptyDiskStartsNoPowerUntilItsFirstEnvelope(t *testing.T) {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.grantEnvelope(f.createStop(testFloor))
	f.advanceTime(lease.ReportInterval)
	f.stopMarker = memoryStopMarker{isInDoubt: true}
	f.requireRest(func() {
		for range 2 {
			f.restartDriver(t)
			f.advanceTime(2 * holdMarginDelay)
		}
	})
	status := f.getStatus()
	require.False(t, status.HasStop(), "a recovery would adopt a stop that is only in doubt")
	require.Zero(t, status.Statement.Power)
	f.renewLease(testFloor, testPower, 2*lease.RenewalInterval)
	assertEqual(t, "true power", f.getTruePower(), testPower)
	require.Zero(t, f.stopMarker)
}

func TestRechargeOutlastsARestartWithAnEmptyDisk(t *testing.T) {
	f := newFixture(t, testFloor)
	f.renewLease(2*testFloor, 0, lease.RenewalInterval)
	f.stopMarker.isInDoubt = true
	f.restartSite()
	f.advanceTime(time.Minute)
	assertEqual(t, "true power", f.getTruePower(), -testPower)
}
