package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/site/device"
)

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
