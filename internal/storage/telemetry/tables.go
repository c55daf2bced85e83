package telemetry

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxPendingBytes is the size from which a range is written as it grows. Smaller ones wait in memory, which
	// bounds the open files.
	maxPendingBytes = 1 << 20
	// maxSeparateRangeCount is the number of ranges above which the small ones share tables.
	maxSeparateRangeCount = 64
)

// tableRecord is an operation on a key.
type tableRecord struct {
	kind       pebble.InternalKeyKind
	key, value []byte
}

func (r tableRecord) writeTo(table *sstable.Writer) error {
	switch r.kind {
	case pebble.InternalKeyKindMerge:
		return table.Merge(r.key, r.value)
	case pebble.InternalKeyKindDelete:
		return table.Delete(r.key)
	default:
		return table.Set(r.key, r.value)
	}
}

// tableSet writes the tables of one ingestion: one for each partition, and for each other kind of key. A table
// that overlaps no other goes straight to Pebble's last level, and no compaction rewrites it.
type tableSet struct {
	store *store
	// ranges is keyed by the prefix that the keys of a range share.
	ranges map[string]*keyRange
	paths  []string
}

// keyRange holds records until it has a table.
type keyRange struct {
	pending          []tableRecord
	pendingByteCount int
	table            *sstable.Writer
}

// addRecord does not retain record. The keys with one prefix of prefixSize bytes must be added in ascending order.
func (t *tableSet) addRecord(prefixSize int, record tableRecord) error {
	target := t.ranges[string(record.key[:prefixSize])]
	if target == nil {
		target = &keyRange{}
		t.ranges[string(record.key[:prefixSize])] = target
	}
	if target.table != nil {
		return record.writeTo(target.table)
	}
	record.key, record.value = slices.Clone(record.key), slices.Clone(record.value)
	target.pending = append(target.pending, record)
	target.pendingByteCount += len(record.key) + len(record.value)
	if target.pendingByteCount < maxPendingBytes {
		return nil
	}
	return t.writePending(target)
}

// writePending moves the pending records of target to its table, which it creates if necessary.
func (t *tableSet) writePending(target *keyRange) (err error) {
	if target.table == nil {
		path := t.store.buildStagingPath(len(t.paths))
		t.paths = append(t.paths, path)
		target.table, err = t.store.createTable(path, checkpointCategory)
	}
	for index := 0; err == nil && index < len(target.pending); index++ {
		err = target.pending[index].writeTo(target.table)
	}
	target.pending = nil
	return err
}

// finishTables completes and closes every table. Call it after an error too.
func (t *tableSet) finishTables() (err error) {
	prefixes := slices.Sorted(maps.Keys(t.ranges))
	for index, prefix := range prefixes {
		current := t.ranges[prefix]
		err = errors.Join(err, t.writePending(current))
		if next := index + 1; len(prefixes) > maxSeparateRangeCount && next < len(prefixes) &&
			prefixes[next][0] == prefix[0] && t.ranges[prefixes[next]].table == nil {
			t.ranges[prefixes[next]].table = current.table
		} else if current.table != nil {
			err = errors.Join(err, current.table.Close())
		}
	}
	return err
}

// getStagingDirectory returns the directory of tables that wait for their ingestion.
func (s *store) getStagingDirectory() string { return s.options.FS.PathJoin(s.directory, "restore") }

func (s *store) buildStagingPath(number int) string {
	return s.options.FS.PathJoin(s.getStagingDirectory(), fmt.Sprint(number, tableExtension))
}

func (s *store) createTable(path string, category vfs.DiskWriteCategory) (*sstable.Writer, error) {
	if err := s.options.FS.MkdirAll(s.getStagingDirectory(), 0o700); err != nil {
		return nil, err
	}
	file, err := s.options.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	options := s.options.MakeWriterOptions(0, s.db.TableFormat())
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), nil
}
