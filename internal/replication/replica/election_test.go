package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The majority needs the slow voter. Its pre-vote, its vote and its first entry each wait for at most two writes.
func TestElectionWaitsForSlowDisk(t *testing.T) {
	const writeDelay = 4 * time.Second
	for seed := range uint64(40) {
		voterCount := 3 + 2*int(seed%2)
		c := newSimulatedCluster(t, seed, voterCount)
		leader, followers := c.waitForConvergence(2 * time.Second)
		followers[seed/2%2].writeDelay = writeDelay
		for range seed % 5 {
			c.commitEntries(leader, 1)
			c.runFor(c.drawDuration(writeDelay))
		}
		for _, node := range append(followers[voterCount/2+1:], leader) {
			c.killNode(node)
		}
		c.waitForLeader(leader.status.Term, 5*writeDelay)
	}
}

// The followers miss 800 ms of heartbeats. An undisputed election then takes three round trips, and the first read one.
func TestElectionOnSlowNetwork(t *testing.T) {
	const delay = 200 * time.Millisecond
	for seed := range uint64(40) {
		c := newSimulatedCluster(t, seed, 3+2*int(seed%2))
		leader, _ := c.waitForConvergence(2 * time.Second)
		c.getDelays = func(Message) []time.Duration {
			return []time.Duration{delay + c.drawDuration(5*time.Millisecond)}
		}
		c.runFor(2 * time.Second)
		leader.replica = nil
		c.waitForLeader(leader.status.Term, LeaderTimeout+11*delay)
	}
}

func TestElectionAfterAPauseOfAllDistantVoters(t *testing.T) {
	const delay = 200 * time.Millisecond
	for seed := range uint64(40) {
		c := newSimulatedCluster(t, seed, 3+2*int(seed%2))
		leader, _ := c.waitForConvergence(2 * time.Second)
		c.getDelays = func(Message) []time.Duration {
			return []time.Duration{delay + c.drawDuration(5*time.Millisecond)}
		}
		c.runFor(2 * time.Second)
		c.now = c.now.Add(5 * time.Second)
		for index := range c.events {
			c.events[index].at = c.now
		}
		c.waitForLeader(leader.status.Term, LeaderTimeout+11*delay)
	}
}

func TestUnreadyVoterLeadsOnlyIfTheOtherCannot(t *testing.T) {
	for seed := range uint64(20) {
		c := newSimulatedCluster(t, seed, 3)
		leader, followers := c.waitForConvergence(2 * time.Second)
		unready, expected := followers[0], followers[1]
		unready.replica.SetConstraints(Constraints{IsUnready: true})
		if seed%2 == 1 { // The other follower misses an entry.
			c.isolateNodes(expected)
			c.commitEntries(leader, 1)
			expected = unready
		}
		c.killNode(leader)
		c.isolateNodes()
		successor, _ := c.waitForLeader(leader.status.Term, time.Second)
		require.Equal(t, expected.id, successor.id, "seed %d", seed)
	}
}
