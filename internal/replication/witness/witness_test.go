package witness

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

const storedAt = units.Instant(time.Hour)

var stored = replica.Witness{Term: 3, Saved: replica.DiskState{Term: 2, Last: replica.Position{Term: 2, Index: 9}}}

// createFile stores a witness at time 0, and refreshes it at storedAt.
func createFile(t *testing.T) (path string) {
	directory, err := os.MkdirTemp("/dev/shm", "")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	t.Setenv("RUNTIME_DIRECTORY", directory)
	path = GetPath(1, 1, "control")
	require.Equal(t, directory, filepath.Dir(path))
	file, previous, err := Open(path, 0)
	require.NoError(t, err)
	require.Zero(t, previous)
	require.NoError(t, file.Store(stored, 0))
	require.NoError(t, file.Store(stored, storedAt))
	require.NoError(t, file.Close())
	return path
}

func loadWitness(t *testing.T, path string, now units.Instant) replica.Witness {
	file, previous, err := Open(path, now)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return previous
}

func TestWitnessIsValidUntilMaxAge(t *testing.T) {
	require.Equal(t, stored, loadWitness(t, createFile(t), storedAt.Add(MaxAge)))
	require.Zero(t, loadWitness(t, createFile(t), storedAt.Add(MaxAge+1)))
}

func TestVersion1IsRead(t *testing.T) {
	const version1Size = 125
	path := createFile(t)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[0] = 1
	require.NoError(t, os.WriteFile(path, data[:version1Size], 0o600))
	require.Equal(t, stored, loadWitness(t, path, storedAt))
}

func TestUnusableFileProvesNothing(t *testing.T) {
	for name, modify := range map[string]func([]byte) []byte{
		"other version": func(data []byte) []byte { data[0]++; return data },
		"other boot":    func(data []byte) []byte { data[1]++; return data },
		"truncated":     func(data []byte) []byte { return data[:len(data)-1] },
	} {
		path := createFile(t)
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, modify(data), 0o600))
		require.Zero(t, loadWitness(t, path, storedAt), name)
	}
}

func TestFileThatOthersCanWriteIsRefused(t *testing.T) {
	path := createFile(t)
	require.NoError(t, os.Chmod(path, 0o666))
	_, _, err := Open(path, storedAt)
	require.ErrorContains(t, err, "expected a private file")
}

func TestOpenRemovesOnlyExpiredFiles(t *testing.T) {
	path := createFile(t)
	loadWitness(t, GetPath(2, 1, "control"), storedAt)
	require.FileExists(t, path)
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-2*MaxAge)))
	loadWitness(t, GetPath(2, 1, "control"), storedAt)
	require.NoFileExists(t, path)
}
