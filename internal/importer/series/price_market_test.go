package series

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPricesOfAnotherMarketLoadOnlyWithThePrintedFlag(t *testing.T) {
	for text, market := range map[string]priceMarket{
		"utc,Intraday price (EUR/MWh)|@":                     intraday,
		"Intra-day auction results|utc,Price (EUR/MWh)|@":    intraday,
		"IDA1 prices|utc,Price (EUR/MWh)|@":                  intraday,
		"utc,Price (EUR/MWh),Market|@,XBID":                  intraday,
		"utc,Price (EUR/MWh),Description|@,Within-day":       intraday,
		"utc,System Price (GBP/MWh)|@":                       realTime,
		"System prices|utc,Price (£/MWh)|@":                  realTime,
		"Imbalance settlement|utc,Price (EUR/MWh)|@":         realTime,
		"Balancing market results|utc,Price (EUR/MWh)|@":     realTime,
		"Cash-out|utc,Price (GBP/MWh)|@":                     realTime,
		"Day-ahead aFRR prices|utc,Price (EUR/MWh)|@":        reserve,
		"utc,Price (USD/MWh),Type|@,REGUP":                   reserve,
		"utc,System Price (EUR/MWh)|@":                       dayAhead,
		"utc,Day-ahead system price (GBP/MWh)|@":             dayAhead,
		"Balancing Authority of Acme|utc,Price (USD/MWh)|@":  dayAhead,
		"Day-ahead and intraday|utc,Price (EUR/MWh)|@":       dayAhead,
		"Published under Regulation 7|utc,Price (EUR/MWh)|@": dayAhead,
	} {
		header, cells, _ := strings.Cut(text, "@")
		text = header + "2027-01-15 00:00,1" + cells + "|2027-01-15 01:00,2" + cells
		actual := formatPrices(text, "", Options{ChecksMarket: true})
		switch market {
		case dayAhead:
			assert.Contains(t, actual, "[1 2]", text)
		case realTime:
			assert.Regexp(t, `loads with\s+--real-time$`, actual, text)
		default:
			assert.Regexp(t, `(?s)has `+string(market)+` prices.*loads with\s+--any-market$`, actual, text)
			assert.Contains(
				t,
				formatPrices(text, "", Options{ChecksMarket: true, IsRealTime: true}),
				"--any-market",
				text,
			)
		}
		assert.Contains(t, formatPrices(text, "", Options{}), "[1 2]", text)
	}
}

func TestIntradayRowsAmongOtherRowsAreOmittedOrRefused(t *testing.T) {
	const text = "utc,Market,EUR/MWh|2027-01-15 00:00,Intraday,8|2027-01-15 01:00,Day-ahead,1|2027-01-15 02:00,Day-ahead,2"
	assert.Equal(t, "01-15 01:00 1h0m0s [1 2]", formatPrices(text, "", Options{ChecksMarket: true}))
	const mixed = "utc,Market,EUR/MWh|2027-01-15 00:00,Spot,1|2027-01-15 01:00,Intraday,8"
	assert.Contains(t, formatPrices(mixed, "", Options{ChecksMarket: true}), "has intraday prices")
}
