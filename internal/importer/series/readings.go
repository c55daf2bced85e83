package series

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"

	"zephra.example/zephra/internal/importer/table"
)

const loadUnitHint = "--load-unit to kW, kWh, W, Wh, MW or MWh"

var plainLoadPattern = regexp.MustCompile(`^$|\b(power|demand|loads?|values?)$`)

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
}

// parseReadings reads every channel that contributes to the load. The first channel is an import.
func (f *File) parseReadings(data table.Table, columns layout, options LoadOptions) (result readings, _ error) {
	imports, exports, err := f.findLoadColumns(data, columns, options)
	if err != nil {
		return result, err
	}
	valueColumns := slices.Concat(imports, exports)
	format, formatErr := findNumberFormat(data, valueColumns, options.DecimalSeparator)
	signs, signErr := f.findRowSigns(data, options)
	multiplier, multiplierErr := resolveMultiplier(data, columns, valueColumns, options.Multiplier)
	if err := cmp.Or(formatErr, signErr, multiplierErr); err != nil {
		return result, err
	}
	if hasImplausibleGrouping(data, columns, valueColumns, options.Unit) {
		format = assumeDecimalPoint(data, valueColumns, format)
	}
	var firstUnits []unit // They apply to further columns that state none.
	for _, column := range valueColumns {
		values, valueErr := parseValues(data, column, format, "--load-decimal-separator")
		if valueErr != nil {
			return result, valueErr
		}
		if options.MissingValue != "none" {
			removeMissingZeros(data, column, slices.Min(valueColumns), values)
		}
		if err := removeSentinels(values, options.MissingValue); err != nil {
			return result, fmt.Errorf("column %d: %w", column+1, err)
		}
		rules := unitRules{parseLoadUnit, isAmbiguousLoadUnit, options.Unit, loadUnitHint}
		units, err := columns.resolveUnits(data, column, values, rules)
		if err == nil && units == nil {
			if len(result.channels) == 0 {
				firstUnits, err = f.getDefaultUnits(data, columns, column)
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
					next.rows = append(next.rows, index)
					next.values = append(next.values, value*units[index].factor*multiplier)
				}
			}
			if len(next.rows) > 0 {
				result.channels = append(result.channels, next)
			} else if slices.Contains(signs, sign) {
				return result, fmt.Errorf("column %q: imports and exports must both be power or both be energy", name)
			}
		}
	}
	return result, result.checkImportSign()
}

// checkImportSign refuses imports that are all negative or zero, because some meters write consumption that way.
func (r readings) checkImportSign() error {
	var hasNegative bool
	for _, source := range r.channels {
		if source.isExport {
			continue
		}
		stated := parseDirection(source.name)
		if stated == netted || stated.isOutflow() ||
			slices.ContainsFunc(source.values, func(value float64) bool { return value > 0 }) {
			return nil
		}
		hasNegative = hasNegative || slices.ContainsFunc(source.values, func(value float64) bool { return value < 0 })
	}
	if !hasNegative {
		return nil
	}
	return errors.New("the load has negative values and no positive one; remove the signs if they are consumption, " +
		`or add "Net" to the column's name if they are exports`)
}

// hasImplausibleGrouping reports whether a value would be too large for a building if its point grouped thousands.
// Any smaller one, such as 12.500 kW or 850.000 Wh, has two plausible meanings.
func hasImplausibleGrouping(data table.Table, columns layout, valueColumns []int, unitOption string) bool {
	const maxPlausibleLoad = 100_000 // In kW or kWh.
	return slices.ContainsFunc(valueColumns, func(column int) bool {
		factor := cmp.Or(parseLoadUnit(cmp.Or(unitOption, columns.getHeading(data, column))).factor, 1)
		return hasCell(data, []int{column}, func(cell string) bool {
			grouped, err := table.DecimalComma.Parse(cell)
			return err == nil && math.Abs(grouped)*factor >= maxPlausibleLoad
		})
	})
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

// getDefaultUnits takes a column without a stated unit. Only two layouts imply one: Southern California Edison's,
// and one column for a whole year.
func (f *File) getDefaultUnits(data table.Table, columns layout, column int) ([]unit, error) {
	if findColumn(data.Header, `^energy(consumption|delivered|received)timeperiod`) >= 0 {
		f.addNote("the file has Southern California Edison's layout, whose values are kWh")
		return slices.Repeat([]unit{{quantity: energy, factor: 1}}, len(data.Rows)), nil
	}
	if columns.time >= 0 || !plainLoadPattern.MatchString(splitWords(columns.getHeading(data, column))) {
		return nil, fmt.Errorf("column %d states no unit of power or energy; set %s", column+1, loadUnitHint)
	}
	f.addNote("column %d states no unit and was read as kW; --load-unit sets another", column+1)
	return slices.Repeat([]unit{{quantity: power, factor: 1}}, len(data.Rows)), nil
}
