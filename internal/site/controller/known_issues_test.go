package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/siteconfig"
)

// Until the probe goes unanswered, a stuck meter gives the same readings as a constant load.
func TestKnownIssueStuckMeterPassesALimitUntilItIsFound(t *testing.T) {
	const load, lowerLoad = 80 * units.Kilowatt, 20 * units.Kilowatt
	f := newMeterFixture(t, siteconfig.Battery{Load: load})
	var noise units.Watts
	f.replaceGridReading(func(grid units.Watts) units.Watts {
		noise = 100 - noise
		return grid + noise
	})
	f.setpoint, f.limits = testPower, lease.MeterLimits{Export: createLimit(0)}
	f.observePower(time.Minute)
	f.replaceGridReading(func(units.Watts) units.Watts { return 0 }) // The load falls to lowerLoad now.
	f.observePower(testMeterDelay + 2*lease.ReportInterval)
	expectedfailure.Run(t, "the site still exports", func(t require.TestingT) {
		require.LessOrEqual(t, f.getTruePower(), lowerLoad, "the site still exports")
	})
	f.observePower(2 * testMeterDelay)
	assertEqual(t, "true power", f.getTruePower(), 0)
}

// The second host reports its registers until it loses the election.
func TestKnownIssueHostThatStartsInASharedBlackoutCountsEnergyTwice(t *testing.T) {
	first, second := startSecondHost(t, 0, time.Minute)
	metered := first.startSharedBlackout()
	runHosts(0, time.Minute, first, second)
	counted := first.sumDischarged() + second.sumDischarged()
	expectedfailure.Run(t, "energy of both hosts", func(t require.TestingT) {
		require.LessOrEqual(t, counted, *metered, "energy of both hosts")
	})
}

// The controller sees the same failed requests as if the inverter continued its recharge.
func TestKnownIssueUnreachableInverterThatHasStoppedCountsAsRecharging(t *testing.T) {
	f := newOutageFixture(t, 0)
	f.renewLease(2*testFloor, 0, 10*time.Second)
	f.runOutage(2*testFloor, 10*time.Second)
	require.NoError(t, f.battery.WriteCommand(device.Command{IssuedAt: f.now}))
	f.runOutage(2*testFloor, 10*time.Second)
	require.Zero(t, f.getTruePower())
	expectedfailure.Run(t, "reported power", func(t require.TestingT) {
		require.Zero(t, f.getStatus().Power, "reported power")
	})
}

// The inverter states its charge in steps that exceed the energy of the blackout.
func TestKnownIssueBlackoutWithinAnOutageIsNotFlaggedIfTheChargeHidesIt(t *testing.T) {
	f := newOutageFixture(t, 0)
	f.runOutage(0, 45*time.Second)
	modifySample := f.battery.modifySample
	f.backupEnergy, f.battery.modifySample = 1_000, func(s *device.Sample) {
		modifySample(s)
		s.Charge += f.backupEnergy
	}
	f.renewLease(0, 0, 10*time.Second)
	expectedfailure.Run(t, "islanded readings", func(t require.TestingT) {
		require.Equal(t, 1, f.countIslandedReadings(), "islanded readings")
	})
}

// The power of the checkpoint explains discharge for the whole downtime, although its command ends after CommandTimeout.
func TestKnownIssueBlackoutWithinARestartAfterASaleIsNotFlagged(t *testing.T) {
	f := newOutageFixture(t, 0)
	f.renewLease(0, testPower, 10*time.Second)
	f.backupEnergy = 1_500
	count := f.countIslandedAfterDowntime(true, f.saveCheckpoint(checkpointRecent))
	expectedfailure.Run(t, "islanded readings", func(t require.TestingT) {
		require.Equal(t, 1, count, "islanded readings")
	})
}

// The ramp outlasts the device's response delay, so the last sample before the outage counts as the final power.
func TestKnownIssueRechargeThatRampsBeyondTheResponseDelayIsUnderstatedInAnOutage(t *testing.T) {
	f := newOutageFixture(t, 0)
	f.battery.modifySample = func(s *device.Sample) { s.Power /= 5 }
	f.grantEnvelope(f.createEnvelope(2*testFloor, 0))
	f.advanceTime(1200 * time.Millisecond)
	f.battery.modifySample = func(s *device.Sample) { s.Power /= 2 }
	f.advanceTime(time.Second)
	f.runOutage(2*testFloor, 30*time.Second)
	require.Negative(t, f.getTruePower())
	expectedfailure.Run(t, "reported power", func(t require.TestingT) {
		require.Equal(t, f.getTruePower(), f.getStatus().Power, "reported power")
	})
}

// The samples show a battery that accepts a fifth of the command. The outage starts within the response delay.
func TestKnownIssueLimitedRechargeCountsAtItsCommandInAnEarlyOutage(t *testing.T) {
	const acceptedPower = -testPower / 5
	f := newOutageFixture(t, 0)
	f.battery.modifySample = func(s *device.Sample) { s.Power = acceptedPower }
	f.grantEnvelope(f.createEnvelope(2*testFloor, 0))
	f.advanceTime(800 * time.Millisecond)
	f.runOutage(2*testFloor, 30*time.Second)
	expectedfailure.Run(t, "reported power", func(t require.TestingT) {
		require.Equal(t, acceptedPower, f.getStatus().Power, "reported power")
	})
}
