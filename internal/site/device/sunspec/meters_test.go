package sunspec_test

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/simonvetter/modbus"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/siteconfig"
)

// appendModel serves a model after the inverter's last one. values holds its registers by offset.
func (f *fixture) appendModel(id, length uint16, values registers) {
	model := slices.Concat([]uint16{id, length}, make([]uint16, length), []uint16{0xFFFF, 0})
	for offset, value := range values {
		model[offset] = value
	}
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		if r.Addr < chainEnd {
			return f.ForwardRequest(r)
		}
		return model[r.Addr-chainEnd:][:r.Quantity], nil
	})
}

func encodeFloat(offset uint16, value float32) registers {
	bits := math.Float32bits(value)
	return registers{offset: uint16(bits >> 16), offset + 1: uint16(bits)}
}

func TestMeterModelsGiveTheLoadOrAFault(t *testing.T) {
	f := newFixture(t, 0)
	for name, test := range map[string]struct {
		firstID, length uint16
		values          registers
		direction       siteconfig.Direction
		// expected is zero for an invalid reading.
		expected units.Watts
	}{
		"integer":                {201, 105, registers{18: 1234, 22: 2}, siteconfig.DirectionImport, 123_400},
		"positive export":        {201, 105, registers{18: 1234, 22: 2}, siteconfig.DirectionExport, -123_400},
		"unimplemented":          {201, 105, registers{18: 0x8000}, siteconfig.DirectionImport, 0},
		"integer, missing phase": {201, 105, registers{18: 1, 106: 128}, siteconfig.DirectionImport, 0},
		"float":                  {211, 124, encodeFloat(28, -5000.25), siteconfig.DirectionImport, -5000},
		"NaN":                    {211, 124, registers{28: 0x7FC0}, siteconfig.DirectionImport, 0},
		"infinity":               {211, 124, registers{28: 0x7F80}, siteconfig.DirectionImport, 0},
		"float, missing phase":   {211, 124, registers{125: 128}, siteconfig.DirectionImport, 0},
	} {
		for id := test.firstID; id < test.firstID+4; id++ {
			f.driver.Close()
			f.appendModel(id, test.length, test.values)
			require.NoError(
				t,
				f.connectDriver(siteconfig.SunSpec{Meter: &siteconfig.Meter{PositiveDirection: test.direction}}),
			)
			sample, err := f.driver.ReadSample()
			require.NoError(t, err)
			require.Equal(t, test.expected, sample.Load, "%s, model %d", name, id)
			require.Equal(t, test.expected != 0, sample.HasLoad, name)
			require.Equal(t, test.expected == 0, sample.Faults&wire.FaultMeterLost != 0, name)
		}
	}
}

func TestSolarIsReadAndItsLossLeavesTheBatteryRunning(t *testing.T) {
	for id, values := range map[uint16]registers{103: {14: 420, 15: 2}, 111: encodeFloat(22, 42_000)} {
		f := newFixture(t, 0)
		require.NoError(t, f.connectDriver(siteconfig.SunSpec{Solar: &siteconfig.Endpoint{UnitID: 2}}))
		require.Equal(t, wire.FaultSolarLost, f.runSteps(2*time.Second).Faults)
		require.NoError(t, f.driver.WriteCommand(f.createCommand(testPower)))
		solar := newFixture(t, 0)
		solar.appendModel(id, 60, values)
		f.SetInterceptor(func(r *modbus.HoldingRegistersRequest) ([]uint16, error) {
			if r.UnitId == 1 {
				return f.ForwardRequest(r)
			}
			r.UnitId = 1
			return solar.HandleHoldingRegisters(r)
		})
		require.Eventually(t, func() bool {
			_ = f.driver.WriteCommand(f.createCommand(0))
			sample, _ := f.driver.ReadSample()
			return sample.Faults == 0 && sample.HasSolar && sample.Solar == 42_000
		}, time.Minute, 10*time.Millisecond)
	}
}

// serveMeters serves, as unit 2, one meter for each of options. The meter at index measures index+1 kW.
func (f *fixture) serveMeters(options ...string) {
	chain := []uint16{0x5375, 0x6E53}
	for index, option := range options {
		common, meter := make([]uint16, 67), make([]uint16, 107)
		common[0], common[1], meter[0], meter[1], meter[18] = 1, 65, 203, 105, uint16(1000*(index+1))
		for position, character := range []byte(option) {
			common[34+position/2] |= uint16(character) << (8 * (1 - position%2))
		}
		chain = slices.Concat(chain, common, meter)
	}
	chain = append(chain, 0xFFFF, 0)
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		if r.UnitId == 1 {
			return f.ForwardRequest(r)
		}
		return chain[r.Addr-40000:][:r.Quantity], nil
	})
}

func createMeterSettings(index *uint8) siteconfig.SunSpec {
	return siteconfig.SunSpec{Meter: &siteconfig.Meter{
		Endpoint: siteconfig.Endpoint{UnitID: 2}, PositiveDirection: siteconfig.DirectionImport, Index: index,
	}}
}

func TestOnlyAnUnambiguousGridMeterIsRead(t *testing.T) {
	f := newFixture(t, 0)
	for _, test := range []struct {
		options []string
		index   *uint8
		// expected is zero if no meter may be read.
		expected units.Watts
	}{
		{[]string{""}, nil, 1000},
		{[]string{"Production", "Export+Import"}, nil, 2000},
		{[]string{"Export+Import", "Consumption"}, nil, 1000},
		{[]string{"Ext. production"}, nil, 0},
		{[]string{"", ""}, nil, 0},
		{[]string{"", ""}, new(uint8(1)), 2000},
		{[]string{"Consumption"}, new(uint8(0)), 1000},
		{[]string{""}, new(uint8(1)), 0},
	} {
		f.driver.Close()
		f.serveMeters(test.options...)
		require.NoError(t, f.connectDriver(createMeterSettings(test.index)))
		sample, err := f.driver.ReadSample()
		require.NoError(t, err)
		require.Equal(t, test.expected, sample.Load, test.options)
		require.Equal(t, test.expected == 0, sample.Faults&wire.FaultMeterLost != 0, test.options)
	}
}

func TestUnitsOfOneAddressShareAConnectionThatAMeterFaultLeavesOpen(t *testing.T) {
	f := newFixture(t, 0)
	f.driver.Close()
	var clientAddresses sync.Map
	var meterRequestCount atomic.Int64
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		clientAddresses.Store(r.ClientAddr, true)
		if r.UnitId == 1 {
			return f.ForwardRequest(r)
		}
		meterRequestCount.Add(1)
		return nil, modbus.ErrGWTargetFailedToRespond
	})
	require.NoError(t, f.connectDriver(createMeterSettings(nil)))
	require.Equal(t, wire.FaultMeterLost, f.runSteps(2*time.Second).Faults)
	require.NoError(t, f.driver.WriteCommand(f.createCommand(testPower)))
	require.Equal(t, testPower, f.ComputeState().Power)
	require.Positive(t, meterRequestCount.Load())
	connectionCount := 0
	for range clientAddresses.Range {
		connectionCount++
	}
	require.Equal(t, 1, connectionCount)
}

// The server handles one request of a connection at a time, like a gateway to a serial bus.
func TestSilentUnitBehindAGatewayFailsNoRequestOfTheInverter(t *testing.T) {
	for name, settings := range map[string]siteconfig.SunSpec{
		"solar": {Solar: &siteconfig.Endpoint{UnitID: 2}}, "meter": createMeterSettings(nil),
	} {
		f := newFixture(t, 0)
		require.NoError(t, f.connectDriver(settings))
		var hasCommand atomic.Bool
		f.SetInterceptor(func(r *request) ([]uint16, error) {
			if r.UnitId == 1 {
				hasCommand.CompareAndSwap(false, r.IsWrite)
				return f.ForwardRequest(r)
			}
			if settings.Solar != nil && !hasCommand.Load() {
				t.Error("the solar inverter was read before the command")
			}
			time.Sleep(1200 * time.Millisecond)
			return nil, modbus.ErrGWTargetFailedToRespond
		})
		require.Zero(t, f.runSteps(2*time.Second).Faults&wire.FaultsWithoutPower, name)
		require.NoError(t, f.driver.WriteCommand(f.createCommand(testPower)), name)
	}
}

// newGatewayFixture has a meter and a silent solar inverter behind a gateway at another address than the inverter's.
// The gateway calls waitForSolar in each request to the solar inverter.
func newGatewayFixture(t *testing.T, waitForSolar func()) *fixture {
	f, gateway := newFixture(t, 0), newFixture(t, 0)
	gateway.driver.Close()
	meterModel := slices.Concat([]uint16{203, 105}, make([]uint16, 105), []uint16{0xFFFF, 0})
	gateway.SetInterceptor(func(r *request) ([]uint16, error) {
		switch {
		case r.UnitId != 1:
			waitForSolar()
			return nil, modbus.ErrGWTargetFailedToRespond
		case r.Addr < chainEnd:
			return gateway.ForwardRequest(r)
		}
		return meterModel[r.Addr-chainEnd:][:r.Quantity], nil
	})
	address := gateway.Address
	require.NoError(t, f.connectDriver(siteconfig.SunSpec{
		Meter: &siteconfig.Meter{
			Endpoint: siteconfig.Endpoint{Address: address, UnitID: 1}, PositiveDirection: siteconfig.DirectionImport,
		},
		Solar: &siteconfig.Endpoint{Address: address, UnitID: 2},
	}))
	return f
}

func TestSilentSolarInverterFailsNoReadOfTheMeter(t *testing.T) {
	var isSolarAsked atomic.Bool
	f := newGatewayFixture(t, func() {
		isSolarAsked.Store(true)
		time.Sleep(1200 * time.Millisecond)
	})
	for range 3 {
		sample, err := f.driver.ReadSample()
		require.NoError(t, err)
		require.Zero(t, sample.Faults&wire.FaultMeterLost)
	}
	require.True(t, isSolarAsked.Load())
}

// A sample must neither wait for the gateway's timeout of 4 s nor lose the meter.
func TestSilentSolarInverterBlocksNoSample(t *testing.T) {
	var hasGatewayTimedOut atomic.Bool
	f := newGatewayFixture(t, func() {
		time.Sleep(4 * time.Second)
		hasGatewayTimedOut.Store(true)
	})
	var faults wire.Faults
	for range 2 {
		sample, _ := f.driver.ReadSample()
		faults |= sample.Faults
	}
	require.NotZero(t, faults&wire.FaultSolarLost)
	require.False(t, hasGatewayTimedOut.Load(), "the sample waited for the blocked gateway")
	require.Zero(t, faults&wire.FaultMeterLost, "faults at a blocked gateway")
	sample, _ := f.driver.ReadSample()
	require.False(t, sample.HasLoad, "an old value is shown as the load")
	require.Eventually(t, func() bool {
		sample, _ := f.driver.ReadSample()
		return sample.HasLoad
	}, time.Minute, 10*time.Millisecond)
}
