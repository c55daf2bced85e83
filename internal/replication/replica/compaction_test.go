package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// startEndlessSnapshot makes a follower with an empty disk wait for a snapshot, and returns the index of that snapshot.
func startEndlessSnapshot(t *testing.T) (c *simulatedCluster, leader, current *simulatedNode, snapshotIndex uint64) {
	c, leader, followers := startConvergedCluster(t, 3)
	c.commitEntries(leader, 20)
	c.compactLog(leader)
	c.holdSnapshot = func(message Message) {
		if snapshotIndex == 0 {
			snapshotIndex = GetSnapshotPosition(message.Raft.GetSnapshot()).Index
		}
	}
	c.restartWithDisk(followers[1], simulatedDisk{})
	c.runFor(time.Second)
	require.NotZero(t, snapshotIndex)
	require.True(t, leader.status.IsLeader)
	return c, leader, followers[0], snapshotIndex
}

func (c *simulatedCluster) compactLog(node *simulatedNode) {
	c.runInput(node, func() {
		node.disk.checkpoint = node.state
		node.replica.CompactLog(node.state.index)
	})
}

// The driver continues the transfer of the earlier term, although the library asks for a newer snapshot.
func TestLogAfterRunningSnapshotSurvivesNewTerm(t *testing.T) {
	c, leader, current, snapshotIndex := startEndlessSnapshot(t)
	c.commitEntries(leader, 20)
	c.dropMessages(func(message Message) bool {
		return message.From == current.id && message.Raft.GetType() == raftpb.MsgPreVote
	})
	term := leader.status.Term
	c.runInput(leader, func() { leader.replica.raiseTerm(term + 1) })
	c.runFor(time.Second)
	require.True(t, leader.status.IsLeader)
	require.Greater(t, leader.status.Term, term)
	c.compactLog(leader)
	require.LessOrEqual(t, leader.replica.log.baseIndex, snapshotIndex)
}

// Otherwise the copy starts again, and never ends if this happens each time.
func TestLogAfterRunningSnapshotIsKeptAtAnySize(t *testing.T) {
	c, leader, _, snapshotIndex := startEndlessSnapshot(t)
	c.commitEntries(leader, catchUpRetentionFactor*leader.replica.config.RetainedLogBytes/entryOverheadBytes)
	c.compactLog(leader)
	require.LessOrEqual(t, leader.replica.log.baseIndex, snapshotIndex, "compacted past the snapshot")
}

func TestBacklogOfAFinishedSnapshotIsKeptUntilItGrows(t *testing.T) {
	c, leader, _, snapshotIndex := startEndlessSnapshot(t)
	limitCount := leader.replica.GetCatchUpLimit() / entryOverheadBytes
	c.commitEntries(leader, limitCount)
	c.compactLog(leader)
	clear(leader.replica.transferIndexes) // The follower has the snapshot, and then makes no progress.
	c.commitEntries(leader, limitCount/2)
	c.compactLog(leader)
	require.LessOrEqual(t, leader.replica.log.baseIndex, snapshotIndex)
	c.commitEntries(leader, limitCount)
	c.compactLog(leader)
	require.Greater(t, leader.replica.log.baseIndex, snapshotIndex)
}
