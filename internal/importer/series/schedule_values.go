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

const (
	scheduleUnitHint = "--schedule-unit to MW, kW, MWh or kWh"
	saleNames        = `volume|vol|quantity|qty|position|sold|sale|scheduled?|setpoint|dispatch|awarded|award|cleared`
)

// These patterns match the result of splitWords for the name of a column.
var (
	moneyPattern = regexp.MustCompile(
		`\b(prices?|preis|prix|precio|costs?|revenue|fees?|lb?mp|usd|eur|gbp|aud)\b|[$€£]`,
	)
	limitPattern = regexp.MustCompile(
		`(^|[^\d -]|\D[ -])\bmin\b|\b(max|maximum|minimum|limit|cap|capacity|rated|rating|available|` +
			`availability|headroom|baseline|forecast)\b`,
	)
	levelPattern = regexp.MustCompile(
		`\b(soc|soe|state of (charge|energy)|stored|(battery|charge|energy) level)\b`,
	)
	cumulativePattern = regexp.MustCompile(`\bcumulative\b`)
	buildingPattern   = regexp.MustCompile(`\b(site|building|load|demand|meter|grid|pv|solar)\b`)
	saleNamePattern   = regexp.MustCompile(`\b(` + saleNames + `)\b`)
	amountNamePattern = regexp.MustCompile(
		`\b(` + saleNames + `|amount|delivery|power|energy|value|net|menge|leistung)\b`,
	)
	bareUnitPattern = regexp.MustCompile(`^(battery\W*[km]?w|\W*[km]?wh?)\W*$`)
)

// findValueColumns returns the column with the sold power or energy. A second one holds the energy of that power.
func findValueColumns(data table.Table, columns layout, name string) ([]int, error) {
	if name != "" {
		column, err := requireColumn(data, name)
		return []int{column}, err
	}
	matches := func(pattern *regexp.Regexp) func(int) bool {
		return func(column int) bool { return pattern.MatchString(splitWords(columns.getHeading(data, column))) }
	}
	getQuantity := func(column int) quantity { return parseLoadUnit(columns.getHeading(data, column)).quantity }
	isAmount := func(column int) bool {
		isPurchase := markConventions(columns.getHeading(data, column)) == "P"
		return getQuantity(column) != 0 || matches(amountNamePattern)(column) || isPurchase
	}
	numeric := slices.DeleteFunc(columns.findNumericColumns(data), func(column int) bool {
		isRatio := strings.Contains(columns.getHeading(data, column), "%")
		name := splitWords(columns.getHeading(data, column))
		if saleNamePattern.MatchString(name) { // Brackets only qualify a sale, as in "Sold kWh (SoC adjusted)".
			name = bracketsPattern.ReplaceAllString(name, "")
		}
		isLevel := levelPattern.MatchString(name) && getQuantity(column) != power
		return getQuantity(column) == unrelated || isLevel || matches(cumulativePattern)(column) ||
			getQuantity(column) == 0 && (isRatio || matches(moneyPattern)(column))
	})
	isOtherAmount := func(column int) bool {
		return (matches(limitPattern)(column) || matches(moneyPattern)(column)) && !matches(saleNamePattern)(column)
	}
	// A price or a limit yields only to a column whose name says that it is the sale, or states nothing but a unit.
	candidates := slices.DeleteFunc(slices.Clone(numeric), isOtherAmount)
	isSale := func(column int) bool {
		isNamed := matches(amountNamePattern)(column) || matches(salePattern)(column) ||
			matches(bareUnitPattern)(column)
		return isNamed && !matches(buildingPattern)(column)
	}
	switch {
	case len(candidates) == len(numeric) || slices.ContainsFunc(candidates, isSale):
		candidates = prefer(candidates, isAmount)
	case len(numeric) > 1 || !matches(moneyPattern)(numeric[0]):
		candidates = numeric
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(getQuantity(a), getQuantity(b)) })
	if len(candidates) == 1 ||
		len(candidates) == 2 && getQuantity(candidates[0]) == power && getQuantity(candidates[1]) == energy {
		return candidates, nil
	}
	return nil, fmt.Errorf("%d columns may hold the power; set --schedule-column to one of %s",
		len(candidates), listNames(data.Header.Cells))
}

// parseAmounts returns the values of column in kW or kWh, and the file's unit. It never guesses one.
func parseAmounts(data table.Table, columns layout, column int, options Options) ([]float64, unit, error) {
	format, err := findNumberFormat(data, []int{column}, options.DecimalSeparator)
	if err != nil {
		return nil, unit{}, err
	}
	values, err := parseValues(data, column, format, "--schedule-decimal-separator")
	if err != nil {
		return nil, unit{}, err
	}
	rules := unitRules{parseLoadUnit, isAmbiguousLoadUnit, options.Unit, scheduleUnitHint}
	units, err := columns.resolveUnits(data, column, values, rules)
	if err != nil {
		return nil, unit{}, err
	}
	stated := cmp.Or(units...)
	isOtherQuantity := func(other unit) bool { return other != unit{} && other.quantity != stated.quantity }
	if stated.factor == 0 || slices.ContainsFunc(units, isOtherQuantity) {
		return nil, unit{},
			fmt.Errorf("column %d does not state one unit of power or energy; set %s", column+1, scheduleUnitHint)
	}
	for index := range values {
		values[index] *= units[index].factor
	}
	return values, stated, nil
}

// checkEnergies refuses a column of energies that are not those of sales, which were read from a column of power.
func checkEnergies(data table.Table, columns layout, valueColumns []int, options Options, sales []Sale) error {
	const maxRoundingError = 0.05
	options.Unit = ""
	energies, _, err := parseAmounts(data, columns, valueColumns[1], options)
	if err != nil {
		return err
	}
	var difference, total float64
	soldKWh := map[int]float64{}
	for _, sale := range sales {
		soldKWh[sale.line] += sale.PowerKW * sale.End.Sub(sale.Start).Hours()
	}
	for index, row := range data.Rows {
		if !math.IsNaN(energies[index]) {
			difference, total = difference+math.Abs(energies[index]-soldKWh[row.Line]), total+math.Abs(energies[index])
		}
	}
	if difference > maxRoundingError*total {
		return fmt.Errorf("columns %.60q and %.60q state different sales; set --schedule-column to one of them",
			data.Header.GetCell(valueColumns[0]), data.Header.GetCell(valueColumns[1]))
	}
	return nil
}
