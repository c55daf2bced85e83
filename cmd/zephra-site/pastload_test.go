package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/site/siteconfig"
)

func TestNewSiteChargesForThePeakOfItsImportedHistory(t *testing.T) {
	t.Parallel()
	b := newBuilding(600, 300)
	b.consumptionW = 20_000
	f := startBuilding(t, b, siteconfig.SunSpec{
		Meter: &siteconfig.Meter{Endpoint: siteconfig.Endpoint{UnitID: meterUnit}, PositiveDirection: "export"},
	})
	// Every imported day has 900 kW in every second hour. The present load alone permits an import of 50 kW.
	past := client.PastLoad{End: time.Now(), Hourly: make([]client.Watts, 7*24)}
	for hour := range past.Hourly {
		past.Hourly[hour] = 20_000 + 880_000*client.Watts(hour%2)
	}
	_, err := f.api.SetPastLoad(t.Context(), sunSpecSiteID, past)
	require.NoError(t, err)
	_, err = f.api.SetTariff(t.Context(), "demand", map[string]any{
		"energyratestructure": [][]map[string]float64{{{"rate": 0.1}}},
		"flatdemandstructure": [][]map[string]float64{{{"rate": 20}}},
	})
	require.NoError(t, err)
	terms := client.TermsUpdate{Region: "north", Tariff: new("demand"), TimeZone: new("UTC")}
	_, err = f.api.UpdateTerms(t.Context(), terms)
	require.NoError(t, err)
	f.waitForSite(func(t *assert.CollectT, _ client.Site, _ map[string]string) {
		require.Less(t, b.getBatteryPower(), -100_000.0)
	})
}
