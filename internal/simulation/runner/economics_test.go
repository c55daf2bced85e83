package runner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/economics/planner"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/runner"
	"zephra.example/zephra/internal/simulation/scenario"
)

// launchEarningFleet starts a cluster whose sites have tariffs and prices, for a parallel test.
func launchEarningFleet(t *testing.T) *deployment.Deployment {
	t.Helper()
	if testing.Short() {
		t.Skip("runs a cluster in real time")
	}
	t.Parallel()
	source, err := scenario.ReadFile(moduleRoot + "/scenarios/small/earning.yaml")
	require.NoError(t, err)
	target, err := deployment.Prepare(
		scenario.NewSetup(source),
		deployment.Options{Executable: buildPrograms(t), Directory: t.TempDir()},
	)
	require.NoError(t, err)
	t.Cleanup(func() { target.Stop() })
	require.NoError(t, runner.Launch(t.Context(), target, func(string) {}))
	return target
}

func TestSitesFollowPricesAcrossAFailover(t *testing.T) {
	target := launchEarningFleet(t)
	ctx, api, source := t.Context(), target.Client, target.Plan
	waitUntilMet := func(check func(*assert.CollectT)) {
		require.EventuallyWithT(t, check, time.Minute, 200*time.Millisecond)
	}

	waitUntilMet(func(t *assert.CollectT) {
		site, err := api.GetSite(ctx, "east-0")
		require.NoError(t, err)
		require.Equal(t, site.RatedPower, site.Reading.Power, "discharge in the price spike")
		report, err := api.GetEarnings(ctx, client.EarningsQuery{SiteID: "east-0"})
		require.NoError(t, err)
		require.Greater(t, report.Discharged, client.WattHours(100))
		pricePerMWh, _ := source.Economics[0].Prices.GetValue(source.StartTime)
		require.InDelta(t, (report.Discharged-report.Charged).MWh()*pricePerMWh, report.Revenue, 1e-9)
	})

	// With this history, the present load of north-0 is a new monthly peak, so shaving it pays at any price.
	office, err := api.GetSite(ctx, "north-0")
	require.NoError(t, err)
	_, err = api.SetPastLoad(ctx, "north-0", client.PastLoad{
		End:    source.StartTime.Truncate(time.Hour),
		Hourly: slices.Repeat([]client.Watts{office.Reading.Load / 2}, planner.WeekHours),
	})
	require.NoError(t, err)

	status, err := api.GetClusterStatus(ctx)
	require.NoError(t, err)
	target.Nodes[status.LeaderID-1].Kill()
	for _, region := range []string{"east", "north"} {
		waitUntilMet(func(t *assert.CollectT) {
			_, err := api.SetPrices(
				ctx,
				region,
				client.Prices{
					Start:           source.StartTime.Truncate(time.Hour),
					IntervalMinutes: 60,
					PerMWh:          []*float64{new(-500.0)},
				},
			)
			require.NoError(t, err)
		})
	}
	waitUntilMet(func(t *assert.CollectT) {
		trader, err := api.GetSite(ctx, "east-0")
		require.NoError(t, err)
		require.Negative(t, trader.Reading.Power, "charge at a negative price")
		terms, err := api.GetSiteTerms(ctx, "north-0")
		require.NoError(t, err)
		office, err := api.GetSite(ctx, "north-0")
		require.NoError(t, err)
		require.Less(t, terms.DemandLimit, office.Reading.Load)
		require.LessOrEqual(t, office.Reading.Load-office.Reading.Power, terms.DemandLimit)
		require.LessOrEqual(t, office.Reading.Power, office.Reading.Load+1, "no export at a negative price")

		// north-1 has no history, so its limit is its first load: it does not charge above it, even at this price.
		terms, err = api.GetSiteTerms(ctx, "north-1")
		require.NoError(t, err)
		newOffice, err := api.GetSite(ctx, "north-1")
		require.NoError(t, err)
		require.InDelta(t, float64(newOffice.Reading.Load), float64(terms.DemandLimit), 1)
		require.LessOrEqual(t, newOffice.Reading.Load-newOffice.Reading.Power, terms.DemandLimit)
		require.LessOrEqual(t, newOffice.Reading.Power, newOffice.Reading.Load+1, "no export at a negative price")
	})
}
