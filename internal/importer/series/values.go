package series

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

// maxMagnitude bounds a value in a file, so that sums stay finite.
const maxMagnitude = 1e9

var (
	missingPattern    = regexp.MustCompile(`(?i)^(|[-–—]+|#?n/?[ae]|nan|null|none)$`)
	dottedDatePattern = regexp.MustCompile(`^\d\d?\.\d\d?\.\d\d`)
)

// findNumberFormat returns the format that option names, or else the one that the cells of columns show.
func findNumberFormat(data table.Table, columns []int, option string) (table.NumberFormat, error) {
	switch option {
	case "point", ".":
		return table.DecimalPoint, nil
	case "comma", ",":
		return table.DecimalComma, nil
	case "":
		return data.DetectNumberFormat(columns...), nil
	default:
		return 0, fmt.Errorf("decimal separator %q is not point or comma", option)
	}
}

// assumeDecimalPoint resolves an unknown format for a comma-separated export of a meter or a market, which often
// has three decimals. 1.250 stays ambiguous beside 980, because a writer that pads would write 980.000, and beside a
// date such as 20.05.2025, because those locales group thousands with a point.
func assumeDecimalPoint(data table.Table, columns []int, format table.NumberFormat) table.NumberFormat {
	if format != table.UnknownSeparator || data.Delimiter != ',' {
		return format
	}
	hasComma := hasCell(data, columns, func(cell string) bool { return strings.Contains(cell, ",") })
	hasPadding := hasCell(data, columns, func(cell string) bool {
		return strings.Contains(cell, ".") && strings.HasSuffix(cell, "0")
	})
	hasWholeNumber := hasCell(data, columns, func(cell string) bool { return parseInteger(cell) != 0 })
	hasDottedDate := slices.ContainsFunc(data.Rows[0].Cells, dottedDatePattern.MatchString)
	if hasComma || hasDottedDate || hasPadding && hasWholeNumber {
		return format
	}
	return table.DecimalPoint
}

func hasCell(data table.Table, columns []int, isMatch func(cell string) bool) bool {
	return slices.ContainsFunc(data.Rows, func(row table.Row) bool {
		return slices.ContainsFunc(columns, func(column int) bool { return isMatch(row.GetCell(column)) })
	})
}

// parseValues returns the value of column in each row. separatorFlag names the option that sets format.
func parseValues(data table.Table, column int, format table.NumberFormat, separatorFlag string) ([]float64, error) {
	values := make([]float64, len(data.Rows))
	for index, row := range data.Rows {
		if width := len(data.Header.Cells); width > 0 && row.GetCell(width) != "" {
			return nil, fmt.Errorf(
				"line %d has %d cells, but the header has %d; quote numbers that contain the delimiter",
				row.Line, len(row.Cells), width)
		}
		value, err := parseValue(row.GetCell(column), format)
		if errors.Is(err, table.ErrAmbiguousSeparator) {
			err = fmt.Errorf("%w; set %s to point or comma", err, separatorFlag)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d, column %d: %w", row.Line, column+1, err)
		}
		values[index] = value
	}
	return values, nil
}

// parseValue returns NaN for a missing value.
func parseValue(cell string, format table.NumberFormat) (float64, error) {
	value, err := format.Parse(cell)
	if err != nil && missingPattern.MatchString(cell) {
		return math.NaN(), nil
	}
	if math.Abs(value) > maxMagnitude {
		return 0, fmt.Errorf("the magnitude of %g exceeds %g", value, maxMagnitude)
	}
	return value, err
}
