package loopback

import (
	"net"
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedAddressesAreConsecutiveAndExclusive(t *testing.T) {
	var owner, other Reservation
	t.Cleanup(owner.Close)
	addresses, err := owner.ReserveAddresses(3)
	require.NoError(t, err)
	require.Len(t, addresses, 3)
	for index, address := range addresses {
		require.EqualValues(
			t,
			index,
			netip.MustParseAddrPort(address).Port()-netip.MustParseAddrPort(addresses[0]).Port(),
		)
		require.ErrorIs(t, other.lockAddress(address), syscall.EADDRINUSE)
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
}
