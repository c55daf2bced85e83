package series

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/currency"

	"zephra.example/zephra/internal/importer/table"
)

const (
	priceUnitHint = "--price-unit to MWh, kWh or cents/kWh"
	centsWords    = `¢|(^|\PL)([öø]re|(euro?|us)?cents?|centimes?|c[eé]ntimos?|centavos?|centesimi|pence|rappen|grosz[ey]?)\b`
	locationKinds = `zone|hub|node|area|region|building|plan|block`
	currencyWords = `euros?|dollars?|pounds?|francs?|fr|kr|kron[aeo]r?|zł|kč|yen|rs|r`
	// otherSubunitWords are fractions of a currency that may also be names.
	otherSubunitWords = `mill?s?|millimes?|pais[ae]s?|[fs]en|fils|satang|kope[ck]+s?|kurus|stotinki|bani|agorot|` +
		`halalas?|baisas?|kobo|piast(re|er)s?|(hundred|thousand)ths?`
	// unitSuffix matches what follows a unit, and not a name.
	unitSuffix = ` ?($|[^ \pL]|(per|kwh|(in|ex)c(l|luding)?|ex)\b)`
)

// These patterns match the result of splitWords.
var (
	centsPattern = regexp.MustCompile(centsWords)
	// centsSymbolPattern takes a single letter only as the numerator or in brackets, because "Zone C" names no currency.
	centsSymbolPattern = regexp.MustCompile(
		`\b(ct|cts|eurct|ore|rp|snt|gbx|usc|usx|zac)\b|\b([cp][€$]?|[cp]p|gr) ?(/|per\b|kwh)|` +
			`[(\[][cp][)\]]` + unitSuffix,
	)
	// wholeNumeratorPattern matches a unit such as $/kWh, beside which CT is a zone and not cents.
	wholeNumeratorPattern = regexp.MustCompile(`(^|\PL)([$€£]|usd|eur|gbp|aud|cad|nzd|chf|sek|nok|dkk|pln) ?(/|per\b)`)
	// millsPattern matches thousandths of a currency, and not a name such as "Mills substation".
	millsPattern = regexp.MustCompile(`\bmills? ?/ ?(k?wh|kilo)|(^|[(\[])mills? (per )?(k?wh|kilo)|` +
		`(\b(in|us|units?|price|rate|cost|lmp)|wh|[(\[])\W*\bmills` + unitSuffix)
	// ambiguousCentsPattern matches a letter that is either a subunit or a name.
	ambiguousCentsPattern = regexp.MustCompile(`[(\[][cp][)\]]|\b[cp] (/|per\b|kwh)`)
	subunitWordPattern    = regexp.MustCompile(`\b(` + otherSubunitWords + `)\b`)
	// prefixedCurrencyPattern matches a unit such as c €/kWh or m$/kWh in its original case, and not "Tariff C €/kWh".
	prefixedCurrencyPattern = regexp.MustCompile(
		`((^|[ (\[])[cpm][.)\]]?|[(\[][CP]\.? ) ?([$€£]|(?i:usd|euros?|eur|gbp|aud|cad|nzd|chf)\b)`)
	currencyWordPattern = regexp.MustCompile(`(?i)^(` + currencyWords + `)$`)
	// letteredNamePattern matches a letter that names a location.
	letteredNamePattern = regexp.MustCompile(`\b(` + locationKinds + `) [(\[]?[cp]([)\] ]|$)`)
	subunitPattern      = regexp.MustCompile(
		centsWords + `|\b(in|unit:?|price) (mill?s|pais[ae])\b|` +
			`\b(ct|cts|eurct|ore|rp|snt|c|p)/|\bcts? per\b|^(ct|cts|mills?)$`,
	)
	// numeratorPattern has a group for the word before the slash of a price per kWh or Wh.
	numeratorPattern = regexp.MustCompile(`(\pL+)\.? ?/ ?k?wh`)
	wholeUnitPattern = regexp.MustCompile(
		`^(` + currencyWords + `|us|prices?|preis|prix|pris|rate|cost|value)$`,
	)
	currencySignPattern = regexp.MustCompile(
		`[$€£¥₹₩₪₺]|\b(usd|eur|gbp|aud|cad|nzd|chf|sek|nok|dkk|pln|czk|huf|jpy|inr|zar)\b`,
	)
)

// These patterns match the result of splitWords.
var (
	// scaledPricePattern matches a number before the energy or the currency of a price, or a currency in thousands.
	scaledPricePattern = regexp.MustCompile(`(/|\bper) ?([2-9]|\d[\d.,' ]*\d) ?([km]?wh|kilo|mega)|` +
		`(^|[ (\[/])(` + powersOfTen + ` ?([$€£]|[a-z]{3} ?(/|per\b))|k([$€£]|eur|usd|gbp))`)
	// priceNamePattern matches the name of a price, which precedes its unit.
	priceNamePattern = regexp.MustCompile(
		`^[^(\[]*?(prices?|rates?|costs?|tariffs?|lb?mp|preis|prijs|prix|pris|precio)\b`,
	)
	// priceQualifierPattern matches a word that is known not to be a subunit.
	priceQualifierPattern = regexp.MustCompile(
		`^(per|pro|par|je|(per)?k?whr?|kilo|(kilo)?watts?|hours?|hourly|in|for|of|the|` +
			`at|by|and|is|are|all|each|with|without|before|after|(in|ex)(c|cl|cluding)?|vat|gst|tax|taxes|fees|net|gross|` +
			`netto|brutto|` +
			`total|average|avg|mean|unit|energy|electricity|price|rate|cost|value|spot|market|wholesale|retail|day|ahead|` +
			`intraday|real|time|da|rt|on|off|peak|base|night|import|export|buy|sell|forecast|actual|final|min|minutes?)$`,
	)
)

// abbreviationPattern matches an abbreviation of cents that is no numerator, so that it may be a name such as CT.
var abbreviationPattern = regexp.MustCompile(`(?i)\b(cts?|gr|ore|rp|snt|[cp])\b( ?[/€$])?`)

// currencyCentsPattern matches a unit such as ct €/kWh in its original case, in which CT is a zone.
var currencyCentsPattern = regexp.MustCompile(`\b[cC]ts?\.? ?([$€£]|(?i:usd|eur|gbp|aud))`)

// locationNamePattern matches a name that only resembles a subunit. The letter must be a capital.
var locationNamePattern = regexp.MustCompile(`\b(?i:` + locationKinds + `) [(\[]?[CP]([)\] ]|$)|` +
	`(?i:\b(paper|pulp|steel|saw|flour|sugar) mills?\b|\bmills? (substation|hub|node|creek|road|street)\b)`)

// statesMills reports whether words, a result of splitWords, give a price in thousandths of a currency.
func statesMills(words string) bool {
	return millsPattern.MatchString(words) && !wholeNumeratorPattern.MatchString(words)
}

// hasAmbiguousSubunit reports whether text has a word or a letter that may be either a subunit or a name.
func hasAmbiguousSubunit(text string) bool {
	words := splitWords(locationNamePattern.ReplaceAllString(text, ""))
	return subunitWordPattern.MatchString(words) ||
		ambiguousCentsPattern.MatchString(words) && !wholeNumeratorPattern.MatchString(words)
}

// statesCents reports whether the unit of a price is a hundredth of a currency. An abbreviation counts only per kWh.
func statesCents(text string) bool {
	words := splitWords(strings.NewReplacer("GBp", "GBX", "C$", "CAD").Replace(text))
	words = letteredNamePattern.ReplaceAllString(words, "")
	isAbbreviated := currencyCentsPattern.MatchString(text) ||
		centsSymbolPattern.MatchString(words) && !wholeNumeratorPattern.MatchString(words)
	return centsPattern.MatchString(words) || isAbbreviated && findWattUnit(words).factor <= 1
}

// hasAmbiguousCentsLetter reports whether statesCents(text) depends on an abbreviation that may be a name, because it
// is in capitals or because text names a currency.
func hasAmbiguousCentsLetter(text string) bool {
	hasCurrency := namesCurrency(text)
	remainder := abbreviationPattern.ReplaceAllStringFunc(strings.ReplaceAll(text, "_", " "), func(word string) string {
		if !strings.ContainsAny(word, "/€$") && (hasCurrency || word == strings.ToUpper(word)) {
			return ""
		}
		return word
	})
	return statesCents(text) && !statesCents(remainder) && !currencyCentsPattern.MatchString(text)
}

// isAmbiguousPriceUnit reports whether text has different units of energy, or a factor.
func isAmbiguousPriceUnit(text string) bool {
	words := numberedNamePattern.ReplaceAllString(splitWords(text), "")
	energies := slices.DeleteFunc(findWattUnits(words), func(stated unit) bool { return stated.quantity != energy })
	return len(slices.Compact(energies)) > 1 || scalePattern.MatchString(words) || scaledPricePattern.MatchString(words)
}

// hasUnknownQualifier reports whether a word after the name of a price may be a subunit.
func hasUnknownQualifier(text string) bool {
	words := priceNamePattern.ReplaceAllString(splitWords(locationNamePattern.ReplaceAllString(text, "")), "")
	return slices.ContainsFunc(
		listWords(words),
		func(word string) bool { return !priceQualifierPattern.MatchString(word) },
	)
}

// listWords returns the sequences of letters in text.
func listWords(text string) []string {
	return strings.FieldsFunc(text, func(character rune) bool { return !unicode.IsLetter(character) })
}

func namesCurrency(text string) bool {
	text = strings.ReplaceAll(text, "GBp", "GBX")
	return currencySignPattern.MatchString(splitWords(text)) ||
		slices.ContainsFunc(listWords(text), func(word string) bool {
			_, err := currency.ParseISO(word)
			return err == nil && word == strings.ToUpper(word) || currencyWordPattern.MatchString(word)
		})
}

func parsePriceUnit(text string) unit {
	words := splitWords(text)
	denominator := findWattUnit(words)
	switch {
	case denominator.quantity != energy:
		return unit{}
	case statesCents(text):
		return unit{quantity: price, factor: 10 / denominator.factor}
	case statesMills(words) && denominator.factor <= 1:
		return unit{quantity: price, factor: 1 / denominator.factor}
	default:
		return unit{quantity: price, factor: 1e3 / denominator.factor}
	}
}

// checkSubunits refuses prices that were read in whole units of their currency, if the file may state a subunit.
func checkSubunits(data table.Table, columns layout, column int, stated unit) error {
	const perKWh = 1e3
	texts := []string{columns.getHeading(data, column)}
	for other := range countColumns(data) {
		cell := data.Rows[0].GetCell(other)
		isNamed := slices.Contains(findColumns(data.Header, `currency|^(units?|uom)$`), other)
		if isNamed || parsePriceUnit(cell) != (unit{}) {
			texts = append(texts, cell)
		}
	}
	// A title may describe other columns, so it counts only if the prices' own text names no currency, or no unit.
	ownText := strings.Join(texts, " ")
	unitTexts := slices.DeleteFunc(slices.Clone(texts), missingPattern.MatchString)
	if parsePriceUnit(ownText) == (unit{}) {
		unitTexts = append(unitTexts, columns.findUnitCaption(parsePriceUnit))
	}
	for _, row := range columns.captions {
		text := strings.TrimSpace(strings.Join(row.Cells, " "))
		if !currencySignPattern.MatchString(splitWords(ownText)) ||
			parsePriceUnit(ownText) == (unit{}) && hasAmbiguousSubunit(text) {
			texts = append(texts, text)
		}
	}
	if slices.ContainsFunc(texts, func(text string) bool {
		return parsePriceUnit(text) == stated && !hasAmbiguousCentsLetter(text) &&
			(statesCents(text) || statesMills(splitWords(text)))
	}) {
		return nil
	}
	for index, text := range texts {
		words := splitWords(text)
		isUnitText := index == 0 || parsePriceUnit(text) != unit{} || utf8.RuneCountInString(text) <= len("cents")
		switch {
		case stated.factor >= perKWh && isUnitText && strings.ContainsRune(text, utf8.RuneError):
			return fmt.Errorf("%.60q is not UTF-8, so its currency is unknown; save the file as CSV UTF-8, or set %s",
				text, priceUnitHint)
		case subunitPattern.MatchString(words) || hasUnknownNumerator(words),
			parsePriceUnit(text) == stated && hasAmbiguousCentsLetter(text),
			isUnitText && prefixedCurrencyPattern.MatchString(letteredNamePattern.ReplaceAllString(text, "")),
			stated.factor >= perKWh && isUnitText && hasAmbiguousSubunit(text):
			return newSubunitError(text)
		}
	}
	isUnknownCurrency := memoizeLabels(func(cell string) bool {
		return parsePriceUnit(cell) == unit{} && !missingPattern.MatchString(cell) && !namesCurrency(cell)
	})
	for _, other := range findColumns(data.Header, `^currency(code|unit)?$`) {
		for _, row := range data.Rows {
			if isUnknownCurrency(row.GetCell(other)) {
				return newSubunitError(row.GetCell(other))
			}
		}
	}
	index := slices.IndexFunc(unitTexts, hasUnknownQualifier)
	if index >= 0 && stated.factor >= perKWh && !slices.ContainsFunc(unitTexts, namesCurrency) {
		return newSubunitError(unitTexts[index])
	}
	return nil
}

func newSubunitError(text string) error {
	return fmt.Errorf("%.60q may state a fraction of a currency; set %s", text, priceUnitHint)
}

func hasUnknownNumerator(words string) bool {
	match := numeratorPattern.FindStringSubmatch(words)
	if match == nil {
		return false
	}
	_, err := currency.ParseISO(match[1])
	return err != nil && !wholeUnitPattern.MatchString(match[1])
}
