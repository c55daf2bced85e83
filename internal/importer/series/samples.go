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
	line            int
	end             timestamp     // Zero if the row does not state it.
	length          time.Duration // Zero if the row does not state it.
	duration        time.Duration // From a schedule's duration column. Zero without one.
	hourNumber      int           // From a column of hour numbers; not yet part of wall. -1 without one.
	firstHourNumber int           // 0 or 1, or -1 if the row and its header do not say.
	isMarked        bool          // The file has a column that marks repeated hours.
	isRepeat        bool          // The row is marked as the second occurrence of a repeated hour.
	isDayEnd        bool          // The time of day is 24:00.
	value           float64
}

var (
	hourNumberPattern = regexp.MustCompile(`(?i)^(HE ?)?(\d\d?)(?:\.0+)?([X*]?)$`)
	meridiemPattern   = regexp.MustCompile(`(?i)\d *[AP]M\b`)
	yearFirstPattern  = regexp.MustCompile(`^[12]\d{3}[-/]\d+[-/]`)
	midnightPattern   = regexp.MustCompile(`(?i)[ T](0?0:00(:00(\.0+)?)?|12:00(:00)? AM)$`)
)

// parseSamples reads the time of every row. Without an order it takes the only valid one, or else the one that
// gives the shorter period. That says nothing if the rows state ends a day or more after their starts in both orders.
func parseSamples(data table.Table, columns layout, order DateOrder, defaultYear int) ([]sample, error) {
	if order == MonthFirst || order == DayFirst {
		return parseRows(data, columns, order, defaultYear)
	}
	if order != "" {
		return nil, fmt.Errorf("date order %q is not %q or %q", order, MonthFirst, DayFirst)
	}
	monthFirst, monthFirstErr := parseRows(data, columns, monthFirstUnlessDotted, defaultYear)
	lacksLeadingYear := func(row table.Row) bool { return !yearFirstPattern.MatchString(row.GetCell(columns.time)) }
	if !slices.ContainsFunc(data.Rows, lacksLeadingYear) {
		return monthFirst, monthFirstErr
	}
	dayFirst, dayFirstErr := parseRows(data, columns, DayFirst, defaultYear)
	if len(dayFirst) > len(monthFirst) || len(dayFirst) == len(monthFirst) && errors.Is(monthFirstErr, errInvalidDate) {
		return dayFirst, dayFirstErr
	}
	hasEqualTimes := func(a, b sample) bool { return a.wall.Equal(b.wall) && a.end.wall.Equal(b.end.wall) }
	if dayFirstErr != nil || slices.EqualFunc(monthFirst, dayFirst, hasEqualTimes) {
		return monthFirst, monthFirstErr
	}
	lastsADay := func(row sample) bool { return row.length >= day-time.Hour }
	switch comparison := cmp.Compare(measureSpan(monthFirst), measureSpan(dayFirst)); {
	case slices.ContainsFunc(monthFirst, lastsADay) && slices.ContainsFunc(dayFirst, lastsADay):
	case comparison < 0:
		return monthFirst, nil
	case comparison > 0:
		return dayFirst, nil
	}
	if columns.market.dateOrder != "" {
		return parseRows(data, columns, columns.market.dateOrder, defaultYear)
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
	if columns.isEnding {
		moveTrailingMidnights(samples)
	}
	return samples, nil
}

func parseRowTime(row table.Row, columns layout, order DateOrder, defaultYear int) (parsed sample, err error) {
	marker := strings.ToUpper(row.GetCell(columns.marker))
	parsed = sample{line: row.Line, hourNumber: -1, isMarked: marker != "", isRepeat: marker == "Y" || marker == "TRUE"}
	start, end := cutRange(row.GetCell(columns.time))
	if match := hourNumberPattern.FindStringSubmatch(row.GetCell(columns.clock)); match != nil {
		parsed.hourNumber, parsed.length = parseInteger(match[2]), time.Hour
		parsed.firstHourNumber = columns.getFirstHourNumber(match[1] != "")
		parsed.isRepeat = parsed.isRepeat || match[3] != ""
	} else if columns.clock >= 0 {
		if row.GetCell(columns.clock) == "" {
			return parsed, errors.New("the time of day is empty")
		}
		clock, endClock := cutRange(row.GetCell(columns.clock))
		start, end = joinDateAndClock(start, clock), cmp.Or(endClock, end)
		parsed.isDayEnd = strings.HasPrefix(clock, "24:")
	}
	parsed.timestamp, err = columns.parseTime(start, order, defaultYear)
	if err != nil {
		return parsed, err
	}
	if columns.period >= 0 {
		err = parsed.applyPeriod(row, columns.period)
		return parsed, err
	}
	endsEarlier := row.GetCell(columns.clock) == "02:00" && strings.HasPrefix(row.GetCell(columns.endClock), "01:")
	if endsEarlier && !columns.isExact {
		// Smart Meter Texas starts the repeated hour at the time before the clock change.
		parsed.wall = parsed.wall.Add(-time.Hour)
	}
	if columns.quarter >= 0 {
		quarter := parseInteger(row.GetCell(columns.quarter))
		if quarter < 1 || quarter > 4 || parsed.hourNumber < 0 {
			return parsed, fmt.Errorf(
				"delivery interval %q is not from 1 to 4 beside an hour number",
				row.GetCell(columns.quarter),
			)
		}
		parsed.length = time.Hour / 4
		parsed.wall = parsed.wall.Add(time.Duration(quarter-1) * parsed.length)
	}
	end = cmp.Or(end, joinDateAndClock(row.GetCell(columns.end), row.GetCell(columns.endClock)))
	if end != "" && parsed.hourNumber < 0 {
		if isClock(end) && meridiemPattern.MatchString(end) && !meridiemPattern.MatchString(start) {
			return parsed, fmt.Errorf("%q has no AM or PM, unlike its end %q; add it", start, end)
		}
		err = parsed.parseEnd(end, columns, order, defaultYear)
	}
	for _, stamp := range []*timestamp{&parsed.timestamp, &parsed.end} {
		if !stamp.hasOffset && marker != "" {
			stamp.offset, stamp.hasOffset = parseMarkerOffset(marker, columns.location)
		}
	}
	return parsed, err
}

// parseMarkerOffset reads the cell of a column with time zones. Other markers have no offset.
func parseMarkerOffset(marker string, location *time.Location) (time.Duration, bool) {
	if offset, isKnown := parseOffset(marker); isKnown || len(marker) < len("-5") || mayBeMinutes(marker) {
		return offset, isKnown
	}
	zone := cmp.Or(parseStandardTime(marker, location), parseStatedZone(marker))
	return zone.offset, zone.hasOffset
}

func joinDateAndClock(date, clock string) string {
	if date == "" || clock == "" {
		return date + clock
	}
	if serialDatePattern.MatchString(date) {
		date = parseSerialDate(date).Format(time.DateOnly)
	}
	return midnightPattern.ReplaceAllString(date, "") + " " + clock
}

// parseTime is parseTimestamp with the layout's rules. Meters and markets stamp an interval some seconds off.
func (l layout) parseTime(text string, order DateOrder, defaultYear int) (timestamp, error) {
	parsed, err := parseTimestamp(text, order, defaultYear)
	if !parsed.hasOffset {
		parsed.offset, parsed.hasOffset = l.zone.offset, l.zone.hasOffset
	}
	if !l.isExact {
		parsed.wall = parsed.wall.Round(time.Minute)
	}
	return parsed, err
}

// parseEnd sets the end and the length from a timestamp or a time of day. A time of day that is not after the
// start is on the next day, if it is midnight or less than half a day later.
func (s *sample) parseEnd(text string, columns layout, order DateOrder, defaultYear int) (err error) {
	dated := text
	if isClock(text) {
		dated = s.wall.Format(time.DateOnly) + " " + text
	}
	s.end, err = columns.parseTime(dated, order, defaultYear)
	if err != nil {
		return err
	}
	if isClock(text) && !columns.isExact {
		s.end.offset, s.end.hasOffset = s.offset, s.hasOffset
	}
	s.length = measureLength(s.timestamp, s.end, columns.location)
	if s.length <= 0 && isClock(text) && (s.length < -day/2 || s.end.wall.Equal(s.end.wall.Truncate(day))) {
		s.end.wall = s.end.wall.Add(day)
		s.length = measureLength(s.timestamp, s.end, columns.location)
	}
	if s.length <= 0 {
		return fmt.Errorf("the end %q is not after the start %s; give the end's date and time",
			text, s.wall.Format(time.DateTime))
	}
	if (s.length+time.Minute)%(5*time.Minute) == 0 && !columns.isExact {
		s.length += time.Minute // The end is the interval's last minute, as in 00:00 to 00:14.
	}
	return nil
}

// measureLength returns the time from start to end. Across a clock change in location, or in any common zone if
// that is nil, it is the shortest positive one.
func measureLength(start, end timestamp, location *time.Location) time.Duration {
	length := end.wall.Sub(start.wall)
	if start.hasOffset && end.hasOffset {
		return length - end.offset + start.offset
	}
	if length > 0 && length <= time.Hour {
		return length
	}
	locations := []*time.Location{location}
	if location == nil {
		locations = loadDaylightSavingZones()
	}
	for _, location := range locations {
		for _, from := range slices.Backward(start.listInstants(location)) {
			ends := end.listInstants(location)
			if index := slices.IndexFunc(ends, from.Before); index >= 0 && ends[index].Sub(from) != length {
				return ends[index].Sub(from)
			}
		}
	}
	return length
}

// readTimedTable reads a table whose rows must have timestamps.
func readTimedTable(input io.Reader, options Options, fileKind string) (table.Table, layout, error) {
	data, err := table.Read(input, nil)
	if err == nil && fileKind == "price" {
		err = extractAEMOPrices(&data)
	}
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

// parseCheckedSamples is parseSamples for a file whose other columns must not contradict the times.
func parseCheckedSamples(data table.Table, columns layout, order DateOrder, defaultYear int) ([]sample, error) {
	if _, period := findPeriodColumns(data); period >= 0 && columns.period < 0 && columns.clock < 0 &&
		!hasTimeOfDay(data, columns.time) {
		return nil, fmt.Errorf("column %.60q is read only as the half hours of Great Britain, with %s Europe/London; "+
			`for another market, add a column "Start"`, data.Header.GetCell(period), columns.getZoneFlag())
	}
	samples, err := parseSamples(data, columns, order, defaultYear)
	switch {
	case err != nil:
		return nil, err
	case columns.period >= 0:
		return samples, columns.checkPeriodTimes(data, samples)
	default:
		return samples, cmp.Or(columns.checkTimeColumns(data), columns.checkZoneLabels(data, samples))
	}
}

// parseZonedSamples is parseCheckedSamples for a file whose rows or options must state the time zone.
func parseZonedSamples(data table.Table, columns layout, options Options) ([]sample, error) {
	samples, err := parseCheckedSamples(data, columns, options.DateOrder, 0)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(samples, func(row sample) bool { return !row.hasOffset })
	switch {
	case index < 0:
		return samples, nil
	case columns.location == nil:
		err := fmt.Errorf(
			"line %d: the timestamp has no UTC offset; set %s",
			samples[index].line,
			columns.getZoneFlag(),
		)
		return nil, choiceError{err, columns.listZoneChoices(columns.zoneLabels, samples[index].wall)}
	default:
		return samples, cmp.Or(columns.checkStandardLabels(samples), columns.checkMarketZone(data, samples))
	}
}
