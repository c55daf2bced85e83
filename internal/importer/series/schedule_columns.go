package series

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"

	"zephra.example/zephra/internal/importer/table"
)

const (
	scheduleColumnAdvice = "set --schedule-column only if that column is energy to deliver, not reserve capacity, and " +
		"a positive value is a discharge"
	tradedWords = `sold sell sale sales scheduled awarded award cleared traded contracted committed nominated accepted
		selling agreed confirmed executed filled matched booked allocated dispatched`
	amountWords = tradedWords + ` power energy volume vol quantity qty amount position setpoint dispatch nomination size
		output discharge discharged discharging export exported injection generation menge leistung energie verkauf`
	saleWords = amountWords + ` value net total schedule delivery trade firm active battery bess fleet
		fahrplan delivered plan planned requested required final average avg contract order deal portfolio block base baseload ac
		pn fpn storage commitment`
	// signWords are those whose combination meansPositiveCharge checks.
	signWords = `charge buy import positive negative ve is or 0`
	// nonSaleWords name a quantity that is not the sale.
	nonSaleWords = `soc soe state stored level cumulative % max maximum min minimum limit cap rated rating available
		availability headroom`
	// labelWords name a column of text that cannot change the meaning of a sale.
	labelWords = identifierWords + ` name trader user counterparty book portfolio desk comment comments note notes remark
		remarks description bemerkung region regionid zone site area node hub location asset resource duid bm bmu unit units uom
		currency transaction order deal bid invoice status state result accepted cancelled weekday week tz offset buyer
		customer client broker company participant owner author created updated by country exchange venue source
		strategy point efa`
)

var (
	saleHeadingWords = newWordSet(connectiveWords, wattWords, intervalWords, marketWords, saleWords, signWords)
	tradedNameWords  = newWordSet(tradedWords)
	amountNameWords  = newWordSet(amountWords)
	moneyNameWords   = newWordSet(moneyWords, currencyWords)
	nonSaleNameWords = newWordSet(nonSaleWords)
	labelNameWords   = newWordSet(labelWords)
	// textLabelWords may head any text, but beside numbers the last three may name the sale.
	textLabelWords = newWordSet(labelWords, `contract battery fleet`)
	// scheduleFileWords may head a column that is ignored.
	scheduleFileWords = newWordSet(connectiveWords, wattWords, intervalWords, marketWords, saleWords, moneyWords,
		currencyWords, nonSaleWords, labelWords, `charge after target settlement clearing strike expected estimated`)
	// energyLabelWords may be the cells of any other column of text.
	energyLabelWords = newWordSet(connectiveWords, wattWords, intervalWords, marketWords, saleWords, currencyWords,
		`id ida q qh hh he pt m min peak off idle hold yes true monday tuesday wednesday thursday friday saturday
		sunday mon tue wed thu fri sat sun`)
	// reserveWords name a product that is paid for availability.
	reserveWords = newWordSet(`regulation reg regup regdown regdn spin spinning nonspin nspin rrs ecrs fcr frr afrr mfrr
		ffr fcas containment stor ancillary dcl dch dml dmh drl drh icap ucap mcpc rega regd regulating nonspinning
		nsrs drrs rrspfr rrsffr rrsufr tmsr tmnsr tmor ruc fcrd fcrn efr dffr sffr pqr nqr prl mrl standby
		inertia blackstart regelvermogen noodvermogen réserve reserva riserva`)
	// reservePattern matches the other names of such products in the result of splitWords.
	reservePattern = regexp.MustCompile(`regel(leistung|energie|reserve)|minutenreserve|\b(` +
		`frequency[- ](response|control|support|services?|restoration)|(primary|secondary|tertiary) (control|response)|` +
		`dynamic moderation|d[cmr]([- ](high|low)|-[hl])|^srl|srl (pos|neg)\w*|as awards?|black start|` +
		`minute reserves?|reserves? (up|down)|(reserve|capacity) (product|service|bid|offer)s?|flexible ramp\w*|ramp capability|ds ?3|` +
		`(raise|lower) ?(reg|(1|5|6|60)[- ]?([sm]\w*)?)|(fast|slow|delayed|contingency) (raise|lower))\b`)
	// salePhrases describe a sale, unlike their words in "to battery", "grid kW" or "target MWh".
	salePhrases = []string{
		"to grid", "to the grid", "grid export", "to deliver", "to sell", "set point", "base point", "target power",
		"target mw", "target kw",
	}
	// inflowPattern matches the result of splitWords if "in" is a direction, unlike in "power in kW".
	inflowPattern = regexp.MustCompile(`\bin *($|[^ \pL])|\b(battery|bess) in\b`)
	capacityWords = newWordSet(`capacity reserve reserves availability`)
	// reserveQualifiers make a reserve or a capacity such a product, and not a property of the battery.
	reserveQualifiers = newWordSet(`award awards awarded market auction schedule responsive operating primary secondary
		tertiary replacement balancing contracted sold cleared results declaration obligation adequacy sync synchronized
		synchronised supplemental contingency frequency quick slow fast price prices fee payment ready strategic upward
		downward`)
)

// findValueColumns returns the column with the sold power or energy. A second one holds the energy of that power.
func findValueColumns(data table.Table, columns layout, name string) ([]int, error) {
	if name != "" {
		column, err := requireColumn(data, name)
		return []int{column}, err
	}
	var candidates, unknownColumns []int
	numericColumns := columns.findNumericColumns(data)
	for _, column := range numericColumns {
		switch heading := columns.getHeading(data, column); {
		case isOtherScheduleQuantity(heading):
		case isSaleName(heading):
			candidates = append(candidates, column)
		default:
			unknownColumns = append(unknownColumns, column)
		}
	}
	// A column of money or of reserve capacity is not offered as a choice.
	listSaleChoices := func(indexes []int) []flagSet {
		return listColumnChoices(
			data,
			"--schedule-column",
			slices.DeleteFunc(slices.Clone(indexes), func(column int) bool {
				heading := columns.getHeading(data, column)
				return namesReserve(heading) || moneyNameWords.containsAny(listWords(heading)) &&
					(isOtherScheduleQuantity(heading) || parseLoadUnit(heading).quantity == unrelated)
			}),
		)
	}
	for _, row := range columns.captions {
		if namesReserve(joinCells(row)) {
			return nil, fmt.Errorf("line %d, %.60q, may name a reserve product; %s",
				row.Line, joinCells(row), scheduleColumnAdvice)
		}
	}
	getQuantity := func(column int) quantity { return parseLoadUnit(columns.getHeading(data, column)).quantity }
	choices := listSaleChoices(prefer(slices.Concat(candidates, unknownColumns), func(column int) bool {
		return slices.Contains(candidates, column) || getQuantity(column) != 0
	}))
	if doubt := describeUnknownContent(data, columns, numericColumns, unknownColumns); doubt != "" {
		return nil, choiceError{fmt.Errorf("%s; %s", doubt, scheduleColumnAdvice), choices}
	}
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(getQuantity(a), getQuantity(b)) })
	if len(candidates) == 1 ||
		len(candidates) == 2 && getQuantity(candidates[0]) == power && getQuantity(candidates[1]) == energy {
		return candidates, nil
	}
	if len(candidates) == 0 {
		choices = listSaleChoices(numericColumns)
	}
	return nil, choiceError{fmt.Errorf("%d columns of %s may hold the power; %s",
		len(candidates), listNames(data.Header.Cells), scheduleColumnAdvice), choices}
}

// isSaleName reports whether every word of heading is known to describe a sale.
func isSaleName(heading string) bool {
	return saleHeadingWords.containsAll(removePhrases(listWords(heading), salePhrases)) &&
		!inflowPattern.MatchString(splitWords(heading))
}

// isOtherScheduleQuantity reports whether heading is known to name a price, a limit, a level or an identifier.
func isOtherScheduleQuantity(heading string) bool {
	words, stated := listWords(heading), parseLoadUnit(heading).quantity
	switch {
	case !scheduleFileWords.containsAll(words) || len(words) > 1 && namesReserve(heading):
		return false
	case stated == unrelated && findWattUnit(splitWords(heading)).quantity == power:
		return false // A price per MW is that of a reserve.
	case stated != power && stated != energy:
		isLabel := labelNameWords.containsAny(words) || heading == "#" || len(words) > 0 && isTimeName(heading)
		return moneyNameWords.containsAny(words) || nonSaleNameWords.containsAny(words) ||
			isLabel && !amountNameWords.containsAny(words)
	case tradedNameWords.containsAny(words):
		return stated == energy && levelPattern.MatchString(splitWords(heading))
	default:
		return moneyPattern.MatchString(splitWords(heading)) || nonSaleNameWords.containsAny(words)
	}
}

// describeUnknownContent returns "" unless a heading or a cell may change the meaning of the values.
func describeUnknownContent(data table.Table, columns layout, numericColumns, unknownColumns []int) string {
	if len(unknownColumns) > 0 {
		return fmt.Sprintf("column %d, %.60q, has an unknown word", unknownColumns[0]+1,
			columns.getHeading(data, unknownColumns[0]))
	}
	for column := range countColumns(data) {
		if slices.Contains(numericColumns, column) || columns.isTimeColumn(column) {
			continue
		}
		words := listWords(data.Header.GetCell(column))
		if scheduleFileWords.containsAll(words) && textLabelWords.containsAny(words) {
			continue
		}
		for _, row := range listDistinctRows(data, column, func(int) bool { return true }) {
			cell := row.GetCell(column)
			isKnown := energyLabelWords.containsAll(removeNumbers(listWords(cell))) || canParseTimestamp(cell) ||
				missingPattern.MatchString(cell)
			if !isKnown {
				return fmt.Sprintf("line %d: %.60q in column %d, %.60q, is not known to describe a sale of energy",
					row.Line, cell, column+1, data.Header.GetCell(column))
			}
		}
	}
	return ""
}

// checkProducts refuses a row with a power other than zero if one of its cells names a reserve product.
func checkProducts(data table.Table, samples []sample) error {
	hasPower := func(index int) bool { return math.Abs(samples[index].value) > 0 }
	for column := range countColumns(data) {
		for _, row := range listDistinctRows(data, column, hasPower) {
			if cell := row.GetCell(column); namesReserve(cell) {
				return fmt.Errorf(
					"line %d: %.60q in column %d, %.60q, may be reserve capacity, and a schedule sells energy; "+
						"remove the row, or else the column",
					row.Line,
					cell,
					column+1,
					data.Header.GetCell(column),
				)
			}
		}
	}
	return nil
}

func namesReserve(text string) bool {
	words := listWords(text)
	return reserveWords.containsAny(words) || reservePattern.MatchString(splitWords(text)) ||
		capacityWords.containsAny(words) && (len(words) == 1 || reserveQualifiers.containsAny(words))
}
