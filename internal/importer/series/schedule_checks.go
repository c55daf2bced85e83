package series

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

// scopeColumnPattern matches the normalized name of a column that says where the power is sold.
const scopeColumnPattern = `^(region|zone|site|siteid)$`

// limitScopeColumnPattern is scopeColumnPattern for a limit file.
const limitScopeColumnPattern = scopeColumnPattern + `|^(group|scope)$`

// listScopes returns the nonempty cells of the first row in the columns that match scopePattern.
func listScopes(data table.Table, scopePattern string) (scopes []string) {
	for _, column := range findColumns(data.Header, scopePattern) {
		if scope := data.Rows[0].GetCell(column); scope != "" {
			scopes = append(scopes, scope)
		}
	}
	return scopes
}

// checkScheduleColumns refuses a file with a column that could change the meaning of a sale if it were read.
func checkScheduleColumns(data table.Table, columns layout, samples []sample, scopePattern string) error {
	first := data.Rows[0]
	for _, region := range findColumns(data.Header, scopePattern) {
		for _, row := range data.Rows {
			if !strings.EqualFold(row.GetCell(region), first.GetCell(region)) {
				return fmt.Errorf("line %d: %q differs from %q in line %d; a schedule has one scope, so split the file",
					row.Line, row.GetCell(region), first.GetCell(region), first.Line)
			}
		}
	}
	if column := findUnreadTimeColumn(data, columns, samples); column >= 0 {
		return fmt.Errorf("line %d: %q in column %d may be part of the sale's time; give dates and times of day in "+
			`two columns named "start" and "end"`, first.Line, first.GetCell(column), column+1)
	}
	if !columns.isEnding && columns.duration < 0 && new(File).detectEnding(data, columns, samples) {
		last := data.Rows[len(data.Rows)-1]
		err := fmt.Errorf(`line %d: the times up to %q may be starts or ends; name their column "start" or "end"`,
			last.Line, joinDateAndClock(last.GetCell(columns.time), last.GetCell(columns.clock)))
		return choiceError{err, []flagSet{{{name: "--schedule-interval-ending"}}}}
	}
	return checkDeliveryDates(columns, samples)
}

// findUnreadTimeColumn returns a column that may state a part of a row's time and that was not read, or -1. The same
// time in UTC beside a local one is no such column.
func findUnreadTimeColumn(data table.Table, columns layout, samples []sample) int {
	if columns.duration >= 0 || slices.ContainsFunc(samples, func(row sample) bool { return !row.end.wall.IsZero() }) {
		return -1
	}
	header, first := data.Header, data.Rows[0]
	startColumns := findColumns(header, startPattern)
	subdivisions := findColumns(header, `^(min|minute|quarter|quarterhour|qh|interval|period)$`)
	headingZone := cmp.Or(columns.getColumnOffset(data, columns.clock), columns.getColumnOffset(data, columns.time))
	for column, cell := range first.Cells {
		isEnd := isEndingName(header.GetCell(column))
		isTime, isSameZone := clockPattern.MatchString(cell) || isTimestamp(cell),
			columns.getColumnOffset(data, column) == headingZone
		switch {
		case column == columns.time || column == columns.clock:
		case isEnd && !columns.isEnding,
			slices.Contains(startColumns, column) && (table.IsNumber(cell) || isTime && columns.isEnding),
			slices.Contains(subdivisions, column) && samples[0].hourNumber >= 0,
			clockPattern.MatchString(cell) && isSameZone:
			return column
		}
	}
	return -1
}
