package series

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// sample is a parsed row.
type sample struct {
	timestamp
	line       int
	length     time.Duration // Zero if the row does not state it.
	hourNumber int           // From a column of hour numbers; not yet part of wall. -1 without one.
	isRepeat   bool          // The row is marked as the second occurrence of a repeated hour.
	value      float64
}

var (
	hourNumberPattern = regexp.MustCompile(`(?i)^(?:HE ?)?(\d\d?)(?:\.0+)?([X*]?)$`)
	yearFirstPattern  = regexp.MustCompile(`^[12]\d{3}[-/]\d+[-/]`)
	midnightPattern   = regexp.MustCompile(`(?i)[ T](0?0:00(:00)?|12:00(:00)? AM)$`)
)

// parseSamples reads the time of every row. Without an order it takes the only valid one, or else the one that
// gives the shorter period.
func parseSamples(data table.Table, columns layout, order DateOrder, defaultYear int) ([]sample, error) {
	if order == MonthFirst || order == DayFirst {
		return parseRows(data, columns, order, defaultYear)
	}
	if order != "" {
		return nil, fmt.Errorf("date order %q is not %q or %q", order, MonthFirst, DayFirst)
	}
	monthFirst, monthFirstErr := parseRows(data, columns, MonthFirst, defaultYear)
	if !slices.ContainsFunc(data.Rows, func(row table.Row) bool { return !yearFirstPattern.MatchString(row.GetCell(columns.time)) }) {
		return monthFirst, monthFirstErr
	}
	dayFirst, dayFirstErr := parseRows(data, columns, DayFirst, defaultYear)
	if len(dayFirst) > len(monthFirst) {
		return dayFirst, dayFirstErr
	}
	if dayFirstErr != nil || slices.EqualFunc(monthFirst, dayFirst, func(a, b sample) bool { return a.wall.Equal(b.wall) }) {
		return monthFirst, monthFirstErr
	}
	switch cmp.Compare(measureSpan(monthFirst), measureSpan(dayFirst)) {
	case -1:
		return monthFirst, nil
	case 1:
		return dayFirst, nil
	}
	if columns.dateOrder != "" {
		return parseRows(data, columns, columns.dateOrder, defaultYear)
	}
	return nil, fmt.Errorf("line %d: date %q may start with the month or the day; set --%s-date-order to %s or %s",
		data.Rows[0].Line, data.Rows[0].GetCell(columns.time), columns.fileKind, MonthFirst, DayFirst)
}

func compareWallTimes(a, b sample) int { return a.wall.Compare(b.wall) }

func measureSpan(samples []sample) time.Duration {
	return slices.MaxFunc(samples, compareWallTimes).wall.Sub(slices.MinFunc(samples, compareWallTimes).wall)
}

// parseRows returns, with an error, the samples before the invalid row.
func parseRows(data table.Table, columns layout, order DateOrder, defaultYear int) ([]sample, error) {
	samples := make([]sample, 0, len(data.Rows))
	for _, row := range data.Rows {
		parsed, err := parseRowTime(row, columns, order, defaultYear)
		if err != nil {
			return samples, fmt.Errorf("line %d: %w", row.Line, err)
		}
		samples = append(samples, parsed)
	}
	return samples, nil
}

func parseRowTime(row table.Row, columns layout, order DateOrder, defaultYear int) (parsed sample, err error) {
	marker := strings.ToUpper(row.GetCell(columns.marker))
	parsed = sample{line: row.Line, hourNumber: -1, isRepeat: marker == "Y" || marker == "TRUE"}
	start, end := cutRange(row.GetCell(columns.time))
	if match := hourNumberPattern.FindStringSubmatch(row.GetCell(columns.clock)); match != nil {
		parsed.hourNumber, parsed.length = parseInteger(match[1]), time.Hour
		parsed.isRepeat = parsed.isRepeat || match[2] != ""
	} else if columns.clock >= 0 {
		if row.GetCell(columns.clock) == "" {
			return parsed, errors.New("the time of day is empty")
		}
		clock, _ := cutRange(row.GetCell(columns.clock))
		start = midnightPattern.ReplaceAllString(start, "") + " " + clock
	}
	parsed.timestamp, err = parseTimestamp(start, order, defaultYear)
	if err != nil {
		return parsed, err
	}
	if row.GetCell(columns.clock) == "02:00" && strings.HasPrefix(row.GetCell(columns.endClock), "01:") {
		parsed.wall = parsed.wall.Add(-time.Hour) // Smart Meter Texas starts the repeated hour at the time before the clock change.
	}
	if !parsed.hasOffset && marker != "" {
		parsed.offset, parsed.hasOffset = parseOffset(marker)
	}
	parsed.hasOffset = parsed.hasOffset || columns.isUTC
	if columns.quarter >= 0 {
		quarter := parseInteger(row.GetCell(columns.quarter))
		if quarter < 1 || quarter > 4 || parsed.hourNumber < 0 {
			return parsed, fmt.Errorf("delivery interval %q is not from 1 to 4 beside an hour number", row.GetCell(columns.quarter))
		}
		parsed.length = time.Hour / 4
		parsed.wall = parsed.wall.Add(time.Duration(quarter-1) * parsed.length)
	}
	end = cmp.Or(end, row.GetCell(columns.end))
	if end != "" {
		endTime, err := parseTimestamp(end, order, defaultYear)
		if err != nil {
			return parsed, err
		}
		parsed.length = endTime.wall.Sub(parsed.wall)
		if parsed.length <= 2*time.Hour {
			// A clock change inside the interval shifts its end by an hour.
			parsed.length = cmp.Or((parsed.length+time.Hour)%time.Hour, time.Hour)
		}
		if (parsed.length+time.Minute)%(5*time.Minute) == 0 {
			parsed.length += time.Minute // The end is the interval's last minute, as in 00:00 to 00:14.
		}
	}
	return parsed, nil
}

// applyHourNumbers moves each sample to the start of its numbered hour. Numbers start at 1 unless a 0 occurs.
// On a day with a clock change they are wall clock hours, or elapsed hours if the day ends with hour 23 or 25.
func applyHourNumbers(samples []sample, location *time.Location) error {
	firstNumber, lastNumbers := 1, map[time.Time]int{}
	for _, row := range samples {
		date := row.wall.Truncate(day)
		firstNumber, lastNumbers[date] = min(firstNumber, row.hourNumber), max(lastNumbers[date], row.hourNumber)
	}
	for index := range samples {
		row := &samples[index]
		date := row.wall.Truncate(day)
		midnight := time.Date(date.Year(), date.Month(), date.Day(), 0, 0, 0, 0, location)
		hourCount := int(midnight.AddDate(0, 0, 1).Sub(midnight).Hours())
		if row.hourNumber < 0 || row.hourNumber-firstNumber >= max(hourCount, 24) {
			return fmt.Errorf("line %d: the hour is not a number from %d to %d", row.line, max(firstNumber, 0), max(firstNumber, 0)+23)
		}
		if hourCount != 24 && lastNumbers[date]-firstNumber+1 == hourCount {
			row.offset, row.hasOffset = getOffset(midnight), true
		}
		row.wall = row.wall.Add(time.Duration(row.hourNumber-firstNumber) * time.Hour)
	}
	return nil
}

// readTimedTable reads a table whose rows must have timestamps.
func readTimedTable(input io.Reader, options Options, fileKind string) (table.Table, layout, error) {
	data, err := table.Read(input, nil)
	if err != nil {
		return data, layout{}, err
	}
	columns, err := findLayout(&data, options, fileKind)
	if err == nil && columns.time < 0 {
		err = fmt.Errorf("line %d: timestamp such as 2024-03-31 14:00 expected among %s",
			data.Rows[0].Line, listNames(data.Rows[0].Cells))
	}
	return data, columns, err
}

// parseZonedSamples is parseSamples for a file whose rows or options must state the time zone.
func parseZonedSamples(data table.Table, columns layout, options Options) ([]sample, error) {
	samples, err := parseSamples(data, columns, options.DateOrder, 0)
	index := slices.IndexFunc(samples, func(row sample) bool { return !row.hasOffset })
	if err == nil && index >= 0 && options.Location == nil {
		err = fmt.Errorf("line %d: the timestamp has no UTC offset; set --%s-time-zone",
			samples[index].line, columns.fileKind)
	}
	return samples, err
}
