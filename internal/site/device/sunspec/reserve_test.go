package sunspec_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/simonvetter/modbus"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device/sunspec/sunspectest"
)

// readMinimumReserve returns SoCRsvMin in hundredths of a percent.
func (f *fixture) readMinimumReserve() uint16 {
	values, err := f.ForwardRequest(&request{UnitId: 1, Addr: sunspectest.AddressSoCRsvMin, Quantity: 1})
	require.NoError(f.t, err)
	return values[0]
}

func TestRefusedSetpointDoesNotBlockTheMinimumReserve(t *testing.T) {
	f := newFixture(t, 0)
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		if r.IsWrite && r.Addr < model713 {
			return nil, modbus.ErrIllegalFunction
		}
		return f.ForwardRequest(r)
	})
	command := f.createCommand(testPower)
	command.IsBackup, command.MinimumReserve = true, 30_000
	require.ErrorIs(t, f.driver.WriteCommand(command), modbus.ErrIllegalFunction)
	require.EqualValues(t, 500, f.readMinimumReserve())
}

func TestDeviceThatKeepsAHigherMinimumReserveRunsOnlyWithoutAFloor(t *testing.T) {
	const deviceMinimum = 500
	for _, isRefused := range []bool{false, true} {
		f := newFixture(t, 0)
		command := f.createCommand(testPower)
		require.NoError(t, f.driver.WriteCommand(command))
		var writeCount atomic.Int64
		f.SetInterceptor(func(r *request) ([]uint16, error) {
			if r.IsWrite && r.Addr == sunspectest.AddressSoCRsvMin && r.Args[0] < deviceMinimum {
				writeCount.Add(1)
				if isRefused {
					return nil, modbus.ErrIllegalDataValue
				}
				r.Args[0] = deviceMinimum
			}
			return f.ForwardRequest(r)
		})
		command.MinimumReserve, command.AllowsHigherReserve = 7000, true
		for range 3 {
			require.NoError(t, f.driver.WriteCommand(command))
		}
		require.EqualValues(t, 1, writeCount.Load(), "writes to a point that may be in flash memory")
		require.Zero(t, f.runSteps(0).Faults)
		command.IssuedAt, command.AllowsHigherReserve = f.getNow(), false
		require.Error(t, f.driver.WriteCommand(command), "the device cannot deliver a share below its own minimum")
	}
}

// The battery has 600 kWh, of which 480 kWh remain usable, and 713.SoC is 75%. The reserve is 240 kWh.
func TestMinimumReserveIsInTheUnitOfModel802(t *testing.T) {
	for name, test := range map[string]struct {
		batteryCharge      uint16
		onGrid, inAnIsland uint16
	}{
		"802.SoC in percent of WHRtg":   {6000, 4000, 4000},
		"802.SoC equal to 713.SoC":      {7500, 5000, 5000},
		"802.SoC that is not available": {0xFFFF, 4000, 5000},
	} {
		f := newFixture(t, 0)
		f.overrideRegisters(registers{model713 + 5: 8000, model802 + 11: test.batteryCharge})
		f.runSteps(0)
		for isBackup, expected := range map[bool]uint16{false: test.onGrid, true: test.inAnIsland} {
			command := f.createCommand(0)
			command.IsBackup, command.MinimumReserve = isBackup, 240_000
			require.NoError(t, f.driver.WriteCommand(command))
			require.Equal(t, expected, f.readMinimumReserve(), "%s, IsBackup %t", name, isBackup)
		}
	}
}

func TestModel802ThatIsListedLateGetsTheFloor(t *testing.T) {
	for name, connect := range map[string]func(*fixture){
		"start": func(f *fixture) { require.NoError(t, f.openDriver()) },
		"reconnection": func(f *fixture) {
			require.Error(t, f.driver.WriteCommand(f.createCommand(0)))
			require.Eventually(t, f.canReadSample, time.Minute, 10*time.Millisecond)
		},
	} {
		f := newFixture(t, 0)
		f.overrideRegister(model802, 0xFFFF)
		connect(f)
		require.NoError(t, f.driver.WriteCommand(f.createCommand(testPower)), name)
		require.Zero(t, f.readMinimumReserve(), name)
		f.overrideRegister(model802+22, 99)
		f.elapsed.Add(int64(10 * time.Second))
		require.NoError(t, f.driver.WriteCommand(f.createCommand(testPower)), name)
		require.EqualValues(t, 3334, f.readMinimumReserve(), name)
		require.Equal(t, wire.FaultTripped, f.runSteps(0).Faults, name)
	}
}

func TestMinimumReserveFallsToTheLowestValueThatTheDeviceAccepts(t *testing.T) {
	const target = 117
	for name, test := range map[string]struct {
		// refusal is nil for a device that acknowledges a write and ignores it.
		refusal       error
		failureCount  int64
		deviceMinimum uint16
	}{
		"a failure and its retry":    {modbus.ErrServerDeviceFailure, 2, 0},
		"failures for a minute":      {modbus.ErrServerDeviceFailure, 60, 0},
		"one ignored write":          {nil, 1, 0},
		"refusal below 5%":           {modbus.ErrIllegalDataValue, 0, 500},
		"ignored writes below 5%":    {nil, 0, 500},
		"failures and a minimum too": {modbus.ErrIllegalDataValue, 20, 500},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			command := f.createCommand(0)
			require.NoError(t, f.driver.WriteCommand(command))
			var requestCount, storedCount atomic.Int64
			f.SetInterceptor(func(r *request) ([]uint16, error) {
				if r.IsWrite && r.Addr == sunspectest.AddressSoCRsvMin {
					if requestCount.Add(1) <= test.failureCount || r.Args[0] < test.deviceMinimum {
						return nil, test.refusal
					}
					storedCount.Add(1)
				}
				return f.ForwardRequest(r)
			})
			command.IsBackup, command.MinimumReserve, command.AllowsHigherReserve = true, 7000, true
			islandErr := f.driver.WriteCommand(command)
			command.IsBackup = false
			for range 60 {
				require.NoError(t, f.driver.WriteCommand(command))
			}
			require.Equal(t, max(target, test.deviceMinimum), f.readMinimumReserve())
			require.ErrorIs(t, islandErr, test.refusal)
			require.LessOrEqual(t, storedCount.Load(), int64(16), "writes to a point that may be in flash memory")
			if test.refusal == nil {
				require.LessOrEqual(t, requestCount.Load(), int64(2*16), "acknowledged writes of two searches")
			}
		})
	}
}
