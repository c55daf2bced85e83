package series

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// marketLayout is the convention of one market's downloads. The zero value is that of any other file.
// Its patterns match normalized headings.
type marketLayout struct {
	name string
	// signature has a pattern for each column that identifies the layout.
	signature []string
	location  *time.Location
	// fixedZonePrefix is set if the market ignores daylight saving. It starts the names of its territory's time zones.
	fixedZonePrefix string
	dateOrder       DateOrder
	// pricePattern matches the total price of energy, which is per MWh.
	pricePattern string
	// endPatterns match the column with the ends of intervals, where its name does not say so.
	endPatterns []string
}

var (
	aemoLayout = marketLayout{
		name: "AEMO", signature: []string{`^rrp((aud)?mwh)?$`}, location: mustLoadLocation("Australia/Brisbane"),
		fixedZonePrefix: "Australia/", dateOrder: DayFirst, pricePattern: `^(rrp|spotprice)((aud)?mwh)?$`,
		endPatterns: []string{`^settlementdate$`, `^(interval)?datetime$`, `^periodid$`},
	}
	elexonLayout = marketLayout{
		name: "Elexon", location: mustLoadLocation("Europe/London"), dateOrder: DayFirst,
		pricePattern: `^((system(sell|buy)|marketindex|imbalance)?price(amount)?|s[sb]p)(gbp)?((per)?mwh)?$`,
	}
	// priceLayouts are tried in order.
	priceLayouts = []marketLayout{
		aemoLayout,
		newMISOLayout(`^(ep)?node$`, `^value$`, `^intervalvalue$`),
		newMISOLayout(`^mkthourest$`),
		newMISOLayout(`^timeest$`, `^cpnode$`),
		newUSLayout("NYISO", "America/New_York", `^ptid$|^lbmp`, `^lbmp(mwhr?)?$`),
		newUSLayout("PJM", "America/New_York", `^datetime(beginning|ending)(ept|utc)$`, `^totallmp(da|rt)?$`),
		newUSLayout("ISO-NE", "America/New_York", `^locationalmarginalprice$`, `^locationalmarginalprice$`),
		newUSLayout("ERCOT", "America/Chicago", `^settlementpoint`, `^(settlementpointprice|spp|lmp)$`),
		newUSLayout("SPP", "America/Chicago", `^settlementlocation$`, `^lmp$`),
		newUSLayout("CAISO", "America/Los_Angeles", `^oprdt$`, `^(mw|prc|(interval)?value)$`),
		newENTSOELayout(`^mtu.*eet`, "Europe/Helsinki"),
		newENTSOELayout(`^mtu.*wet`, "Europe/Lisbon"),
		newENTSOELayout(`^mtu.*(cet|utc)`, "Europe/Brussels"),
	}
)

func newUSLayout(name, zone, signature, pricePattern string) marketLayout {
	return marketLayout{
		name: name, signature: []string{signature}, location: mustLoadLocation(zone), dateOrder: MonthFirst,
		pricePattern: pricePattern,
	}
}

func newMISOLayout(signature ...string) marketLayout {
	return marketLayout{
		name: "MISO", signature: signature, location: mustLoadLocation("Etc/GMT+5"), fixedZonePrefix: "America/",
		dateOrder: MonthFirst, pricePattern: `^(intervalvalue|(rtex(ante|post))?lmp)$`,
	}
}

func newENTSOELayout(signature, zone string) marketLayout {
	return marketLayout{
		name: "ENTSO-E", signature: []string{signature}, location: mustLoadLocation(zone), dateOrder: DayFirst,
		pricePattern: `^(dayahead)?price([a-z]{3}|currency)?mwh$`,
	}
}

// findMarket returns the layout of data. Only those of AEMO and Elexon also apply to loads and schedules.
func findMarket(data table.Table, location *time.Location, fileKind string) marketLayout {
	if isElexon(data, location) {
		return elexonLayout
	}
	hasAEMOName := findColumn(data.Header, `^(rrp|regionid|duid|totaldemand|scheduleddemandmw)$`) >= 0 ||
		slices.Contains(data.Header.Cells, "SETTLEMENTDATE") && strings.HasPrefix(location.String(), "Australia/")
	if hasAEMOName && strings.Contains(data.Rows[0].GetCell(data.Header.FindColumn("SETTLEMENTDATE")), ":") {
		return aemoLayout
	}
	for _, market := range priceLayouts {
		isMissing := func(pattern string) bool { return findColumn(data.Header, pattern) < 0 }
		if fileKind == "price" && !slices.ContainsFunc(market.signature, isMissing) {
			return market
		}
	}
	return marketLayout{}
}

// findEndColumn returns the column that holds ends by the market's convention, or -1. Other programs also use the
// names after the first, so those need AEMO's column REGIONID.
func (m marketLayout) findEndColumn(data table.Table) int {
	for index, pattern := range m.endPatterns {
		column := findColumn(data.Header, pattern)
		if canParseTimestamp(data.Rows[0].GetCell(column)) && (index == 0 || data.Header.FindColumn("REGIONID") >= 0) {
			return column
		}
	}
	return -1
}

// applyFixedZone gives the market's fixed UTC offset to timestamps for which the file states no other zone, if the
// location is in the market's territory.
func (l *layout) applyFixedZone() {
	market, date := l.market, time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)
	isOtherZone := func(label string) bool { return !isZoneLabel(label, market.location, date) }
	if market.fixedZonePrefix == "" || l.zone.hasOffset || l.marker >= 0 || l.isLocal ||
		slices.ContainsFunc(l.zoneLabels, isOtherZone) {
		return
	}
	if len(l.zoneLabels) > 0 || l.location == market.location ||
		strings.HasPrefix(l.location.String(), market.fixedZonePrefix) {
		l.zone = statedZone{offset: getOffset(date.In(market.location)), hasOffset: true}
	}
}

// checkMarketZone refuses a location whose clock contradicts the market's, unless the file or an option says that its
// times were converted.
func (l layout) checkMarketZone(data table.Table, samples []sample) error {
	if l.market.location == nil || l.isTimeSelected || l.isLocal || l.marker >= 0 || len(l.zoneLabels) > 0 {
		return nil
	}
	for _, row := range samples {
		if !row.hasOffset && getOffset(row.wall.In(l.location)) != getOffset(row.wall.In(l.market.location)) {
			flag := "--" + l.fileKind + "-time-column"
			err := fmt.Errorf("line %d: the file has the layout of %s, whose times are in %s and not in %s; omit %s, "+
				"or set %s if the times were converted", row.line, l.market.name, l.market.location, l.location,
				l.getZoneFlag(), flag)
			return choiceError{err, listColumnChoices(data, flag, []int{l.time})}
		}
	}
	return nil
}
