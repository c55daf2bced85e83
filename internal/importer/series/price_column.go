package series

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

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
	// priceSuffix shows that the abbreviation before it is that of a market.
	priceSuffix = ` (?:lb?mp|spp|price|market)`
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

	// dayAheadPattern and realTimePattern match the result of splitWords. They have a group for an abbreviation.
	dayAheadPattern = regexp.MustCompile(`day.?ahead|\bdam?` + priceSuffix + `|\b(dam?|dalmp|daspp)\b`)
	realTimePattern = regexp.MustCompile(`real.?time|imbalance price|system (?:sell|buy) price|` +
		`\brt[md]?` + priceSuffix + `|\b(imbalance|balancing|rt[md]?|rtpd|rtlmp|rtspp|fmm|hasp|s[sb]p|rebap)\b`)
)

// priceMarket is the market that a text names. The zero value stands for neither or both.
type priceMarket string

const (
	dayAhead priceMarket = "day-ahead"
	realTime priceMarket = "real-time"
)

func (o Options) getMarket() priceMarket {
	if o.IsRealTime {
		return realTime
	}
	return dayAhead
}

// parseMarket ignores abbreviations in a title, where they may be names.
func parseMarket(text string, isTitle bool) priceMarket {
	isNamed := func(pattern *regexp.Regexp) bool {
		return slices.ContainsFunc(pattern.FindAllStringSubmatch(splitWords(text), -1), func(match []string) bool {
			return !isTitle || match[1] == ""
		})
	}
	switch isDayAhead := isNamed(dayAheadPattern); {
	case isDayAhead == isNamed(realTimePattern):
		return ""
	case isDayAhead:
		return dayAhead
	default:
		return realTime
	}
}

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

// findMarketColumn returns the column whose cells name the market of each row, or -1.
func findMarketColumn(data table.Table) int {
	for _, column := range findColumns(data.Header, `market|type|^(auction|product|run|category|datenkategorie)$`) {
		if parseMarket(data.Rows[0].GetCell(column), false) != "" {
			return column
		}
	}
	return -1
}

// selectMarketRows keeps the rows of market in a file that has rows of both.
func (f *File) selectMarketRows(data *table.Table, market priceMarket) {
	column := findMarketColumn(*data)
	parseCell := memoizeLabels(func(cell string) priceMarket { return parseMarket(cell, false) })
	if column >= 0 {
		f.preferRows(data, "are not "+string(market)+" prices", func(row table.Row) bool {
			return parseCell(row.GetCell(column)) == market
		})
	}
}

// checkMarket refuses prices that the file attributes to the other market than the options do. The heading of the
// prices takes precedence over a cell, a cell over a title, and a title over the market's layout.
func checkMarket(data table.Table, columns layout, column int, options Options) error {
	source := columns.getHeading(data, column)
	stated := parseMarket(source, false)
	if stated == "" {
		source = data.Rows[0].GetCell(findMarketColumn(data))
		stated = parseMarket(source, false)
	}
	for _, row := range columns.captions {
		if stated == "" {
			source, stated = joinCells(row), parseMarket(joinCells(row), true)
		}
	}
	if stated == "" && columns.isRealTimeReport(data) {
		source, stated = strings.Join(data.Header.Cells, ","), realTime
	}
	switch {
	case !options.ChecksMarket || stated == "" || stated == options.getMarket():
		return nil
	case stated == realTime:
		return choiceError{
			fmt.Errorf("the file has real-time prices, as %.60q shows; set --real-time, or --any-market to "+
				"save them as day-ahead prices", source),
			[]flagSet{{{name: "--real-time"}}},
		}
	default:
		return choiceError{fmt.Errorf("the file has day-ahead prices, as %.60q shows; omit --real-time, or set "+
			"--any-market to save them as real-time prices", source), []flagSet{{{name: "--any-market"}}}}
	}
}

// isRealTimeReport reports whether only the real-time reports of the market have the columns or the times of data.
func (l layout) isRealTimeReport(data table.Table) bool {
	switch l.market.name {
	case "ERCOT":
		return l.quarter >= 0 || data.Header.FindColumn("SCEDTimestamp") >= 0
	case "NYISO", "MISO", "SPP", "ISO-NE", "PJM": // Their day-ahead markets are hourly.
		return hasCell(data, []int{l.time}, offHourPattern.MatchString)
	default:
		return false
	}
}
