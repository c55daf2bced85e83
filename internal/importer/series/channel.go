package series

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

// direction is the flow of energy that the name of a column, or a label in a row, states.
type direction uint8

const (
	unstated direction = iota
	imported
	consumed
	exported
	generated
	netted
)

// directionPatterns match the result of splitWords. The first match applies.
var directionPatterns = []struct {
	pattern   *regexp.Regexp
	direction direction
}{
	{regexp.MustCompile(`from (the )?(grid|utility)|\b1\.(8|29)\.\d`), imported},
	{regexp.MustCompile(`export|received|to (the )?(grid|utility)|feed.?in|surplus|return|\bsold|reverse|inject|` +
		`einspeis|teruglever|vertid|\brec\b|^b\d$|\b2\.(8|29)\.\d`), exported},
	{regexp.MustCompile(`generat|produc(tion|ed)|solar|\bpv\b`), generated},
	{regexp.MustCompile(`\bnet\b`), netted},
	{regexp.MustCompile(`import|delivered|purchased|offtake|forward|soutir|bezug|levering|afname|\bdel\b|^e\d$`),
		imported},
	{regexp.MustCompile(`cons[uo]m|usage|verbrauch|verbruik`), consumed},
}

var (
	unrelatedColumnPattern = regexp.MustCompile(`reactive|apparent|factor|multiplier|cost|price|temperature|voltage|` +
		`\b(gas|id|number|serial|account|duration|irradiance|irradiation)\b`)
	otherMeterPattern = regexp.MustCompile(`reactive|apparent|\bgas\b`)
	// otherUnitPattern matches a unit of money, temperature or proportion. In brackets, a quantity such as "70% cap"
	// may only describe a flow, so isCertainlyUnrelated first removes the matches of bracketedNumberPattern.
	otherUnitPattern       = regexp.MustCompile(`[%°$€£]|[(\[](usd|eur|gbp|aud)[)\]]`)
	bracketedNumberPattern = regexp.MustCompile(`[(\[][^)\]]*\d[^)\]]*[)\]]`)
	// percentageOrPricePattern matches an amount that may only describe a flow, as in "Export @ $0.08".
	percentageOrPricePattern = regexp.MustCompile(`\d\s*[%$€£]|[$€£]\s*\d`)
	// boundPattern matches the name of a limit. In brackets, it may only describe a flow.
	boundPattern = regexp.MustCompile(`\b(limit|cap|capacity|rating|headroom)\b`)
	// unitlessColumnPattern matches a name that is unrelated unless it states a unit of power or energy.
	unitlessColumnPattern = regexp.MustCompile(
		`%|°|\b(credits?|earnings|income|temp|co2|emissions)\b|\b(rate|tariff)\W*$`,
	)
	// qualifiedFlowPattern matches a power or an energy that may not have been metered.
	qualifiedFlowPattern = regexp.MustCompile(
		`\b(credits?|target|setpoint|budget|planned|expected|potential|curtail\w*)\b`,
	)
	// flowWordPattern matches a word that may accompany a direction in the name of a metered flow.
	flowWordPattern = regexp.MustCompile(
		`^(to|from|the|grid|network|utility|feed|in|total|active|real|energy|power|electric\w*|` +
			`load|demand|values?|meter|register|reading|interval|site|building|t|tariff?|ht|nt|[be])$`,
	)
	extremePattern = regexp.MustCompile(`\b(max|maximum|min|minimum|peak|contract(ed)?)\b`)
	// tariffRegisterPattern matches the part in which the names of one meter's time-of-use registers differ.
	tariffRegisterPattern = regexp.MustCompile(`\b(t\d|tariff? ?\d|ht|nt)\b`)
	loadColumnPatterns    = []string{`^(real|active)power`, `load|demand|power|usage|consumption|value`}
)

func parseDirection(text string) direction {
	words := splitWords(text)
	for _, entry := range directionPatterns {
		if entry.pattern.MatchString(words) {
			return entry.direction
		}
	}
	return unstated
}

func (d direction) isOutflow() bool { return d == exported || d == generated }

// prefer returns the elements that satisfy isPreferred, or all elements if none does.
func prefer[Element any](elements []Element, isPreferred func(Element) bool) []Element {
	if !slices.ContainsFunc(elements, isPreferred) {
		return elements
	}
	return slices.DeleteFunc(slices.Clone(elements), func(element Element) bool { return !isPreferred(element) })
}

// pairDirections returns the directions, among those present, whose difference is the load at the meter.
// hasOutflow is false if inflow alone is that load.
func pairDirections(present []direction) (inflow, outflow direction, hasOutflow bool) {
	has := func(candidate direction) bool { return slices.Contains(present, candidate) }
	switch {
	case has(netted):
		return netted, unstated, false
	case has(imported):
		return imported, exported, has(exported)
	case has(consumed) && has(generated):
		return consumed, generated, true
	case has(consumed) && has(exported):
		return consumed, exported, true
	default:
		return unstated, exported, has(exported)
	}
}

// findLoadColumns returns the columns to add and the columns to subtract.
func (f *File) findLoadColumns(data table.Table, columns layout, options LoadOptions,
) (imports, exports []int, _ error) {
	if options.ValueColumn != "" || options.ExportColumn != "" {
		return requireLoadColumns(data, options)
	}
	names, directions := make([]string, countColumns(data)), make([]direction, countColumns(data))
	var candidates []int
	for _, column := range columns.findNumericColumns(data) {
		names[column] = splitWords(columns.getHeading(data, column))
		if !isUnrelatedColumn(names[column]) {
			candidates, directions[column] = append(candidates, column), parseDirection(names[column])
		}
	}
	inflow, outflow, hasOutflow := pairDirections(directions)
	for _, column := range candidates {
		switch actual := directions[column]; {
		case hasOutflow && actual == outflow:
			exports = append(exports, column)
		case actual == inflow || inflow == unstated && !actual.isOutflow():
			imports = append(imports, column)
		}
	}
	imports, exports = columns.narrowColumns(data, names, imports), columns.narrowColumns(data, names, exports)
	if len(imports) == 0 {
		return nil, nil, fmt.Errorf("no numeric column of the header %s names an electric load or import; "+
			"set --load-column", listNames(data.Header.Cells))
	}
	if !isOneChannel(names, imports) {
		return nil, nil, newColumnError(data.Header, imports, "--load-column")
	}
	if !isOneChannel(names, exports) {
		return nil, nil, newColumnError(data.Header, exports, "--load-column and --export-column")
	}
	column := max(
		findUncertainFlow(names, candidates, slices.Concat(imports, exports)),
		findOmittedFlow(names, directions),
	)
	if column >= 0 {
		return nil, nil, fmt.Errorf("column %d, %.60q, may not be a metered import or export; set --load-column, "+
			"and --export-column if there is one", column+1, data.Header.GetCell(column))
	}
	if len(candidates) > 1 || slices.ContainsFunc(names, func(name string) bool {
		return isUnrelatedColumn(name) && parseDirection(name).isOutflow()
	}) {
		f.addNote("the load is %s", formatSum(data.Header, imports, exports))
	}
	return imports, exports, nil
}

// isUnrelatedColumn reports whether name, a result of splitWords, is that of something other than a flow of energy.
func isUnrelatedColumn(name string) bool {
	stated := parseLoadUnit(name)
	return unrelatedColumnPattern.MatchString(name) || stated.quantity == unrelated ||
		boundPattern.MatchString(bracketsPattern.ReplaceAllString(name, "")) ||
		stated == unit{} && (moneyPattern.MatchString(name) || unitlessColumnPattern.MatchString(name))
}

// isCertainlyUnrelated takes a name that satisfies isUnrelatedColumn. It is false if the word that makes it so may only
// describe a flow, as in "Export kWh after cap" or "Export (standard rate)".
func isCertainlyUnrelated(name string) bool {
	stated, subject := parseLoadUnit(name), bracketsPattern.ReplaceAllString(name, "")
	switch {
	case (parseDirection(name).isOutflow() || rateMentionPattern.MatchString(name)) && !namesOnlyOtherQuantity(name):
		return false
	case stated.quantity == unrelated || otherMeterPattern.MatchString(name):
		return true
	case stated == unit{} && percentageOrPricePattern.MatchString(subject):
		subject = percentageOrPricePattern.ReplaceAllString(subject, "")
		return unrelatedColumnPattern.MatchString(subject) || moneyPattern.MatchString(subject)
	case stated == unit{} && (otherUnitPattern.MatchString(bracketedNumberPattern.ReplaceAllString(name, "")) ||
		unrelatedColumnPattern.MatchString(subject) || moneyPattern.MatchString(subject)):
		return true
	case tariffRegisterPattern.MatchString(name),
		stated != unit{} && !moneyPattern.MatchString(name) && (stated.quantity != power || !boundPattern.MatchString(name)):
		return false
	}
	return isUnrelatedColumn(subject) && !slices.ContainsFunc(listWords(subject), isUnknownQuantityWord)
}

func isUnknownWord(word string) bool {
	return parseDirection(word) == unstated && !flowWordPattern.MatchString(word)
}

// findOmittedFlow returns a column that isUnrelatedColumn omits but that may be part of the load, or -1. directions are
// those of the other columns.
func findOmittedFlow(names []string, directions []direction) int {
	return slices.IndexFunc(names, func(name string) bool {
		actual := parseDirection(name)
		inflow, outflow, hasOutflow := pairDirections(append(slices.Clone(directions), actual))
		return actual != unstated && (actual == inflow || hasOutflow && actual == outflow) &&
			isUnrelatedColumn(name) && !isCertainlyUnrelated(name)
	})
}

// findUncertainFlow returns one of selected that has a direction but may measure something else, or -1. That matters
// only if another of candidates is certainly a flow.
func findUncertainFlow(names []string, candidates, selected []int) int {
	isCertain := func(column int) bool {
		name := names[column]
		if parseLoadUnit(name) == (unit{}) {
			return parseDirection(name) != unstated && !slices.ContainsFunc(listWords(name), isUnknownWord)
		}
		return !limitPattern.MatchString(name) && !moneyPattern.MatchString(name) &&
			!qualifiedFlowPattern.MatchString(name)
	}
	hasCertainFlow := slices.ContainsFunc(candidates, isCertain)
	for _, column := range selected {
		if parseDirection(names[column]) != unstated && !isCertain(column) && hasCertainFlow {
			return column
		}
	}
	return -1
}

func requireLoadColumns(data table.Table, options LoadOptions) (imports, exports []int, _ error) {
	if options.ValueColumn == "" {
		return nil, nil, fmt.Errorf("--export-column %q needs --load-column", options.ExportColumn)
	}
	importColumn, err := requireColumn(data, options.ValueColumn)
	if err != nil || options.ExportColumn == "" {
		return []int{importColumn}, nil, err
	}
	exportColumn, err := requireColumn(data, options.ExportColumn)
	return []int{importColumn}, []int{exportColumn}, err
}

// narrowColumns drops each of the columns of one direction that another column describes better.
func (l layout) narrowColumns(data table.Table, names []string, columns []int) []int {
	has := func(expected quantity) func(int) bool {
		return func(column int) bool { return parseLoadUnit(names[column]).quantity == expected }
	}
	columns = preferNames(data.Header, columns, `^electricityfacility`)
	columns = prefer(columns, func(column int) bool {
		return !has(power)(column) || !extremePattern.MatchString(names[column])
	})
	columns = prefer(columns, func(column int) bool { return !registerPattern.MatchString(names[column]) })
	powerIndex, energyIndex := slices.IndexFunc(columns, has(power)), slices.IndexFunc(columns, has(energy))
	if powerIndex >= 0 && energyIndex >= 0 && l.step != 0 {
		const maxRoundingError = 0.05
		energyKWh := sumColumn(data, columns[energyIndex], names[columns[energyIndex]])
		powerKWh := sumColumn(data, columns[powerIndex], names[columns[powerIndex]]) * l.step.Hours()
		if math.Abs(powerKWh-energyKWh) > maxRoundingError*math.Abs(energyKWh) {
			return columns // They measure different things.
		}
	}
	for _, expected := range []quantity{power, energy} {
		if slices.ContainsFunc(columns, has(expected)) {
			return prefer(columns, has(expected))
		}
	}
	return prefer(preferNames(data.Header, columns, loadColumnPatterns...), func(column int) bool {
		return unitColumnPattern.MatchString(splitWords(data.Header.GetCell(column + 1)))
	})
}

// sumColumn returns the sum of a column's valid values, in kW or kWh.
func sumColumn(data table.Table, column int, name string) (sum float64) {
	format := cmp.Or(data.DetectNumberFormat(column), table.DecimalPoint)
	for _, row := range data.Rows {
		value, _ := format.Parse(row.GetCell(column)) // parseValues reports an invalid value of the chosen column.
		sum += value
	}
	return sum * parseLoadUnit(name).factor
}

// isOneChannel reports whether the names of columns differ, and only in their time-of-use register.
func isOneChannel(names []string, columns []int) bool {
	fullNames, baseNames := map[string]bool{}, map[string]bool{}
	for _, column := range columns {
		fullNames[names[column]] = true
		baseNames[tariffRegisterPattern.ReplaceAllString(names[column], "#")] = true
	}
	return len(baseNames) <= 1 && len(fullNames) == len(columns)
}

func formatSum(header table.Row, imports, exports []int) string {
	var text strings.Builder
	for _, column := range imports {
		fmt.Fprintf(&text, " plus column %.60q", header.GetCell(column))
	}
	for _, column := range exports {
		fmt.Fprintf(&text, " less column %.60q", header.GetCell(column))
	}
	return strings.TrimPrefix(text.String(), " plus ")
}

// findRowSigns returns 1 for each row to add, -1 for each row to subtract and 0 for each row to omit.
func (f *File) findRowSigns(data table.Table, options LoadOptions) ([]float64, error) {
	parseCell, directions := memoizeLabels(parseDirection), make([]direction, len(data.Rows))
	namedColumns := findColumns(data.Header, `type|direction|channel|flow|register`)
	for column := range countColumns(data) {
		for index, row := range data.Rows {
			directions[index] = parseCell(row.GetCell(column))
		}
		inflow, outflow, hasOutflow := pairDirections(directions)
		hasOnlyOutflow := !slices.ContainsFunc(directions, func(actual direction) bool { return !actual.isOutflow() })
		if hasOnlyOutflow && options.ValueColumn == "" && slices.Contains(namedColumns, column) {
			return nil, fmt.Errorf("column %q marks every row as an export, such as %.60q; set --load-column if not",
				data.Header.GetCell(column), data.Rows[0].GetCell(column))
		}
		hasInflow := inflow != unstated ||
			slices.Contains(namedColumns, column) && slices.Contains(directions, unstated)
		if !hasInflow || !slices.ContainsFunc(directions, direction.isOutflow) {
			continue
		}
		if index := slices.Index(directions, unstated); index >= 0 && inflow != unstated {
			return nil, fmt.Errorf("line %d: %.60q in column %d is neither an import nor an export; "+
				"rename it or remove its rows",
				data.Rows[index].Line, data.Rows[index].GetCell(column), column+1)
		}
		getLabel := func(actual direction) string { return data.Rows[slices.Index(directions, actual)].GetCell(column) }
		signsByDirection, note := map[direction]float64{inflow: 1}, fmt.Sprintf("rows such as %.60q", getLabel(inflow))
		if hasOutflow {
			signsByDirection[outflow] = -1
			note += fmt.Sprintf(" less rows such as %.60q", getLabel(outflow))
		}
		f.addNote("the load is %s", note)
		signs := make([]float64, len(data.Rows))
		for index, actual := range directions {
			signs[index] = signsByDirection[actual]
		}
		return signs, nil
	}
	return slices.Repeat([]float64{1}, len(data.Rows)), nil
}
