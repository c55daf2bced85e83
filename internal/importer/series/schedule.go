package series

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

const scheduleUnitHint = "--schedule-unit to MW, kW, MWh or kWh"

// ReadSchedule reads sold power, in kW, from a trader's CSV. Intervals without a value are NaN.
func ReadSchedule(input io.Reader, options Options) (File, error) {
	data, columns, err := readTimedTable(input, options, "schedule")
	if err != nil {
		return File{}, err
	}
	samples, err := parseZonedSamples(data, columns, options)
	if err != nil {
		return File{}, err
	}
	var file File
	stated, err := file.parsePowers(data, columns, options, samples)
	if err != nil {
		return File{}, err
	}
	if stated.quantity == energy {
		step, err := findStep(samples)
		if err != nil {
			return File{}, err
		}
		for index := range samples {
			samples[index].value /= cmp.Or(samples[index].length, step).Hours()
		}
		file.addNote("the values are energies, and were divided by the length of their intervals")
	}
	isEnding := file.detectEnding(data, columns, samples)
	file.Series, err = assembleSeries(samples, cmp.Or(options.Location, time.UTC), isEnding)
	if gapCount := file.CountGaps(); gapCount > 0 {
		file.addNote("%d of %d intervals have no power, and are not sold", gapCount, len(file.Values))
	}
	return file, err
}

// parsePowers sets each of samples to its value in kW or kWh, and returns the file's unit. It never guesses one.
func (f *File) parsePowers(data table.Table, columns layout, options Options, samples []sample) (unit, error) {
	column, err := findPowerColumn(data, columns, options.ValueColumn)
	if err != nil {
		return unit{}, err
	}
	format, err := findNumberFormat(data, []int{column}, options.DecimalSeparator)
	if err != nil {
		return unit{}, err
	}
	values, err := parseValues(data, column, format, "--schedule-decimal-separator")
	if err != nil {
		return unit{}, err
	}
	units, err := columns.resolveUnits(data, column, values, unitRules{parseLoadUnit, options.Unit, scheduleUnitHint})
	if err != nil {
		return unit{}, err
	}
	stated := cmp.Or(units...)
	isOtherQuantity := func(other unit) bool { return other != unit{} && other.quantity != stated.quantity }
	if stated.factor == 0 || slices.ContainsFunc(units, isOtherQuantity) {
		return unit{},
			fmt.Errorf("column %d does not state one unit of power or energy; set %s", column+1, scheduleUnitHint)
	}
	for index, value := range values {
		samples[index].value = value * units[index].factor
	}
	return stated, nil
}

// findPowerColumn returns the named column, or else the only numeric one, or the only one with a unit of power or
// energy.
func findPowerColumn(data table.Table, columns layout, name string) (int, error) {
	if column := findColumn(data.Header, `^(side|direction|buy(or)?sell|bs)$`); column >= 0 {
		return 0, fmt.Errorf("column %q gives a direction; remove it, and give a charge as a negative power",
			data.Header.GetCell(column))
	}
	if name != "" {
		return requireColumn(data, name)
	}
	candidates := columns.findNumericColumns(data)
	for _, expected := range []quantity{power, energy} {
		matches := slices.DeleteFunc(slices.Clone(candidates), func(column int) bool {
			return parseLoadUnit(columns.getHeading(data, column)).quantity != expected
		})
		if len(matches) > 0 {
			candidates = matches
			break
		}
	}
	if len(candidates) != 1 {
		return 0, fmt.Errorf("%d columns may hold the power; set --schedule-column to one of %s",
			len(candidates), listNames(data.Header.Cells))
	}
	return candidates[0], nil
}
