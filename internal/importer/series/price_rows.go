package series

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"zephra.example/zephra/internal/importer/table"
)

var (
	offHourPattern    = regexp.MustCompile(`[ T]\d+:(\d5|[1-5]0)`)
	fiveMinutePattern = regexp.MustCompile(`[ T]\d+:\d[05](:00)?\b($|[^:])`)
)

// selectPriceRows keeps one row with the total price for each interval of the zone and the market of options.
func (f *File) selectPriceRows(data *table.Table, columns *layout, options Options) error {
	preferCells := func(reason string, isPreferred func(cell string) bool, names ...string) {
		if column := data.Header.FindColumn(names...); column >= 0 {
			f.preferRows(data, reason, func(row table.Row) bool { return isPreferred(row.GetCell(column)) })
		}
	}
	isZero := func(cell string) bool { return strings.Trim(cell, "0.,") == "" }
	if findColumn(data.Header, `^(marketindex)?dataprovider`) >= 0 {
		preferCells("have no traded volume", func(cell string) bool { return !isZero(cell) },
			"Volume", "Market Index Volume (MWh)", "Market Index Volume")
	}
	if err := selectZone(data, options); err != nil {
		return err
	}
	if err := dropComponents(data, columns.market); err != nil {
		return err
	}
	if columns.market.name == aemoLayout.name {
		preferCells("are of an intervention, which sets no price", isZero, "INTERVENTION")
		preferCells("are forecasts", func(cell string) bool { return !strings.EqualFold(cell, "forecast") },
			"PERIODTYPE", "Type")
	}
	f.selectMarketRows(data, options.getMarket())
	f.dropLaterAuctions(data)
	columns.isEnding = f.alignRealTimeRows(data, *columns) || columns.isEnding
	return nil
}

// preferRows keeps the rows that satisfy isPreferred, if there is one. reason completes a note about the others.
func (f *File) preferRows(data *table.Table, reason string, isPreferred func(table.Row) bool) {
	rowCount := len(data.Rows)
	if data.Rows = prefer(data.Rows, isPreferred); len(data.Rows) < rowCount {
		f.addNote("%d rows %s, and were omitted", rowCount-len(data.Rows), reason)
	}
}

// selectZone keeps the rows of options.Zone. Without that option the file must have one zone only.
func selectZone(data *table.Table, options Options) error {
	column := findColumn(
		data.Header,
		`^(settlementpoint|settlementlocation|pnode|location|node|zone)name$`,
		`^(settlementpoint|settlementlocation|location|(cp|ep)?node|name)$`,
		`^(zone|region|regionid|area|mapcode|hub|pnodeid|nodeid)$`,
		`^(marketindex)?dataprovider(id)?$`,
	)
	if options.ZoneColumn != "" {
		var err error
		column, err = requireColumn(*data, options.ZoneColumn)
		if err != nil {
			return err
		}
	}
	var zones []string
	for _, row := range data.Rows {
		zones = append(zones, strings.ToUpper(row.GetCell(column)))
	}
	slices.Sort(zones)
	zones = slices.Compact(zones)
	if options.Zone == "" {
		if len(zones) > 1 {
			err := fmt.Errorf("column %q has %d zones; set --zone to one of %s",
				data.Header.GetCell(column), len(zones), listNames(zones))
			return choiceError{err, listChoices("--zone", zones...)}
		}
		return nil
	}
	if data.Header.FindColumn("BZN|"+options.Zone) >= 0 {
		return nil // ENTSO-E names the file's only zone in the header.
	}
	isZone := func(cell string) bool {
		return strings.EqualFold(cell, options.Zone) || strings.EqualFold(cell, "BZN|"+options.Zone)
	}
	useColumn := options.ZoneColumn != "" || slices.ContainsFunc(zones, isZone)
	data.Rows = slices.DeleteFunc(data.Rows, func(row table.Row) bool {
		return !isZone(row.GetCell(column)) && (useColumn || !slices.ContainsFunc(row.Cells, isZone))
	})
	if len(data.Rows) == 0 {
		return fmt.Errorf("no row has zone %q; the zones are %s", options.Zone, listNames(zones))
	}
	return nil
}

// alignRealTimeRows reports whether data holds NYISO's real-time prices, which are labelled by interval end.
// It drops their extra dispatch runs between the 5-minute marks.
func (f *File) alignRealTimeRows(data *table.Table, columns layout) bool {
	if data.Header.FindColumn("PTID") < 0 || columns.isStart || !columns.isRealTimeReport(*data) {
		return false
	}
	f.preferRows(data, "are between the 5-minute marks", func(row table.Row) bool {
		return fiveMinutePattern.MatchString(row.GetCell(columns.time))
	})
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

// dropComponents keeps the total price in a file that has one row for each price component.
func dropComponents(data *table.Table, market marketLayout) error {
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
	if market.name == "MISO" {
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
