package table

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// NumberFormat is the decimal separator of a column.
type NumberFormat uint8

// The number formats.
const (
	// UnknownSeparator reads a point as the decimal separator, and refuses a number such as 1,234 or 1.234.
	UnknownSeparator NumberFormat = iota
	DecimalPoint
	DecimalComma
)

// ErrAmbiguousSeparator is wrapped by the error for a number that has a different value in each format.
var ErrAmbiguousSeparator = errors.New("may separate decimals or thousands")

var (
	ambiguousPointPattern = regexp.MustCompile(`^\D*[1-9]\d{0,2}\.\d{3}\D*$`)
	numberPattern         = regexp.MustCompile(`^[-+]?(\d*|[1-9]\d{0,2}([, ]\d{3})+)(\.\d*)?([eE][-+]?\d+)?$`)
	symbolReplacer        = strings.NewReplacer(
		"$", "", "€", "", "£", "", "\u2212", "-", "\u00a0", " ", "\u202f", " ", "'", " ", "’", " ")
	separatorSwap = strings.NewReplacer(",", ".", ".", ",")
	groupRemover  = strings.NewReplacer(",", "", " ", "")
)

// DetectNumberFormat returns the format of the first cell in columns that is valid in one format only.
func (t Table) DetectNumberFormat(columns ...int) NumberFormat {
	for _, row := range t.Rows {
		for _, column := range columns {
			if !strings.ContainsAny(row.GetCell(column), ".,") {
				continue
			}
			_, isPoint := parseNumber(row.GetCell(column), DecimalPoint)
			_, isComma := parseNumber(row.GetCell(column), DecimalComma)
			if isPoint && !isComma {
				return DecimalPoint
			}
			if isComma && !isPoint {
				return DecimalComma
			}
		}
	}
	return UnknownSeparator
}

// IsNumber reports whether cell is a number in any format.
func IsNumber(cell string) bool {
	_, isValid := parseNumber(cell, DecimalPoint)
	if !isValid {
		_, isValid = parseNumber(cell, DecimalComma)
	}
	return isValid
}

// Parse returns the finite number in cell, which may have digit groups, a currency sign, and parentheses
// or a trailing minus for a negative value.
func (f NumberFormat) Parse(cell string) (float64, error) {
	value, isValid := parseNumber(cell, f)
	switch {
	case !isValid && IsNumber(cell):
		return 0, fmt.Errorf("%q has a different decimal separator than other rows", cell)
	case !isValid:
		return 0, fmt.Errorf("%.40q is not a number", cell)
	case f == UnknownSeparator && strings.Contains(cell, ","):
		return 0, fmt.Errorf("the comma in %q %w", cell, ErrAmbiguousSeparator)
	case f == UnknownSeparator && strings.Contains(cell, ".") && ambiguousPointPattern.MatchString(cell):
		return 0, fmt.Errorf("the point in %q %w", cell, ErrAmbiguousSeparator)
	}
	return value, nil
}

func parseNumber(cell string, format NumberFormat) (float64, bool) {
	if !strings.ContainsAny(cell, "0123456789") || strings.ContainsAny(cell, ":/") {
		return 0, false
	}
	text := strings.TrimSpace(symbolReplacer.Replace(cell))
	if strings.HasPrefix(text, "(") && strings.HasSuffix(text, ")") {
		text = "-" + text[1:len(text)-1]
	}
	if number, isNegative := strings.CutSuffix(text, "-"); isNegative && strings.TrimRight(number, ".,") == number {
		text = "-" + number
	}
	if format == DecimalComma {
		text = separatorSwap.Replace(text)
	}
	value, err := strconv.ParseFloat(groupRemover.Replace(text), 64)
	return value, err == nil && numberPattern.MatchString(text)
}
