package siteruntime

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"zephra.example/zephra/internal/platform/atomicfile"
)

// stopMarkerName is the file in a data directory that exists while the site is out of service. It is empty from
// the first start on a new directory until the first envelope, because the site may be out of service then.
const stopMarkerName = "out-of-service"

// stopMarker is a controller.StopMarker on disk.
type stopMarker struct {
	path   string
	logger *slog.Logger
	// addOperation runs an operation off the control path, unless it returns an error.
	addOperation func(operation func()) error
	// wasSet and wasInDoubt describe the start of this boot.
	wasSet, wasInDoubt bool

	mutex sync.Mutex // guards the fields below
	// isSet is the value of the newest write, which has succeeded if isDurable.
	isSet, isDurable, isWriting, hasFailed bool
}

func openStopMarker(
	directory string, isNewDirectory bool, logger *slog.Logger, addOperation func(func()) error,
) *stopMarker {
	m := &stopMarker{path: filepath.Join(directory, stopMarkerName), logger: logger, addOperation: addOperation}
	switch info, err := os.Lstat(m.path); {
	case err == nil: // The previous boot may have ended before it synced the file, so Save writes it again.
		m.wasSet, m.wasInDoubt = info.Size() > 0, info.Size() == 0
	case isNewDirectory:
		m.wasInDoubt = true
		// The later write of ownerFileName syncs this entry too, and fails on the same faults of the disk.
		_ = os.WriteFile(m.path, nil, 0o600)
	default:
		m.isDurable = true
	}
	return m
}

func (m *stopMarker) WasSet() bool { return m.wasSet }

func (m *stopMarker) Save(isSet bool) (isDurable bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isDurable && m.isSet == isSet {
		return true
	}
	if !m.isWriting {
		m.isSet, m.isDurable = isSet, false
		m.isWriting = m.addOperation(func() { m.recordResult(m.writeFile(isSet)) }) == nil
	}
	return false
}

// writeFile does not sync a removal. A marker that returns stops the battery only until the next envelope.
func (m *stopMarker) writeFile(isSet bool) error {
	if isSet {
		return atomicfile.Replace(m.path, []byte("The controller starts no power while this file exists.\n"))
	}
	if err := os.Remove(m.path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// recordResult logs the first of each run of failures.
func (m *stopMarker) recordResult(err error) {
	m.mutex.Lock()
	hadFailed := m.hasFailed
	m.isDurable, m.isWriting, m.hasFailed = err == nil, false, err != nil
	m.mutex.Unlock()
	if err != nil && !hadFailed {
		m.logger.Error("the service state is not saved, so a restart may not keep it", "error", err)
	}
}
