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

const (
	testLeasedAllowance   = 40 * units.Kilowatt
	testFallbackAllowance = 10 * units.Kilowatt
)

// createLimitedEnvelope leaves Power at the rating, so that only the allowance bounds the site.
func (f *fixture) createLimitedEnvelope(floor units.WattHours, setpoint units.Watts) lease.Envelope {
	envelope := f.createEnvelope(floor, setpoint)
	envelope.FallbackPower = envelope.Power
	envelope.Allowance = &lease.Allowance{
		Leased:   lease.PowerRange{Min: -testLeasedAllowance, Max: testLeasedAllowance},
		Fallback: lease.PowerRange{Min: -testFallbackAllowance, Max: testFallbackAllowance},
	}
	return envelope
}

func TestAllowanceBoundsEveryCauseOfPower(t *testing.T) {
	for name, test := range map[string]struct {
		modify                       func(*lease.Envelope)
		leasedPower, powerAfterLease units.Watts
	}{
		"discharge setpoint": {func(e *lease.Envelope) { e.Setpoint = testPower }, testLeasedAllowance, 0},
		"charge setpoint":    {func(e *lease.Envelope) { e.Setpoint = -testPower }, -testLeasedAllowance, 0},
		"recharge": {
			func(e *lease.Envelope) { e.Floors.ClientReserve = 2 * testFloor }, -testLeasedAllowance, -testFallbackAllowance,
		},
		"import limit": {
			func(e *lease.Envelope) { e.Meter.Import = createLimit(0) }, testLeasedAllowance, testFallbackAllowance,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLoadedFixture(t)
			envelope := f.createLimitedEnvelope(testFloor, 0)
			test.modify(&envelope)
			f.grantEnvelope(envelope)
			f.advanceTime(lease.Duration / 2)
			require.Equal(t, test.leasedPower, f.getTruePower())
			status := f.getStatus()
			require.Equal(t, envelope.Setpoint != 0, status.Limit == wire.LimitAllowance)
			require.True(t, status.HasAllowance && status.KeepsAllowance)
			f.advanceTime(lease.Duration / 2)
			require.Equal(t, test.powerAfterLease, f.getTruePower())
		})
	}
}

func TestLeasedAllowanceEndsInTimeWithoutTheController(t *testing.T) {
	const end = 20 * time.Second
	for _, floor := range []units.WattHours{testFloor, 2 * testFloor} {
		f := newLoadedFixture(t)
		envelope := f.createLimitedEnvelope(floor, testPower)
		envelope.Allowance.End = end
		f.grantEnvelope(envelope)
		f.advanceTime(end - time.Second)
		require.Equal(t, testLeasedAllowance, max(f.getTruePower(), -f.getTruePower()))
		f.now = f.now.Add(time.Second) // No step runs.
		require.Zero(t, f.getTruePower())
		f.advanceTime(time.Second)
		require.Equal(t, testFallbackAllowance, max(f.getTruePower(), -f.getTruePower()))
	}
}

func TestRestartedSiteStartsNoPowerUntilItsAllowanceArrives(t *testing.T) {
	f := newLoadedFixture(t)
	f.grantEnvelope(f.createLimitedEnvelope(2*testFloor, 0))
	f.advanceTime(time.Minute)
	for range 2 {
		f.restartSite()
		for range 60 {
			assertInRange(t, "true power", f.getTruePower(), -testPower/minRechargeDivisor, 0)
			f.advanceTime(time.Second)
		}
	}
	require.Equal(t, wire.LimitNoLease, f.getStatus().Limit)
	f.renewLease(2*testFloor, 0, lease.RenewalInterval)
	require.Equal(t, -testPower, f.getTruePower())
	require.Equal(t, lease.StopNone, f.stopMarker.kind)
}

func TestLowerAllowanceIsConfirmedOnlyOnceItHolds(t *testing.T) {
	setSample := func(modify func(*device.Sample)) func(*fixture) {
		return func(f *fixture) { f.battery.modifySample = modify }
	}
	for name, prepare := range map[string]func(*fixture){
		"power continues": setSample(func(s *device.Sample) { s.Power = testPower }),
		"power unknown":   setSample(func(s *device.Sample) { s.Power, s.Faults = 0, wire.FaultPowerUnknown }),
		"broken disk":     func(f *fixture) { f.stopMarker.isBroken = true },
		"refused write beside a command that has yet to start": func(f *fixture) {
			f.battery.modifySample = func(s *device.Sample) { s.Power = 0 }
			f.battery.beforeWrite = func() error { return errInjected }
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLoadedFixture(t)
			f.grantEnvelope(f.createEnvelope(testFloor, testPower))
			prepare(f)
			require.False(t, f.grantEnvelope(f.createLimitedEnvelope(testFloor, testPower)).KeepsAllowance)
			f.advanceTime(lease.ReportInterval)
			require.False(t, f.getStatus().KeepsAllowance)
		})
	}
}

func TestEarlierEndIsConfirmedOnlyOnceTheRunningCommandFitsIt(t *testing.T) {
	f := newLoadedFixture(t)
	f.grantEnvelope(f.createLimitedEnvelope(testFloor, testPower))
	f.advanceTime(lease.ReportInterval)
	f.battery.beforeWrite = func() error { return errInjected }
	envelope := f.createLimitedEnvelope(testFloor, testPower)
	envelope.Allowance.End = time.Second
	require.False(t, f.grantEnvelope(envelope).KeepsAllowance)
	f.battery.beforeWrite = nil
	f.advanceTime(lease.ReportInterval)
	require.True(t, f.getStatus().KeepsAllowance)
}

func TestSlowInverterConfirmsAnAllowanceAfterItsMeasurement(t *testing.T) {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.renewLease(testFloor, testPower, time.Minute)
	require.False(t, f.grantEnvelope(f.createLimitedEnvelope(testFloor, testPower)).KeepsAllowance)
	f.advanceTime(5 * lease.ReportInterval)
	require.True(t, f.getStatus().KeepsAllowance)
	require.LessOrEqual(t, f.getTruePower(), testLeasedAllowance)
}

func TestAllowanceOfNoPowerKeepsTheBackupAndTheCharge(t *testing.T) {
	f := newLoadedFixture(t)
	envelope := f.createLimitedEnvelope(testFloor, 0)
	envelope.Allowance = &lease.Allowance{}
	f.grantEnvelope(envelope)
	events := []siteconfig.BatteryEvent{{Action: siteconfig.ActionBlackout, Load: stopTestLoad}}
	require.NoError(t, f.battery.ApplyEvents(events))
	f.advanceTime(40 * time.Minute)
	require.Equal(t, stopTestLoad, f.getTruePower())
	require.NoError(
		t,
		f.battery.ApplyEvents(append(events, siteconfig.BatteryEvent{Action: siteconfig.ActionRestoreGrid})),
	)
	remaining := f.getTrueCharge()
	f.advanceTime(12 * time.Hour)
	require.InDelta(t, float64(remaining), float64(f.getTrueCharge()), 20)
}

// A controller of an earlier release, or one behind such a gateway, gets only the envelope's ranges.
func TestRangesOfNoPowerBoundARechargeWithoutTheAllowance(t *testing.T) {
	f := newLoadedFixture(t)
	envelope := f.createEnvelope(2*testFloor, 0)
	envelope.Power = lease.RestrictRange(envelope.Power, lease.PowerRange{})
	envelope.FallbackPower = envelope.Power
	require.Equal(t, lease.StopNone, envelope.GetStopKind())
	f.grantEnvelope(envelope)
	for range 3 { // The lease ends in the second iteration.
		f.advanceTime(lease.Duration / 2)
		assertInRange(t, "true power", f.getTruePower(), -testPower/minRechargeDivisor, 0)
	}
}
