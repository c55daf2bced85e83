package telemetry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResentBatchIsProposedAgainOnlyAfterItWasApplied(t *testing.T) {
	c := startCluster(t, 0)
	leader := c.services[c.waitForLeader()]
	writer := newBatchWriter(batchHeader{origin: gatewayID, id: 1, priority: Live}, true)
	writer.appendSubmission(0, newReadingGenerator(1).generateReadings(1))
	proposal := message{kind: messageProposal, entry: writer.data}
	waitForIndex := func(expected uint64) {
		require.Eventually(t, func() bool { return leader.group.Progress().AppliedIndex >= expected },
			testTimeout, time.Millisecond)
	}
	countLoggedEntries := func() int {
		entries, _ := leader.group.ListUnappliedEntries()
		return len(entries)
	}
	initialIndex := leader.group.Progress().AppliedIndex

	leader.store.memoryMutex.Lock() // Applying waits for it.
	for range 2 {
		leader.handlePayload(gatewayID, proposal.encode())
		leader.handleMessage(leader.config.ID, proposal)
	}
	entryCount := countLoggedEntries()
	leader.store.memoryMutex.Unlock()
	require.Equal(t, 1, entryCount)

	waitForIndex(initialIndex + 1)
	leader.handlePayload(gatewayID, proposal.encode())
	waitForIndex(initialIndex + 2)
}
