package consensus

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// smallCheckpointBytes causes a checkpoint and a compaction every few entries.
const smallCheckpointBytes = 1000

func TestSavedValuesSurviveRestarts(t *testing.T) {
	c := startCluster(t, smallCheckpointBytes)
	for range 3 {
		c.saveValues(10, 10)
		leader, _ := c.waitForLeader()
		c.requireSavedValues()
		c.stopVoter(leader)
		c.saveValues(3, 10)
		c.startVoter(leader)
	}
	c.requireSavedValues()
	for _, voter := range c.voters {
		c.stopVoter(voter)
	}
	for _, voter := range c.voters {
		c.startVoter(voter)
	}
	c.requireSavedValues()
}

func corruptFiles(t *testing.T, pattern string) {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		contents[min(20, len(contents)-1)] ^= 0xff
		require.NoError(t, os.WriteFile(path, contents, 0o600))
	}
}

func TestVoterRecoversFromDamagedDisk(t *testing.T) {
	for name, damageDisk := range map[string]func(t *testing.T, voter *testVoter, backupDirectory string){
		"empty": func(t *testing.T, voter *testVoter, _ string) { require.NoError(t, os.RemoveAll(voter.directory)) },
		"old":   func(_ *testing.T, voter *testVoter, backupDirectory string) { voter.directory = backupDirectory },
		"missing log": func(t *testing.T, voter *testVoter, _ string) {
			require.NoError(t, os.RemoveAll(filepath.Join(voter.directory, logDirectoryName)))
		},
		"corrupt checkpoint": func(t *testing.T, voter *testVoter, _ string) { corruptFiles(t, voter.directory+"/checkpoint") },
		"corrupt manifest":   func(t *testing.T, voter *testVoter, _ string) { corruptFiles(t, voter.directory+"/log/MANIFEST-*") },
		"corrupt WAL":        func(t *testing.T, voter *testVoter, _ string) { corruptFiles(t, voter.directory+"/log/*.log") },
	} {
		t.Run(name, func(t *testing.T) {
			backupDirectory := t.TempDir()
			c := startCluster(t, smallCheckpointBytes)
			c.saveValues(10, 10)
			voter, _ := c.waitForLeader()
			c.stopVoter(voter)
			require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(voter.directory)))
			c.startVoter(voter)
			c.saveValues(10, snapshotChunkSize/4)
			c.requireSavedValues()

			c.stopVoter(voter)
			damageDisk(t, voter, backupDirectory)
			c.startVoter(voter)
			c.requireSavedValues()

			c.saveValues(1, 10)
			c.stopVoter(voter)
			c.startVoter(voter)
			c.requireSavedValues()
		})
	}
}

func TestMinorityRefusesProposalsAndReads(t *testing.T) {
	c := startCluster(t, 0)
	leader, followers := c.waitForLeader()
	for _, follower := range followers {
		c.stopVoter(follower)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, leader.group.WaitForRead(ctx), context.DeadlineExceeded)
	c.waitUntil("the quorum is lost", func() bool { return !leader.group.Status().HasQuorum })
	require.ErrorIs(t, leader.group.Propose(leader.group.Status().Term, []byte("value")), ErrNotLeader)
}

func TestTransferLeadership(t *testing.T) {
	c := startCluster(t, 0)
	c.saveValues(1, 10)
	c.requireSavedValues()
	leader, followers := c.waitForLeader()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorContains(t, leader.group.TransferLeadership(ctx, 9), "node 9 is not one of the voters")
	require.NoError(t, leader.group.TransferLeadership(ctx, followers[1].id))
	c.saveValues(1, 10)
	progress := followers[1].group.Progress().Members[followers[1].id-1]
	require.Equal(t, c.members[followers[1].id-1], progress.Member)
	require.True(t, progress.IsActive)
	// The two followers can commit an entry before the leader's own write has finished.
	c.waitUntil("the new leader has saved index 5", func() bool {
		return followers[1].group.Progress().Members[followers[1].id-1].MatchIndex >= 5
	})
}

func TestApplyErrorStopsGroup(t *testing.T) {
	c := startCluster(t, 0)
	c.requireSavedValues()
	_, followers := c.waitForLeader()
	failing, expected := followers[0], errors.New("injected failure")
	failing.state.mutex.Lock()
	failing.state.applyError = expected
	failing.state.mutex.Unlock()
	c.saveValues(2, 10)
	c.waitUntil("the status is reset", func() bool { return failing.group.Status() == Status{} })
	require.ErrorIs(t, failing.group.Err(), expected)
	require.ErrorIs(t, failing.group.WaitForRead(t.Context()), ErrStopped)
}

func TestFormatRefusesExistingLog(t *testing.T) {
	directory, members := t.TempDir(), []Member{{ID: 1}}
	require.NoError(t, Format(directory, members))
	require.ErrorContains(t, Format(directory, members), "already contains a log")
}

// BenchmarkCommit measures the time from Propose until a follower has applied the entry.
func BenchmarkCommit(b *testing.B) {
	c := startCluster(b, 0)
	c.requireSavedValues()
	leader, followers := c.waitForLeader()
	term, data := leader.group.Status().Term, make([]byte, 1000)
	for expected := 1; b.Loop(); expected++ {
		require.NoError(b, leader.group.Propose(term, data))
		require.NoError(
			b,
			followers[0].state.valueCount.waitUntil(
				b.Context(),
				nil,
				func(count int) bool { return count == expected },
			),
		)
	}
}

func BenchmarkFollowerRead(b *testing.B) {
	c := startCluster(b, 0)
	c.requireSavedValues()
	_, followers := c.waitForLeader()
	for b.Loop() {
		require.NoError(b, followers[0].group.WaitForRead(b.Context()))
	}
}

// BenchmarkFailover measures the time from closing the leader's sockets until its successor has saved a value.
func BenchmarkFailover(b *testing.B) {
	c := startCluster(b, 0)
	c.requireSavedValues()
	for b.Loop() {
		leader, _ := c.waitForLeader()
		c.stopVoter(leader)
		c.saveValues(1, 10)
		b.StopTimer()
		c.startVoter(leader)
		c.requireSavedValues()
		b.StartTimer()
	}
}
