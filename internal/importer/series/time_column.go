package series

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

const (
	startWords = `start starts starting begin beginning commencing from hb von beginn ab début debut van inicio`
	endWords   = `end ends ending ended he to until till stop finish eoi eop bis ende fin tot einde eind`
	// otherTimeWords name the time of a row's interval, or its format.
	otherTimeWords = `date dates time times timestamp datetime stamp day hour hours hr minute dt ts at local site utc gmt
		iso unix epoch ms s dst standard prevailing market nem delivery flow settlement trading operating opr dispatch
		valid schedule usage consumption energy meter read reading recorded measurement delivered received title yyyy yy
		mm dd hh ss datum zeit uhrzeit zeitstempel zeitpunkt zeitraum intervall liefer tag perioden stunde stunden heure
		horodate horodatage période tijd tijdstip fecha hora effective block window event inclusive hourdk timedk when`
)

var (
	startTimeWords = newWordSet(startWords)
	endTimeWords   = newWordSet(endWords)
	timeWords      = newWordSet(connectiveWords, intervalWords, startWords, endWords, otherTimeWords)
	// deliveryPhrases name a bound of the delivery, unlike "sale date" or "contract time".
	deliveryPhrases = strings.NewReplacer("sale start", "start", "sale end", "end", "contract start", "start",
		"contract end", "end")
	// recordTimeNames are the normalized names of the time at which a row was changed, not that of its interval.
	recordTimeNames = newWordSet(`revisiondate updatetime updatetimeutc updated updatedat lastupdated lastmodified`)
)

// listTimeWords returns the words of a heading of times, without its time zone.
func listTimeWords(heading string) []string {
	return timeWords.splitCompounds(removeNumbers(listWords(deliveryPhrases.Replace(splitWords(removeZone(heading))))))
}

// isTimeName reports whether every word of heading is known to describe the time of an interval.
func isTimeName(heading string) bool { return timeWords.containsAll(listTimeWords(heading)) }

// expandZoneCity returns a heading of times such as "Start (London)" with the name of location, if that is its city.
func expandZoneCity(heading string, location *time.Location) string {
	name := location.String()
	subject, rest, _ := strings.Cut(heading, "(")
	isCity := strings.EqualFold(rest, strings.ReplaceAll(path.Base(name), "_", " ")+")") && strings.Contains(name, "/")
	if (isCity || isLondon(location) && rest == "UK)") && subject != "" && isTimeName(subject) {
		return subject + "(" + name + ")"
	}
	return heading
}

// isEndingName reports whether the name of a column says that it holds the ends of intervals.
func isEndingName(name string) bool {
	words := listTimeWords(name)
	isEnd := timeWords.containsAll(words) && endTimeWords.containsAny(words) ||
		slices.Contains(words, "end") || slices.Contains(words, "ending")
	return isEnd && !startTimeWords.containsAny(words)
}

func hasTimeOfDay(data table.Table, column int) bool {
	return hasCell(data, []int{column}, func(cell string) bool {
		return strings.Contains(cell, ":") && !midnightPattern.MatchString(cell)
	})
}

// listTimestampColumns returns the columns whose first cell is a date, with or without a time of day.
func listTimestampColumns(data table.Table) (columns []int) {
	namedColumns := findColumns(data.Header, `date|time|start`)
	for column, cell := range data.Rows[0].Cells {
		isNumericDate := slices.Contains(namedColumns, column) && isTimeName(data.Header.GetCell(column)) &&
			len(cell) >= len("45000") && isDigits(cell[:len("45000")]) && canParseTimestamp(cell)
		if isTimestamp(cell) || isNumericDate {
			columns = append(columns, column)
		}
	}
	return columns
}

// selectTimeColumn prefers a known heading, then UTC to local times, and starts to ends. It returns -1 for none.
func (l layout) selectTimeColumn(data table.Table) int {
	preferredColumns, best, bestScore := findColumns(data.Header, startPattern+"|"+deliveryPattern), -1, -1
	for _, column := range listTimestampColumns(data) {
		heading, score := data.Header.GetCell(column), 0
		for weight, isMet := range []bool{
			strings.Contains(data.Rows[0].GetCell(column), ":"), slices.Contains(preferredColumns, column),
			!isEndingName(heading), l.getColumnOffset(data, column).hasOffset, isTimeName(heading),
		} {
			if isMet {
				score += 1 << weight
			}
		}
		if score > bestScore {
			best, bestScore = column, score
		}
	}
	return best
}

// findTimeColumns sets the columns that state the time of a row. selected is that of Options.TimeColumn, or -1.
func (l *layout) findTimeColumns(data table.Table, selected int, isEnding bool) {
	l.time, l.end, l.clock, l.endClock, l.quarter, l.period, l.duration, l.marker = selected, -1, -1, -1, -1, -1, -1, -1
	date, period := findPeriodColumns(data)
	if slices.Contains(findColumns(data.Header, deliveryPattern), selected) && !hasTimeOfDay(data, selected) {
		date = selected
	}
	if l.market.name == elexonLayout.name && (selected < 0 || selected == date) {
		l.time, l.period, l.isStart = date, period, true
		return
	}
	header, marketEnd := data.Header, l.market.findEndColumn(data)
	isEnd := func(column int) bool {
		return column >= 0 && column == marketEnd || isEndingName(header.GetCell(column))
	}
	if cell := data.Rows[0].GetCell(selected); clockPattern.MatchString(cell) || hourNumberPattern.MatchString(cell) {
		l.time, l.clock = l.selectTimeColumn(data), selected
	} else if selected < 0 && marketEnd >= 0 {
		l.time = marketEnd
	} else if selected < 0 {
		l.time = l.selectTimeColumn(data)
	}
	if l.clock < 0 && !hasTimeOfDay(data, l.time) {
		l.clock, l.quarter = findClockColumn(data, isEnd), findColumn(header, `^deliveryinterval$`)
	}
	isStart := func(column int) bool { return startTimeWords.containsAny(listTimeWords(header.GetCell(column))) }
	l.isEnding = isEnding || isEnd(l.time) || isEnd(l.clock)
	l.isStart = isStart(l.clock) || l.clock < 0 && isStart(l.time)
	l.zone = cmp.Or(l.getColumnOffset(data, l.clock), l.getColumnOffset(data, l.time))
	if !l.zone.hasOffset {
		l.marker = findZoneColumn(data)
		_, hasOffset := parseMarkerOffset(strings.ToUpper(data.Rows[0].GetCell(l.marker)), l.location)
		if flagColumn := findColumn(header, `^(dstflag|repeatedhourflag)$`); flagColumn >= 0 && !hasOffset {
			l.marker = flagColumn
		}
	}
	for column, name := range header.Cells {
		if l.isEnding || !isEnd(column) || !isTimeName(name) {
			continue
		}
		index := slices.IndexFunc(data.Rows, func(row table.Row) bool { return row.GetCell(column) != "" })
		cell, isOtherZone := data.Rows[max(index, 0)].GetCell(column), l.getColumnOffset(data, column) != l.zone
		switch {
		case isClock(cell) && !isOtherZone:
			l.endClock = column
		case isTimestamp(cell) && (!isOtherZone || l.clock >= 0 && !strings.Contains(cell, ":")),
			table.IsNumber(cell) && !isOtherZone && canParseTimestamp(cell):
			l.end = column
		}
	}
}

// isClock reports whether cell is one time of day.
func isClock(cell string) bool {
	_, end := cutRange(cell)
	return end == "" && clockPattern.MatchString(cell)
}

// findClockColumn returns the column with the time of day or the hour number, or -1. It prefers starts to ends.
func findClockColumn(data table.Table, isEnding func(column int) bool) int {
	var clockColumns []int
	for column, cell := range data.Rows[0].Cells {
		if clockPattern.MatchString(cell) {
			clockColumns = append(clockColumns, column)
		}
	}
	header := table.Row{Cells: make([]string, len(data.Header.Cells))}
	for column, name := range data.Header.Cells {
		header.Cells[column] = removeZone(name)
	}
	hourColumns := findColumns(header,
		`^(hour|hr)end|^he$`, `^(delivery|opr|start)?(hour|hr)(beginning|begin|starting|start)?$|^hb$`)
	clockColumns = prefer(clockColumns, func(column int) bool { return !isEnding(column) })
	return append(preferNames(data.Header, slices.Concat(hourColumns, clockColumns), startPattern), -1)[0]
}

// checkTimeColumns refuses detected times if a word of their heading is unknown, or another column states other times.
func (l layout) checkTimeColumns(data table.Table) error {
	if l.isTimeSelected || l.market.name != "" {
		return nil
	}
	flag := "--" + l.fileKind + "-time-column"
	for _, column := range listTimestampColumns(data) {
		isRecordTime := recordTimeNames[table.NormalizeName(data.Header.GetCell(column))]
		if column != l.time && column != l.end && !isRecordTime && !l.agreesWithColumn(data, column) {
			first := data.Rows[0]
			err := fmt.Errorf(
				"line %d: %q in column %d, %.60q, or column %.60q may hold the time of the interval; set %s",
				first.Line,
				first.GetCell(column),
				column+1,
				data.Header.GetCell(column),
				data.Header.GetCell(l.time),
				flag,
			)
			return choiceError{err, listColumnChoices(data, flag, []int{l.time, column})}
		}
	}
	for _, column := range []int{l.clock, l.time} {
		heading := data.Header.GetCell(column)
		// AEMO's times under this name are ends, and Elexon's are starts.
		isSettlementTime := l.clock < 0 && table.NormalizeName(heading) == "settlementdate" && !l.isEnding
		if isTimeName(heading) && !isSettlementTime {
			continue
		}
		choices, endingFlag := listColumnChoices(data, flag, []int{column}), "--"+l.fileKind+"-interval-ending"
		if _, end := cutRange(data.Rows[0].GetCell(column)); end == "" && l.end < 0 && l.endClock < 0 && !l.isEnding {
			choices = append(choices, flagSet{choices[0][0], {name: endingFlag}})
		}
		return choiceError{
			fmt.Errorf("column %d, %.60q, is not known to hold the starts or the ends of intervals; set "+
				"%s, and for ends also %s", column+1, heading, flag, endingFlag),
			choices,
		}
	}
	return nil
}

// agreesWithColumn reports whether column gives the leading rows the same starts as l does. A column with a known
// heading also agrees if its zone is unknown, and one with only dates if it cannot be the date of the rows' times.
func (l layout) agreesWithColumn(data table.Table, column int) bool {
	const maxRowCount = 50
	data.Rows = data.Rows[:min(len(data.Rows), maxRowCount)]
	heading, other := l.getHeading(data, column), layout{unitRow: l.unitRow, location: l.location}
	other.findTimeColumns(data, column, false)
	if !strings.Contains(data.Rows[0].GetCell(column), ":") && !hasTimeOfDay(data, column) &&
		!table.IsNumber(data.Rows[0].GetCell(column)) {
		isDelivery := func(column int) bool {
			return slices.Contains(findColumns(data.Header, startPattern+"|"+deliveryPattern), column)
		}
		if other.clock < 0 && l.clock < 0 || isDelivery(l.time) && !isDelivery(column) {
			return true
		}
	}
	location, label := cmp.Or(l.location, time.UTC), parseStatedZone(heading).label
	for _, order := range []DateOrder{MonthFirst, DayFirst} {
		starts, first := l.listStarts(data, order, location)
		otherStarts, otherFirst := other.listStarts(data, order, location)
		hasOtherClock := l.location == nil || label != "" && (!isZoneLabel(label, location, first.wall) ||
			standardAbbreviations[strings.ToLower(label)])
		if first.hasOffset != otherFirst.hasOffset && hasOtherClock && isTimeName(heading) {
			return true
		}
		if starts != nil && slices.EqualFunc(starts, otherStarts, func(instants, others []time.Time) bool {
			return len(instants) == 0 || slices.ContainsFunc(instants, func(instant time.Time) bool {
				return slices.ContainsFunc(others, instant.Equal)
			})
		}) {
			return true
		}
	}
	return false
}

// listStarts returns the possible starts of each row, and the first row's sample. starts is nil after an error.
func (l layout) listStarts(
	data table.Table,
	order DateOrder,
	location *time.Location,
) (starts [][]time.Time, _ sample) {
	samples, err := parseRows(data, l, order, 2000)
	if err != nil {
		return nil, sample{}
	}
	_, shift, _ := measureIntervals(samples, location, l.isEnding) // Without a step, an end stands for its start.
	for _, row := range samples {
		starts = append(starts, findStarts(row, location, shift))
	}
	return starts, samples[0]
}
