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
	candidates, err := findFlowColumns(data, columns, options.Unit)
	if err != nil {
		return nil, nil, err
	}
	for _, column := range candidates {
		names[column] = splitWords(columns.getHeading(data, column))
		directions[column] = parseDirection(names[column])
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
		err := fmt.Errorf("no numeric column of the header %s names an electric load or import; set --load-column",
			listNames(data.Header.Cells))
		return nil, nil, choiceError{err, listColumnChoices(data, "--load-column", columns.findNumericColumns(data))}
	}
	if !isOneChannel(names, imports) || !isOneChannel(names, exports) {
		err := fmt.Errorf("%d columns of the header %s could hold the load; set --load-column, and --export-column if "+
			"there is one", len(imports)+len(exports), listNames(data.Header.Cells))
		return nil, nil, choiceError{err, listLoadChoices(data, slices.Concat(imports, exports))}
	}
	if len(columns.findNumericColumns(data)) > 1 {
		f.addNote("the load is %s", formatSum(data.Header, imports, exports))
	}
	return imports, exports, nil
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
