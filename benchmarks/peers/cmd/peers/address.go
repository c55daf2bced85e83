package main

import (
	"fmt"
	"net"
	"net/netip"

	"peers/internal/wire"
)

// With -link, servers listen at serverHost and reach each other at replicaLinkHost.
var (
	serverHost      = netip.MustParseAddr("10.0.0.1")
	replicaLinkHost = netip.MustParseAddr("10.0.0.2")
	// lastLinkPort stays below the ephemeral range. Every port is free in the private network namespace.
	lastLinkPort uint16 = 10_000
)

// allocateAddress returns an unused listen address for replicaIndex.
func allocateAddress(replicaIndex int) string {
	if *usesLinks {
		lastLinkPort++
		return netip.AddrPortFrom(serverHost, lastLinkPort).String()
	}
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.77.%d:0", replicaIndex+1))
	exitOnError(err)
	defer listener.Close()
	return listener.Addr().String()
}

// getDialAddress returns the address that reaches listenAddress over the link of linkHost.
func getDialAddress(linkHost netip.Addr, listenAddress string) string {
	if !*usesLinks {
		return listenAddress
	}
	return netip.AddrPortFrom(linkHost, netip.MustParseAddrPort(listenAddress).Port()).String()
}

// getSiteDialAddress is getDialAddress for the link of one site. The operator has no delay.
func getSiteDialAddress(siteIndex int, listenAddress string) string {
	if siteIndex == wire.OperatorIndex {
		return listenAddress
	}
	linkHost := netip.AddrFrom4([4]byte{10, 128 + byte(siteIndex>>16), byte(siteIndex >> 8), byte(siteIndex)})
	return getDialAddress(linkHost, listenAddress)
}
