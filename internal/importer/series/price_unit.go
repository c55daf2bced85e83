package series

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"zephra.example/zephra/internal/importer/table"
)

const (
	priceUnitHint = "--price-unit to MWh, kWh or cents/kWh"
	centsWords    = `¢ cent cents eurocent eurocents centime centimes céntimos centavos centesimi pence öre øre rappen gbx`
)

var (
	currencies   = newWordSet(currencyWords)
	centsUnits   = newWordSet(centsWords)
	subunitWords = newWordSet(centsWords, `mills mils paise paisa ore fils sen stotinki groszy`)
	// subunitAbbreviations may also be names.
	subunitAbbreviations = newWordSet(`c p ct cts gr rp mill`)
	// numberedZones are bidding zones whose number is no factor of a price.
	numberedZones = strings.Split("dk 1,dk 2,no 1,no 2,no 3,no 4,no 5,se 1,se 2,se 3,se 4,np 15,sp 15", ",")
	// unitSpellings takes text in its original case.
	unitSpellings = strings.NewReplacer("GBp", " pence", "c€", " cents", "ct€", " cents", "ct. €", " cents",
		"C$", " CAD", "A$", " AUD",
		"US$", " USD", "NZ$", " NZD", "ppkWh", "pence/kWh")
	// centsNumeratorPattern matches an abbreviation of cents before a slash. Elsewhere it may be a name, such as CT.
	centsNumeratorPattern = regexp.MustCompile(`(?i)(^|[^\pL-])(c|p|cts?|eurct|rp|snt|usc)\.? ?/`)
	// completeUnitPattern has a group for the numerator of a unit that no factor and no abbreviation precedes.
	completeUnitPattern = regexp.MustCompile(
		`(?:^|[(\[,:] *|\pL{3} +|\bin +)(\pL+|\p{Sc}|\x{FFFD}) ?(?:/|per) ?(?:[km]?wh|kilo|mega)`)
)

// expandPriceUnit spells out the currency or the subunit of text.
func expandPriceUnit(text string) string {
	return splitWords(centsNumeratorPattern.ReplaceAllString(unitSpellings.Replace(text), "$1 cents/"))
}

func listPriceWords(text string) []string {
	return priceFileWords.splitCompounds(removePhrases(listWords(expandPriceUnit(text)), numberedZones))
}

func parsePriceUnit(text string) unit {
	denominator, words := findWattUnit(expandPriceUnit(text)), listPriceWords(text)
	switch {
	case denominator.quantity != energy:
		return unit{}
	case centsUnits.containsAny(words):
		return unit{quantity: price, factor: 10 / denominator.factor}
	default:
		return unit{quantity: price, factor: 1e3 / denominator.factor}
	}
}

// isAmbiguousPriceUnit is false if text has one unit of energy, and either only known words or a complete unit such as
// EUR/MWh that nothing else in it qualifies.
func isAmbiguousPriceUnit(text string) bool {
	expanded, words := expandPriceUnit(text), listPriceWords(text)
	energies := slices.DeleteFunc(findWattUnits(expanded), func(stated unit) bool { return stated.quantity != energy })
	if len(slices.Compact(energies)) > 1 || scalePattern.MatchString(expanded) {
		return true
	}
	if !hasUnknownQualifier(text) {
		return false
	}
	match := completeUnitPattern.FindStringSubmatch(expanded)
	if match == nil || centsUnits[match[1]] {
		return match == nil
	}
	return !currencies[match[1]] && match[1] != "\uFFFD" || subunitWords.containsAny(words) ||
		findWattUnit(expanded).factor <= 1 && subunitAbbreviations.containsAny(words)
}

// hasUnknownQualifier reports whether an unknown word, which may be a subunit, follows the name of the price in text.
func hasUnknownQualifier(text string) bool {
	words := listPriceWords(text)
	index := slices.IndexFunc(words, func(word string) bool { return priceNameWords[word] && !currencies[word] })
	return !priceWords.containsAll(words[max(index, 0):]) || subunitAbbreviations.containsAny(words)
}

// checkSubunits refuses prices that were read in whole units of their currency, if another text may state a subunit.
func checkSubunits(data table.Table, columns layout, column int, stated unit) error {
	const perKWh = 1e3
	heading, first := columns.getHeading(data, column), data.Rows[0]
	texts, currencyColumns := []string{heading}, findColumns(data.Header, `^currency(code|unit)?$`)
	for other, cell := range first.Cells {
		if slices.Contains(currencyColumns, other) || parsePriceUnit(cell) != (unit{}) {
			texts = append(texts, cell)
		}
	}
	if parsePriceUnit(strings.Join(texts, " ")) == (unit{}) {
		texts = append(texts, columns.findUnitCaption(parsePriceUnit))
	}
	namesCurrency := currencies.containsAny(listPriceWords(strings.Join(texts, " ")))
	if slices.ContainsFunc(texts, func(text string) bool {
		return parsePriceUnit(text) == stated && centsUnits.containsAny(listPriceWords(text))
	}) {
		return nil
	}
	for _, text := range texts {
		if stated.factor >= perKWh && strings.ContainsRune(text, utf8.RuneError) {
			return newAmbiguousUnitError(text, priceUnitHint)
		}
	}
	if stated.factor >= perKWh && !namesCurrency && hasUnknownQualifier(heading) {
		return newAmbiguousUnitError(heading, priceUnitHint)
	}
	for _, row := range columns.captions {
		if !namesCurrency { // Otherwise the title describes other columns.
			texts = append(texts, joinCells(row))
		}
	}
	for _, other := range currencyColumns {
		for _, row := range listDistinctRows(data, other, func(int) bool { return true }) {
			cell := row.GetCell(other)
			if parsePriceUnit(cell) == (unit{}) && !missingPattern.MatchString(cell) &&
				!currencies.containsAll(listPriceWords(cell)) {
				return newSubunitError(cell)
			}
		}
	}
	for _, text := range texts {
		if subunitWords.containsAny(listPriceWords(text)) {
			return newSubunitError(text)
		}
	}
	return nil
}

func newSubunitError(text string) error {
	return fmt.Errorf("%.60q may state a fraction of a currency; set %s", text, priceUnitHint)
}
