package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

// islandedDevice reports an island in every sample.
type islandedDevice struct{ device.Device }

func (d islandedDevice) ReadSample() (device.Sample, error) {
	sample, err := d.Device.ReadSample()
	sample.IsIslanded = true
	return sample, err
}

func TestPowerFromBeforeTheGridsReturnOrARestartIsNoOppositeSign(t *testing.T) {
	const stalePower = testPower / 4
	for name, interrupt := range map[string]func(*fixture, time.Duration){
		"island": func(f *fixture, duration time.Duration) {
			f.site.controller.regulator.device = islandedDevice{f.driver}
			f.advanceTime(duration)
			f.site.controller.regulator.device = f.driver
		},
		"restart": func(f *fixture, duration time.Duration) {
			f.now = f.now.Add(duration)
			f.restartSite()
		},
	} {
		var faults wire.Faults
		for duration := 20 * time.Second; duration < 22*time.Second; duration += 250 * time.Millisecond {
			f, _ := newSunSpecFixture(t, testFloor, -2)
			envelope := f.createEnvelope(0, 0)
			envelope.Floors.MakerMinimum = testFloor // The backup command then has no power.
			f.grantEnvelope(envelope)
			f.battery.modifySample = func(s *device.Sample) { s.Power = stalePower }
			interrupt(f, duration)
			f.grantEnvelope(f.createEnvelope(0, -stalePower))
			f.advanceTime(4900 * time.Millisecond)
			f.battery.modifySample = nil
			f.renewLease(0, -stalePower, 10*time.Second)
			faults |= f.getStatus().Faults
		}
		require.Zero(t, faults, "Faults after the %s", name)
	}
}
