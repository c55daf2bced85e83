package controller

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

func TestInverterUnderLocalControlOffersOnlyItsMeasuredPower(t *testing.T) {
	const local = wire.FaultStopped | wire.FaultLocalControl
	f := newFixture(t, 2*testFloor)
	for _, step := range []struct {
		faults             wire.Faults
		measured, expected units.Watts
	}{
		{local, -120_000, -120_000},
		{local, -120_300, -120_000}, // Noise.
		{local, 50_000, 50_000},
		{local, 2 * testPower, testPower},
		{local, -500, 0},
		{wire.FaultStopped, 50_000, 0}, // An inverter that was switched off may repeat an old value.
	} {
		f.battery.modifySample = func(s *device.Sample) { s.Faults, s.Power = step.faults, step.measured }
		f.renewLease(testFloor, testPower, lease.RenewalInterval)
		status := f.getStatus()
		assertEqual(t, "Available", status.Available, createPointRange(step.expected))
		assertEqual(t, "stated power", status.Statement.Power.GetPower(time.Minute), step.expected)
		assertEqual(t, "commanded power", f.getTruePower(), 0)
	}
}
