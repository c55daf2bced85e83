package series

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// DateOrder says how to read a date such as 01/02/2024. The zero value infers it from the file.
type DateOrder string

// The date orders.
const (
	MonthFirst DateOrder = "mdy"
	DayFirst   DateOrder = "dmy"
	// monthFirstUnlessDotted is for inference: by convention, a date with points starts with the day.
	monthFirstUnlessDotted DateOrder = "inferred"
)

const (
	day              = 24 * time.Hour
	minYear, maxYear = 1970, 2200
)

var errInvalidDate = errors.New("is not a valid date and time")

// timestamp is a parsed cell.
type timestamp struct {
	wall      time.Time // The wall clock value, labelled UTC.
	offset    time.Duration
	hasOffset bool
}

var (
	timestampPattern = regexp.MustCompile(`^(?:(?:MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*,? +)?` +
		`(\d{8}|(?:\d+|[A-Z]{3,})[-/. ]+(?:\d+|[A-Z]{3,})(?:[-/., ]+\d+)??)` +
		`(?:(?:T|[, ]+)(\d\d?):(\d\d)(?::(\d\d(?:\.\d+)?))? *([AP]M)?` +
		` *\(?([A-Z]{1,4}|[-+]\d\d:?\d\d)?\)?| *\(?([A-Z]{1,4}|[-+]\d\d:\d\d)\)?)?$`)
	dateFieldPattern = regexp.MustCompile(`\d+|[A-Z]+`)
	// shortOffsetPattern matches a UTC offset without minutes.
	shortOffsetPattern = regexp.MustCompile(`:\d\d[-+]\d\d$`)
	// serialDatePattern matches a spreadsheet's day count, for the years 1982 to 2064.
	serialDatePattern = regexp.MustCompile(`^[345]\d{4}(\.\d+)?$`)
	// unixTimePattern matches Unix seconds or milliseconds, for the years 2001 to 2065.
	unixTimePattern = regexp.MustCompile(`^([12]\d{9})(000)?$`)
	serialDateEpoch = time.Date(1899, time.December, 30, 0, 0, 0, 0, time.UTC)
	monthNames      = strings.Fields("JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC")
	offsetHours     = map[string]time.Duration{
		"Z":    0,
		"UTC":  0,
		"GMT":  0,
		"WET":  0,
		"WEST": 1,
		"BST":  1,
		"CET":  1,
		"CEST": 2,
		"MEZ":  1,
		"MESZ": 2,
		"EET":  2,
		"EEST": 3,
		"AEST": 10,
		"AEDT": 11,
		"EDT":  -4,
		"EST":  -5,
		"CDT":  -5,
		"CST":  -6,
		"MDT":  -6,
		"MST":  -7,
		"PDT":  -7,
		"PST":  -8,
	}
)

// parseTimestamp reads a date with an optional time and UTC offset. defaultYear applies to a date without a year.
func parseTimestamp(text string, order DateOrder, defaultYear int) (timestamp, error) {
	if wall, err := time.Parse(time.DateTime, text); err == nil && wall.Year() >= minYear && wall.Year() <= maxYear {
		return timestamp{wall: wall}, nil // The most common layout needs no regular expression.
	}
	if serialDatePattern.MatchString(text) {
		return timestamp{wall: parseSerialDate(text)}, nil
	}
	if match := unixTimePattern.FindStringSubmatch(text); match != nil {
		seconds, _ := strconv.ParseInt(match[1], 10, 64)
		return timestamp{wall: time.Unix(seconds, 0).UTC(), hasOffset: true}, nil
	}
	if shortOffsetPattern.MatchString(text) {
		text += ":00"
	}
	match := timestampPattern.FindStringSubmatch(strings.ToUpper(text))
	if match == nil {
		return timestamp{}, fmt.Errorf("%.60q is not a timestamp such as 2024-03-31 14:00", text)
	}
	year, month, dayOfMonth := parseDate(match[1], order)
	var result timestamp
	if year == 0 {
		year = defaultYear
		if year == 0 {
			return timestamp{}, fmt.Errorf("timestamp %q has no year; set --year", text)
		}
	}
	hour, minute := parseInteger(match[2]), parseInteger(match[3])
	seconds, _ := strconv.ParseFloat(match[4], 64) // Absent seconds are 0.
	date := time.Date(year, time.Month(month), dayOfMonth, 0, 0, 0, 0, time.UTC)
	isClockValid := minute < 60 && seconds < 60 && (hour < 24 || hour == 24 && minute == 0)
	if year < minYear || year > maxYear || int(date.Month()) != month || date.Day() != dayOfMonth || !isClockValid {
		return timestamp{}, fmt.Errorf("timestamp %q %w from %d to %d", text, errInvalidDate, minYear, maxYear)
	}
	switch match[5] {
	case "AM":
		hour %= 12
	case "PM":
		hour = hour%12 + 12
	}
	result.wall = date.Add(time.Duration((float64(hour*3600+minute*60) + seconds) * 1e9)).Round(time.Millisecond)
	if zone := match[6] + match[7]; zone != "" {
		result.offset, result.hasOffset = parseOffset(zone)
		if !result.hasOffset {
			return timestamp{}, fmt.Errorf("timestamp %q has the unknown time zone %q", text, zone)
		}
	}
	return result, nil
}

// parseSerialDate returns a whole minute or second if one lies within the last digit of text.
func parseSerialDate(text string) time.Time {
	dayCount, _ := strconv.ParseFloat(text, 64)
	_, decimals, _ := strings.Cut(text, ".")
	wall := serialDateEpoch.Add(time.Duration(dayCount * float64(day)))
	for _, unit := range []time.Duration{time.Minute, time.Second} {
		if wall.Sub(wall.Round(unit)).Abs() <= time.Duration(float64(day)*math.Pow10(-len(decimals))) {
			return wall.Round(unit)
		}
	}
	return wall.Round(time.Millisecond)
}

// parseDate splits the date of a timestampPattern match. The year is 0 if it is absent.
func parseDate(text string, order DateOrder) (year, month, dayOfMonth int) {
	fields := dateFieldPattern.FindAllString(text, 3)
	switch {
	case len(fields) == 1:
		fields, order = []string{text[4:6], text[6:], text[:4]}, MonthFirst
	case len(fields) == 3 && parseInteger(fields[0]) > 31:
		fields, order = []string{fields[1], fields[2], fields[0]}, MonthFirst
	case order == monthFirstUnlessDotted && strings.Contains(text, "."):
		order = DayFirst
	}
	if len(fields) == 3 {
		year = parseInteger(fields[2])
		if year < 100 {
			year += 2000
		}
	}
	for position, field := range fields[:2] {
		if index := slices.Index(monthNames, field[:min(3, len(field))]); index >= 0 {
			return year, index + 1, parseInteger(fields[1-position])
		}
	}
	if order == DayFirst {
		return year, parseInteger(fields[1]), parseInteger(fields[0])
	}
	return year, parseInteger(fields[0]), parseInteger(fields[1])
}

func parseOffset(zone string) (time.Duration, bool) {
	if parsed, err := time.Parse("-0700", strings.ReplaceAll(zone, ":", "")); err == nil {
		return getOffset(parsed), true
	}
	hours, isKnown := offsetHours[zone]
	return hours * time.Hour, isKnown
}

// parseInteger returns 0 for text that is not an integer.
func parseInteger(text string) int {
	value, _ := strconv.Atoi(text)
	return value
}

func getOffset(instant time.Time) time.Duration {
	_, seconds := instant.Zone()
	return time.Duration(seconds) * time.Second
}

// getWallTime returns the wall clock value of instant, labelled UTC.
func getWallTime(instant time.Time) time.Time { return instant.UTC().Add(getOffset(instant)) }

// listInstants returns the instants that t can mean in location, oldest first.
func (t timestamp) listInstants(location *time.Location) []time.Time {
	if t.hasOffset {
		return []time.Time{t.wall.Add(-t.offset).In(location)}
	}
	return findInstants(t.wall, location)
}

// findInstants returns the instants, oldest first, at which clocks in location show wall: none in the
// hour that a clock change skips, and two in the hour that it repeats.
func findInstants(wall time.Time, location *time.Location) []time.Time {
	var instants []time.Time
	for _, shift := range []time.Duration{-day, day} {
		instant := wall.Add(-getOffset(wall.Add(shift).In(location))).In(location)
		if getWallTime(instant).Equal(wall) {
			instants = append(instants, instant)
		}
	}
	return slices.CompactFunc(instants, time.Time.Equal)
}
