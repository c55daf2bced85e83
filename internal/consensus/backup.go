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

	"zephra.example/zephra/internal/consensus/logstore"
	"zephra.example/zephra/internal/consensus/replica"
)

// ExportState writes a linearizable snapshot to destination and returns its index. A voter runs one export at a time.
func (g *Group) ExportState(ctx context.Context, destination io.Writer) (index uint64, err error) {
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
		snapshot, err := g.applier.machine.OpenSnapshot()
		if err != nil {
			return err
		}
		index = g.applier.index
		g.applier.snapshotTransfers[g.config.ID] = g.startJob(func(ctx context.Context) {
			defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
			_, err := snapshot.WriteTo(writer)
			writer.CloseWithError(errors.Join(err, snapshot.Close()))
		})
		return nil
	})
	if err == nil {
		_, err = io.Copy(destination, reader)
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

// ExportDirectory applies the whole log in directory to machine, writes a snapshot to destination and returns
// its index. Entries that are not known to be committed are included, because any of them may have been
// confirmed as saved. No voter may use directory afterwards.
func ExportDirectory(directory string, machine StateMachine, destination io.Writer) (index uint64, err error) {
	if index, err = machine.Load(); err != nil {
		return 0, err
	}
	store, disk, err := logstore.Open(vfs.Default, filepath.Join(directory, logDirectoryName), slog.Default())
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
	snapshot, err := machine.OpenSnapshot()
	if err != nil {
		return 0, err
	}
	_, err = snapshot.WriteTo(destination)
	return index, errors.Join(err, snapshot.Close())
}

// ImportDirectory is Format for a cluster whose initial state is the snapshot at index in source.
func ImportDirectory(directory string, machine StateMachine, members []Member, index uint64, source io.Reader) error {
	if _, err := machine.Load(); err != nil {
		return err
	}
	if err := machine.Restore(index, source); err != nil {
		return err
	}
	return formatLog(directory, members, index)
}
