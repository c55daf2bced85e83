package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
)

func writeCSVFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "list.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// startGroupedCluster imports a and b in north/node-11, c in north/node-12, and d without a group.
func startGroupedCluster(t *testing.T) *apitest.Cluster {
	cluster := startCluster(t)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	path := writeCSVFile(t, "site_id,region,group,capacity_kwh,rated_power_kw,maker_minimum_kwh,client_reserve_kwh\n"+
		"a,north,node-11/feeder-17,600,200,30,60\nb,north,north/node-11,600,200,30,60\n"+
		"c,north,node-12,600,200,30,60\nd,south,,600,200,30,60\n")
	assertOutput(t, "sites import --dry-run "+path, `Sites in groups +3`)
	assertOutput(t, "sites import "+path, `State +saved`)
	return cluster
}

func TestGroupWorkflow(t *testing.T) {
	cluster := startGroupedCluster(t)
	assertOutput(t, "groups list", `north/node-11 +2 .*north/node-11/feeder-17 +1 .*north/node-12 +1 `)
	assertOutput(t, "sites list --scope north/node-11", `a +north/node-11/feeder-17 .*b +north/node-11 .*2 of 2`)
	cluster.ReportSite(0, 400_000, 0)
	assertOutput(t, "orders place --power 50kW --scope north/node-11 --wait 0s", `Order +1`)
	assertOutput(
		t,
		"status --scope north/node-11",
		`Sites +2: 1 reachable.*north/node-11/feeder-17.*order 1 +north/node-11`,
	)
	assertOutput(t, "capability --scope north/node-11/feeder-17", `Scope +north/node-11/feeder-17`)
	assertOutput(t, "position --scope north/node-11", `order 1 +north/node-11`)
	assertOutput(t, "settlement show --scope north/node-11", `Period`)
	assertOutput(t, "prices show north/node-11", ``)

	assertOutput(t, "groups set node-13 a c --wait 0s", `State +saved.*new groups: north/node-13`)
	assertOutput(t, "sites show a", `Group +north/node-11/feeder-17, moving to north/node-13`)
	assertOutput(t, "sites show c", `Group +north/node-13\n`)
	assertOutput(t, "groups list --scope north/node-11/feeder-17", `feeder-17 +1 .* 1\n`)
	assertOutput(t, "sites edit c --group - --wait 0s", `State`)
	assertOutput(
		t,
		"groups import --wait 0s "+writeCSVFile(t, "\ufeffSite ID;Group;Notes\r\nb;;x\r\nd;south/node-1;\r\n"),
		`new groups: south/node-1.*column C \("Notes"\) is ignored`,
	)
	assertOutput(t, "sites list --scope north/node-11", `1 of 1`)
	assertOutput(t, "audit --site d", `set_groups .*group=south/node-1`)
}

func TestInvalidGroupsSaveNothing(t *testing.T) {
	startGroupedCluster(t)
	before, _ := runCommand(t, "groups list")
	for line, expected := range map[string]string{
		"orders place --power 5kW --scope north/node-1":         `group "north/node-1" does not exist`,
		"orders place --power 5kW --scope site:a":               "is one site",
		"orders place --power 5kW --scope=":                     "the scope is empty",
		"orders place --power 5kW --scope north --region south": "none of the others can be",
		"status --scope north/node-1":                           "does not exist",
		"settlement show --scope north/node-1":                  "does not exist",
		"groups set north/node-9 a d":                           `expected the site's region "south"`,
		"groups set node-9 a z":                                 `site "z" does not exist`,
		"groups set Node-11 a":                                  `differs from group "north/node-11"`,
		"groups set North/node-11 a":                            `another spelling of region "north"`,
		"sites edit a --group node-11.":                         `differs from group "north/node-11"`,
		"sites add e --region north --group NODE-12 --capacity 9kWh --power 5kW --maker-minimum 0% --client-reserve 0%": "differs",
		"groups set a/b/c/d a": "5 levels",
	} {
		assertError(t, line, expected)
	}
	for text, expected := range map[string]string{
		"a,node-9\n":                            "no header row",
		"a,node-9\nsite_id,group\nb,node-9\n":   "row 1 holds a site",
		"site_id,group\n":                       "0 rows",
		"site_id,group\na,node-9\nz,node-9\n":   `row 3, column A ("site_id"): site "z" does not exist`,
		"site_id,group\na,node-9\na,node-8\n":   `row 3, column A ("site_id"): site "a" is also in row 2`,
		"site_id,group\na,node-9\nb,feeder 7\n": `row 3, column B ("group"): path "north/feeder 7" has the invalid name`,
		"site_id,group\na,Node-11/f\n":          `row 2, column B ("group"): group "north/Node-11" differs`,
		"site_id,group\na,south/f\n":            `row 2, column B ("group"): group "south/f" is in region "south"`,
		"site_id,group\na,node-9,f\n":           "row 2, column C",
	} {
		assertError(t, "groups import "+writeCSVFile(t, text), expected)
	}
	assertError(t, "sites import "+writeCSVFile(t, "id,region,group,capacity_kwh,power_kw,maker_minimum_kwh,"+
		"client_reserve_kwh\ne,east,north/f,600,200,30,60"), `row 2, column C ("group")`)
	after, _ := runCommand(t, "groups list")
	require.Equal(t, before, after)
}

func TestTokenWithAScopeAndAMaximumPower(t *testing.T) {
	startGroupedCluster(t)
	path := filepath.Join(t.TempDir(), "desk.yaml")
	create := "tokens create desk --output " + path
	assertError(t, create+" --role operator --scope north", "needs role trader")
	assertError(t, create+" --role trader --scope north/node-1", "does not exist")
	assertError(t, create+" --role trader --max-power 0kW", "expected more than 0")
	assertOutput(t, create+" --role trader --scope north/node-11 --max-power 100kW", "State")
	assertOutput(t, "tokens list", `desk +trader .*north/node-11 +100.0 kW`)

	t.Setenv(ProfileVariable, path)
	assertError(t, "orders place --power 5kW", `restricted to the scope "north/node-11", and the change is for fleet`)
	assertOutput(t, "orders place --power 60kW --scope north/node-11/feeder-17 --wait 0s", `Order +1`)
	assertError(t, "orders place --power 60kW --scope north/node-11", "would reach 120 kW")
	assertError(t, "groups set node-11 c", "does not permit")
	assertOutput(t, "groups list", "north/node-11")
}
