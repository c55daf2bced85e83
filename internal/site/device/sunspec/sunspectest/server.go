// Package sunspectest serves a simulated battery over Modbus TCP for tests.
package sunspectest

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/simonvetter/modbus"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device/simulated"
	"zephra.example/zephra/internal/site/device/sunspec"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The ratings of a Server's battery.
const (
	Capacity   = 600 * units.KilowattHour
	RatedPower = 300 * units.Kilowatt
)

// Register addresses of a sunspec.Inverter, computed from the published models and not from the driver's table.
const (
	AddressWSetEna   = 40277 + 22
	AddressWSet      = 40277 + 24
	AddressSoCRsvMin = 40353 + 10
)

// Interceptor handles a request instead of the inverter, which it can reach through Server.ForwardRequest.
type Interceptor func(*modbus.HoldingRegistersRequest) ([]uint16, error)

// Server is a sunspec.Inverter on a loopback port.
type Server struct {
	*sunspec.Inverter
	Address     string
	interceptor atomic.Pointer[Interceptor]

	mutex   sync.Mutex // guards battery
	battery *simulated.Battery
}

// StartServer serves a battery until the end of the test.
func StartServer(t testing.TB, now func() units.Instant, charge units.WattHours, factors sunspec.ScaleFactors) *Server {
	battery, err := simulated.NewInMemory(
		siteconfig.Battery{Capacity: Capacity, RatedPower: RatedPower, InitialCharge: charge},
		now,
	)
	require.NoError(t, err)
	s := &Server{Address: loopbacktest.ReserveAddress(t), battery: battery}
	s.Inverter, err = sunspec.NewInverter(battery, now, factors)
	require.NoError(t, err)
	s.SetInterceptor(s.ForwardRequest)
	stop, err := sunspec.StartServer(s.Address, s)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stop()) })
	return s
}

// SetInterceptor replaces the handler of later requests.
func (s *Server) SetInterceptor(interceptor Interceptor) { s.interceptor.Store(&interceptor) }

// HandleHoldingRegisters implements modbus.RequestHandler.
func (s *Server) HandleHoldingRegisters(request *modbus.HoldingRegistersRequest) ([]uint16, error) {
	return (*s.interceptor.Load())(request)
}

// ForwardRequest passes request to the inverter.
func (s *Server) ForwardRequest(request *modbus.HoldingRegistersRequest) ([]uint16, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Inverter.HandleHoldingRegisters(request)
}

// ComputeState returns the battery's true state.
func (s *Server) ComputeState() simulated.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.battery.ComputeState()
}

// CreateRuntimeDirectory returns a temporary directory on tmpfs.
func CreateRuntimeDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("/dev/shm", "zephra-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}
