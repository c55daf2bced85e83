package telemetry

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// crashRecorder saves the state that a power loss would leave before each write to a file system.
type crashRecorder struct {
	fs     *vfs.MemFS
	mutex  sync.Mutex
	random *rand.Rand
	states []*vfs.MemFS
}

func openRecordedStore(t *testing.T) (*testStore, *crashRecorder) {
	recorder := &crashRecorder{fs: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(1, 1))}
	s := openTestStore(t, errorfs.Wrap(recorder.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			recorder.recordState(50)
		}
		return nil
	})), "store", Retention{})
	recorder.takeStates()
	return s, recorder
}

func (r *crashRecorder) recordState(unsyncedPercent int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.states = append(r.states, r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: r.random}))
}

// takeStates removes and returns the recorded states. The last is the present one without any unsynced data.
func (r *crashRecorder) takeStates() []*vfs.MemFS {
	r.recordState(0)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	states := r.states
	r.states = nil
	return states
}

const entrySize = 100

// applyLog applies the entries after the store's applied index. Each holds entrySize readings of history.
func (s *testStore) applyLog(history []Reading) {
	for readings := range slices.Chunk(history[s.appliedIndex*entrySize:], entrySize) {
		s.applyReadings(0, Live, readings...)
	}
}

// requireRecovery checks that each state holds exactly a prefix of the log and accepts the rest.
func requireRecovery(t *testing.T, states []*vfs.MemFS, history []Reading, expectedIndexes ...uint64) {
	t.Helper()
	var indexes []uint64
	for _, state := range states {
		s := openTestStore(t, state, "store", Retention{})
		indexes = append(indexes, s.appliedIndex)
		s.requireHistories(history[:s.appliedIndex*entrySize])
		s.applyLog(history)
		s.applyReadings(0, Backlog, history...)
		s.requireHistories(history)
		requireEqual(t, "newest reading", history[len(history)-1], s.getSiteSummary(0).Newest)
	}
	requireEqual(t, "index of the final state", slices.Max(expectedIndexes), indexes[len(indexes)-1])
	slices.Sort(indexes)
	requireEqualSlices(t, "recovered indexes", expectedIndexes, slices.Compact(indexes))
}

func TestPowerLossAtEachWriteOfACheckpoint(t *testing.T) {
	history := newReadingGenerator(1).generateReadings(5 * entrySize)
	s, recorder := openRecordedStore(t)
	for _, entryCount := range []int{2, 5} {
		s.applyLog(history[:entryCount*entrySize])
		s.writeCheckpoint()
	}
	requireRecovery(t, recorder.takeStates(), history, 0, 2, 5)
}

// encodeSnapshot returns a snapshot at index 4 of a store that has data on disk, in a sealed buffer and
// in the open buffer, and that writes a later checkpoint before the snapshot is read.
func encodeSnapshot(t tester, history []Reading) []byte {
	source := openMemoryStore(t)
	source.applyLog(history[:2*entrySize])
	source.writeCheckpoint()
	source.applyLog(history[:3*entrySize])
	writeCheckpoint := source.PrepareCheckpoint()
	source.applyLog(history[:4*entrySize])
	view, err := source.OpenSnapshot()
	require.NoError(t, err)
	source.applyLog(history)
	source.requireHistories(history)
	require.NoError(t, writeCheckpoint())
	source.writeCheckpoint()

	var stream bytes.Buffer
	size, err := view.WriteTo(&stream)
	require.NoError(t, err)
	requireEqual(t, "snapshot size", int64(stream.Len()), size)
	require.NoError(t, view.Close())
	source.requireHistories(history)
	return stream.Bytes()
}

func TestPowerLossAtEachWriteOfARestore(t *testing.T) {
	history := newReadingGenerator(1).generateReadings(6 * entrySize)
	s, recorder := openRecordedStore(t)
	s.applyLog(history[:entrySize])
	s.writeCheckpoint()
	s.applyLog(history[:2*entrySize])
	recorder.takeStates()

	require.NoError(t, s.Restore(4, bytes.NewReader(encodeSnapshot(t, history))))
	s.requireHistories(history[:4*entrySize])
	requireRecovery(t, recorder.takeStates(), history, 1, 4)
}

func TestFailedRestoreKeepsState(t *testing.T) {
	history := newReadingGenerator(1).generateReadings(6 * entrySize)
	stream := encodeSnapshot(t, history)
	s := openMemoryStore(t)
	s.applyLog(history[:entrySize])
	for size := len(stream) - 1; size >= 0; size -= 37 {
		if err := s.Restore(4, bytes.NewReader(stream[:size])); err == nil {
			t.Fatalf("Restore accepted %d of %d bytes", size, len(stream))
		}
	}
	if err := s.Restore(5, bytes.NewReader(stream)); err == nil {
		t.Fatal("Restore at index 5 accepted a snapshot of index 4")
	}
	s.requireHistories(history[:entrySize])
}

func TestQueriesDuringCheckpoints(t *testing.T) {
	history := newReadingGenerator(1).generateReadings(20 * entrySize)
	s := openMemoryStore(t)
	for size := entrySize; size <= len(history); size += entrySize {
		s.applyLog(history[:size])
		writeCheckpoint, result := s.PrepareCheckpoint(), make(chan error, 1)
		go func() { result <- writeCheckpoint() }()
		for isRunning := true; isRunning; isRunning = len(result) == 0 {
			s.requireHistories(history[:size])
		}
		require.NoError(t, <-result)
	}
}
