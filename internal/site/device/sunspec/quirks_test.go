package sunspec_test

import (
	"slices"
	"testing"
	"time"

	"github.com/simonvetter/modbus"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device/sunspec/sunspectest"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The addresses of the simulated inverter's models. The tests add offsets from the published definitions.
const model701, model702, model704, model713, model802, chainEnd = 40070, 40225, 40277, 40344, 40353, 40417

type registers = map[uint16]uint16

func TestEachStatePointNamesItsFault(t *testing.T) {
	f := newFixture(t, 0)
	for name, test := range map[string]struct {
		registers  registers
		faults     wire.Faults
		isIslanded bool
	}{
		"St OFF":               {registers: registers{model701 + 3: 0}, faults: wire.FaultStopped},
		"InvSt FAULT":          {registers: registers{model701 + 4: 6}, faults: wire.FaultTripped},
		"InvSt STANDBY":        {registers: registers{model701 + 4: 7}},
		"ConnSt DISCONNECTED":  {registers: registers{model701 + 5: 0}, faults: wire.FaultDisconnected},
		"Alrm GROUND_FAULT":    {registers: registers{model701 + 6: 0, model701 + 7: 1}, faults: wire.FaultTripped},
		"Alrm AC_DISCONNECT":   {registers: registers{model701 + 6: 0, model701 + 7: 4}, faults: wire.FaultDisconnected},
		"Alrm CABINET_OPEN":    {registers: registers{model701 + 6: 0, model701 + 7: 32}, faults: wire.FaultWarning},
		"Alrm MANUAL_SHUTDOWN": {registers: registers{model701 + 6: 0, model701 + 7: 64}, faults: wire.FaultStopped},
		"Sta ERROR":            {registers: registers{model713 + 6: 2}, faults: wire.FaultTripped},
		"LocRemCtl LOCAL":      {registers: registers{model802 + 17: 1}, faults: wire.FaultStopped | wire.FaultLocalControl},
		"LOCAL and OFF":        {registers: registers{model802 + 17: 1, model701 + 3: 0}, faults: wire.FaultStopped},
		"State FAULT":          {registers: registers{model802 + 22: 99}, faults: wire.FaultTripped},
		"grid-forming":         {registers: registers{model701 + 5: 1, model701 + 8: 0, model701 + 9: 2}},
		"island":               {registers: registers{model701 + 5: 0, model701 + 8: 0, model701 + 9: 2}, isIslanded: true},
		"tripped in an island": {
			registers: registers{model701 + 4: 6, model701 + 5: 0, model701 + 8: 0, model701 + 9: 2},
			faults:    wire.FaultTripped | wire.FaultDisconnected,
		},
	} {
		f.overrideRegisters(test.registers)
		sample := f.runSteps(time.Second)
		require.Equal(t, test.faults, sample.Faults, name)
		require.Equal(t, test.isIslanded, sample.IsIslanded, name)
	}
}

func TestConfiguredLimitsNarrowThePowerRange(t *testing.T) {
	f := newFixture(t, 0)
	for expected, settings := range map[lease.PowerRange]registers{
		{Min: -300_000, Max: 190_000}: {model702 + 26: 19_000},
		{Min: -50_000, Max: 80_000}:   {model702 + 34: 5_000, model702 + 35: 8_000},
		{Min: -300_000, Max: 100_000}: {model702 + 26: 20_000, model704 + 14: 1, model704 + 15: 500},
		{Min: -300_000, Max: 300_000}: {model702 + 26: 0, model704 + 14: 0, model704 + 15: 500},
	} {
		f.overrideRegisters(settings)
		require.Equal(t, expected, f.runSteps(time.Second).PowerLimits)
	}
}

func TestStatedRampWidensTheMargin(t *testing.T) {
	f := newFixture(t, 0)
	before := f.driver.GetNameplate().MeasurementError
	f.overrideRegister(model704+49, 10)
	require.NoError(t, f.openDriver())
	require.InDelta(t, 150_000*10/3600.0/0.9, int64(f.driver.GetNameplate().MeasurementError-before), 1)
}

func TestChainWithoutEndMarkerIsAccepted(t *testing.T) {
	f := newFixture(t, 0)
	f.overrideRegister(chainEnd, 0)
	require.NoError(t, f.openDriver())
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		if r.Addr+r.Quantity > chainEnd {
			return nil, modbus.ErrIllegalDataAddress
		}
		return f.ForwardRequest(r)
	})
	require.NoError(t, f.openDriver())
}

func TestUnimplementedPointsAreNotWritten(t *testing.T) {
	const percentAddress = model704 + 28
	f := newFixture(t, 0)
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		hasPercent := r.Addr <= percentAddress && percentAddress < r.Addr+r.Quantity
		if hasPercent && r.IsWrite {
			return nil, modbus.ErrIllegalDataAddress
		}
		values, err := f.ForwardRequest(r)
		if hasPercent {
			values[percentAddress-r.Addr] = 0x8000
		}
		if state := f.ComputeState(); state.Power > 0 && state.Until.Sub(state.Time) > 3*time.Second {
			t.Errorf("a discharge has the timeout %v of the recharge", state.Until.Sub(state.Time))
		}
		return values, err
	})
	recharge, discharge := f.createCommand(-testPower), f.createCommand(testPower)
	recharge.Timeout = time.Minute
	for range 2 {
		require.NoError(t, f.driver.WriteCommand(recharge))
		require.Equal(t, f.getNow().Add(59*time.Second), f.ComputeState().Until)
		require.NoError(t, f.driver.WriteCommand(discharge))
		require.Equal(t, testPower, f.ComputeState().Power)
	}
}

// distortControls lets distort change each write of the controls, while reads show what was written. With
// showsReversion, WSet reads zero once the written timer has ended.
func (f *fixture) distortControls(distort func(values []uint16), showsReversion bool) {
	var written []uint16
	writtenAt := f.getNow()
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		if r.IsWrite && r.Addr == sunspectest.AddressWSetEna {
			written, writtenAt = slices.Clone(r.Args), f.getNow()
			distort(r.Args)
		}
		values, err := f.ForwardRequest(r)
		if r.Addr == model704 && len(values) > 34 && written != nil {
			copy(values[22:], written)
			values[33], values[34] = 0xFFFF, 0xFFFF
			if showsReversion && f.getNow().Sub(writtenAt) >= time.Duration(written[10])*time.Second {
				clear(values[24:26])
			}
		}
		return values, err
	})
}

func TestOnlyAProvenTimerPermitsPower(t *testing.T) {
	dropTimer, dropPower := func(values []uint16) { clear(values[9:]) }, func(values []uint16) { clear(values[2:4]) }
	for name, test := range map[string]struct {
		distort        func([]uint16)
		showsReversion bool
		expected       wire.Faults
	}{
		"nothing reverts":                   {dropTimer, false, wire.FaultTimerFailed},
		"only WSet reverts":                 {dropTimer, true, wire.FaultTimerFailed},
		"only the power reverts":            {func([]uint16) {}, false, 0},
		"the timer counts minutes":          {func(values []uint16) { values[10] *= 60 }, true, wire.FaultTimerFailed},
		"a full battery whose WSet reverts": {dropPower, true, 0},
		"a full battery whose WSet stays":   {dropPower, false, wire.FaultTimerFailed},
		"opposite sign": {
			func(values []uint16) { values[2], values[3] = 0, -values[3] }, true, wire.FaultOppositeSign,
		},
	} {
		f := newFixture(t, 0)
		require.NoError(t, f.connectDriver(siteconfig.SunSpec{}))
		f.distortControls(test.distort, test.showsReversion)
		require.ErrorContains(t, f.driver.WriteCommand(f.createCommand(testPower)), "passed its test", name)
		require.Equal(t, test.expected, f.runSteps(9*time.Second).Faults, name)
		require.Zero(t, f.ComputeState().Power, name)
		require.Equal(t, test.expected == 0, f.driver.WriteCommand(f.createCommand(testPower)) == nil, name)

		f.SetInterceptor(f.ForwardRequest)
		f.runSteps(0)
		f.elapsed.Add(int64(5 * time.Minute))
		require.Equal(t, test.expected&wire.FaultOppositeSign, f.runSteps(3*time.Second).Faults, "%s, repaired", name)
	}
}

func TestStandbyAndMissingPowerAreStated(t *testing.T) {
	f := newFixture(t, 0)
	for state, expected := range map[uint16]bool{1: true, 2: true, 3: false, 7: true} {
		f.overrideRegister(model701+4, state)
		require.Equal(t, expected, f.runSteps(0).IsStarting, "InvSt %d", state)
	}
	f.overrideRegister(model701+10, 0x8000)
	require.Equal(t, wire.FaultPowerUnknown, f.runSteps(0).Faults)
}

func TestTimerTestFailsAnInverterThatRevertsToADischarge(t *testing.T) {
	for _, delay := range []time.Duration{0, 4 * time.Second} {
		f := newFixture(t, 0)
		require.NoError(t, f.connectDriver(siteconfig.SunSpec{}))
		f.runSteps(time.Second)
		f.elapsed.Add(int64(500 * time.Millisecond))
		f.overrideRegister(sunspectest.AddressWSetEna, 0)
		require.Equal(t, wire.FaultTimerUntested, f.runSteps(delay).Faults&^wire.FaultConflict)
		f.overrideRegisters(registers{sunspectest.AddressWSetEna: 0, model701 + 10: 15_000})
		f.elapsed.Add(int64(6*time.Second - delay))
		sample, err := f.driver.ReadSample()
		require.NoError(t, err)
		require.Equal(t, wire.FaultTimerFailed, sample.Faults&^wire.FaultConflict)
	}
}

func TestTimerTestToleratesOldValuesOfThePower(t *testing.T) {
	f := newFixture(t, 0)
	require.NoError(t, f.connectDriver(siteconfig.SunSpec{}))
	f.overrideRegister(model701+10, 15_000) // The previous controller's discharge.
	require.Equal(t, wire.FaultTimerUntested, f.runSteps(10*time.Second).Faults)
	f.SetInterceptor(f.ForwardRequest)
	f.runSteps(time.Second)
	f.overrideRegister(model701+10, 0x10000-600) // The test's charge.
	require.Equal(t, wire.FaultTimerUntested, f.runSteps(5*time.Second).Faults)
	f.SetInterceptor(f.ForwardRequest)
	require.Zero(t, f.runSteps(0).Faults)
}

func TestDisabledControlIsAConflictOnlyBeforeTheTimerExpires(t *testing.T) {
	for delay, expected := range map[time.Duration]wire.Faults{2 * time.Second: wire.FaultConflict, 3 * time.Second: 0} {
		f := newFixture(t, 0)
		require.NoError(t, f.driver.WriteCommand(f.createCommand(testPower)))
		f.elapsed.Add(int64(delay))
		_, err := f.ForwardRequest(
			&request{UnitId: 1, Addr: sunspectest.AddressWSetEna, Quantity: 1, IsWrite: true, Args: []uint16{0}},
		)
		require.NoError(t, err)
		require.Equal(t, expected, f.runSteps(time.Second).Faults, delay)
	}
}

func TestEarlyReversionIsNoConflict(t *testing.T) {
	f := newFixture(t, 0)
	require.NoError(t, f.driver.WriteCommand(f.createCommand(testPower)))
	f.elapsed.Add(int64(2500 * time.Millisecond))
	_, err := f.ForwardRequest(
		&request{UnitId: 1, Addr: sunspectest.AddressWSetEna, Quantity: 1, IsWrite: true, Args: []uint16{0}},
	)
	require.NoError(t, err)
	require.Zero(t, f.runSteps(time.Second).Faults)
}

func TestDisabledControlIsAConflictWhileTheCountdownRuns(t *testing.T) {
	f := newFixture(t, 0)
	require.NoError(t, f.driver.WriteCommand(f.createCommand(testPower)))
	f.elapsed.Add(int64(2500 * time.Millisecond))
	f.overrideRegister(sunspectest.AddressWSetEna, 0)
	require.Error(t, f.driver.WriteCommand(f.createCommand(testPower)))
	f.SetInterceptor(f.ForwardRequest)
	require.Equal(t, wire.FaultConflict, f.runSteps(0).Faults)
}
