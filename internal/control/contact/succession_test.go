package contact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) isSuccessorAwaitingRecords() bool {
	return c.another.IsAwaitingRecords(c.another.getTime(c.elapsed).Now)
}

func TestSuccessorOfAFrozenLeaderHasAllRecordsAtItsElection(t *testing.T) {
	c := startTestCluster(t)
	c.runFor(2*FlushInterval, c.host, c.another)
	require.False(t, c.another.Records[0].IsKnown())
	c.runFor(6*FlushInterval, c.host, c.another)
	c.another.StartLeading(c.another.getTime(c.elapsed).Now)
	require.False(t, c.isSuccessorAwaitingRecords())
	require.EqualValues(t, 1, c.another.Records[0].Status.Sequence)
	require.True(t, c.another.IsResponsive(0, c.another.getTime(c.elapsed).Now))
}

func TestSuccessorThatWasPausedWaitsForNewRecords(t *testing.T) {
	c := startTestCluster(t)
	c.runFor(8*FlushInterval, c.host, c.another)
	delayed := c.host.encodeBatches(c.another.self, c.elapsed)
	c.runFor(10*time.Second, c.host)
	c.another.StartLeading(c.another.getTime(c.elapsed).Now)
	c.another.receivePayloads(t, c.host.self, delayed, c.elapsed)
	require.True(t, c.isSuccessorAwaitingRecords())
	c.runFor(2*FlushInterval, c.host, c.another)
	require.False(t, c.isSuccessorAwaitingRecords())
}

func TestFollowerStopsItsTransferOnceTheLeaderIsBack(t *testing.T) {
	c := startTestCluster(t)
	c.runFor(5*FlushInterval, c.host, c.another)
	require.EqualValues(t, 1, c.another.Records[0].Status.Sequence)
	c.runAllFor(2 * FlushInterval)
	c.host.addRecords(c.host.newRecord(1, 2, c.elapsed))
	c.runAllFor(FlushInterval)
	require.EqualValues(t, 1, c.another.Records[0].Status.Sequence)
	require.EqualValues(t, 2, c.leader.Records[0].Status.Sequence)
}

func TestLeaderThatIsOftenLateCausesOneTransferAMinute(t *testing.T) {
	c := startTestCluster(t)
	var transferredAt []time.Duration
	for sequence := uint64(2); c.elapsed < 90*time.Second; sequence++ {
		c.host.addRecords(c.host.newRecord(1, sequence, c.elapsed))
		c.runFor(5*FlushInterval, c.host, c.another)
		if c.another.Records[0].Status.Sequence == sequence {
			transferredAt = append(transferredAt, c.elapsed.Truncate(time.Second))
		}
		c.runAllFor(5 * FlushInterval)
	}
	require.Equal(t, []time.Duration{0, time.Minute}, transferredAt)
}

func TestLongSilenceOfALeaderThatWasLateCausesAnotherTransfer(t *testing.T) {
	c := startTestCluster(t)
	c.runFor(5*FlushInterval, c.host, c.another)
	c.runAllFor(time.Second)
	c.runFor(9*FlushInterval, c.host, c.another)
	c.another.StartLeading(c.another.getTime(c.elapsed).Now)
	require.False(t, c.isSuccessorAwaitingRecords())
}

func TestDeposedLeaderKeepsItsStreamsOnlyForAPromptReelection(t *testing.T) {
	for delay, isAwaiting := range map[time.Duration]bool{2 * FlushInterval: false, time.Second: true} {
		c := startTestCluster(t)
		c.leader.StopLeading()
		c.runAllFor(delay)
		now := c.leader.getTime(c.elapsed).Now
		c.leader.StartLeading(now)
		require.Equal(t, isAwaiting, c.leader.IsAwaitingRecords(now), "an election of %v", delay)
	}
}
