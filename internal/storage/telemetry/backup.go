package telemetry

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/replication/consensus"
)

const (
	copyBufferSize = 1 << 20
	tableExtension = ".sst"
)

// ExportFiles writes the store's files to destination as a tar archive. They hold every entry through
// index, which includes all that were saved before the call, and possibly later ones. It needs a voter.
func (s *Service) ExportFiles(ctx context.Context, destination io.Writer) (index uint64, err error) {
	if err := s.waitForStart(ctx); err != nil {
		return 0, err
	}
	return s.group.ExportSnapshot(
		ctx,
		func() (consensus.Snapshot, error) { return s.store.openFileSnapshot(), nil },
		destination,
	)
}

// fileSnapshot copies the compressed tables as they are, unlike snapshot, which decodes every key.
type fileSnapshot struct {
	*store
	writeCheckpoint func() error
}

func (s *store) openFileSnapshot() fileSnapshot { return fileSnapshot{s, s.PrepareCheckpoint()} }

// getBackupDirectory returns the directory that holds hard links to the tables during a backup.
func (s *store) getBackupDirectory() string { return s.options.FS.PathJoin(s.directory, "backup") }

// Close implements io.Closer.
func (s fileSnapshot) Close() error { return os.RemoveAll(s.getBackupDirectory()) }

// WriteTo implements io.WriterTo. The size excludes tar's headers.
func (s fileSnapshot) WriteTo(destination io.Writer) (size int64, err error) {
	if err := s.writeCheckpoint(); err != nil {
		return 0, err
	}
	if err := s.db.Checkpoint(s.getBackupDirectory()); err != nil {
		// Only a checkpoint reads the manifest of an open store.
		if record.IsInvalidRecord(err) || pebble.IsCorruptionError(err) {
			s.options.EventListener.DataCorruption(pebble.DataCorruptionInfo{Path: s.directory, Details: err})
		}
		return 0, err
	}
	entries, err := os.ReadDir(s.getBackupDirectory())
	if err != nil {
		return 0, err
	}
	archive, buffer := tar.NewWriter(destination), make([]byte, copyBufferSize)
	for _, entry := range entries {
		path := filepath.Join(s.getBackupDirectory(), entry.Name())
		var verification errgroup.Group
		if filepath.Ext(path) == tableExtension {
			verification.Go(func() error { return s.verifyTable(path) })
		}
		fileSize, err := appendFile(archive, path, buffer)
		if err := errors.Join(err, verification.Wait()); err != nil {
			return size, err
		}
		size += fileSize
	}
	return size, archive.Close()
}

func appendFile(archive *tar.Writer, path string, buffer []byte) (int64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		err = archive.WriteHeader(&tar.Header{Name: info.Name(), Size: info.Size(), Mode: 0o600})
	}
	if err != nil {
		return 0, err
	}
	return io.CopyBuffer(archive, io.LimitReader(file, info.Size()), buffer)
}

// verifyTable reports corruption as a query would.
func (s *store) verifyTable(path string) error {
	err := verifyBlockChecksums(path, s.options.MakeReaderOptions())
	if pebble.IsCorruptionError(err) {
		s.options.EventListener.DataCorruption(pebble.DataCorruptionInfo{Path: path, Details: err})
	}
	if err != nil {
		return fmt.Errorf("telemetry table %s: %w", filepath.Base(path), err)
	}
	return nil
}

// verifyBlockChecksums is sstable.Reader.ValidateBlockChecksums without the decompression of data blocks.
func verifyBlockChecksums(path string, options sstable.ReaderOptions) error {
	file, err := vfs.Default.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		_ = file.Close() // pebble.IsCorruptionError must receive err itself.
		return err
	}
	defer table.Close()
	layout, err := table.Layout() // With NewReader, this verifies the index and the properties.
	if err != nil {
		return err
	}
	var data []byte
	for _, handle := range append(layout.Data, block.HandleWithProperties{Handle: layout.RangeDel}) {
		if handle.Length == 0 {
			continue
		}
		size := int(handle.Length) + block.TrailerLen
		data = slices.Grow(data[:0], size)[:size]
		if _, err := file.ReadAt(data, int64(handle.Offset)); err != nil {
			return err
		}
		if err := block.ValidateChecksum(table.BlockReader().ChecksumType(), data, handle.Handle); err != nil {
			return err
		}
	}
	return nil
}
