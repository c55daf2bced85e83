package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

// interruptibleDevice fails every call while isOffline.
type interruptibleDevice struct {
	device.Device
	isOffline, isIslanded bool
	// failsAfterWrite starts an outage between the next write and its answer.
	failsAfterWrite bool
}

func (d *interruptibleDevice) ReadSample() (device.Sample, error) {
	if d.isOffline {
		return device.Sample{Faults: wire.FaultUnreachable}, errInjected
	}
	sample, err := d.Device.ReadSample()
	sample.IsIslanded = d.isIslanded
	return sample, err
}

func (d *interruptibleDevice) WriteCommand(command device.Command) error {
	if d.isOffline {
		return errInjected
	}
	err := d.Device.WriteCommand(command)
	if d.failsAfterWrite {
		d.isOffline, d.failsAfterWrite = true, false
		return errInjected
	}
	return err
}

// outageFixture is a SunSpec site whose link can fail, and whose registers are updated once in each interval.
type outageFixture struct {
	*fixture
	link *interruptibleDevice
	// offset is added to both registers, and backupEnergy is a discharge without a command.
	offset, backupEnergy units.WattHours
}

func newOutageFixture(t *testing.T, interval time.Duration) *outageFixture {
	base, _ := newSunSpecFixture(t, testFloor, -2)
	f := &outageFixture{fixture: base, link: &interruptibleDevice{Device: base.driver}, offset: units.MegawattHour}
	var registers device.Meter
	updateAt := f.now
	f.battery.modifySample = func(s *device.Sample) {
		if f.now >= updateAt {
			registers.Charged = s.Meter.Charged + f.offset
			registers.Discharged = s.Meter.Discharged + f.offset + f.backupEnergy
			updateAt = f.now.Add(interval)
		}
		s.Meter, s.Charge = registers, s.Charge-f.backupEnergy
	}
	f.driver, f.records = f.link, nil
	f.restartSite()
	// Both registers change once, which ends the allowance of a boot.
	f.renewLease(0, testPower, 10*time.Second)
	f.renewLease(0, -testPower, 10*time.Second)
	f.renewLease(0, 0, 45*time.Second)
	return f
}

func (f *outageFixture) runOutage(floor units.WattHours, duration time.Duration) {
	f.link.isOffline = true
	for end := f.now.Add(duration); f.now < end; {
		f.renewLease(floor, 0, 5*time.Second)
		_, err := f.battery.ReadSample() // The registers are updated during an outage too.
		assertEqual(f.t, "error", err, nil)
	}
	f.link.isOffline = false
}

func getCharged(reading *history.Reading) units.WattHours { return reading.Charged }

func getDischarged(reading *history.Reading) units.WattHours { return reading.Discharged }

func TestRechargeDuringAnOutageOfTheInverterLinkIsCounted(t *testing.T) {
	for name, test := range map[string]struct {
		interval, outage time.Duration
		fall             units.WattHours
		failsAfterWrite  bool
	}{
		"between two updates":      {interval: time.Minute, outage: 30 * time.Second},
		"across an update":         {interval: time.Minute, outage: 90 * time.Second},
		"longer than the recharge": {interval: time.Minute, outage: 320 * time.Second},
		"unanswered command":       {interval: time.Minute, outage: 30 * time.Second, failsAfterWrite: true},
		"after a lasting fall":     {outage: time.Minute, fall: 500},
	} {
		t.Run(name, func(t *testing.T) {
			f := newOutageFixture(t, test.interval)
			f.offset -= test.fall
			f.renewLease(0, 0, time.Minute)
			missed := f.battery.ComputeState().ChargedWh - float64(f.sumRegisterRanges(getCharged))
			f.link.failsAfterWrite = test.failsAfterWrite
			f.renewLease(2*testFloor, 0, 10*time.Second)
			f.runOutage(2*testFloor, test.outage)
			f.renewLease(0, 0, 70*time.Second)
			charged := f.battery.ComputeState().ChargedWh
			require.Greater(t, charged, 4000.0)
			require.InDelta(t, charged-missed, float64(f.sumRegisterRanges(getCharged)), 1)
		})
	}
}

func TestBlackoutDuringAnOutageOfTheInverterLinkIsCounted(t *testing.T) {
	for _, isIslanded := range []bool{false, true} {
		f := newOutageFixture(t, time.Minute)
		before := f.sumRegisterRanges(getDischarged)
		f.runOutage(0, 45*time.Second)
		f.backupEnergy, f.link.isIslanded = 3500, isIslanded
		f.renewLease(0, 0, 30*time.Second)
		require.Equal(t, f.backupEnergy, f.sumRegisterRanges(getDischarged)-before, "isIslanded %t", isIslanded)
	}
}

func TestRegisterDipAfterAnOutageOfTheInverterLinkAddsNoEnergy(t *testing.T) {
	f := newOutageFixture(t, 0)
	f.renewLease(0, testPower, 10*time.Second)
	f.runOutage(0, time.Minute)
	f.offset -= 1000
	f.renewLease(0, 0, 10*time.Second)
	before := f.sumRegisterRanges(getDischarged)
	f.offset += 1000
	f.renewLease(0, 0, 10*time.Second)
	require.Equal(t, before, f.sumRegisterRanges(getDischarged))
}

func TestShortBlackoutWithinAnOutageKeepsTheUpdateOfASlowRegister(t *testing.T) {
	f := newOutageFixture(t, time.Minute)
	before := f.sumRegisterRanges(getDischarged)
	f.site.controller.regulator.nameplate.MeasurementError += testCapacity / 100 // The default soc_error_percent.
	f.runOutage(0, 45*time.Second)
	f.backupEnergy = 3500
	f.renewLease(0, 0, 30*time.Second)
	require.Equal(t, f.backupEnergy, f.sumRegisterRanges(getDischarged)-before)
}

func TestRechargeOfAnUnreachableInverterIsStatedUntilItsTimeout(t *testing.T) {
	f := newOutageFixture(t, 0)
	f.renewLease(2*testFloor, 0, 10*time.Second)
	power := f.getTruePower()
	require.Negative(t, power)
	f.runOutage(2*testFloor, 30*time.Second)
	assertEqual(t, "true power", f.getTruePower(), power)
	status := f.getStatus()
	assertEqual(t, "Power", status.Power, power)
	assertEqual(t, "Available", status.Available, createPointRange(power))
	remaining := status.Statement.CommandTimeout.Truncate(5*time.Second) - 5*time.Second
	assertEqual(t, "stated power", status.Statement.Power.GetPower(remaining), power)
	assertEqual(t, "stated power after the timeout", status.Statement.Power.GetPower(maxRechargeTimeout), 0)

	f.runOutage(2*testFloor, remaining)
	assertEqual(t, "true power before the timeout", f.getTruePower(), power)
	assertEqual(t, "Power before the timeout", f.getStatus().Power, power)
	f.runOutage(2*testFloor, 10*time.Second)
	assertEqual(t, "true power after the timeout", f.getTruePower(), 0)
	assertEqual(t, "Power after the timeout", f.getStatus().Power, 0)
	assertEqual(t, "Available after the timeout", f.getStatus().Available, createPointRange(0))
}

func (f *outageFixture) countIslandedReadings() (count int) {
	for _, report := range listMessages[*wire.Report](f.connection) {
		if report.Reading.Flags&(wire.FlagIslanded|wire.FlagMeterInvalid) == wire.FlagIslanded {
			count++
		}
	}
	return count
}

func TestBlackoutWithinAnOutageFlagsTheNextReading(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Minute} {
		f := newOutageFixture(t, interval)
		f.renewLease(0, testPower, 50*time.Second)
		f.runOutage(0, time.Minute)
		f.renewLease(0, 0, 10*time.Second)
		require.Zero(t, f.countIslandedReadings(), "after a commanded discharge, with an update every %v", interval)
	}
	f := newOutageFixture(t, 0)
	f.runOutage(0, 45*time.Second)
	f.offset += 2_000
	f.renewLease(0, 0, 10*time.Second)
	require.Equal(t, 1, f.countIslandedReadings(), "after a rise of the register alone, which must not be sold either")
	f = newOutageFixture(t, 0)
	f.runOutage(0, 45*time.Second)
	f.backupEnergy = 2_000
	f.renewLease(0, 0, 10*time.Second)
	require.Equal(t, 1, f.countIslandedReadings())
}

// The inverter states its charge in steps that exceed the energy of the blackout, or has recharged since.
func TestBlackoutWithinAnOutageIsFlaggedIfTheChargeHidesIt(t *testing.T) {
	for _, chargeRise := range []units.WattHours{0, 500} {
		f := newOutageFixture(t, 0)
		f.runOutage(0, 45*time.Second)
		modifySample := f.battery.modifySample
		f.backupEnergy, f.battery.modifySample = 1_000, func(s *device.Sample) {
			modifySample(s)
			s.Charge += f.backupEnergy + chargeRise
		}
		f.renewLease(0, 0, 10*time.Second)
		require.Equal(t, 1, f.countIslandedReadings(), "islanded readings")
	}
}

// The command of the checkpoint ends after CommandTimeout, so it explains no discharge for the rest of the downtime.
func TestBlackoutWithinARestartAfterASaleIsFlagged(t *testing.T) {
	f := newOutageFixture(t, 0)
	f.renewLease(0, testPower, 10*time.Second)
	f.backupEnergy = 1_500
	require.Equal(t, 1, f.countIslandedAfterDowntime(true, f.saveCheckpoint(checkpointRecent)), "islanded readings")
}

func TestRechargeThatNoSampleHasShownIsStatedInAnOutage(t *testing.T) {
	f := newOutageFixture(t, 0)
	f.battery.modifySample = func(s *device.Sample) { s.Power = 0 }
	f.grantEnvelope(f.createEnvelope(2*testFloor, 0))
	f.advanceTime(100 * time.Millisecond)
	require.Negative(t, f.getTruePower())
	f.runOutage(2*testFloor, 30*time.Second)
	assertEqual(t, "Power", f.getStatus().Power, f.getTruePower())
}

// 750 Wh are 9 s of the rated power.
func TestSmallBlackoutWithinAnOutageIsFlagged(t *testing.T) {
	f := newOutageFixture(t, 0)
	f.runOutage(0, 45*time.Second)
	f.backupEnergy = 750
	f.renewLease(0, 0, 10*time.Second)
	require.Equal(t, 1, f.countIslandedReadings(), "islanded readings")
}

func TestSecondBlackoutWithinAnOutageIsFlagged(t *testing.T) {
	f := newOutageFixture(t, 0)
	for range 2 {
		f.runOutage(0, 45*time.Second)
		f.backupEnergy += 1_500
		f.renewLease(0, 0, 10*time.Second)
		require.Positive(t, f.countIslandedReadings())
	}
	require.Equal(t, 2, f.countIslandedReadings(), "islanded readings")
}

// countIslandedAfterDowntime pauses the controller for 25 s, or restarts it with config after that time. It counts in
// the spool, because the first reading of a boot precedes its session.
func (f *outageFixture) countIslandedAfterDowntime(isRestart bool, config Config) (count int) {
	const downtime = 25 * time.Second
	f.isNodeSilent = true
	if isRestart {
		f.restartAfter(downtime, config)
	} else {
		f.now = f.now.Add(downtime)
	}
	f.advanceTime(10 * time.Second)
	for _, reading := range f.spool.readings {
		if reading.Flags&(wire.FlagIslanded|wire.FlagMeterInvalid) == wire.FlagIslanded {
			count++
		}
	}
	return count
}

func TestBlackoutWithinAPauseOrARestartIsFlagged(t *testing.T) {
	for _, isRestart := range []bool{false, true} {
		for energy, expectedCount := range map[units.WattHours]int{0: 0, 1_500: 1} {
			f := newOutageFixture(t, 0)
			f.backupEnergy = energy
			count := f.countIslandedAfterDowntime(isRestart, f.saveCheckpoint(checkpointRecent))
			require.Equal(t, expectedCount, count, "isRestart %t, %d Wh", isRestart, energy)
		}
	}
}

// The checkpoint precedes the sale by up to one report, or lies within it.
func TestSaleBeforeAPauseOrARestartIsNoBlackout(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Minute} {
		for _, duration := range []time.Duration{0, 2 * time.Second, 50 * time.Second} {
			for _, isRestart := range []bool{false, true} {
				f := newOutageFixture(t, interval)
				f.renewLease(0, testPower, duration)
				config := f.saveCheckpoint(checkpointRecent)
				f.grantEnvelope(f.createEnvelope(0, testPower))
				f.advanceTime(2 * time.Second)
				require.Positive(t, f.getTruePower())
				count := f.countIslandedAfterDowntime(isRestart, config)
				require.Zero(t, count, "interval %v, sale of %v, isRestart %t", interval, duration, isRestart)
			}
		}
	}
}

func TestMeasuredLimitOfARechargeIsStatedInAnOutage(t *testing.T) {
	for _, measuredPower := range []units.Watts{0, -testPower / 5} {
		f := newOutageFixture(t, 0)
		f.battery.modifySample = func(s *device.Sample) { s.Power = measuredPower }
		f.grantEnvelope(f.createEnvelope(2*testFloor, 0))
		f.advanceTime(6 * time.Second)
		f.runOutage(2*testFloor, 30*time.Second)
		assertEqual(t, "Power", f.getStatus().Power, measuredPower)
	}
}

// The last sample before the outage shows a fifth of the recharge, within the device's response delay.
func TestRechargeThatIsRampingCountsInFullInAnOutage(t *testing.T) {
	f := newOutageFixture(t, 0)
	f.battery.modifySample = func(s *device.Sample) { s.Power /= 5 }
	f.grantEnvelope(f.createEnvelope(2*testFloor, 0))
	f.advanceTime(800 * time.Millisecond)
	f.runOutage(2*testFloor, 30*time.Second)
	require.Negative(t, f.getTruePower())
	require.Equal(t, f.getTruePower(), f.getStatus().Power, "reported power")
}
