package auth_test

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth"
)

func TestNodeSeesTheSourceAddressOfASite(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	source := netip.MustParseAddr("127.1.0.7")
	site, err := auth.DialFromAddress(t.Context(), source, listener.Addr().String(), "", "")
	require.NoError(t, err)
	defer site.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Equal(t, source, netip.MustParseAddrPort(accepted.RemoteAddr().String()).Addr())
}
