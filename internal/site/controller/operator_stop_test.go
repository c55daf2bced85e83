package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/siteconfig"
)

const stopTestLoad = 100 * units.Kilowatt

func (f *fixture) createOperatorStop(floor units.WattHours) lease.Envelope {
	envelope := f.createEnvelope(floor, testPower)
	envelope.Power = lease.StopByOperator.GetPowerRange(testPower)
	envelope.FallbackPower = envelope.Power
	return envelope
}

func newLoadedFixture(t *testing.T) *fixture {
	return newFixtureWithBattery(t, siteconfig.Battery{
		Capacity: testCapacity, RatedPower: testPower, InitialCharge: testFloor + 50_000, Load: stopTestLoad,
	})
}

func TestOperatorStopEndsSetpointsAndPeakShaving(t *testing.T) {
	f := newLoadedFixture(t)
	envelope := f.createOperatorStop(testFloor)
	envelope.Meter = lease.MeterLimits{Import: createLimit(0), Demand: createLimit(0), FallbackDemand: createLimit(0)}
	assertEqual(t, "Limit", f.grantEnvelope(envelope).Limit, wire.LimitOperatorStop)
	f.requireRest(func() { f.advanceTime(12 * time.Hour) })
	status := f.getStatus()
	require.Equal(t, wire.ModeFallback, status.Mode)
	require.Equal(t, wire.LimitOperatorStop, status.Limit)
	require.Zero(t, status.Statement.Power)
	f.renewLease(testFloor, testPower, lease.RenewalInterval)
	assertEqual(t, "true power", f.getTruePower(), testPower)
}

func TestOperatorStopReplacesOnlySelfDischarge(t *testing.T) {
	const initialCharge = testFloor + 50_000
	for name, test := range map[string]struct {
		floor, minCharge units.WattHours
		restarts         bool
	}{
		"at the floor":          {floor: initialCharge - 400, minCharge: initialCharge - 400},
		"below a pending floor": {floor: 2 * initialCharge, minCharge: initialCharge - 1},
		"after a restart":       {floor: 2 * initialCharge, minCharge: initialCharge - 2, restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLoadedFixture(t)
			f.grantEnvelope(f.createOperatorStop(test.floor))
			if test.restarts {
				f.restartSite()
			}
			f.records = nil
			for range 48 {
				f.advanceTime(time.Hour)
				require.GreaterOrEqual(t, f.getTrueCharge(), test.minCharge, "charge under the stop")
				require.LessOrEqual(t, f.getTrueCharge(), initialCharge+testCapacity/1000, "charge under the stop")
			}
			for _, record := range f.records {
				if battery := record.Battery; battery != nil {
					require.True(
						t,
						-testPower/200 <= battery.Power && battery.Power <= 0,
						"power is %d W",
						battery.Power,
					)
				}
			}
		})
	}
}

func TestOperatorStopKeepsTheBackupAndPostponesItsRefill(t *testing.T) {
	f := newLoadedFixture(t)
	f.grantEnvelope(f.createOperatorStop(testFloor))
	events := []siteconfig.BatteryEvent{{Action: siteconfig.ActionBlackout, Load: stopTestLoad}}
	require.NoError(t, f.battery.ApplyEvents(events))
	f.advanceTime(40 * time.Minute)
	assertEqual(t, "true power", f.getTruePower(), stopTestLoad)
	require.NoError(
		t,
		f.battery.ApplyEvents(append(events, siteconfig.BatteryEvent{Action: siteconfig.ActionRestoreGrid})),
	)
	remaining := f.getTrueCharge()
	require.Less(t, remaining, testFloor)
	f.advanceTime(12 * time.Hour)
	require.InDelta(t, float64(remaining), float64(f.getTrueCharge()), 20)
	f.renewLease(testFloor, 0, lease.RenewalInterval)
	assertEqual(t, "true power", f.getTruePower(), -testPower/lease.RefillDivisor)
}

func TestOperatorStopDoubtsOnlyAMeasurementThatMayPredateAStart(t *testing.T) {
	for runTime, expected := range map[time.Duration]bool{time.Second: true, 8 * time.Second: false} {
		f, _ := newSunSpecFixture(t, 2*testFloor, -2)
		f.renewLease(testFloor, 0, time.Minute)
		f.grantEnvelope(f.createEnvelope(testFloor, testPower))
		f.advanceTime(runTime)
		require.Positive(t, f.getTruePower())
		status := f.grantEnvelope(f.createOperatorStop(testFloor))
		require.Equal(t, expected, status.MayPredateStart, "MayPredateStart after a run of %v", runTime)
		f.advanceTime(5*time.Second + lease.ReportInterval)
		require.False(t, f.getStatus().MayPredateStart)
	}
}

func TestOperatorStopDoubtsAMeasurementThatMayPredateAStartOfThePreviousBoot(t *testing.T) {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.renewLease(testFloor, 0, time.Minute)
	f.grantEnvelope(f.createEnvelope(testFloor, testPower))
	f.restartSite()
	require.True(t, f.grantEnvelope(f.createOperatorStop(testFloor)).MayPredateStart)
	f.advanceTime(time.Minute)
	f.restartSite()
	require.False(t, f.getStatus().MayPredateStart, "a restart under the stop")
}

func TestOperatorStopPostponesTheTimerTest(t *testing.T) {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.grantEnvelope(f.createOperatorStop(testFloor))
	f.advanceTime(lease.ReportInterval)
	f.requireRest(func() {
		f.restartDriver(t)
		f.advanceTime(holdMarginDelay / 2)
		f.grantEnvelope(f.createOperatorStop(testFloor))
		f.advanceTime(time.Hour)
	})
	f.renewLease(testFloor, testPower, 2*lease.RenewalInterval)
	assertEqual(t, "true power", f.getTruePower(), testPower)
}
