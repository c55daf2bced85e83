package telemetry

import (
	"cmp"
	"fmt"
	"math/bits"
	"sync"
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

// chunkValuePool holds the storage of parseChunk, which settlement calls several times for each site and interval.
var chunkValuePool = sync.Pool{New: func() any { return new([]int64) }}

// parseChunk appends the rows in data, the output of appendChunk, to rows.
func parseChunk(rows []row, data []byte) ([]row, error) {
	storage := chunkValuePool.Get().(*[]int64)
	defer chunkValuePool.Put(storage)
	values, err := parseVarintsInto(*storage, data)
	if err != nil {
		return nil, err
	}
	*storage = values
	if len(values) == 0 || values[0] < 1 || values[0] > maxChunkRowCount {
		return nil, fmt.Errorf("%w: chunk has no row count from 1 to %d", errMalformed, maxChunkRowCount)
	}
	start := len(rows)
	rows, values = append(rows, make([]row, values[0])...), values[1:]
	for column := range columnCount {
		values, err = parseColumn(rows[start:], column, values)
		if err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// parseColumn fills one column of rows from values and returns the remaining values.
func parseColumn(rows []row, column int, values []int64) ([]int64, error) {
	if len(values) < 2 || values[0] < encodingLinear || values[0] > encodingDeltaOfDelta {
		return nil, fmt.Errorf("%w: chunk column %d has no valid header", errMalformed, column)
	}
	encoding, residuals, residualCount := values[0], values[2:], len(rows)-1
	if encoding == encodingLinear {
		residualCount = 1
	}
	if len(residuals) < residualCount {
		return nil, fmt.Errorf(
			"%w: chunk column %d has %d residuals, expected %d",
			errMalformed,
			column,
			len(residuals),
			residualCount,
		)
	}
	rows[0][column] = values[1]
	var delta int64
	for index := range len(rows) - 1 {
		switch encoding {
		case encodingLinear:
			delta = residuals[0]
		case encodingDelta:
			delta = residuals[index]
		default:
			delta += residuals[index]
		}
		rows[index+1][column] = rows[index][column] + delta
	}
	return residuals[residualCount:], nil
}
