// Package statehash hashes the exported fields of any value, which are the fields that a snapshot stores.
//
// A zero field contributes nothing, and an empty slice equals a nil one. Two program versions therefore compute the
// same hash until one of them uses a field that the other lacks.
package statehash

import (
	"encoding"
	"hash/crc64"
	"math"
	"reflect"
	"slices"
	"strings"
)

// WindowLength is the number of elements of each slice that HashSample reads.
const WindowLength = 512

// sampleBudget is the number of elements that HashBoundedSample reads of an outermost slice's innermost slices.
const sampleBudget = 64 * WindowLength

var (
	checksumTable  = crc64.MakeTable(crc64.ECMA)
	containerKinds = []reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map}
)

// Hasher hashes values of one type, and keeps that type's field descriptions between calls. The zero value is ready
// for use by one goroutine.
type Hasher[T any] struct{ root field }

// Hash returns the hash of all of value.
func Hash[T any](value T) uint64 { return new(Hasher[T]).Hash(value) }

// Hash returns the hash of all of value.
func (h *Hasher[T]) Hash(value T) uint64 {
	return hashValue(&h.root, value, visitor{windowLength: math.MaxInt32})
}

// HashSample is like Hash, but reads only one window of each slice, so its cost does not grow with their lengths.
// The seed selects the windows.
func (h *Hasher[T]) HashSample(value T, seed uint64) uint64 {
	return hashValue(&h.root, value, visitor{windowLength: WindowLength, seed: seed})
}

// HashBoundedSample is like HashSample, but the elements of a window share one budget for the slices inside them. So its
// cost does not multiply with each level of nesting either.
func (h *Hasher[T]) HashBoundedSample(value T, seed uint64) uint64 {
	return hashValue(&h.root, value, visitor{windowLength: WindowLength, seed: seed, budget: sampleBudget})
}

// ListUsedFields returns the paths, such as ".Ledger.Rows.Granted", of the fields that are not zero somewhere in value.
func ListUsedFields(value any) []string {
	var root field
	hashValue(&root, value, visitor{windowLength: math.MaxInt32, listsOnly: true})
	return root.appendUsedPaths(nil)
}

// HasField reports whether T has the field at a path from ListUsedFields.
func HasField[T any](path string) bool {
	current := reflect.TypeFor[T]()
	for name := range strings.SplitSeq(strings.TrimPrefix(path, "."), ".") {
		for slices.Contains(containerKinds, current.Kind()) {
			current = current.Elem()
		}
		if current.Kind() != reflect.Struct {
			return false
		}
		member, exists := current.FieldByName(name)
		if !exists {
			return false
		}
		current = member.Type
	}
	return true
}

// field describes one struct field, for all elements of the slices and maps that lead to it.
type field struct {
	path     string
	pathHash uint64
	index    int
	isUsed   bool
	// children is filled when the first struct is visited.
	children []field
}

func (f *field) listChildren(structType reflect.Type) []field {
	if f.children != nil {
		return f.children
	}
	f.children = make([]field, 0, structType.NumField())
	for member := range structType.Fields() {
		if member.IsExported() {
			path := f.path + "." + member.Name
			child := field{path: path, pathHash: hashBytes([]byte(path)), index: member.Index[0]}
			f.children = append(f.children, child)
		}
	}
	return f.children
}

func (f *field) appendUsedPaths(paths []string) []string {
	if f.isUsed && f.path != "" {
		paths = append(paths, f.path)
	}
	for _, child := range f.children {
		paths = child.appendUsedPaths(paths)
	}
	return paths
}

// visitor sums a term for each nonzero value, so the iteration order of a map does not matter.
type visitor struct {
	windowLength int
	seed         uint64
	// budget, unless zero, bounds the elements that are read of each slice in the present value.
	budget int
	// listsOnly skips the contents of strings and byte slices.
	listsOnly bool

	sum uint64
}

func hashValue(root *field, value any, v visitor) uint64 {
	v.visitValue(root, 0, reflect.ValueOf(value))
	return v.sum
}

func hashBytes(data []byte) uint64 { return crc64.Checksum(data, checksumTable) }

// mixWords combines two words with the finalizer of SplitMix64.
func mixWords(first, second uint64) uint64 {
	word := (first+1)*0x9e3779b97f4a7c15 + second
	word = (word ^ word>>30) * 0xbf58476d1ce4e5b9
	word = (word ^ word>>27) * 0x94d049bb133111eb
	return word ^ word>>31
}

func (v *visitor) addWord(f *field, position, word uint64) {
	if word != 0 {
		f.isUsed = true
		v.sum += mixWords(f.pathHash^position, word)
	}
}

// visitValue adds value, which belongs to f. position is a hash of the indexes and keys that lead to it.
func (v *visitor) visitValue(f *field, position uint64, value reflect.Value) {
	switch kind := value.Kind(); {
	case value.CanInt():
		v.addWord(f, position, uint64(value.Int()))
	case value.CanUint():
		v.addWord(f, position, value.Uint())
	case value.IsZero():
	case kind == reflect.Struct:
		v.visitStruct(f, position, value)
	case value.CanFloat():
		v.addWord(f, position, math.Float64bits(value.Float()))
	case kind == reflect.Bool, kind == reflect.String && v.listsOnly:
		v.addWord(f, position, 1)
	case kind == reflect.Slice, kind == reflect.Array, kind == reflect.String:
		v.visitSlice(f, position, value)
	case kind == reflect.Map:
		for key, element := range value.Seq2() {
			keyPosition := mixWords(position, Hash(key.Interface()))
			v.addWord(f, ^keyPosition, 1)
			v.visitValue(f, keyPosition, element)
		}
	default: // A pointer to zero differs from a nil pointer.
		v.addWord(f, ^position, 1)
		v.visitValue(f, position, value.Elem())
	}
}

func (v *visitor) visitStruct(f *field, position uint64, value reflect.Value) {
	children := f.listChildren(value.Type())
	for index := range children {
		v.visitValue(&children[index], position, value.Field(children[index].index))
	}
	if len(children) > 0 {
		return
	}
	// A type such as time.Time has no exported field, and encodes itself.
	if marshaler, isMarshaler := reflect.TypeAssert[encoding.BinaryMarshaler](value); isMarshaler {
		data, _ := marshaler.MarshalBinary() // Writing a snapshot reports this error.
		v.addWord(f, position, hashBytes(data))
	}
}

// visitSlice adds a slice, an array or a string.
func (v *visitor) visitSlice(f *field, position uint64, value reflect.Value) {
	length := value.Len()
	if length == 0 {
		return
	}
	if value.Kind() != reflect.Array {
		v.addWord(f, position, uint64(length))
	}
	windowLength, budget := v.windowLength, v.budget
	if budget > 0 && value.Kind() == reflect.Slice {
		windowLength = min(windowLength, budget)
	}
	windowCount := (length-1)/windowLength + 1
	start := windowLength * int(mixWords(position, v.seed)%uint64(windowCount))
	end := start + min(windowLength, length-start)
	switch {
	case value.Kind() == reflect.String:
		v.addWord(f, ^position, hashBytes([]byte(value.String()[start:end])))
	case value.Kind() != reflect.Slice || value.Type().Elem().Kind() != reflect.Uint8:
		v.budget = max(budget/(end-start), min(budget, 1))
		for index := start; index < end; index++ {
			v.visitValue(f, mixWords(position, uint64(index)), value.Index(index))
		}
		v.budget = budget
	case !v.listsOnly:
		v.addWord(f, ^position, hashBytes(value.Bytes()[start:end]))
	}
}
