package series

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// maxAwardValue bounds the megawatts and the prices of an award file.
const maxAwardValue = 1e6

// awardColumns is the one layout of an award file. The first two and one of the next two are required.
var awardColumns = []string{"start", "end", "up_mw", "down_mw", "price"}

// AwardRow is one interval of a capacity award.
type AwardRow struct {
	Start, End   time.Time
	UpMW, DownMW float64
	// Price is nil for an empty cell.
	Price *float64

	line int
}

// ReadAward returns the rows of an award file that hold any power, by start. location, which may be nil, applies to the
// timestamps without a UTC offset.
func ReadAward(input io.Reader, location *time.Location) (rows []AwardRow, _ error) {
	data, err := table.Read(input, func(row table.Row) bool { return row.FindColumn(awardColumns[0]) >= 0 })
	if err != nil {
		return nil, err
	}
	columns, err := findAwardColumns(data.Header)
	if err != nil {
		return nil, err
	}
	format := data.DetectNumberFormat(columns[2:]...)
	if format == table.UnknownSeparator && data.Delimiter == ',' {
		format = table.DecimalPoint
	}
	for _, source := range data.Rows {
		row, err := parseAwardRow(source, columns, format, location)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", source.Line, err)
		}
		rows = append(rows, row)
	}
	slices.SortStableFunc(rows, func(x, y AwardRow) int { return x.Start.Compare(y.Start) })
	for index := 1; index < len(rows); index++ {
		if rows[index].Start.Before(rows[index-1].End) {
			return nil, fmt.Errorf("line %d overlaps line %d", rows[index].line, rows[index-1].line)
		}
	}
	rows = slices.DeleteFunc(rows, func(row AwardRow) bool { return row.UpMW+row.DownMW == 0 })
	if len(rows) == 0 {
		return nil, errors.New("no row has an up_mw or a down_mw above 0")
	}
	return rows, nil
}

// findAwardColumns returns the column of each of awardColumns, or -1.
func findAwardColumns(header table.Row) (columns []int, _ error) {
	for _, name := range awardColumns {
		columns = append(columns, header.FindColumn(name))
	}
	if columns[0] < 0 || columns[1] < 0 || max(columns[2], columns[3]) < 0 {
		return nil, errors.New("expected a header with the columns start, end, up_mw, down_mw and optionally price")
	}
	for column, name := range header.Cells {
		if name != "" && !slices.Contains(columns, column) {
			return nil, fmt.Errorf("line %d: the column %.60q is unknown or repeated, expected only %v",
				header.Line, name, awardColumns)
		}
	}
	return columns, nil
}

func parseAwardRow(
	source table.Row, columns []int, format table.NumberFormat, location *time.Location,
) (row AwardRow, err error) {
	row.line = source.Line
	for column, cell := range source.Cells {
		if cell != "" && !slices.Contains(columns, column) {
			return row, fmt.Errorf("the cell %.40q has no heading", cell)
		}
	}
	for index, target := range []*time.Time{&row.Start, &row.End} {
		if *target, err = parseInstant(source.GetCell(columns[index]), location); err != nil {
			return row, fmt.Errorf("%s: %w", awardColumns[index], err)
		}
	}
	if !row.End.After(row.Start) {
		return row, errors.New("end is not after start")
	}
	var price float64
	for index, target := range []*float64{&row.UpMW, &row.DownMW, &price} {
		cell, name := source.GetCell(columns[2+index]), awardColumns[2+index]
		if *target, err = format.Parse(cmp.Or(cell, "0")); err != nil {
			return row, fmt.Errorf("%s: %w", name, err)
		}
		if *target < 0 || *target > maxAwardValue {
			return row, fmt.Errorf("%s is %.40s, expected 0 to %.0f", name, cell, maxAwardValue)
		}
		if target == &price && cell != "" {
			row.Price = &price
		}
	}
	return row, nil
}

// parseInstant refuses a timestamp that can mean two instants.
func parseInstant(text string, location *time.Location) (time.Time, error) {
	monthFirst, monthError := parseTimestamp(text, MonthFirst, minYear)
	dayFirst, dayError := parseTimestamp(text, DayFirst, minYear)
	parsed := monthFirst
	switch {
	case monthError != nil && dayError != nil:
		return time.Time{}, monthError
	case monthError != nil:
		parsed = dayFirst
	case dayError == nil && monthFirst != dayFirst:
		return time.Time{}, fmt.Errorf("%q may start with the day or the month; write it like 2027-07-15 17:00", text)
	}
	if parsed.wall.Year() == minYear {
		return time.Time{}, fmt.Errorf("%q has no year", text)
	}
	if location == nil && !parsed.hasOffset {
		return time.Time{}, fmt.Errorf("%q has no UTC offset; add one, or give the time zone of the file", text)
	}
	instants := parsed.listInstants(cmp.Or(location, time.UTC))
	if len(instants) != 1 {
		return time.Time{}, fmt.Errorf(
			"clocks in %s show %q %d times; add its UTC offset",
			location,
			text,
			len(instants),
		)
	}
	return instants[0], nil
}
