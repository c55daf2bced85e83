package contact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) wasSiteNodeLateSince(elapsed time.Duration) bool {
	watermarks := c.leader.GetWatermarks(c.leader.getTime(c.elapsed).Now)
	return watermarks.WasLateSince(&c.leader.Records[0], c.leader.getTime(elapsed).Now)
}

func TestOnlyANodeThatIsHeardCanBeLate(t *testing.T) {
	c := startTestCluster(t)
	c.runAllFor(time.Second)
	require.False(t, c.wasSiteNodeLateSince(FlushInterval), "a prompt node")
	c.runFor(2*time.Second, c.leader, c.another)
	require.False(t, c.wasSiteNodeLateSince(FlushInterval), "a silent node")

	c = startTestCluster(t)
	c.runWithoutReads(time.Second)
	require.True(t, c.wasSiteNodeLateSince(FlushInterval), "a node that reads no socket")
	c.runAllFor(2 * Timeout)
	require.False(t, c.wasSiteNodeLateSince(c.elapsed-time.Second), "after its recovery")
}

func TestSilenceThatContinuesAnOverloadIsExcusedForATimeout(t *testing.T) {
	c := startTestCluster(t)
	c.runWithoutReads(3 * time.Second)
	c.runFor(nodeLossTimeout+time.Second, c.leader, c.another)
	require.False(t, c.isSiteOutOfContact(), "while the node may be starved")
	c.runFor(Timeout-nodeLossTimeout, c.leader, c.another)
	require.True(t, c.isSiteOutOfContact())
}

func TestBacklogOfTheLeaderIsNoSilenceAtAnyLength(t *testing.T) {
	c := startTestCluster(t)
	c.runAllFor(FlushInterval)
	c.elapsed += time.Minute
	c.leader.SetInputDelay(time.Minute, c.leader.getTime(c.elapsed).Now)
	require.False(t, c.isSiteOutOfContact())
	c.leader.HandleReset(c.host.self)
	require.False(t, c.isSiteOutOfContact(), "after the backlog has reset the connection")
	c.elapsed += Timeout
	require.True(t, c.isSiteOutOfContact())
}
