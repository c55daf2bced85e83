package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

func TestVoterWithoutQuorumFollowsAnUnknownVoterAndNoGateway(t *testing.T) {
	const unknownVoterID, voterTerm, gatewayTerm = gatewayID + 1, 1000, 2000
	c := startCluster(t, 0)
	c.saveValues(1, 1)
	c.requireSavedValues()
	for _, voter := range c.voters[1:] {
		c.stopVoter(voter)
	}
	voter, gateway := c.voters[0], c.StartTransport(gatewayID)
	defer gateway.Close()
	c.waitUntil("the quorum is lost", func() bool { return !voter.group.Status().HasQuorum })
	encodeHeartbeat := func(from units.NodeID, term uint64) []byte {
		payload, err := encodeMessage(replica.Message{Kind: replica.KindRaft, Raft: &raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(from)), To: new(uint64(voter.id)), Term: &term,
		}})
		require.NoError(t, err)
		return payload
	}
	heartbeat := encodeHeartbeat(gatewayID, gatewayTerm)
	c.waitUntil("the gateway connects", func() bool {
		gateway.Send(voter.id, testChannel, heartbeat)
		return voter.transport.IsGateway(gatewayID)
	})
	voterHeartbeat := encodeHeartbeat(unknownVoterID, voterTerm)
	c.waitUntil("the term rises", func() bool {
		voter.group.handleMessage(gatewayID, heartbeat)
		voter.group.handleMessage(unknownVoterID, voterHeartbeat)
		return voter.group.Status().Term >= voterTerm
	})
	voter.group.handleMessage(gatewayID, heartbeat)
	require.EqualValues(t, voterTerm, voter.group.Status().Term)
}
