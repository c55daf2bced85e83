package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestMessagesOfNonMemberChangeNothing(t *testing.T) {
	const outsider = 1000
	c := newSimulatedCluster(t, 1, 3)
	leader, _ := c.waitForConvergence(5 * time.Second)
	term := leader.replica.getTerm()
	for _, node := range c.nodes {
		heartbeat := &raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(),
			From: new(uint64(outsider)),
			To:   new(uint64(node.id)),
			Term: new(term + 5),
		}
		for _, message := range []Message{
			{From: outsider, Kind: KindRaft, Raft: heartbeat},
			{From: outsider, Kind: KindFenceRequest, Term: term + 5},
			{From: outsider, Kind: KindTermResponse, Memberships: []Membership{{Index: 99, Members: []Member{{ID: outsider}}}}},
		} {
			node.replica.Receive(message)
			require.Equal(t, term, node.replica.getTerm())
			require.Equal(t, leader.id, node.replica.election.leader)
			require.Equal(t, c.members, node.replica.GetMembership().Members)
		}
	}
}
