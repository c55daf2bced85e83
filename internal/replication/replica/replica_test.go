package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/protocol/units"
)

func startConvergedCluster(
	t *testing.T,
	voterCount int,
) (c *simulatedCluster, leader *simulatedNode, followers []*simulatedNode) {
	t.Helper()
	c = newSimulatedCluster(t, 1, voterCount)
	leader, followers = c.waitForConvergence(2 * time.Second)
	return c, leader, followers
}

func (c *simulatedCluster) commitEntries(leader *simulatedNode, count int) {
	c.t.Helper()
	expectedIndex := leader.state.index + uint64(count)
	for range count {
		require.NoError(c.t, c.proposeEntry(leader))
	}
	c.runFor(50 * time.Millisecond)
	require.Equal(c.t, expectedIndex, leader.state.index)
}

func (c *simulatedCluster) requireUnavailable(nodes ...*simulatedNode) {
	c.t.Helper()
	c.runFor(10 * time.Second)
	for _, node := range nodes {
		require.Equal(c.t, Status{Term: node.status.Term}, node.status, "node %d", node.id)
	}
}

func TestSingleVoterCommitsAfterRestart(t *testing.T) {
	c, leader, _ := startConvergedCluster(t, 1)
	c.startNode(leader)
	c.runFor(5 * time.Second)
	c.commitEntries(leader, 1)
	require.Len(t, c.leaders, 2)
}

func TestEmptyDisksNeverFormCluster(t *testing.T) {
	c := newSimulatedCluster(t, 1, 3)
	for _, node := range c.nodes {
		c.restartWithDisk(node, simulatedDisk{})
	}
	c.requireUnavailable(c.nodes...)
}

// The entry is saved on the leader and one follower, which then loses it.
func TestOldDiskDoesNotElectLaggingVoter(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	backup := followers[0].disk
	c.isolateNodes(followers[1])
	c.commitEntries(leader, 1)
	c.dropMessages(func(message Message) bool {
		return message.Kind == KindRaft && (message.From == leader.id || message.To == leader.id)
	})
	c.restartWithDisk(followers[0], backup)
	c.requireUnavailable(followers...)
	require.True(t, followers[0].replica.recovery.isFenced)
	c.isolateNodes(leader) // Ends the refreshes of the vote floor, each of which postpones a campaign.
	c.requireUnavailable(followers...)
	c.isolateNodes()
	c.waitForConvergence(2 * time.Second)
}

// The entry is saved on three of five voters. Two lose their disks while the third is unreachable.
func TestTwoEmptyDisksWaitForLastCopy(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 5)
	c.isolateNodes(followers[2:]...)
	c.commitEntries(leader, 1)
	c.isolateNodes(leader)
	c.restartWithDisk(followers[0], simulatedDisk{})
	c.restartWithDisk(followers[1], simulatedDisk{})
	c.requireUnavailable(followers...)
	c.isolateNodes()
	c.waitForConvergence(2 * time.Second)
}

// Four rebooted voters cannot tell this from TestTwoOldDisksWaitForLastCopy, so they need the fifth, but not its disk.
func TestPowerLossThatDestroysOneOfFiveDisks(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 5)
	c.commitEntries(leader, 1)
	leader.replica = nil
	for _, node := range followers {
		c.startNode(node)
	}
	c.requireUnavailable(followers...)
	require.Equal(t, []units.NodeID{leader.id}, followers[0].replica.GetProgress().AwaitedVoters)
	c.restartWithDisk(leader, simulatedDisk{})
	c.waitForConvergence(2 * time.Second)
	require.Empty(t, followers[0].replica.GetProgress().AwaitedVoters)
}

// The vote floor names an uncommitted entry whose only holder then fails, as does one more voter.
func TestVoteFloorIsRefreshed(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 5)
	c.dropMessages(func(message Message) bool {
		return message.Kind == KindRaft || message.From == followers[3].id && leader.replica != nil
	})
	require.NoError(t, c.proposeEntry(leader))
	c.startNode(followers[0])
	c.runFor(time.Second)
	require.Equal(t, leader.state.index+1, followers[0].replica.recovery.voteFloor.Index)
	leader.replica = nil
	c.runFor(time.Second)
	followers[1].replica = nil
	c.isolateNodes()
	c.waitForLeader(leader.status.Term, time.Second)
}

// requestVote delivers a vote request with an up-to-date log and reports whether voter granted it.
func (c *simulatedCluster) requestVote(
	kind raftpb.MessageType,
	term uint64,
	candidate, voter *simulatedNode,
) (isGranted bool) {
	c.getDelays = func(message Message) []time.Duration {
		response := message.Raft
		if response.GetType() == raftpb.MsgVoteResp || response.GetType() == raftpb.MsgPreVoteResp {
			isGranted = !response.GetReject()
			require.GreaterOrEqual(
				c.t,
				voter.disk.log.HardState.GetTerm(),
				term-1,
				"durable term at the time of the response",
			)
		}
		return nil
	}
	request := &raftpb.Message{
		Type:    &kind,
		From:    new(uint64(candidate.id)),
		To:      new(uint64(voter.id)),
		Term:    &term,
		LogTerm: &term,
	}
	c.runInput(voter, func() { voter.replica.Receive(Message{From: candidate.id, Kind: KindRaft, Raft: request}) })
	c.runFor(10 * time.Millisecond)
	return isGranted
}

func TestRestartedVoterVotesOnlyAboveFenceTerm(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	voter := followers[0]
	c.dropMessages(func(message Message) bool { return message.Kind == KindRaft })
	c.startNode(voter)
	c.runFor(time.Second)
	fenceTerm := voter.status.Term
	require.False(t, c.requestVote(raftpb.MsgVote, fenceTerm, leader, voter))
	require.True(t, c.requestVote(raftpb.MsgVote, fenceTerm+1, leader, voter))
	require.True(t, c.requestVote(raftpb.MsgPreVote, fenceTerm+9, leader, voter))
}

func TestResponsesToEarlierProcessAreIgnored(t *testing.T) {
	c, _, followers := startConvergedCluster(t, 3)
	node := followers[0]
	var responses []Message
	isResponse := func(message Message) bool {
		return message.To == node.id && (message.Kind != KindRaft || message.Raft.GetType() == raftpb.MsgReadIndexResp)
	}
	replayResponses := func() {
		for _, response := range responses {
			if response.Raft != nil {
				response.Raft.Term = new(node.status.Term) // A later leader answers a delayed request in its own term.
			}
			c.runInput(node, func() { node.replica.Receive(response) })
		}
		c.runFor(time.Second)
	}
	c.dropMessages(func(message Message) bool {
		if isResponse(message) {
			responses = append(responses, message)
		}
		return false
	})
	c.startNode(node)
	c.waitForConvergence(time.Second)

	c.dropMessages(isResponse)
	c.startNode(node)
	replayResponses()
	require.False(t, node.replica.recovery.isFenced)

	c.dropMessages(func(message Message) bool { return isResponse(message) && message.Kind == KindRaft })
	c.runFor(time.Second)
	replayResponses()
	require.True(t, node.status.HasQuorum)
	require.False(t, node.status.CaughtUp)
}

// Times are virtual: a message and an fsync each take 1 ms.
func TestFailoverTime(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(c *simulatedCluster, leader *simulatedNode, followers []*simulatedNode)
		limit       time.Duration
	}{
		"killed leader": {func(c *simulatedCluster, leader *simulatedNode, _ []*simulatedNode) {
			c.killNode(leader)
		}, 15 * time.Millisecond},
		"killed leader and lagging first follower": {func(c *simulatedCluster, leader *simulatedNode, followers []*simulatedNode) {
			c.isolateNodes(followers[0])
			c.commitEntries(leader, 1)
			c.isolateNodes()
			c.killNode(leader)
		}, 55 * time.Millisecond},
		"isolated leader": {func(c *simulatedCluster, leader *simulatedNode, _ []*simulatedNode) {
			c.isolateNodes(leader)
		}, 900 * time.Millisecond},
		"restarted follower": {func(c *simulatedCluster, _ *simulatedNode, followers []*simulatedNode) {
			c.startNode(followers[0])
		}, 20 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			for _, voterCount := range []int{3, 5} {
				c, leader, followers := startConvergedCluster(t, voterCount)
				test.injectFault(c, leader, followers)
				start := c.now
				c.waitForLeader(leader.status.Term, test.limit)
				t.Logf("%d voters: %v", voterCount, c.now.Sub(start))
				require.True(t, followers[1].status.CaughtUp, "a normal election must not interrupt CaughtUp")
			}
		})
	}
}

func TestFalsePeerDownReportKeepsLeader(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	expected := leader.status
	c.runInput(followers[0], func() { followers[0].replica.ReportPeerDown(leader.id) })
	c.runFor(5 * time.Second)
	require.Equal(t, expected, leader.status)
}

func TestIsolatedLeaderRefusesProposalsAndReads(t *testing.T) {
	c, leader, _ := startConvergedCluster(t, 3)
	c.isolateNodes(leader)
	c.requestRead(leader)
	c.runFor(QuorumTimeout + HeartbeatInterval)
	require.Equal(t, Status{Term: leader.status.Term}, leader.status)
	require.ErrorIs(t, c.proposeEntry(leader), ErrNotLeader)
	require.Len(t, leader.reads, 1)
}

func TestLeaderWithStalledDiskIsReplaced(t *testing.T) {
	c, leader, _ := startConvergedCluster(t, 3)
	leader.writeDelay = 30 * time.Second
	require.NoError(t, c.proposeEntry(leader))
	leader.writeDelay = time.Millisecond
	c.waitForLeader(leader.status.Term, diskStallTimeout+time.Second)
	c.requireUnavailable(leader)
	c.waitForConvergence(30 * time.Second)
}

func TestCommitTakesOneParallelWrite(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	for _, node := range c.nodes {
		node.writeDelay, node.writeCount = 10*time.Millisecond, 0
	}
	require.NoError(t, c.proposeEntry(leader))
	previousIndex := c.highestIndex
	elapsed := c.runUntil(time.Second, func() bool { return followers[0].state.index > previousIndex })
	require.Equal(t, 13*time.Millisecond, elapsed, "one fsync and three messages: append, acknowledgement, commit")
	c.runFor(time.Second)
	for _, node := range c.nodes {
		require.Equal(t, 1, node.writeCount, "node %d", node.id)
	}
}

func TestProposeRefusals(t *testing.T) {
	_, leader, followers := startConvergedCluster(t, 3)
	term, data := leader.status.Term, make([]byte, MaxEntrySize+1)
	require.ErrorIs(t, followers[0].replica.Propose(term, nil), ErrNotLeader)
	require.ErrorIs(t, leader.replica.Propose(term-1, nil), ErrNotLeader)
	require.ErrorContains(t, leader.replica.Propose(term, data), "entry size 16777217 exceeds")
	for range maxProposedBytes / MaxEntrySize {
		require.NoError(t, leader.replica.Propose(term, data[1:]))
	}
	require.ErrorIs(t, leader.replica.Propose(term, data[:1]), ErrOverloaded)
}

func TestCompactionRetainsEntriesOnlyForActiveFollower(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	compactLog := func() (entryCount int) {
		c.runFor(time.Second)
		c.runInput(leader, func() { leader.replica.CompactLog(leader.state.index) })
		c.runFor(time.Second)
		return len(leader.disk.log.Entries)
	}
	c.dropMessages(func(message Message) bool {
		return message.To == followers[0].id && message.Raft.GetType() == raftpb.MsgApp
	})
	c.commitEntries(leader, 100)
	require.Equal(t, 100, compactLog())
	c.isolateNodes(followers[0])
	require.Equal(t, 6, compactLog(), "RetainedLogBytes is 1000")
}

func TestInitialWriteRefusesInvalidMembers(t *testing.T) {
	for _, members := range [][]Member{nil, {{ID: 0}}, {{ID: 1}, {ID: 2}, {ID: 1}}} {
		_, err := NewInitialWrite(members)
		require.ErrorContains(t, err, "distinct, positive IDs")
	}
}
