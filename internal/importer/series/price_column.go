package series

import (
	"fmt"
	"slices"

	"zephra.example/zephra/internal/importer/table"
)

const (
	priceNames = `price prices lmp lbmp rrp spp smp ssp sbp rebap preis preise strompreis spotmarktpreis prijs prix pris
		precio prezzo mcp hoep`
	priceQualifiers = `index reference value rate cost unit energy electricity power total net gross average avg final locational marginal
		settlement point clearing system sell buy imbalance balancing zonal nodal hub zone area regional netto brutto vat
		gst tax incl excl inc exc ex including excluding unterdeckt ueberdeckt überdeckt forecast actual base trading currency
		dispatch originalauflösungen berechnete auflösungen ` + areaWords + " \uFFFD"
	// areaWords name a bidding zone or a hub.
	areaWords = `gb uk lu fr nl be at ch es pt fi pl germany deutschland luxembourg luxemburg france netherlands belgium
		austria österreich spain houston`
	// nonPriceWords name a quantity that is not the total price of energy.
	nonPriceWords = `volume volumes quantity demand load generation cap floor congestion loss losses component mcc mlc mec ghg
		wind solar temperature temp % ° year month week weekday pnode node ptid`
)

var (
	priceWords = newWordSet(
		connectiveWords,
		wattWords,
		intervalWords,
		marketWords,
		currencyWords,
		centsWords,
		priceNames,
		priceQualifiers,
	)
	priceFileWords = newWordSet(connectiveWords, wattWords, intervalWords, marketWords, currencyWords, centsWords,
		priceNames, priceQualifiers, nonPriceWords, identifierWords, `traded location c f`)
	priceNameWords      = newWordSet(priceNames, currencyWords, centsWords)
	nonPriceNameWords   = newWordSet(nonPriceWords)
	identifierNameWords = newWordSet(identifierWords)
	// perMWhNames are the markets' own terms for a price, all of which are per MWh.
	perMWhNames = newWordSet(`lmp lbmp rrp spp`)
)

// findPriceColumn returns the column that the options or the market's layout name, or else the only one of the
// requested market among columns whose headings are all known.
func findPriceColumn(data table.Table, columns layout, options Options) (int, error) {
	if options.ValueColumn != "" {
		return requireColumn(data, options.ValueColumn)
	}
	numericColumns := columns.findNumericColumns(data)
	if len(numericColumns) == 1 && options.Unit != "" {
		return numericColumns[0], nil // The unit says that it is a price.
	}
	var candidates, unknownColumns []int
	if columns.market.name != "" {
		candidates = slices.DeleteFunc(findColumns(data.Header, columns.market.pricePattern),
			func(column int) bool { return !slices.Contains(numericColumns, column) })
	}
	if len(candidates) == 0 {
		candidates, unknownColumns = classifyPriceColumns(data, columns, numericColumns)
	}
	if len(unknownColumns) > 0 {
		err := fmt.Errorf("column %d, %.60q, has an unknown word, and may or may not be the price of energy; set "+
			"--price-column", unknownColumns[0]+1, columns.getHeading(data, unknownColumns[0]))
		return 0, choiceError{err, listColumnChoices(data, "--price-column", slices.Concat(candidates, unknownColumns))}
	}
	matches := prefer(candidates, func(column int) bool {
		heading := columns.getHeading(data, column)
		stated := parseMarket(heading, false)
		return stated == options.getMarket() ||
			stated == "" && !options.IsRealTime && slices.Contains(listWords(heading), "spot")
	})
	if len(matches) == 0 {
		return 0, newColumnError(data, numericColumns, "--price-column")
	}
	// A market with a single imbalance price still publishes it for both directions.
	for _, column := range matches[1:] {
		if slices.ContainsFunc(
			data.Rows,
			func(row table.Row) bool { return row.GetCell(column) != row.GetCell(matches[0]) },
		) {
			return 0, newColumnError(data, matches, "--price-column")
		}
	}
	return matches[0], nil
}

// classifyPriceColumns omits each of numericColumns that is known to hold something else than a price.
func classifyPriceColumns(data table.Table, columns layout, numericColumns []int) (candidates, unknownColumns []int) {
	for _, column := range numericColumns {
		heading := columns.getHeading(data, column)
		words := listPriceWords(heading)
		isPrice := priceNameWords.containsAny(words)
		isVolume := !isPrice && slices.Contains([]quantity{power, energy}, parseLoadUnit(heading).quantity)
		isIndex := len(words) > 0 && isTimeName(heading) && !slices.Contains(words, "energy")
		isOther := isVolume || nonPriceNameWords.containsAny(words) ||
			!isPrice && identifierNameWords.containsAny(words)
		switch {
		case isIndex || isOther && priceFileWords.containsAll(words):
		case priceWords.containsAll(words):
			candidates = append(candidates, column)
		default:
			unknownColumns = append(unknownColumns, column)
		}
	}
	// Beside an LMP, a column "Energy" is its component.
	isComponent := func(column int) bool { return table.NormalizeName(data.Header.GetCell(column)) == "energy" }
	return prefer(candidates, func(column int) bool { return !isComponent(column) }), unknownColumns
}
