package series

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// These bound the search for the flags with which a refused file loads.
const (
	maxFlagSetCount = 16
	maxRereadCount  = 64
	maxRereadSize   = 16 << 20 // In bytes, over all attempts.
)

// zonePlaceholder stands for the time zone, which only the user knows.
const zonePlaceholder = "ZONE"

// flagValue is a command-line flag. The value of a Boolean flag is empty.
type flagValue struct{ name, value string }

type flagSet []flagValue

// choiceError is a refusal with the alternative sets of flags that may resolve it.
type choiceError struct {
	error
	choices []flagSet
}

var (
	// flagNamePattern has a group for the name of a flag without the kind of its file.
	flagNamePattern = regexp.MustCompile(`--(?:(?:load|price|schedule)-)?([a-z-]+)`)
	// valuesByFlag has the choices of a refusal that is no choiceError, by the name of a flag in its message.
	valuesByFlag = map[string]string{
		"date-order": "mdy dmy", "decimal-separator": "point comma", "values": "interval cumulative",
		"missing-imports": "zero gap", "clock": "standard local",
		"--load-unit": "kW kWh W Wh MW MWh", "--price-unit": "MWh kWh cents/kWh", "--schedule-unit": "MW kW MWh kWh",
	}
)

// listChoices returns one set for each of values.
func listChoices(name string, values ...string) (choices []flagSet) {
	for _, value := range values {
		choices = append(choices, flagSet{{name, value}})
	}
	return choices
}

// findChoices returns the sets of flags that may resolve refusal.
func findChoices(refusal error) []flagSet {
	if known, isKnown := errors.AsType[choiceError](refusal); isKnown {
		return known.choices
	}
	for _, match := range flagNamePattern.FindAllStringSubmatch(refusal.Error(), -1) {
		if values := valuesByFlag[match[0]] + valuesByFlag[match[1]]; values != "" {
			return listChoices(match[0], strings.Fields(values)...)
		}
	}
	return nil
}

// apply sets the options of s. It reports false if one of them is already set, because a flag takes one value.
func (s flagSet) apply(options *LoadOptions) bool {
	texts := map[string]*string{
		"column": &options.ValueColumn, "export-column": &options.ExportColumn, "time-column": &options.TimeColumn,
		"unit": &options.Unit, "zone": &options.Zone, "meter": &options.Meter, "missing-value": &options.MissingValue,
		"decimal-separator": &options.DecimalSeparator, "date-order": (*string)(&options.DateOrder),
		"values": (*string)(&options.ValueKind), "missing-imports": (*string)(&options.MissingImports),
		"clock": (*string)(&options.Clock),
	}
	for _, flag := range s {
		switch name := flagNamePattern.FindStringSubmatch(flag.name)[1]; {
		case name == "interval-ending" && !options.IsEnding:
			options.IsEnding = true
		case name == "real-time" && !options.IsRealTime:
			options.IsRealTime = true
		case name == "any-market" && options.ChecksMarket:
			options.ChecksMarket = false
		case name == "time-zone" && flag.value == zonePlaceholder && options.Location == nil:
			options.Location = time.UTC
		case name == "time-zone" && flag.value != zonePlaceholder: // This flag may be overridden.
			options.Location = mustLoadLocation(flag.value)
		case texts[name] != nil && *texts[name] == "" && flag.value != "":
			*texts[name] = flag.value
		default:
			return false
		}
	}
	return true
}

// String quotes the values for a POSIX shell.
func (s flagSet) String() string {
	const plainCharacters = "abcdefghijklmnopqrstuvwxyz0123456789_./+-"
	var arguments []string
	for _, flag := range s {
		value := flag.value
		if strings.Trim(strings.ToLower(value), plainCharacters) != "" {
			value = "'" + strings.ReplaceAll(value, "'", `'\''`) + "'"
		}
		arguments = append(arguments, strings.TrimSpace(flag.name+" "+value))
	}
	return strings.Join(arguments, " ")
}

// formatColumnArgument returns the name of column, or its number if the name is not unique or is hard to type.
func formatColumnArgument(data table.Table, column int) string {
	const maxNameLength = 60
	name := data.Header.GetCell(column)
	found, err := requireColumn(data, name)
	if err != nil || found != column || name == "" || len(name) > maxNameLength ||
		strconv.Quote(name) != `"`+name+`"` ||
		strings.ContainsAny(name, "'\uFFFD") {
		return strconv.Itoa(column + 1)
	}
	return name
}

// listColumnChoices returns one set for each of columns.
func listColumnChoices(data table.Table, flag string, columns []int) (choices []flagSet) {
	for _, column := range columns[:min(len(columns), maxFlagSetCount)] {
		choices = append(choices, flagSet{{flag, formatColumnArgument(data, column)}})
	}
	return choices
}

// flagSearch finds the sets of flags with which a refused file loads, by reading it with each.
type flagSearch struct {
	read           func(LoadOptions) error
	remainingCount int
	// causes are the further refusals that the sets resolve.
	causes, sets []string
	// finalRefusal is the first further refusal that no flag resolves.
	finalRefusal error
}

// resolve follows each choice of refusal, which options caused. flags and causes led to options.
func (s *flagSearch) resolve(refusal error, options LoadOptions, flags flagSet, causes []string) {
	choices := findChoices(refusal)
	hasPlaceholder := slices.ContainsFunc(flags, func(flag flagValue) bool { return flag.value == zonePlaceholder })
	if len(choices) == 0 && len(flags) > 0 && !hasPlaceholder && s.finalRefusal == nil {
		s.finalRefusal = fmt.Errorf("with %s, the file is still refused: %w", flags, refusal)
	}
	for _, choice := range choices {
		nextOptions, nextFlags := options, slices.Concat(flags, choice)
		isRepeated := slices.ContainsFunc(flags, func(flag flagValue) bool { return flag.name == choice[0].name })
		if isRepeated || s.remainingCount == 0 || len(s.sets) == maxFlagSetCount || !choice.apply(&nextOptions) {
			continue
		}
		s.remainingCount--
		if err := s.read(nextOptions); err != nil {
			s.resolve(err, nextOptions, nextFlags, append(slices.Clone(causes), err.Error()))
			continue
		}
		s.sets = append(s.sets, nextFlags.String())
		for _, cause := range causes {
			if !slices.Contains(s.causes, cause) {
				s.causes = append(s.causes, cause)
			}
		}
	}
}

// readOrListFlags calls read. To a refusal it appends the sets of further flags with which read succeeds.
func readOrListFlags[Result any](
	input io.Reader, options LoadOptions, read func(io.Reader, LoadOptions) (Result, error),
) (result Result, _ error) {
	prefix, err := io.ReadAll(io.LimitReader(input, maxRereadSize))
	if err != nil {
		return result, err
	}
	result, err = read(io.MultiReader(bytes.NewReader(prefix), input), options)
	if err == nil {
		return result, nil
	}
	search := flagSearch{remainingCount: min(maxRereadCount, maxRereadSize/(len(prefix)+1))}
	search.read = func(options LoadOptions) error {
		_, err := read(bytes.NewReader(prefix), options)
		return err
	}
	search.resolve(err, options, nil, nil)
	if len(search.sets) == 0 {
		return result, errors.Join(err, search.finalRefusal)
	}
	lines := append(search.causes, "the file loads with\n     "+strings.Join(search.sets, "\n  or "))
	return result, fmt.Errorf("%w;\n%s", err, strings.Join(lines, ";\n"))
}
