package series

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

const directionAdvice = "give a charge as a negative power"

// These patterns match the result of splitWords.
var (
	purchasePattern = regexp.MustCompile(`\b(buy|buys|buying|bought|purchas(e|es|ed|ing)|charg(e|es|ed|ing)|` +
		`imports?|imported|consum\w+|withdraw\w*|absorb\w*|offtake|kauf\w*|einkauf|bezug|laden|ladung|achats?|` +
		`soutirage|compras?|acquisto|(in)?koop)\b`)
	salePattern = regexp.MustCompile(`\b(sell|sells|selling|sold|sales?|discharg\w+|exports?|exported|generat\w+|` +
		`inject\w*|verkauf\w*|einspeis\w+|entlad\w+|ventes?|ventas?|vendita|verkoop)\b`)
	// sidePattern matches a whole cell that means a purchase in some markets.
	sidePattern     = regexp.MustCompile(`^(bid|long|short|down|dec|in|load|demand|chg|pump|neg|negative)$`)
	positivePattern = regexp.MustCompile(`\+(\D|$)|>=? ?0|\b(positive|pos)\b`)
	negativePattern = regexp.MustCompile(
		`[(=:] ?[-−–](\D|$)|(^|[,;/]) *[-−–] | [-−–](\pL|\)| ?=)|<=? ?0|\b(negative|neg)\b`,
	)
	flagPattern          = regexp.MustCompile(`^(\pL|0|-?1|true|false|yes|no|ja|nein|oui|non)$`)
	directionNamePattern = regexp.MustCompile(
		`\b(action|(trade|deal) type|mode|flow|operation|sign|transaction type|direction|richtung|sens)\b|^type$`)
	// otherMeaningPattern matches phrases in which a word of purchasePattern names no direction.
	otherMeaningPattern = regexp.MustCompile(`state of charge|purchase (agreement|order)|demand charges?|no charge`)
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
		if text := strings.TrimSpace(strings.Join(row.Cells, " ")); meansPositiveCharge(text) {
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

// meansPositiveCharge reports whether a heading or a title names only a purchase, or the opposite sign convention.
func meansPositiveCharge(text string) bool {
	words := otherMeaningPattern.ReplaceAllString(splitWords(text), "")
	directions, signs := listSigns(
		words,
		salePattern,
		purchasePattern,
	), listSigns(
		words,
		positivePattern,
		negativePattern,
	)
	if len(directions) == len(signs) {
		return !slices.Equal(directions, signs) // Each direction has its own sign, before or after it.
	}
	hasPurchase, hasSale := slices.Contains(directions, -1), slices.Contains(directions, 1)
	return hasPurchase && (slices.Contains(signs, 1) || !hasSale && len(signs) == 0)
}

// listSigns returns 1 for each match of positive and -1 for each match of negative, in their order in words.
func listSigns(words string, positive, negative *regexp.Regexp) (signs []int) {
	signsByOffset := map[int]int{}
	for sign, pattern := range map[int]*regexp.Regexp{1: positive, -1: negative} {
		for _, match := range pattern.FindAllStringIndex(words, -1) {
			signsByOffset[match[0]] = sign
		}
	}
	for _, offset := range slices.Sorted(maps.Keys(signsByOffset)) {
		signs = append(signs, signsByOffset[offset])
	}
	return signs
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
