package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

// The controller sees the same failed requests whatever the inverter does. The center shows the range from minus rated
// power to zero for such a status, until the timeout that it states.
func TestUnreachableInverterStatesTheTimeoutOfItsRecharge(t *testing.T) {
	for name, startRecharge := range map[string]func(*outageFixture){
		"stopped": func(f *outageFixture) {
			f.renewLease(2*testFloor, 0, 10*time.Second)
			f.runOutage(2*testFloor, 10*time.Second)
			require.NoError(t, f.battery.WriteCommand(device.Command{IssuedAt: f.now}))
		},
		"ramp beyond the response delay": func(f *outageFixture) {
			f.battery.modifySample = func(s *device.Sample) { s.Power /= 5 }
			f.grantEnvelope(f.createEnvelope(2*testFloor, 0))
			f.advanceTime(1200 * time.Millisecond)
			f.battery.modifySample = func(s *device.Sample) { s.Power /= 2 }
			f.advanceTime(time.Second)
		},
		"limited by the battery": func(f *outageFixture) {
			f.battery.modifySample = func(s *device.Sample) { s.Power = -testPower / 5 }
			f.grantEnvelope(f.createEnvelope(2*testFloor, 0))
			f.advanceTime(800 * time.Millisecond)
		},
		"no sample has shown it": func(f *outageFixture) {
			f.battery.modifySample = func(s *device.Sample) { s.Power = 0 }
			f.grantEnvelope(f.createEnvelope(2*testFloor, 0))
			f.advanceTime(1800 * time.Millisecond)
		},
	} {
		f := newOutageFixture(t, 0)
		startRecharge(f)
		f.runOutage(2*testFloor, 30*time.Second)
		status := f.getStatus()
		require.NotZero(t, status.Faults&wire.FaultUnreachable, name)
		require.LessOrEqual(t, int64(status.Power), int64(0), name)
		require.Greater(t, status.Statement.CommandTimeout, CommandTimeout, name)
		f.runOutage(2*testFloor, maxRechargeTimeout)
		require.Zero(t, f.getTruePower(), name)
		require.Zero(t, f.getStatus().Power, name)
		require.Zero(t, f.getStatus().Statement.CommandTimeout, name)
	}
}
