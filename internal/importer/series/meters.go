package series

import (
	"fmt"
	"regexp"
	"slices"

	"zephra.example/zephra/internal/importer/table"
)

var meterColumnPattern = regexp.MustCompile(
	`^(meter|nmi|mpan|mprn|ean|esiid|cups|account|service point|site)( ?(id|no|name|serial|number))*$`)

// findMeterColumn returns the column that distinguishes the meters which share an interval, or -1. The header names
// it, or it distinguishes otherwise equal readings throughout the file. With a selectedMeter, the header suffices.
func (r readings) findMeterColumn(data table.Table, rowSamples []sample, selectedMeter string) int {
	isMeterColumn := make([]bool, countColumns(data))
	for column := range isMeterColumn {
		isMeterColumn[column] = meterColumnPattern.MatchString(splitWords(data.Header.GetCell(column)))
	}
	source, firstIndexes, differenceCounts := r.channels[0], map[intervalKey]int{}, make([]int, len(isMeterColumn))
	for index, row := range source.rows {
		key := rowSamples[row].getIntervalKey()
		firstIndex, isRepeated := firstIndexes[key]
		if !isRepeated {
			firstIndexes[key] = index
			continue
		}
		for column, isNamed := range isMeterColumn {
			isEqual := data.Rows[row].GetCell(column) == data.Rows[source.rows[firstIndex]].GetCell(column)
			if isEqual || data.Header.GetCell(column) == source.name {
				continue
			}
			if source.values[index] == source.values[firstIndex] {
				differenceCounts[column]++
			}
			if isNamed || 2*differenceCounts[column] >= len(source.rows) {
				return column
			}
		}
	}
	if selectedMeter != "" {
		return slices.Index(isMeterColumn, true)
	}
	return -1
}

// selectMeterRows returns the rows whose cell in column is meter.
func selectMeterRows(data table.Table, column int, meter string) (rows []table.Row, _ error) {
	var meters []string
	for _, row := range data.Rows {
		meters = append(meters, row.GetCell(column))
		if row.GetCell(column) == meter {
			rows = append(rows, row)
		}
	}
	if meter == "" || len(rows) == 0 {
		slices.Sort(meters)
		meters = slices.Compact(meters)
		err := fmt.Errorf("column %.60q identifies the meters %s; set --load-meter to one of them",
			data.Header.GetCell(column), listNames(meters))
		return nil, choiceError{err, listChoices("--load-meter", meters...)}
	}
	return rows, nil
}
