// Package hugepages backs the heap of a process with huge pages. A process that visits thousands of sites in turn
// otherwise misses the TLB at nearly every access. See journal/large-runs-on-one-machine.md.
package hugepages

import (
	"context"
	"slices"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const collapseInterval = 2 * time.Second

// heapObject is in the first mapping of the heap.
var heapObject = slices.Clone([]byte{0})

// CollapseHeap asks the kernel for huge pages whenever the heap has grown, until ctx ends. The resident memory then
// includes the heap's free pages. It has no effect where the kernel refuses.
func CollapseHeap(ctx context.Context) {
	var previousEnd uintptr
	for ticks := time.Tick(collapseInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if start, end := findHeap(); end != previousEnd {
			previousEnd = end
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
		}
	}
}

// findHeap returns the bounds of the mapping that holds the heap, or zero.
func findHeap() (start, end uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	mappings, _ := self.ProcMaps()
	address := uintptr(unsafe.Pointer(&heapObject[0]))
	index := slices.IndexFunc(
		mappings,
		func(m *procfs.ProcMap) bool { return m.StartAddr <= address && address < m.EndAddr },
	)
	if index < 0 {
		return 0, 0
	}
	return mappings[index].StartAddr, mappings[index].EndAddr
}
