package series

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// aemoTransition is the market time until which a trading interval lasted 30 minutes. It has since lasted 5, as a
// dispatch interval always has.
var aemoTransition = time.Date(2021, time.October, 1, 0, 0, 0, 0, time.UTC)

// applyAEMOLengths moves samples from their ends to their starts, if the distance between them does not show their
// length: the report has one interval, or spans aemoTransition.
func (l *layout) applyAEMOLengths(data table.Table, samples []sample) {
	isTrading := data.Header.FindColumn("PERIODID", "PERIODTYPE") >= 0
	isLong := func(row sample) bool { return isTrading && !row.wall.After(aemoTransition) }
	spansTransition := isLong(slices.MinFunc(samples, compareWallTimes)) &&
		!isLong(slices.MaxFunc(samples, compareWallTimes))
	if l.market.name != aemoLayout.name || !l.isEnding || measureSpan(samples) > 0 && !spansTransition {
		return
	}
	for index, row := range samples {
		length := 5 * time.Minute
		if isLong(row) {
			length = 30 * time.Minute
		}
		samples[index].wall, samples[index].length = row.wall.Add(-length), length
	}
	l.isEnding = false
}

// extractAEMOPrices reduces a report of AEMO's market system to its first table with regional prices. Each table has a
// record I with the names, and records D with the values. Other files are unchanged.
func extractAEMOPrices(data *table.Table) error {
	const prefixLength = 4 // The record's type, the report, the table and its version.
	var header, current table.Row
	var rows []table.Row
	var columns []int // For each column of header, that of current.
	for _, row := range data.Rows {
		switch kind := strings.ToUpper(row.GetCell(0)); {
		case kind == "I" && len(row.Cells) > prefixLength:
			current, columns = row, nil
			if header.Cells == nil && row.FindColumn("RRP") >= 0 {
				header = row
			}
			if header.GetCell(1) == row.GetCell(1) && header.GetCell(2) == row.GetCell(2) {
				for _, name := range header.Cells[min(prefixLength, len(header.Cells)):] {
					columns = append(columns, slices.Index(row.Cells, name))
				}
			}
		case kind == "D" && columns != nil:
			cells := make([]string, len(columns))
			for index, column := range columns {
				cells[index] = row.GetCell(column)
			}
			rows = append(rows, table.Row{Line: row.Line, Cells: cells})
		case current.Cells == nil && row.Line > maxTitleRowCount:
			return nil
		}
	}
	switch {
	case len(rows) > 0:
		data.Rows = slices.Insert(rows, 0, table.Row{Line: header.Line, Cells: header.Cells[prefixLength:]})
	case current.Cells != nil && data.Rows[0].GetCell(0) == "C":
		return fmt.Errorf("the AEMO report has no rows with a column RRP; its last table is %s %s",
			current.GetCell(1), current.GetCell(2))
	}
	return nil
}
