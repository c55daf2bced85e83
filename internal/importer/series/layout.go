package series

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// Options override what the readers infer from a file. Every field is optional.
type Options struct {
	Location         *time.Location // Time zone of the result, and of timestamps that state none.
	TimeColumn       string
	ValueColumn      string
	ZoneColumn       string
	Zone             string // The pricing zone, node or meter to read from a file that has several.
	DateOrder        DateOrder
	IsEnding         bool   // Timestamps mark the end of their interval.
	Unit             string // The unit of the values, such as kWh or cents/kWh.
	DecimalSeparator string // "point" or "comma".
	IsRealTime       bool   // The caller expects real-time prices, and otherwise day-ahead prices.
	ChecksMarket     bool   // Refuses prices that the file attributes to the other market.
}

// layout holds the column indexes of a table, -1 where absent.
type layout struct {
	time           int // A timestamp, a date, or a range "start - end".
	end            int // The end timestamp or date, beside a start.
	clock          int // The time of day or the hour number, beside a date.
	endClock       int // The time of day at which the interval ends.
	duration       int // The length of the interval.
	quarter        int // The quarter of the hour, from 1.
	period         int // The number of a settlement period, beside a date.
	marker         int // A time zone abbreviation, or Y in the second occurrence of a repeated hour.
	isEnding       bool
	isStart        bool           // The header says that the times are starts.
	isTimeSelected bool           // An option names the column of the times.
	isLocal        bool           // The heading of the times says that they are local.
	isExact        bool           // Times keep their seconds, and an end is never an interval's last minute.
	location       *time.Location // Nil if it is unknown.
	zone           statedZone     // The fixed UTC offset of the timestamps that state none, if there is one.
	zoneCaption    string         // The caption, or the name of a zone, that states a fixed offset.
	zoneLabels     []string       // The names of a local time zone in the headings or captions.
	// ambiguousOffsets must equal the offset of location at each local timestamp.
	ambiguousOffsets []captionOffset
	notes            []string // What was taken from the captions.
	appliedLines     []int    // The lines of those captions.
	unitRow          table.Row
	step             time.Duration // Zero until the timestamps of a load are parsed.
	captions         []table.Row   // The rows above the header and below the data.
	cellUnits        map[cellPosition]string
	fileKind         string // "load", "price" or "schedule", as in the names of flags.
	market           marketLayout
}

// These patterns match the normalized names of columns.
const (
	startPattern      = `start|begin|^(hb|from|von)`
	deliveryPattern   = `^(delivery|flow)(date|day)`
	zoneColumnPattern = `^(timezone|zeitzone|tz)(name|id|code|from|von)?$|^(utc|gmt|tz|timezone)offset$|^timestandard$`
)

// maxTitleRowCount bounds the search for a unit or for interval columns.
const maxTitleRowCount = 50

var (
	clockPattern = regexp.MustCompile(`(?i)^\d\d?:\d\d(:\d\d)? *([AP]M)?( *(-|–|to) *\d\d?:\d\d.*)?$`)
	// timeColumnPattern matches the result of splitWords for the name of a column of timestamps.
	timeColumnPattern = regexp.MustCompile(`\b(date|datum|time|start|begin|end|from|period|interval|hour|delivery)`)
	// partialTimePattern matches a cell with a time of day, or one that starts like a date.
	partialTimePattern = regexp.MustCompile(`\d:\d\d|^\d+[-/.]\w+[-/.]\d`)
	// titleTimePattern matches a date, a year, or a time of day that is not a UTC offset.
	titleTimePattern = regexp.MustCompile(`\d[-/.]\w+[-/.]\d|\b20\d\d\b|(^|[^-+−–\d])\d\d?:\d\d`)
	// rangePattern and clockRangePattern have a group for a start and a group for an end.
	rangePattern      = regexp.MustCompile(`(?i)^(.*?) (?:-|–|to) (.+)$`)
	clockRangePattern = regexp.MustCompile(`(?i)^(\d\d?:\d\d(?::\d\d)? *(?:[AP]M)?)[-–](\d\d?:\d\d.*)$`)
)

// findColumns returns the columns whose normalized name matches the first of patterns that has a match.
func findColumns(header table.Row, patterns ...string) []int {
	var columns []int
	for _, pattern := range patterns {
		expression := regexp.MustCompile(pattern)
		for column, name := range header.Cells {
			if expression.MatchString(table.NormalizeName(name)) {
				columns = append(columns, column)
			}
		}
		if len(columns) > 0 {
			break
		}
	}
	return columns
}

// findColumn returns the first result of findColumns, or -1.
func findColumn(header table.Row, patterns ...string) int {
	return append(findColumns(header, patterns...), -1)[0]
}

// requireColumn returns the only column called name, or else the column whose number, from 1, is name.
func requireColumn(data table.Table, name string) (int, error) {
	matches := findColumns(data.Header, "^"+table.NormalizeName(name)+"$")
	matches = prefer(matches, func(column int) bool { return data.Header.Cells[column] == name })
	switch number := parseInteger(name); {
	case len(matches) == 1:
		return matches[0], nil
	case len(matches) > 1:
		return 0, fmt.Errorf("columns %d and %d are both named %q; give the number of one",
			matches[0]+1, matches[1]+1, name)
	case number >= 1 && number <= countColumns(data):
		return number - 1, nil
	default:
		return 0, fmt.Errorf("no column is named %q; the header is %s", name, listNames(data.Header.Cells))
	}
}

func countColumns(data table.Table) int { return max(len(data.Header.Cells), len(data.Rows[0].Cells)) }

// cutRange splits a cell such as "START to END". end is empty for any other cell.
func cutRange(cell string) (start, end string) {
	if strings.Contains(cell, " - ") || strings.ContainsAny(cell, "–oO") {
		if match := rangePattern.FindStringSubmatch(cell); match != nil {
			if !strings.Contains(match[1], ":") && clockPattern.MatchString(match[2]) {
				return strings.Replace(cell, " - ", " ", 1), "" // A date and its time of day.
			}
			return match[1], match[2]
		}
	}
	if match := clockRangePattern.FindStringSubmatch(cell); match != nil {
		return strings.TrimSpace(match[1]), match[2]
	}
	return cell, ""
}

func listNames(names []string) string {
	const limit = 20
	if len(names) > limit {
		return fmt.Sprintf("%.60q and %d more", names[:limit], len(names)-limit)
	}
	return fmt.Sprintf("%.60q", names)
}

// isTimestamp excludes dates that are plain numbers.
func isTimestamp(cell string) bool { return !table.IsNumber(cell) && canParseTimestamp(cell) }

func canParseTimestamp(cell string) bool {
	start, _ := cutRange(cell)
	return slices.ContainsFunc([]DateOrder{MonthFirst, DayFirst}, func(order DateOrder) bool {
		_, err := parseTimestamp(start, order, 2000)
		return err == nil
	})
}

// findLayout reduces data to its header and at least one data row, and returns its time columns.
func findLayout(data *table.Table, options Options, fileKind string) (layout, error) {
	if err := unpivotDays(data, options.Zone, fileKind != "load"); err != nil {
		return layout{}, err
	}
	cellUnits := cutCellUnits(data.Rows)
	edgeCount := min(len(data.Rows), maxTitleRowCount)
	edgeRows := slices.Concat(data.Rows[:edgeCount], data.Rows[max(len(data.Rows)-edgeCount, edgeCount):])
	unitRow, err := splitHeader(data)
	if err != nil {
		return layout{}, err
	}
	for column, heading := range data.Header.Cells {
		data.Header.Cells[column] = expandZoneCity(heading, options.Location)
	}
	columns, selected := layout{unitRow: unitRow, cellUnits: cellUnits, fileKind: fileKind}, -1
	if columns.isTimeSelected = options.TimeColumn != ""; columns.isTimeSelected {
		selected, err = requireColumn(*data, expandZoneCity(options.TimeColumn, options.Location))
	}
	if err := cmp.Or(err, checkMeridiemColumn(*data)); err != nil {
		return layout{}, err
	}
	expandHourRanges(*data)
	columns.market = findMarket(*data, options.Location, fileKind)
	columns.location = cmp.Or(options.Location, columns.market.location)
	columns.findTimeColumns(*data, selected, options.IsEnding)
	firstLine, lastLine := cmp.Or(data.Header.Line, data.Rows[0].Line), data.Rows[len(data.Rows)-1].Line
	columns.captions = slices.DeleteFunc(edgeRows, func(row table.Row) bool {
		return row.Line >= firstLine && row.Line <= lastLine
	})
	columns.findZones(*data)
	columns.applyFixedZone()
	if columns.period < 0 {
		err = columns.applyEndingCaption(*data)
	}
	return columns, err
}

// splitHeader finds the first data row, and makes the widest row above it the header. Of equally wide
// rows, such as names and units, it prefers the first. It drops the rows after the last data row that hold
// a total or no number. It returns the row between the header and the data, if there is one.
func splitHeader(data *table.Table) (unitRow table.Row, _ error) {
	first := slices.IndexFunc(data.Rows, func(row table.Row) bool {
		return slices.ContainsFunc(row.Cells, table.IsNumber) && slices.ContainsFunc(row.Cells, isTimestamp)
	})
	findTimestampColumn := func(row int) int { return slices.IndexFunc(data.Rows[row].Cells, isTimestamp) }
	for first > 0 && findTimestampColumn(first-1) == findTimestampColumn(first) {
		first-- // A leading row without a value.
	}
	for _, marksData := range []func(string) bool{isClock, table.IsNumber} { // The dates may be numbers.
		if first < 0 {
			first = slices.IndexFunc(data.Rows, func(row table.Row) bool {
				return slices.ContainsFunc(row.Cells, table.IsNumber) && slices.ContainsFunc(row.Cells, marksData)
			})
		}
	}
	if first < 0 {
		return unitRow, errors.New("the file has no row with a number")
	}
	header, headerWidth := -1, 0
	namesValue := func(row table.Row) bool { return findColumn(row, `kw|mw|price|load`) >= 0 }
	for index, row := range data.Rows[:first] {
		width := countFilledCells(row)
		followsTitle := headerWidth > 1 && isWideTitle(data.Rows[header], row, data.Rows[first])
		winsTie := header >= 0 && width == headerWidth && namesValue(row) && !namesValue(data.Rows[header])
		losesHeading := winsTie && width > 1 && (qualifiesTimes(data.Rows[header], data.Rows[first]) ||
			slices.ContainsFunc(data.Rows[header].Cells[1:], isOutflowName))
		if (followsTitle || losesHeading) && !slices.ContainsFunc(data.Rows[header].Cells, isTitleValue) {
			return unitRow, fmt.Errorf("lines %d and %d may each be the header; remove one, or merge them",
				data.Rows[header].Line, row.Line)
		}
		if width > headerWidth || headerWidth == 1 || followsTitle || winsTie {
			header, headerWidth = index, width
		}
	}
	last := len(data.Rows) - 1
	for last > first && isFooter(data.Rows[last]) {
		last--
	}
	data.Rows = data.Rows[:last+1]
	if header >= 0 {
		for first > header+1 && hasValue(data.Rows[first-1]) {
			first-- // A leading row with an invalid timestamp.
		}
		if first > header+1 {
			unitRow = data.Rows[header+1]
		}
		data.Rows = slices.Delete(data.Rows, header+1, first)
		data.SetHeader(header)
	}
	return unitRow, nil
}

func countFilledCells(row table.Row) int {
	return len(slices.DeleteFunc(slices.Clone(row.Cells), func(cell string) bool { return cell == "" }))
}

// qualifiesTimes reports whether the cell of row above dataRow's timestamp names an end, or briefly a zone.
func qualifiesTimes(row, dataRow table.Row) bool {
	const maxWordCount = 2 // A longer text is read as a caption.
	name := row.GetCell(slices.IndexFunc(dataRow.Cells, isTimestamp))
	return isEndingName(name) ||
		len(listWords(name)) <= maxWordCount && parseStatedZone(splitWords(name)) != statedZone{}
}

// isOutflowName reports whether cell names an export or a generation, and nothing else.
func isOutflowName(cell string) bool {
	return parseDirection(cell).isOutflow() && isFlowName(cell)
}

// isTitleValue reports whether cell is a number or has a date or a time of day, which a column's name does not.
func isTitleValue(cell string) bool {
	return table.IsNumber(cell) || titleTimePattern.MatchString(cell)
}

// isWideTitle reports whether row may be a title with more cells than the header, laterRow. Only laterRow names the
// column in which dataRow has its timestamp.
func isWideTitle(row, laterRow, dataRow table.Row) bool {
	column := slices.IndexFunc(dataRow.Cells, isTimestamp)
	namesTimes := func(row table.Row) bool {
		name := splitWords(row.GetCell(column))
		return timeColumnPattern.MatchString(name) && !strings.Contains(name, "zone")
	}
	width := countFilledCells(laterRow)
	return countFilledCells(row) > width && width >= countFilledCells(dataRow) && namesTimes(laterRow) &&
		!namesTimes(row)
}

// hasValue reports whether row has a number, or a number with a unit beside what may be an invalid time.
func hasValue(row table.Row) bool {
	index := slices.IndexFunc(row.Cells, func(cell string) bool {
		_, suffix := cutUnit(cell)
		return suffix != ""
	})
	return slices.ContainsFunc(row.Cells, table.IsNumber) ||
		index >= 0 &&
			slices.ContainsFunc(slices.Concat(row.Cells[:index], row.Cells[index+1:]), partialTimePattern.MatchString)
}

func isFooter(row table.Row) bool {
	return !slices.ContainsFunc(row.Cells, isTimestamp) &&
		(!hasValue(row) || findColumn(row, `total|^sum$|^average$`) >= 0)
}

func (l layout) isTimeColumn(column int) bool {
	return slices.Contains([]int{l.time, l.end, l.clock, l.endClock, l.quarter, l.period, l.duration, l.marker}, column)
}

// findNumericColumns returns the columns that have a number and are no part of the time.
func (l layout) findNumericColumns(data table.Table) (columns []int) {
	for column := range countColumns(data) {
		hasNumber := func(row table.Row) bool { return table.IsNumber(row.GetCell(column)) }
		if !l.isTimeColumn(column) && slices.ContainsFunc(data.Rows, hasNumber) {
			columns = append(columns, column)
		}
	}
	return prefer(columns, func(column int) bool { return !isRowIndex(data, column) })
}

// isRowIndex reports whether column is the unnamed first one with which a data frame numbers its rows from 0 or 1.
func isRowIndex(data table.Table, column int) bool {
	first := parseInteger(data.Rows[0].GetCell(column))
	isUnnamed := slices.Contains([]string{"", "unnamed0", "index"}, table.NormalizeName(data.Header.GetCell(column)))
	return column == 0 && isUnnamed && first <= 1 && len(data.Rows) > 1 &&
		data.Rows[len(data.Rows)-1].GetCell(column) == strconv.Itoa(first+len(data.Rows)-1)
}

// preferNames returns those of columns that match the first of patterns with a match, or else all of them.
func preferNames(header table.Row, columns []int, patterns ...string) []int {
	for _, pattern := range patterns {
		isOther := func(column int) bool { return !slices.Contains(columns, column) }
		if matches := slices.DeleteFunc(findColumns(header, pattern), isOther); len(matches) > 0 {
			return matches
		}
	}
	return columns
}

func newColumnError(data table.Table, candidates []int, flag string) error {
	err := fmt.Errorf("%d columns could hold the values; set %s to a name of the header %s, or to a column number",
		len(candidates), flag, listNames(data.Header.Cells))
	return choiceError{err, listColumnChoices(data, flag, candidates)}
}

func joinCells(row table.Row) string { return strings.TrimSpace(strings.Join(row.Cells, " ")) }
