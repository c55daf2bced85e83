package series

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"zephra.example/zephra/internal/importer/table"
)

// unit converts a value to kW, to kWh or to a price per MWh. The zero value means that no unit is stated.
type unit struct {
	quantity quantity
	factor   float64
}

type quantity uint8

const (
	power quantity = iota + 1
	energy
	price
	// unrelated is anything else that a meter exports, such as reactive energy, gas or a cost per kWh.
	unrelated
)

var (
	// wattPattern has a group for the prefix and a group for the hours. A bare W must end the text or a bracket.
	wattPattern = regexp.MustCompile(
		`(k ?|kilo-?|\bm ?|mega-?|\b)(?:watts?|w)([ ·*-]?(?:hours?|hrs?|stunden?|h))?\b`)
	bareWattPattern      = regexp.MustCompile(`\bw([\])]|$)`)
	unrelatedUnitPattern = regexp.MustCompile(
		`\b([km]va|[km]?(var|vah|varh)|therms?|[cm]cf|m3|volts?|gal(lons)?)\b|m³|/ ?(m\^?2|m²)`)
	// hourlyRatePattern has a group for the watts of a unit such as MWh/h.
	hourlyRatePattern  = regexp.MustCompile(`(w|watt)[ -]?(?:h|hrs?|hours?)[)\]]? ?(?:/|per) ?(?:1 ?)?(?:h|hr|hour)\b`)
	denominatorPattern = regexp.MustCompile(`(\b(?:[km]wh?|wh)|watts?([ -]?hours?)?)[)\]]? ?(/|per\b)`)
	perIntervalPattern = regexp.MustCompile(`(/|\bper) ?((\w+ )?(interval|period)|slot|(time ?)?step|row|reading|` +
		`\d+[- ]?m(in\w*)?|viertelstunde|half|quarter|1/[24] ?h|[hq]h|h|hr|hour|isp|mtu|ptu)\b`)
	perUnitPattern    = regexp.MustCompile(`(/|\bper|\b(usd|eur|gbp|aud)|[$€£]) ?(kw|mw|kilo|mega)`)
	amountPattern     = regexp.MustCompile(`(?i)\b\d+ ?([km]?wh?)\b`)
	unitColumnPattern = regexp.MustCompile(`\b(units?|uom|einheit|eenheid|unidad)\b`)
)

// findWattUnits returns the units of power or energy in words.
func findWattUnits(words string) (units []unit) {
	for _, match := range wattPattern.FindAllStringSubmatch(words, -1) {
		if match[0] == "w" && !bareWattPattern.MatchString(words) {
			continue
		}
		next := unit{quantity: power, factor: 1e-3}
		if match[1] != "" {
			next.factor = map[byte]float64{'k': 1, 'm': 1e3}[match[1][0]]
		}
		if match[2] != "" {
			next.quantity = energy
		}
		units = append(units, next)
	}
	return units
}

// findWattUnit returns the last unit of power or energy in words.
func findWattUnit(words string) unit {
	units := append([]unit{{}}, findWattUnits(words)...)
	return units[len(units)-1]
}

// splitLoadWords is splitWords for a unit of power or energy. It rewrites an energy per hour as a power.
func splitLoadWords(text string) string {
	return hourlyRatePattern.ReplaceAllString(splitWords(text), "$1")
}

// isAmbiguousLoadUnit reports whether text has different units, or divides its unit by anything but the interval.
func isAmbiguousLoadUnit(text string) bool {
	words := splitLoadWords(text)
	return len(slices.Compact(findWattUnits(words))) > 1 ||
		denominatorPattern.MatchString(perIntervalPattern.ReplaceAllString(words, ""))
}

func parseLoadUnit(text string) unit {
	words := splitLoadWords(text)
	if unrelatedUnitPattern.MatchString(words) || perUnitPattern.MatchString(words) {
		return unit{quantity: unrelated}
	}
	return findWattUnit(words)
}

// memoizeLabels returns classify for the cells of a table. The result is zero for a number or a timestamp.
func memoizeLabels[Class any](classify func(string) Class) func(string) Class {
	classes := map[string]Class{}
	return func(cell string) (class Class) {
		if cell == "" || strings.IndexByte("0123456789-+.", cell[0]) >= 0 {
			return class
		}
		class, isKnown := classes[cell]
		if !isKnown {
			class = classify(cell)
			classes[cell] = class
		}
		return class
	}
}

// unitRules say how to find the unit of a load or of a price.
type unitRules struct {
	parse       func(string) unit
	isAmbiguous func(string) bool // Reports whether the result of parse may not be the unit of the values.
	option      string            // Overrides the file unless it is empty.
	hint        string            // Names the option and its values.
}

// resolveUnits returns the unit of each of the values of column, or nil if the file states none. The value's own
// cell states it, or else the header or another cell of the row, which must agree, or else a caption.
func (l layout) resolveUnits(data table.Table, column int, values []float64, rules unitRules) ([]unit, error) {
	if rules.option != "" {
		if rules.parse(rules.option).factor == 0 {
			return nil, fmt.Errorf("%q is not a unit; set %s", rules.option, rules.hint)
		}
		return slices.Repeat([]unit{rules.parse(rules.option)}, len(values)), nil
	}
	heading := l.getHeading(data, column)
	caption := l.findUnitCaption(rules.parse)
	headingUnit, captionUnit := rules.parse(heading), rules.parse(caption)
	isAmbiguous := memoizeLabels(rules.isAmbiguous)
	parseCell := memoizeLabels(rules.parse)
	unitColumn := findUnitColumn(data, column, memoizeLabels(func(cell string) bool {
		stated := rules.parse(cell)
		describesOtherColumn := stated.quantity == unrelated && headingUnit.factor != 0
		return stated != unit{} && !describesOtherColumn && !amountPattern.MatchString(cell)
	}))
	source := heading
	if headingUnit == (unit{}) && unitColumn < 0 {
		source = caption
	}
	if rules.parse(source).factor != 0 && rules.isAmbiguous(source) {
		return nil, newAmbiguousUnitError(source, rules.hint)
	}
	units, lineWithoutUnit := make([]unit, len(data.Rows)), 0
	for index, row := range data.Rows {
		rowUnit := parseCell(row.GetCell(unitColumn))
		if rowUnit.factor != 0 && isAmbiguous(row.GetCell(unitColumn)) {
			return nil, newAmbiguousUnitError(row.GetCell(unitColumn), rules.hint)
		}
		if rowUnit.factor != 0 && headingUnit.factor != 0 && rowUnit != headingUnit {
			return nil, fmt.Errorf("line %d: %.60q and the header %.60q state different units; set %s",
				row.Line, row.GetCell(unitColumn), heading, rules.hint)
		}
		units[index] = cmp.Or(parseCell(l.cellUnits[cellPosition{row.Line, column}]), rowUnit, headingUnit, captionUnit)
		if units[index] == (unit{}) && !math.IsNaN(values[index]) {
			lineWithoutUnit = cmp.Or(lineWithoutUnit, row.Line)
		}
	}
	if cmp.Or(units...) == (unit{}) {
		return nil, nil
	}
	if lineWithoutUnit != 0 {
		return nil, fmt.Errorf("line %d states no known unit, unlike other lines; set %s", lineWithoutUnit, rules.hint)
	}
	return units, nil
}

func newAmbiguousUnitError(text, hint string) error {
	if strings.ContainsRune(text, utf8.RuneError) {
		return fmt.Errorf(
			"%.60q is not UTF-8, so its unit is unknown; save the file as CSV UTF-8, or set %s",
			text,
			hint,
		)
	}
	return fmt.Errorf("%.60q may state another unit or a multiple of one; leave only the unit of the values, or set %s",
		text, hint)
}

// getHeading returns the header of column, with the row of units below it.
func (l layout) getHeading(data table.Table, column int) string {
	return strings.TrimSpace(data.Header.GetCell(column) + " " + l.unitRow.GetCell(column))
}

// findUnitColumn returns the column with units that is nearest to valueColumn, or -1. A tie goes to the right.
func findUnitColumn(data table.Table, valueColumn int, statesUnit func(string) bool) int {
	for distance := 1; distance < countColumns(data); distance++ {
		for _, column := range []int{valueColumn + distance, valueColumn - distance} {
			isNamed := unitColumnPattern.MatchString(splitWords(data.Header.GetCell(column)))
			if slices.ContainsFunc(data.Rows, func(row table.Row) bool {
				cell := row.GetCell(column) // A single letter is a quality flag unless the header says otherwise.
				return (isNamed || len(cell) > 1) && statesUnit(cell)
			}) {
				return column
			}
		}
	}
	return -1
}

// findUnitCaption returns a caption such as "UOM,kWh", or else a caption with the only unit that the captions name.
// The unit of an amount, such as "Contract demand: 500 kW", says nothing about the values.
func (l layout) findUnitCaption(parseUnit func(string) unit) string {
	var captions []string
	for _, row := range l.captions {
		text := joinCells(row)
		stated := parseUnit(text)
		if stated == (unit{}) || amountPattern.MatchString(text) {
			continue
		}
		if unitColumnPattern.MatchString(splitWords(text)) {
			return text
		}
		if stated.quantity != unrelated && !slices.ContainsFunc(row.Cells, table.IsNumber) {
			captions = append(captions, text)
		}
	}
	captions = slices.CompactFunc(captions, func(a, b string) bool { return parseUnit(a) == parseUnit(b) })
	if len(captions) != 1 {
		return ""
	}
	return captions[0]
}

type cellPosition struct{ line, column int }

// cutCellUnits removes the units from cells such as "1.5 kWh" and returns them. The middle row shows their columns.
func cutCellUnits(rows []table.Row) map[cellPosition]string {
	units, middle := map[cellPosition]string{}, rows[len(rows)/2]
	timeColumn := slices.IndexFunc(middle.Cells, isTimestamp)
	for column, cell := range middle.Cells {
		if _, suffix := cutUnit(cell); suffix == "" {
			continue
		}
		for _, row := range rows {
			if column < len(row.Cells) && isTimestamp(row.GetCell(timeColumn)) {
				row.Cells[column], units[cellPosition{row.Line, column}] = cutUnit(row.Cells[column])
			}
		}
	}
	return units
}

// cutUnit splits a cell such as "5 kW". suffix is empty for any other cell.
func cutUnit(cell string) (number, suffix string) {
	match := amountPattern.FindStringSubmatchIndex(cell)
	if match == nil || match[3] < len(cell) || !table.IsNumber(cell[:match[2]]) {
		return cell, ""
	}
	return strings.TrimSpace(cell[:match[2]]), cell[match[2]:]
}
