package series

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"

	"zephra.example/zephra/internal/importer/table"
)

const scheduleUnitHint = "--schedule-unit to MW, kW, MWh or kWh"

// These patterns match the result of splitWords for the name of a column.
var (
	moneyPattern = regexp.MustCompile(
		`\b(prices?|preis|prix|precio|costs?|revenue|fees?|lb?mp|usd|eur|gbp|aud)\b|[$€£]`,
	)
	levelPattern = regexp.MustCompile(
		`\b(soc|soe|state of (charge|energy)|stored|(battery|charge|energy) level)\b`,
	)
)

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
		err := fmt.Errorf("columns %.60q and %.60q state different sales; set --schedule-column to one of them",
			data.Header.GetCell(valueColumns[0]), data.Header.GetCell(valueColumns[1]))
		return choiceError{err, listColumnChoices(data, "--schedule-column", valueColumns)}
	}
	return nil
}
