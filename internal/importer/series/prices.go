package series

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"zephra.example/zephra/internal/importer/table"
)

// priceColumnPatterns match the total price before its components.
var priceColumnPatterns = []string{
	`^(lb?mp|totallmp(da|rt)?|rrp|spp|settlementpointprice|locationalmarginalprice|(dayahead|spot)?price)` +
		`(usd|eur|aud|gbp)?(per)?([mk]whr?)?$`,
	`price|lb?mp`,
	`^(prc|(interval)?value|mw)$`,
}

var (
	// marketPricePattern matches the markets' own terms for a price, all of which are per MWh.
	marketPricePattern = regexp.MustCompile(
		`^((da|rt|total)?lb?mp(da|rt)?|rrp|spp|settlementpointprice|locationalmarginalprice)$`)
	// dayAheadPattern and realTimePattern match the result of splitWords for a column of that market.
	dayAheadPattern = regexp.MustCompile(`day.?ahead|\b(dam?|spot)\b`)
	realTimePattern = regexp.MustCompile(`real.?time|imbalance|balancing|\brt[md]?\b`)
	// volumeHeadingPattern matches a heading that has only words and a unit of power or energy.
	volumeHeadingPattern = regexp.MustCompile(`(?i)^[\pL -]+[(\[][kmg]wh?[)\]]$`)
	priceWordPattern     = regexp.MustCompile(`(?i)price|lb?mp`)
	offHourPattern       = regexp.MustCompile(` \d+:(\d5|[1-5]0)`)
	fiveMinutePattern    = regexp.MustCompile(` \d+:\d[05](:00)?\b($|[^:])`)
)

// marketConventions gives the time zone and date order that a column name implies. The first match applies.
var marketConventions = []struct {
	columnPattern string
	location      string
	dateOrder     DateOrder
}{
	{
		`^ptid$|^lbmp|^datetime(beginning|ending)(ept|utc)$|^locationalmarginalprice$`,
		"America/New_York",
		MonthFirst,
	}, // NYISO, PJM, ISO-NE
	{
		`^settlementpoint|^settlementlocation$`,
		"America/Chicago",
		MonthFirst,
	}, // ERCOT, SPP
	{
		`^oprdt$`,
		"America/Los_Angeles",
		MonthFirst,
	}, // CAISO
	{
		`^rrp$`,
		"Australia/Brisbane",
		DayFirst,
	}, // AEMO
	{
		`^mtu.*eet`,
		"Europe/Helsinki",
		DayFirst,
	}, // ENTSO-E
	{`^mtu.*wet`, "Europe/Lisbon", DayFirst},
	{`^mtu.*(cet|utc)`, "Europe/Brussels", DayFirst},
}

// ReadPriceFile calls ReadPrices on the file at path.
func ReadPriceFile(path string, options Options) (File, error) {
	return readFile(path, options, ReadPrices)
}

// ReadPrices reads wholesale prices per MWh from a market's CSV. Intervals without a price are NaN.
func ReadPrices(input io.Reader, options Options) (File, error) {
	data, columns, err := readTimedTable(input, options, "price")
	if err != nil {
		return File{}, err
	}
	if options.ValueColumn == "" && data.Header.FindColumn(options.Zone) >= 0 {
		options.ValueColumn, options.Zone = options.Zone, "" // One column for each zone.
	}
	if err := errors.Join(selectZone(&data, options), dropComponents(&data)); err != nil {
		return File{}, err
	}
	for _, market := range marketConventions {
		if findColumn(data.Header, market.columnPattern) >= 0 {
			options.Location = cmp.Or(options.Location, mustLoadLocation(market.location))
			columns.dateOrder = market.dateOrder
			break
		}
	}
	if isMISO(data) {
		options.Location, columns.dateOrder = cmp.Or(options.Location, mustLoadLocation("Etc/GMT+5")), MonthFirst
	}
	file := File{Notes: columns.notes}
	columns.location = options.Location
	file.dropLaterAuctions(&data)
	columns.isEnding = file.alignRealTimeRows(&data, columns) || columns.isEnding
	samples, err := parseZonedSamples(data, columns, options)
	if err != nil {
		return File{}, err
	}
	if err := file.checkZoneLabels(data, columns, samples); err != nil {
		return File{}, err
	}
	if err := file.parsePrices(data, columns, options, samples); err != nil {
		return File{}, err
	}
	isEnding := file.detectEnding(data, columns, samples)
	file.Series, err = file.assemblePrices(samples, cmp.Or(options.Location, time.UTC), isEnding)
	if err != nil {
		return File{}, err
	}
	if gapCount := file.CountGaps(); gapCount > 0 {
		file.addNote("%d of %d intervals have no price", gapCount, len(file.Values))
	}
	return file, nil
}

// assemblePrices is assembleSeries without the rows that a clock change gives a second start, which no other row has.
func (f *File) assemblePrices(samples []sample, location *time.Location, isEnding bool) (Series, error) {
	step, shift, err := measureIntervals(samples, location, isEnding)
	if err != nil {
		return Series{}, err
	}
	byStart, err := assignStarts(samples, location, shift)
	if err != nil {
		return Series{}, err
	}
	var omittedLines []int
	starts := slices.Sorted(maps.Keys(byStart))
	compareLines := func(a, b int64) int { return byStart[a].line - byStart[b].line }
	isOrdered := slices.IsSortedFunc(starts, compareLines) ||
		slices.IsSortedFunc(starts, func(a, b int64) int { return compareLines(b, a) })
	nextStart := int64(math.MaxInt64) // In an ordered file, a row cannot start after the next row that is kept.
	isPossible := func(start time.Time) bool { return byStart[start.Unix()] == nil && start.Unix() < nextStart }
	// A row takes its earliest free start, so an omitted row can free a start only for the rows before it.
	for _, seconds := range slices.Backward(starts) {
		row := byStart[seconds]
		if !row.isMarked && row.length <= step && slices.ContainsFunc(findStarts(*row, location, shift), isPossible) {
			omittedLines = append(omittedLines, row.line)
			delete(byStart, seconds)
		} else if isOrdered {
			nextStart = seconds
		}
	}
	if len(omittedLines) > 0 {
		f.addNote("%d rows from line %d were omitted, because the clock change in time zone %s gives their times two "+
			"meanings; add the rows of both hours, or UTC offsets", len(omittedLines), slices.Min(omittedLines), location)
	}
	return fillSeries(byStart, step, location)
}

// parsePrices sets the value of each of samples, which correspond to the rows of data.
func (f *File) parsePrices(data table.Table, columns layout, options Options, samples []sample) error {
	column, err := findPriceColumn(data, columns, options)
	if err != nil {
		return err
	}
	name := table.NormalizeName(data.Header.GetCell(column))
	isKnownMarket := columns.dateOrder != "" || marketPricePattern.MatchString(name)
	format, err := findNumberFormat(data, []int{column}, options.DecimalSeparator)
	if err != nil {
		return err
	}
	if isKnownMarket {
		format = assumeDecimalPoint(data, []int{column}, format)
	}
	values, err := parseValues(data, column, format, "--price-decimal-separator")
	if err != nil {
		return err
	}
	rules := unitRules{parsePriceUnit, isAmbiguousPriceUnit, options.Unit, priceUnitHint}
	units, err := columns.resolveUnits(data, column, values, rules)
	switch {
	case err != nil:
		return err
	case units == nil && !isKnownMarket:
		return fmt.Errorf("the file states no unit of energy for the prices in column %d; set %s",
			column+1, priceUnitHint)
	case units != nil && cmp.Or(units...).factor != 1:
		f.addNote("the values were multiplied by %g to give prices per MWh", cmp.Or(units...).factor)
	}
	if units != nil && options.Unit == "" {
		if err := checkSubunits(data, columns, column, cmp.Or(units...)); err != nil {
			return err
		}
	}
	for index, value := range values {
		samples[index].value = value
		if units != nil {
			samples[index].value *= units[index].factor
		}
	}
	return nil
}

func findPriceColumn(data table.Table, columns layout, options Options) (int, error) {
	if options.ValueColumn != "" {
		return requireColumn(data, options.ValueColumn)
	}
	numericColumns := columns.findNumericColumns(data)
	candidates := preferNames(data.Header, numericColumns, priceColumnPatterns...)
	if len(candidates) != 1 {
		return 0, newColumnError(data.Header, candidates, "--price-column")
	}
	marketPattern := dayAheadPattern
	if options.IsRealTime {
		marketPattern = realTimePattern
	}
	marketColumns := prefer(numericColumns, func(column int) bool {
		heading := data.Header.GetCell(column)
		isVolume := volumeHeadingPattern.MatchString(heading) && !priceWordPattern.MatchString(heading) &&
			!moneyPattern.MatchString(splitWords(heading))
		return marketPattern.MatchString(splitWords(heading)) && !isVolume
	})
	isDayAhead := func(column int) bool { return dayAheadPattern.MatchString(splitWords(data.Header.GetCell(column))) }
	if options.IsRealTime && isDayAhead(candidates[0]) {
		marketColumns = prefer(marketColumns, func(column int) bool {
			return !isDayAhead(column) && priceWordPattern.MatchString(data.Header.GetCell(column))
		})
	}
	if !slices.Contains(marketColumns, candidates[0]) {
		return 0, newColumnError(data.Header, slices.Concat(candidates, marketColumns), "--price-column")
	}
	return candidates[0], nil
}

// alignRealTimeRows reports whether data holds NYISO's real-time prices, which are labelled by interval end.
// It drops their extra dispatch runs between the 5-minute marks.
func (f *File) alignRealTimeRows(data *table.Table, columns layout) bool {
	rowCount := len(data.Rows)
	if data.Header.FindColumn("PTID") < 0 || !slices.ContainsFunc(data.Rows, func(row table.Row) bool {
		return offHourPattern.MatchString(row.GetCell(columns.time))
	}) {
		return false
	}
	data.Rows = slices.DeleteFunc(
		data.Rows,
		func(row table.Row) bool { return !fiveMinutePattern.MatchString(row.GetCell(columns.time)) },
	)
	if len(data.Rows) < rowCount {
		f.addNote("%d rows between the 5-minute marks were omitted", rowCount-len(data.Rows))
	}
	return true
}

// dropLaterAuctions keeps sequence 1, the coupled day-ahead market, where ENTSO-E lists several auctions of a zone.
func (f *File) dropLaterAuctions(data *table.Table) {
	column := data.Header.FindColumn("Sequence")
	getSequence := func(row table.Row) int {
		return parseInteger(strings.TrimFunc(table.NormalizeName(row.GetCell(column)), unicode.IsLetter))
	}
	isLater := func(row table.Row) bool { return getSequence(row) > 1 }
	if findColumn(data.Header, `^mtu`) >= 0 && slices.ContainsFunc(data.Rows, isLater) &&
		slices.ContainsFunc(data.Rows, func(row table.Row) bool { return getSequence(row) == 1 }) {
		data.Rows = slices.DeleteFunc(data.Rows, isLater)
		f.addNote("the file has several auctions, and only sequence 1, the coupled day-ahead market, was read")
	}
}

// isMISO reports whether data is a MISO report, in which the column "Value" names the price component.
func isMISO(data table.Table) bool {
	return len(findColumns(data.Header, `^(node|type|value|intervalvalue)$`)) == 4
}

// dropComponents keeps the total price in a file that has one row for each price component.
func dropComponents(data *table.Table) error {
	// ERCOT repeats each load zone with an energy-weighted price.
	typeColumn := data.Header.FindColumn("SettlementPointType")
	isWeighted := func(row table.Row) bool { return strings.HasSuffix(row.GetCell(typeColumn), "EW") }
	if slices.ContainsFunc(data.Rows, func(row table.Row) bool { return !isWeighted(row) }) {
		data.Rows = slices.DeleteFunc(data.Rows, isWeighted)
	}
	// PJM keeps the superseded versions of a corrected price.
	currentColumn := data.Header.FindColumn("row_is_current")
	isSuperseded := func(row table.Row) bool { return strings.EqualFold(row.GetCell(currentColumn), "false") }
	if slices.ContainsFunc(data.Rows, isSuperseded) {
		data.Rows = slices.DeleteFunc(data.Rows, isSuperseded)
		if len(data.Rows) == 0 {
			return errors.New("row_is_current is false in every row")
		}
	}
	column := data.Header.FindColumn("LMP_TYPE", "XML_DATA_ITEM", "DATA_ITEM")
	if isMISO(*data) {
		column = data.Header.FindColumn("Value")
	}
	if column < 0 || len(data.Rows) == 0 {
		return nil
	}
	data.Rows = slices.DeleteFunc(data.Rows, func(row table.Row) bool {
		component := table.NormalizeName(row.GetCell(column))
		return component != "lmp" && component != "lmpprc"
	})
	if len(data.Rows) == 0 {
		return fmt.Errorf("column %q has no row with the total price, LMP", data.Header.GetCell(column))
	}
	return nil
}
