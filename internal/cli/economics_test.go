package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBillOfTheExamples(t *testing.T) {
	assertOutput(t, "bill --tariff ../../examples/tariff.json --load ../../examples/load.csv --year 2027 --json",
		`"energy": 4470.56,\s+"demand": 13285.8,\s+"fixed": 40.65,\s+"minimum": 0,\s+"total": 17797,`)
	assertError(
		t,
		"bill --tariff ../../examples/tariff.json --load ../../examples/load.csv --year 2026",
		"no part of year 2026",
	)
}

func TestTariffAndPriceWorkflow(t *testing.T) {
	startCluster(t)
	assertOutput(
		t,
		"sites add clinic --region north --capacity 0.6MWh --power 200kW --maker-minimum 5% --client-reserve 100kWh --wait 0s",
		`saved`,
	)
	assertOutput(t, "earnings", `No tariff or prices`)
	assertError(t, "terms set clinic --tariff office --time-zone UTC", `tariff "office" does not exist`)
	assertOutput(t, "tariffs set office ../../examples/tariff.json", `enforced`)
	assertError(t, "terms set clinic --tariff office", "needs a time zone")
	assertError(t, "terms set clinic --time-zone Mars", "not an IANA name")
	assertError(t, "terms set clinic hotel --tariff office --time-zone UTC", `site "hotel" does not exist`)
	assertOutput(t, "tariffs list", `office +0 +"Example Power`)
	assertOutput(
		t,
		"terms set --region north --tariff office --time-zone America/Los_Angeles --export-limit 0kW --wait 0s",
		`saved`,
	)
	assertOutput(t, "terms show clinic", `office.*Los_Angeles.*Import limit +none.*Export limit +0 W`)
	assertError(t, "tariffs delete office", `site "clinic" has tariff`)

	assertError(t, "prices set south ../../examples/prices.csv", `region "south" does not exist`)
	assertOutput(t, "prices set north ../../examples/prices.csv", `enforced`)
	assertOutput(
		t,
		"prices show north --from 2027-07-18T12:00:00-07:00",
		`T19:00:00.000Z +-\d.*07-19T07:00:00.000Z +none\n$`,
	)

	// One interval with 120 kW of load and 12 kW of discharge saves 1 kWh at 0.09, and 1/8928 of 12 kW at 14.
	assertOutput(t, "earnings", `2027-07.*Savings +0.11.*1 of 1 sites`)
	assertOutput(
		t,
		"earnings clinic --csv",
		`^month,site_id,.*\n2027-07,clinic,north,office,1.11,1.00,0.11,0.00,0.000,1.500,2.500,5.0,5.0,complete,0.000,1.000,1.500\n$`,
	)
	assertOutput(t, "earnings --month 2027-06", `Earnings +unknown`)
	assertOutput(t, "terms set clinic --tariff= --wait 0s", `saved`)
	assertOutput(t, "tariffs delete office", `enforced`)
}

func TestPricesAboveTheRequestLimitAreSavedInParts(t *testing.T) {
	startCluster(t)
	path := filepath.Join(t.TempDir(), "prices.csv")
	const prices = "utc,LMP\n2027-01-01 00:00,1\n2027-01-01 00:05,2\n2027-03-01 00:00,3"
	require.NoError(t, os.WriteFile(path, []byte(prices), 0o600))
	assertOutput(
		t,
		"sites add clinic --region north --capacity 0.6MWh --power 200kW --maker-minimum 5% --client-reserve 100kWh --wait 0s",
		`saved`,
	)
	assertOutput(t, "prices set north "+path, `enforced`)
	assertOutput(t, "prices show north --from 2027-01-01T00:00:00Z", `1.00.*2.00.*00:10:00.000Z +none`)
	assertOutput(t, "prices show north --from 2027-02-28T12:00:00Z", `03-01T00:00:00.000Z +3.00`)
}
