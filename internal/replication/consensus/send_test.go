package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerCatchesUpFromEvictedEntries(t *testing.T) {
	const checkpointBytes, valueSize = 1 << 20, 10_000
	c := startCluster(t, checkpointBytes)
	c.saveValues(1, valueSize)
	c.requireSavedValues()
	_, followers := c.waitForLeader()
	c.stopVoter(followers[0])
	c.saveValues(checkpointBytes*9/10/valueSize, valueSize) // Memory holds half of checkpointBytes.
	c.startVoter(followers[0])
	c.requireSavedValues()
	require.NoFileExists(
		t,
		filepath.Join(followers[0].directory, checkpointFileName),
		"the follower must need no snapshot",
	)
}

func TestStoppedVoterExportsEverySavedValue(t *testing.T) {
	c := startCluster(t, 1<<10)
	c.requireSavedValues()
	// Two followers can commit an entry that the leader's disk lacks. With one, every majority includes that disk.
	_, followers := c.waitForLeader()
	c.stopVoter(followers[0])
	c.saveValues(20, 100)
	leader, _ := c.waitForLeader()
	directory := t.TempDir()
	require.ErrorContains(t, CopyStoppedVoter(directory, leader.directory), "stopped voter")
	c.stopVoter(leader) // Its disk does not record that the last entry is committed.
	require.NoError(t, CopyStoppedVoter(directory, leader.directory))

	state := &listState{}
	index, err := ReplayDirectory(directory, NewFileStateMachine(directory, state))
	require.NoError(t, err)
	for _, voter := range c.voters {
		c.stopVoter(voter)
		require.NoError(t, os.RemoveAll(voter.directory))
		require.NoError(
			t,
			ImportState(voter.directory, Membership{Index: index, Members: c.members}, state.PrepareSnapshot()()),
		)
	}
	for _, voter := range c.voters {
		c.startVoter(voter)
	}
	c.saveValues(1, 100)
	c.requireSavedValues()
}

// discardingState keeps no entry, so that the heap holds only the log.
type discardingState struct{ listState }

func (*discardingState) Apply(Entry) error { return nil }

// BenchmarkUncompactedLog reports the heap of one voter after 240 MiB of entries without a checkpoint.
func BenchmarkUncompactedLog(b *testing.B) {
	for b.Loop() {
		network, directory := newTestNetwork(b), b.TempDir()
		members, transport := network.members[:1], network.StartTransport(1)
		require.NoError(b, Format(directory, members))
		group, err := Open(
			Config{ID: 1, Directory: directory, Members: members, Transport: transport, Logger: discardLogger,
				StateMachine: NewFileStateMachine(directory, &discardingState{}), CheckpointBytes: 256 << 20},
		)
		require.NoError(b, err)
		for range 240 {
			require.NoError(b, group.WaitForRead(b.Context()))
			index := group.Progress().AppliedIndex
			require.NoError(b, group.Propose(group.Status().Term, make([]byte, 1<<20)))
			require.Eventually(
				b,
				func() bool { return group.Progress().AppliedIndex > index },
				testTimeout,
				time.Millisecond,
			)
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
		require.NoError(b, errors.Join(group.Close(), transport.Close()))
	}
}
