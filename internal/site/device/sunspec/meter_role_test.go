package sunspec_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/simonvetter/modbus"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/device/sunspec"
	"zephra.example/zephra/internal/site/siteconfig"
)

// countReportingDrivers runs drivers at zero power for a minute, and returns how many then report the energy registers.
func (f *fixture) countReportingDrivers(drivers ...*sunspec.Driver) (count int) {
	for range 120 {
		count = 0
		for _, driver := range drivers {
			sample, err := driver.ReadSample()
			require.NoError(f.t, err)
			if !sample.IsMeterReportedElsewhere {
				count++
			}
			_ = driver.WriteCommand(device.Command{}) // The inverter may refuse writes.
		}
		f.elapsed.Add(int64(500 * time.Millisecond))
	}
	return count
}

// startSharedInverter returns an inverter whose two drivers have elected f.driver.
func startSharedInverter(t *testing.T) (f *fixture, secondary *sunspec.Driver) {
	f = newFixture(t, 0)
	f.runSteps(20 * time.Second)
	address := loopbacktest.ReserveAddress(t)
	stop, err := sunspec.StartServer(address, f.Server)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stop()) })
	secondary, err = sunspec.Open(siteconfig.SunSpec{Address: address}, f.getNow, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(secondary.Close)
	require.Equal(t, 1, f.countReportingDrivers(f.driver, secondary))
	return f, secondary
}

// startSharedReadOnlyInverter is startSharedInverter with an inverter that then refuses writes.
func startSharedReadOnlyInverter(t *testing.T) (f *fixture, secondary *sunspec.Driver) {
	f, secondary = startSharedInverter(t)
	f.refuseWrites()
	return f, secondary
}

func (f *fixture) refuseWrites() {
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		if r.IsWrite {
			return nil, modbus.ErrIllegalFunction
		}
		return f.ForwardRequest(r)
	})
}

func TestOneOfTwoDriversReportsEnergyWhileWritesAreRefused(t *testing.T) {
	f, secondary := startSharedReadOnlyInverter(t)
	require.Equal(t, 1, f.countReportingDrivers(f.driver, secondary))
}

func TestPrimaryDriverResumesAfterAGapWhileWritesAreRefused(t *testing.T) {
	f, secondary := startSharedReadOnlyInverter(t)
	require.Error(t, f.driver.WriteCommand(device.Command{}))
	require.Error(t, secondary.WriteCommand(device.Command{}))
	f.elapsed.Add(int64(25 * time.Second))
	require.Equal(t, 1, f.countReportingDrivers(f.driver, secondary))
}

// The primary driver pauses after any of its idle timers. The other takes over, and its last write leaves any of its own
// timers, or that of a setpoint.
func TestOneDriverReportsIfWritesAreRefusedAfterATakeover(t *testing.T) {
	for primaryWriteCount := range 3 {
		for writeCount := range 4 {
			f, secondary := startSharedInverter(t)
			for range primaryWriteCount {
				require.NoError(t, f.driver.WriteCommand(device.Command{}))
			}
			require.Equal(t, 1, f.countReportingDrivers(secondary))
			for range writeCount {
				require.NoError(t, secondary.WriteCommand(device.Command{}))
			}
			if writeCount == 3 {
				require.NoError(t, secondary.WriteCommand(f.createCommand(testPower)))
			}
			f.refuseWrites()
			require.Equal(t, 1, f.countReportingDrivers(f.driver, secondary), "%d, %d", primaryWriteCount, writeCount)
		}
	}
}

// Without writes, a secondary driver cannot tell whether the other still reports. It keeps its readings invalid.
func TestSecondaryDriverTakesOverOnceWritesAreAccepted(t *testing.T) {
	f, secondary := startSharedReadOnlyInverter(t)
	require.Zero(t, f.countReportingDrivers(secondary))
	f.SetInterceptor(f.ForwardRequest)
	f.driver = secondary
	require.True(t, f.runSteps(25*time.Second).IsMeterReportedElsewhere)
	require.False(t, f.runSteps(6*time.Second).IsMeterReportedElsewhere)
}

// The primary driver has stopped.
func TestKnownIssueSecondaryDriverDoesNotTakeOverWhileWritesAreRefused(t *testing.T) {
	f, secondary := startSharedReadOnlyInverter(t)
	reportingCount := f.countReportingDrivers(secondary)
	expectedfailure.Run(t, "reporting drivers", func(t require.TestingT) {
		require.Equal(t, 1, reportingCount, "reporting drivers")
	})
}
