package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestTwoOfThreeVotersServeAfterOneRestarts(t *testing.T) {
	for _, restartsLeader := range []bool{false, true} {
		// The crash precedes the write, falls between it and its completion, or follows it.
		for _, crashDelay := range []time.Duration{3 * time.Millisecond, 8 * time.Millisecond, 20 * time.Millisecond} {
			c, leader, followers := startConvergedCluster(t, 3)
			c.killNode(followers[0])
			restarted, term := followers[1], leader.status.Term
			if restartsLeader {
				restarted = leader
			}
			restarted.writeDelay = 10 * time.Millisecond
			require.NoError(t, c.proposeEntry(leader))
			c.runFor(crashDelay)
			c.killNode(restarted)
			c.runFor(2 * time.Second)
			c.startProcess(restarted)
			leader, _ = c.waitForLeader(term, 500*time.Millisecond)
			c.commitEntries(leader, 1)
		}
	}
}

func TestFollowerRestartCausesNoElection(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	expected := leader.status
	c.killNode(followers[0])
	c.commitEntries(leader, 5)
	c.dropMessages(func(message Message) bool { return message.To == followers[0].id }) // It campaigns meanwhile.
	c.startProcess(followers[0])
	c.runFor(time.Second)
	c.isolateNodes()
	c.waitForConvergence(time.Second)
	require.Equal(t, expected, leader.status)
}

func TestRestartDuringRecoveryDoesNotTrustOldDisk(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	backup := followers[0].disk
	c.isolateNodes(followers[1])
	c.commitEntries(leader, 1)
	c.isolateNodes(leader)
	c.restartWithDisk(followers[0], backup)
	c.requireUnavailable(followers...)
	c.startProcess(followers[0])
	c.requireUnavailable(followers...)

	// This process is fenced, so its peers would confirm a witness.
	c.dropMessages(func(message Message) bool {
		return message.Kind == KindRaft && (message.From == leader.id || message.To == leader.id)
	})
	c.requireUnavailable(followers...)
	require.True(t, followers[0].replica.recovery.isFenced)
	c.startProcess(followers[0])
	c.requireUnavailable(followers...)
}

func TestWitnessKeepsFenceTerm(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	voter := followers[0]
	c.dropMessages(func(message Message) bool { return message.Kind == KindRaft })
	c.startNode(voter)
	c.runFor(time.Second)
	fenceTerm := voter.status.Term
	c.startProcess(voter)
	c.runFor(10 * time.Millisecond) // The peers confirm the witness.
	require.False(t, c.requestVote(raftpb.MsgVote, fenceTerm, leader, voter))
	require.True(t, c.requestVote(raftpb.MsgVote, fenceTerm+1, leader, voter))
}

func TestWitnessKeepsTermThatWasWonButNotSaved(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	successor := followers[0]
	successor.writeDelay = 4 * time.Second
	c.runInput(leader, func() { require.NoError(t, leader.replica.TransferLeadership(successor.id)) })
	c.runFor(50 * time.Millisecond)
	require.True(t, successor.status.IsLeader)
	wonTerm := successor.status.Term
	require.Less(t, successor.disk.log.HardState.GetTerm(), wonTerm)
	c.startProcess(successor)
	require.Equal(t, wonTerm, successor.replica.getTerm(), "term after the restart")
}

// The voter runs on another host, and then returns to its first host's disk and witness.
func TestOldDiskWithMatchingWitnessRecovers(t *testing.T) {
	c, leader, followers := startConvergedCluster(t, 3)
	voter := followers[0]
	disk, witness := voter.disk, voter.witness
	c.commitEntries(leader, 3)
	voter.witness = witness
	c.restartWithDisk(voter, disk)
	c.waitForConvergence(2 * time.Second)
}
