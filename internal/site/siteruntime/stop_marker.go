package siteruntime

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"zephra.example/zephra/internal/platform/atomicfile"
	"zephra.example/zephra/internal/platform/memoryfile"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	// stopMarkerName is the file in a data directory that exists while the site is out of service. It is empty from
	// the first start on a new directory until the first envelope, because the site may be out of service then.
	stopMarkerName = "out-of-service"
	// operatorStopMarkerName exists during an operator's stop. It is not synced: a controller without it only holds its
	// charge (S3).
	operatorStopMarkerName = "operator-stop"
	// limitMarkerName exists while the site has an allowance. It is synced, because the center counts on it (G2).
	limitMarkerName = "power-limit"
)

// A stop of the fleet creates two files for each site. On the disk and the cores that a large simulated fleet shares,
// that would delay the envelopes of the other sites by seconds. See journal/fleet-stop.md.
const (
	minDelayedStopSiteCount = 1000
	minOperatorStopDelay    = 2 * time.Second
	operatorStopSpread      = 10 * time.Second
)

// drawOperatorStopDelay returns the stopMarker.operatorStopDelay of a site in a process of siteCount sites.
func drawOperatorStopDelay(settings siteconfig.Site, siteCount int) time.Duration {
	if settings.SunSpec != nil || siteCount < minDelayedStopSiteCount {
		return 0
	}
	return minOperatorStopDelay + rand.N(operatorStopSpread)
}

// stopWitness is a file that no copy of a data directory includes. During a stop it holds its lease.StopKind as one
// byte. See journal/out-of-service-stop.md.
type stopWitness struct {
	path     string
	openFile func(path string) (*os.File, error)
}

// locateStopWitness returns a witness in the host's memory, whose name does not depend on the data directory. That of
// a simulated battery is beside the battery's state.
func locateStopWitness(settings siteconfig.Site, batteryStateFile string) stopWitness {
	if inverter := settings.SunSpec; inverter != nil {
		directory := cmp.Or(inverter.RuntimeDirectory, memoryfile.GetDefaultDirectory())
		name := fmt.Sprintf("zephra-%x.stop.v1", sha256.Sum256([]byte(settings.ID+" "+inverter.Address)))
		return stopWitness{filepath.Join(directory, name), memoryfile.OpenPrivate}
	}
	return stopWitness{batteryStateFile + "." + settings.ID + ".stop", func(path string) (*os.File, error) {
		return os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	}}
}

// readKind returns lease.StopNone without a witness, as after a reboot of the host.
func (w stopWitness) readKind() lease.StopKind {
	if !exists(w.path) {
		return lease.StopNone
	}
	file, err := w.openFile(w.path)
	if err != nil {
		return lease.StopNone
	}
	defer file.Close()
	var content [1]byte
	if _, err := file.Read(content[:]); err != nil {
		return lease.StopNone
	}
	if kind := lease.StopKind(content[0]); kind <= lease.StopUntilAllowance {
		return kind
	}
	return lease.StopOutOfService
}

func (w stopWitness) writeKind(kind lease.StopKind) error {
	file, err := w.openFile(w.path)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{byte(kind)})
	return errors.Join(err, file.Close())
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// stopMarker is a controller.StopMarker. Its files on disk outlast a reboot, and its witness an old or empty disk.
type stopMarker struct {
	directory string
	witness   stopWitness
	logger    *slog.Logger
	// addOperation runs an operation off the control path, unless it returns an error.
	addOperation func(operation func()) error
	// initialKind and wasInDoubt describe the start of this boot.
	initialKind lease.StopKind
	wasInDoubt  bool
	// operatorStopDelay postpones the writes at the start and the end of an operator's stop, which nobody awaits.
	operatorStopDelay time.Duration

	mutex sync.Mutex // guards the fields below
	// kind is the value of the newest write, which has succeeded if isDurable.
	kind                            lease.StopKind
	isDurable, isWriting, hasFailed bool
	// writeAt is the end of the running operatorStopDelay, or zero.
	writeAt time.Time
}

func openStopMarker(
	directory string, isNewDirectory bool, witness stopWitness, logger *slog.Logger, addOperation func(func()) error,
) *stopMarker {
	m := &stopMarker{directory: directory, witness: witness, logger: logger, addOperation: addOperation}
	m.initialKind = witness.readKind()
	path := filepath.Join(directory, stopMarkerName)
	switch info, err := os.Lstat(path); {
	case err == nil && info.Size() > 0:
		m.initialKind = lease.StopOutOfService
	case m.initialKind != lease.StopNone:
	case err == nil:
		m.wasInDoubt = true
	case isNewDirectory:
		m.wasInDoubt = true
		// The later write of ownerFileName syncs this entry too, and fails on the same faults of the disk.
		_ = os.WriteFile(path, nil, 0o600)
	case exists(filepath.Join(directory, operatorStopMarkerName)):
		m.initialKind = lease.StopByOperator
	case exists(filepath.Join(directory, limitMarkerName)):
		m.initialKind = lease.StopUntilAllowance
	default:
		m.isDurable = true // In any other case a file may be missing or not synced, so Save writes them again.
	}
	return m
}

func (m *stopMarker) Load() (kind lease.StopKind, isInDoubt bool) { return m.initialKind, m.wasInDoubt }

func (m *stopMarker) Save(kind lease.StopKind) (isDurable bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isDurable && m.kind == kind {
		m.writeAt = time.Time{}
		return true
	}
	if !m.isWriting && !m.postponeWrite(kind) {
		m.kind, m.isDurable = kind, false
		m.isWriting = m.addOperation(func() { m.recordResult(m.writeFiles(kind)) }) == nil
	}
	return false
}

// postponeWrite reports whether the change to kind must wait for operatorStopDelay. The caller holds the mutex.
func (m *stopMarker) postponeWrite(kind lease.StopKind) bool {
	isStart := m.kind == lease.StopNone && kind == lease.StopByOperator
	isEnd := m.kind == lease.StopByOperator && kind == lease.StopNone
	if m.isDurable && (isStart || isEnd) {
		if m.writeAt.IsZero() {
			m.writeAt = time.Now().Add(m.operatorStopDelay)
		}
		if time.Now().Before(m.writeAt) {
			return true
		}
	}
	m.writeAt = time.Time{}
	return false
}

// writeFiles does not sync a removal. A marker that returns stops the battery only until the next envelope.
func (m *stopMarker) writeFiles(kind lease.StopKind) error {
	path, operatorPath := filepath.Join(m.directory, stopMarkerName), filepath.Join(m.directory, operatorStopMarkerName)
	limitPath := filepath.Join(m.directory, limitMarkerName)
	if kind == lease.StopNone {
		return errors.Join(removeIfPresent(m.witness.path), removeIfPresent(path), removeIfPresent(operatorPath),
			removeIfPresent(limitPath))
	}
	if err := m.witness.writeKind(kind); err != nil {
		m.logger.Warn(
			"a start on an old data directory would forget the stop: set sunspec.runtime_directory",
			"error",
			err,
		)
	}
	if kind == lease.StopUntilAllowance {
		if err := createDurableMarker(limitPath, 0); err != nil {
			return err
		}
		return errors.Join(removeIfPresent(path), removeIfPresent(operatorPath))
	}
	if kind == lease.StopByOperator {
		return errors.Join(os.WriteFile(operatorPath, nil, 0o600), removeIfPresent(path))
	}
	return createDurableMarker(path, 1)
}

// createDurableMarker makes path a file of at least minSize bytes. It writes no data, so it succeeds on a full disk.
func createDurableMarker(path string, minSize int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Size() < minSize {
		err = file.Truncate(minSize)
	}
	return errors.Join(err, file.Sync(), file.Close(), atomicfile.SyncPath(filepath.Dir(path)))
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
