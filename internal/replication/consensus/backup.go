package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"zephra.example/zephra/internal/platform/atomicfile"
	"zephra.example/zephra/internal/replication/logstore"
	"zephra.example/zephra/internal/replication/replica"
)

// ExportState writes a linearizable snapshot to destination and returns its index. A voter runs one export at a time.
func (g *Group) ExportState(ctx context.Context, destination io.Writer) (index uint64, err error) {
	return g.ExportSnapshot(ctx, g.applier.machine.OpenSnapshot, destination)
}

// ExportSnapshot is ExportState with openSnapshot instead of StateMachine.OpenSnapshot.
func (g *Group) ExportSnapshot(
	ctx context.Context,
	openSnapshot func() (Snapshot, error),
	destination io.Writer,
) (index uint64, err error) {
	readContext, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	if err := g.WaitForRead(readContext); err != nil {
		return 0, err
	}
	// The pipe lets the applier cancel the job while destination blocks.
	reader, writer := io.Pipe()
	defer reader.Close()
	err = g.applier.runBetweenTasks(func() error {
		if g.applier.snapshotTransfers[g.config.ID].isRunning() {
			return fmt.Errorf("node %d is already writing a backup", g.config.ID)
		}
		snapshot, err := openSnapshot()
		if err != nil {
			return err
		}
		index = g.applier.index
		job := g.startJob(func(ctx context.Context) {
			defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
			_, err := snapshot.WriteTo(writer)
			writer.CloseWithError(errors.Join(err, snapshot.Close()))
		})
		g.applier.snapshotTransfers[g.config.ID] = snapshotTransfer{backgroundJob: job}
		return nil
	})
	if err == nil {
		_, err = io.CopyBuffer(destination, reader, make([]byte, snapshotChunkSize))
	}
	return index, err
}

// CopyStoppedVoter copies a voter's directory. It fails if the voter is running.
func CopyStoppedVoter(destination, directory string) error {
	lock, err := pebble.LockDirectory(filepath.Join(directory, logDirectoryName), vfs.Default)
	if err != nil {
		return fmt.Errorf("%s is not the directory of a stopped voter: %w", directory, err)
	}
	return errors.Join(os.CopyFS(destination, os.DirFS(directory)), lock.Close())
}

// ReplayDirectory applies the whole log in directory to machine and returns the last index. Entries that are not known
// to be committed are included, because any of them may have been confirmed as saved.
// No voter may use directory afterwards.
func ReplayDirectory(directory string, machine StateMachine) (index uint64, err error) {
	index, err = machine.Load()
	if err != nil {
		return 0, err
	}
	path := filepath.Join(directory, logDirectoryName)
	store, disk, err := logstore.OpenAfterState(vfs.Default, path, slog.Default(), index)
	if err != nil {
		return 0, err
	}
	defer store.Close()
	if disk.Base == nil || !disk.CanReplayFrom(index) {
		return 0, fmt.Errorf("the log is empty or does not continue the state at index %d", index)
	}
	index = max(index, replica.InitialIndex)
	for _, entry := range disk.Entries {
		if err := applyEntries([]Entry{convertEntry(entry)}, &index, machine.Apply); err != nil {
			return 0, err
		}
	}
	return index, nil
}

// ImportState is FormatAt for a voter that uses NewFileStateMachine. state is a snapshot of a MemoryState.
func ImportState(directory string, membership Membership, state []byte) error {
	if err := FormatAt(directory, membership); err != nil {
		return err
	}
	return atomicfile.Replace(filepath.Join(directory, checkpointFileName), encodeCheckpoint(membership.Index, state))
}
