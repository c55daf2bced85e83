package logstore

import (
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/replication/replica"
)

// BenchmarkLongLog saves 200 MB of entries at 20 MB/s or less. Every 500th has 3 MB, as an order for a large fleet has.
func BenchmarkLongLog(b *testing.B) {
	const entryCount, checkpointInterval = 5000, 1500
	data := make([]byte, 3<<20)
	random := rand.NewChaCha8([32]byte{})
	for b.Loop() {
		store, _, err := Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler))
		require.NoError(b, err)
		var durations []time.Duration
		for index := uint64(1); index <= entryCount; index++ {
			entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(index), Data: data[:34<<10]}
			if index%500 == 250 {
				entry.Data = data
			}
			_, _ = random.Read(entry.Data)
			write := replica.Write{HardState: &raftpb.HardState{Commit: new(index)}, Entries: []*raftpb.Entry{entry}}
			if index%checkpointInterval == 0 {
				write.Base = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(index - 100)}}
			}
			start := time.Now()
			require.NoError(b, store.Save(write))
			durations = append(durations, time.Since(start))
			time.Sleep(2*time.Millisecond - time.Since(start))
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		slices.Sort(durations)
		b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
		b.ReportMetric(float64(store.db.Metrics().Total().TableBytesCompacted)/1e6, "compacted-MB")
		b.ReportMetric(float64(durations[entryCount/2].Microseconds()), "p50-µs")
		b.ReportMetric(float64(durations[entryCount*99/100].Microseconds()), "p99-µs")
		b.ReportMetric(float64(durations[entryCount-1].Microseconds()), "max-µs")
		require.NoError(b, store.Close())
	}
}

// BenchmarkReadEntries reads a log for a follower that catches up. Each table has a large entry, as that of an order.
func BenchmarkReadEntries(b *testing.B) {
	const entryCount = 2000
	store, _, err := Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	defer store.Close()
	data := make([]byte, 1400<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for index := uint64(1); index <= entryCount; index++ {
		entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(index), Data: data[:4<<10]}
		if index%50 == 0 {
			entry.Data = data
		}
		require.NoError(b, store.Save(replica.Write{HardState: &raftpb.HardState{}, Entries: []*raftpb.Entry{entry}}))
	}
	b.ReportAllocs()
	for b.Loop() {
		for index := uint64(1); index <= entryCount; index++ {
			_, err := store.ReadEntry(1, index)
			require.NoError(b, err)
		}
	}
}
