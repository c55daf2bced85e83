package series

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

var (
	// multiplierPattern matches the name of a meter's multiplier, or a scale before a unit, as in "1000 kW".
	multiplierPattern = regexp.MustCompile(
		`multiplier|meter constant|ct ratio|wandlerfaktor|[(\[x] ?1,?000 ?[km]?wh?[)\]]`)
	neutralMultiplierPattern = regexp.MustCompile(`(multiplier|constant|ratio|faktor)\W+[01]([.,]0+)?( |$)`)
)

// resolveMultiplier returns the factor of all values. A file that names a multiplier needs the option, because it
// does not say whether its values already include it.
func resolveMultiplier(data table.Table, columns layout, option float64) (float64, error) {
	if !(option >= 0 && option <= maxMagnitude) {
		return 0, fmt.Errorf("--load-multiplier %g is not from 0 to %g", option, maxMagnitude)
	}
	var texts []string
	for _, row := range columns.captions {
		texts = append(texts, strings.Join(row.Cells, " "))
	}
	for column := range data.Header.Cells {
		texts = append(texts, columns.getHeading(data, column)+" "+data.Rows[0].GetCell(column))
	}
	index := slices.IndexFunc(texts, func(text string) bool {
		words := splitWords(text)
		return multiplierPattern.MatchString(words) && !neutralMultiplierPattern.MatchString(words)
	})
	if index >= 0 && option == 0 {
		return 0, fmt.Errorf("%.60q states a multiplier; set --load-multiplier to its factor, "+
			"or to 1 if the values include it", texts[index])
	}
	return cmp.Or(option, 1), nil
}
