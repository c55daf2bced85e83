package runner_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/simulation/demo"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/runner"
	"zephra.example/zephra/internal/simulation/scenario"
)

// operatedFleet is a running fleet of 40 sites with the examples' tariff, five sites to a process.
type operatedFleet struct {
	*clusterOperator
	target *deployment.Deployment
}

func startOperatedFleet(t *testing.T) *operatedFleet {
	directory := t.ArtifactDir()
	f := &operatedFleet{clusterOperator: newClusterOperator(t, directory)}
	source, err := scenario.Parse([]byte(`{duration: 5m, replicas: 3, commitment_mwh: 2,
  start_time: "2027-07-14T19:01:00-07:00",
  fleet: {regions: {north: 20, south: 20}, sites_per_process: 5, initial_soc_percent: [65, 70]}}`))
	require.NoError(t, err)
	source.Economics, err = demo.ReadExamples()
	require.NoError(t, err)
	f.target, err = deployment.Prepare(scenario.NewSetup(source),
		deployment.Options{Executable: f.executable, Directory: directory})
	require.NoError(t, err)
	t.Cleanup(f.target.Stop)
	require.NoError(t, runner.Launch(t.Context(), f.target, func(string) {}))
	return f
}

func (f *operatedFleet) requireOutput(expectedCode int, commandLine, expectedPattern string) {
	f.t.Helper()
	require.Regexp(f.t, expectedPattern, f.runCommand(expectedCode, strings.Fields(commandLine)...))
}

func (f *operatedFleet) waitForOutput(commandLine, expectedPattern string) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		arguments := append(strings.Fields(commandLine), "--profile", f.target.GetProfilePath())
		output, err := newCommand(f.t, f.executable, arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Regexp(t, expectedPattern, string(output))
	})
}

func TestDeadControllersLeaveServiceAndASiteIsEdited(t *testing.T) {
	f := startOperatedFleet(t)
	api, ctx := f.target.Client, t.Context()
	require.NoError(t, f.target.GetSiteHosts([]int{0})[0].KillWithCause(scenario.SIGKILL))
	f.waitForOutput("alarms", "site_offline.* at 5 of")
	f.requireOutput(1, "reserve set south-7 6%", "split")
	expired, err := api.ListSites(ctx, client.SiteQuery{Lease: client.LeaseExpired})
	require.NoError(t, err)
	for _, site := range expired.Sites {
		f.requireOutput(0, "sites set-service "+site.ID+" out", "State +pending")
		f.waitForOutput("sites show "+site.ID, "Service +draining: it is out of contact")
		f.requireOutput(1, "sites set-service "+site.ID+" out --wait 100ms", "is draining: it is out of contact")
		actual, err := api.GetSite(ctx, site.ID)
		require.NoError(t, err)
		require.Equal(t, site.Floor, actual.Floor)
	}
	f.requireOutput(0, "reserve set --region south 6% --wait 30s", `Sites lowered +20\nState +enforced`)
	f.requireOutput(0, "sites list --condition draining", "5 of 5 matching")
	f.waitUntil(func(t *assert.CollectT) {
		alarms, err := api.ListAlarms(ctx)
		require.NoError(t, err)
		require.NotRegexp(t, "site_offline|split|reserve_deficit", fmt.Sprint(alarms))
	})

	f.requireOutput(1, "sites edit south-7 --region harbor", "must be out of service")
	f.requireOutput(0, "sites set-service south-7 out --wait 30s", "State +enforced")
	f.requireOutput(0, "sites edit south-7 --region harbor --capacity 200kWh --power 20kW --wait 30s", "enforced")
	f.requireOutput(0, "sites set-service south-7 in", "State +enforced")
	f.requireOutput(0, "orders place --region harbor --power 1MW --for 1m", "Order")
	f.waitForOutput("sites show south-7", `(?s)in region harbor.* Power +20(\.0+)? kW`)
	f.waitForOutput("audit --search edit_site", "region=harbor capacity_wh=200000 rated_power_w=20000.*region=south")
}

func computePeakImport(intervals []client.PlanInterval) (peak client.Watts) {
	for _, interval := range intervals {
		peak = max(peak, interval.Load-interval.Power)
	}
	return peak
}

func TestRaiseIsPlannedAndEndsByItselfAfterAFailover(t *testing.T) {
	f := startOperatedFleet(t)
	api, ctx, calendar := f.target.Client, t.Context(), f.target.NewCalendar()
	startRaise := func(arguments string, readyBy, until time.Time) {
		f.requireOutput(0, fmt.Sprintf("reserve raise %s --ready-by %s --until %s",
			arguments, readyBy.Format(time.RFC3339), until.Format(time.RFC3339)), `Raise +\d`)
	}
	listReserves := func() (reserves []client.WattHours) {
		page, err := api.ListSites(ctx, client.SiteQuery{Region: "north"})
		require.NoError(t, err)
		for _, site := range page.Sites {
			reserves = append(reserves, site.ClientReserve)
		}
		return reserves
	}
	f.requireOutput(0, "reserve set north-0 36%", "State")
	regular := listReserves()
	startRaise("--region north 32%", calendar.ReadWall(), calendar.ReadWall().Add(20*time.Second))
	f.waitForOutput("reserve list-raises", "1 +ready +north +32% .* 20 +0\n")
	raised := listReserves()
	require.Equal(t, regular[0], raised[0])
	require.Greater(t, raised[1], regular[1])
	status, err := api.GetClusterStatus(ctx)
	require.NoError(t, err)
	f.target.Nodes[status.LeaderID-1].Kill()
	f.waitForOutput("audit --search complete_reserve_raise", "raise_id=1")
	require.Equal(t, regular, listReserves())

	var regularPeak client.Watts
	f.waitUntil(func(t *assert.CollectT) {
		plan, err := api.GetSitePlan(ctx, "north-1")
		require.NoError(t, err)
		regularPeak = computePeakImport(plan.Intervals)
	})
	readyBy := calendar.ReadWall().Add(12 * time.Hour)
	startRaise("north-1 85%", readyBy, readyBy.Add(24*time.Hour))
	f.waitUntil(func(t *assert.CollectT) {
		site, err := api.GetSite(ctx, "north-1")
		require.NoError(t, err)
		plan, err := api.GetSitePlan(ctx, site.ID)
		require.NoError(t, err)
		intervals := plan.Intervals[:readyBy.Sub(plan.Intervals[0].Start)/(15*time.Minute)]
		last := intervals[len(intervals)-1]
		require.GreaterOrEqual(t, last.Charge, site.Capacity*85/100)
		require.LessOrEqual(t, computePeakImport(intervals), regularPeak*101/100, "charging sets a demand peak")
		require.LessOrEqual(t, site.Floor, site.Reading.Charge, "the floor forces charging")
		for _, interval := range plan.Intervals[len(intervals):] {
			require.GreaterOrEqual(t, interval.Charge, site.Capacity*85/100)
		}
	})
	f.requireOutput(0, "reserve end-raise 2 --wait 30s", "State +enforced")
	require.Equal(t, regular, listReserves())
}
