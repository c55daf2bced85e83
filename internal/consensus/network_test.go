package consensus

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/auth"
	"zephra.example/zephra/internal/peer"
	"zephra.example/zephra/internal/units"
)

// testNetwork keeps each voter's port bound for the whole test, so that no other process takes it during a restart.
type testNetwork struct {
	t         testing.TB
	authority *auth.Authority
	members   []Member
	listeners map[units.NodeID]*net.TCPListener
}

func newTestNetwork(t testing.TB) *testNetwork {
	authority, err := auth.NewAuthority()
	require.NoError(t, err)
	n := &testNetwork{t: t, authority: authority, listeners: map[units.NodeID]*net.TCPListener{}}
	for id := units.NodeID(1); id <= voterCount; id++ {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		n.listeners[id] = listener
		n.members = append(n.members, Member{ID: id, Address: listener.Addr().String()})
	}
	return n
}

func (n *testNetwork) startTransport(id units.NodeID) *peer.Transport {
	pair, err := n.authority.IssueNode(id, nil)
	require.NoError(n.t, err)
	config := peer.Config{ID: id, Logger: discardLogger}
	config.Credentials, err = auth.ParseCredentials(n.authority.Certificate, pair)
	require.NoError(n.t, err)
	if listener := n.listeners[id]; listener != nil {
		file, err := listener.File()
		require.NoError(n.t, err)
		defer file.Close()
		config.Listener, err = net.FileListener(file)
		require.NoError(n.t, err)
	}
	addresses := map[units.NodeID]string{}
	for _, member := range n.members {
		if member.ID != id {
			addresses[member.ID] = member.Address
		}
	}
	transport := peer.Start(config)
	transport.SetPeers(addresses)
	return transport
}
