package series

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// These patterns match text in lower case.
var (
	// statedLengthPattern has groups for a number and the initial of its unit, and one for a fraction of an hour.
	statedLengthPattern = regexp.MustCompile(`(?:^|[^\w:.]|\bpt ?)(\d+(?:\.\d+)?)[- ]?` +
		`(?:(m)(?:ins?|inut\w+)?|(h)(?:rs?|ours?)?|(s)(?:ecs?|econds?)?)\b|\b(quarter|half)[- ]?hour(?:ly|s)?\b`)
	// otherLengthPattern matches the subject of a duration that is not the length of a row.
	otherLengthPattern = regexp.MustCompile(`\b(ramp\w*|notice|lead|response|closure|before|after|ago|within|delay|` +
		`timeout|updated?|refresh\w*|settle\w*|prices?|min(imum)? run|max\w*)\b`)
	// resolutionNamePattern matches a name for the length of a row.
	resolutionNamePattern = regexp.MustCompile(
		`\b(resolution|granularity|intervals?|(time ?)?steps?|mtu|products?|blocks?|slots?)\b|^(period|duration)\b`)
	// codePattern matches a number with one letter, which may be an identifier or an amount such as $5M.
	codePattern = regexp.MustCompile(`(^|[^\w.])[\d.]+[- ]?[hms]\b`)
	// countNamePattern matches the name of a column whose constant number may be a length in minutes.
	countNamePattern   = regexp.MustCompile(`^(granularity|interval|period|(time ?)?step|mtu)$`)
	minuteCountPattern = regexp.MustCompile(`^(5|10|15|20|30)$`)
)

// findLengths returns the durations in text that may be the length of a row. isResolution says that its heading names
// that length.
func findLengths(text string, isResolution bool) (lengths []time.Duration) {
	text = strings.ToLower(strings.ReplaceAll(text, "_", " "))
	if otherLengthPattern.MatchString(text) {
		return nil
	}
	isResolution = isResolution || resolutionNamePattern.MatchString(text)
	if !isResolution {
		text = codePattern.ReplaceAllString(text, "")
	}
	for _, match := range statedLengthPattern.FindAllStringSubmatch(text, -1) {
		fraction := map[string]string{"quarter": "15m", "half": "30m"}[match[5]]
		length, err := time.ParseDuration(strings.Join(match[1:5], "") + fraction)
		// A longer duration may describe the battery or the file, as in "4 hour system".
		if err == nil && length > 0 && (isResolution || length < time.Hour) {
			lengths = append(lengths, length)
		}
	}
	return lengths
}

// checkStatedLengths refuses a file without ends and durations if a caption, the heading of the values or a cell
// states another length than its rows were taken to have.
func checkStatedLengths(data table.Table, columns layout, valueColumn int, samples []sample, sales []Sale) error {
	hasEnd := func(row sample) bool { return !row.end.wall.IsZero() }
	if columns.duration >= 0 || len(sales) == 0 || slices.ContainsFunc(samples, hasEnd) {
		return nil
	}
	actual := sales[0].End.Sub(sales[0].Start)
	checkLength := func(line int, text string, isResolution bool) error {
		if lengths := findLengths(text, isResolution); len(lengths) == 0 || slices.Contains(lengths, actual) {
			return nil
		}
		return fmt.Errorf(
			`line %d: %.60q may be the length of a row, but the rows were taken to last %s; state the end `+
				`of each row in a column named "end"`,
			line,
			text,
			actual,
		)
	}
	heading := table.Row{Line: data.Header.Line, Cells: []string{columns.getHeading(data, valueColumn)}}
	for _, row := range append([]table.Row{heading}, columns.captions...) {
		for _, clause := range clauseSeparatorPattern.Split(strings.Join(row.Cells, " "), -1) {
			if err := checkLength(row.Line, strings.TrimSpace(clause), false); err != nil {
				return err
			}
		}
	}
	for column := range countColumns(data) {
		name, isChecked := splitWords(columns.getHeading(data, column)), map[string]bool{}
		if column == columns.time || column == columns.clock || otherLengthPattern.MatchString(name) {
			continue
		}
		isResolution := resolutionNamePattern.MatchString(name)
		isMinuteCount := countNamePattern.MatchString(name) && len(data.Rows) > 1 &&
			minuteCountPattern.MatchString(data.Rows[0].GetCell(column)) &&
			!slices.ContainsFunc(
				data.Rows,
				func(row table.Row) bool { return row.GetCell(column) != data.Rows[0].GetCell(column) },
			)
		for _, row := range data.Rows {
			cell := row.GetCell(column)
			if isMinuteCount {
				cell += " min"
			}
			if isChecked[cell] || table.IsNumber(cell) {
				continue
			}
			isChecked[cell] = true
			if err := checkLength(row.Line, cell, isResolution); err != nil {
				return err
			}
		}
	}
	return nil
}
