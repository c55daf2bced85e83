package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"zephra.example/zephra/client"
)

const (
	timestampLayout = "2006-01-02T15:04:05.000Z07:00"
	columnPadding   = 2
)

// table aligns columns. A row without cells ends the alignment. The caller must call Flush.
type table struct{ *tabwriter.Writer }

func newTable(output io.Writer) table {
	return table{tabwriter.NewWriter(output, 0, 0, columnPadding, ' ', 0)}
}

func (t table) addRow(values ...any) {
	cells := make([]string, len(values))
	for index, value := range values {
		cells[index] = escapeControls(formatValue(value))
	}
	_, _ = fmt.Fprintln(t, strings.Join(cells, "\t"))
}

// escapeControls keeps text from users and from the utility on its line, and from commanding the terminal.
func escapeControls(text string) string {
	if strings.ContainsFunc(text, unicode.IsControl) {
		return strconv.Quote(text)
	}
	return text
}

// addField adds a row of a label and a text. It passes each value through formatValue.
func (t table) addField(label, format string, values ...any) {
	for index, value := range values {
		values[index] = formatValue(value)
	}
	t.addRow(label, fmt.Sprintf(format, values...))
}

// writeRows aligns rows of equal length as a table does. It is several times faster, for listings of the whole fleet.
func writeRows(output io.Writer, rows [][]string) {
	widths := make([]int, len(rows[0])-1)
	for _, row := range rows {
		for column := range widths {
			widths[column] = max(widths[column], utf8.RuneCountInString(row[column])+columnPadding)
		}
	}
	var line []byte
	for _, row := range rows {
		line = line[:0]
		for column, width := range widths {
			line = append(line, row[column]...)
			for range width - utf8.RuneCountInString(row[column]) {
				line = append(line, ' ')
			}
		}
		line = append(append(line, row[len(widths)]...), '\n')
		_, _ = output.Write(line)
	}
}

func formatValue(value any) string {
	switch value := value.(type) {
	case string:
		return value
	case client.WattHours:
		return formatQuantity(int64(value), "Wh")
	case client.Watts:
		return formatQuantity(int64(value), "W")
	case time.Time:
		return value.Format(timestampLayout)
	case []string:
		return strings.Join(value, ",")
	case client.Coverage:
		text := fmt.Sprintf("%d of %d sites", value.ReportingCount, value.SiteCount)
		if value.ReportingCount > 0 {
			text += fmt.Sprintf(
				", oldest %s (age %s)",
				formatValue(value.OldestTimestamp),
				formatStaleness(value.StalenessMS),
			)
		}
		return text
	case client.Contingency:
		if value.Mode == client.ContingencyFixed {
			return formatValue(value.Energy)
		}
		return string(value.Mode)
	default:
		return fmt.Sprint(value)
	}
}

func convertMilliseconds(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// formatQuantity truncates toward zero, so that a reserve just below its commitment never prints as equal to it.
func formatQuantity(value int64, unit string) string {
	switch magnitude := max(value, -value); {
	case magnitude >= 1_000_000:
		return formatDecimal(value/1000, 3, " M", unit)
	case magnitude >= 1000:
		return formatDecimal(value/100, 1, " k", unit)
	default:
		return fmt.Sprintf("%d %s", value, unit)
	}
}

// formatDecimal puts a decimal point before the last decimalCount digits of scaled, which must have more digits.
func formatDecimal(scaled int64, decimalCount int, prefix, unit string) string {
	digits := strconv.FormatInt(scaled, 10)
	point := len(digits) - decimalCount
	return digits[:point] + "." + digits[point:] + prefix + unit
}

func (t table) addNextPage(token string) {
	if token != "" {
		t.addRow("For the next page, add --page-token " + token)
	}
}

func formatStaleness(stalenessMS int64) string {
	if stalenessMS == client.UnknownStalenessMS {
		return "unknown"
	}
	return formatValue(convertMilliseconds(stalenessMS))
}

// formatSum formats a sum over the readings of siteCount sites. Without readings it is unknown, not zero.
func formatSum(sum any, siteCount int) string {
	if siteCount == 0 {
		return "unknown"
	}
	return formatValue(sum)
}
