package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// startLaggingFollower returns a cluster with a stopped follower that lacks entryCount entries of maxAppendBytes.
func startLaggingFollower(t *testing.T, entryCount int) (c *simulatedCluster, leader, follower *simulatedNode) {
	c, leader, followers := startConvergedCluster(t, 3)
	c.killNode(followers[0])
	for range entryCount {
		c.runInput(leader, func() {
			require.NoError(t, leader.replica.Propose(leader.status.Term, make([]byte, maxAppendBytes)))
		})
	}
	c.runFor(time.Second)
	return c, leader, followers[0]
}

func TestFollowerOnSlowLinkReceivesEachEntryOnce(t *testing.T) {
	const entryCount, timePerByte = 4, time.Microsecond
	c, leader, follower := startLaggingFollower(t, entryCount)
	follower.writeDelay = 10 * time.Millisecond
	idleAt, sentCount := c.now, 0
	c.getDelays = func(message Message) []time.Duration {
		if message.From != leader.id || message.To != follower.id {
			return []time.Duration{time.Millisecond}
		}
		if message.Raft.GetType() == raftpb.MsgApp {
			sentCount += len(message.Raft.Entries)
		}
		idleAt = max(idleAt, c.now).Add(time.Duration(proto.Size(message.Raft)) * timePerByte)
		return []time.Duration{idleAt.Sub(c.now) + time.Millisecond}
	}
	c.startProcess(follower)
	c.runFor((entryCount + 1) * maxAppendBytes * timePerByte)
	require.Equal(t, entryCount, sentCount)
	require.Equal(t, leader.state, follower.state)
}

func TestFollowerCatchesUpAfterLostProbe(t *testing.T) {
	c, leader, follower := startLaggingFollower(t, 2)
	probeCount := 0
	c.dropMessages(func(message Message) bool {
		if message.To == follower.id && message.Raft.GetType() == raftpb.MsgApp {
			probeCount++
			return probeCount == 1
		}
		return false
	})
	c.startProcess(follower)
	c.runFor(time.Second)
	require.Equal(t, leader.state, follower.state)
}
