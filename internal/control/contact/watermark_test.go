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

// The leader processes each batch 2 s after its arrival, and the gateway is once late with the log.
func TestGatewayServesAgainDespiteTheLeadersBacklog(t *testing.T) {
	const backlogStepCount = int(2 * time.Second / FlushInterval)
	leader, follower, gateway := newTestNode(2, 1), newTestNode(3, 1), newTestNode(4, 1)
	leader.StartLeading(leader.getTime(0).Now)
	gateway.addRecords(gateway.newRecord(1, 1, 0))
	exchangeBatches(t, 0, gateway, leader, follower)
	requestID := leader.streams.getPeer(gateway.self).receiver.request.ID
	var backlog [][]func()
	for step := range 150 {
		elapsed := time.Duration(step+1) * FlushInterval
		leader.SetAppliedIndex(uint64(step + 1))
		follower.SetAppliedIndex(uint64(step + 1))
		if step < 30 || step > 60 {
			gateway.SetAppliedIndex(uint64(step + 1))
		}
		gateway.addRecords(gateway.newRecord(1, uint64(step+2), elapsed))
		gateway.receivePayloads(t, leader.self, leader.encodeBatches(gateway.self, elapsed), elapsed)
		var arrivals []func()
		for _, node := range []*testNode{follower, gateway} {
			payloads := node.encodeBatches(leader.self, elapsed)
			arrivals = append(arrivals, func() { leader.receivePayloads(t, node.self, payloads, elapsed) })
		}
		backlog = append(backlog, arrivals)
		if len(backlog) > backlogStepCount {
			for _, process := range backlog[0] {
				process()
			}
			backlog = backlog[1:]
		}
		if step > 110 {
			require.True(t, leader.IsResponsive(0, leader.getTime(elapsed).Now), "step %d", step)
		}
	}
	require.Equal(t, requestID, leader.streams.getPeer(gateway.self).receiver.request.ID, "the stream has restarted")
}
