package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/replication/logstore"
	"zephra.example/zephra/internal/replication/replica"
	"zephra.example/zephra/internal/replication/witness"
)

const logDirectoryName = "log"

// Format makes directory the disk of one voter of a new cluster. It must run exactly once for each
// voter, before the first start. A voter that later loses its disk starts with an empty directory.
func Format(directory string, members []Member) error {
	return FormatAt(directory, Membership{Index: replica.InitialIndex, Members: members})
}

// FormatAt is Format for a state machine that already contains membership.Index.
func FormatAt(directory string, membership Membership) error {
	write, err := replica.NewInitialWriteAt(membership)
	if err != nil {
		return err
	}
	store, disk, err := logstore.Open(vfs.Default, filepath.Join(directory, logDirectoryName), slog.Default())
	if err != nil {
		return err
	}
	if disk.HardState != nil {
		return errors.Join(fmt.Errorf("directory %s already contains a log", directory), store.Close())
	}
	return errors.Join(store.Save(write), store.Close())
}

// openLog opens the log in config.Directory. A log that is corrupt, or was compacted past the state machine's
// stateIndex, is renamed and replaced by an empty one, which the replica refills from its peers (R2).
func openLog(config Config, stateIndex uint64) (*logstore.Store, replica.Disk, error) {
	path := filepath.Join(config.Directory, logDirectoryName)
	fileSystem, logger := cmp.Or(config.fileSystem, vfs.Default), config.Logger
	store, disk, err := logstore.OpenAfterState(fileSystem, path, logger, stateIndex)
	if err == nil && !disk.CanReplayFrom(stateIndex) {
		err = errors.Join(fmt.Errorf("log starts after index %d, but the state ends at index %d",
			replica.GetSnapshotPosition(disk.Base).Index, stateIndex), store.Close())
	} else if !errors.Is(err, logstore.ErrCorrupt) {
		return store, disk, err
	}
	if err := QuarantinePath(path, err, logger); err != nil {
		return nil, replica.Disk{}, err
	}
	return logstore.Open(fileSystem, path, logger)
}

// openWitness returns a nil file if path is empty or unusable. The voter then runs without a witness.
func openWitness(path string, logger *slog.Logger) (*witness.File, replica.Witness) {
	if path == "" {
		return nil, replica.Witness{}
	}
	file, previous, err := witness.Open(path, clock.Now())
	if err != nil {
		logger.Warn("running without a witness; each restart will need a recovery from the other voters", "error", err)
	}
	return file, previous
}

// QuarantinePath renames an unusable file or directory to path.corrupt-TIMESTAMP and logs cause.
// Nothing is deleted, because the contents may be the last copy of saved data.
func QuarantinePath(path string, cause error, logger *slog.Logger) error {
	newPath := path + ".corrupt-" + time.Now().UTC().Format("20060102T150405.000000Z")
	logger.Error("replica data is unusable; recovering it from the other voters", "error", cause, "renamed_to", newPath)
	return os.Rename(path, newPath)
}
