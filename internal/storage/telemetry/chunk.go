package telemetry

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"zephra.example/zephra/internal/protocol/codec"
)

// compareRows orders rows by (time, boot ID, sequence).
func compareRows(a, b row) int {
	if a[columnTime] != b[columnTime] {
		return cmp.Compare(a[columnTime], b[columnTime])
	}
	return cmp.Or(
		cmp.Compare(uint64(a[columnBootID]), uint64(b[columnBootID])),
		cmp.Compare(uint64(a[columnSequence]), uint64(b[columnSequence])))
}

// The encodings of a chunk's column. Each starts with the column's first value.
const (
	// encodingLinear stores the one difference that all successive values have.
	encodingLinear = iota
	// encodingDelta stores each value's difference from its predecessor.
	encodingDelta
	// encodingDeltaOfDelta stores the change of that difference.
	encodingDeltaOfDelta
)

// maxChunkRowCount bounds the rows in a chunk, and thus the memory that decoding one requires.
const maxChunkRowCount = 4096

// appendChunk encodes 1 to maxChunkRowCount rows column by column. Pebble's block compression
// then removes the redundancy in the mostly small, repeated residuals.
func appendChunk(data []byte, rows []row) []byte {
	data = appendVarints(data, int64(len(rows)))
	deltas := make([]int64, len(rows)-1)
	for column := range columnCount {
		for index := range deltas {
			deltas[index] = rows[index+1][column] - rows[index][column]
		}
		data = appendColumn(data, rows[0][column], deltas)
	}
	return data
}

// appendColumn selects the encoding whose residuals have the fewest significant bits. It overwrites deltas.
func appendColumn(data []byte, first int64, deltas []int64) []byte {
	if len(deltas) == 0 {
		return appendVarints(data, encodingDelta, first)
	}
	deltaBits, changeBits := 0, 0
	for index := 1; index < len(deltas); index++ {
		deltaBits += countBits(deltas[index])
		changeBits += countBits(deltas[index] - deltas[index-1])
	}
	if changeBits == 0 {
		return appendVarints(data, encodingLinear, first, deltas[0])
	}
	if deltaBits <= changeBits {
		return appendVarints(appendVarints(data, encodingDelta, first), deltas...)
	}
	for index := len(deltas) - 1; index > 0; index-- {
		deltas[index] -= deltas[index-1]
	}
	return appendVarints(appendVarints(data, encodingDeltaOfDelta, first), deltas...)
}

// countBits returns the length of value in zigzag encoding.
func countBits(value int64) int { return bits.Len64(uint64(value<<1 ^ value>>63)) }

// columnSet has a bit for each column.
type columnSet uint

const allColumns columnSet = 1<<columnCount - 1

// parseChunk appends the rows in data, the output of appendChunk, to rows.
func parseChunk(rows []row, data []byte) ([]row, error) { return parseColumns(rows, data, allColumns) }

// parseColumns is parseChunk, but leaves arbitrary values in the columns that are not in columns.
func parseColumns(rows []row, data []byte, columns columnSet) ([]row, error) {
	reader := codec.Reader{Data: data}
	rowCount := reader.ReadInt()
	if rowCount < 1 || rowCount > maxChunkRowCount {
		return nil, fmt.Errorf("%w: chunk has no row count from 1 to %d", errMalformed, maxChunkRowCount)
	}
	start := len(rows)
	rows = slices.Grow(rows, int(rowCount))[:start+int(rowCount)]
	for column := range columnCount {
		encoding, first := reader.ReadInt(), reader.ReadInt()
		switch {
		case encoding < encodingLinear || encoding > encodingDeltaOfDelta:
			reader.Fail()
		case columns&(1<<column) != 0:
			readColumn(&reader, rows[start:], column, encoding, first)
		case encoding == encodingLinear:
			reader.ReadInt()
		default:
			skipVarints(&reader, int(rowCount)-1)
		}
		if reader.HasFailed {
			return nil, fmt.Errorf("%w: chunk column %d is truncated, or has no valid encoding", errMalformed, column)
		}
	}
	return rows, nil
}

// readColumn fills one column of rows from its first value and the residuals in reader.
func readColumn(reader *codec.Reader, rows []row, column int, encoding, value int64) {
	var delta int64
	if encoding == encodingLinear {
		delta = reader.ReadInt()
		for index := range rows {
			rows[index][column], value = value, value+delta
		}
		return
	}
	rows[0][column] = value
	data, offset := reader.Data, 0
	for index := 1; index < len(rows); index++ {
		var residual int64
		if offset < len(data) && data[offset] < 0x80 { // Most residuals take one byte.
			residual, offset = int64(data[offset]>>1)^-int64(data[offset]&1), offset+1
		} else {
			var size int
			if residual, size = binary.Varint(data[offset:]); size <= 0 {
				reader.Fail()
				return
			}
			offset += size
		}
		if encoding == encodingDelta {
			delta = 0
		}
		delta += residual
		value += delta
		rows[index][column] = value
	}
	reader.Data = data[offset:]
}

// skipVarints counts the bytes that end a varint, 8 at a time while possible.
func skipVarints(reader *codec.Reader, count int) {
	const wordSize, highBits = 8, 0x8080808080808080
	data := reader.Data
	for ; count >= wordSize && len(data) >= wordSize; data = data[wordSize:] {
		count -= bits.OnesCount64(^binary.LittleEndian.Uint64(data) & highBits)
	}
	for ; count > 0 && len(data) > 0; data = data[1:] {
		count -= int(^data[0] >> 7)
	}
	if reader.Data = data; count > 0 {
		reader.Fail()
	}
}
