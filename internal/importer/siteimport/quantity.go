package siteimport

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"

	"zephra.example/zephra/internal/importer/table"
	"zephra.example/zephra/internal/protocol/units"
)

// maxQuantity is the limit of client.SiteSpec, in watts or watt-hours.
const maxQuantity = 1e12

// splitUnit separates a cell such as "600 kWh" or "20%" into its number and its normalized unit.
func splitUnit(cell string) (number, unit string) {
	number = strings.TrimRightFunc(cell, func(character rune) bool {
		return unicode.IsLetter(character) || unicode.IsSpace(character) || character == '%'
	})
	return number, normalizeLabel(cell[len(number):])
}

func (f *File) detectNumberFormat() table.NumberFormat {
	for _, row := range f.table.Rows {
		for _, column := range slices.Concat(f.columns[fieldCapacity:fieldTariff], f.columns[fieldImportLimit:]) {
			if number, _ := splitUnit(row.GetCell(column.index)); strings.ContainsAny(number, ".,") {
				sample := table.Table{Rows: []table.Row{{Cells: []string{number}}}}
				if format := sample.DetectNumberFormat(0); format != table.UnknownSeparator {
					return format
				}
			}
		}
	}
	return table.UnknownSeparator
}

// parseNumber returns the number in a cell, and the unit after it.
func (f *File) parseNumber(cell string) (value float64, unit string, err error) {
	number, unit := splitUnit(cell)
	value, err = f.numberFormat.Parse(number)
	switch {
	case err != nil && !table.IsNumber(number):
		err = fmt.Errorf("%.40q is not a number", cell)
	case errors.Is(err, table.ErrAmbiguousSeparator):
		err = fmt.Errorf("%w; remove it, or append a 0 to the decimals", err)
	}
	return value, unit, err
}

// parseQuantity returns a cell's value, rounded to watts or watt-hours. A percentage refers to capacity.
func (f *File) parseQuantity(cell string, fieldIndex int, minimum float64, capacity units.WattHours) (int64, error) {
	if cell == "" {
		return 0, errors.New("the cell is empty, expected a number")
	}
	value, cellUnit, err := f.parseNumber(cell)
	unit := cmp.Or(cellUnit, f.columns[fieldIndex].unit)
	factor := fields[fieldIndex].factors[unit]
	switch {
	case err != nil:
		return 0, err
	case factor == 0:
		return 0, fmt.Errorf(
			"%.40q has no valid unit; give one in the cell, or in a header such as %s",
			cell,
			fields[fieldIndex].example,
		)
	case unit == unitPercent && cellUnit == "" && value > 0 && value < 1:
		return 0, fmt.Errorf("%.40q may be a fraction or a percentage; write it with a %% sign", cell)
	case unit == unitPercent:
		factor *= float64(capacity)
	}
	value = math.Round(value * factor)
	if value < minimum || value > maxQuantity {
		return 0, fmt.Errorf("%.40q is outside the range from %g to %g W or Wh", cell, minimum, maxQuantity)
	}
	return int64(value), nil
}
