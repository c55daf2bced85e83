// Package peertest connects the nodes of a test cluster with mutual TLS on loopback.
package peertest

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/peer"
)

// Network keeps each voter's port bound for the whole test, so that no other process takes it during a restart.
type Network struct {
	t         testing.TB
	issuer    authtest.Issuer
	listeners map[units.NodeID]net.Listener
}

// NewNetwork binds a port for each of the voters 1 to voterCount.
func NewNetwork(t testing.TB, voterCount int) *Network {
	n := &Network{t: t, issuer: authtest.NewIssuer(t), listeners: map[units.NodeID]net.Listener{}}
	for index := range voterCount {
		n.listeners[units.NodeID(index+1)] = authtest.OpenListener(t)
	}
	return n
}

// GetAddress returns the peer address of voter id.
func (n *Network) GetAddress(id units.NodeID) string { return n.listeners[id].Addr().String() }

// StartTransport connects node id to every other voter. Only a voter accepts connections. The caller closes the result.
func (n *Network) StartTransport(id units.NodeID) *peer.Transport {
	config := peer.Config{ID: id, Credentials: n.issuer.IssueGateway(id), Logger: slog.New(slog.DiscardHandler)}
	if listener, isVoter := n.listeners[id].(*net.TCPListener); isVoter {
		config.Credentials = n.issuer.IssueNode(id)
		file, err := listener.File()
		require.NoError(n.t, err)
		defer file.Close()
		config.Listener, err = net.FileListener(file)
		require.NoError(n.t, err)
	}
	addresses := map[units.NodeID]string{}
	for voterID := range n.listeners {
		if voterID != id {
			addresses[voterID] = n.GetAddress(voterID)
		}
	}
	transport := peer.Start(config)
	transport.SetPeers(addresses)
	return transport
}
