package cli

import (
	"os"
	"strings"
	"testing"

	"zephra.example/zephra/examples"
)

func TestBacktest(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.Mkdir("inputs", 0o700); err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]string{
		"rate.json": string(examples.Tariff), "load.csv": examples.Load, "prices.csv": examples.Prices,
		"old.csv":     strings.ReplaceAll(examples.Prices, "2027-", "2020-"),
		"fleet.csv":   "\ufeffID;Region;Capacity;Client reserve;Load\r\nclinic;north;1MWh;30%;load.csv\r\nhotel;south;;;load.csv\r\n",
		"local.csv":   "time,kW\n2027-07-01 00:00,1\n2027-07-01 01:00,2\n",
		"column.csv":  "id,colour\nclinic,red\n",
		"invalid.csv": "id,load,power\nclinic,load.csv,200\n",
	} {
		if err := os.WriteFile("inputs/"+name, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	const site, fleet = "backtest --tariff inputs/rate.json --load inputs/load.csv ", "backtest --tariff inputs/rate.json --fleet inputs/"
	assertOutput(
		t,
		site+"--prices inputs/prices.csv --commitment 150kWh --json",
		`"trading_revenue": [1-9].*"share_kwh": 150,\s+"standby_cost": [1-9]`,
	)
	assertOutput(t, fleet+"fleet.csv --commitment 100kWh", `clinic .* 103.00 .*hotel .* 103.00 .*Total .* 206.00 `)
	assertOutput(t, fleet+"fleet.csv --commitment 1MWh", `the contingency is not met`)
	assertError(t, site+"--efficiency 95", "efficiency is 95, expected 0.5 to 1")
	assertError(t, site+"--prices inputs/old.csv", "do not overlap the load")
	assertError(
		t,
		site+"--prices inputs/prices.csv --load inputs/local.csv",
		"cannot be matched with the prices; set --time-zone",
	)
	assertError(t, site+"--commitment 1MWh", "exceeds the 0.600 MWh")
	assertError(t, fleet+"column.csv", `column "colour"`)
	assertError(t, fleet+"invalid.csv", `line 2: invalid argument "200" for "--power"`)
}
