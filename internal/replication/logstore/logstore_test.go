package logstore

import (
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"zephra.example/zephra/internal/replication/replica"
)

var discardLogger = slog.New(slog.DiscardHandler)

func openStore(t *testing.T, fileSystem vfs.FS) (*Store, replica.Disk) {
	t.Helper()
	store, disk, err := Open(fileSystem, "log", discardLogger)
	require.NoError(t, err)
	return store, disk
}

// generateWrite returns a random append, overwrite, compaction or snapshot that is valid for disk.
func generateWrite(random *rand.Rand, disk replica.Disk, term uint64) replica.Write {
	var write replica.Write
	baseIndex, lastIndex := replica.GetSnapshotPosition(disk.Base).Index, getLastIndex(disk)
	if random.IntN(5) == 0 {
		baseIndex += random.Uint64N(lastIndex - baseIndex + 3)
		write.Base = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &baseIndex}}
		write.ClearLog = baseIndex > lastIndex || random.IntN(3) == 0
		if write.ClearLog {
			lastIndex = baseIndex
		}
	}
	firstIndex := lastIndex + 1 - min(lastIndex-baseIndex, random.Uint64N(4))
	for offset := range random.Uint64N(6) {
		write.Entries = append(
			write.Entries,
			&raftpb.Entry{Index: new(firstIndex + offset), Term: &term, Data: []byte{byte(offset)}},
		)
	}
	write.HardState = &raftpb.HardState{Term: &term, Commit: &baseIndex}
	if term%5 < 2 {
		write.VoteFloor = replica.Position{Term: term / 5, Index: term/5 + 7}
	}
	return write
}

func TestSavedWritesSurvivePowerLoss(t *testing.T) {
	random, fileSystem := rand.New(rand.NewPCG(1, 1)), vfs.NewCrashableMem()
	store, expected := openStore(t, fileSystem)
	for term := range uint64(100) {
		write := generateWrite(random, expected, term)
		require.NoError(t, store.Save(write))
		expected = expected.ApplyWrite(write)

		recovered, actual := openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		require.NoError(t, recovered.Close())
		isEqual := proto.Equal(expected.HardState, actual.HardState) && proto.Equal(expected.Base, actual.Base) &&
			expected.VoteFloor == actual.VoteFloor &&
			slices.EqualFunc(
				expected.Entries,
				actual.Entries,
				func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) },
			)
		require.True(t, isEqual, "write %d: expected %v, actual %v", term, expected, actual)
	}
	require.NoError(t, store.Close())
}

func TestOpenRefusesInvalidContents(t *testing.T) {
	for expected, modify := range map[string]func(*pebble.DB) error{
		"corrupt: key 650000000000000003: entry index is 3, expected 2": func(db *pebble.DB) error { return db.Delete(getEntryKey(2), nil) },
		"corrupt: commit index 3 is outside [0, 2]":                     func(db *pebble.DB) error { return db.Delete(getEntryKey(3), nil) },
		`log: format version is "2"`:                                    func(db *pebble.DB) error { return db.Set([]byte{versionKey}, []byte("2"), nil) },
	} {
		fileSystem := vfs.NewMem()
		store, _ := openStore(t, fileSystem)
		require.NoError(t, store.Save(replica.Write{HardState: &raftpb.HardState{Commit: new(uint64(3))},
			Entries: []*raftpb.Entry{{Index: new(uint64(1))}, {Index: new(uint64(2))}, {Index: new(uint64(3))}}}))
		require.NoError(t, modify(store.db))
		require.NoError(t, store.Close())
		_, _, err := Open(fileSystem, "log", discardLogger)
		require.ErrorContains(t, err, expected)
	}
}

func TestOpenReportsDamagedFilesAsCorrupt(t *testing.T) {
	for _, pattern := range []string{"*.sst", "MANIFEST-*"} {
		for name, damageFile := range map[string]func(path string) error{
			"missing":   os.Remove,
			"truncated": func(path string) error { return os.Truncate(path, 10) },
			"overwritten": func(path string) error {
				contents, err := os.ReadFile(path)
				copy(contents, "overwritten contents")
				return errors.Join(err, os.WriteFile(path, contents, 0o600))
			},
		} {
			t.Run(name+" "+pattern, func(t *testing.T) {
				directory := createStoreWithTable(t)
				names, err := fs.Glob(os.DirFS(directory), pattern)
				require.NoError(t, err)
				for _, name := range names {
					require.NoError(t, damageFile(filepath.Join(directory, name)))
				}
				_, _, err = Open(vfs.Default, directory, discardLogger)
				require.ErrorIs(t, err, ErrCorrupt)
			})
		}
	}
}

// createStoreWithTable returns the directory of a closed store that has a table and a write-ahead log.
func createStoreWithTable(t *testing.T) (directory string) {
	directory = t.TempDir()
	for range 2 { // The second Open moves the first write into a table file.
		store, _, err := Open(vfs.Default, directory, discardLogger)
		require.NoError(t, err)
		require.NoError(t, store.Save(replica.Write{HardState: &raftpb.HardState{Term: new(uint64(1))}}))
		require.NoError(t, store.Close())
	}
	return directory
}

func findLastFile(t *testing.T, directory, pattern string) string {
	names, err := fs.Glob(os.DirFS(directory), pattern)
	require.NoError(t, err)
	require.NotEmpty(t, names, pattern)
	return filepath.Join(directory, names[len(names)-1])
}

func TestOpenReportsMissingFormatMarkerAsCorrupt(t *testing.T) {
	directory := createStoreWithTable(t)
	require.NoError(t, os.Remove(findLastFile(t, directory, "marker.format-version.*")))
	_, _, err := Open(vfs.Default, directory, discardLogger)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestOpenReportsTruncatedTableBesideTruncatedLogAsCorrupt(t *testing.T) {
	directory := createStoreWithTable(t)
	require.NoError(t, os.Truncate(findLastFile(t, directory, "*.sst"), 10))
	require.NoError(t, os.Truncate(findLastFile(t, directory, "*.log"), 25))
	// Only the newest write-ahead log may end within a record.
	require.NoError(t, os.WriteFile(filepath.Join(directory, "000099.log"), nil, 0o600))
	_, _, err := Open(vfs.Default, directory, discardLogger)
	require.ErrorIs(t, err, ErrCorrupt)
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(getEntryKey(1), []byte{0x18, 1})
	f.Add([]byte{}, []byte{})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		var disk replica.Disk
		if decodeRecord(&disk, key, value) == nil && len(disk.Entries) > 0 {
			require.Equal(t, uint64(1), disk.Entries[0].GetIndex())
		}
	})
}

// Any other error would keep a node from starting, and so from recovering the log from its peers.
func TestOpenSucceedsOrReportsCorruptionAfterAnyInvertedByte(t *testing.T) {
	original := vfs.NewMem()
	for term := range uint64(3) {
		store, _, err := Open(original, "log", discardLogger)
		require.NoError(t, err)
		require.NoError(t, store.Save(replica.Write{HardState: &raftpb.HardState{Term: &term}}))
		require.NoError(t, store.Close())
	}
	names, err := original.List("log")
	require.NoError(t, err)
	for _, name := range names {
		info, err := original.Stat("log/" + name)
		require.NoError(t, err)
		for offset := int64(0); offset < info.Size(); offset += 11 {
			damaged, value := vfs.NewMem(), []byte{0}
			_, err := vfs.Clone(original, damaged, "log", "log")
			require.NoError(t, err)
			file, err := damaged.OpenReadWrite("log/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, readErr := file.ReadAt(value, offset)
			_, writeErr := file.WriteAt([]byte{^value[0]}, offset)
			require.NoError(t, errors.Join(readErr, writeErr, file.Close()))

			store, disk, err := Open(damaged, "log", discardLogger)
			if err == nil {
				require.Less(t, disk.HardState.GetTerm(), uint64(3))
				require.NoError(t, store.Close())
			} else if !errors.Is(err, ErrCorrupt) {
				t.Errorf("byte %d of %s: expected ErrCorrupt, actual %v", offset, name, err)
			}
		}
	}
}
