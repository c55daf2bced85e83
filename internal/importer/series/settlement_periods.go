package series

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// Great Britain numbers the half hours of a local day from 1, so the day of a clock change has 46 or 50.
const (
	settlementPeriodLength   = 30 * time.Minute
	maxSettlementPeriodCount = 50
)

// findPeriodColumns returns the columns with the date and the number of a settlement period. period is -1 for none.
func findPeriodColumns(data table.Table) (date, period int) {
	date = data.Header.FindColumn("Settlement Date", "Settlement Day", "Sett Date")
	period = data.Header.FindColumn("Settlement Period", "Sett Period", "SP")
	if date < 0 {
		date = data.Header.FindColumn("Delivery Date", "Delivery Day", "Date")
	} else if period < 0 {
		period = data.Header.FindColumn("Period")
	}
	other := data.Header.FindColumn("Period", "Half Hour", "HH Period", "HH")
	if period < 0 && other >= 0 && slices.Contains([]int{46, 48, 50}, slices.Max(listLastPeriods(data, date, other))) {
		period = other
	}
	hasClock := hasCell(data, []int{date}, func(cell string) bool {
		wall, _, _ := strings.Cut(strings.TrimSuffix(cell, "Z"), "+")
		return strings.Contains(wall, ":") && !midnightPattern.MatchString(wall)
	})
	if date < 0 || hasClock || !table.IsNumber(data.Rows[0].GetCell(period)) {
		return date, -1
	}
	return date, period
}

// listLastPeriods returns the highest number in column period for each text in column date.
func listLastPeriods(data table.Table, date, period int) []int {
	lastByDate := map[string]int{}
	for _, row := range data.Rows {
		number, _ := table.DecimalPoint.Parse(row.GetCell(period)) // applyPeriod refuses other text.
		lastByDate[row.GetCell(date)] = max(lastByDate[row.GetCell(date)], int(number))
	}
	return slices.Collect(maps.Values(lastByDate))
}

// isElexon reports whether data has the settlement periods of Great Britain. Other markets use the same names, so
// neither location, a currency nor the number of periods in a day may contradict that.
func isElexon(data table.Table, location *time.Location) bool {
	date, period := findPeriodColumns(data)
	if period < 0 {
		return false
	}
	headings := strings.Join(data.Header.Cells, " ")
	isSterling := namesSterling(headings)
	isNamed := isSterling || strings.HasPrefix(table.NormalizeName(data.Header.GetCell(date)), "sett")
	lastPeriods := listLastPeriods(data, date, period)
	isHourly := len(lastPeriods) > 1 && slices.Min(lastPeriods) >= 23 && slices.Max(lastPeriods) <= 25
	return (isLondon(location) || location.String() == "UTC" && isNamed) &&
		(isSterling || !currencies.containsAny(listWords(headings))) &&
		!isHourly && slices.Max(lastPeriods) <= maxSettlementPeriodCount
}

func namesSterling(text string) bool {
	return slices.ContainsFunc(listWords(text), func(word string) bool { return word == "gbp" || word == "£" })
}

func isLondon(location *time.Location) bool {
	return location.String() == elexonLayout.location.String() || location.String() == "GB"
}

// applyPeriod moves s from the date in row to its settlement period.
func (s *sample) applyPeriod(row table.Row, column int) error {
	number, _ := table.DecimalPoint.Parse(row.GetCell(column)) // Other text is 0, which is refused.
	midnight := time.Date(s.wall.Year(), s.wall.Month(), s.wall.Day(), 0, 0, 0, 0, elexonLayout.location)
	periodCount := int(midnight.AddDate(0, 0, 1).Sub(midnight) / settlementPeriodLength)
	if number < 1 || number > float64(periodCount) || number != float64(int(number)) {
		return fmt.Errorf("settlement period %.20q is not from 1 to %d on %s",
			row.GetCell(column), periodCount, midnight.Format(time.DateOnly))
	}
	start := midnight.Add(time.Duration(number-1) * settlementPeriodLength)
	s.timestamp, s.length = convertInstant(start), settlementPeriodLength
	s.end = convertInstant(start.Add(settlementPeriodLength))
	return nil
}

func convertInstant(instant time.Time) timestamp {
	return timestamp{wall: getWallTime(instant), offset: getOffset(instant), hasOffset: true}
}

// checkPeriodTimes refuses a start or an end that is not that of its row's settlement period, in local time or in UTC.
// Without such times, a stated UTC offset must be that of the periods.
func (l layout) checkPeriodTimes(data table.Table, samples []sample) error {
	flag, hasTimes, hasLengths := "--"+l.fileKind+"-time-column", false, l.duration >= 0
	for _, column := range findColumns(data.Header, deliveryPattern) {
		isOtherDate := func(row table.Row) bool { return row.GetCell(column) != row.GetCell(l.time) }
		if !l.isTimeSelected && !hasTimeOfDay(data, column) && slices.ContainsFunc(data.Rows, isOtherDate) {
			err := fmt.Errorf("column %.60q or column %.60q may hold the date of the settlement periods; set %s",
				data.Header.GetCell(l.time), data.Header.GetCell(column), flag)
			return choiceError{err, listColumnChoices(data, flag, []int{l.time, column})}
		}
	}
	for column := range data.Header.Cells {
		heading := data.Header.GetCell(column)
		if !isTimeName(heading) || column == l.time {
			continue
		}
		isEnd := isEndingName(heading)
		for index, row := range data.Rows {
			cell, end := cutRange(row.GetCell(column))
			expected := samples[index].timestamp
			if isEnd {
				expected = samples[index].end
			}
			hasTimes = hasTimes || strings.Contains(cell, ":")
			hasLengths = hasLengths || strings.Contains(cell, ":") && (isEnd || end != "")
			if strings.Contains(cell, ":") &&
				(!statesInstant(cell, expected) || end != "" && !statesInstant(end, samples[index].end)) {
				err := fmt.Errorf("line %d: %.60q in column %.60q does not fit settlement period %s from %s; correct "+
					"one, or set %s", row.Line, row.GetCell(column), heading, row.GetCell(l.period),
					samples[index].wall.Format("15:04"), flag)
				return choiceError{
					err,
					listColumnChoices(data, flag, append(findColumns(data.Header, startPattern), column)[:1]),
				}
			}
		}
	}
	stated := cmp.Or(l.zone, parseStatedZone(data.Rows[0].GetCell(findZoneColumn(data))))
	index := slices.IndexFunc(samples, func(row sample) bool { return row.offset != stated.offset })
	if !hasTimes && stated.hasOffset && index >= 0 {
		return fmt.Errorf("line %d: settlement periods count from midnight in %s, but the file states another time "+
			`zone; remove that statement, or add a column "Start"`, samples[index].line, l.market.location)
	}
	if blockLength := findBlockLength(samples); blockLength > 0 && !hasLengths {
		err := fmt.Errorf(
			"the settlement periods in column %.60q are %s apart, so a row may last %s or %[2]s; set %[4]s "+
				`to a column of starts for %[2]s, or add columns "Start" and "End"`,
			data.Header.GetCell(l.period),
			blockLength,
			settlementPeriodLength,
			flag,
		)
		return choiceError{err, listColumnChoices(data, flag, l.listPeriodStartColumns(data, samples))}
	}
	return nil
}

// listPeriodStartColumns returns the columns that give the starts of samples without the periods. That excludes UTC
// times that are not labelled, or that lack their own date.
func (l layout) listPeriodStartColumns(data table.Table, samples []sample) []int {
	return slices.DeleteFunc(findColumns(data.Header, ""), func(column int) bool {
		if !isTimeName(data.Header.GetCell(column)) || !hasTimeOfDay(data, column) {
			return true
		}
		hasOffset := l.getColumnOffset(data, column).hasOffset
		for index, row := range data.Rows {
			cell := row.GetCell(column)
			parsed, err := parseTimestamp(cell, DayFirst, 0)
			isInstant := err == nil && (hasOffset || parsed.hasOffset)
			if !isInstant && !statesInstant(cell, timestamp{wall: samples[index].wall}) {
				return true
			}
		}
		return false
	})
}

// findBlockLength returns the length of the hours or longer blocks for which each of samples may stand, or 0.
func findBlockLength(samples []sample) time.Duration {
	const maxBlockLength, minBlockCount = 4 * time.Hour, 3
	var step time.Duration
	for _, row := range samples {
		step = findCommonDivisor(step, row.wall.Sub(samples[0].wall).Abs())
	}
	if step == time.Hour || step%time.Hour == 0 && step <= maxBlockLength && len(samples) >= minBlockCount {
		return step
	}
	return 0
}

// statesInstant reports whether cell, a timestamp or a time of day, shows expected in its own offset or in UTC.
func statesInstant(cell string, expected timestamp) bool {
	instant := expected.wall.Add(-expected.offset)
	before := instant.Add(getOffset(instant.Add(-time.Second).In(elexonLayout.location))) // At a clock change.
	if isClock(cell) {
		cell = expected.wall.Format(time.DateOnly) + " " + cell
	}
	actual, err := parseTimestamp(cell, DayFirst, 0)
	if err != nil {
		actual, err = parseTimestamp(cell, MonthFirst, 0)
	}
	if actual.hasOffset {
		return actual.wall.Add(-actual.offset).Equal(instant)
	}
	return err == nil && slices.ContainsFunc([]time.Time{expected.wall, instant, before}, func(wall time.Time) bool {
		return actual.wall.Sub(wall)%day == 0
	})
}
