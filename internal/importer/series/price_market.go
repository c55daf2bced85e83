package series

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

// priceMarket is the market that a text names. The zero value stands for none, or for day-ahead and another.
type priceMarket string

const (
	dayAhead priceMarket = "day-ahead"
	realTime priceMarket = "real-time"
	intraday priceMarket = "intraday"
	reserve  priceMarket = "reserve"
)

// priceSuffix shows that the abbreviation before it is that of a market.
const priceSuffix = ` (?:lb?mp|spp|price|market)`

// These patterns match the result of splitWords. They have a group for an abbreviation.
var (
	dayAheadPattern = regexp.MustCompile(`day.?ahead|\bdam?` + priceSuffix + `|\b(dam?|dalmp|daspp)\b`)
	realTimePattern = regexp.MustCompile(`real.?time|hour.?ahead|imbalance|cash.?out|ausgleichsenergie|onbalans|` +
		`system (?:sell|buy) price|balancing (?:energy|mechanism)|(?:\brt[md]?|\bbm|balancing)` + priceSuffix +
		`|\b(balancing|rt[md]?|rtpd|rtlmp|rtspp|fmm|hasp|s[sb]p|rebap)\b`)
	intradayPattern = regexp.MustCompile(`intra.?day|within.?day|\bid[ac]? ?\d?` + priceSuffix +
		`|\b(continuous|xbid|sidc|idc|ida ?\d?|id ?[13]|id ?full)\b`)
)

func (o Options) getMarket() priceMarket {
	if o.IsRealTime {
		return realTime
	}
	return dayAhead
}

// parseMarket ignores abbreviations in free text such as a title, where they may be names.
func parseMarket(text string, isFreeText bool) priceMarket {
	isNamed := func(pattern *regexp.Regexp) bool {
		return slices.ContainsFunc(pattern.FindAllStringSubmatch(splitWords(text), -1), func(match []string) bool {
			return !isFreeText || match[1] == ""
		})
	}
	var other priceMarket
	switch {
	case namesReserve(text) && (!isFreeText || priceNameWords.containsAny(listWords(text))):
		return reserve // Reserves are auctioned both a day ahead and in real time.
	case isNamed(realTimePattern):
		other = realTime
	case isNamed(intradayPattern):
		other = intraday
	}
	switch {
	case !isNamed(dayAheadPattern):
		return other
	case other == "":
		return dayAhead
	default:
		return ""
	}
}

// findMarketColumn returns the column whose cells name the market of each row, or -1.
func findMarketColumn(data table.Table) int {
	namesMarket := memoizeLabels(func(cell string) bool { return parseMarket(cell, false) != "" })
	for _, column := range findColumns(data.Header, `market|type|^(auction|product|run|category|datenkategorie)$`) {
		if hasCell(data, []int{column}, namesMarket) {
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

// findStatedMarket returns the market of the prices in column, and the text that shows it. Their heading takes
// precedence over a cell, a cell over a title, and a title over the market's layout.
func findStatedMarket(data table.Table, columns layout, column int) (stated priceMarket, source string) {
	labels, freeTexts := []string{columns.getHeading(data, column)}, slices.Clone(data.Rows[0].Cells)
	marketColumn := findMarketColumn(data)
	for _, row := range listDistinctRows(data, marketColumn, func(int) bool { return true }) {
		labels = append(labels, row.GetCell(marketColumn))
	}
	for _, row := range columns.captions {
		freeTexts = append(freeTexts, joinCells(row))
	}
	texts := slices.Concat(labels, freeTexts)
	for index, text := range texts {
		if stated := parseMarket(text, index >= len(labels)); stated != "" {
			return stated, text
		}
	}
	// The system price of Great Britain is its imbalance price, and that of Nord Pool is a day-ahead price.
	isBritish := columns.market.name == elexonLayout.name || namesSterling(strings.Join(texts, " ")) ||
		isLondon(columns.location)
	index := slices.IndexFunc(texts, func(text string) bool {
		return strings.Contains(table.NormalizeName(text), "systemprice")
	})
	switch {
	case isBritish && index >= 0:
		return realTime, texts[index]
	case columns.isRealTimeReport(data):
		return realTime, strings.Join(data.Header.Cells, ",")
	default:
		return "", ""
	}
}

// checkMarket refuses prices that the file attributes to another market than the options do.
func checkMarket(data table.Table, columns layout, column int, options Options) error {
	stated, source := findStatedMarket(data, columns, column)
	if !options.ChecksMarket || stated == "" || stated == options.getMarket() {
		return nil
	}
	advice, choice := "set", flagSet{{name: "--any-market"}}
	switch stated {
	case realTime:
		advice, choice = "set --real-time, or", flagSet{{name: "--real-time"}}
	case dayAhead:
		advice = "omit --real-time, or set"
	default:
	}
	return choiceError{fmt.Errorf("the file has %s prices, as %.60q shows; %s --any-market to save them as %s prices",
		stated, source, advice, options.getMarket()), []flagSet{choice}}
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
