package series

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

// sentinelPattern matches the numbers that loggers write for a missing value: -1, repeated digits and integer limits.
var sentinelPattern = regexp.MustCompile(`^(-1|(-99|-?9{3,})(\.9+)?|-8{4,}|-7{4,}|-?3276[78]|65535)$`)

// qualityColumnPattern matches the normalized name of a column with the quality of a row's load.
const qualityColumnPattern = `^(data|read|reading|value|interval|meter|load|usage|consumption|import)?` +
	`(quality|status|flag)(flag|code)?$`

// removeMissingZeros replaces by NaN each zero of values whose row in data has the quality "Missing". Of several quality
// columns, the one adjacent to valueColumn applies: before it if the first one precedes firstValueColumn, else after it.
func removeMissingZeros(data table.Table, valueColumn, firstValueColumn int, values []float64) {
	qualityColumns, adjacent := findColumns(data.Header, qualityColumnPattern), valueColumn+1
	if len(qualityColumns) > 0 && qualityColumns[0] < firstValueColumn {
		adjacent = valueColumn - 1
	}
	for _, column := range prefer(qualityColumns, func(column int) bool { return column == adjacent }) {
		for index, row := range data.Rows {
			if values[index] == 0 && strings.EqualFold(row.GetCell(column), "missing") {
				values[index] = math.NaN()
			}
		}
	}
}

// removeSentinels replaces the number that option names by NaN. Without the option, it fails on a probable sentinel.
func removeSentinels(values []float64, option string) error {
	switch option {
	case "":
		return checkSentinels(values)
	case "none":
		return nil
	}
	sentinel, err := strconv.ParseFloat(option, 64)
	if err != nil {
		return fmt.Errorf("--missing-value %q is not a number or none", option)
	}
	for index, value := range values {
		if value == sentinel {
			values[index] = math.NaN()
		}
	}
	return checkSentinels(values)
}

// checkSentinels fails if a value matches sentinelPattern and is outside twice the range of the other values.
func checkSentinels(values []float64) error {
	var candidates []float64
	var lowest, highest float64
	for _, value := range values {
		if sentinelPattern.MatchString(strconv.FormatFloat(value, 'f', -1, 64)) {
			candidates = append(candidates, value)
		} else if !math.IsNaN(value) {
			lowest, highest = min(lowest, value), max(highest, value)
		}
	}
	for _, value := range candidates {
		if value == -1 && highest == 0 {
			continue // A column of exports may have no other value.
		}
		if value < 2*lowest || value > 2*highest {
			err := fmt.Errorf("%.10[1]g may mark a missing value, because the other values are from %[2]g to %[3]g; "+
				"set --missing-value to %.10[1]g or none", value, lowest, highest)
			return choiceError{err, listChoices("--missing-value", fmt.Sprintf("%.10g", value), "none")}
		}
	}
	return nil
}
