package series

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

// intervalColumnPattern matches a column name such as "HE 1", "Hour 1", "00:15" or "00:00-00:15".
var intervalColumnPattern = regexp.MustCompile(
	`(?i)^(?:(?:HE|HR?|Hour)[ _]?(\d\d?)|(\d\d?:\d\d(?::00)? *(?:[AP]M)?)(?: *- *\d\d?:\d\d)?)$`)

// findIntervalColumns returns the range of columns that name the intervals of a day. It is empty unless row has at
// least 24.
func findIntervalColumns(row table.Row) (from, to int) {
	if len(row.Cells) <= 24 {
		return 0, 0
	}
	from = max(slices.IndexFunc(row.Cells, intervalColumnPattern.MatchString), 0)
	for to = from; intervalColumnPattern.MatchString(row.GetCell(to)); {
		to++
	}
	if to-from < 24 {
		return 0, 0
	}
	return from, to
}

// unpivotDays converts rows with one column for each interval of a day into one row for each interval. Other
// tables are unchanged. The date is in the row or, in MISO's reports, alone in a title row above it.
// With keepsEmpty, an empty cell under a time of day becomes a row too, so that it shows the intervals' length.
func unpivotDays(data *table.Table, zone string, keepsEmpty bool) error {
	headerIndex := slices.IndexFunc(data.Rows[:min(len(data.Rows), maxTitleRowCount)], func(row table.Row) bool {
		from, _ := findIntervalColumns(row)
		return from > 0
	})
	if headerIndex < 0 {
		return nil
	}
	header := data.Rows[headerIndex]
	from, to := findIntervalColumns(header)
	var clocks []string
	for _, name := range header.Cells[from:to] {
		clocks = append(clocks, intervalColumnPattern.ReplaceAllString(name, "$1$2"))
	}
	if last := &clocks[len(clocks)-1]; midnightPattern.MatchString(" " + *last) {
		*last = "24:00"
	}
	clockName := "Hour Beginning"
	if parseInteger(clocks[0]) == 1 || clocks[len(clocks)-1] == "24:00" {
		clockName = "Hour Ending"
	}
	header.Cells = slices.Concat(header.Cells[:from], []string{"Title Date", clockName, "Interval Value"})
	rows, titleDate := append(slices.Clone(data.Rows[:headerIndex]), header), ""
	hasZone := func(row table.Row) bool {
		return slices.ContainsFunc(row.Cells, func(cell string) bool { return strings.EqualFold(cell, zone) })
	}
	isFiltered := zone != "" && slices.ContainsFunc(data.Rows, hasZone)
	for index, row := range data.Rows {
		if row.GetCell(0) == strings.Join(row.Cells, "") && isTimestamp(row.GetCell(0)) {
			titleDate = row.GetCell(0)
		}
		if index <= headerIndex || len(row.Cells) <= from || isFiltered && !hasZone(row) ||
			!slices.ContainsFunc(row.Cells[from:], table.IsNumber) {
			continue
		}
		if (len(rows)+len(clocks))*from > 4*maxIntervalCount {
			return fmt.Errorf(
				"line %d: the file has more than %d values; set --zone or split the file",
				row.Line,
				len(rows),
			)
		}
		date := titleDate
		if slices.ContainsFunc(row.Cells[:from], isTimestamp) {
			date = ""
		}
		for offset, clock := range clocks {
			if value := row.GetCell(from + offset); value != "" || keepsEmpty && isClock(clock) {
				rows = append(
					rows,
					table.Row{
						Line:  row.Line,
						Cells: slices.Concat(row.Cells[:from], []string{date, clock, value}),
					},
				)
			}
		}
	}
	data.Rows = rows
	return nil
}
