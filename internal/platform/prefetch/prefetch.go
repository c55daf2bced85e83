// Package prefetch starts to load memory into the CPU's cache, and does not wait for it. A loop that first prefetches
// the state of several sites overlaps their cache misses. A prefetch is no access, so it needs no lock and cannot
// fault. See journal/overload.md.
package prefetch

import (
	"reflect"
	"unsafe"
)

// maxSliceSize bounds the bytes of one slice. The CPU detects a longer sequential read by itself.
const maxSliceSize = 512

// Value prefetches what pointer points to. It may be nil.
func Value[T any](pointer *T) {
	if pointer != nil {
		prefetchRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
	}
}

// Distance is the number of items by which a loop with little work for each should prefetch ahead.
const Distance = 8

// Indexed prefetches the element of table that indexes names Distance after position, if there is one.
func Indexed[T any, Index ~uint32](table []T, indexes []Index, position int) {
	if position+Distance < len(indexes) {
		Value(&table[indexes[position+Distance]])
	}
}

// Slice prefetches the storage of slice, including its spare capacity.
func Slice[T any](slice []T) {
	if cap(slice) > 0 {
		first := unsafe.SliceData(slice)
		prefetchRange(unsafe.Pointer(first), min(uintptr(cap(slice))*unsafe.Sizeof(*first), maxSliceSize))
	}
}

// Interface prefetches the start of a value that an interface holds by pointer.
func Interface(value any) {
	if reflected := reflect.ValueOf(value); reflected.Kind() == reflect.Pointer {
		prefetchRange(reflected.UnsafePointer(), 1)
	}
}
