package siteserver

import (
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// datagramRoute ties a session's datagrams to the two IP addresses of its TCP connection.
type datagramRoute struct {
	// siteIP has completed the TCP handshake. The source of a datagram proves nothing, so replies to any other address
	// would let a site direct packets at a third party.
	siteIP netip.Addr
	// sourceControl is the control message that sends a packet from the address that the site dialled. On a wildcard
	// socket the kernel would choose the primary address, which the site and its NAT discard.
	sourceControl []byte
}

func newDatagramRoute(local, remote net.Addr) datagramRoute {
	route := datagramRoute{siteIP: remote.(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("")}
	if source := local.(*net.TCPAddr).AddrPort().Addr().Unmap(); source.Is4() {
		route.sourceControl = unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: source.As4()})
	} else {
		route.sourceControl = unix.PktInfo6(&unix.Inet6Pktinfo{Addr: source.As16()})
	}
	return route
}

// acceptsSource permits any port, because a NAT maps UDP apart from TCP and may change that mapping.
func (r *datagramRoute) acceptsSource(source netip.AddrPort) bool { return source.Addr() == r.siteIP }
