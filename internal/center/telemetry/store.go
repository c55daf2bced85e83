package telemetry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/replication/logstore"
)

// store holds a voter's telemetry. Applied entries accumulate in a memory buffer, for which the Raft log
// is the write-ahead log. A checkpoint moves the buffer to Pebble in one atomic batch.
//
// The lock order is commitMutex, diskMutex, memoryMutex.
type store struct {
	directory string
	options   *pebble.Options
	retention Retention
	readClock func() units.Instant

	// isFlushUrgent selects fast compression for new level-0 tables. Compactions then rewrite them with zstd.
	isFlushUrgent atomic.Bool

	// commitMutex orders the commits of sealed buffers.
	commitMutex sync.Mutex

	// diskMutex keeps a buffer from moving to db during a query. Applying an entry does not take it.
	diskMutex sync.RWMutex
	db        *pebble.DB
	isClosed  bool

	// usageGeneration increases after a snapshot has replaced totals, or retention has deleted some.
	usageGeneration atomic.Uint64

	memoryMutex  sync.Mutex
	appliedIndex uint64
	sites        map[units.SiteIndex]*SiteState
	open         buffer
	sealed       []*sealedBuffer
	// createdAt is such that the clock's distance from it is the store's age: its running time summed
	// over restarts. Retention uses only this age.
	createdAt units.Instant
}

// buffer holds the changes since the previous checkpoint, for each changed site and for fleetIndex.
type buffer map[units.SiteIndex]*siteChanges

type siteChanges struct {
	rows   rowWriter
	totals totalList
	// records is append-only, and belongs to fleetIndex.
	records []storedRecord
	// state is the encoded SiteState. It is set when the buffer is sealed.
	state []byte
}

// openStore opens or creates the store in directory. options supplies the file system and the logger.
func openStore(directory string, options *pebble.Options, retention Retention, readClock func() units.Instant) (*store, error) {
	s := &store{directory: directory, options: options, retention: retention, readClock: readClock}
	options.DisableWAL = true
	options.Merger = totalMerger
	options.CacheSize = 32 << 20
	options.Levels[0].BlockSize = 32 << 10
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings {
		settings := pebble.UniformDBCompressionSettings(sstable.ZstdCompression)
		if s.isFlushUrgent.Load() {
			settings.Levels[0] = sstable.SnappyCompression
		}
		return settings
	})
	options.FormatMajorVersion = pebble.FormatVirtualSSTables
	options.EnsureDefaults()
	db, err := logstore.OpenPebble(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open telemetry store %s: %w", directory, err)
	}
	s.db = db
	return s, nil
}

// Load implements consensus.StateMachine.
func (s *store) Load() (uint64, error) {
	if err := errors.Join(s.options.FS.RemoveAll(s.getRestoreDirectory()), s.options.FS.RemoveAll(s.getBackupDirectory())); err != nil {
		return 0, err
	}
	loaded := residentState{sites: map[units.SiteIndex]*SiteState{}}
	for _, prefix := range []byte{prefixMetadata, prefixSite} {
		if err := scanRange(s.db, buildPrefixRange(prefix), loaded.parseRecord); err != nil {
			return 0, fmt.Errorf("load telemetry store %s: %w", s.directory, err)
		}
	}
	s.installState(loaded)
	return loaded.index, nil
}

// residentState is the part of a checkpoint that a store keeps in memory.
type residentState struct {
	index uint64
	age   time.Duration
	sites map[units.SiteIndex]*SiteState
}

// parseRecord is a keyVisitor that reads the metadata and the site states, and skips other keys.
func (r *residentState) parseRecord(key, value []byte) error {
	if len(key) != keySizes[key[0]] {
		return fmt.Errorf("%w: unknown key %x", errMalformed, key)
	}
	switch key[0] {
	case prefixMetadata:
		values, err := parseVersioned(value, 2)
		if err != nil {
			return err
		}
		r.index, r.age = uint64(values[0]), time.Duration(values[1])
	case prefixSite:
		state, err := parseSiteState(value)
		if err != nil {
			return err
		}
		r.sites[units.SiteIndex(binary.BigEndian.Uint32(key[1:]))] = state
	}
	return nil
}

// installState replaces everything in memory with state.
func (s *store) installState(state residentState) {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	s.appliedIndex, s.sites, s.open, s.sealed = state.index, state.sites, buffer{}, nil
	s.createdAt = s.readClock().Add(-state.age)
	s.usageGeneration.Add(1)
}

// applyBatch applies the log entry at index.
func (s *store) applyBatch(index uint64, entry *batch) {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	s.appliedIndex = index

	var changes *siteChanges
	var state *SiteState
	fleet := getOrCreate(s.open, fleetIndex)
	fleet.records = append(fleet.records, entry.records...)
	record := func(interval int64, change Energy) {
		changes.totals.addEnergy(interval, change)
		fleet.totals.addEnergy(interval, change)
		state.usageVersion.RecordChange(interval)
	}
	entry.visitReadings(func(site units.SiteIndex, reading *Reading) {
		changes, state = getOrCreate(s.open, site), getOrCreate(s.sites, site)
		if state.AddReading(reading, entry.priority, record) {
			changes.rows.appendReading(reading)
			if reading.Flags&wire.FlagMeterInvalid == 0 {
				interval := computePeriod(reading.CorrectedUnixMilli, TotalInterval)
				changes.totals.addUsage(interval, Energy{}, newLoadSamples(&reading.Reading))
				fleet.totals.countReading(reading.CorrectedUnixMilli)
				state.usageVersion.RecordChange(interval)
			}
		}
	})
}

func getOrCreate[V any](values map[units.SiteIndex]*V, site units.SiteIndex) *V {
	value := values[site]
	if value == nil {
		value = new(V)
		values[site] = value
	}
	return value
}

// Close waits for running queries and closes the database. Buffered entries remain in the Raft log.
func (s *store) Close() error {
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	s.isClosed = true
	return s.db.Close()
}
