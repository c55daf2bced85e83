package sunspec_test

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/simonvetter/modbus"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/device/sunspec"
	"zephra.example/zephra/internal/site/device/sunspec/sunspectest"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	testCharge  = 450 * units.KilowattHour
	testReserve = 200 * units.KilowattHour
	testPower   = 123_400 * units.Watts(1)
)

type request = modbus.HoldingRegistersRequest

// fixture is an inverter on virtual time, behind a real socket.
type fixture struct {
	*sunspectest.Server
	t       testing.TB
	elapsed atomic.Int64
	driver  *sunspec.Driver
}

func newFixture(t testing.TB, setpointFactor int16) *fixture {
	f := &fixture{t: t}
	f.Server = sunspectest.StartServer(
		t,
		f.getNow,
		testCharge,
		sunspec.ScaleFactors{Setpoint: setpointFactor, Percent: -2},
	)
	require.NoError(t, f.openDriver())
	return f
}

// runSteps runs control steps at zero power, 500 ms apart, and returns the last sample.
func (f *fixture) runSteps(duration time.Duration) (sample device.Sample) {
	for range duration/(500*time.Millisecond) + 1 {
		var err error
		sample, err = f.driver.ReadSample()
		require.NoError(f.t, err)
		require.NoError(f.t, f.driver.WriteCommand(device.Command{}))
		f.elapsed.Add(int64(500 * time.Millisecond))
	}
	return sample
}

func (f *fixture) getNow() units.Instant { return units.Instant(int64(time.Hour) + f.elapsed.Load()) }

// openDriver connects, and completes the test of the reversion timer.
func (f *fixture) openDriver() error {
	err := f.connectDriver(siteconfig.SunSpec{})
	if err == nil {
		require.Zero(f.t, f.runSteps(2*time.Second).Faults)
	}
	return err
}

func (f *fixture) connectDriver(settings siteconfig.SunSpec) (err error) {
	settings.Address = f.Address
	f.driver, err = sunspec.Open(settings, f.getNow, slog.New(slog.DiscardHandler))
	if err == nil {
		f.t.Cleanup(f.driver.Close)
	}
	return err
}

func (f *fixture) createCommand(power units.Watts) device.Command {
	return device.Command{Power: power, IssuedAt: f.getNow(), Timeout: 4 * time.Second, MinimumReserve: testReserve}
}

// overrideRegister makes each read of address return value.
func (f *fixture) overrideRegister(address, value uint16) {
	f.overrideRegisters(map[uint16]uint16{address: value})
}

func (f *fixture) overrideRegisters(values map[uint16]uint16) {
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		registers, err := f.ForwardRequest(r)
		for address, value := range values {
			if index := int(address) - int(r.Addr); index >= 0 && index < len(registers) {
				registers[index] = value
			}
		}
		return registers, err
	})
}

func (f *fixture) canReadSample() bool {
	_, err := f.driver.ReadSample()
	return err == nil
}

func TestDiscoveryFindsEachBaseAddress(t *testing.T) {
	f := newFixture(t, 0)
	require.NoError(t, f.driver.WriteCommand(f.createCommand(-testPower)))
	f.elapsed.Add(int64(2 * time.Second))
	inverterID := f.driver.GetNameplate().InverterID
	for _, base := range []uint16{40000, 0, 50000} {
		f.SetInterceptor(func(r *request) ([]uint16, error) {
			r.Addr += 40000 - base
			return f.ForwardRequest(r)
		})
		require.NoError(t, f.connectDriver(siteconfig.SunSpec{}))
		require.Equal(t, device.Nameplate{
			Capacity: 600_000, RatedPower: 300_000, Efficiency: 0.9, MeasurementError: 6000 + 60 + 741,
			SystematicError: 6000,
			MinTimeout:      2 * time.Second, ResponseDelay: time.Second, PowerUpdateInterval: 5 * time.Second,
			IsRampless: true,
			MeterError: 1 + 417, IsUnmetered: true, InverterID: inverterID,
		}, f.driver.GetNameplate())
		sample, err := f.driver.ReadSample()
		require.NoError(t, err)
		require.Equal(t, device.Sample{
			MeasuredAt:        f.getNow(),
			HasCharge:         true,
			Charge:            testCharge + 60,
			Capacity:          600_000,
			Power:             -testPower,
			PowerLimits:       lease.PowerRange{Min: -300_000, Max: 300_000},
			Faults:            wire.FaultTimerUntested,
			IsElectionPending: true,
			HasMeter:          true,
			Meter:             device.Meter{Charged: 68 + 3}, // The first driver's timer test charged 3 Wh.
		}, sample)
	}
}

func TestUnsupportedDeviceIsRefusedWithTheCause(t *testing.T) {
	f := newFixture(t, 0)
	for message, register := range map[string][2]uint16{
		`no marker "SunS"`:                  {40000, 0},
		"device has no model 704":           {40277, 64001},
		"exceeds the address space":         {40003, 0xFFFF},
		"model 704 does not implement WSet": {40277 + 55, 0x8000},
		"model 713 does not implement SoC":  {40344 + 4, 0xFFFF},
		"capacity is 0 Wh":                  {40344 + 2, 0},
	} {
		f.overrideRegister(register[0], register[1])
		require.ErrorContains(t, f.openDriver(), message)
	}
}

func TestDeviceWithoutModel802AcceptsCommands(t *testing.T) {
	f := newFixture(t, 0)
	f.overrideRegister(40353, 64001)
	require.NoError(t, f.openDriver())
	require.NoError(t, f.driver.WriteCommand(f.createCommand(testPower)))
	require.Equal(t, testPower, f.ComputeState().Power)
}

func TestChargeUsesStateOfHealthAndRejectsInvalidPercentages(t *testing.T) {
	f := newFixture(t, 0)
	for register, expected := range map[[2]uint16]units.WattHours{
		{40344 + 5, 8000}: testCharge * 8 / 10, {40344 + 5, 0xFFFF}: testCharge, {40344 + 4, 0xFFFF}: 0, {40344 + 4, 10001}: 0, {40344 + 8, 0x8000}: 0,
	} {
		f.overrideRegister(register[0], register[1])
		sample, err := f.driver.ReadSample()
		require.NoError(t, err)
		require.Equal(t, expected, sample.Charge, register)
		require.Equal(t, expected != 0, sample.HasCharge, register)
	}
}

func TestPowerNeverOutlastsItsCommand(t *testing.T) {
	f := newFixture(t, 0)
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		if r.IsWrite {
			f.elapsed.Add(int64(499 * time.Millisecond))
		}
		return f.ForwardRequest(r)
	})
	for pause := time.Duration(0); pause < 6*time.Second; pause += 100 * time.Millisecond {
		command := f.createCommand(testPower)
		f.elapsed.Add(int64(pause))
		err, state := f.driver.WriteCommand(command), f.ComputeState()
		if pause <= 2500*time.Millisecond {
			require.NoError(t, err, pause)
			require.Equal(t, testPower, state.Power, pause)
			require.LessOrEqual(t, state.Until, command.GetEnd(), pause)
		} else {
			require.ErrorContains(t, err, "expected at least 1.5s", pause)
			require.Zero(t, state.Power, pause)
		}
	}
}

func TestEachWrittenPointIsReadBack(t *testing.T) {
	for name, address := range map[string]uint16{
		"WSetEna": 40299, "WSetMod": 40300, "WSet": 40302, "WSetRvrt": 40304, "WSetEnaRvrt": 40307, "WSetRvrtTms": 40309, "WSetRvrtRem": 40311, "SoCRsvMin": 40363,
	} {
		f := newFixture(t, 0)
		f.overrideRegister(address, 60)
		require.ErrorContains(t, f.driver.WriteCommand(f.createCommand(testPower)), "read back: "+name+" is ")
		require.Equal(t, name == "SoCRsvMin", f.ComputeState().Power != 0, name)
	}
}

func TestDeviceThatDropsItsTimerIsStoppedAndGetsNoMoreSetpoints(t *testing.T) {
	f := newFixture(t, 0)
	require.NoError(t, f.driver.WriteCommand(f.createCommand(testPower)))
	var setpointCount atomic.Int64
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		if r.IsWrite {
			clear(r.Args[9:])
			if r.Args[3] != 0 {
				setpointCount.Add(1)
			}
		}
		return f.ForwardRequest(r)
	})
	for range 3 {
		require.ErrorContains(t, f.driver.WriteCommand(f.createCommand(testPower)), "WSetRvrtTms is 0, expected 3")
		require.Zero(t, f.ComputeState().Power)
	}
	require.EqualValues(t, 1, setpointCount.Load())
}

func TestHungDeviceBlocksOneSampleAndReconnects(t *testing.T) {
	f := newFixture(t, 0)
	f.SetInterceptor(func(*request) ([]uint16, error) {
		<-t.Context().Done()
		return nil, modbus.ErrServerDeviceBusy
	})
	_, err := f.driver.ReadSample()
	require.ErrorIs(t, err, modbus.ErrRequestTimedOut)
	require.ErrorIs(t, f.driver.WriteCommand(f.createCommand(testPower)), sunspec.ErrDisconnected)
	f.SetInterceptor(f.ForwardRequest)
	require.Eventually(t, f.canReadSample, time.Minute, 10*time.Millisecond)
	require.NoError(t, f.driver.WriteCommand(f.createCommand(testPower)))
}

// Model 704 has only a relative timer, and Modbus cannot withdraw a request.
func TestDelayedWriteRunsForItsTimerWithinTheGuardBand(t *testing.T) {
	f := newFixture(t, 0)
	delayed := make(chan *request, 1)
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		if !r.IsWrite {
			return f.ForwardRequest(r)
		}
		delayed <- r
		<-t.Context().Done()
		return nil, modbus.ErrServerDeviceBusy
	})
	require.ErrorIs(t, f.driver.WriteCommand(f.createCommand(testPower)), modbus.ErrRequestTimedOut)
	f.elapsed.Add(int64(lease.Duration))
	_, err := f.ForwardRequest(<-delayed)
	require.NoError(t, err)
	before := f.ComputeState()
	require.Equal(t, testPower, before.Power)
	f.elapsed.Add(int64(3 * time.Second))
	require.Zero(t, f.ComputeState().Power)
	lossAtRatedPowerWh := (before.ChargeWh - f.ComputeState().ChargeWh) * float64(
		sunspectest.RatedPower,
	) / float64(
		testPower,
	)
	const chargeErrorWh = 6000 + 60 // soc_error_percent, and one step of SoC.
	require.Less(t, lossAtRatedPowerWh, float64(f.driver.GetNameplate().MeasurementError-chargeErrorWh))
}

func TestInverterIDDependsOnTheSerialNumberAndNotOnTheFirmware(t *testing.T) {
	const firmwareAddress, serialNumberAddress = 40002 + 42, 40002 + 50
	f := newFixture(t, 0)
	original := f.driver.GetNameplate().InverterID
	readID := func(address, value uint16) int64 {
		f.overrideRegister(address, value)
		require.NoError(t, f.connectDriver(siteconfig.SunSpec{}))
		return f.driver.GetNameplate().InverterID
	}
	require.NotZero(t, original)
	require.Equal(t, original, readID(firmwareAddress, '2'<<8))
	require.NotContains(t, []int64{0, original}, readID(serialNumberAddress, '2'<<8))
	require.Zero(t, readID(serialNumberAddress, 0))
}

func TestReconnectionRefusesAnotherSerialNumber(t *testing.T) {
	f := newFixture(t, 0)
	f.overrideRegister(40070, 702)
	_, err := f.driver.ReadSample()
	require.ErrorContains(t, err, "model ID has changed")
	f.overrideRegister(40002+50, '2'<<8)
	for range 20 {
		time.Sleep(100 * time.Millisecond)
		require.False(t, f.canReadSample())
	}
	require.Eventually(t, func() bool {
		sample, _ := f.driver.ReadSample()
		return sample.Faults == wire.FaultReplaced
	}, time.Minute, 10*time.Millisecond)
	f.SetInterceptor(f.ForwardRequest)
	require.Eventually(t, f.canReadSample, time.Minute, 10*time.Millisecond)
}

func BenchmarkControlStep(b *testing.B) {
	f := newFixture(b, 0)
	for b.Loop() {
		require.True(b, f.canReadSample())
		require.NoError(b, f.driver.WriteCommand(f.createCommand(testPower)))
	}
}
