package consensus

import (
	"testing"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/peer/peertest"
)

type testNetwork struct {
	*peertest.Network
	t       testing.TB
	members []Member
}

func newTestNetwork(t testing.TB) *testNetwork {
	n := &testNetwork{Network: peertest.NewNetwork(t, voterCount), t: t}
	for id := units.NodeID(1); id <= voterCount; id++ {
		n.members = append(n.members, Member{ID: id, Address: n.GetAddress(id)})
	}
	return n
}
