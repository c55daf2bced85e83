package siteserver

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/platform/netpoll"
)

func TestDatagramsMustComeFromTheAddressOfTheConnection(t *testing.T) {
	siteIP := net.IPv4(127, 0, 0, 1)
	route := newDatagramRoute(&net.TCPAddr{IP: siteIP}, &net.TCPAddr{IP: siteIP.To4(), Port: 1})
	mapped := netpoll.Address{Family: syscall.AF_INET6, Addr: [16]byte(siteIP.To16()), Port: 2}
	require.True(t, route.acceptsSource(mapped.GetAddrPort()))
	require.False(t, route.acceptsSource(netip.MustParseAddrPort("127.0.0.2:1")))
}

func TestWildcardSocketAnswersFromTheDialledAddress(t *testing.T) {
	socket, err := openDatagramSocket(&net.TCPAddr{})
	require.NoError(t, err)
	defer socket.Close()
	site, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer site.Close()
	dialled := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}
	c := &connection{
		route:           newDatagramRoute(dialled, (*net.TCPAddr)(site.LocalAddr().(*net.UDPAddr))),
		datagramAddress: netpoll.NewAddress(site.LocalAddr().(*net.UDPAddr).AddrPort()), unsentPacket: []byte{1},
	}
	l := &loop{Server: &Server{datagrams: socket}, batch: []*connection{c}}
	l.sendPackets()
	require.NoError(t, site.SetReadDeadline(time.Now().Add(authtest.Timeout)))
	_, source, err := site.ReadFromUDP(make([]byte, 1))
	require.NoError(t, err)
	require.Equal(t, "127.0.0.2", source.IP.String())
}

func TestEitherEndKeepsSegmentsWithinTheLeastMTU(t *testing.T) {
	for _, isLimitedByNode := range []bool{false, true} {
		listener, dial := authtest.OpenListener(t), auth.DialFromSite
		if isLimitedByNode {
			require.NoError(t, configureListener(listener))
			dial = auth.DialTCP
		}
		site, err := dial(t.Context(), listener.Addr().String(), "", "")
		require.NoError(t, err)
		node, err := listener.Accept()
		require.NoError(t, err)
		for _, connection := range []net.Conn{site, node} {
			raw, err := connection.(syscall.Conn).SyscallConn()
			require.NoError(t, err)
			require.NoError(t, raw.Control(func(descriptor uintptr) {
				size, err := syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
				require.NoError(t, err)
				require.LessOrEqual(t, size, 1220)
			}))
			require.NoError(t, connection.Close())
		}
	}
}
