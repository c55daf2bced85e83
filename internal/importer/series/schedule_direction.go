package series

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"zephra.example/zephra/internal/importer/table"
)

const directionAdvice = "give a charge as a negative power"

// These patterns match the result of splitWords.
var (
	purchasePattern = regexp.MustCompile(`\b(buy|buys|buying|bought|purchas(e|es|ed|ing)|charg(e|es|ed|ing)|` +
		`imports?|imported|consum\w+|withdraw\w*|absorb\w*|offtake|kauf\w*|einkauf|bezug|laden|ladung|achats?|` +
		`soutirage|compras?|acquisto|(in)?koop|into (the )?(batter(y|ies)|storage))\b`)
	salePattern = regexp.MustCompile(`\b(sell|sells|selling|sold|sales?|discharg\w+|exports?|exported|generat\w+|` +
		`inject\w*|verkauf\w*|einspeis\w+|entlad\w+|ventes?|ventas?|vendita|verkoop)\b`)
	// sidePattern matches a whole cell that means a purchase in some markets.
	sidePattern = regexp.MustCompile(`^(bid|long|short|down|dec|in|load|demand|chg|pump|neg|negative)$`)
	// positivePattern and negativePattern have groups for the characters around a sign.
	positivePattern = regexp.MustCompile(`\+(\D|$)|>=? ?0|\b(?:positi(?:v[eoa]?|e?f)|pos)\b|\bplus( ?[=:])`)
	negativePattern = regexp.MustCompile(
		`(^|[(=:,;/]) ?[-−–](\D|$)| [-−–](\pL|\)| ?=)|<=? ?0|\b(?:n[eé]gati(?:v[eoa]?|e?f)|neg)\b|\bminus( ?[=:])`)
	// statementPattern matches a sign and its direction in the result of markConventions.
	statementPattern = regexp.MustCompile(
		`[⊕⊖][ =:]*(?:(?:values?|numbers?|power|is|are|means?|for|indicates?|an?) )*[PS]|` +
			`[PS][ (=:]*(?:is |are )?[⊕⊖]`,
	)
	// unknownStatementPattern matches a sign whose stated meaning is neither a purchase nor a sale.
	unknownStatementPattern = regexp.MustCompile(`[⊕⊖] ?((values?|numbers?|power) )?(=|means?|indicates?|when|if)` +
		`[^PS,;)⊕⊖]*([,;)⊕⊖]|$)|\b(load|demand)[ =]*(is )?⊕ ?([,;)]|$)`)
	// fromGridPattern and toGridPattern have a group for the sign, without which their words state no direction.
	fromGridPattern = regexp.MustCompile(`([⊕⊖][ =:]*)(?:from (?:the )?grid|input\b)`)
	toGridPattern   = regexp.MustCompile(`([⊕⊖][ =:]*)(?:(?:in)?to (?:the )?grid|(?:output|delivery)( ?[,;)/]|$))`)
	// netPurchasePattern matches purchases less sales.
	netPurchasePattern = regexp.MustCompile(`P ([-−–]|minus|less|net of) S|\bnet P([^/]|$)|` +
		`(P ?[-−–] ?S|\bin ?[-−–] ?out)( ?[^ \pL]| [km]?wh?\b|$)`)
	// oppositeSignPattern matches the name of a convention in which a positive value is a charge.
	oppositeSignPattern = regexp.MustCompile(`\b(load|consumer|passive|motor) (sign )?convention|\bnegated\b|` +
		`\bsigns?\W+(is |are )?(revers|invert|flipp)ed|\b(opposite|reversed?|inverted|flipped) sign|\(inverted\)`)
	// explicitSignPattern tells a sign from the punctuation of "Solar + storage" or "Comment: -".
	explicitSignPattern = regexp.MustCompile(
		`\b(positi[vf]|n[eé]gati[vf]|(pos|neg)\b)|[-+]ve\b|\([-+−–][)/]|(^|[(;,] ?)\+ ?[:\pL]|[<>]=? ?0`)
	// bothSignsPattern matches two signs that only say that values are signed, unless wordPairPattern matches too.
	bothSignsPattern = regexp.MustCompile(`[⊕⊖]( ?/ ?| or | and )?[-⊕⊖]`)
	wordPairPattern  = regexp.MustCompile(`\b(in|out)\w* ?/ ?(in|out)`)
	// neutralClausePattern matches a clause that gives its sign no meaning for the power.
	neutralClausePattern = regexp.MustCompile(`\bpric(es?|ing)\b|^(\PL|\b(all|values?|numbers?|power|[km]?wh?|` +
		`may|can|be|is|are|signed|allowed|permitted|possible|only)\b)*$`)
	clauseSeparatorPattern = regexp.MustCompile(`[,;|]|\. `)
	// leadingSignPattern matches the start of a statement whose sign comes first.
	leadingSignPattern   = regexp.MustCompile(`\(([⊕⊖][^)]*[PS])`)
	flagPattern          = regexp.MustCompile(`^(\pL|0|-?1|true|false|yes|no|ja|nein|oui|non)$`)
	directionNamePattern = regexp.MustCompile(
		`\b(action|(trade|deal) type|mode|flow|operation|sign|transaction type|direction|richtung|sens)\b|^type$`)
	// otherMeaningPattern matches phrases in which a word of purchasePattern names no direction.
	otherMeaningPattern = regexp.MustCompile(
		`state of charge|purchase (agreement|order)|demand charges?|no charge|` +
			`positive (reserve|balancing|[am]frr)|[am]frr pos(itive?)?\b|` +
			`positive (energy|power) (ltd|llc|plc|pty|gmbh)\b|` +
			`^positive values are (sales|discharges?) \(negative values (are )?not (used|allowed)\)$|` +
			`^only (hours|intervals|periods|rows) with (volume|quantity|power|[km]wh?) ?> ?0$|^output [km]wh? \(\+\)$`,
	)
	// abbreviatedSignsPattern matches a positive sale and a negative purchase in words that are clear only as a pair.
	abbreviatedSignsPattern = regexp.MustCompile(`⊕[ =:]*(?:gen|dis|disch)[ ,;/]+⊖[ =:]*(?:load|chg) ?(\)|$)`)
)

// checkDirection refuses a file that may state a purchase or a charge in another way than by a negative value.
func checkDirection(data table.Table, columns layout, valueColumn int) error {
	heading := columns.getHeading(data, valueColumn)
	if meansPositiveCharge(heading) {
		return fmt.Errorf(
			"column %.60q may hold a charge as a positive value; rename it, and %s",
			heading,
			directionAdvice,
		)
	}
	for _, row := range columns.captions {
		text := joinCells(row)
		if isUnknownSentence(text) {
			return fmt.Errorf("line %d: %.60q is not understood, and may state a convention; remove it, name the "+
				`times "start" or "end", and %s`, row.Line, text, directionAdvice)
		}
		if meansPositiveCharge(text) {
			return fmt.Errorf("line %d: %.60q may mean that a positive value is a charge; remove it, and %s",
				row.Line, text, directionAdvice)
		}
	}
	named := findColumns(data.Header, `^(side|direction|buy(or)?sell|bs)$`)
	for column := range countColumns(data) {
		if column != valueColumn && (slices.Contains(named, column) || hasDirections(data, column)) {
			return fmt.Errorf("column %d, %.60q, gives a direction; remove it, and %s",
				column+1, data.Header.GetCell(column), directionAdvice)
		}
	}
	return nil
}

// englishWordPattern matches a word that shows a title to be in the language of the other patterns.
var englishWordPattern = regexp.MustCompile(`(?i)\b(the|and|for|of|from|with|are|not|this|that|all|only|please|our|` +
	`your|by|at|values?|times?|hours?|hourly|days?|daily|week\w*|month\w*|schedul\w+|batter(y|ies)|storage|power|energy|` +
	`sales?|sold|trad(e|es|er|ing)|markets?|prices?|delivery|dispatch|report|fleet|sites?|draft|final|file|desk|book|` +
	`auction|results?|after|before|closure|\w{4,}ed)\b`)

// isUnknownSentence reports whether title has several words in lower case, unlike a name, and none in English.
func isUnknownSentence(title string) bool {
	const minWordCount, minWordLength = 3, 3
	words := slices.DeleteFunc(strings.Fields(title), func(word string) bool {
		word = strings.Trim(word, ".,;:()")
		return utf8.RuneCountInString(word) < minWordLength || strings.TrimLeftFunc(word, unicode.IsLower) != ""
	})
	return len(words) >= minWordCount && !englishWordPattern.MatchString(title)
}

// markConventions replaces each purchase by P, each sale by S, and each sign by ⊕ or ⊖.
func markConventions(text string) string {
	words := otherMeaningPattern.ReplaceAllString(splitWords(text), "")
	words = negativePattern.ReplaceAllString(positivePattern.ReplaceAllString(words, "⊕$1$2"), "${1}⊖$2$3$4")
	words = abbreviatedSignsPattern.ReplaceAllString(words, "⊕S/⊖P$1")
	words = toGridPattern.ReplaceAllString(fromGridPattern.ReplaceAllString(words, "${1}P"), "${1}S$2")
	return salePattern.ReplaceAllString(purchasePattern.ReplaceAllString(words, "P"), "S")
}

// meansPositiveCharge reports whether a heading or a title names only a purchase, or may state the opposite sign.
func meansPositiveCharge(text string) bool {
	if oppositeSignPattern.MatchString(splitWords(text)) {
		return true
	}
	marked := leadingSignPattern.ReplaceAllString(markConventions(text), ";$1")
	directions, signs := keepRunes(marked, "PS"), keepRunes(marked, "⊕⊖")
	hasPurchase := strings.Contains(directions, "P")
	if signs == "" {
		return hasPurchase && !strings.Contains(directions, "S") || netPurchasePattern.MatchString(marked)
	}
	if unknownStatementPattern.MatchString(marked) {
		return true
	}
	// Each direction has its own sign, as in "Discharge/charge (+/-)", or else each sign has an adjacent direction.
	statements := statementPattern.FindAllString(marked, -1)
	if utf8.RuneCountInString(signs) != len(directions) {
		if len(statements) != utf8.RuneCountInString(signs) {
			return hasPurchase || explicitSignPattern.MatchString(splitWords(text)) && hasUnexplainedSign(marked)
		}
		directions = keepRunes(strings.Join(statements, ""), "PS")
	}
	return strings.NewReplacer("S", "⊕", "P", "⊖").Replace(directions) != signs
}

// hasUnexplainedSign reports whether a clause of marked, a result of markConventions, has a sign beside unknown words.
func hasUnexplainedSign(marked string) bool {
	if !wordPairPattern.MatchString(marked) {
		marked = bothSignsPattern.ReplaceAllString(marked, "")
	}
	return slices.ContainsFunc(clauseSeparatorPattern.Split(marked, -1), func(clause string) bool {
		signs := keepRunes(clause, "⊕⊖")
		isPositiveSale := signs == "⊕" && strings.Contains(clause, "S")
		return signs != "" && !isPositiveSale && !neutralClausePattern.MatchString(clause)
	})
}

func keepRunes(text, runes string) string {
	return strings.Join(
		strings.FieldsFunc(text, func(current rune) bool { return !strings.ContainsRune(runes, current) }),
		"",
	)
}

// hasDirections reports whether a cell of column names a purchase, or its name suggests a direction and its cells vary.
func hasDirections(data table.Table, column int) bool {
	labels := map[string]bool{}
	for _, row := range data.Rows {
		if cell := row.GetCell(column); cell != "" {
			labels[strings.ToLower(cell)] = true
		}
	}
	hasPair := func(first, second string) bool { return len(labels) == 2 && labels[first] && labels[second] }
	if hasPair("b", "s") || hasPair("c", "d") || hasPair("1", "-1") || hasPair("+1", "-1") || hasPair("+", "-") {
		return true
	}
	name := otherMeaningPattern.ReplaceAllString(splitWords(data.Header.GetCell(column)), "")
	isNamed := directionNamePattern.MatchString(name)
	isFlagName := parseLoadUnit(name) == unit{} && !moneyPattern.MatchString(name) &&
		(purchasePattern.MatchString(name) || salePattern.MatchString(name) && len(labels) > 1)
	for label := range labels {
		words := otherMeaningPattern.ReplaceAllString(splitWords(label), "")
		isSide := sidePattern.MatchString(label) || isFlagName && flagPattern.MatchString(label) ||
			isNamed && slices.Contains([]string{"b", "c", "-1"}, label)
		if purchasePattern.MatchString(words) || isSide ||
			isNamed && len(labels) > 1 && !salePattern.MatchString(words) {
			return true
		}
	}
	return false
}
