package logstore

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// backgroundRetryDelay spaces the repetitions of a failed flush or compaction, which Pebble starts without a delay.
const backgroundRetryDelay = time.Second

var diskFailures = []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EROFS, syscall.EIO}

// IsDiskFailure reports whether err comes from a disk that is full, read-only or broken.
func IsDiskFailure(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains(diskFailures, errno)
}

// exitOnDiskFailure makes a failed write of the store in directory end the process, with one log record. Pebble cannot
// return such an error: it repeats a flush forever, and panics on its own goroutines after a failed write of its log.
func exitOnDiskFailure(directory string, options *pebble.Options) {
	options.EnsureDefaults()
	logger := options.Logger
	exit := func(err error) {
		logger.Fatalf("cannot write to %s: %v; free space or repair the disk, and start again", directory, err)
	}
	options.FS = vfs.OnDiskFull(options.FS, func() { exit(syscall.ENOSPC) })
	options.EventListener.BackgroundError = func(err error) {
		if IsDiskFailure(err) {
			exit(err)
		}
		logger.Errorf("background error in %s: %v", directory, err)
		time.Sleep(backgroundRetryDelay)
	}
}

// Fatalf ends the process with status 1. Pebble calls it after a failed fsync, and would report success if it returned.
// Nothing is closed, because a store survives a crash at any instant.
func (l PebbleLogger) Fatalf(format string, args ...any) {
	l.Logger.Error("stopping after a storage failure", "error", fmt.Sprintf(format, args...))
	os.Exit(1)
}
