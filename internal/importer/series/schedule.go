package series

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

const scheduleUnitHint = "--schedule-unit to MW, kW, MWh or kWh"

// Sale is a row of a schedule file. Start and End are in the file's time zone.
type Sale struct {
	Start, End time.Time
	PowerKW    float64
	line       int
}

// Schedule is the content of a schedule file.
type Schedule struct {
	// Sales are in ascending order and do not overlap. There is at least one.
	Sales []Sale
	// Notes state what the reader assumed. Show them to the user.
	Notes []string
}

// ReadSchedule reads sold power from a trader's CSV. A sale is a contract, so it has exactly the times that its
// row states, and a file with two possible meanings is an error.
func ReadSchedule(input io.Reader, options Options) (Schedule, error) {
	data, columns, err := readTimedTable(input, options, "schedule")
	if err != nil {
		return Schedule{}, err
	}
	columns.isExact, columns.duration = true, findColumn(data.Header, durationPattern)
	samples, err := parseZonedSamples(data, columns, options)
	if err != nil {
		return Schedule{}, err
	}
	if err := checkScheduleColumns(data, columns, samples); err != nil {
		return Schedule{}, err
	}
	stated, err := parsePowers(data, columns, options, samples)
	if err != nil {
		return Schedule{}, err
	}
	if err := parseDurations(data, columns, samples); err != nil {
		return Schedule{}, err
	}
	var file File
	sales, err := file.resolveSales(samples, cmp.Or(options.Location, time.UTC), columns.isEnding)
	if err != nil {
		return Schedule{}, err
	}
	if stated.quantity == energy {
		for index, sale := range sales {
			sales[index].PowerKW /= sale.End.Sub(sale.Start).Hours()
		}
		file.addNote("the values are energies, and were divided by the length of their intervals")
	}
	err = file.sortSales(sales)
	return Schedule{Sales: sales, Notes: file.Notes}, err
}

// sortSales refuses an overlap, and adds a note about gaps.
func (f *File) sortSales(sales []Sale) error {
	if len(sales) == 0 {
		return errors.New("no row has a value")
	}
	slices.SortStableFunc(sales, func(a, b Sale) int { return a.Start.Compare(b.Start) })
	var gapLength time.Duration
	for index, sale := range sales[1:] {
		if sale.Start.Before(sales[index].End) {
			return fmt.Errorf("lines %d and %d overlap at %s; give each time one row, with the total power",
				sales[index].line, sale.line, sale.Start.Format(time.RFC3339))
		}
		gapLength += sale.Start.Sub(sales[index].End)
	}
	if gapLength > 0 {
		f.addNote("gaps of %s in total have no power, and are not sold", gapLength)
	}
	return nil
}

// parsePowers sets each of samples to its value in kW or kWh, and returns the file's unit. It never guesses one.
func parsePowers(data table.Table, columns layout, options Options, samples []sample) (unit, error) {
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
