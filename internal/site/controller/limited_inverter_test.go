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

// grantAllowance grants setpoint under a leased allowance of the magnitude allowed in both directions.
func (f *fixture) grantAllowance(floor units.WattHours, setpoint, allowed units.Watts) wire.Status {
	envelope := f.createLimitedEnvelope(floor, setpoint)
	envelope.Allowance = &lease.Allowance{Leased: lease.PowerRange{Min: -allowed, Max: allowed}}
	return f.grantEnvelope(envelope)
}

func (f *fixture) renewAllowance(floor units.WattHours, setpoint, allowed units.Watts, duration time.Duration) {
	for range duration / lease.RenewalInterval {
		f.grantAllowance(floor, setpoint, allowed)
		f.advanceTime(lease.RenewalInterval)
	}
}

// delayPowerRegister makes the measured power follow the true one once in each interval.
func (f *fixture) delayPowerRegister(interval time.Duration) {
	var register units.Watts
	updateAt := f.now
	f.battery.modifySample = func(s *device.Sample) {
		for f.now >= updateAt {
			register, updateAt = s.Power, updateAt.Add(interval)
		}
		s.Power = register
	}
}

func (f *fixture) setGain(percent units.Watts) {
	f.battery.modifyCommand = func(command *device.Command) { command.Power = command.Power * percent / 100 }
}

func TestAllowanceIsNotConfirmedByAMeasurementFromBeforeAPulse(t *testing.T) {
	for _, sign := range []units.Watts{1, -1} {
		f, _ := newSunSpecFixture(t, 2*testFloor, -2)
		f.renewAllowance(testFloor, sign*testLeasedAllowance, testPower, time.Minute)
		f.battery.modifySample = func(s *device.Sample) { s.Power = sign * testLeasedAllowance }
		f.grantAllowance(testFloor, sign*testPower, testPower)
		f.advanceTime(3 * time.Second)
		f.grantAllowance(testFloor, sign*testLeasedAllowance, testPower)
		f.advanceTime(100 * time.Millisecond)
		status := f.grantAllowance(testFloor, sign*testLeasedAllowance, testLeasedAllowance)
		f.advanceTime(5800 * time.Millisecond)
		require.False(t, status.KeepsAllowance || f.getStatus().KeepsAllowance, "KeepsAllowance after the pulse")
		f.advanceTime(lease.ReportInterval + time.Second)
		require.True(t, f.getStatus().KeepsAllowance)
	}
}

func TestReversalsWithinAnAllowanceDoNotDelayItsConfirmation(t *testing.T) {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	setpoint := testLeasedAllowance
	for range 10 {
		setpoint = -setpoint
		f.grantAllowance(testFloor, setpoint, testPower)
		f.advanceTime(4 * time.Second)
	}
	require.True(t, f.grantAllowance(testFloor, setpoint, testLeasedAllowance).KeepsAllowance, "KeepsAllowance")
}

func TestHighGainIsCorrectedByTheFirstMeasurementBeyondTheAllowance(t *testing.T) {
	const allowed = 200 * units.Kilowatt
	for _, interval := range []time.Duration{time.Millisecond, 5 * time.Second} {
		for _, setpoint := range []units.Watts{allowed, -allowed} {
			f, _ := newSunSpecFixture(t, 2*testFloor, -2)
			f.setGain(104)
			f.delayPowerRegister(interval)
			f.renewAllowance(testFloor, 0, allowed, 10*time.Second)
			f.grantAllowance(testFloor, setpoint, allowed)
			f.advanceTime(interval + settlingInterval)
			for range 60 {
				require.InDelta(t, setpoint.KW(), f.getTruePower().KW(), 1, "true power")
				require.Zero(t, f.grantAllowance(testFloor, setpoint, allowed).Faults)
				f.advanceTime(time.Second)
			}
		}
	}
}

func TestSlowFallToALowerAllowanceCausesNoTrim(t *testing.T) {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.renewAllowance(testFloor, testPower, testPower, time.Minute)
	loweredAt := f.now
	f.battery.modifySample = func(s *device.Sample) {
		s.Power = max(s.Power, testPower-units.Watts(f.now.Sub(loweredAt).Seconds()*10_000))
	}
	for range 60 {
		f.grantAllowance(testFloor, testPower, testLeasedAllowance)
		f.advanceTime(time.Second)
		require.Equal(t, testLeasedAllowance, f.getTruePower())
	}
}

func TestLowGainUnderAnAllowanceIsNoShortfall(t *testing.T) {
	const allowed = 150 * units.Kilowatt
	for _, percent := range []units.Watts{97, 91} {
		for _, setpoint := range []units.Watts{allowed - 500, allowed, testPower} {
			f, _ := newSunSpecFixture(t, 2*testFloor, -2)
			f.setGain(percent)
			f.renewAllowance(testFloor, setpoint, allowed, time.Minute)
			for range 60 {
				status := f.grantAllowance(testFloor, setpoint, allowed)
				require.Zero(t, status.Faults, "Faults")
				require.LessOrEqual(t, status.Derating, testPower/maxTrimDivisor)
				require.InDelta(t, (allowed * percent / 100).KW(), f.getTruePower().KW(), 0.1)
				require.InDelta(t, f.getTruePower().KW(), status.Available.Max.KW(), 1)
				require.True(t, status.KeepsAllowance)
				f.advanceTime(lease.RenewalInterval)
			}
		}
	}
}

func TestDeviceLimitBelowAnAllowanceIsAShortfall(t *testing.T) {
	const allowed, deviceLimit = 150 * units.Kilowatt, 100 * units.Kilowatt
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.battery.modifyCommand = func(command *device.Command) { command.Power = min(command.Power, deviceLimit) }
	f.renewAllowance(testFloor, allowed, allowed, time.Minute)
	require.Equal(t, wire.FaultShortfall, f.getStatus().Faults)
	require.Equal(t, deviceLimit, f.getStatus().Available.Max)
}

func TestStopKeepsTheChargeThatALimitedRechargeReached(t *testing.T) {
	for name, stop := range map[string]func(*fixture){
		"stop":              func(f *fixture) { f.grantEnvelope(f.createOperatorStop(2 * testFloor)) },
		"allowance of zero": func(f *fixture) { f.grantAllowance(2*testFloor, 0, 0) },
	} {
		f, _ := newSunSpecFixture(t, testFloor, -2)
		f.renewAllowance(2*testFloor, 0, testPower, 100*time.Second)
		stop(f)
		reached := f.getTrueCharge()
		require.Greater(t, reached, testFloor+5000)
		loss := f.site.controller.regulator.guardBand * 3 / 4
		f.battery.modifySample = func(s *device.Sample) { s.Charge -= loss }
		f.advanceTime(30 * time.Second)
		require.Equal(t, -testPower/minRechargeDivisor, f.getTruePower(), "true power under the %s", name)
		f.advanceTime(20 * time.Minute)
		require.LessOrEqual(t, f.getTrueCharge()-loss, reached)
	}
}

func TestMeterTrialEndsWhenTheBatteryMayNotFollowIt(t *testing.T) {
	for name, stop := range map[string]func(*meterFixture){
		"stop":           func(f *meterFixture) { f.grantEnvelope(f.createOperatorStop(testFloor)) },
		"out of service": func(f *meterFixture) { f.grantEnvelope(f.createStop(testFloor)) },
		"allowance of zero": func(f *meterFixture) {
			envelope := f.createLimitedEnvelope(testFloor, 0)
			envelope.Allowance, envelope.Meter = &lease.Allowance{}, f.limits
			f.grantEnvelope(envelope)
		},
	} {
		f := newMeterFixture(t, siteconfig.Battery{MeterDelayMillis: 4000})
		f.limits.Import = createLimit(0)
		f.rampLoad(600, 60*units.Kilowatt, 0)
		for start := f.now; f.site.controller.regulator.loadEstimator.response.trial.stage != stageRise; {
			require.Less(t, f.now.Sub(start), 5*time.Minute, "the time until a trial")
			f.observePower(observationStep)
		}
		for range 20 {
			stop(f)
			f.advanceTime(lease.RenewalInterval)
		}
		_, faults := f.observePower(time.Minute)
		require.Zero(t, faults, "Faults after the %s", name)
		require.InDelta(t, 60, f.getTruePower().KW(), 4)
	}
}

func TestIdleInverterUnderLocalControlIsNotOutOfService(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.battery.modifySample = func(s *device.Sample) { s.Faults = wire.FaultStopped | wire.FaultLocalControl }
	f.grantEnvelope(f.createStop(testFloor))
	f.advanceTime(20 * time.Second)
	require.Equal(t, wire.LimitStopping, f.getStatus().Limit, "Limit")
	f.battery.modifySample = func(s *device.Sample) { s.Faults = wire.FaultStopped }
	f.advanceTime(2 * lease.ReportInterval)
	require.Equal(t, wire.LimitStopped, f.getStatus().Limit, "Limit of an inverter that is off")
}

func TestGainBeyondTheOrdinaryTrimStaysWithinTheAllowance(t *testing.T) {
	const updateInterval = time.Second
	for _, percent := range []units.Watts{120, 140} {
		for _, allowancesKW := range [][]units.Watts{{200}, {50}, {145, 200}, {200, 100, 210}} {
			for _, sign := range []units.Watts{1, -1} {
				f, _ := newSunSpecFixture(t, 2*testFloor, -2)
				f.setGain(percent)
				f.delayPowerRegister(updateInterval)
				f.renewAllowance(testFloor, 0, testPower, 10*time.Second)
				for _, allowedKW := range allowancesKW {
					allowed := allowedKW * units.Kilowatt
					f.grantAllowance(testFloor, sign*allowed, allowed)
					f.advanceTime(updateInterval + lease.ReportInterval)
					for range 60 {
						require.LessOrEqual(t, f.getTruePower().Abs(), allowed+units.Kilowatt, "gain %d%%", percent)
						require.Zero(t, f.grantAllowance(testFloor, sign*allowed, allowed).Faults)
						f.advanceTime(time.Second)
					}
					require.InDelta(t, (sign * allowed).KW(), f.getTruePower().KW(), 1.5, "gain %d%%", percent)
				}
			}
		}
	}
}

func TestPowerBeyondTheAllowanceThatIgnoresItsTrimIsUncontrolled(t *testing.T) {
	const allowed = 200 * units.Kilowatt
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.renewAllowance(testFloor, allowed, allowed, 20*time.Second)
	f.battery.modifySample = func(s *device.Sample) { s.Power = allowed * 5 / 4 }
	f.renewAllowance(testFloor, allowed, allowed, 15*time.Second)
	require.Equal(t, wire.FaultUncontrolled, f.getStatus().Faults)
}

func TestStatusHasTheChargeSettingAndTheUpdateIntervalOfAnInverter(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.battery.modifySample = func(s *device.Sample) { s.PowerLimits.Min = -testPower / 10 }
	f.renewAllowance(testFloor, 0, testPower, 10*time.Second)
	require.Equal(t, testPower-testPower/10, f.getStatus().ChargeDerating)
	require.Zero(t, f.getStatus().PowerUpdateSeconds)
	f, _ = newSunSpecFixture(t, 2*testFloor, -2)
	f.renewAllowance(testFloor, 0, testPower, 10*time.Second)
	require.Zero(t, f.getStatus().ChargeDerating)
	require.EqualValues(t, 5, f.getStatus().PowerUpdateSeconds)
}
