package logstore

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/replication/replica"
)

// failureVariable names the element of injectedFailures that a child process runs.
const failureVariable = "ZEPHRA_TEST_DISK_FAILURE"

var injectedFailures = map[string]struct {
	fileSuffix string
	err        error
}{
	"full log": {".log", syscall.ENOSPC}, "full table": {".sst", syscall.ENOSPC}, "broken table": {".sst", syscall.EIO},
}

func writeToFailingDisk(t *testing.T, fileSuffix string, failure error) {
	var isOpen atomic.Bool
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isOpen.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite &&
			strings.HasSuffix(operation.Path, fileSuffix) {
			return failure
		}
		return nil
	}))
	store, _, err := Open(fileSystem, "log", slog.New(slog.NewTextHandler(os.Stderr, nil)))
	require.NoError(t, err)
	isOpen.Store(true)
	require.NoError(t, store.Save(replica.Write{HardState: &raftpb.HardState{}}))
	require.NoError(t, store.db.Flush())
}

func TestFailedWriteEndsTheProcessWithOneRecord(t *testing.T) {
	if failure, isChild := injectedFailures[os.Getenv(failureVariable)]; isChild {
		writeToFailingDisk(t, failure.fileSuffix, failure.err)
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for name, failure := range injectedFailures {
		child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), failureVariable+"="+name)
		output, _ := child.CombinedOutput()
		require.Equal(t, 1, child.ProcessState.ExitCode(), "%s: %s", name, output)
		require.Equal(t, 1, strings.Count(string(output), "\n"), "%s: %s", name, output)
		require.Contains(t, string(output), "cannot write to log", name)
		require.Contains(t, string(output), failure.err.Error(), name)
	}
}
