package series

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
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
	nem12Offset          = 10 * time.Hour
)

// isNEM12 does not require the record 100, which some distributors omit.
func isNEM12(data table.Table) bool {
	first, second := data.Rows[0], data.Rows[min(1, len(data.Rows)-1)]
	return first.GetCell(0) == "100" && strings.EqualFold(first.GetCell(1), "NEM12") ||
		first.GetCell(0) == "200" && second.GetCell(0) == "300" && len(second.Cells) > len(first.Cells)
}

// readNEM12 returns the import channels (E) less the export channels (B) of one meter.
func readNEM12(data table.Table, options LoadOptions) (File, error) {
	var details table.Row
	days := map[string][]sample{} // By channel and date: a later record corrects an earlier one.
	for _, row := range data.Rows {
		switch suffix := strings.ToUpper(details.GetCell(nem12SuffixField)); {
		case row.GetCell(0) == "200":
			if meter := details.GetCell(nem12MeterField); meter != "" && meter != row.GetCell(nem12MeterField) {
				return File{}, fmt.Errorf("line %d: the NEM12 file has more than one NMI; split the file", row.Line)
			}
			details = row
		case row.GetCell(0) == "300" && strings.IndexAny(suffix, "EB") == 0:
			samples, err := parseNEM12Day(details, row, suffix[0] == 'B')
			if err != nil {
				return File{}, fmt.Errorf("line %d of the NEM12 file: %w", row.Line, err)
			}
			days[suffix+row.GetCell(1)] = samples
		}
	}
	var step time.Duration
	byStart := map[int64]*sample{}
	for _, key := range slices.Sorted(maps.Keys(days)) {
		for _, next := range days[key] {
			step = cmp.Or(step, next.length)
			if next.length != step {
				return File{}, fmt.Errorf("the NEM12 file has intervals of %s and %s; split the file",
					step, next.length)
			}
			start := next.wall.Add(-nem12Offset).Unix()
			if total := byStart[start]; total != nil {
				next.value += total.value
			}
			byStart[start] = &next
		}
	}
	result, err := fillSeries(byStart, step, cmp.Or(options.Location, mustLoadLocation("Etc/GMT-10")))
	return File{Series: result}, err
}

// parseNEM12Day returns the intervals of a record 300 in kW.
func parseNEM12Day(details, row table.Row, isExport bool) ([]sample, error) {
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
		value, err := parseValue(row.GetCell(nem12FirstValueField+index), table.DecimalPoint)
		if err != nil {
			return nil, fmt.Errorf("interval %d: %w", index+1, err)
		}
		samples[index] = sample{line: row.Line, length: length, value: value * stated.factor / length.Hours()}
		samples[index].wall = date.wall.Add(time.Duration(index) * length)
	}
	return samples, nil
}
