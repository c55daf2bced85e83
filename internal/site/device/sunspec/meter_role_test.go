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

// The other driver takes over in the primary one's pause, and its last write leaves each of the three idle timers.
func TestKnownIssueBothDriversReportIfWritesAreRefusedAfterATakeover(t *testing.T) {
	maxCount := 0
	for writeCount := range 3 {
		f, secondary := startSharedInverter(t)
		require.Equal(t, 1, f.countReportingDrivers(secondary))
		for range writeCount {
			require.NoError(t, secondary.WriteCommand(device.Command{}))
		}
		f.refuseWrites()
		maxCount = max(maxCount, f.countReportingDrivers(f.driver, secondary))
	}
	expectedfailure.Run(t, "reporting drivers", func(t require.TestingT) {
		require.Equal(t, 1, maxCount, "reporting drivers")
	})
}

func TestKnownIssueSecondaryDriverDoesNotTakeOverWhileWritesAreRefused(t *testing.T) {
	f, secondary := startSharedReadOnlyInverter(t)
	count := f.countReportingDrivers(secondary)
	expectedfailure.Run(t, "reporting drivers", func(t require.TestingT) {
		require.Equal(t, 1, count, "reporting drivers")
	})
}
