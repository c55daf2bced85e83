package siteruntime

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"zephra.example/zephra/internal/platform/atomicfile"
	"zephra.example/zephra/internal/platform/memoryfile"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/site/siteconfig"
)

// stopMarkerName is the file in a data directory that exists while the site is out of service.
const stopMarkerName = "out-of-service"

// serviceWitness is a file that no copy of a data directory includes. It exists only while the site is in service, and
// holds its lease.StopKind as one byte. See journal/out-of-service-stop.md.
type serviceWitness struct {
	path     string
	openFile func(path string) (*os.File, error)
}

// locateServiceWitness returns a witness in the host's memory, whose name does not depend on the data directory. That of
// a simulated battery is beside the battery's state.
func locateServiceWitness(settings siteconfig.Site, batteryStateFile string) serviceWitness {
	if inverter := settings.SunSpec; inverter != nil {
		directory := cmp.Or(inverter.RuntimeDirectory, memoryfile.GetDefaultDirectory())
		name := fmt.Sprintf("zephra-%x.service.v1", sha256.Sum256([]byte(settings.ID+" "+inverter.Address)))
		return serviceWitness{filepath.Join(directory, name), memoryfile.OpenPrivate}
	}
	return serviceWitness{batteryStateFile + "." + settings.ID + ".service", func(path string) (*os.File, error) {
		return os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	}}
}

// readKind returns false unless the witness shows that the site was in service.
func (w serviceWitness) readKind() (_ lease.StopKind, isInService bool) {
	file, err := w.openFile(w.path)
	if err != nil {
		return lease.StopNone, false
	}
	defer file.Close()
	var content [1]byte
	if _, err := file.Read(content[:]); err != nil || lease.StopKind(content[0]) >= lease.StopOutOfService {
		return lease.StopNone, false
	}
	return lease.StopKind(content[0]), true
}

// writeKind leaves no earlier kind if it fails.
func (w serviceWitness) writeKind(kind lease.StopKind) error {
	if kind == lease.StopOutOfService {
		return removeIfPresent(w.path)
	}
	file, err := w.openFile(w.path)
	if err == nil {
		_, err = file.Write([]byte{byte(kind)})
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return errors.Join(err, removeIfPresent(w.path))
	}
	return nil
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// stopMarker is a controller.StopMarker. Its file on disk proves that the site is out of service, and its witness that
// the site is not. An old disk lacks that file, so its absence proves nothing.
type stopMarker struct {
	path    string
	witness serviceWitness
	logger  *slog.Logger
	// addOperation runs an operation off the control path, unless it returns an error.
	addOperation func(operation func()) error
	// initialKind and wasInDoubt describe the start of this boot.
	initialKind lease.StopKind
	wasInDoubt  bool

	mutex sync.Mutex // guards the fields below
	// kind is the value of the newest write, which has succeeded if isDurable.
	kind                            lease.StopKind
	isDurable, isWriting, hasFailed bool
}

func openStopMarker(
	directory string, witness serviceWitness, logger *slog.Logger, addOperation func(func()) error,
) *stopMarker {
	m := &stopMarker{
		path: filepath.Join(directory, stopMarkerName), witness: witness, logger: logger, addOperation: addOperation,
	}
	if _, err := os.Lstat(m.path); err == nil {
		// The previous boot may have ended before it synced the file, so Save writes it again.
		m.initialKind = lease.StopOutOfService
		return m
	}
	m.kind, m.isDurable = witness.readKind()
	m.initialKind, m.wasInDoubt = m.kind, !m.isDurable
	return m
}

func (m *stopMarker) Load() (kind lease.StopKind, isInDoubt bool) { return m.initialKind, m.wasInDoubt }

func (m *stopMarker) Save(kind lease.StopKind) (isDurable bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isDurable && m.kind == kind {
		return true
	}
	if !m.isWriting {
		m.kind, m.isDurable = kind, false
		m.isWriting = m.addOperation(func() { m.recordResult(m.writeFiles(kind)) }) == nil
	}
	return false
}

// writeFiles does not sync a removal. A marker that returns stops the battery only until the next envelope.
func (m *stopMarker) writeFiles(kind lease.StopKind) error {
	err := m.witness.writeKind(kind)
	if kind != lease.StopOutOfService {
		return errors.Join(err, removeIfPresent(m.path))
	}
	return errors.Join(
		err,
		atomicfile.Replace(m.path, []byte("The controller starts no power while this file exists.\n")),
	)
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
