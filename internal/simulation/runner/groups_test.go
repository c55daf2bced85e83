package runner_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/simulation/relay"
	"zephra.example/zephra/internal/simulation/scenario"
	"zephra.example/zephra/internal/simulation/verify"
)

const groupsScenario = moduleRoot + "/scenarios/small/groups.yaml"

func runGroupScenario(t *testing.T, path string) *verify.Report {
	outputDirectory := t.ArtifactDir()
	t.Log(runProgram(t, 0, buildPrograms(t), "sim", "run", path, "--output", outputDirectory))
	report, err := verify.CheckDirectory(outputDirectory)
	require.NoError(t, err)
	require.Zero(t, report.Requests.Refused)
	require.Empty(t, report.Settlement.Unchecked)
	return report
}

func TestNestedTradesKeepEveryPromise(t *testing.T) {
	if testing.Short() {
		t.Skip("runs in real time for 90 s")
	}
	t.Parallel()
	require.Len(t, runGroupScenario(t, groupsScenario).Sales, 1)
}

// With -full-size, 200 of 2,000 groups trade at once.
func TestConcurrentGroupTradesSettleInOneSecond(t *testing.T) {
	if testing.Short() {
		t.Skip("runs in real time for a minute")
	}
	groupsPerRegion := 40
	if *isFullSize {
		groupsPerRegion = 500
	} else {
		t.Parallel()
	}
	text := fmt.Sprintf("{name: many-groups, seed: 5, duration: 45s, commitment_mwh: %[1]d, fleet: {"+
		"regions: {r0: %[2]d, r1: %[2]d, r2: %[2]d, r3: %[2]d}, groups_per_region: %[1]d, sites_per_process: 20, "+
		"capacity_kwh: {mean: 600, sigma: 0.2}, initial_soc_percent: [70, 90]}, events: [",
		groupsPerRegion, 2*groupsPerRegion)
	tradeCount := 4 * groupsPerRegion / 10
	for index := range tradeCount {
		scope, power := fmt.Sprintf("region: r%d/g%d", index%4, index/4), 0.05+0.0005*float64(index)
		at := time.Duration(index) * 50 * time.Millisecond
		if index%8 < 4 {
			text += fmt.Sprintf("{at: %v, action: schedule, %s, start: 15s, interval: 12s, powers_mw: [%g, %g]},",
				at, scope, power, power/2)
			continue
		}
		// The second orders of all groups are sent at the same time.
		text += fmt.Sprintf("{at: %v, action: order, %s, power_mw: %g},", at, scope, power)
		text += fmt.Sprintf("{at: 20s, action: order, %s, power_mw: %g, for: 15s},", scope, -power)
	}
	path := filepath.Join(t.TempDir(), "many-groups.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text+"]}"), 0o600))
	report := runGroupScenario(t, path)
	require.Empty(t, report.Tracking.Excused)
	require.GreaterOrEqual(t, report.Tracking.Settling.Count, 2*tradeCount)
	require.LessOrEqual(t, report.Tracking.Settling.Max, 1000.0)
	require.Len(t, report.Sales, tradeCount/2)
	for _, sale := range report.Sales {
		require.InEpsilon(t, sale.NetMWh, sale.SettledMWh, 0.02, sale.Region)
	}
}

func TestSilentSiteMovesAfterItsLeaseAndGroupsSurviveARestore(t *testing.T) {
	if testing.Short() {
		t.Skip("runs in real time for a minute")
	}
	const oldGroup, newGroup, power = "north/g0", "north/g1/f", 400_000
	f := settlementFixture{outputDirectory: t.ArtifactDir()}
	f.recoveryFixture = launchFleet(t, groupsScenario, f.outputDirectory)
	f.calendar, f.gateway, f.api = f.target.NewCalendar(), f.loadNode(4).Listen, f.newNodeClient(4)
	isCut := func(event scenario.Event) bool { return event.Action == scenario.IsolateSites }
	cutSites := f.plan.EventSites[slices.IndexFunc(f.plan.Events, isCut)][:1] // Only those have a relay.
	movedSite := f.plan.Sites[cutSites[0]].ID
	waitForGroup := func(expected string) {
		f.waitUntil(func(check *assert.CollectT) {
			site, err := f.api.GetSite(t.Context(), movedSite)
			require.NoError(check, err)
			require.Equal(check, expected, site.Group)
		})
	}
	f.runCommand(0, "orders", "place", "--scope", oldGroup, "--power", "400kW")
	time.Sleep(2 * time.Second)
	undo, err := f.target.ImpairSites(cutSites, relay.Rule{CutUplink: true, CutDownlink: true})
	require.NoError(t, err)
	start := f.calendar.ReadWall()
	time.Sleep(5 * time.Second)
	f.runCommand(0, "groups", "set", newGroup, movedSite, "--wait", "0s")
	time.Sleep(15 * time.Second)
	waitForGroup(oldGroup)
	time.Sleep(15 * time.Second)
	waitForGroup(newGroup)
	var oldGroupWh float64
	end := f.calendar.ReadWall().Add(-time.Second)
	energies := f.readBatteryEnergy(start, end)
	for _, site := range f.plan.Sites {
		if site.Group == oldGroup {
			oldGroupWh += energies[site.ID]
		}
	}
	require.InEpsilon(t, float64(client.Watts(power).For(end.Sub(start))), oldGroupWh, 0.01)
	require.NoError(t, undo.Run())

	backupPath := filepath.Join(f.outputDirectory, "backup.zip")
	f.runCommand(0, "cluster", "backup", backupPath)
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() { f.placeOrders(t.Context()) })
	f.recoverCluster(5, "restore", backupPath)
	waitForGroup(newGroup)
	f.runCommand(0, "orders", "place", "--scope", newGroup, "--power", "50kW")
	f.waitUntil(func(check *assert.CollectT) {
		status, err := f.api.GetScopeStatus(t.Context(), newGroup)
		require.NoError(check, err)
		require.InEpsilon(check, 50_000, float64(status.Scope.Power), 0.01, "%+v", status)
	})
}
