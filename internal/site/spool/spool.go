// Package spool keeps a site's readings on disk until the center confirms them (T1).
//
// Confirmations are stored only by renaming whole segments, so a reopened spool offers some confirmed readings again;
// storing a reading is idempotent. Confirmed segments are retained for a center that is restored from older data.
package spool

import (
	"errors"
	"io/fs"
	"math"
	"math/bits"
	"os"
	"path/filepath"
	"syscall"

	"zephra.example/zephra/internal/platform/atomicfile"
	"zephra.example/zephra/internal/protocol/wire"
)

// Spool is a bounded queue of readings in one directory. It is not safe for concurrent use.
type Spool struct {
	// KeepsFileOpen spends a file descriptor to save opening the newest segment for each reading.
	KeepsFileOpen bool
	// SyncsEachReading makes each reading survive a power loss. Otherwise only full segments of a backlog are synced.
	SyncsEachReading bool
	// RetainedCapacity bounds the confirmed readings that are retained. They count towards the capacity too.
	RetainedCapacity int

	directory string
	capacity  int
	// segments is in ordinal order. Only the last one is appended to.
	segments []segment
	// retained holds the confirmed segments, in ordinal order.
	retained []retainedSegment
	// center is the source of the present confirmations.
	center wire.Center
	// file is the last segment, or nil.
	file *os.File
	// syncedOrdinal is that of the newest segment whose directory entry is synced.
	syncedOrdinal uint64
}

// ErrOverflow means that the spool was at its capacity, and deleted its oldest unconfirmed readings.
var ErrOverflow = errors.New("spool is full: deleted its oldest unconfirmed readings")

// syncFile is a variable, so that a test can record what a power loss would leave.
var syncFile = (*os.File).Sync

// Open opens or creates a spool for about capacity readings. It ignores files that are not segments.
func Open(directory string, capacity int) (*Spool, error) {
	s := &Spool{directory: directory, capacity: capacity}
	err := os.MkdirAll(directory, 0o700)
	if isDiskFull(err) {
		return s, nil // A full disk must not keep a controller from its floors. Each append then reports it.
	} else if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if found, isValid := parseName(entry.Name()); isValid {
			// LoadBacklog clears the bits of records that do not exist.
			found.pending = math.MaxUint64
			if info, err := entry.Info(); err == nil {
				found.pending >>= segmentLength - min(max(info.Size()/recordSize, 1), segmentLength)
			}
			s.segments = append(s.segments, found)
		}
	}
	s.loadRetained()
	return s, nil
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// AppendReading writes reading, which then survives SIGKILL. Sequence numbers of a boot must increase.
// The error wraps ErrOverflow if older readings were deleted to make room.
func (s *Spool) AppendReading(reading wire.Reading) error {
	index := (reading.Sequence - 1) % segmentLength
	var newest segment
	if len(s.segments) > 0 {
		newest = s.segments[len(s.segments)-1]
	}
	var err error
	if newest.bootID != reading.BootID || newest.firstSequence != reading.Sequence-index {
		s.segments = append(
			s.segments,
			segment{ordinal: newest.ordinal + 1, bootID: reading.BootID, firstSequence: reading.Sequence - index},
		)
		err = errors.Join(s.Close(), s.enforceCapacity())
	}
	target := &s.segments[len(s.segments)-1]
	writeErr := s.writeRecord(target, index, reading)
	for isDiskFull(writeErr) && len(s.retained) > 0 {
		err = errors.Join(err, s.limitRetained(len(s.retained)/2))
		writeErr = s.writeRecord(target, index, reading)
	}
	return errors.Join(err, writeErr)
}

func (s *Spool) writeRecord(target *segment, index uint64, reading wire.Reading) error {
	record, err := encodeRecord(reading)
	if err != nil {
		return err
	}
	if s.file == nil {
		// os.OpenFile would spend five more system calls on offering the file to the runtime's poller.
		path := s.getPath(target)
		descriptor, err := syscall.Open(path, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_CLOEXEC, 0o600)
		if err != nil {
			// The next append succeeds if only the directory was missing, as after a start on a full disk.
			return errors.Join(&fs.PathError{Op: "open", Path: path, Err: err}, os.MkdirAll(s.directory, 0o700))
		}
		s.file = os.NewFile(uintptr(descriptor), path)
	}
	_, err = s.file.WriteAt(record, int64(index)*recordSize)
	if err == nil && (s.SyncsEachReading || index == segmentLength-1 && target.pending != 0) {
		err = s.syncSegment(target)
	}
	target.pending |= 1 << index
	if err != nil || !s.KeepsFileOpen {
		return errors.Join(err, s.Close())
	}
	return nil
}

// syncSegment makes the open file and its path durable.
func (s *Spool) syncSegment(target *segment) error {
	err := syncFile(s.file)
	if err == nil && s.SyncsEachReading && s.syncedOrdinal != target.ordinal {
		err = errors.Join(atomicfile.SyncPath(s.directory), atomicfile.SyncPath(filepath.Dir(s.directory)))
		if err == nil {
			s.syncedOrdinal = target.ordinal
		}
	}
	return err
}

// Close closes the file that KeepsFileOpen has kept. The spool stays usable.
func (s *Spool) Close() error {
	file := s.file
	if file == nil {
		return nil
	}
	s.file = nil
	return file.Close()
}

func (s *Spool) enforceCapacity() error {
	err := s.retainConfirmedSegments()
	freeCount := s.capacity - s.countPending()
	err = errors.Join(err, s.limitRetained(max(min(freeCount, s.RetainedCapacity), 0)/segmentLength))
	if freeCount < 0 {
		err = errors.Join(err, ErrOverflow)
	}
	for ; freeCount < 0; s.segments = s.segments[1:] {
		freeCount += bits.OnesCount64(s.segments[0].pending)
		err = errors.Join(err, ignoreMissingFile(os.Remove(s.getPath(&s.segments[0]))))
	}
	return err
}

// countPending counts readings and not segments, because each boot starts a segment.
func (s *Spool) countPending() (count int) {
	for index := range s.segments {
		count += bits.OnesCount64(s.segments[index].pending)
	}
	return count
}

// ConfirmReadings removes the readings in saved from the backlog. It ignores readings that it does not hold.
func (s *Spool) ConfirmReadings(saved []wire.SequenceRange) error {
	for index := range s.segments {
		s.segments[index].pending &^= s.segments[index].computeMask(saved)
	}
	return s.retainConfirmedSegments()
}

// LoadBacklog returns up to maxCount unconfirmed readings outside excluded, oldest first. It drops torn
// and corrupt records. If a file is unreadable, it returns the error and the readings of other files.
func (s *Spool) LoadBacklog(excluded []wire.SequenceRange, maxCount int) ([]wire.Reading, error) {
	var readings []wire.Reading
	var readErr error
	for segmentIndex := 0; segmentIndex < len(s.segments) && len(readings) < maxCount; segmentIndex++ {
		source := &s.segments[segmentIndex]
		mask := source.pending &^ source.computeMask(excluded)
		if mask == 0 {
			continue
		}
		data, err := os.ReadFile(s.getPath(source))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			readErr = err
			continue
		}
		for ; mask != 0 && len(readings) < maxCount; mask &= mask - 1 {
			index := bits.TrailingZeros64(mask)
			reading, isValid := decodeRecord(data, index)
			if isValid && reading.BootID == source.bootID && reading.Sequence == source.firstSequence+uint64(index) {
				readings = append(readings, reading)
			} else {
				source.pending &^= 1 << index
			}
		}
	}
	return readings, readErr
}

// IsNearlyFull reports whether the spool uses over 80% of its capacity.
func (s *Spool) IsNearlyFull() bool { return 5*s.countPending() > 4*s.capacity }

func (s *Spool) getPath(file *segment) string { return filepath.Join(s.directory, file.formatName()) }
