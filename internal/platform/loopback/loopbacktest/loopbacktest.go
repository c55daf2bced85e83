// Package loopbacktest reserves loopback ports for tests.
package loopbacktest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/loopback"
)

// ReserveAddresses returns count addresses with consecutive ports, which are reserved until the test ends.
func ReserveAddresses(t testing.TB, count int) []string {
	var reservation loopback.Reservation
	t.Cleanup(reservation.Close)
	addresses, err := reservation.ReserveAddresses(count)
	require.NoError(t, err)
	return addresses
}

// ReserveAddress is ReserveAddresses for one address.
func ReserveAddress(t testing.TB) string { return ReserveAddresses(t, 1)[0] }
