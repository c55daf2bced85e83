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

// startSharedReadOnlyInverter returns an inverter that refuses writes since its two drivers have elected f.driver.
func startSharedReadOnlyInverter(t *testing.T) (f *fixture, secondary *sunspec.Driver) {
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
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		if r.IsWrite {
			return nil, modbus.ErrIllegalFunction
		}
		return f.ForwardRequest(r)
	})
	return f, secondary
}

func TestOneOfTwoDriversReportsEnergyWhileWritesAreRefused(t *testing.T) {
	f, secondary := startSharedReadOnlyInverter(t)
	require.Equal(t, 1, f.countReportingDrivers(f.driver, secondary))
}

func TestKnownIssueSecondaryDriverDoesNotTakeOverWhileWritesAreRefused(t *testing.T) {
	f, secondary := startSharedReadOnlyInverter(t)
	count := f.countReportingDrivers(secondary)
	expectedfailure.Run(t, "reporting drivers", func(t require.TestingT) {
		require.Equal(t, 1, count, "reporting drivers")
	})
}
