package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// The transport does not report a gateway whose certificate predates the gateway mark, so a voter without a quorum
// cannot tell it from a voter that was added later.
func TestVoterFollowsAnUnmarkedGatewayOnlyWithoutAQuorumAndUntilItsRemoval(t *testing.T) {
	const gatewayTerm, removedID = 2000, gatewayID + 1
	c := startCluster(t, 0)
	c.saveValues(1, 1)
	c.requireSavedValues()
	voter := c.voters[0]
	sendHeartbeat := func(sender units.NodeID, term uint64) {
		heartbeat, err := encodeMessage(replica.Message{Kind: replica.KindRaft, Raft: &raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(sender)), To: new(uint64(voter.id)),
			Term: &term,
		}})
		require.NoError(t, err)
		voter.group.handleMessage(sender, heartbeat)
	}
	c.waitUntil("the removal is saved", func() bool {
		for _, other := range c.voters {
			if other.group.Status().IsLeader {
				_ = other.group.RemoveNonMember(t.Context(), removedID) // The wait repeats it after an election.
			}
		}
		return voter.group.Membership().IsRemoved(removedID) && voter.group.Status().HasQuorum
	})
	sendHeartbeat(gatewayID, 2*gatewayTerm)

	for _, other := range c.voters[1:] {
		c.stopVoter(other)
	}
	c.waitUntil("the quorum is lost", func() bool { return !voter.group.Status().HasQuorum })
	// The voter ignores unknown senders for as long as a late message of a stopped peer gives it a quorum.
	c.waitUntil("the voter follows the gateway", func() bool {
		sendHeartbeat(removedID, 3*gatewayTerm)
		sendHeartbeat(gatewayID, gatewayTerm)
		return voter.group.Status().Term >= gatewayTerm
	})
	require.Less(t, voter.group.Status().Term, uint64(2*gatewayTerm), "a heartbeat with a quorum or after a removal")
}
