package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// startSpareNode starts a node with an empty disk that is not yet a member.
func (c *simulatedCluster) startSpareNode() Member {
	node := &simulatedNode{id: units.NodeID(len(c.nodes) + 1), writeDelay: time.Millisecond}
	c.nodes, c.members = append(c.nodes, node), append(slices.Clip(c.members), Member{ID: node.id})
	c.startNode(node)
	return Member{ID: node.id}
}

func (c *simulatedCluster) requestMembers(target []Member) {
	for _, node := range c.nodes {
		c.runInput(node, func() { _ = node.replica.ChangeMembers(node.status.Term, target) }) // Followers refuse.
	}
}

func (c *simulatedCluster) changeMembers(target ...Member) {
	c.t.Helper()
	c.waitForLeader(0, 5*time.Second)
	c.requestMembers(target)
	c.runFor(3 * time.Second)
	require.ElementsMatch(c.t, target, c.membership.Members)
}

// requestRandomChange adds, removes or replaces a member, even during another change.
func (c *simulatedCluster) requestRandomChange() {
	if c.random.IntN(25) != 0 {
		return
	}
	target := c.membership.ListTargetVoters()
	if index := c.random.IntN(len(target)); len(target) >= 5 || c.random.IntN(3) > 0 {
		target = slices.Delete(target, index, index+1)
	}
	if len(target) < 3 || c.random.IntN(2) == 0 {
		target = append(target, c.startSpareNode())
	}
	c.requestMembers(target)
}

func TestRandomFaultsDuringMembershipChanges(t *testing.T) {
	for seed := range *seedCount / 2 {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			c := runRandomFaults(t, seed, (*simulatedCluster).requestRandomChange)
			if seed == 1 {
				require.Greater(t, len(c.membership.Removed), 2, "the run must exercise removals")
			}
		})
	}
}

func TestRandomProcessRestartsDuringMembershipChanges(t *testing.T) {
	for seed := range *seedCount / 4 {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed, (*simulatedCluster).requestRandomChange, restartRandomProcess)
		})
	}
}

func TestFailedVoterIsReplaced(t *testing.T) {
	c := newSimulatedCluster(t, 1, 3)
	c.waitForConvergence(5 * time.Second)
	c.killNode(c.nodes[2])
	c.runFor(2 * time.Second)
	c.changeMembers(c.members[0], c.members[1], c.startSpareNode())
	leader, _ := c.waitForConvergence(5 * time.Second)
	c.killNode(leader)
	c.waitForLeader(leader.status.Term, 2*time.Second)
}

func TestVoterStaysUntilItsReplacementHasCaughtUp(t *testing.T) {
	c := newSimulatedCluster(t, 1, 3)
	leader, _ := c.waitForConvergence(5 * time.Second)
	target := []Member{c.members[0], c.members[1], c.startSpareNode()}
	c.killNode(c.nodes[3])
	c.requestMembers(target)
	c.runFor(10 * time.Second)
	require.Len(t, c.membership.ListVoters(), 3)
	require.Empty(t, c.membership.Removed)

	c.startNode(leader) // The next leader finishes the change.
	c.startNode(c.nodes[3])
	c.runFor(5 * time.Second)
	require.Equal(t, target, c.membership.Members)
	require.True(t, c.nodes[2].replica.GetMembership().IsRemoved(3))
}

// Node 1's old disk lists voters 1 to 3. Nodes 2 and 3 alone must not end its recovery: an entry
// that nodes 1, 4 and 5 saved would be lost.
func TestOldDiskRecoversAgainstCurrentMembership(t *testing.T) {
	c := newSimulatedCluster(t, 1, 3)
	for range 2 {
		c.startSpareNode()
		c.changeMembers(c.members...)
	}
	c.isolateNodes(c.nodes[1], c.nodes[2])
	c.runFor(4 * time.Second)
	leader, _ := c.waitForLeader(0, time.Second)
	require.NoError(t, c.proposeEntry(leader))
	c.runFor(time.Second)

	c.isolateNodes(c.nodes[3], c.nodes[4])
	c.restartWithDisk(c.nodes[0], c.nodes[0].backup)
	c.runFor(10 * time.Second)
	require.False(t, c.nodes[0].replica.recovery.isFenced)
	c.isolateNodes()
	c.waitForConvergence(5 * time.Second)
}

func TestDiskStallIsLocalOnlyWhileAnotherVoterLeads(t *testing.T) {
	for _, areAllStalled := range []bool{false, true} {
		c := newSimulatedCluster(t, 1, 3)
		leader, _ := c.waitForConvergence(5 * time.Second)
		for _, node := range c.nodes {
			if node == leader || areAllStalled {
				node.writeDelay = time.Minute
			}
		}
		require.NoError(t, c.proposeEntry(leader))
		c.runFor(diskStallTimeout + 2*QuorumTimeout)
		for _, node := range c.nodes {
			require.Equal(t, node == leader && !areAllStalled, node.replica.HasLocalDiskStall(), "node %d", node.id)
		}
	}
}

func TestLeaderWithSlowDiskResigns(t *testing.T) {
	c := newSimulatedCluster(t, 1, 3)
	leader, _ := c.waitForConvergence(5 * time.Second)
	leader.writeDelay = time.Minute
	require.NoError(t, c.proposeEntry(leader))
	c.waitForLeader(leader.status.Term, LeaderTimeout+2*HeartbeatInterval)
}

func TestConstraintsDelayEachStepAndSelectSuccessor(t *testing.T) {
	c := newSimulatedCluster(t, 1, 3)
	c.hasConstraints = true
	for _, node := range c.nodes {
		c.startProcess(node)
	}
	leader, followers := c.waitForConvergence(5 * time.Second)
	require.Zero(t, leader.replica.SelectReadySuccessor())
	require.Equal(t, followers[0].id, leader.replica.SelectSuccessor())
	leader.replica.SetConstraints(Constraints{Successors: []units.NodeID{followers[1].id}})
	require.Equal(t, followers[1].id, leader.replica.SelectSuccessor())

	c.requestMembers([]Member{c.members[0], c.members[1], c.startSpareNode()})
	requireVoters := func(constraints Constraints, expected ...units.NodeID) {
		for _, node := range c.nodes {
			node.replica.SetConstraints(constraints)
		}
		c.runFor(3 * time.Second)
		require.Equal(t, expected, ListIDs(c.membership.ListVoters()))
	}
	requireVoters(Constraints{Removable: []units.NodeID{3}}, 1, 2, 3)
	requireVoters(Constraints{Ready: []units.NodeID{4}}, 1, 2, 3, 4)
	requireVoters(Constraints{Removable: []units.NodeID{3}}, 1, 2, 4)
}

func TestLearnerLearnsOfARemovalThatItMissed(t *testing.T) {
	c := newSimulatedCluster(t, 1, 3)
	c.hasConstraints = true // The learner is never ready for its promotion.
	for _, node := range c.nodes {
		c.startProcess(node)
	}
	leader, _ := c.waitForConvergence(5 * time.Second)
	voters := slices.Clone(c.members)
	c.requestMembers(append(slices.Clone(voters), c.startSpareNode()))
	c.runFor(3 * time.Second)
	learner := c.nodes[3]
	require.True(t, learner.replica.recovery.isComplete)
	c.isolateNodes(learner)
	leader.replica.SetConstraints(Constraints{Removable: []units.NodeID{learner.id}})
	c.changeMembers(voters...)
	c.dropMessages(func(Message) bool { return false })
	c.runFor(2 * time.Second)
	require.True(t, learner.replica.GetMembership().IsRemoved(learner.id))
}
