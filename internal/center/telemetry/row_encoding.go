package telemetry

import (
	"encoding/binary"
	"fmt"
)

// usualStep is the expected difference between a site's successive rows. It is part of the log's format.
var usualStep = row{columnTime: 2000, columnSequence: 1, columnSampledAt: 20}

// maskColumns lists the column of each bit in a compact row's mask. Those that usually change fit its first byte.
var maskColumns = [columnCount]int{
	columnTime, columnClockOffset, columnCharge, columnPower, columnLoad, columnCharged, columnDischarged,
	columnSampledAt, columnFlags, columnSequence, columnBootID, columnMeterEpoch,
}

// appendPlainRow encodes each column's difference from previous, and advances previous to next.
func appendPlainRow(data []byte, previous *row, next row) []byte {
	for column, value := range next {
		data = binary.AppendVarint(data, value-previous[column])
	}
	*previous = next
	return data
}

// appendCompactRow encodes a mask of the columns that differ from previous plus usualStep, and those differences.
// It advances previous to next.
func appendCompactRow(data []byte, previous *row, next row) []byte {
	var residuals [columnCount]int64
	var mask uint64
	count := 0
	for bit, column := range maskColumns {
		if residual := next[column] - previous[column] - usualStep[column]; residual != 0 {
			residuals[count], mask = residual, mask|1<<bit
			count++
		}
	}
	*previous = next
	return appendVarints(binary.AppendUvarint(data, mask), residuals[:count]...)
}

// valueReader consumes data. After a missing or invalid value, hasFailed is set and every read returns 0.
type valueReader struct {
	data      []byte
	hasFailed bool
}

func (r *valueReader) readUint() uint64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		*r = valueReader{hasFailed: true}
		return 0
	}
	r.data = r.data[size:]
	return value
}

func (r *valueReader) readInt() int64 {
	zigzag := r.readUint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (r *valueReader) readUint32() uint32 {
	const size = 4
	if len(r.data) < size {
		*r = valueReader{hasFailed: true}
		return 0
	}
	value := binary.LittleEndian.Uint32(r.data)
	r.data = r.data[size:]
	return value
}

// readPlainRow advances current by the output of appendPlainRow.
func (r *valueReader) readPlainRow(current *row) {
	for column := range current {
		current[column] += r.readInt()
	}
}

// readCompactRow advances current by the output of appendCompactRow.
func (r *valueReader) readCompactRow(current *row) {
	mask := r.readUint()
	if mask>>columnCount != 0 {
		*r = valueReader{hasFailed: true}
	}
	for bit, column := range maskColumns {
		current[column] += usualStep[column]
		if mask&(1<<bit) != 0 {
			current[column] += r.readInt()
		}
	}
}

// parseRows appends to rows the compact rows in data, the first of which follows the zero row.
func parseRows(rows []row, data []byte) ([]row, error) {
	var current row
	reader := valueReader{data: data}
	for len(reader.data) > 0 {
		reader.readCompactRow(&current)
		rows = append(rows, current)
	}
	if reader.hasFailed {
		return nil, fmt.Errorf("%w: row %d is truncated", errMalformed, len(rows)-1)
	}
	return rows, nil
}
