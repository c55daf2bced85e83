package consensus

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// newFileSystem returns the real file system, with each sync of a file's data delayed by syncDelay and by syncMutex.
func (v *testVoter) newFileSystem() vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync {
			v.syncMutex.Lock()
			defer v.syncMutex.Unlock()
			time.Sleep(time.Duration(v.syncDelay.Load()))
		}
		return nil
	}))
}

func TestVoterAppliesEntriesWhileItsDiskIsBlocked(t *testing.T) {
	c := startCluster(t, 0)
	c.saveValues(1, 100)
	c.requireSavedValues()
	_, followers := c.waitForLeader()
	followers[0].syncMutex.Lock()
	defer followers[0].syncMutex.Unlock()
	c.saveValues(3, 100)
	c.requireSavedValues()
}

// Each write takes less than replica.LeaderTimeout.
func TestLeaderWithSlowDiskIsReplaced(t *testing.T) {
	c := startCluster(t, 0)
	slow, _ := c.waitForLeader()
	slow.group.SetConstraints(replica.Constraints{Successors: []units.NodeID{1, 2, 3}})
	slow.syncDelay.Store(int64(300 * time.Millisecond))
	defer slow.syncDelay.Store(0)
	for startedAt := time.Now(); slow.group.Status().IsLeader; time.Sleep(20 * time.Millisecond) {
		require.Less(t, time.Since(startedAt), testTimeout)
		c.saveValues(1, 100)
	}
	c.saveValues(1, 100)
	c.requireSavedValues()
}

func TestSyncAndCommitTimesIncludeTheDisksDelay(t *testing.T) {
	const delay = 50 * time.Millisecond
	c := startCluster(t, 0)
	leader, followers := c.waitForLeader()
	for _, voter := range append(followers, leader) {
		voter.syncDelay.Store(int64(delay))
		defer voter.syncDelay.Store(0)
	}
	previousSyncs := followers[0].group.GetSyncTotal()
	for range 5 {
		c.saveValues(1, 100)
	}
	syncs, commits := followers[0].group.GetSyncTotal(), leader.group.GetCommitTotal()
	require.GreaterOrEqual(t, syncs.Sum-previousSyncs.Sum, 2*delay)
	require.EqualValues(t, 5, commits.Count)
	require.GreaterOrEqual(t, commits.Sum, 5*delay)
	require.Zero(t, followers[0].group.GetCommitTotal())
}
