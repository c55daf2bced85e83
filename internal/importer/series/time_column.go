package series

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// plainTimeNamePattern matches a normalized name, without its brackets and time zone, that names no event other than
// the row's interval.
var plainTimeNamePattern = regexp.MustCompile(`^(date|time|stamp|day|hour|interval|period|end|ending|local|delivery|` +
	`mtu|settlement|trading|operating|opr|usage|meter|read|reading|dt|ts|iso|unix|epoch|\d)*$`)

// clockNamePattern matches a heading of a column that may number the intervals of a day.
var clockNamePattern = regexp.MustCompile(`(?i)hour|time|period|interval|start|end|slot|\b(h|hr|he|hh)\b`)

// deliveryTimePattern matches a normalized name for the time of delivery.
var deliveryTimePattern = regexp.MustCompile(`^delivery(time|hour)`)

// checkTimeColumn refuses a file in which the detected column l.time may hold another time than that of the interval,
// such as "Published (UTC)" beside "Interval start".
func (l layout) checkTimeColumn(data table.Table) error {
	preferredColumns := findColumns(data.Header, startPattern+`|`+deliveryPattern)
	if l.time < 0 || slices.Contains(preferredColumns, l.time) {
		return nil
	}
	first := data.Rows[0]
	for column, cell := range first.Cells {
		if column == l.time || !isTimestamp(cell) {
			continue
		}
		heading, isPreferred := data.Header.GetCell(column), slices.Contains(preferredColumns, column)
		isBetterNamed := !isPlainTimeName(data.Header.GetCell(l.time)) &&
			(isPreferred || column != l.end && heading != "" && isPlainTimeName(heading))
		if !isPreferred && l.isDateWithoutClock(data, column) {
			continue
		}
		isDelivery := isPreferred || deliveryTimePattern.MatchString(table.NormalizeName(heading))
		if !isBetterNamed && (!isDelivery || !l.hasOtherInstant(data, column)) {
			continue
		}
		hint := fmt.Sprintf("set --%s-time-column", l.fileKind)
		if l.fileKind == "schedule" {
			hint = "remove the one that does not"
		}
		return fmt.Errorf("line %d: %q in column %d, %.60q, or column %.60q may hold the time of the interval; %s",
			first.Line, cell, column+1, heading, data.Header.GetCell(l.time), hint)
	}
	return nil
}

// isDateWithoutClock reports whether column of a load has only a date, and no column but l.time may have a time of day.
func (l layout) isDateWithoutClock(data table.Table, column int) bool {
	first := data.Rows[0]
	if date := first.GetCell(column); l.fileKind != "load" || len(date) > len(time.DateOnly) || table.IsNumber(date) {
		return false
	}
	for other, cell := range first.Cells {
		mayBeClock := strings.Contains(cell, ":") || clockNamePattern.MatchString(data.Header.GetCell(other))
		if other != column && other != l.time && mayBeClock {
			return false
		}
	}
	return strings.Contains(first.GetCell(l.time), ":")
}

func isPlainTimeName(name string) bool {
	return plainTimeNamePattern.MatchString(table.NormalizeName(removeZone(bracketsPattern.ReplaceAllString(name, ""))))
}

// hasOtherInstant reports whether, in the first row, column has a time in l.location that differs from that in l.time.
// It is false if the two cannot be compared.
func (l layout) hasOtherInstant(data table.Table, column int) bool {
	text, _ := cutRange(data.Rows[0].GetCell(l.time))
	otherText, _ := cutRange(data.Rows[0].GetCell(column))
	zone := parseStatedZone(l.getHeading(data, column))
	// A market's or a meter's file may mean standard time all year by a label such as EST.
	if l.location == nil || l.isEnding || l.clock >= 0 || !strings.Contains(otherText, ":") ||
		zone.hasOffset || zone.label != "" && l.fileKind != "schedule" {
		return false
	}
	isComparable := false
	for _, order := range []DateOrder{MonthFirst, DayFirst} {
		stamp, err := l.parseTime(text, order, 2000)
		otherStamp, otherErr := layout{}.parseTime(otherText, order, 2000)
		if err != nil || otherErr != nil || !stamp.hasOffset ||
			zone.label != "" && !isZoneLabel(zone.label, l.location, otherStamp.wall) {
			continue
		}
		isComparable = true
		instant := stamp.listInstants(time.UTC)[0]
		if slices.ContainsFunc(otherStamp.listInstants(l.location), instant.Equal) {
			return false
		}
	}
	return isComparable
}
