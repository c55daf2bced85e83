package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

const slowWriteDelay = 300 * time.Millisecond

func TestFollowerAppliesWithoutWaitingForItsSlowDisk(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	followers[0].writeDelay = 2 * time.Second
	for range 100 {
		c.commitEntries(leader, 1)
		require.Equal(t, leader.state, followers[0].state)
		require.False(t, followers[0].replica.IsDiskSlowerThanMajority())
	}
}

func TestEntryIsNotAppliedBeforeMajorityHasSavedIt(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	leader.writeDelay, followers[0].writeDelay = slowWriteDelay, slowWriteDelay
	previousIndex := c.highestIndex
	require.NoError(t, c.proposeEntry(leader))
	elapsed := c.runUntil(time.Second, func() bool { return c.highestIndex > previousIndex })
	require.Equal(t, slowWriteDelay, elapsed, "time until the entry is applied")
}

func TestLeaderWithSlowDiskServesUntilItResigns(t *testing.T) {
	c, slow, _ := startConvergedCluster(t, 3)
	slow.writeDelay = slowWriteDelay
	c.commitEntries(slow, 1)
	for range 30 {
		_ = c.proposeEntry(slow) // It refuses once it has resigned.
		c.runFor(50 * time.Millisecond)
	}
	leader, _ := c.waitForLeader(0, 0)
	require.NotEqual(t, slow.id, leader.id)
}

func TestEquallySlowDisksKeepLeader(t *testing.T) {
	c, leader, _ := startConvergedCluster(t, 3)
	expected := leader.status
	for _, node := range c.nodes {
		node.writeDelay = slowWriteDelay
	}
	for range 400 {
		require.NoError(t, c.proposeEntry(leader))
		c.runFor(c.drawDuration(100 * time.Millisecond))
	}
	require.Equal(t, expected, leader.status)
}

func TestFollowerReportsDiskThatMakesLeaderWithholdEntries(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	followers[0].writeDelay = 4 * time.Second
	for range 2 * maxInflightBytes / maxAppendBytes {
		c.runInput(leader, func() {
			require.NoError(t, leader.replica.Propose(leader.status.Term, make([]byte, maxAppendBytes)))
		})
	}
	c.runFor(contactReadInterval + 2*HeartbeatInterval)
	require.True(t, followers[0].replica.IsDiskSlowerThanMajority())
	require.False(t, followers[1].replica.IsDiskSlowerThanMajority())
}

func TestEvictionLeavesSharedEntriesUnchanged(t *testing.T) {
	entries := []*raftpb.Entry{
		{Index: new(uint64(2)), Data: []byte("old")},
		{Index: new(uint64(3)), Data: []byte("new")},
	}
	var resident residentEntries
	resident.appendEntries(entries)
	resident.evictEntries(2, 0)
	actual := resident.replacePlaceholders(createPlaceholders(entries))
	require.True(t, IsEvicted(actual[0]))
	require.Same(t, entries[1], actual[1])
	require.Equal(t, "old", string(entries[0].Data))
}

func TestResignedLeaderAppliesWithoutWaitingForItsSlowDisk(t *testing.T) {
	c, slow, _ := startConvergedCluster(t, 3)
	slow.writeDelay = 2 * time.Second
	c.commitEntries(slow, 1)
	leader, _ := c.waitForLeader(slow.status.Term, 2*time.Second)
	for range 10 {
		require.NoError(t, c.proposeEntry(leader))
		expectedIndex := leader.state.index + 1
		elapsed := c.runUntil(time.Second, func() bool { return slow.state.index == expectedIndex })
		require.LessOrEqual(t, elapsed, HeartbeatInterval+5*time.Millisecond)
		c.runFor(70 * time.Millisecond)
	}
}

// A write starts when the previous one ends, so an equally slow disk is behind the others for a part of the time.
func TestEquallySlowDisksWithJitterKeepLeader(t *testing.T) {
	for seed := range uint64(6) {
		c := newSimulatedCluster(t, seed, 3+2*int(seed%2))
		leader, _ := c.waitForConvergence(2 * time.Second)
		expected := leader.status
		for range 2000 {
			for _, node := range c.nodes {
				node.writeDelay = 400*time.Millisecond + c.drawDuration(40*time.Millisecond)
			}
			require.NoError(t, c.proposeEntry(leader), "seed %d", seed)
			c.runFor(c.drawDuration(400 * time.Millisecond))
		}
		require.Equal(t, expected, leader.status, "seed %d", seed)
	}
}
