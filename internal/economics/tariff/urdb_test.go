package tariff

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTiersInsideDemandBlocks(t *testing.T) {
	// The load imports 7,200 kWh and peaks at 10 kW, so 200 kWh/kW are 2,000 kWh.
	const block, rest = `{"max": 200, "unit": "kWh/kW"},`, `{"unit": "kWh/kW", "rate": 1}`
	for tiers, expected := range map[string]float64{
		block + `{"max": 500, "rate": 5}, {"rate": 3},` + rest:  500*5 + 1500*3 + 5200,
		block + `{"max": 3000, "rate": 5}, {"rate": 3},` + rest: 2000*5 + 5200,
		block + `{"max": 500, "rate": 5}, {"rate": 4}, {"max": 400, "unit": "kWh/kW"},
			{"max": 3000, "rate": 3}, {"rate": 2},` + rest: 500*5 + 1500*4 + 1000*3 + 1000*2 + 3200,
		block + `{"rate": 4}, {"unit": "kWh/kW"}, {"max": 3000, "rate": 3}, {"rate": 2}`: 2000*4 + 1000*3 + 4200*2,
		`{"max": 500, "rate": 5}, {"max": 9000, "rate": 3},
			{"max": 200, "unit": "kWh/kW", "rate": 2},` + rest: 500*5 + 1500*3 + 5200,
		`{"max": 500, "rate": 5}, {"max": 200, "unit": "kWh/kW", "rate": 2},` + rest: 500*5 + 1500*2 + 5200,
	} {
		tariff := mustParse(t, `{"energyratestructure": [[`+tiers+`]]}`)
		require.InDelta(t, expected, tariff.ComputeBill(newJuneLoad()).Total, 1e-6, tiers)
		require.Empty(t, tariff.Unbilled, tiers)
	}
}

func TestParseReadsTheBulkDownload(t *testing.T) {
	tariff, err := Parse([]byte(`[{"_id": {"$oid": "a"}, "energyRateStrux": [{"energyRateTiers": [{"rate": 9}]}]},
		{"_id": {"$oid": "b"}, "rateName": "Large", "energyRateStrux": [{"energyRateTiers": [{"rate": 0.1}]}],
		"flatDemandStrux": [{"flatDemandTiers": [{"rate": 3}]}], "fixedChargeFirstMeter": 5,
		"demandRateStrux": [{"demandRateTiers": [{"rate": 2}]}]}]`), "b")
	require.NoError(t, err)
	require.Equal(t, "Large", tariff.Name)
	require.InDelta(t, 720+30+20+5, tariff.ComputeBill(newJuneLoad()).Total, 1e-6)
	require.Equal(t, tariff, mustParse(t, string(tariff.Source)))
}

func TestSavedTariffOpensWithFieldsThatParseRefuses(t *testing.T) {
	for fields, expected := range map[string]string{
		`"energyratestructure": [[{"rate": null}]]`:             "energyratestructure[0][0].rate is null",
		`"energyratestructure": [[{"price": 0.1}]]`:             `no rate, and the unknown key "price"`,
		`"energyratestructure": [[{"rate": 0, "unit": "MWh"}]]`: "a rate must be per kWh",
		`"dgrules": "NEM"`:                                 `dgrules "NEM" is not Net Metering`,
		`"lookbackpercent": 250, "lookbackrange": 3`:       "lookbackpercent: 250 is not a fraction",
		`"lookbackpercent": "80%"`:                         "lookbackpercent: 80% is not a fraction",
		`"lookbackpercent": 0.5, "lookbackrange": -1`:      "lookbackrange is not",
		`"lookbackpercent": 0.5, "lookbackmonths": [6, 7]`: "lookbackmonths has 2 elements",
	} {
		source := "{" + flatDemand + "," + fields + "}"
		_, err := Parse([]byte(source), "")
		require.ErrorContains(t, err, expected)
		saved, err := ParseSaved(source)
		require.NoError(t, err)
		require.Contains(t, saved.Unbilled[0], expected)
		require.InDelta(t, 100, saved.ComputeBill(newJuneLoad()).Total, 1e-6)
	}
}

func TestEnergyTierWithoutRateIsReported(t *testing.T) {
	tariff := mustParse(t, `{"energyratestructure": [[{"max": 200}, {"rate": 1}]], "flatdemandstructure": [[{}]]}`)
	require.InDelta(t, 7000, tariff.ComputeBill(newJuneLoad()).Total, 1e-6)
	require.Len(t, tariff.Unbilled, 1)
	require.Contains(t, tariff.Unbilled[0], "energyratestructure[0][0] has no rate")
}
