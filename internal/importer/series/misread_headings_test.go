package series

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOffsetOfAnExportDateDoesNotShiftTheRows(t *testing.T) {
	for title, expected := range map[string]string{
		"Export time: 2026-08-01 UTC+01:00":               "00:00",
		"Export date: 2026-08-01 (GMT-08:00)":             "00:00",
		"Run date 2026-08-01 (GMT+0100)":                  "00:00",
		"Export time: 2026-08-01 CEST (UTC+02:00)":        "00:00",
		"Export time: 2026-08-01 (+01:00)":                "00:00",
		"Created date 2026-08-01 GMT+01:00; times in UTC": "20:00",
		"Delivery date 2026-08-01 UTC+01:00 hours":        "19:00",
		"Generation date 2026-08-01 (UTC+01:00)":          "is not America/New_York",
		"Run date 2026-08-01 (UTC+01:00) all times":       "is not America/New_York",
		"Run date: 2026-08-01 UTC+01:00 timestamps":       "is not America/New_York",
	} {
		assert.Contains(t, readLoadStart(title+"|Time", "America/New_York"), expected, title)
	}
}

func TestPriceWithAnAmbiguousSubunitIsRefused(t *testing.T) {
	for _, header := range []string{
		"utc,Price (c €/kWh)", "utc,Price (c EUR/kWh)", "utc,PRICE (C EUR/KWH)", "utc,Price (c) USD/kWh",
		"utc,Price (m$/kWh)", "utc,Price per kWh (mils)", "utc,Price per kWh (paise)",
		"All prices in paise|utc,Price per kWh", "utc,Price (P) incl tax per kWh in EUR",
		"utc,Price (P) excl VAT (JPY/kWh)", "utc,Price (p) excl VAT (JPY/kWh)", "utc,Tariff (C) incl VAT (kr/kWh)",
		"utc,Tariff (c) incl VAT (kr/kWh)", "utc,Tariff (C) ex VAT per kWh",
		"utc,Tariff C €/kWh", "utc,zone c $/MWh", "utc,mid-c $/MWh", "utc,Tariff (C) p/kWh", "utc,Price/kWh (p)",
		"utc,Zone C price ($/kWh)",
	} {
		_, err := ReadPrices(strings.NewReader(expandTimes(header+"|@0,12.5|@1,25")), Options{})
		assert.ErrorContains(t, err, "set --price-unit", header)
	}
}
