package series

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// ReadPriceFile calls ReadPrices on the file at path.
func ReadPriceFile(path string, options Options) (File, error) {
	return readFile(path, options, ReadPrices)
}

// ReadPrices reads wholesale prices per MWh from a market's CSV. Intervals without a price are NaN.
func ReadPrices(input io.Reader, options Options) (File, error) {
	return readOrListFlags(
		input,
		LoadOptions{Options: options},
		func(input io.Reader, options LoadOptions) (File, error) {
			return readPrices(input, options.Options)
		},
	)
}

func readPrices(input io.Reader, options Options) (File, error) {
	data, columns, err := readTimedTable(input, options, "price")
	if err != nil {
		return File{}, err
	}
	if options.ValueColumn == "" && data.Header.FindColumn(options.Zone) >= 0 {
		options.ValueColumn, options.Zone = options.Zone, "" // One column for each zone.
	}
	file := File{Notes: columns.notes}
	if err := file.selectPriceRows(&data, &columns, options); err != nil {
		return File{}, err
	}
	samples, err := parseZonedSamples(data, columns, options)
	if err != nil {
		return File{}, err
	}
	columns.applyAEMOLengths(data, samples)
	column, err := findPriceColumn(data, columns, options)
	if err != nil {
		return File{}, err
	}
	if err := file.parsePrices(data, columns, column, options, samples); err != nil {
		return File{}, err
	}
	isEnding := file.detectEnding(data, columns, samples)
	file.Series, err = file.assemblePrices(samples, cmp.Or(columns.location, time.UTC), isEnding)
	if err := cmp.Or(err, checkMarket(data, columns, column, options)); err != nil {
		return File{}, err
	}
	if gapCount := file.CountGaps(); gapCount > 0 {
		file.addNote("%d of %d intervals have no price", gapCount, len(file.Values))
	}
	index := slices.IndexFunc(file.Values, func(value float64) bool { return !math.IsNaN(value) })
	value := fmt.Sprintf("a price of %.10g per MWh from column %.60q", file.Values[index], data.Header.GetCell(column))
	file.Summary = columns.describeReading(data, column, samples[0], file.GetTime(index), file.GetTime(index+1), value,
		parsePriceUnit)
	return file, nil
}

// assemblePrices is assembleSeries without the rows that a clock change gives a second start, which no other row has.
func (f *File) assemblePrices(samples []sample, location *time.Location, isEnding bool) (Series, error) {
	step, shift, err := measureIntervals(samples, location, isEnding)
	if err != nil {
		return Series{}, err
	}
	byStart, err := assignStarts(samples, location, shift)
	if err != nil {
		return Series{}, err
	}
	var omittedLines []int
	starts := slices.Sorted(maps.Keys(byStart))
	compareLines := func(a, b int64) int { return byStart[a].line - byStart[b].line }
	isOrdered := slices.IsSortedFunc(starts, compareLines) ||
		slices.IsSortedFunc(starts, func(a, b int64) int { return compareLines(b, a) })
	nextStart := int64(math.MaxInt64) // In an ordered file, a row cannot start after the next row that is kept.
	if isOrdered && endsWithoutGap(byStart, starts, step, location, shift) {
		nextStart = starts[len(starts)-1] + 1
	}
	isPossible := func(start time.Time) bool { return byStart[start.Unix()] == nil && start.Unix() < nextStart }
	// A row takes its earliest free start, so an omitted row can free a start only for the rows before it.
	for _, seconds := range slices.Backward(starts) {
		row := byStart[seconds]
		if !row.isMarked && row.length <= step && slices.ContainsFunc(findStarts(*row, location, shift), isPossible) {
			omittedLines = append(omittedLines, row.line)
			delete(byStart, seconds)
		} else if isOrdered {
			nextStart = seconds
		}
	}
	if len(omittedLines) > 0 {
		f.addNote("%d rows from line %d were omitted, because the clock change in time zone %s gives their times two "+
			"meanings; add the rows of both hours, or UTC offsets", len(omittedLines), slices.Min(omittedLines), location)
	}
	return fillSeries(byStart, step, location)
}

// endsWithoutGap reports whether the last of starts follows without a gap on a row whose time has one meaning.
func endsWithoutGap(byStart map[int64]*sample, starts []int64, step time.Duration, location *time.Location,
	shift time.Duration,
) bool {
	for index := len(starts) - 1; index > 0 && starts[index]-starts[index-1] == int64(step.Seconds()); index-- {
		if len(findStarts(*byStart[starts[index-1]], location, shift)) == 1 {
			return true
		}
	}
	return false
}

// parsePrices sets the value of each of samples, which correspond to the rows of data.
func (f *File) parsePrices(data table.Table, columns layout, column int, options Options, samples []sample) error {
	words := listPriceWords(data.Header.GetCell(column))
	isKnownMarket := !subunitWords.containsAny(words) && !subunitAbbreviations.containsAny(words) &&
		(columns.market.name != "" || perMWhNames.containsAny(words) && priceWords.containsAll(words))
	format, err := findNumberFormat(data, []int{column}, options.DecimalSeparator)
	if err != nil {
		return err
	}
	if isKnownMarket {
		format = assumeDecimalPoint(data, []int{column}, format)
	}
	values, err := parseValues(data, column, format, "--price-decimal-separator")
	if err != nil {
		return err
	}
	rules := unitRules{parsePriceUnit, isAmbiguousPriceUnit, options.Unit, priceUnitHint}
	units, err := columns.resolveUnits(data, column, values, rules)
	switch {
	case err != nil:
		return err
	case units == nil && !isKnownMarket:
		return fmt.Errorf("the file states no unit of energy for the prices in column %d; set %s",
			column+1, priceUnitHint)
	case units != nil && cmp.Or(units...).factor != 1:
		f.addNote("the values were multiplied by %g to give prices per MWh", cmp.Or(units...).factor)
	}
	if units != nil && options.Unit == "" {
		if err := checkSubunits(data, columns, column, cmp.Or(units...)); err != nil {
			return err
		}
	}
	for index, value := range values {
		samples[index].value = value
		if units != nil {
			samples[index].value *= units[index].factor
		}
	}
	return nil
}
