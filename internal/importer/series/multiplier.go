package series

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

// powersOfTen matches a factor such as 0.01, 100 or 1,000.
const powersOfTen = `(0[.,]0*1|10+|1([,.' ]000)+)`

// These patterns match the result of splitWords.
var (
	// multiplierPattern matches a statement of a multiplier in a caption or in any heading.
	multiplierPattern = regexp.MustCompile(`multiplier|meter constant|ct ratio|wandlerfaktor|scal(e|ing) factor|` +
		`[(\[x] ?1,?000 ?[km]?wh?[)\]]|\b(values|figures|volumes) (are )?(in (thousands|hundreds|tenths)|[x×] ?10)`)
	neutralMultiplierPattern = regexp.MustCompile(`(multiplier|constant|ratio|fa[ck]tor)\W+[01]([.,]0+)?( |$)`)
	// scalePattern matches a factor anywhere in the text of a unit.
	scalePattern = regexp.MustCompile(
		`(^|[^\d,.])000s?\b|(\bx|wh? ?x|[*×÷]) ?` + powersOfTen + `\b|\b10(\^|³)|\b1e[-+]?\d\b|` +
			`[(\[]` + powersOfTen + `s?[)\]]|\b(thousands|millions|hundreds|tens|tenths|hundredths|lots|contracts)\b|` +
			`\b(thousand|million|hundred) [km]?wh?\b|\b(divided|multiplied|scaled) by\b`,
	)
	numberedNamePattern = regexp.MustCompile(
		`\b(zone|hub|node|area|region|building|floor|meter|channel|site) \d+(-\d+)*( |$)`,
	)
	// scaledUnitPattern matches a number before a unit, except for the number of a name, as in "Channel 2 kWh".
	scaledUnitPattern = regexp.MustCompile(`((^|[(\[/]|\b(x|of|per|in) ) ?([2-9]|\d\d+|\d+[.,/]\d+)|` +
		` (` + powersOfTen + `|\d+[.,]\d+)) ?([km]?wh?\b|kilo|mega)`)
)

// statesScale reports whether the text of a unit of power or energy may include a factor. Beside another unit, a
// number with a unit is an amount, as in "MW (of 600 MW)".
func statesScale(text string) bool {
	words := numberedNamePattern.ReplaceAllString(splitWords(text), "")
	return scalePattern.MatchString(words) || scaledUnitPattern.MatchString(words) && len(findWattUnits(words)) == 1
}

// findMultiplier returns a caption or a heading that may state a factor of the values of valueColumns, or "".
func findMultiplier(data table.Table, columns layout, valueColumns []int) string {
	var texts []string
	for _, column := range valueColumns {
		text := columns.getHeading(data, column)
		if parseLoadUnit(text) == (unit{}) {
			text = strings.TrimSpace(text + " " + columns.findUnitCaption(parseLoadUnit))
		}
		if statesScale(text) {
			return text
		}
	}
	for _, row := range columns.captions {
		texts = append(texts, strings.Join(row.Cells, " "))
	}
	for column := range data.Header.Cells {
		texts = append(texts, columns.getHeading(data, column)+" "+data.Rows[0].GetCell(column))
	}
	for _, text := range texts {
		words := splitWords(text)
		if multiplierPattern.MatchString(words) && !neutralMultiplierPattern.MatchString(words) &&
			(columns.fileKind == "load" || !moneyPattern.MatchString(words)) {
			return text
		}
	}
	return ""
}

// resolveMultiplier returns the factor of all values. A file that names a multiplier needs the option, because it
// does not say whether its values already include it.
func resolveMultiplier(data table.Table, columns layout, valueColumns []int, option float64) (float64, error) {
	if !(option >= 0 && option <= maxMagnitude) {
		return 0, fmt.Errorf("--load-multiplier %g is not from 0 to %g", option, maxMagnitude)
	}
	if text := findMultiplier(data, columns, valueColumns); text != "" && option == 0 {
		return 0, fmt.Errorf("%.60q states a multiplier; set --load-multiplier to its factor, "+
			"or to 1 if the values include it", text)
	}
	return cmp.Or(option, 1), nil
}
