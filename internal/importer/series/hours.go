package series

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// hourRangePattern has a group for the start and the end of an hour such as "00 - 01".
var hourRangePattern = regexp.MustCompile(`^(\d\d)\p{Zs}*-\p{Zs}*(\d\d)$`)

// expandHourRanges converts the ranges in a column "Hours", as EPEX and Nord Pool write them, to times of day.
func expandHourRanges(data table.Table) {
	column := data.Header.FindColumn("Hours", "Hour")
	for _, row := range data.Rows {
		match := hourRangePattern.FindStringSubmatch(row.GetCell(column))
		if match != nil && parseInteger(match[2])%24 == (parseInteger(match[1])+1)%24 {
			row.Cells[column] = match[1] + ":00 - " + match[2] + ":00"
		}
	}
}

// getFirstHourNumber returns the number of a day's first hour, or -1 if neither the layout nor a cell's prefix
// "HE" says. Markets count from 1.
func (l layout) getFirstHourNumber(hasEndingPrefix bool) int {
	switch {
	case l.isEnding || hasEndingPrefix:
		return 1
	case l.isStart:
		return 0
	case l.quarter >= 0 || l.market.name != "":
		return 1
	default:
		return -1
	}
}

// findFirstHourNumber returns the stated number of a day's first hour, or else the only one that fits all samples.
func findFirstHourNumber(samples []sample) (int, error) {
	switch first := samples[0]; {
	case first.hourNumber >= 0 && first.firstHourNumber >= 0:
		return first.firstHourNumber, nil
	case slices.ContainsFunc(samples, func(row sample) bool { return row.hourNumber <= 0 }):
		return 0, nil
	case slices.ContainsFunc(samples, func(row sample) bool { return row.hourNumber >= 24 }):
		return 1, nil
	default:
		return 0, fmt.Errorf(`line %d: hour %d may start or end at %[2]d:00; name its column "Hour Beginning" or `+
			`"Hour Ending"`, first.line, first.hourNumber)
	}
}

// applyHourNumbers moves each sample to the start of its numbered hour.
func applyHourNumbers(samples []sample, location *time.Location) error {
	firstNumber, err := findFirstHourNumber(samples)
	if err != nil {
		return err
	}
	var dates []time.Time
	rowsByDate := map[time.Time][]*sample{}
	for index, row := range samples {
		date := row.wall.Truncate(day)
		if rowsByDate[date] == nil {
			dates = append(dates, date)
		}
		rowsByDate[date] = append(rowsByDate[date], &samples[index])
	}
	for _, date := range dates {
		midnight := time.Date(date.Year(), date.Month(), date.Day(), 0, 0, 0, 0, location)
		hourCount := int(midnight.AddDate(0, 0, 1).Sub(midnight).Hours())
		for _, row := range rowsByDate[date] {
			if row.hourNumber < firstNumber || row.hourNumber-firstNumber >= max(hourCount, 24) {
				return fmt.Errorf("line %d: the hour is not a number from %d to %d; correct it or its column's name",
					row.line, firstNumber, firstNumber+23)
			}
			row.wall = row.wall.Add(time.Duration(row.hourNumber-firstNumber) * time.Hour)
		}
		if hourCount != 24 && !rowsByDate[date][0].hasOffset {
			if err := resolveClockChange(rowsByDate[date], midnight); err != nil {
				return err
			}
		}
	}
	return nil
}

// resolveClockChange takes the rows of the day from midnight, on which the clocks change. Some markets number that
// day's hours by the clock, and others count them from midnight, so the rows must show which.
func resolveClockChange(rows []*sample, midnight time.Time) error {
	var isCounted, isByClock bool
	var firstAffected *sample
	hasRow := map[time.Time]bool{}
	isShortDay := midnight.AddDate(0, 0, 1).Sub(midnight) < day
	for index, row := range rows {
		instants, hour := findInstants(row.wall, midnight.Location()), row.wall.Sub(getWallTime(midnight))/time.Hour
		if firstAffected == nil && (len(instants) == 0 || getOffset(instants[0]) != getOffset(midnight)) {
			firstAffected = row
		}
		// California numbers the repeated hour 25, so there, and anywhere amid the other rows, 25 is not the last hour.
		isLastHour := hour == 24 && midnight.Location().String() != "America/Los_Angeles" &&
			(index == 0 || rows[index-1].hourNumber >= 23)
		if hour == 24 && !isLastHour {
			return newClockChangeError(row)
		}
		isCounted = isCounted || isLastHour || len(instants) == 0 && !math.IsNaN(row.value)
		isByClock = isByClock || row.isMarked || row.isRepeat || isShortDay && hour == 23 ||
			len(instants) == 2 && hasRow[row.wall]
		hasRow[row.wall] = true
	}
	if firstAffected != nil && !isByClock && !isCounted {
		return newClockChangeError(firstAffected)
	}
	if isCounted && !isByClock {
		for _, row := range rows {
			row.offset, row.hasOffset = getOffset(midnight), true
		}
	}
	return nil
}

func newClockChangeError(row *sample) error {
	return fmt.Errorf("line %d: hour %d has two meanings on the day of a clock change; give that day's times with "+
		"a UTC offset, such as 2027-03-14T20:00-07:00", row.line, row.hourNumber)
}
