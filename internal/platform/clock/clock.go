// Package clock reads the host's clocks, and derives clocks with a wall offset and a rate error from them.
package clock

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/protocol/units"
)

// Now returns the host's monotonic clock, CLOCK_BOOTTIME. It counts suspend (L2), and all processes of
// one host share it.
func Now() units.Instant {
	var value unix.Timespec
	// unix.ClockGettime counts as a blocking call, which wakes the runtime's monitor thread. See
	// journal/site-wakeups.md.
	_, _, err := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&value)), 0)
	if err != 0 {
		panic(fmt.Sprintf("clock_gettime(CLOCK_BOOTTIME): %v", err))
	}
	return units.Instant(value.Nano())
}

// Clock is the monotonic and wall clock of one site or node. The zero Clock equals the host's clocks.
// It is safe for concurrent use.
type Clock struct {
	drift      float64
	wallOffset atomic.Int64
}

// New returns a Clock whose wall time is wallOffset ahead of the host's, and whose monotonic time runs
// driftPPM parts per million faster than the host's.
func New(wallOffset time.Duration, driftPPM float64) *Clock {
	c := &Clock{drift: driftPPM / 1e6}
	c.SetWallOffset(wallOffset)
	return c
}

// Now returns the monotonic time.
func (c *Clock) Now() units.Instant { return c.ConvertFromHost(Now()) }

// ConvertFromHost returns what this clock reads at the host's monotonic time host.
func (c *Clock) ConvertFromHost(host units.Instant) units.Instant {
	return host + units.Instant(math.Round(float64(host)*c.drift))
}

// ConvertToHost returns the host's monotonic time at which this clock reads instant.
func (c *Clock) ConvertToHost(instant units.Instant) units.Instant {
	return instant - units.Instant(math.Round(float64(instant)*c.drift/(1+c.drift)))
}

// ReadWall returns the wall time.
func (c *Clock) ReadWall() time.Time { return time.Now().Add(time.Duration(c.wallOffset.Load())) }

// SetWallOffset steps the wall time to offset ahead of the host's. The monotonic time does not change.
func (c *Clock) SetWallOffset(offset time.Duration) { c.wallOffset.Store(int64(offset)) }
