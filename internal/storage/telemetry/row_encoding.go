package telemetry

import (
	"encoding/binary"
	"fmt"

	"zephra.example/zephra/internal/protocol/codec"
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

// readPlainRow advances current by the output of appendPlainRow.
func readPlainRow(r *codec.Reader, current *row) {
	for column := range current {
		current[column] += r.ReadInt()
	}
}

// readCompactRow advances current by the output of appendCompactRow.
func readCompactRow(r *codec.Reader, current *row) {
	mask := r.ReadUint()
	if mask>>columnCount != 0 {
		r.Fail()
	}
	for bit, column := range maskColumns {
		current[column] += usualStep[column]
		if mask&(1<<bit) != 0 {
			current[column] += r.ReadInt()
		}
	}
}

// parseRows appends to rows the compact rows in data, the first of which follows the zero row.
func parseRows(rows []row, data []byte) ([]row, error) {
	var current row
	reader := codec.Reader{Data: data}
	for len(reader.Data) > 0 {
		readCompactRow(&reader, &current)
		rows = append(rows, current)
	}
	if reader.HasFailed {
		return nil, fmt.Errorf("%w: row %d is truncated", errMalformed, len(rows)-1)
	}
	return rows, nil
}
