package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// The entry is saved on three of five voters. Two of them return with old disks while the third is unreachable.
func TestTwoOldDisksWaitForLastCopy(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 5)
	backups := []simulatedDisk{followers[0].disk, followers[1].disk}
	c.isolateNodes(followers[2:]...)
	c.commitEntries(leader, 1)
	c.isolateNodes(leader)
	for index, backup := range backups {
		followers[index].disk = backup
		c.startNode(followers[index])
	}
	c.requireUnavailable(followers...)
	c.isolateNodes()
	c.waitForConvergence(2 * time.Second)
}

// The voter saves an entry on a second host, and returns to its first host's disk and witness while the leader is down.
func TestWitnessOfMovedVoterIsRejected(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c, _, followers := startConvergedCluster(t, voterCount)
		moved := followers[0]
		disk, witness := moved.disk, moved.witness
		c.startNode(moved)
		c.runFor(time.Second)
		leader, followers := c.waitForConvergence(2 * time.Second)
		require.Equal(t, moved, followers[0])
		lagging := followers[voterCount/2:]
		c.isolateNodes(lagging...)
		c.commitEntries(leader, 1)
		c.isolateNodes(append([]*simulatedNode{moved}, lagging...)...)
		moved.disk, moved.witness = disk, witness
		c.startProcess(moved)
		for _, node := range lagging {
			c.startProcess(node)
		}
		c.requireUnavailable(moved)
		c.isolateNodes()
		c.waitForConvergence(2 * time.Second)
	}
}

func TestWitnessSurvivesRestartWithoutPeers(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 5)
	for _, node := range c.nodes {
		c.killNode(node)
	}
	for _, node := range []*simulatedNode{followers[0], followers[0], followers[1], followers[2], followers[3]} {
		c.startProcess(node)
		c.runFor(100 * time.Millisecond)
	}
	c.waitForLeader(leader.status.Term, time.Second)
}

func TestOldDiskWhosePeersWereAllReplacedCatchesUp(t *testing.T) {
	c, _, _ := startConvergedCluster(t, 3)
	voter := c.nodes[0]
	c.changeMembers(c.members[0], c.members[1], c.startSpareNode())
	c.changeMembers(c.members[0], c.members[3], c.startSpareNode())
	c.killNode(c.nodes[1])
	c.killNode(c.nodes[2])
	c.restartWithDisk(voter, voter.backup)
	c.waitForConvergence(5 * time.Second)
}

// Voter 3 dies and the host of its replacement reboots, just as the replacement becomes the fourth voter.
func TestPromotedVoterRecoversWithoutReplacedVoter(t *testing.T) {
	c, leader, _ := startConvergedCluster(t, 3)
	require.NotEqual(t, c.nodes[2], leader)
	c.requestMembers([]Member{c.members[0], c.members[1], c.startSpareNode()})
	c.runUntil(5*time.Second, func() bool { return len(c.membership.ListVoters()) == 4 })
	c.killNode(c.nodes[2])
	c.killNode(c.nodes[3])
	c.runFor(2 * time.Second)
	require.Len(t, c.membership.ListVoters(), 4)
	c.startNode(c.nodes[3])
	c.runFor(3 * time.Second)
	c.waitForConvergence(time.Second)
	require.Len(t, c.membership.Members, 3)
}

// A new leader's first entry reaches only the learner, which does not know of its promotion. That leader's host reboots.
func TestLearnerAheadOfAllVotersDoesNotBlockElection(t *testing.T) {
	for _, isPromotionCommitted := range []bool{false, true} {
		c, leader, followers := startConvergedCluster(t, 3)
		successor := followers[0]
		c.killNode(followers[1])
		c.runFor(time.Second)
		c.requestMembers([]Member{c.members[leader.id-1], c.members[successor.id-1], c.startSpareNode()})
		learner := c.nodes[3]
		getPromotionIndex := func() uint64 {
			history := leader.replica.log.memberships
			if newest := history[len(history)-1]; FindMember(newest.ListVoters(), learner.id) != nil {
				return newest.Index
			}
			return 0
		}
		c.dropMessages(func(message Message) bool {
			index := getPromotionIndex()
			isAcknowledgement := message.Raft.GetType() == raftpb.MsgAppResp && message.Raft.GetIndex() >= index
			return index != 0 && (message.Raft.GetCommit() >= index || isAcknowledgement && !isPromotionCommitted)
		})
		c.runUntil(5*time.Second, func() bool { return getPromotionIndex() != 0 })
		c.runFor(20 * time.Millisecond)
		require.Equal(t, isPromotionCommitted, len(c.membership.ListVoters()) == 3)

		c.dropMessages(func(message Message) bool {
			return message.From == leader.id && message.Raft.GetType() != raftpb.MsgVoteResp ||
				message.To == leader.id && message.Raft.GetType() != raftpb.MsgVote
		})
		successor.writeDelay = 20 * time.Millisecond
		term := leader.status.Term
		timeoutNow := &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(leader.id)), Term: &term}
		c.runInput(successor, func() {
			successor.replica.Receive(Message{From: leader.id, Kind: KindRaft, Raft: timeoutNow})
		})
		c.runUntil(time.Second, func() bool { return learner.replica.log.saved.Last.Term > term })
		require.Equal(t, term+1, learner.replica.log.saved.Last.Term)
		require.Equal(t, term, successor.disk.log.Entries[len(successor.disk.log.Entries)-1].GetTerm())
		c.isolateNodes()
		c.startNode(successor)
		c.waitForLeader(term+1, 3*time.Second)
		c.waitForConvergence(time.Second)
	}
}

// Two of five voters save an entry on other hosts, and return together to a voter that has missed both moves.
func TestOutdatedWitnessesDoNotConfirmEachOther(t *testing.T) {
	c, _, followers := startConvergedCluster(t, 5)
	moved, lagging := followers[:2], followers[2]
	originals := []simulatedNode{*moved[0], *moved[1]}
	c.isolateNodes(lagging)
	for _, node := range moved {
		c.startNode(node)
		c.runFor(2 * time.Second)
	}
	leader, _ := c.waitForLeader(0, time.Second)
	c.commitEntries(leader, 1)
	c.isolateNodes(moved[0], moved[1], lagging)
	for index, node := range moved {
		node.disk, node.witness = originals[index].disk, originals[index].witness
		c.startProcess(node)
	}
	c.requireUnavailable(moved[0], moved[1], lagging)
	require.Len(t, moved[0].replica.GetProgress().AwaitedVoters, 2)
	c.isolateNodes()
	c.waitForConvergence(2 * time.Second)
}

func TestThreeOfFiveVotersServeAfterOneRestarts(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 5)
	for _, node := range []*simulatedNode{followers[0], followers[1], leader} {
		c.killNode(node)
	}
	term := leader.status.Term
	c.runFor(2 * time.Second)
	c.startProcess(leader)
	c.waitForLeader(term, time.Second)
}

// The running voters cannot tell this from TestOldDiskDoesNotElectLaggingVoter,
// TestTwoOldDisksWaitForLastCopy or TestOutdatedWitnessesDoNotConfirmEachOther.
func TestMajorityWithUnprovenDisksWaitsForTheMissingVoters(t *testing.T) {
	for _, test := range []struct {
		voterCount, downCount, restartCount int
		restart                             func(*simulatedCluster, *simulatedNode)
	}{
		{3, 1, 1, (*simulatedCluster).startNode},
		{5, 1, 2, (*simulatedCluster).startNode},
		{5, 2, 2, (*simulatedCluster).startProcess},
	} {
		c, _, _ := startConvergedCluster(t, test.voterCount)
		running := c.nodes[test.downCount:]
		for _, node := range c.nodes[:test.downCount] {
			c.killNode(node)
		}
		for _, node := range running[:test.restartCount] {
			test.restart(c, node)
		}
		c.runFor(30 * time.Second)
		require.Zero(t, running[0].status.Leader)
		require.Contains(t, running[0].replica.GetProgress().AwaitedVoters, c.nodes[0].id)

		for _, node := range c.nodes[:test.downCount] {
			c.startNode(node)
		}
		c.waitForLeader(0, 5*time.Second)
	}
}
