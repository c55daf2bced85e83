package telemetry

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zephra.example/zephra/internal/platform/clock"
)

// pacingPeriod is shared by checkpoints, which run in its first half, and the one compaction, which runs in its
// second. Together they take at most one core, and never keep it for long from the control log (T3).
const pacingPeriod = 8 * time.Millisecond

const (
	checkpointCategory vfs.DiskWriteCategory = "telemetry-checkpoint"
	// compactionCategory is Pebble's name for the tables that a compaction writes.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

var pacingOffsets = map[vfs.DiskWriteCategory]time.Duration{checkpointCategory: 0, compactionCategory: pacingPeriod / 2}

// pacedFS paces background work at its writes, which come after every compressed block.
type pacedFS struct{ vfs.FS }

// Create implements vfs.FS.
func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if offset, isPaced := pacingOffsets[category]; isPaced && err == nil {
		file = pacedFile{file, offset}
	}
	return file, err
}

// Unwrap implements vfs.FS.
func (fs pacedFS) Unwrap() vfs.FS { return fs.FS }

type pacedFile struct {
	vfs.File
	offset time.Duration
}

// Write implements io.Writer.
func (f pacedFile) Write(data []byte) (int, error) {
	time.Sleep(computePause(time.Duration(clock.Now()) + f.offset))
	return f.File.Write(data)
}

// computePause returns the time from elapsed until it is in the first half of a pacingPeriod.
func computePause(elapsed time.Duration) time.Duration {
	if phase := elapsed % pacingPeriod; phase >= pacingPeriod/2 {
		return pacingPeriod - phase
	}
	return 0
}
