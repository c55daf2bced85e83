package cli

import (
	"testing"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

const awardFlagText = " --duration 30m --start 2027-07-14T18:00:00Z --for 2h --wait 0s"

func startAwardCluster(t *testing.T) {
	cluster := startGroupedCluster(t)
	for site := range units.SiteIndex(4) {
		cluster.ReportSite(site, 350_000, 0)
	}
	t.Chdir(t.TempDir())
}

func TestAwardWorkflow(t *testing.T) {
	startAwardCluster(t)
	const submit = "awards submit reg --scope north/node-11 --price 33" + awardFlagText
	assertError(t, submit+" --up 5MW --down 5MW --dry-run", "interval 1, from 2027-07-14T18:00:00Z")
	assertError(t, submit+" --up 5MW", "asks for 5.000 MW up and 0.000 MW down, and 0.38")
	assertOutput(t, submit+" --up 200kW --down 100kW --dry-run", `200.0 kW +100.0 kW +33.00`)
	assertError(t, "awards show reg", `award "reg" does not exist`)
	assertOutput(t, submit+" --up 200kW --down 100kW", `Award +1`)
	assertError(t, submit+" --up 1kW", `award "reg" is open`)
	assertOutput(t, "awards list", `1 +reg +north/node-11 +accepted .* 200.0 kW +100.0 kW +30m`)
	assertOutput(t, "position --from 2027-07-14T18:00:00Z --to 2027-07-14T19:00:00Z --scope north/node-11",
		`award 1 +north/node-11 .* 200.0 kW up, 100.0 kW down.*AWARDED.*\(award 1\)`)
	assertError(t, "signals send --award reg --power 1kW", "holds no capacity until 2027-07-14T18:00:00Z")

	writeInputFile(t, "\ufeffStart;End;Up_MW;Price\r|2027-07-14 20:00;2027-07-14 21:00;0,05;12,5\r|")
	assertError(t, "awards amend reg input.csv", "line 2: start: \"2027-07-14 20:00\" has no UTC offset")
	assertOutput(t, "awards amend reg input.csv --time-zone Europe/Berlin --wait 0s", `Award +1`)
	assertOutput(
		t,
		"awards show reg --csv --interval 30m",
		`\nreg,2027-07-14T18:00:00Z,2027-07-14T18:30:00Z,future,0.050000,0.000000,.*,12.5,0.00,.*\nreg,2027-07-14T18:30`,
	)
	assertOutput(t, "awards withdraw reg --wait 0s", `Award +1`)
	assertOutput(t, "awards list", `reg +north/node-11 +withdrawn`)
	assertOutput(t, "audit", `submit_award .*name=reg scope=north/node-11 .*up_w=200000`)
}

func TestInvalidAwardIsRefused(t *testing.T) {
	startAwardCluster(t)
	for line, expected := range map[string]string{
		"awards submit a" + awardFlagText:                       "at least one of --up and --down",
		"awards submit a --up -1kW" + awardFlagText:             "is negative",
		"awards submit =a --up 1kW" + awardFlagText:             `name "=a" is invalid`,
		"awards submit a --up 1kW --price NaN" + awardFlagText:  "NaN",
		"awards submit a --up 1kW --scope west" + awardFlagText: `"west"`,
		"awards submit a --up 1kW --for 1h":                     "duration",
		"awards submit a --up 1kW --for 1h --duration 25h":      "expected 1 s to 24 hours",
		"awards submit a input.csv --up 1kW --duration 1m":      "give one or the other",
		"awards amend a --up 1kW" + awardFlagText:               `no open award has the name "a"`,
		"signals send --award a --power 1kW":                    `no open award has the name "a"`,
		"signals send --award a --power 1kW --take-sold-energy": "does not apply to an award",
	} {
		assertError(t, line, expected)
	}
	const header, times = "start,end,up_mw|", "2027-07-14T18:00Z,2027-07-14T19:00Z"
	for content, expected := range map[string]string{
		"start,MW|2027-07-14T18:00Z,1":                   "expected a header with the columns start, end",
		"start,end,up_mw,zone|" + times + ",1,north":     `the column "zone" is unknown`,
		header + times + ",-1":                           "line 2: up_mw is -1",
		header + times + ",0":                            "no row has an up_mw",
		header + times + ",1|" + times + ",1":            "line 3 overlaps line 2",
		header + "2027-07-14T18:00Z,2027-07-14T18:00Z,1": "line 2: end is not after start",
	} {
		writeInputFile(t, content)
		assertError(t, "awards submit a input.csv --duration 1m", expected)
	}
	assertOutput(t, "awards list --json", `"awards": \[\]`)
}

func TestScheduleDryRunSaysWhatFits(t *testing.T) {
	startAwardCluster(t)
	writeInputFile(t, "start,MW|2027-07-14T18:00Z,25|2027-07-14T19:00Z,1")
	assertError(t, "schedules submit input.csv --reference DA --dry-run", "asks for 25.000 MW, and 0.")
}

func TestAwardIsRefusedUntilEveryVoterIsUpgraded(t *testing.T) {
	startCluster(t).UpdateView(func(view *round.View) { view.State.ClusterVersion = 5 })
	assertError(t, "awards submit a --up 1kW"+awardFlagText, "until every voter is upgraded")
}

func TestAmendmentKeepsAFutureStartAndRequiresAPrice(t *testing.T) {
	startAwardCluster(t)
	assertOutput(t, "awards submit reg --up 100kW --price 33"+awardFlagText, `Award +1`)
	const amend = "awards amend reg --up 50kW --for 1h --wait 0s"
	assertError(t, amend+" --dry-run", "the amendment has none")
	assertError(t, amend, "the amendment has none")
	assertOutput(t, amend+" --price 30", `Award +1`)
	assertOutput(t, "awards show reg --csv", `\nreg,2027-07-14T18:00:00Z,2027-07-14T19:00:00Z,future,0.050000,.*,30,`)
}

func TestEndedAwardIsShownAfterItsNameIsReused(t *testing.T) {
	startAwardCluster(t)
	assertOutput(t, "awards submit reg --up 100kW"+awardFlagText, `Award +1`)
	assertOutput(t, "awards withdraw reg --wait 0s", `Award +1`)
	assertOutput(t, "awards submit reg --up 50kW"+awardFlagText, `Award +2`)
	assertOutput(t, "awards show reg", `2 +reg +\(fleet\) +accepted`)
	assertOutput(t, "awards show reg@1", `1 +reg +\(fleet\) +withdrawn`)
	for _, reference := range []string{"other@1", "reg@3", "reg@x"} {
		assertError(t, "awards show "+reference, "does not exist")
	}
}
