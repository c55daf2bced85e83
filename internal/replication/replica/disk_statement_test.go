package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"zephra.example/zephra/internal/protocol/units"
)

// trustDisks repeats a statement for 2 s at receiver, as the API does.
func (c *simulatedCluster) trustDisks(receiver *simulatedNode, missing ...*simulatedNode) {
	var ids []units.NodeID
	for _, node := range missing {
		ids = append(ids, node.id)
	}
	for range 20 {
		c.runInput(receiver, func() { receiver.replica.TrustDisks(ids) })
		c.runFor(100 * time.Millisecond)
	}
}

// cutPower leaves the newest entries on only the leader and the first half of the followers, and stops every node.
func cutPower(t *testing.T, voterCount int) (c *simulatedCluster, leader *simulatedNode, followers []*simulatedNode) {
	c, leader, followers = startConvergedCluster(t, voterCount)
	c.isolateNodes(followers[voterCount/2:]...)
	c.commitEntries(leader, 3)
	for _, node := range c.nodes {
		node.replica = nil
	}
	c.isolateNodes()
	return c, leader, followers
}

// The missing voters are the leader and, among five, a follower with the newest entries. One running voter has them.
func TestStatedMajorityServesWithEveryCommittedEntry(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c, leader, followers := cutPower(t, voterCount)
		missing, running := append(followers[:voterCount/2-1:voterCount/2-1], leader), followers[voterCount/2-1:]
		for _, node := range running {
			c.startNode(node)
		}
		c.requireUnavailable(running...)

		c.trustDisks(running[len(running)-1], missing...)
		successor, _ := c.waitForLeader(0, time.Second)
		c.commitEntries(successor, 1)
		for _, node := range missing {
			c.startNode(node)
		}
		c.waitForConvergence(5 * time.Second)
	}
}

func TestStatementCoversNoEmptyDisk(t *testing.T) {
	c, leader, followers := cutPower(t, 3)
	followers[0].disk = simulatedDisk{}
	c.startNode(followers[0])
	c.startNode(followers[1])
	c.trustDisks(followers[0], leader)
	c.trustDisks(followers[1], leader)
	c.requireUnavailable(followers...)
	c.startNode(leader)
	c.waitForConvergence(5 * time.Second)
}

func TestStatementDoesNotCoverALaterStart(t *testing.T) {
	c, leader, followers := cutPower(t, 3)
	c.startNode(followers[1])
	c.trustDisks(followers[1], leader)
	c.runFor(diskStatementLifetime)
	c.startNode(followers[0])
	c.requireUnavailable(followers...)
	require.Equal(t, []units.NodeID{leader.id}, followers[1].replica.GetProgress().AwaitedVoters)
}

func TestStatementWaitsForEveryVoterThatItDoesNotName(t *testing.T) {
	c, leader, followers := cutPower(t, 5)
	for _, node := range followers[1:] {
		c.startNode(node)
	}
	c.trustDisks(followers[1], leader)
	c.requireUnavailable(followers[1:]...)
}

// cutPowerDuringRefill stops three voters while refilling copies the leader's log to an empty or older disk. It lacks
// the newest entries, which it had acknowledged. The third voter has them only if isThirdCurrent.
func cutPowerDuringRefill(
	t *testing.T, isEmpty, isThirdCurrent bool,
) (c *simulatedCluster, source, refilling, third *simulatedNode) {
	c, source, followers := startConvergedCluster(t, 3)
	refilling, third = followers[0], followers[1]
	replacement := refilling.disk
	c.commitEntries(source, 3)
	c.waitForConvergence(time.Second)
	commonIndex := c.highestIndex
	c.dropMessages(func(message Message) bool {
		return message.To == third.id && !isThirdCurrent && message.Raft.GetType() == raftpb.MsgApp
	})
	c.commitEntries(source, 3)
	c.getDelays = func(message Message) []time.Duration {
		if message.Raft != nil && (message.To == refilling.id || message.To == third.id && !isThirdCurrent) {
			message.Raft.Entries = slices.DeleteFunc(
				slices.Clone(message.Raft.Entries),
				func(entry *raftpb.Entry) bool {
					return entry.GetIndex() > commonIndex
				},
			)
		}
		return []time.Duration{time.Millisecond}
	}
	if isEmpty { // The snapshot ends at the commit index, which a restarted voter may not have saved.
		replacement = simulatedDisk{}
		for _, node := range []*simulatedNode{source, third} {
			node.disk.log.HardState = proto.CloneOf(node.disk.log.HardState)
			node.disk.log.HardState.Commit = new(min(commonIndex, node.disk.log.HardState.GetCommit()))
			c.startNode(node)
		}
	}
	refilling.disk = replacement
	c.startNode(refilling)
	c.runUntil(5*time.Second, func() bool { return refilling.replica.log.saved.Last.Index == commonIndex })
	require.Equal(t, commonIndex, refilling.replica.log.saved.Last.Index, "last index of the refilled log")
	for _, node := range c.nodes {
		node.replica = nil
	}
	c.isolateNodes()
	return c, source, refilling, third
}

func TestStatementCoversNoDiskThatWasBeingRefilled(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		c, source, refilling, third := cutPowerDuringRefill(t, isEmpty, false)
		for range 2 { // The floor must outlive a process that never learns a new one.
			c.startNode(refilling)
			c.startNode(third)
			c.trustDisks(refilling, source)
			c.trustDisks(third, source)
			c.requireUnavailable(refilling, third)
		}
		c.startNode(source)
		c.waitForConvergence(5 * time.Second)
	}
}

func TestStatementCoversARefilledDiskWhoseEntriesARunningVoterHas(t *testing.T) {
	c, source, refilling, third := cutPowerDuringRefill(t, false, true)
	require.NotZero(t, refilling.disk.log.VoteFloor)
	c.startNode(refilling)
	c.startNode(third)
	c.trustDisks(refilling, source)
	successor, _ := c.waitForLeader(0, time.Second)
	c.commitEntries(successor, 1)
	c.startNode(source)
	c.waitForConvergence(5 * time.Second)
	require.Zero(t, refilling.disk.log.VoteFloor)
}

// docs/recovery.md states this limit: an older copy of a disk looks like that of a follower that lags.
func TestFalseStatementCanLoseEntries(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	olderCopy := followers[0].disk
	c.isolateNodes(followers[1])
	c.commitEntries(leader, 3)
	committedIndex := leader.replica.log.saved.Last.Index
	for _, node := range c.nodes {
		node.replica = nil
	}
	c.isolateNodes()
	followers[0].disk = olderCopy
	for _, node := range followers {
		c.startNode(node)
	}
	c.dropMessages(func(message Message) bool { return message.Kind == KindRaft })
	c.trustDisks(followers[0], leader)
	for _, node := range followers {
		require.True(t, node.replica.recovery.isComplete)
		require.Less(t, node.replica.recovery.voteFloor.Index, committedIndex)
	}
}

func TestDeposedLeaderLacksTheNewestLog(t *testing.T) {
	c, deposed, followers := startConvergedCluster(t, 3)
	c.isolateNodes(deposed)
	require.NoError(t, c.proposeEntry(deposed))
	successor, _ := c.waitForLeader(deposed.status.Term, 5*time.Second)
	c.commitEntries(successor, 1)
	require.False(t, deposed.replica.HasNewestLog(), "a running replica has no responses")
	for _, node := range followers {
		node.replica = nil
	}
	c.isolateNodes()
	c.startNode(deposed)
	c.runFor(time.Second)
	require.False(t, deposed.replica.HasNewestLog(), "no majority has responded")
	c.startNode(successor)
	c.runFor(time.Second)
	require.False(t, deposed.replica.HasNewestLog())
	require.True(t, successor.replica.HasNewestLog())
}
