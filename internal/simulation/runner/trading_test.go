package runner_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/simulation/scenario"
)

func TestScheduleAndSignalAreTrackedAcrossAFailover(t *testing.T) {
	t.Parallel()
	runSmallScenarios(t, "trading")
}

func TestRacingTradersSellTheStatedCapabilityOnce(t *testing.T) {
	target := launchEarningFleet(t)
	ctx, api := t.Context(), target.Client
	waitUntilMet := func(check func(*assert.CollectT)) {
		require.EventuallyWithT(t, check, time.Minute, 200*time.Millisecond)
	}
	waitUntilMet(func(t *assert.CollectT) {
		for _, site := range target.Plan.Sites {
			if target.Plan.FindEconomics(site.Region) != nil {
				_, err := api.GetSitePlan(ctx, site.ID)
				require.NoError(t, err)
			}
		}
	})
	start := target.Plan.StartTime.Truncate(time.Hour).Add(8 * time.Hour)
	capability, err := api.GetCapability(ctx, client.CapabilityQuery{From: start, To: start.Add(4 * time.Hour)})
	require.NoError(t, err)
	intervals := []client.ScheduleInterval{
		{Start: start, End: capability.Block.End, Power: capability.Block.Up.Power * 99 / 100},
	}
	var traders sync.WaitGroup
	var savedCount atomic.Int64
	for index := range 6 {
		traders.Go(func() {
			_, err := api.SubmitSchedule(ctx,
				client.ScheduleRequest{Reference: fmt.Sprint(index), Intervals: intervals})
			if err == nil {
				savedCount.Add(1)
			} else {
				assert.ErrorContains(t, err, "would fit")
			}
		})
	}
	traders.Wait()
	require.EqualValues(t, 1, savedCount.Load())

	waitUntilMet(func(t *assert.CollectT) {
		plan, err := api.GetSitePlan(ctx, "east-0")
		require.NoError(t, err)
		first := start.Sub(plan.Intervals[0].Start) / (15 * time.Minute)
		require.True(t, plan.Intervals[first].IsSold)
		require.Positive(t, plan.Intervals[first-1].MinCharge)
		require.GreaterOrEqual(t, plan.Intervals[first-1].Charge, plan.Intervals[first-1].MinCharge*99/100)
	})
	isEastern := func(index int) bool { return target.Plan.Sites[index].Region == "east" }
	for _, host := range target.GetSiteHosts(target.Plan.FilterSites(isEastern)) {
		require.NoError(t, host.KillWithCause(scenario.SIGKILL))
	}
	waitUntilMet(func(t *assert.CollectT) {
		alarms, err := api.ListAlarms(ctx)
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(alarms), "schedule_at_risk")
	})
}

func TestAwardIsHeldThroughALossOfSitesAndAFailover(t *testing.T) {
	t.Parallel()
	runSmallScenarios(t, "award")
}
