package contact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) isSiteOutOfContact() bool {
	now := c.leader.getTime(c.elapsed).Now
	watermarks := c.leader.GetWatermarks(now)
	return watermarks.IsOutOfContact(&c.leader.Records[0], now)
}

// runWithoutReads runs all nodes, but none reads its sites' sockets.
func (c *testCluster) runWithoutReads(duration time.Duration) {
	for range duration / FlushInterval {
		c.elapsed += FlushInterval
		exchangeBatches(c.t, c.elapsed, c.host, c.leader, c.another)
	}
}

func TestSiteOfAPromptNodeIsOutOfContactAfterTheTimeout(t *testing.T) {
	c := startTestCluster(t)
	c.runAllFor(Timeout - 2*FlushInterval)
	require.False(t, c.isSiteOutOfContact())
	c.runAllFor(2 * FlushInterval)
	require.True(t, c.isSiteOutOfContact())
}

func TestStallOfANodeIsNoSilenceOfItsSites(t *testing.T) {
	c := startTestCluster(t)
	c.runWithoutReads(Timeout + time.Second)
	require.False(t, c.isSiteOutOfContact(), "during the stall")
	c.runAllFor(Timeout - time.Second)
	require.False(t, c.isSiteOutOfContact(), "before the site has had time to echo a message")
	c.runAllFor(2 * time.Second)
	require.True(t, c.isSiteOutOfContact())
}

func TestStallOfTheLeaderIsNoSilenceOfSites(t *testing.T) {
	c := startTestCluster(t)
	c.runFor(2*Timeout, c.host, c.another)
	require.False(t, c.isSiteOutOfContact())
	c.runAllFor(throttledInterval + FlushInterval)
	require.True(t, c.isSiteOutOfContact())
}

func TestLostOrHungNodeExcusesNoSilence(t *testing.T) {
	c := startTestCluster(t)
	c.runFor(Timeout, c.leader, c.another)
	require.True(t, c.isSiteOutOfContact(), "the node sends no batch")

	c = startTestCluster(t)
	c.runWithoutReads(maxWatermarkAge + Timeout)
	require.True(t, c.isSiteOutOfContact(), "the node reads no socket")
}

func TestUnknownSiteIsNotOutOfContactWhileARunningNodeOwesRecords(t *testing.T) {
	c := &testCluster{t: t, host: newTestNode(1, 1), leader: newTestNode(2, 1), another: newTestNode(3, 1)}
	c.runAllFor(FlushInterval)
	c.leader.StartLeading(c.leader.getTime(c.elapsed).Now)
	require.False(t, c.isSiteOutOfContact())
	c.runAllFor(FlushInterval)
	require.True(t, c.isSiteOutOfContact())
}
