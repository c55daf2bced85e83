package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/replication/replica"
)

// The transport does not report a gateway whose certificate predates the gateway mark.
func TestKnownIssueVoterWithoutQuorumFollowsNoUnmarkedGateway(t *testing.T) {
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
	expectedfailure.Run(t, "the term of the gateway", func(t require.TestingT) {
		// The voter ignores unknown senders for as long as a late message of a stopped peer gives it a quorum.
		require.Never(t, func() bool {
			voter.group.handleMessage(gatewayID, heartbeat)
			return voter.group.Status().Term >= gatewayTerm
		}, time.Minute, 10*time.Millisecond, "the term of the gateway")
	})
}
