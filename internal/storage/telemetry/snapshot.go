package telemetry

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	// maxSnapshotFieldSize exceeds the largest chunk and the largest site state.
	maxSnapshotFieldSize = 1 << 20
	restoredTableSize    = 32 << 20
	// tableWriterCount is the number of tables that a receiver compresses at once.
	// One writer is four times slower than the sender.
	tableWriterCount = 4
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
		written, err := writer.Write(
			append(binary.AppendUvarint(writer.AvailableBuffer(), uint64(len(field))), field...),
		)
		size += int64(written)
		return err
	}
	err := writeField(appendVarints(nil, formatVersion))
	if err == nil {
		err = scanIterator(
			s.iterator,
			func(key, value []byte) error { return errors.Join(writeField(key), writeField(value)) },
		)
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
	received := residentState{sites: siteTable[residentSite]{}}
	paths, err := s.receiveTables(bufio.NewReaderSize(source, 64<<10), received.parseRecord)
	if err == nil && max(received.index, replica.InitialIndex) != index {
		err = fmt.Errorf("%w: snapshot metadata has index %d", errMalformed, received.index)
	}
	if err != nil {
		return errors.Join(
			fmt.Errorf("receive telemetry snapshot at index %d: %w", index, err),
			s.options.FS.RemoveAll(s.getStagingDirectory()),
		)
	}
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	s.diskVersion = diskVersions.Add(1)
	if _, err := s.db.IngestAndExcise(context.Background(), paths, nil, nil, allKeys); err != nil {
		return fmt.Errorf("ingest telemetry snapshot at index %d: %w", index, err)
	}
	s.installState(received)
	return nil
}

// receiveTables writes the snapshot in source to table files, passes each record to visit, and returns the paths.
func (s *store) receiveTables(source *bufio.Reader, visit keyVisitor) ([]string, error) {
	header, err := readField(source)
	if err != nil {
		return nil, err
	}
	if _, err := parseVersioned(header, 0); err != nil {
		return nil, err
	}
	var paths []string
	writers, ctx := errgroup.WithContext(context.Background())
	writers.SetLimit(tableWriterCount)
	records, err := readTableRecords(source, visit)
	for ; err == nil && len(records) > 0 && ctx.Err() == nil; records, err = readTableRecords(source, visit) {
		path, tableRecords := s.buildStagingPath(len(paths)), records
		paths = append(paths, path)
		writers.Go(func() error { return s.writeTable(path, tableRecords) })
	}
	return paths, errors.Join(err, writers.Wait())
}

// readTableRecords returns the records of the next table, or none at the empty key, which it leaves in source.
func readTableRecords(source *bufio.Reader, visit keyVisitor) (records []tableRecord, err error) {
	for size := 0; size < restoredTableSize; {
		record := tableRecord{kind: pebble.InternalKeyKindSet}
		record.key, err = readField(source)
		if err != nil {
			return nil, err
		}
		if len(record.key) == 0 {
			return records, source.UnreadByte()
		}
		record.value, err = readField(source)
		if err != nil {
			return nil, err
		}
		if err := visit(record.key, record.value); err != nil {
			return nil, err
		}
		records, size = append(records, record), size+len(record.key)+len(record.value)
	}
	return records, nil
}

func (s *store) writeTable(path string, records []tableRecord) error {
	table, err := s.createTable(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for index := 0; err == nil && index < len(records); index++ {
		err = records[index].writeTo(table)
	}
	return errors.Join(err, table.Close())
}

// readField reads one length-prefixed field.
func readField(source *bufio.Reader) ([]byte, error) {
	size, err := binary.ReadUvarint(source)
	if err != nil {
		return nil, err
	}
	if size > maxSnapshotFieldSize {
		return nil, fmt.Errorf("%w: snapshot field size %d exceeds %d", errMalformed, size, maxSnapshotFieldSize)
	}
	field := make([]byte, size)
	_, err = io.ReadFull(source, field)
	return field, err
}
