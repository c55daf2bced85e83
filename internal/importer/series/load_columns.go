package series

import (
	"fmt"
	"slices"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

const (
	flowWords = `load loads demand power energy electric electricity facility usage use used consumption consumed value
		values quantity volume amount total net real active average avg mean actual metered measured estimated max maximum
		min minimum peak off contract contracted meter register reading readings read cumulative running lifetime counter
		totalizer index channel site home profile hh building floor main mains grid utility network to from import imports imported
		delivered del purchased offtake forward export exports exported received rec feed surplus return returned sold
		reverse injection generation generated production produced solar pv t ht nt e b a p time wert verbrauch leistung
		wirkleistung wirkarbeit energie menge last lastgang bezug netzbezug einspeisung zählerstand valeur puissance
		consommation soutirage soutirée énergie verbruik levering teruglevering afname meterstand consumo potencia
		whole gross electrical household house customer office aggregate drawn`
	// otherQuantityWords name what a meter exports beside a flow of energy.
	otherQuantityWords = identifierWords + " " + moneyWords + " " + currencyWords + ` cents pence % ° temp temperature
		voltage factor multiplier duration irradiance irradiation reactive apparent kva kvah kvar kvarh var varh co
		emissions`
	boundWords = `limit cap capacity rating headroom`
)

var (
	// flowPhrases describe a consumption, unlike their words in "solar forecast", "plant kW" or "system kW".
	flowPhrases      = []string{"forecast load", "load forecast", "plant load", "system load", "general supply"}
	flowHeadingWords = newWordSet(connectiveWords, wattWords, intervalWords, flowWords)
	otherLoadWords   = newWordSet(otherQuantityWords, boundWords)
	boundNameWords   = newWordSet(boundWords)
	loadFileWords    = newWordSet(connectiveWords, wattWords, intervalWords, flowWords, otherQuantityWords, boundWords,
		`tariff unit c f m air global radiation`)
)

// isFlowName reports whether every word of heading is known to describe a metered power or energy.
func isFlowName(heading string) bool {
	words := removeNumbers(listWords(tariffRegisterPattern.ReplaceAllString(splitWords(heading), "")))
	return flowHeadingWords.containsAll(removePhrases(words, flowPhrases)) &&
		parseLoadUnit(heading).quantity != unrelated &&
		(!slices.Contains(words, "index") || len(words) > 1)
}

// isOtherLoadQuantity reports whether heading is known to name something else than a flow of electric energy.
func isOtherLoadQuantity(heading string) bool {
	heading = strings.NewReplacer("/m2", " irradiance ", "/m²", " irradiance ").Replace(heading)
	words, stated := listWords(expandPriceUnit(heading)), parseLoadUnit(heading).quantity
	has := func(word string) bool { return slices.Contains(words, word) }
	if has("kvarh") || has("kvar") {
		words = removeNumbers(words) // They number a channel.
	}
	switch {
	case has("gas") && !parseDirection(heading).isOutflow():
		return true
	case !loadFileWords.containsAll(words) || !otherLoadWords.containsAny(words):
		return false
	default:
		return stated != power && stated != energy || stated == power && boundNameWords.containsAny(words) ||
			has("irradiance")
	}
}

// holdsMoney reports whether each nonzero number of column has a currency sign, and at least one number does.
func holdsMoney(data table.Table, column int) bool {
	hasSign := func(cell string) bool { return strings.ContainsAny(cell, "$€£") }
	return hasCell(data, []int{column}, hasSign) && !hasCell(data, []int{column}, func(cell string) bool {
		return !hasSign(cell) && table.IsNumber(cell) && strings.Trim(cell, "0.,") != ""
	})
}

// findFlowColumns returns the columns with a metered power or energy. It refuses a heading with an unknown word if it
// has a unit or a direction, or if no other column is a flow.
func findFlowColumns(data table.Table, columns layout, unitOption string) ([]int, error) {
	if facility := findColumns(data.Header, `^electricityfacility`); len(facility) == 1 {
		return facility, nil // The other columns of EnergyPlus are parts of it, or other fuels.
	}
	numericColumns := columns.findNumericColumns(data)
	if len(numericColumns) == 1 && unitOption != "" {
		return numericColumns, nil // The unit says that it is a power or an energy.
	}
	var flowColumns, uncertainColumns, unknownColumns []int
	for _, column := range numericColumns {
		heading := columns.getHeading(data, column)
		stated := parseLoadUnit(heading).quantity
		switch {
		case holdsMoney(data, column) || isOtherLoadQuantity(heading):
		case isFlowName(heading):
			flowColumns = append(flowColumns, column)
		case stated == power || stated == energy || parseDirection(heading) != unstated:
			uncertainColumns = append(uncertainColumns, column)
		case stated != unrelated:
			unknownColumns = append(unknownColumns, column)
		}
	}
	if len(flowColumns)+len(uncertainColumns) == 0 {
		uncertainColumns = unknownColumns
	}
	if len(uncertainColumns) == 0 {
		return flowColumns, nil
	}
	return nil, choiceError{
		fmt.Errorf(
			"column %d, %.60q, may not be a metered import or export; set --load-column, and --export-column if "+
				"there is one",
			uncertainColumns[0]+1,
			data.Header.GetCell(uncertainColumns[0]),
		),
		listLoadChoices(data, slices.Concat(flowColumns, uncertainColumns)),
	}
}

// listLoadChoices returns each of candidates that may be the import, alone and with each one that may be the export.
func listLoadChoices(data table.Table, candidates []int) (choices []flagSet) {
	candidates = candidates[:min(len(candidates), maxFlagSetCount)]
	for _, column := range candidates {
		if parseDirection(data.Header.GetCell(column)).isOutflow() && len(candidates) > 1 {
			continue
		}
		load := flagValue{"--load-column", formatColumnArgument(data, column)}
		choices = append(choices, flagSet{load})
		for _, other := range candidates {
			if flow := parseDirection(
				data.Header.GetCell(other),
			); other != column &&
				(flow == unstated || flow.isOutflow()) {
				choices = append(choices, flagSet{load, {"--export-column", formatColumnArgument(data, other)}})
			}
		}
	}
	return choices
}
