package contact

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// startStandbyCluster returns a cluster in which node 3 holds site 0, and node 1 is the first to campaign.
func startStandbyCluster(t *testing.T, siteCount int) (c *testCluster, first *testNode) {
	first = newTestNode(1, 1)
	c = &testCluster{t: t, host: newTestNode(3, 1), leader: newTestNode(2, 1), another: first}
	for _, node := range []*testNode{c.host, c.leader, first} {
		node.Grow(siteCount)
		node.SetCaughtUp(true)
	}
	c.leader.StartLeading(c.leader.getTime(0).Now)
	c.host.addRecords(c.host.newRecord(1, 1, 0))
	return c, first
}

func TestStandbyHasAllRecordsWhenTheLeaderCrashes(t *testing.T) {
	c, standby := startStandbyCluster(t, minStandbySiteCount)
	c.runAllFor(standbyDelay + 3*FlushInterval)
	c.host.addRecords(c.host.newRecord(1, 2, c.elapsed))
	standby.HandleReset(c.leader.self)
	c.runFor(FlushInterval, c.host, standby)
	now := standby.getTime(c.elapsed).Now
	standby.StartLeading(now)
	require.False(t, standby.IsAwaitingRecords(now))
	require.EqualValues(t, 2, standby.Records[0].Status.Sequence)
	require.True(t, standby.IsResponsive(0, now))
}

func TestOnlyTheFirstCaughtUpFollowerOfALargeFleetIsTheStandby(t *testing.T) {
	c, first := startStandbyCluster(t, minStandbySiteCount-1)
	c.runAllFor(2 * standbyDelay)
	require.False(t, first.Records[0].IsKnown(), "records in a small fleet")

	c, first = startStandbyCluster(t, minStandbySiteCount)
	first.SetCaughtUp(false)
	c.runAllFor(2 * standbyDelay)
	require.False(t, first.Records[0].IsKnown(), "records on a voter that has not caught up")
	first.SetCaughtUp(true)
	c.runAllFor(standbyDelay)
	require.False(t, first.Records[0].IsKnown(), "records before standbyDelay")
	c.runAllFor(2 * FlushInterval)
	require.True(t, first.Records[0].IsKnown())
	require.False(t, c.host.standby.isActive, "the second follower is a standby")
}

func TestSecondFollowerIsTheStandbyUntilTheFirstHasRecords(t *testing.T) {
	c, first := startStandbyCluster(t, minStandbySiteCount)
	c.runAllFor(2 * standbyDelay)
	c.host.HandleReset(first.self)
	c.runFor(standbyDelay+FlushInterval, c.host, c.leader)
	require.True(t, c.host.standby.isActive)

	c.host.SetAppliedIndex(100)
	first.SetCaughtUp(false)
	c.runAllFor(2 * standbyHandoverDuration)
	require.True(t, c.host.standby.isActive, "the standby while the first follower replays its log")
	first.SetAppliedIndex(100)
	first.SetCaughtUp(true)
	for !first.standby.isActive {
		c.runAllFor(FlushInterval)
		require.True(t, c.host.standby.isActive, "the standby during the handover")
	}
	c.runAllFor(standbyHandoverDuration)
	require.False(t, c.host.standby.isActive, "the second follower is a standby after the handover")
}
