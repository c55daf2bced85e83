package contact

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// testCluster has one site, on node 1. Node 2 leads.
type testCluster struct {
	t                     *testing.T
	host, leader, another *testNode
	elapsed               time.Duration
}

func startTestCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, host: newTestNode(1, 1), leader: newTestNode(2, 1), another: newTestNode(3, 1)}
	c.leader.StartLeading(c.leader.getTime(0).Now)
	c.host.addRecords(c.host.newRecord(1, 1, 0))
	c.runFor(FlushInterval, c.host, c.leader, c.another)
	c.requireChange(true)
	return c
}

// runFor runs only the given nodes.
func (c *testCluster) runFor(duration time.Duration, nodes ...*testNode) {
	for range duration / FlushInterval {
		c.elapsed += FlushInterval
		for _, node := range nodes {
			node.outbox.DetectTimeouts(node.getTime(c.elapsed).Now)
		}
		exchangeBatches(c.t, c.elapsed, nodes...)
	}
}

func (c *testCluster) runAllFor(duration time.Duration) {
	c.runFor(duration, c.host, c.leader, c.another)
}

func (c *testCluster) requireChange(isResponsive bool) {
	c.t.Helper()
	require.Equal(c.t, isResponsive, c.leader.IsResponsive(0, c.leader.getTime(c.elapsed).Now), "responsive")
	changed, _ := c.leader.TakeChangedSites()
	require.Equal(c.t, []units.SiteIndex{0}, changed)
}

func (c *testCluster) requireNoChange() {
	c.t.Helper()
	require.Empty(c.t, slices.Concat(c.leader.TakeChangedSites()), "changed sites")
}

func TestNodeTimesOutAMissingReport(t *testing.T) {
	c := startTestCluster(t)
	c.runAllFor(lease.ReportInterval + minAnswerTimeout - FlushInterval)
	c.requireNoChange()
	c.runAllFor(FlushInterval)
	c.requireChange(false)
	require.True(t, c.host.outbox.AddRecord(&c.host.newRecord(1, 2, c.elapsed)[0]), "the return is urgent")
	c.runAllFor(FlushInterval)
	c.requireChange(true)
}

func TestNodeTimesOutAMissingAcknowledgement(t *testing.T) {
	c, version := startTestCluster(t), lease.Version{Epoch: 1, Index: 5}
	c.host.outbox.RecordEnvelope(0, version, c.host.getTime(c.elapsed).Now)
	c.runAllFor(minAnswerTimeout)
	c.requireNoChange()
	c.host.addRecords(c.host.newRecord(1, 2, c.elapsed)) // A report without the version answers nothing.
	c.runAllFor(FlushInterval)
	c.requireChange(false)
	answer := c.host.newRecord(1, 3, c.elapsed-FlushInterval)
	answer[0].Status.Version = version
	c.host.addRecords(answer)
	c.runAllFor(time.Second)
	c.requireChange(true)
}

// The first report has a long round trip, so the second, with a short one, arrives before the envelope's deadline.
func TestLaterContactWithoutTheEnvelopeMakesASiteUnresponsive(t *testing.T) {
	c := startTestCluster(t)
	c.runAllFor(time.Second)
	slow := c.host.newRecord(1, 2, c.elapsed)
	slow[0].EchoDelay = time.Second
	c.host.addRecords(slow)
	c.host.outbox.RecordEnvelope(0, lease.Version{Epoch: 1, Index: 5}, c.host.getTime(c.elapsed).Now)
	c.runAllFor(time.Second)
	c.requireChange(true)
	c.host.addRecords(c.host.newRecord(1, 3, c.elapsed))
	c.runAllFor(FlushInterval)
	c.requireChange(false)
	c.host.addRecords(c.host.newRecord(1, 4, c.elapsed))
	c.runAllFor(FlushInterval)
	c.requireChange(true)
}

// An overdue site gets no lease until its next report.
func TestSiteThatReturnsToItsNodeOwesNoAnswerOfItsEarlierSession(t *testing.T) {
	c := startTestCluster(t)
	c.host.outbox.RecordEnvelope(0, lease.Version{Epoch: 1, Index: 5}, c.host.getTime(c.elapsed).Now)
	closed := c.host.newRecord(1, 1, c.elapsed)
	c.runAllFor(15 * time.Second)
	closed[0].RecordDisconnect(ClosureInconclusive, c.host.getTime(c.elapsed).Now)
	c.host.addRecords(closed)
	c.runAllFor(15 * time.Second)
	c.requireChange(false)
	c.host.addRecords(c.host.newRecord(1, 2, c.elapsed))
	c.runAllFor(FlushInterval)
	c.requireChange(true)
}

func TestNodeTimesOutARepeatedEnvelope(t *testing.T) {
	c := startTestCluster(t)
	c.runAllFor(FlushInterval)
	c.host.outbox.RecordEnvelope(0, c.leader.Records[0].Status.Version, c.host.getTime(c.elapsed).Now)
	c.runAllFor(minAnswerTimeout + FlushInterval)
	c.requireChange(false)
}

func TestSitesOfASilentOrLaggingNodeAreUnresponsive(t *testing.T) {
	c := startTestCluster(t)
	c.runFor(nodeTimeout, c.leader, c.another)
	c.requireChange(false)
	c.runAllFor(FlushInterval)
	c.requireChange(true)
	c.leader.SetAppliedIndex(9)
	c.runAllFor(nodeTimeout + FlushInterval)
	c.requireChange(false)
	c.host.SetAppliedIndex(9)
	c.runAllFor(FlushInterval)
	c.requireChange(true)
}

func TestSlowLeaderFindsNoSilentSite(t *testing.T) {
	c := startTestCluster(t)
	c.runFor(time.Second, c.host, c.another)
	c.runFor(FlushInterval, c.leader, c.another)
	c.requireNoChange() // The leader was paused.

	var backlog []func()
	for range 10 {
		c.elapsed += FlushInterval
		c.leader.SetAppliedIndex(uint64(c.elapsed))
		c.leader.Publish(0, c.leader.getTime(c.elapsed))
		for _, node := range []*testNode{c.another, c.host} {
			node.SetAppliedIndex(uint64(c.elapsed))
			payloads, arrival := node.encodeBatches(c.leader.self, c.elapsed), c.elapsed
			backlog = append(backlog, func() { c.leader.receivePayloads(t, node.self, payloads, arrival) })
		}
	}
	for _, process := range backlog {
		process()
	}
	c.requireNoChange() // The leader processed its batches late.
}

func TestNewLeaderWaitsOnlyForRunningNodes(t *testing.T) {
	c := startTestCluster(t)
	isAwaiting := func() bool { return c.another.IsAwaitingRecords(c.another.getTime(c.elapsed).Now) }
	c.another.HandleReset(c.leader.self)
	c.another.StartLeading(c.another.getTime(c.elapsed).Now)
	require.True(t, isAwaiting())
	require.False(t, c.another.Records[0].IsKnown(), "only the leader gets the records of a follower")
	c.runFor(FlushInterval, c.another, c.host)
	require.False(t, isAwaiting())
	require.True(t, c.another.IsResponsive(0, c.another.getTime(c.elapsed).Now))
}
