package telemetry

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/platform/atomicfile"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/logstore"
	"zephra.example/zephra/internal/replication/replica"
	"zephra.example/zephra/internal/storage/recordstore"
)

// fileWorkerCount is the number of files in progress at once, so that an fsync of one overlaps the copy of another.
const fileWorkerCount = 8

// StagedStore is a closed store from which each voter of a recovered cluster gets its copy.
type StagedStore struct {
	// SiteCount exceeds every site index that has readings.
	SiteCount int

	directory string
	index     uint64
	// isLinked is set once a voter shares the staged files, which saves the space of one copy.
	isLinked atomic.Bool
}

// StageFiles unpacks the output of Service.ExportFiles, which returned index, in workDirectory.
func StageFiles(workDirectory string, index uint64, source io.Reader) (*StagedStore, error) {
	if err := extractFiles(filepath.Join(workDirectory, storeDirectoryName), tar.NewReader(source)); err != nil {
		return nil, err
	}
	return stageStore(workDirectory, Retention{}, func(opened *store) error {
		loadedIndex, err := opened.Load()
		if err == nil && max(loadedIndex, replica.InitialIndex) < index {
			err = fmt.Errorf("%w: the store has index %d, expected at least %d", errMalformed, loadedIndex, index)
		}
		return err
	})
}

// StageSnapshot is StageFiles for the key stream of a Raft snapshot at index.
func StageSnapshot(workDirectory string, index uint64, source io.Reader) (*StagedStore, error) {
	return stageStore(workDirectory, Retention{}, func(opened *store) error { return opened.Restore(index, source) })
}

// StageEmptyStore creates a store without data in workDirectory.
func StageEmptyStore(workDirectory string) (*StagedStore, error) {
	return stageStore(workDirectory, Retention{}, func(*store) error { return nil })
}

// StageVoter verifies the store in workDirectory, a copy of a voter's directory, and applies its log. See
// consensus.ReplayDirectory.
func StageVoter(workDirectory string, retention Retention) (*StagedStore, error) {
	return stageStore(workDirectory, retention, func(opened *store) error {
		if err := errors.Join(checkCorruptionMarker(opened.directory), opened.verifyTables()); err != nil {
			return err
		}
		machine := stateMachine{opened, func(batchHeader, batchResult) {}, &proposalSet{}, &backlogDetector{}}
		if _, err := consensus.ReplayDirectory(workDirectory, machine); err != nil {
			return err
		}
		return opened.PrepareCheckpoint()()
	})
}

// verifyTables skips obsolete files, which an interrupted compaction leaves incomplete.
func (s *store) verifyTables() error {
	levels, err := s.db.SSTables()
	return errors.Join(err, visitConcurrently(slices.Concat(levels...), func(table pebble.SSTableInfo) error {
		return s.verifyTable(filepath.Join(s.directory, table.BackingSSTNum.String()+tableExtension))
	}))
}

func openStagedStore(directory string, retention Retention) (*store, error) {
	retention, err := retention.resolveDefaults()
	if err != nil {
		return nil, err
	}
	return openStore(directory, &pebble.Options{
		Logger: logstore.PebbleLogger{Logger: slog.Default()},
		// Close would wait for a compaction. The read that finds corruption returns it as an error.
		DisableAutomaticCompactions: true, L0StopWritesThreshold: math.MaxInt,
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}, retention, clock.Now)
}

func stageStore(workDirectory string, retention Retention, prepare func(*store) error) (*StagedStore, error) {
	opened, err := openStagedStore(filepath.Join(workDirectory, storeDirectoryName), retention)
	if err != nil {
		return nil, err
	}
	opened.getHold = HoldAll // The recovered cluster applies retention, once it knows what settlement needs.
	// Every ingestion leaves its staging directory, and WriteVoter copies only regular files.
	if err := errors.Join(prepare(opened), opened.Close(), os.RemoveAll(opened.getStagingDirectory())); err != nil {
		return nil, err
	}
	staged := &StagedStore{directory: opened.directory, index: max(opened.appliedIndex, replica.InitialIndex)}
	for site, state := range opened.sites.iterateValues() {
		if state.ReadingCount > 0 {
			staged.SiteCount = int(site) + 1
		}
	}
	return staged, nil
}

// ReadRecords calls read with the records of the store. It must precede WriteVoter.
func (s *StagedStore) ReadRecords(read func(recordstore.Reader) error) error {
	opened, err := openStagedStore(s.directory, Retention{})
	if err != nil {
		return err
	}
	return errors.Join(read(opened), opened.Close())
}

// WriteVoter durably prepares directory for one voter. It ignores membership.Index, and is safe for concurrent use.
func (s *StagedStore) WriteVoter(directory string, membership consensus.Membership) error {
	storeDirectory, mustCopy := filepath.Join(directory, storeDirectoryName), s.isLinked.Swap(true)
	entries, err := os.ReadDir(s.directory)
	if err := errors.Join(err, os.MkdirAll(storeDirectory, 0o700)); err != nil {
		return err
	}
	err = visitConcurrently(entries, func(entry os.DirEntry) error {
		source, destination := filepath.Join(s.directory, entry.Name()), filepath.Join(storeDirectory, entry.Name())
		if mustCopy {
			return vfs.Copy(vfs.Default, source, destination)
		}
		return errors.Join(vfs.LinkOrCopy(vfs.Default, source, destination), atomicfile.SyncPath(destination))
	})
	membership.Index = s.index
	return errors.Join(
		err,
		atomicfile.SyncPath(storeDirectory),
		consensus.FormatAt(directory, membership),
		atomicfile.SyncPath(filepath.Dir(directory)),
	)
}

func visitConcurrently[T any](files []T, visit func(T) error) error {
	var workers errgroup.Group
	workers.SetLimit(fileWorkerCount)
	for _, file := range files {
		workers.Go(func() error { return visit(file) })
	}
	return workers.Wait()
}

func extractFiles(directory string, archive *tar.Reader) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for buffer := make([]byte, copyBufferSize); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if header.Typeflag != tar.TypeReg || header.Name != filepath.Base(header.Name) {
			return fmt.Errorf("%w: archive member %q is not a regular file at the top level", errMalformed, header.Name)
		}
		file, err := os.OpenFile(filepath.Join(directory, header.Name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = io.CopyBuffer(struct{ io.Writer }{file}, archive, buffer) // File.ReadFrom would ignore buffer.
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
}
