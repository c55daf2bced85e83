package main

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/site/siteconfig"
)

// startWithDemandTariff starts a metered building whose tariff has a demand charge of 20 per kW.
func startWithDemandTariff(t *testing.T, loadW float64, past client.PastLoad, pricePerKWh float64) *buildingFixture {
	b := newBuilding(600, 300)
	b.consumptionW = loadW
	f := startBuilding(t, b, siteconfig.SunSpec{
		Meter: &siteconfig.Meter{Endpoint: siteconfig.Endpoint{UnitID: meterUnit}, PositiveDirection: "export"},
	})
	_, err := f.api.SetPastLoad(t.Context(), sunSpecSiteID, past)
	require.NoError(t, err)
	_, err = f.api.SetTariff(t.Context(), "demand", map[string]any{
		"energyratestructure": [][]map[string]float64{{{"rate": pricePerKWh}}},
		"flatdemandstructure": [][]map[string]float64{{{"rate": 20}}},
	})
	require.NoError(t, err)
	terms := client.TermsUpdate{Region: "north", Tariff: new("demand"), TimeZone: new("UTC")}
	_, err = f.api.UpdateTerms(t.Context(), terms)
	require.NoError(t, err)
	return f
}

func TestNewSiteChargesForThePeakOfItsImportedHistory(t *testing.T) {
	t.Parallel()
	// Every imported day has 900 kW in every second hour. The present load alone permits an import of 50 kW.
	past := client.PastLoad{End: time.Now(), Hourly: make([]client.Watts, 7*24)}
	for hour := range past.Hourly {
		past.Hourly[hour] = 20_000 + 880_000*client.Watts(hour%2)
	}
	f := startWithDemandTariff(t, 20_000, past, 0.1)
	f.waitForSite(func(t *assert.CollectT, _ client.Site, _ map[string]string) {
		require.Less(t, f.getBatteryPower(), -100_000.0)
	})
}

func TestMeteredSiteLowersItsDemandCharge(t *testing.T) {
	t.Parallel()
	// Every imported day has 50 kW, but 200 kW in the two hours from the present time of day.
	past := client.PastLoad{End: time.Now(), Hourly: slices.Repeat([]client.Watts{50_000}, 7*24)}
	for day := range 7 {
		past.Hourly[24*day], past.Hourly[24*day+1] = 200_000, 200_000
	}
	f := startWithDemandTariff(t, 200_000, past, 0)
	f.waitForSite(func(t *assert.CollectT, _ client.Site, _ map[string]string) {
		require.Less(t, 200_000-f.getBatteryPower(), 170_000.0, "import at the meter")
		report, err := f.api.GetEarnings(f.t.Context(), client.EarningsQuery{SiteID: sunSpecSiteID})
		require.NoError(t, err)
		require.Less(t, report.BillWithBattery, 0.9*report.BillWithoutBattery)
	})
}
