package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/examples"
)

func startFileCluster(t *testing.T) {
	cluster := startCluster(t)
	assertOutput(t, "sites add north-0 --region north --capacity 400kWh --power 100kW --wait 0s "+
		"--client-reserve 0kWh --maker-minimum 0kWh", "saved")
	cluster.ReportSite(0, 200_000, 0)
}

func writeInputFile(t *testing.T, content string) {
	require.NoError(t, os.WriteFile("input.csv", []byte(strings.ReplaceAll(content, "|", "\n")), 0o600))
}

func TestDryRunPrintsTheFileAndSavesNothing(t *testing.T) {
	startFileCluster(t)
	t.Chdir(t.TempDir())
	writeInputFile(t, "start,kW|2027-07-14T18:00Z,25|2027-07-14T19:00Z,-10")
	assertOutput(t, "schedules submit input.csv --reference DA --dry-run", `T19:00:00.000Z +25.0 kW.*-10.0 kW`)
	assertError(t, "schedules show 1", "schedule 1")
	assertOutput(t, "schedules submit input.csv --reference DA", `Schedule +1`)
	writeInputFile(t, "start,kW|2027-07-14T18:00Z,5|2027-07-14T19:00Z,6")
	assertOutput(t, "schedules amend 1 input.csv --dry-run --json", `"power_w": 5000`)
	assertOutput(t, "schedules show 1", `25.0 kW\n`)

	writeInputFile(t, "start,LMP|2027-07-14T18:00Z,25|2027-07-14T19:00Z,26")
	assertOutput(t, "prices set north input.csv --dry-run", `T18:00:00.000Z +25.00`)
	assertOutput(t, "prices show north --from 2027-07-14T18:00:00Z", `T18:00:00.000Z +none\n$`)
}

func TestEachPrintedSetOfFlagsLoadsItsFile(t *testing.T) {
	startFileCluster(t)
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("rate.json", examples.Tariff, 0o600))
	const times = "|2027-07-14 18:00,%|2027-07-14 19:00,%"
	expand := func(header, cells string) string { return header + strings.ReplaceAll(times, "%", cells) }
	for line, contents := range map[string][]string{
		"schedules submit input.csv --reference DA --dry-run": {
			expand("Koniec,Moc", "1.250"), expand("start,Auction_start_UTC,kW", "2027-07-13 10:00,1"),
			expand("utc,Sold_kW,Awarded_kW", "1,2"), "Timestamps mark the end|" + expand("utc,kW", "1"),
			"utc,kW|01/02/2027 18:00,1|01/02/2027 19:00,1",
		},
		"prices set north input.csv --dry-run": {
			expand("Czas,Cena", "1"), expand("utc,market,lmp", "RTM,1"), expand("utc,North,South", "1,2"),
			expand("utc,node,lmp", "A,1") + expand("", "B,2"),
		},
		"prices set north input.csv --dry-run --real-time": {expand("utc,da_lmp", "1")},
		"bill --tariff rate.json --load input.csv": {
			expand("Czas,Pobor_kWh,Oddanie_kWh", "2,1"), expand("time,value", "1.250"),
			"time,kW|2027-07-14 18:00,4|2027-07-14 19:00,-9999",
			expand("time,meter,kW", "A,1") + expand("", "B,2"),
		},
	} {
		for _, content := range contents {
			writeInputFile(t, content)
			_, err := runCommand(t, line)
			require.ErrorContains(t, err, "the file loads with\n", content)
			_, list, _ := strings.Cut(err.Error(), "the file loads with\n")
			for flags := range strings.SplitSeq(list, "\n  or ") {
				output, err := runCommand(t, line+" "+strings.ReplaceAll(flags, "ZONE", "America/Chicago"))
				if strings.HasPrefix(line, "schedules") { // A schedule that loads need not fit.
					require.Regexp(t, `^START +END +POWER\n20.*\n20`, output, "%s with %s: %v", content, flags, err)
					if err != nil {
						const refusal = `^refused: (capacity: interval 1,|invalid: the schedule ends at 2027-0[12])`
						require.Regexp(t, refusal, err.Error())
					}
					continue
				}
				require.NoError(t, err, "%s with %s", content, flags)
			}
		}
	}
}
