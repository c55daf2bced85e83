package series

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// Fields of a record 200 of AEMO's meter data format NEM12. It describes the channel of the records 300 below
// it, each of which has a date and the energy of every interval of that day.
const (
	nem12MeterField   = 1
	nem12SuffixField  = 4
	nem12UnitField    = 7
	nem12MinutesField = 8

	nem12FirstValueField = 2
	nem12MinValueCount   = 24
	nem12Offset          = 10 * time.Hour
)

// isNEM12 does not require the record 100, which some distributors omit.
func isNEM12(data table.Table) bool {
	first, second := data.Rows[0], data.Rows[min(1, len(data.Rows)-1)]
	return first.GetCell(0) == "100" && strings.EqualFold(first.GetCell(1), "NEM12") ||
		first.GetCell(0) == "200" && second.GetCell(0) == "300" && len(listNEM12Values(second)) >= nem12MinValueCount
}

// listNEM12Values returns the cells of a record 300 from its first interval to its quality flag, without the flag.
func listNEM12Values(row table.Row) []string {
	cells := row.Cells[min(nem12FirstValueField, len(row.Cells)):]
	isFlag := func(cell string) bool { return !table.IsNumber(cell) && !missingPattern.MatchString(cell) }
	if end := slices.IndexFunc(cells, isFlag); end >= 0 {
		return cells[:end]
	}
	return cells
}

// findNEM12NumberFormat allows for a spreadsheet that saved the file with decimal commas.
func findNEM12NumberFormat(data table.Table, option string) (table.NumberFormat, error) {
	var values table.Table // Only those with a comma, one in each row.
	for _, row := range data.Rows {
		for _, cell := range listNEM12Values(row) {
			if row.GetCell(0) == "300" && strings.Contains(cell, ",") {
				values.Rows = append(values.Rows, table.Row{Cells: []string{cell}})
			}
		}
	}
	if len(values.Rows) == 0 {
		return table.DecimalPoint, nil
	}
	return findNumberFormat(values, []int{0}, option)
}

// readNEM12 returns the import channels (E) less the export channels (B) of one meter.
func readNEM12(data table.Table, options LoadOptions) (File, error) {
	format, err := findNEM12NumberFormat(data, options.DecimalSeparator)
	if err != nil {
		return File{}, err
	}
	var details table.Row
	days := map[string][]sample{} // By channel and date: a later record corrects an earlier one.
	var lastDay []sample          // Nil unless the last record 300 was read.
	for _, row := range data.Rows {
		switch suffix := strings.ToUpper(details.GetCell(nem12SuffixField)); {
		case row.GetCell(0) == "200":
			if meter := details.GetCell(nem12MeterField); meter != "" && meter != row.GetCell(nem12MeterField) {
				return File{}, fmt.Errorf("line %d: the NEM12 file has more than one NMI; split the file", row.Line)
			}
			details, lastDay = row, nil
		case row.GetCell(0) == "400" && lastDay != nil && isNullQuality(row.GetCell(3)):
			first, last := parseInteger(row.GetCell(1)), parseInteger(row.GetCell(2))
			if first < 1 || first > last || last > len(lastDay) {
				return File{}, fmt.Errorf("line %d of the NEM12 file: intervals %q to %q are not within 1 to %d",
					row.Line, row.GetCell(1), row.GetCell(2), len(lastDay))
			}
			clearValues(lastDay[first-1 : last])
		case row.GetCell(0) == "300" && strings.IndexAny(suffix, "EB") == 0:
			samples, err := parseNEM12Day(details, row, format, suffix[0] == 'B')
			if err != nil {
				return File{}, fmt.Errorf("line %d of the NEM12 file: %w", row.Line, err)
			}
			days[suffix+" "+row.GetCell(1)], lastDay = samples, samples
		}
	}
	var file File
	file.dropUnusedImports(days)
	nullExportCount := 0
	step := time.Hour // The interval may differ between channels, and change from one day to the next.
	for _, samples := range days {
		step = findCommonDivisor(step, samples[0].length)
	}
	byStart := map[int64]*sample{}
	for _, key := range slices.Sorted(maps.Keys(days)) {
		for _, next := range divideSamples(days[key], step) {
			if key[0] == 'B' && math.IsNaN(next.value) {
				next.value = 0
				nullExportCount++
			}
			start := next.wall.Add(-nem12Offset).Unix()
			if total := byStart[start]; total != nil {
				next.value += total.value
			}
			byStart[start] = &next
		}
	}
	hasImports := findImportDates(days)
	if len(hasImports) == 0 {
		return File{}, errors.New("the NEM12 file has no value of an import channel, such as E1")
	}
	for _, total := range byStart {
		if !hasImports[total.wall.Truncate(day)] {
			total.value = math.NaN()
		}
	}
	result, err := fillSeries(byStart, step, cmp.Or(options.Location, mustLoadLocation("Etc/GMT-10")))
	file.Series = result
	if nullExportCount > 0 {
		file.addNote("%d intervals of export channels have null data, and count as zero", nullExportCount)
	}
	return file, err
}

// divideSamples gives the power of each of samples to all of its intervals of length step.
func divideSamples(samples []sample, step time.Duration) (parts []sample) {
	for _, whole := range samples {
		for elapsed := time.Duration(0); elapsed < whole.length; elapsed += step {
			part := whole
			part.wall, part.length = whole.wall.Add(elapsed), step
			parts = append(parts, part)
		}
	}
	return parts
}

// dropUnusedImports removes from days each import channel without any value, other than the main channel E1.
func (f *File) dropUnusedImports(days map[string][]sample) {
	hasValue := map[string]bool{}
	for key, samples := range days {
		suffix, _, _ := strings.Cut(key, " ")
		hasValue[suffix] = hasValue[suffix] ||
			slices.ContainsFunc(samples, func(row sample) bool { return !math.IsNaN(row.value) })
	}
	for _, suffix := range slices.Sorted(maps.Keys(hasValue)) {
		if !hasValue[suffix] && suffix[0] == 'E' && suffix != "E1" {
			maps.DeleteFunc(days, func(key string, _ []sample) bool { return strings.HasPrefix(key, suffix+" ") })
			f.addNote("import channel %s has only null data, and was omitted", suffix)
		}
	}
}

// findImportDates returns the dates that have a record of an import channel, and of each one that has both earlier and
// later records. The keys of days are a channel's suffix, a space and a date.
func findImportDates(days map[string][]sample) map[time.Time]bool {
	hasImports, datesByChannel := map[time.Time]bool{}, map[string][]time.Time{}
	for key, samples := range days {
		if suffix, _, _ := strings.Cut(key, " "); suffix[0] == 'E' {
			date := samples[0].wall.Truncate(day)
			hasImports[date], datesByChannel[suffix] = true, append(datesByChannel[suffix], date)
		}
	}
	for _, dates := range datesByChannel {
		slices.SortFunc(dates, time.Time.Compare)
		maps.DeleteFunc(hasImports, func(date time.Time, _ bool) bool {
			index, isFound := slices.BinarySearchFunc(dates, date, time.Time.Compare)
			return !isFound && index > 0 && index < len(dates)
		})
	}
	return hasImports
}

// isNullQuality reports whether the quality flag says that the values are zeros in place of missing data.
func isNullQuality(flag string) bool { return strings.EqualFold(flag, "N") }

func clearValues(samples []sample) {
	for index := range samples {
		samples[index].value = math.NaN()
	}
}

// parseNEM12Day returns the intervals of a record 300 in kW.
func parseNEM12Day(details, row table.Row, format table.NumberFormat, isExport bool) ([]sample, error) {
	length := time.Duration(min(parseInteger(details.GetCell(nem12MinutesField)), 61)) * time.Minute
	stated := parseLoadUnit(details.GetCell(nem12UnitField))
	if length < time.Minute || time.Hour%length != 0 || stated.quantity != energy {
		return nil, errors.New("the record 200 above it needs a unit of energy and an interval that divides an hour")
	}
	if isExport {
		stated.factor = -stated.factor
	}
	date, err := parseTimestamp(row.GetCell(1), MonthFirst, 0)
	if err != nil {
		return nil, err
	}
	samples := make([]sample, day/length)
	if table.IsNumber(row.GetCell(nem12FirstValueField + len(samples))) {
		return nil, fmt.Errorf("the day has more than %d intervals of %s", len(samples), length)
	}
	for index := range samples {
		value, err := parseValue(row.GetCell(nem12FirstValueField+index), format)
		if errors.Is(err, table.ErrAmbiguousSeparator) {
			err = fmt.Errorf("%w; set --load-decimal-separator to point or comma", err)
		}
		if err != nil {
			return nil, fmt.Errorf("interval %d: %w", index+1, err)
		}
		samples[index] = sample{line: row.Line, length: length, value: value * stated.factor / length.Hours()}
		samples[index].wall = date.wall.Add(time.Duration(index) * length)
	}
	if isNullQuality(row.GetCell(nem12FirstValueField + len(samples))) {
		clearValues(samples)
	}
	return samples, nil
}
