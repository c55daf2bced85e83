// Package logstore keeps a replica's Raft log and hard state in Pebble.
package logstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"zephra.example/zephra/internal/replication/replica"
)

const formatVersion = "1"

// Keys. An entry's key is entryPrefix and its big-endian index. Values are Raft's protocol buffers.
const (
	versionKey   = 'V' // Sorts first, so that it is checked before any other value is decoded.
	baseKey      = 'b'
	entryPrefix  = 'e'
	voteFloorKey = 'f' // Exists only while the log is being refilled. Its value is a big-endian replica.Position.
	hardStateKey = 'h'
)

// Pebble always holds two memtables, so they are small. The limits that count memtables or their tables are high in
// return, so that writes do not wait for a flush, and entries are mostly deleted before a compaction copies them.
// See journal/voter-cost.md.
const (
	memTableBytes          = 4 << 20
	maxMemTableCount       = 16
	compactionTableCount   = 32
	maxLevelZeroTableCount = 128
)

// filterBitsPerKey gives the Bloom filter of a table about 1% of false positives.
const filterBitsPerKey = 10

// ErrCorrupt marks an error that is caused by the contents of a Pebble store.
var ErrCorrupt = errors.New("store is corrupt")

// ErrNoEntry means that an entry was compacted or overwritten.
var ErrNoEntry = errors.New("the log no longer contains the entry")

// Store is an open log store. Only ReadEntry may run concurrently with Save.
type Store struct {
	db        *pebble.DB
	lastIndex uint64
	voteFloor replica.Position
}

// Open opens or creates the store in directory and returns its contents.
func Open(fileSystem vfs.FS, directory string, logger *slog.Logger) (*Store, replica.Disk, error) {
	return OpenAfterState(fileSystem, directory, logger, 0)
}

// OpenAfterState is Open with placeholders for the normal entries up to stateIndex, whose data stays on the disk.
func OpenAfterState(
	fileSystem vfs.FS, directory string, logger *slog.Logger, stateIndex uint64,
) (*Store, replica.Disk, error) {
	db, err := OpenPebble(directory, &pebble.Options{FS: fileSystem, Logger: PebbleLogger{logger},
		MemTableSize: memTableBytes, FormatMajorVersion: pebble.FormatWALSyncChunks,
		MemTableStopWritesThreshold: maxMemTableCount,
		L0CompactionThreshold:       compactionTableCount, L0StopWritesThreshold: maxLevelZeroTableCount,
		// Each table also has the keys before and after the entries, so without a filter ReadEntry loads a block of each.
		Levels: [7]pebble.LevelOptions{{FilterPolicy: bloom.FilterPolicy(filterBitsPerKey)}},
		// The default listener panics. The read that found the corruption also returns it as an error.
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			logger.Error("log file is corrupt", "path", info.Path, "error", info.Details)
		}}})
	var disk replica.Disk
	if err == nil {
		disk, err = readDisk(db, stateIndex)
		if err == nil {
			return &Store{db: db, lastIndex: getLastIndex(disk), voteFloor: disk.VoteFloor}, disk, nil
		}
		_ = db.Close() // The read error is the one to report.
	}
	if IsPebbleCorruption(err) && !errors.Is(err, ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, replica.Disk{}, fmt.Errorf("open log store %s: %w", directory, err)
}

func readDisk(db *pebble.DB, stateIndex uint64) (disk replica.Disk, err error) {
	iterator, err := db.NewIter(nil)
	if err != nil {
		return disk, err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		err = decodeRecord(&disk, iterator.Key(), iterator.Value())
		if err == nil && iterator.Key()[0] == entryPrefix {
			last := &disk.Entries[len(disk.Entries)-1]
			if (*last).GetIndex() <= stateIndex && (*last).GetType() == raftpb.EntryNormal {
				*last = replica.CreatePlaceholder(*last)
			}
		}
	}
	if err := cmp.Or(iterator.Close(), err); err != nil {
		return disk, err
	}
	commitIndex, baseIndex := disk.HardState.GetCommit(), replica.GetSnapshotPosition(disk.Base).Index
	if commitIndex < baseIndex || commitIndex > getLastIndex(disk) {
		return disk, fmt.Errorf(
			"%w: commit index %d is outside [%d, %d]",
			ErrCorrupt,
			commitIndex,
			baseIndex,
			getLastIndex(disk),
		)
	}
	return disk, nil
}

// decodeRecord adds one record to disk. Records must be passed in key order.
func decodeRecord(disk *replica.Disk, key, value []byte) error {
	err := errors.New("unknown key")
	switch string(key[:min(len(key), 1)]) {
	case string(versionKey):
		if string(value) != formatVersion {
			return fmt.Errorf("format version is %q, expected %q", value, formatVersion)
		}
		return nil
	case string(baseKey):
		disk.Base = &raftpb.Snapshot{}
		err = proto.Unmarshal(value, disk.Base)
	case string(voteFloorKey):
		_, err = binary.Decode(value, binary.BigEndian, &disk.VoteFloor)
	case string(hardStateKey):
		disk.HardState = &raftpb.HardState{}
		err = proto.Unmarshal(value, disk.HardState)
	case string(entryPrefix):
		entry := &raftpb.Entry{}
		disk.Entries = append(disk.Entries, entry)
		err = proto.Unmarshal(value, entry)
		if err == nil && entry.GetIndex() != getLastIndex(*disk) {
			err = fmt.Errorf("entry index is %d, expected %d", entry.GetIndex(), getLastIndex(*disk))
		}
	}
	if err != nil {
		return fmt.Errorf("%w: key %x: %w", ErrCorrupt, key, err)
	}
	return nil
}

// Save makes write durable with one fsync. After an error the store can only be closed.
func (s *Store) Save(write replica.Write) error {
	batch := s.db.NewBatch()
	errs := []error{
		setMessage(batch, []byte{hardStateKey}, write.HardState),
		batch.Set([]byte{versionKey}, []byte(formatVersion), nil),
	}
	if write.VoteFloor != s.voteFloor {
		s.voteFloor = write.VoteFloor
		errs = append(errs, setVoteFloor(batch, write.VoteFloor))
	}
	deleteEntries := func(firstIndex, endIndex uint64) {
		errs = append(errs, batch.DeleteRange(getEntryKey(firstIndex), getEntryKey(endIndex), nil))
	}
	baseIndex := replica.GetSnapshotPosition(write.Base).Index
	if write.ClearLog {
		deleteEntries(0, math.MaxUint64)
		s.lastIndex = baseIndex
	}
	if write.Base != nil {
		deleteEntries(0, baseIndex+1)
		errs = append(errs, setMessage(batch, []byte{baseKey}, write.Base))
	}
	for _, entry := range write.Entries {
		if entry.GetIndex() <= s.lastIndex {
			deleteEntries(entry.GetIndex(), s.lastIndex+1)
		}
		s.lastIndex = entry.GetIndex()
		errs = append(errs, setMessage(batch, getEntryKey(s.lastIndex), entry))
	}
	err := errors.Join(errs...)
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	return errors.Join(err, batch.Close())
}

// ReadEntry returns the saved entry of term at index.
func (s *Store) ReadEntry(term, index uint64) (*raftpb.Entry, error) {
	value, closer, err := s.db.Get(getEntryKey(index))
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		return nil, ErrNoEntry
	case pebble.IsCorruptionError(err):
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	case err != nil:
		return nil, err
	}
	defer closer.Close()
	entry := &raftpb.Entry{}
	err = proto.Unmarshal(value, entry)
	if err == nil && entry.GetTerm() != term {
		err = ErrNoEntry
	}
	return entry, err
}

// Close closes the store.
func (s *Store) Close() error { return s.db.Close() }

func setMessage(batch *pebble.Batch, key []byte, message proto.Message) error {
	value, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return batch.Set(key, value, nil)
}

func setVoteFloor(batch *pebble.Batch, floor replica.Position) error {
	if floor == (replica.Position{}) {
		return batch.Delete([]byte{voteFloorKey}, nil)
	}
	value, err := binary.Append(nil, binary.BigEndian, floor)
	if err != nil {
		return err
	}
	return batch.Set([]byte{voteFloorKey}, value, nil)
}

func getEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryPrefix}, index)
}

func getLastIndex(disk replica.Disk) uint64 {
	return replica.GetSnapshotPosition(disk.Base).Index + uint64(len(disk.Entries))
}
