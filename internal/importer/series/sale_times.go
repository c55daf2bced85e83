package series

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// durationPattern matches the normalized name of a column with the length of each row's interval.
const durationPattern = `duration|length|^resolution|^dauer|^(interval|period)?(hours|hrs|minutes|mins|seconds)$|` +
	`^(interval|period)(h|min|sec)$`

var (
	durationUnitPattern = regexp.MustCompile(`\b(?:(h)(?:ours?|rs?)?|(m)(?:ins?|inutes?)?|(s)(?:ecs?|econds?)?)\b`)
	// durationHeadingPattern matches a heading in which nothing qualifies the unit. It has a group for the unit in each
	// of its forms.
	durationHeadingPattern = regexp.MustCompile(`(?:^|duration|length|resolution|dauer|^interval|^period)` +
		`(?: of \pL+)?\W*(?:in |decimal )?(\pL+)\W*$|^(\pL+) (?:duration|length)$`)
	// clockDurationPattern matches a duration such as 1:30 or 1:30:00.
	clockDurationPattern = regexp.MustCompile(`^(\d+):([0-5]\d)(?::([0-5]\d))?$`)
	minutesSuffixPattern = regexp.MustCompile(` ?min(ute)?s?$`)
	minutesFormatPattern = regexp.MustCompile(`(^|[^:a-z])(mm?|min):(ss?|sec)\b`)
)

// convertClockDuration rewrites a duration such as 1:30 for time.ParseDuration. It leaves unchanged any other text, and
// one that contradicts the unit or the format in heading.
func convertClockDuration(text, heading, unit string) string {
	match := clockDurationPattern.FindStringSubmatch(text)
	switch isMinutesFormat := minutesFormatPattern.MatchString(heading); {
	case match == nil || isMinutesFormat && match[3] != "":
		return text
	case isMinutesFormat:
		return match[1] + "m" + match[2] + "s"
	case match[3] == "" && unit != "" && unit[0] != 'h':
		return text
	default:
		return match[1] + "h" + match[2] + "m0" + match[3] + "s"
	}
}

// parseDurations sets the length of each of samples that has a value from the duration column, if there is one.
func parseDurations(data table.Table, columns layout, samples []sample) error {
	if columns.duration < 0 {
		return nil
	}
	heading := splitWords(columns.getHeading(data, columns.duration))
	suffix := durationUnitPattern.FindString(heading)
	var numberUnit string
	if match := durationHeadingPattern.FindStringSubmatch(heading); match != nil {
		numberUnit = durationUnitPattern.FindString(match[1] + match[2])
	}
	for index, row := range data.Rows {
		cell := row.GetCell(columns.duration)
		if math.IsNaN(samples[index].value) || cell == "" && !samples[index].end.wall.IsZero() {
			continue
		}
		text := convertClockDuration(strings.ToLower(strings.TrimPrefix(cell, "PT")), heading, suffix)
		if table.IsNumber(cell) && numberUnit != "" {
			text += numberUnit[:1]
		}
		length, err := time.ParseDuration(minutesSuffixPattern.ReplaceAllString(text, "m"))
		if err != nil || length < time.Second || columns.isEnding {
			return fmt.Errorf(
				"line %d: %q is not a duration such as 90m beside a start; give its unit, or replace the "+
					`column with one named "end"`,
				row.Line,
				cell,
			)
		}
		samples[index].length, samples[index].duration = length, length
	}
	return nil
}

// resolveSales returns the samples that have a value. In a file that states no lengths, each row lasts for the usual
// distance between rows.
func (f *File) resolveSales(samples []sample, location *time.Location, isEnding bool) ([]Sale, error) {
	step, shift, err := measureIntervals(samples, location, isEnding)
	statesLengths := slices.MaxFunc(samples, compareLengths).length > 0
	if err != nil && (!statesLengths || samples[0].hourNumber >= 0) {
		return nil, err
	}
	if !statesLengths {
		f.addNote("the file has one time in each row, so each row was taken to last %s", step)
	}
	if samples[0].wall.After(samples[len(samples)-1].wall) {
		slices.Reverse(samples)
	}
	origin := samples[0].wall
	if step > time.Hour/4 {
		origin = origin.Truncate(day) // Rows at 17:15 and 18:15 may be two quarter hours.
	}
	var sales []Sale
	rowCounts, visitCounts := map[time.Time]int{}, map[time.Time]int{}
	for _, row := range samples {
		rowCounts[row.wall]++
	}
	for _, row := range samples {
		starts, occurrence := findStarts(row, location, shift), visitCounts[row.wall]
		visitCounts[row.wall]++
		if math.IsNaN(row.value) {
			continue
		}
		switch {
		case len(starts) == 0:
			return nil, newSkippedTimeError(row.line, row.wall, location)
		case len(starts) > 1 && rowCounts[row.wall] != len(starts) && !row.isMarked:
			return nil, newRepeatedTimeError(row.line, row.wall, location)
		case statesLengths && row.length == 0:
			return nil, fmt.Errorf("line %d has no end, unlike other lines; add it", row.line)
		case !statesLengths && row.wall.Sub(origin)%step != 0:
			return nil, fmt.Errorf("line %d: %s does not fit the file's intervals of %s; state the end of each row in "+
				`a column named "end"`, row.line, row.wall.Format(time.DateTime), step)
		}
		sale := Sale{Start: starts[min(occurrence, len(starts)-1)].In(location), PowerKW: row.value, line: row.line}
		sale.End = sale.Start.Add(step)
		if statesLengths {
			sale.End, err = resolveEnd(row, sale.Start)
			if err != nil {
				return nil, err
			}
		}
		if err := checkSaleTimes(sale, row.duration); err != nil {
			return nil, err
		}
		sales = append(sales, sale)
	}
	return sales, nil
}

// checkSaleTimes refuses a time that a schedule cannot hold, and a nonzero duration that is not the sale's length.
func checkSaleTimes(sale Sale, duration time.Duration) error {
	for _, instant := range []time.Time{sale.Start, sale.End} {
		if instant.Nanosecond() != 0 {
			return fmt.Errorf("line %d: %s has a fraction of a second; give whole seconds",
				sale.line, instant.Format(time.RFC3339Nano))
		}
	}
	if length := sale.End.Sub(sale.Start); duration != 0 && duration != length {
		return fmt.Errorf("line %d: the duration is %s, but the end is %s after the start; correct or remove one",
			sale.line, duration, length)
	}
	return nil
}

// checkSharedOffset refuses a row in which only one time has a UTC offset, unless the other time is the same instant
// with that offset as in location.
func checkSharedOffset(row sample, location *time.Location) error {
	stated, other := row.timestamp, row.end
	if other.hasOffset {
		stated, other = other, stated
	}
	if !stated.hasOffset || other.hasOffset ||
		slices.ContainsFunc(other.listInstants(location), other.wall.Add(-stated.offset).Equal) {
		return nil
	}
	return fmt.Errorf("line %d: %s has no UTC offset, unlike the other time of its row; add it",
		row.line, other.wall.Format(time.DateTime))
}

// resolveEnd returns the end of a row that states its length or its end. An end at the moment of a clock change may
// be written with the time before the change.
func resolveEnd(row sample, start time.Time) (time.Time, error) {
	if row.end.wall.IsZero() {
		return start.Add(row.length), nil
	}
	if err := checkSharedOffset(row, start.Location()); err != nil {
		return time.Time{}, err
	}
	ends := slices.DeleteFunc(row.end.listInstants(start.Location()),
		func(end time.Time) bool { return !end.After(start) })
	if len(ends) == 1 {
		return ends[0], nil
	}
	if before := findInstants(row.end.wall.Add(-1), start.Location()); len(before) == 1 && before[0].After(start) {
		return before[0].Add(1), nil
	}
	if len(ends) == 0 {
		return time.Time{}, newSkippedTimeError(row.line, row.end.wall, start.Location())
	}
	return time.Time{}, newRepeatedTimeError(row.line, row.end.wall, start.Location())
}

func newRepeatedTimeError(line int, wall time.Time, location *time.Location) error {
	return fmt.Errorf("line %d: the clock change in time zone %s gives %s two meanings; add its UTC offset",
		line, location, wall.Format(time.DateTime))
}
