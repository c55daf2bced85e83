package sunspec_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/simonvetter/modbus"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/site/device/sunspec"
	"zephra.example/zephra/internal/site/siteconfig"

	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
)

func (f *fixture) requireUninterruptedStep() {
	sample, err := f.driver.ReadSample()
	require.NoError(f.t, err)
	require.Zero(f.t, sample.Faults)
	require.NoError(f.t, f.driver.WriteCommand(f.createCommand(testPower)))
	require.Equal(f.t, testPower, f.ComputeState().Power)
}

// SunSpec gives a device 1 s to show a write.
func TestWriteThatReadsBackLateIsAccepted(t *testing.T) {
	for delay, answer := range map[time.Duration]error{
		50 * time.Millisecond: nil, time.Second: nil, 200 * time.Millisecond: modbus.ErrAcknowledge,
	} {
		f := newFixture(t, 0)
		var pending request
		var dueAt time.Time
		f.SetInterceptor(func(r *request) ([]uint16, error) {
			if r.IsWrite {
				pending, dueAt = *r, time.Now().Add(delay)
				pending.Args = slices.Clone(r.Args)
				return nil, answer
			}
			if pending.IsWrite && !time.Now().Before(dueAt) {
				if _, err := f.ForwardRequest(&pending); err != nil {
					return nil, err
				}
				pending = request{}
			}
			return f.ForwardRequest(r)
		})
		f.requireUninterruptedStep()
		command := f.createCommand(0)
		command.MinimumReserve, command.AllowsHigherReserve = 6000, true
		require.NoError(t, f.driver.WriteCommand(command))
		require.EqualValues(t, 100, f.readMinimumReserve())
	}
}

func TestTransientExceptionOfAnyRequestInterruptsNoCommand(t *testing.T) {
	const requestCount = 9 // A sample, and a command that also writes the reserve.
	for exception, failureCount := range map[error]int64{
		modbus.ErrServerDeviceBusy: 3, modbus.ErrServerDeviceFailure: 1, modbus.ErrMemoryParityError: 1,
		modbus.ErrGWPathUnavailable: 1, modbus.ErrGWTargetFailedToRespond: 1,
	} {
		for first := range int64(requestCount) {
			f := newFixture(t, 0)
			var count atomic.Int64
			f.SetInterceptor(func(r *request) ([]uint16, error) {
				if index := count.Add(1) - 1; first <= index && index < first+failureCount {
					return nil, exception
				}
				return f.ForwardRequest(r)
			})
			f.requireUninterruptedStep()
			require.Equal(t, requestCount+failureCount, count.Load(), "%v at request %d", exception, first)
		}
	}
}

func TestBurstOfErrorsInterruptsNoCommand(t *testing.T) {
	for _, burst := range []struct {
		isWrite   bool
		exception error
		duration  time.Duration
	}{
		{false, modbus.ErrGWTargetFailedToRespond, 200 * time.Millisecond},
		{false, modbus.ErrServerDeviceFailure, 200 * time.Millisecond},
		{true, modbus.ErrGWPathUnavailable, 200 * time.Millisecond},
		{true, modbus.ErrServerDeviceBusy, 700 * time.Millisecond},
	} {
		f := newFixture(t, 0)
		end := time.Now().Add(burst.duration)
		f.SetInterceptor(func(r *request) ([]uint16, error) {
			if r.IsWrite == burst.isWrite && time.Now().Before(end) {
				return nil, burst.exception
			}
			return f.ForwardRequest(r)
		})
		f.requireUninterruptedStep()
	}
}

func TestOneLateAnswerToAReadInterruptsNoCommand(t *testing.T) {
	f := newFixture(t, 0)
	var count atomic.Int64
	f.SetInterceptor(func(r *request) ([]uint16, error) {
		if count.Add(1) == 1 {
			time.Sleep(600 * time.Millisecond)
		}
		return f.ForwardRequest(r)
	})
	f.requireUninterruptedStep()
}

func TestDeviceThatStaysBusyIsUnreachable(t *testing.T) {
	f := newFixture(t, 0)
	f.SetInterceptor(func(*request) ([]uint16, error) { return nil, modbus.ErrServerDeviceBusy })
	_, err := f.driver.ReadSample()
	require.ErrorIs(t, err, modbus.ErrServerDeviceBusy)
}

func TestDroppedConnectionInterruptsNoCommand(t *testing.T) {
	f := newFixture(t, 0)
	f.Address = loopbacktest.ReserveAddress(t)
	stop, err := sunspec.StartServer(f.Address, f.Server)
	require.NoError(t, err)
	require.NoError(t, f.connectDriver(siteconfig.SunSpec{}))
	require.Zero(t, f.runSteps(2*time.Second).Faults)
	require.NoError(t, stop())
	stop, err = sunspec.StartServer(f.Address, f.Server)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stop()) })
	f.requireUninterruptedStep()
}
