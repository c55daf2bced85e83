package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// startClusterWithSlowZone returns five voters. The leader and peer are 200 ms from the others, and only those are ready.
func startClusterWithSlowZone(t *testing.T) (c *simulatedCluster, leader, peer *simulatedNode) {
	c = newSimulatedCluster(t, 1, 5)
	c.hasConstraints = true
	for _, node := range c.nodes {
		c.startProcess(node)
	}
	leader, followers := c.waitForConvergence(5 * time.Second)
	peer = followers[0]
	isInSlowZone := func(id units.NodeID) bool { return id == leader.id || id == peer.id }
	for _, delay := range []time.Duration{70, 140, 200} {
		c.getDelays = func(message Message) []time.Duration {
			if isInSlowZone(message.From) != isInSlowZone(message.To) {
				return []time.Duration{delay * time.Millisecond}
			}
			return []time.Duration{time.Millisecond}
		}
		c.runFor(time.Second)
	}
	for _, node := range c.nodes {
		node.replica.SetConstraints(
			Constraints{Successors: []units.NodeID{followers[1].id, followers[2].id, followers[3].id}})
	}
	return c, leader, peer
}

func TestUnreadyVotersHandOverToAReadyOne(t *testing.T) {
	c, leader, peer := startClusterWithSlowZone(t)
	initialTerm := leader.status.Term
	c.runInput(leader, func() { require.NoError(t, leader.replica.TransferLeadership(peer.id)) })
	for range 100 {
		c.runFor(100 * time.Millisecond)
		for _, node := range []*simulatedNode{leader, peer} {
			if successor := node.replica.SelectSuccessor(); successor != 0 {
				c.runInput(node, func() { require.NoError(t, node.replica.TransferLeadership(successor)) })
			}
		}
	}
	require.Equal(t, initialTerm+2, peer.status.Term, "term after two transfers")
}

func TestLeaderWithSlowDiskWaitsForAReadySuccessor(t *testing.T) {
	c := newSimulatedCluster(t, 1, 3)
	c.hasConstraints = true
	for _, node := range c.nodes {
		c.startProcess(node)
	}
	slow, followers := c.waitForConvergence(5 * time.Second)
	slow.writeDelay = slowWriteDelay
	expected := slow.status
	for range 60 {
		_ = c.proposeEntry(slow) // It refuses once it has resigned.
		c.runFor(50 * time.Millisecond)
	}
	require.Equal(t, expected, slow.status, "status without a ready successor")

	slow.replica.SetConstraints(Constraints{Successors: []units.NodeID{followers[1].id}})
	for range 30 {
		_ = c.proposeEntry(slow)
		c.runFor(50 * time.Millisecond)
	}
	require.True(t, followers[1].status.IsLeader)
}
