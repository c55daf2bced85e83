package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/replication/replica"
)

// The transport does not report a gateway whose certificate predates the gateway mark.
func TestVoterWithoutQuorumFollowsNoUnmarkedGateway(t *testing.T) {
	const gatewayTerm = 2000
	c := startCluster(t, 0)
	c.saveValues(1, 1)
	c.requireSavedValues()
	for _, voter := range c.voters[1:] {
		c.stopVoter(voter)
	}
	voter := c.voters[0]
	c.waitUntil("the quorum is lost", func() bool { return !voter.group.Status().HasQuorum })
	heartbeat, err := encodeMessage(replica.Message{Kind: replica.KindRaft, Raft: &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(gatewayID)), To: new(uint64(voter.id)),
		Term: new(uint64(gatewayTerm)),
	}})
	require.NoError(t, err)
	voter.group.handleMessage(gatewayID, heartbeat)
	expectedfailure.Run(t, "the term of the gateway", func(t require.TestingT) {
		require.Less(t, voter.group.Status().Term, uint64(gatewayTerm), "the term of the gateway")
	})
}
