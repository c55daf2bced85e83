package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTraderWorkflow(t *testing.T) {
	cluster := startCluster(t)
	t.Chdir(t.TempDir())
	for name, content := range map[string]string{
		"day.csv": "\ufeffDay-ahead\r\nDate;Hour ending;Price;Volume (MW)\r\n" +
			"14.07.2027;19;80,5;0,05\r\n14.07.2027;20;99;0,2\r\n",
		"less.csv": "start,kWh\n2027-07-14T18:00Z,25\n2027-07-14T18:30Z,\n2027-07-14T19:00Z,-10\n",
		"bare.csv": "start,power\n2027-07-14T18:00Z,25\n2027-07-14T19:00Z,25\n",
		"side.csv": "start,side,MW\n2027-07-14T18:00Z,buy,1\n2027-07-14T19:00Z,sell,1\n",
		"one.json": `{"intervals": [{"start": "2027-07-14T18:00:00Z", "end": "2027-07-14T20:00:00Z",
			"power_w": 90000}]}`,
		"north.csv": "start,region,kW\n2027-07-14T18:00:00Z,North,1\n2027-07-14T19:00:00Z,North,1\n",
		"back.json": `{"intervals": [{"start": "2027-07-14T18:00:00Z", "end": "2027-07-14T17:00:00Z", "power_w": 1}]}`,
	} {
		require.NoError(t, os.WriteFile(name, []byte(content), 0o600))
	}
	assertOutput(t, "sites add north-0 --region north --capacity 400kWh --power 100kW --wait 0s "+
		"--client-reserve 0kWh --maker-minimum 0kWh", "saved")
	cluster.ReportSite(0, 200_000, 0)
	assertOutput(t, "capability --from 2027-07-14T20:00:00Z --to 2027-07-15T04:00:00Z --power 95kW",
		`Longest duration +3h5\dm.*whole window +4[56]\.\d kW .* energy .*T20:00:00.000Z +9[67]\.\d kW .* power`)

	assertError(t, "schedules submit day.csv --reference DA", "set --schedule-time-zone")
	assertError(t, "schedules submit bare.csv --reference DA", "set --schedule-unit")
	assertError(t, "schedules submit side.csv --reference DA", "give a charge as a negative power")
	assertError(t, "schedules submit north.csv --reference DA", `names the region "north"; set --region north`)
	assertError(t, "schedules submit back.json --reference DA", "must last at least 1s")
	assertError(t, "schedules submit less.csv", "reference is empty")
	assertError(t, "schedules submit day.csv --reference DA --schedule-time-zone UTC",
		"interval 2, from 2027-07-14T19:00:00Z to 2027-07-14T20:00:00Z, asks for 0.200 MW, and 0.096 MW would fit")
	assertOutput(t, "schedules submit less.csv --reference DA --price 85.5", `Schedule +1\nState +enforced`)
	assertOutput(t, "schedules show 1",
		`DA +\(fleet\) +accepted .* 25.0 kWh +10.0 kWh +85.50.* 50.0 kW\n[^\n]* -20.0 kW`)
	assertError(t, "schedules amend 1 north.csv", `names the region "north", but schedule 1 is for the whole fleet`)
	assertOutput(t, "schedules amend 1 one.json", "enforced")
	assertOutput(t, "position --from 2027-07-14T18:00:00Z --to 2027-07-14T20:00:00Z --interval-minutes 60",
		`schedule 1 +\(fleet\) .* 90.0 kW.*T19:00:00.000Z +- +90.0 kW +- +- +7.0 kW +sold \(schedule 1\)`)
	assertOutput(t, "orders place --power 500MW --for 2h",
		`Deliverable +99.\d kW for 2m3\d.*Estimate +approximate.*option take_sold_energy`)
	assertOutput(t, "orders place --power 500MW --for 2h --take-sold-energy",
		`Deliverable +99.\d kW for 1h54m.*schedule 1 \("DA"\) is expected to fall 0.090 MW short.*can deliver only`)
	assertOutput(t, "reserve set north-0 300kWh --wait 0s", "saved")
	assertOutput(t, "orders cancel 2", `schedule 1 \("DA"\) is expected to fall`)
	assertOutput(t, "schedules withdraw 1", "enforced")
	assertOutput(t, "schedules list", "1 +DA .* withdrawn")

	assertOutput(t, "signals send --power 10kW", "saved")
	assertOutput(t, "signals send --power -20kW", "saved")
	assertOutput(t, "signals list", `\(fleet\) +-20.0 kW +dispatcher`)
	assertOutput(t, "audit --from 2027-07-14T00:00:00Z --to 2027-07-15T00:00:00Z",
		`^[^\n]*\n[^\n]*start_signal[^\n]*power_w=10000[^\n]*\n[^\n]*withdraw_schedule.*amend_schedule.*`+
			`reference=DA price_per_mwh=85.5 start=2027-07-14T18:00:00Z interval=30m0s `+
			`powers_w=50000 .*powers_w=50000,200000`)
	assertError(t, "sites plan north-0", "a plan needs a tariff or prices")
}
