package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func startAdaptiveCluster(t *testing.T, seed uint64) (*simulatedCluster, *simulatedNode) {
	c := newSimulatedCluster(t, seed, 3+2*int(seed%2))
	leader, followers := c.waitForConvergence(2 * time.Second)
	for _, node := range followers {
		node.replica.SetAdaptiveTimeout(true)
	}
	c.runFor(time.Second + c.drawDuration(HeartbeatInterval))
	return c, leader
}

// silenceNode drops the messages of node for duration.
func (c *simulatedCluster) silenceNode(node *simulatedNode, duration time.Duration) {
	end := c.now.Add(duration)
	c.dropMessages(func(message Message) bool { return message.From == node.id && c.now < end })
	c.runFor(duration + time.Second)
}

func TestLeaderWithRegularHeartbeatsIsReplacedEarly(t *testing.T) {
	for seed := range uint64(40) {
		c, leader := startAdaptiveCluster(t, seed)
		leader.replica = nil
		c.waitForLeader(leader.status.Term, minLeaderTimeout+HeartbeatInterval)
	}
}

func TestLeaderWithIrregularHeartbeatsKeepsItsTerm(t *testing.T) {
	for seed := range uint64(40) {
		c, leader := startAdaptiveCluster(t, seed)
		term := leader.status.Term
		for _, silence := range []time.Duration{200, 300, 600} {
			c.silenceNode(leader, silence*time.Millisecond)
		}
		c.runFor(gapWindow / 2)
		c.silenceNode(leader, 600*time.Millisecond)
		require.Equal(t, Status{Leader: leader.id, Term: term, IsLeader: true, CaughtUp: true, HasQuorum: true},
			leader.status, "seed %d", seed)
	}
}

func TestLongGapIsForgotten(t *testing.T) {
	silence, now := leaderSilence{isAdaptive: true}, units.Instant(time.Hour)
	silence.recordMessage(1, now)
	now = now.Add(time.Second)
	silence.recordMessage(1, now)
	require.Equal(t, now.Add(LeaderTimeout), silence.getDeadline())
	for range 2*gapWindow/HeartbeatInterval + 1 {
		now = now.Add(HeartbeatInterval)
		silence.recordMessage(1, now)
	}
	require.Equal(t, now.Add(minLeaderTimeout), silence.getDeadline())
}

func TestSlowTakeoverShortensTheTimeoutOnlyOfAnEstablishedLeader(t *testing.T) {
	silence, now := leaderSilence{isAdaptive: true, isTakeoverSlow: true}, units.Instant(time.Hour)
	for _, leader := range []units.NodeID{1, 2} {
		for range takeoverDuration / HeartbeatInterval {
			silence.recordMessage(leader, now)
			require.Equal(t, now.Add(LeaderTimeout), silence.getDeadline())
			now = now.Add(HeartbeatInterval)
		}
		silence.recordMessage(leader, now)
		require.Equal(t, now.Add(minSlowTakeoverTimeout), silence.getDeadline())
	}
}

// All processes of a machine can stall together, and the leader's heartbeats are then still unread.
func TestFollowerThatHasStalledKeepsItsLeader(t *testing.T) {
	c := newSimulatedCluster(t, 1, 3)
	leader, followers := c.waitForConvergence(2 * time.Second)
	follower := followers[0].replica
	follower.SetAdaptiveTimeout(true)
	c.runFor(time.Second)
	follower.AdvanceTime(c.now.Add(500 * time.Millisecond))
	require.Equal(t, leader.id, follower.election.leader)
}
