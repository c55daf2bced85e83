package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/replication/replica"
)

func (c *testCluster) startObserver() (*Observer, *listState) {
	state, transport := &listState{}, c.StartTransport(observerID)
	observer := StartObserver(ObserverConfig{Members: c.members, Transport: transport, Channel: testChannel, State: state, Logger: discardLogger})
	c.t.Cleanup(func() {
		require.NoError(c.t, observer.Close())
		transport.Close()
	})
	c.waitUntil("the observer has its first snapshot", func() bool { return c.hasSavedValues(state) && observer.Status().CaughtUp })
	return observer, state
}

func TestObserverChangesVotersWithoutSnapshot(t *testing.T) {
	c := startCluster(t, 0)
	c.saveValues(1, 10)
	_, state := c.startObserver()
	for _, voter := range c.voters {
		c.requireSavedValues()
		func() {
			state.mutex.Lock() // The observer blocks in Apply, and misses the entries after its voter stops.
			defer state.mutex.Unlock()
			c.saveValues(1, 10)
			c.requireSavedValues()
			c.stopVoter(voter)
			c.saveValues(5, 10)
		}()
		c.waitUntil("the observer is current", func() bool { return c.hasSavedValues(state) })
		c.startVoter(voter)
	}
	require.EqualValues(t, 1, state.restoreCount.Load())
}

func TestObserverWaitsForSlowSnapshot(t *testing.T) {
	c := startCluster(t, 0)
	c.saveValues(1, 10)
	for _, voter := range c.voters {
		voter.state.encodeDelay.Store(int64(replica.LeaderTimeout * 3 / 2))
	}
	_, state := c.startObserver()
	require.EqualValues(t, 1, state.restoreCount.Load())
}

func TestRecentEntriesListsOnlyCompleteRanges(t *testing.T) {
	const maxBytes = 3 * entryOverheadBytes
	var recent recentEntries
	require.Nil(t, recent.listEntries(1, 1))
	recent.addEntries([]Entry{{Index: 2}, {Index: 3}, {Index: 4}, {Index: 5}}, maxBytes)
	require.Equal(t, []Entry{{Index: 3}, {Index: 4}, {Index: 5}}, recent.listEntries(3, 5))
	require.Nil(t, recent.listEntries(2, 5), "entry 2 exceeds maxBytes")
	require.Nil(t, recent.listEntries(4, 8), "the voter has restored a snapshot at index 8")
	recent.addEntries([]Entry{{Index: 9}}, maxBytes)
	require.Nil(t, recent.listEntries(5, 9))
	require.Equal(t, []Entry{{Index: 9}}, recent.listEntries(9, 9))
	recent.addEntries([]Entry{{Index: 10, Data: make([]byte, maxBytes)}}, maxBytes)
	require.Nil(t, recent.listEntries(10, 10))
}
