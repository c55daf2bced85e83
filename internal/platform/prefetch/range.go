//go:build amd64 || arm64

package prefetch

import "unsafe"

// prefetchRange prefetches each 64-byte cache line of the size bytes at start.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, size uintptr)
