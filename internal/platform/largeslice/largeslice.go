// Package largeslice copies slices in steps. The runtime cannot preempt one copy, so a collection that starts or ends
// during it stops every goroutine, for up to seconds with an element for each of a million sites. See
// journal/million-sites.md.
package largeslice

import "reflect"

// stepByteCount takes about 1 ms to copy into new pages.
const stepByteCount = 1 << 20

// Grow is slices.Grow.
func Grow[S ~[]E, E any](values S, count int) S {
	if len(values)+count <= cap(values) {
		return values
	}
	grown := make(S, len(values), max(len(values)+count, len(values)+len(values)/4))
	Copy(reflect.ValueOf(grown), reflect.ValueOf(values))
	return grown
}

// Extend appends count zero values.
func Extend[S ~[]E, E any](values S, count int) S {
	if len(values)+count <= cap(values) {
		return append(values, make(S, count)...)
	}
	return Grow(values, count)[:len(values)+count] // New memory is zero already.
}

// Copy is reflect.Copy for two slices of equal length.
func Copy(target, source reflect.Value) {
	step := max(stepByteCount/max(int(source.Type().Elem().Size()), 1), 1)
	if source.Len() <= step {
		reflect.Copy(target, source)
		return
	}
	for first := 0; first < source.Len(); first += step {
		reflect.Copy(target.Slice(first, min(first+step, source.Len())), source.Slice(first, source.Len()))
	}
}
