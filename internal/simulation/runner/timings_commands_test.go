package runner_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/examples"
)

const (
	savedPattern    = `State +(saved|pending|enforced) `
	enforcedPattern = `State +enforced `
	untilEnforced   = " --wait 1m"
)

func (r *timingRun) writeFile(name, content string) {
	require.NoError(r.t, os.WriteFile(filepath.Join(r.directory, name), []byte(content), 0o600))
}

func measureReads(r *timingRun) {
	allSites, lastSite := fmt.Sprintf("%d of %[1]d ", r.siteCount), r.target.Plan.Sites[r.siteCount-1].ID
	for _, read := range [][2]string{
		{"status", fmt.Sprintf("%d reachable, %[1]d leased", r.siteCount)},
		{"sites list", fmt.Sprintf("100 of %d matching", r.siteCount)},
		{"sites list --search west-0", "1 of 1 matching"},
		{"sites list --sort charge", fmt.Sprintf("100 of %d matching", r.siteCount)},
		{"sites list --sort margin --max-charge 90%", `100 of \d+ matching`},
		{"sites list --condition any", " matching"},
		{"sites list --all", lastSite + " .* live .*\n" + allSites},
		{"sites list --all --json", fmt.Sprintf(`(?s)"id": %q.*"match_count": %d\n`, lastSite, r.siteCount)},
		{"sites show north-7", "Lease +live"},
		{"sites history north-7", `Z .* kWh`},
		{"energy", allSites},
		{"energy north-7", "Lifetime"},
		{"earnings", "(?s)Savings.*" + allSites},
		{"earnings --sites", lastSite},
		{"earnings --csv", lastSite},
		{"earnings north-7", "(?s)Savings.*1 of 1 sites"},
		{"orders list", `1 +\(fleet\) +active`},
		{"orders show 1", allSites},
		{"changes show first-order", enforcedPattern},
		{"settings show", "Churn margin"},
		{"tariffs list", `north +[1-9]`},
		{"terms show north-7", "Tariff +north"},
		{"prices show north", `Z +-?\d`},
		{"tokens list", "operator +false"},
		{"alarms", allSites},
		{"audit", "add_sites"},
		{"audit --site north-7", "add_sites +north-7 "},
		{"audit --search WEST-0", "add_sites +west-0 "},
		{"standby-report", "MWh"},
		{"cluster status", "leader +true"},
	} {
		r.measureRepeatedly(read[0], read[1])
	}
}

// measureChanges times each change until it is enforced, because the default --wait would cap the figure.
func measureChanges(r *timingRun) {
	r.measureRepeatedly("orders place --power $N0MW"+untilEnforced, enforcedPattern)
	r.measureRepeatedly("orders place --power 5MW --start +$Nh", "State +saved ")
	for index := range timingRepetitionCount {
		orderID := 2 + 2*timingRepetitionCount + index
		r.measureCommand(
			"`orders place --region north --wait 1m`",
			"orders place --region north --power 5MW"+untilEnforced,
			fmt.Sprintf("Order +%d\nDeliverable .*\n%s", orderID, enforcedPattern),
		)
		r.measureCommand(
			"`orders cancel --wait 1m`",
			fmt.Sprint("orders cancel ", orderID, untilEnforced),
			enforcedPattern,
		)
	}
	// Each value rises from first in equal steps, and then falls in consecutive lowerings.
	for _, change := range []struct {
		command, unit string
		first         int
	}{
		{"reserve set north-7", "%", 40},
		{"reserve set --region north", "%", 30},
		{"commitment set", "MWh", int(r.target.Plan.CommitmentMWh)},
		{"settings set --churn-margin", "%", 2},
	} {
		measureValue := func(direction string, value int) {
			rowName := fmt.Sprintf("`%s VALUE%s`, %s", change.command, untilEnforced, direction)
			r.measureCommand(
				rowName,
				fmt.Sprint(change.command, " ", value, change.unit, untilEnforced),
				enforcedPattern,
			)
		}
		for index := range timingRepetitionCount {
			measureValue("raising", change.first+index+1)
		}
		for index := range timingRepetitionCount {
			measureValue("lowering", change.first+timingRepetitionCount-index-1)
		}
	}
	r.writeFile("tariff.json", string(examples.Tariff))
	r.writeFile("prices.csv", examples.Prices)
	r.measureRepeatedly("rebalance", savedPattern)
	for _, commandLine := range []string{
		"rebalance",
		"rebalance north-$N=0",
		"tariffs set rate-$N tariff.json",
		"tariffs delete rate-$N",
		"terms set north-$N --export-limit 0kW",
		"terms set --region north --wear-per-kwh 0.0$N",
		"prices set north prices.csv",
		"tokens create user-$N --output user-$N.yaml",
		"tokens revoke user-$N",
	} {
		r.measureRepeatedly(commandLine+untilEnforced, enforcedPattern)
	}
}

func measureHistoryImport(r *timingRun) {
	r.writeFile(
		"history.csv",
		strings.ReplaceAll(examples.Load, "2027-", fmt.Sprint(time.Now().AddDate(0, -8, 0).Year(), "-")),
	)
	r.measureRepeatedly("terms import-history north-$N history.csv"+untilEnforced, enforcedPattern)
}

func measureOfflineCommands(r *timingRun) {
	r.writeFile("tariff.json", string(examples.Tariff))
	r.writeFile("load.csv", examples.Load)
	r.measureRepeatedly("bill --tariff tariff.json --load load.csv", `2027-07 +\d`)
	r.measureRepeatedly("backtest --tariff tariff.json --load load.csv", `site +\d`)
	r.measureRepeatedly("cluster init cluster-$N", "Profile")
	r.measureRepeatedly("sites issue-certificate north-$N --cluster cluster --output issued-$N", "")
	require.FileExists(r.t, filepath.Join(r.directory, "issued-1", "site.pem"))
}

func measureEnrollment(r *timingRun) {
	r.measureRepeatedly(
		"sites add added-$N --region north --capacity 600kWh --power 250kW --maker-minimum 5% --client-reserve 20%",
		savedPattern,
	)
	r.measureRepeatedly("sites create-tokens added-$N --output added-$N.token"+untilEnforced, enforcedPattern)
	for number := 1; number <= timingRepetitionCount; number++ {
		id := fmt.Sprint("added-", number)
		configuration, err := json.Marshal(map[string]any{
			"version":            1,
			"nodes":              []string{r.readAddresses().Site},
			"ca_file":            "cluster/ca.pem",
			"battery_state_file": id + ".bin",
			"sites": []map[string]any{{
				"id": id, "certificate_file": id + ".pem", "key_file": id + ".key", "data_directory": id,
				"battery": map[string]int{"capacity_wh": 600_000, "rated_power_w": 250_000},
			}},
		})
		require.NoError(r.t, err)
		r.writeFile("site.json", string(configuration))
		duration, _ := r.runCommand(r.executable+"-site", "--config site.json --enroll "+id+".token", "is enrolled")
		r.addDuration("`zephra-site --enroll`", duration)
	}
	r.measureRepeatedly("sites revoke-certificate added-$N"+untilEnforced, enforcedPattern)
	r.measureRepeatedly("sites retire added-$N"+untilEnforced, enforcedPattern)

	// An import doubles the fleet, so it runs once.
	var file strings.Builder
	file.WriteString("site_id,region,capacity_kwh,rated_power_kw,maker_minimum_kwh,client_reserve_percent\n")
	for index := range r.siteCount {
		fmt.Fprintf(&file, "imported-%d,imported,%d,250,30,20\n", index, 400+index%400)
	}
	r.writeFile("sites.csv", file.String())
	r.measureRepeatedly("sites import sites.csv --dry-run", fmt.Sprintf("Sites +%d\n", r.siteCount))
	r.measureCommand("`sites import` of as many new sites, once", "sites import sites.csv", savedPattern)
	// These tokens expire at once, so each repetition finds the same new sites.
	r.measureRepeatedly(
		"sites create-tokens --new --valid-for 1ms --output tokens-$N.txt"+untilEnforced,
		enforcedPattern,
	)
	tokens, err := os.ReadFile(filepath.Join(r.directory, fmt.Sprintf("tokens-%d.txt", timingRepetitionCount)))
	require.NoError(r.t, err)
	require.Equal(r.t, r.siteCount, strings.Count(string(tokens), "imported-"))
}
