package series

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"
)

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
	// Scopes are the nonempty values of columns such as "region" or "zone", each of which is the same in every row.
	Scopes []string
	// Notes state what the reader assumed. Show them to the user.
	Notes []string
}

// ReadSchedule reads sold power from a trader's CSV. A sale is a contract, so it has exactly the times that its
// row states, and a file with two possible meanings is an error.
func ReadSchedule(input io.Reader, options Options) (Schedule, error) {
	return readOrListFlags(
		input,
		LoadOptions{Options: options},
		func(input io.Reader, options LoadOptions) (Schedule, error) {
			return readSchedule(input, options.Options)
		},
	)
}

func readSchedule(input io.Reader, options Options) (Schedule, error) {
	data, columns, err := readTimedTable(input, options, "schedule")
	if err != nil {
		return Schedule{}, err
	}
	columns.isExact, columns.duration = true, findColumn(data.Header, durationPattern)
	samples, err := parseZonedSamples(data, columns, options)
	if err != nil {
		return Schedule{}, err
	}
	file := File{Notes: columns.notes}
	if err := checkScheduleColumns(data, columns, samples, scopeColumnPattern); err != nil {
		return Schedule{}, err
	}
	valueColumns, err := findValueColumns(data, columns, options.ValueColumn)
	if err != nil {
		return Schedule{}, err
	}
	if text := findMultiplier(data, columns, valueColumns[:1]); text != "" && options.Unit == "" {
		return Schedule{}, fmt.Errorf("%.60q may state a multiplier; apply it to the values and remove it, or set %s "+
			"if the values include it", text, scheduleUnitHint)
	}
	values, stated, err := parseAmounts(data, columns, valueColumns[0], options)
	if err := cmp.Or(checkDirection(data, columns, valueColumns[0]), err); err != nil {
		return Schedule{}, err
	}
	for index, value := range values {
		samples[index].value = value
	}
	if err := cmp.Or(
		checkStatuses(data, valueColumns[0], samples, "sold"),
		checkProducts(data, samples),
		parseDurations(data, columns, samples),
	); err != nil {
		return Schedule{}, err
	}
	sales, err := file.resolveSales(samples, cmp.Or(columns.location, time.UTC), columns.isEnding)
	if err != nil {
		return Schedule{}, err
	}
	if err := checkStatedLengths(data, columns, valueColumns[0], samples, sales); err != nil {
		return Schedule{}, err
	}
	if stated.quantity == energy {
		for index, sale := range sales {
			sales[index].PowerKW /= sale.End.Sub(sale.Start).Hours()
		}
		file.addNote("the values are energies, and were divided by the length of their intervals")
	}
	err = file.sortSales(sales)
	if err == nil && len(valueColumns) > 1 {
		err = checkEnergies(data, columns, valueColumns, options, sales)
	}
	if err != nil {
		return Schedule{}, err
	}
	first, direction := sales[0], "discharge"
	if first.PowerKW < 0 {
		direction = "charge"
	}
	value := fmt.Sprintf("a %s of %.10g kW from column %.60q",
		direction, math.Abs(first.PowerKW), data.Header.GetCell(valueColumns[0]))
	summary := columns.describeReading(data, valueColumns[0], samples[0], first.Start, first.End, value, parseLoadUnit)
	scopes := listScopes(data, scopeColumnPattern)
	return Schedule{Sales: sales, Scopes: scopes, Notes: append(file.Notes, summary...)}, nil
}

// sortSales refuses an overlap, and adds a note about gaps.
func (f *File) sortSales(sales []Sale) error {
	gapLength, err := sortIntervals(sales)
	if gapLength > 0 {
		f.addNote("gaps of %s in total have no power, and are not sold", gapLength)
	}
	return err
}

// sortIntervals refuses an overlap, and returns the summed length of the gaps.
func sortIntervals(sales []Sale) (gapLength time.Duration, _ error) {
	if len(sales) == 0 {
		return 0, errors.New("no row has a value")
	}
	slices.SortStableFunc(sales, func(a, b Sale) int { return a.Start.Compare(b.Start) })
	for index, sale := range sales[1:] {
		if sale.Start.Before(sales[index].End) {
			return 0, fmt.Errorf("lines %d and %d overlap at %s; give each time one row, with the total power",
				sales[index].line, sale.line, sale.Start.Format(time.RFC3339))
		}
		gapLength += sale.Start.Sub(sales[index].End)
	}
	return gapLength, nil
}
