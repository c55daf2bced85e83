package series

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

const loadUnitHint = "--load-unit to kW, kWh, W, Wh, MW or MWh"

var powerNamePattern = regexp.MustCompile(`power|demand|load|leistung|puissance`)

// channel is one column of a load file, in the rows of one direction.
type channel struct {
	name     string
	isExport bool
	rows     []int     // Indexes into the table's rows.
	values   []float64 // One for each of rows, in kW or kWh.
}

// readings are the values of a load file. All channels measure the same quantity: power or energy.
type readings struct {
	channels []channel
	quantity quantity
	// isUnitAssumed is true if neither the file nor an option states the unit of the first channel.
	isUnitAssumed bool
}

// parseReadings reads every channel that contributes to the load. The first channel is an import.
func (f *File) parseReadings(data table.Table, columns layout, options LoadOptions) (result readings, _ error) {
	imports, exports, err := f.findLoadColumns(data, columns, options)
	if err != nil {
		return result, err
	}
	valueColumns := slices.Concat(imports, exports)
	format, formatErr := f.findNumberFormat(data, valueColumns, options.DecimalSeparator)
	signs, signErr := f.findRowSigns(data, options)
	if err := cmp.Or(formatErr, signErr); err != nil {
		return result, err
	}
	var firstUnits []unit // They apply to further columns that state none.
	for _, column := range valueColumns {
		values, valueErr := parseValues(data, column, format, "--load-decimal-separator")
		if valueErr != nil {
			return result, valueErr
		}
		units, err := columns.resolveUnits(data, column, values, unitRules{parseLoadUnit, options.Unit, loadUnitHint})
		if err == nil && units == nil {
			if len(result.channels) == 0 {
				result.isUnitAssumed = true
				firstUnits, err = f.assumeLoadUnits(data, columns, column)
			}
			units = firstUnits
		}
		if err != nil {
			return result, err
		}
		if firstUnits == nil {
			firstUnits = units
		}
		name, quantity := data.Header.GetCell(column), selectQuantity(units)
		result.quantity = cmp.Or(result.quantity, quantity)
		if quantity == unrelated {
			return result, fmt.Errorf("the unit of column %q is not active power or energy; set %s", name, loadUnitHint)
		}
		for _, sign := range []float64{1, -1} {
			next := channel{name: name, isExport: sign < 0 || slices.Contains(exports, column)}
			for index, value := range values {
				if signs[index] == sign && units[index].quantity == result.quantity {
					next.rows, next.values = append(next.rows, index), append(next.values, value*units[index].factor)
				}
			}
			if len(next.rows) > 0 {
				result.channels = append(result.channels, next)
			} else if slices.Contains(signs, sign) {
				return result, fmt.Errorf("column %q: imports and exports must both be power or both be energy", name)
			}
		}
	}
	return result, nil
}

// selectQuantity chooses among rows of several units. Beside energy, a meter's power is often a maximum.
func selectQuantity(units []unit) quantity {
	for _, expected := range []quantity{energy, power} {
		if slices.ContainsFunc(units, func(actual unit) bool { return actual.quantity == expected }) {
			return expected
		}
	}
	return unrelated
}

// assumeLoadUnits takes a column without a stated unit. It fails if power and energy would give different
// loads, and the header names neither.
func (f *File) assumeLoadUnits(data table.Table, columns layout, column int) ([]unit, error) {
	name, timeName := splitWords(data.Header.GetCell(column)), splitWords(data.Header.GetCell(columns.time))
	switch {
	case strings.Contains(name+timeName, "energy") || registerPattern.MatchString(name):
		f.addNote("column %d states no unit and was read as kWh; --load-unit sets another", column+1)
		return slices.Repeat([]unit{{quantity: energy, factor: 1}}, len(data.Rows)), nil
	case columns.time < 0 || columns.isHourly || powerNamePattern.MatchString(name):
		f.addNote("column %d states no unit and was read as kW; --load-unit sets another", column+1)
		return slices.Repeat([]unit{{quantity: power, factor: 1}}, len(data.Rows)), nil
	default:
		return nil, fmt.Errorf("column %d states no unit, so it may hold power or energy; set %s",
			column+1, loadUnitHint)
	}
}
