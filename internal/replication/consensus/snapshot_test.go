package consensus

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

func TestTransferThatTheLogOutgrowsIsCancelled(t *testing.T) {
	leader, _ := startCluster(t, 1<<10).waitForLeader()
	limit := int64(leader.group.replica.GetCatchUpLimit())
	for sentByteCount, isCancelled := range map[int]bool{minTransferSpeedup*100 - 1: true, minTransferSpeedup * 100: false} {
		ctx, cancel := context.WithCancel(t.Context())
		transfer := snapshotTransfer{&backgroundJob{cancel: cancel}, 50, new(atomic.Int64)}
		_, err := countedSnapshot{byteCount: transfer.sentBytes}.Write(make([]byte, sentByteCount))
		require.NoError(t, err)
		a := &applier{group: leader.group, appliedBytes: 50 + limit + 100}
		a.snapshotTransfers = map[units.NodeID]snapshotTransfer{1: {}, 2: transfer}
		a.cancelSlowTransfers()
		require.Equal(t, isCancelled, ctx.Err() != nil)
		cancel()
	}
}

func TestRestartedVotersServeAFollowerFromEntriesThatTheyDidNotLoad(t *testing.T) {
	const checkpointBytes, valueSize = 1 << 20, 10_000
	c := startCluster(t, checkpointBytes)
	c.saveValues(checkpointBytes*8/10/valueSize, valueSize)
	c.requireSavedValues()
	leader, followers := c.waitForLeader()
	c.stopVoter(followers[0])
	c.saveValues(checkpointBytes*4/10/valueSize, valueSize)
	for _, voter := range []*testVoter{leader, followers[1]} {
		c.waitUntil("a checkpoint is written", func() bool {
			_, err := os.Stat(filepath.Join(voter.directory, checkpointFileName))
			return err == nil
		})
	}
	c.stopVoter(leader)
	c.stopVoter(followers[1])

	stateIndex, err := NewFileStateMachine(leader.directory, &listState{}).Load()
	require.NoError(t, err)
	store, disk, err := openLog(
		Config{Directory: leader.directory, Logger: discardLogger, fileSystem: vfs.Default},
		stateIndex,
	)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.True(t, slices.ContainsFunc(disk.Entries, replica.IsEvicted))
	for _, entry := range disk.Entries {
		require.Equal(t, len(entry.Data) > 0 && entry.GetIndex() <= stateIndex, replica.IsEvicted(entry))
	}

	for _, voter := range c.voters {
		c.startVoter(voter)
	}
	c.requireSavedValues()
}
