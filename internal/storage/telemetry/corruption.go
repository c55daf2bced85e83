package telemetry

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/logstore"
)

const (
	storeDirectoryName = "store"
	// corruptionMarkerName is a file that tells the next start of a corrupt block, which opening would not read.
	corruptionMarkerName = "CORRUPT"
)

// openOrReplaceStore opens a voter's store. It renames a corrupt one and opens an empty one, which the Raft
// group refills. stop is called when corruption is found later.
func openOrReplaceStore(config Config, stop func(error)) (*store, error) {
	directory := filepath.Join(config.Directory, storeDirectoryName)
	if err := checkStore(directory, config); err != nil {
		if !errors.Is(err, logstore.ErrCorrupt) && !logstore.IsPebbleCorruption(err) {
			return nil, err
		}
		if err := consensus.QuarantinePath(directory, err, config.Logger); err != nil {
			return nil, err
		}
	}
	return openMonitoredStore(directory, config, stop)
}

func checkCorruptionMarker(directory string) error {
	if cause, err := os.ReadFile(filepath.Join(directory, corruptionMarkerName)); err == nil {
		return fmt.Errorf("%w: %s", logstore.ErrCorrupt, cause)
	}
	return nil
}

// checkStore opens, loads and closes the store in directory.
func checkStore(directory string, config Config) error {
	if err := checkCorruptionMarker(directory); err != nil {
		return err
	}
	checked, err := openMonitoredStore(directory, config, func(error) {})
	if err != nil {
		return err
	}
	_, err = checked.Load()
	return errors.Join(err, checked.Close())
}

func openMonitoredStore(directory string, config Config, reportCorruption func(error)) (*store, error) {
	listener := &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
		markerErr := os.WriteFile(filepath.Join(directory, corruptionMarkerName), []byte(info.Path), 0o600)
		reportCorruption(
			errors.Join(
				fmt.Errorf("%w; a restart recovers it from the other voters: %w", logstore.ErrCorrupt, info.Details),
				markerErr,
			),
		)
	}}
	options := &pebble.Options{Logger: logstore.PebbleLogger{Logger: config.Logger}, EventListener: listener}
	return openStore(directory, options, config.Retention, clock.Now)
}
