package telemetry

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"zephra.example/zephra/internal/consensus"
	"zephra.example/zephra/internal/consensus/replica"
	"zephra.example/zephra/internal/units"
)

const (
	// maxSnapshotFieldSize exceeds the largest chunk and the largest site state.
	maxSnapshotFieldSize = 1 << 20
	restoredTableSize    = 32 << 20
)

// snapshot streams the store as length-prefixed fields: the format version,
// each key and its value in key order, and an empty key.
type snapshot struct {
	store    *store
	sealed   *sealedBuffer
	iterator *pebble.Iterator
}

// OpenSnapshot implements consensus.StateMachine. It seals the open buffer, and WriteTo commits it.
func (s *store) OpenSnapshot() (consensus.Snapshot, error) {
	view := &snapshot{store: s}
	view.sealed = s.sealBuffer(view)
	return view, nil
}

// WriteTo implements io.WriterTo.
func (s *snapshot) WriteTo(destination io.Writer) (int64, error) {
	if err := s.store.commitThrough(s.sealed); err != nil {
		return 0, err
	}
	writer := bufio.NewWriterSize(destination, 64<<10)
	var size int64
	writeField := func(field []byte) error {
		written, err := writer.Write(append(binary.AppendUvarint(writer.AvailableBuffer(), uint64(len(field))), field...))
		size += int64(written)
		return err
	}
	err := writeField(appendVarints(nil, formatVersion))
	if err == nil {
		err = scanIterator(s.iterator, func(key, value []byte) error { return errors.Join(writeField(key), writeField(value)) })
	}
	if err == nil {
		err = errors.Join(writeField(nil), writer.Flush())
	}
	return size, err
}

// Close implements io.Closer.
func (s *snapshot) Close() error {
	s.store.commitMutex.Lock()
	defer s.store.commitMutex.Unlock()
	s.sealed.snapshot = nil
	if s.iterator == nil {
		return nil
	}
	return s.iterator.Close()
}

// Restore implements consensus.StateMachine. It writes the snapshot to table files, which then replace
// all keys in one atomic ingestion.
func (s *store) Restore(index uint64, source io.Reader) error {
	received := residentState{sites: map[units.SiteIndex]*SiteState{}}
	paths, err := s.receiveTables(bufio.NewReaderSize(source, 64<<10), received.parseRecord)
	if err == nil && max(received.index, replica.InitialIndex) != index {
		err = fmt.Errorf("%w: snapshot metadata has index %d", errMalformed, received.index)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("receive telemetry snapshot at index %d: %w", index, err), s.options.FS.RemoveAll(s.getRestoreDirectory()))
	}
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	// An ingestion that overlaps a memtable can depend on Pebble's write-ahead log, which is disabled.
	if err := s.db.Flush(); err != nil {
		return err
	}
	if _, err := s.db.IngestAndExcise(context.Background(), paths, nil, nil, allKeys); err != nil {
		return fmt.Errorf("ingest telemetry snapshot at index %d: %w", index, err)
	}
	s.installState(received)
	return nil
}

func (s *store) getRestoreDirectory() string { return s.options.FS.PathJoin(s.directory, "restore") }

// receiveTables writes the snapshot in source to table files, passes each record to visit, and returns the paths.
func (s *store) receiveTables(source *bufio.Reader, visit keyVisitor) ([]string, error) {
	header, err := readField(source, nil)
	if err != nil {
		return nil, err
	}
	if _, err := parseVersioned(header, 0); err != nil {
		return nil, err
	}
	if err := s.options.FS.MkdirAll(s.getRestoreDirectory(), 0o700); err != nil {
		return nil, err
	}
	var paths []string
	key, err := readField(source, nil)
	for err == nil && len(key) > 0 {
		path := s.options.FS.PathJoin(s.getRestoreDirectory(), fmt.Sprintf("%d.sst", len(paths)))
		paths = append(paths, path)
		key, err = s.receiveTable(path, key, source, visit)
	}
	return paths, err
}

// receiveTable writes one table file that starts with key and returns the first key after it.
func (s *store) receiveTable(path string, key []byte, source *bufio.Reader, visit keyVisitor) (nextKey []byte, err error) {
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.options.MakeWriterOptions(0, s.db.TableFormat()))
	defer func() { err = errors.Join(err, table.Close()) }()
	var value []byte
	for size := 0; len(key) > 0 && size < restoredTableSize; size += len(value) {
		if value, err = readField(source, value); err != nil {
			return nil, err
		}
		if err = errors.Join(visit(key, value), table.Set(key, value)); err != nil {
			return nil, err
		}
		if key, err = readField(source, key); err != nil {
			return nil, err
		}
	}
	return key, nil
}

// readField reads one length-prefixed field, reusing the capacity of field.
func readField(source *bufio.Reader, field []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(source)
	if err != nil {
		return nil, err
	}
	if size > maxSnapshotFieldSize {
		return nil, fmt.Errorf("%w: snapshot field size %d exceeds %d", errMalformed, size, maxSnapshotFieldSize)
	}
	field = slices.Grow(field[:0], int(size))[:size]
	_, err = io.ReadFull(source, field)
	return field, err
}
