package telemetry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/logstore"
)

// store holds a voter's telemetry. Applied entries accumulate in a memory buffer, for which the Raft log
// is the write-ahead log. A checkpoint moves the buffer to Pebble in one atomic ingestion of tables,
// so Pebble needs neither a log nor a memtable.
//
// The lock order is commitMutex, diskMutex, memoryMutex.
type store struct {
	directory string
	options   *pebble.Options
	retention Retention
	readClock func() units.Instant
	// getHold is Config.GetRetentionHold.
	getHold func() RetentionHold

	// commitMutex orders the commits of sealed buffers, and protects generation.
	commitMutex sync.Mutex
	generation  generation

	// diskMutex keeps a buffer from moving to db during a query. Applying an entry does not take it.
	diskMutex sync.RWMutex
	db        *pebble.DB
	isClosed  bool
	// diskVersion changes with each ingestion.
	diskVersion uint64

	// usageGeneration increases after a snapshot has replaced totals, or retention has deleted some.
	usageGeneration atomic.Uint64

	memoryMutex  sync.Mutex
	appliedIndex uint64
	// hasAdjustments is set from the first entry of adjustmentVersion on.
	hasAdjustments bool
	sites          siteTable[residentSite]
	open           buffer
	runIndex       runIndex
	// openByteCount is the size of the rows and records in open.
	openByteCount int
	sealed        []*sealedBuffer
	// createdAt is such that the clock's distance from it is the store's age: its running time summed
	// over restarts. Retention uses only this age.
	createdAt units.Instant
}

// buffer holds the changes since the previous checkpoint, for each changed site and for fleetIndex.
type buffer = siteTable[siteChanges]

// residentSite is what a store keeps in memory for a site across checkpoints.
type residentSite struct {
	SiteState
	// lastBuffered is the site's last row in the open buffer, if that has any.
	lastBuffered row
}

type siteChanges struct {
	// isChanged is set if the SiteState may have changed.
	isChanged bool
	// rows is append-only, and is decoded by parseRows.
	rows   []byte
	totals totalList
	// adjustments are stored under getAdjustmentIndex.
	adjustments totalList
	// powerSamples are stored under getPowerSampleIndex.
	powerSamples totalList
	// records is append-only, and belongs to fleetIndex.
	records []storedRecord
	// state is the encoded SiteState. It is set when the buffer is sealed.
	state []byte
}

// openStore opens or creates the store in directory. options supplies the file system and the logger.
func openStore(
	directory string,
	options *pebble.Options,
	retention Retention,
	readClock func() units.Instant,
) (*store, error) {
	s := &store{directory: directory, options: options, retention: retention, readClock: readClock}
	options.DisableWAL = true
	options.Merger = totalMerger
	options.CacheSize = 32 << 20
	options.Levels[0].BlockSize = 32 << 10
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings {
		// Level 3 saves only 1% more, and takes much longer. See journal/voter-cost.md.
		profile := *sstable.ZstdCompression
		profile.DataBlocks.Level = 1
		return pebble.UniformDBCompressionSettings(&profile)
	})
	options.FormatMajorVersion = pebble.FormatVirtualSSTables
	options.EnsureDefaults()
	options.FS = pacedFS{options.FS}
	db, err := logstore.OpenPebble(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open telemetry store %s: %w", directory, err)
	}
	s.db, s.diskVersion = db, diskVersions.Add(1)
	return s, nil
}

// Load implements consensus.StateMachine.
func (s *store) Load() (uint64, error) {
	if err := errors.Join(
		s.options.FS.RemoveAll(s.getStagingDirectory()),
		s.options.FS.RemoveAll(s.getBackupDirectory()),
	); err != nil {
		return 0, err
	}
	loaded := residentState{sites: siteTable[residentSite]{}}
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
	index          uint64
	age            time.Duration
	sites          siteTable[residentSite]
	hasAdjustments bool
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
		r.hasAdjustments = len(values) > 2 && values[2] >= adjustmentVersion
	case prefixSite:
		state, err := parseSiteState(value)
		if err != nil {
			return err
		}
		r.sites.getOrCreate(units.SiteIndex(binary.BigEndian.Uint32(key[1:]))).SiteState = *state
	}
	return nil
}

// installState replaces everything in memory with state.
func (s *store) installState(state residentState) {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	s.appliedIndex, s.sites, s.open, s.openByteCount, s.sealed = state.index, state.sites, buffer{}, 0, nil
	s.createdAt, s.hasAdjustments = s.readClock().Add(-state.age), state.hasAdjustments
	s.usageGeneration.Add(1)
}

func (s *store) getHasAdjustments() bool {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	return s.hasAdjustments
}

// rowGrowthBytes is the least step by which a site's rows grow. Doubling would leave a third of their memory unused.
const rowGrowthBytes = 96

// appendRow buffers next, advances last to it, and returns its encoded size.
func (c *siteChanges) appendRow(last, next *row) int {
	if len(c.rows) == 0 {
		*last = row{}
	}
	var scratch [(columnCount + 1) * binary.MaxVarintLen64]byte
	encoded := appendCompactRow(scratch[:0], last, *next)
	if size := len(c.rows) + len(encoded); size > cap(c.rows) {
		c.rows = append(slices.Grow([]byte(nil), size+max(rowGrowthBytes, size/4)), c.rows...)
	}
	c.rows = append(c.rows, encoded...)
	return len(encoded)
}

// Close waits for running queries and closes the database. Buffered entries remain in the Raft log.
func (s *store) Close() error {
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	s.isClosed = true
	return s.db.Close()
}
