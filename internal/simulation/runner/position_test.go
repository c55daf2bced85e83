package runner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/runner"
	"zephra.example/zephra/internal/simulation/scenario"
)

// tradingFixture trades on a running fleet of 4.8 MW in three regions.
type tradingFixture struct {
	t     *testing.T
	api   *client.Client
	sites []scenario.Site
}

func startTradingFixture(t *testing.T) *tradingFixture {
	source, err := scenario.Parse([]byte(`{duration: 5m, replicas: 3, commitment_mwh: 2,
  fleet: {regions: {north: 8, south: 8, east: 8}, sites_per_process: 8, initial_soc_percent: [70, 75]}}`))
	require.NoError(t, err)
	options := deployment.Options{Executable: buildPrograms(t), Directory: t.ArtifactDir()}
	target, err := deployment.Prepare(scenario.NewSetup(source), options)
	require.NoError(t, err)
	t.Cleanup(target.Stop)
	require.NoError(t, runner.Launch(t.Context(), target, func(string) {}))
	return &tradingFixture{t: t, api: target.Client, sites: target.Plan.Sites}
}

func (d *tradingFixture) requireSaved(change client.Change, err error) client.Change {
	d.t.Helper()
	require.NoError(d.t, err)
	return change
}

func (d *tradingFixture) getStatus() client.FleetStatus {
	status, err := d.api.GetFleetStatus(d.t.Context())
	require.NoError(d.t, err)
	return status
}

func (d *tradingFixture) getCapability(region string, start time.Time, duration time.Duration) client.Watts {
	query := client.CapabilityQuery{Region: region, From: start, To: start.Add(duration)}
	capability, err := d.api.GetCapability(d.t.Context(), query)
	require.NoError(d.t, err)
	return capability.Block.Up.Power
}

func (d *tradingFixture) sellBlock(
	region string, start time.Time, duration time.Duration, power client.Watts,
) (client.Change, error) {
	return d.api.SubmitSchedule(d.t.Context(), client.ScheduleRequest{
		Reference: fmt.Sprint(region, power), Region: region,
		Intervals: []client.ScheduleInterval{{Start: start, End: start.Add(duration), Power: power}},
	})
}

func (d *tradingFixture) waitUntil(check func(*assert.CollectT)) {
	d.t.Helper()
	require.EventuallyWithT(d.t, check, 30*time.Second, 100*time.Millisecond)
}

func (d *tradingFixture) waitForPower(expected client.Watts) {
	d.t.Helper()
	d.waitUntil(func(t *assert.CollectT) { require.InDelta(t, int64(expected), int64(d.getStatus().Power), 20_000) })
}

func (d *tradingFixture) waitForAlarm(text string) {
	d.t.Helper()
	d.waitUntil(func(t *assert.CollectT) {
		alarms, err := d.api.ListAlarms(d.t.Context())
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(alarms), text)
	})
}

func TestClaimsAddUpAndNameWhatTheyDisplace(t *testing.T) {
	d, ctx := startTradingFixture(t), t.Context()
	now := d.getStatus().Time
	whole := d.requireSaved(d.sellBlock("", now, 10*time.Minute, d.getCapability("", now, 10*time.Minute)))
	_, err := d.sellBlock("north", now, 10*time.Minute, 50_000)
	require.ErrorContains(t, err, "would fit")
	d.requireSaved(d.api.WithdrawSchedule(ctx, whole.ScheduleID))

	sale := d.requireSaved(d.sellBlock("", now, 10*time.Minute, 2_000_000))
	d.requireSaved(d.sellBlock("north", now, 10*time.Minute, 1_000_000))
	d.waitForPower(3_000_000)
	d.requireSaved(d.api.SendSignal(ctx, client.SignalValue{Region: "south", Power: 100_000, TimeoutMS: 5_000}))
	d.waitForPower(3_100_000)
	d.waitForPower(3_000_000)
	call := d.requireSaved(
		d.api.PlaceStandbyCall(ctx, client.StandbyCallRequest{Power: 1_000_000, DurationMS: 600_000}),
	)
	d.waitForPower(4_000_000)
	require.Len(t, d.getStatus().Claims, 3)
	d.requireSaved(d.api.EndStandbyCall(ctx, call.CallID))

	order := d.requireSaved(d.api.PlaceOrder(ctx, client.OrderRequest{Power: 1_100_000}))
	require.Contains(t, fmt.Sprint(order.Warnings), "order 1 displaces schedule 2")
	d.waitForPower(1_100_000)
	d.waitForAlarm("order 1 displaces schedule 2")
	later := d.requireSaved(d.sellBlock("", now.Add(2*time.Hour), time.Minute, 100_000))
	require.Contains(t, fmt.Sprint(later.Warnings), "order 1 displaces schedule 4")
	d.requireSaved(d.api.CancelOrder(ctx, order.OrderID))
	displaced, err := d.api.GetSchedule(ctx, sale.ScheduleID)
	require.NoError(t, err)
	require.Positive(t, displaced.Displaced)
}

func TestSoldEnergyYieldsOnlyToHigherClaims(t *testing.T) {
	d, ctx := startTradingFixture(t), t.Context()
	now := d.getStatus().Time
	before := d.getCapability("", now, 10*time.Minute)
	d.requireSaved(d.api.StartReserveRaise(ctx, client.ReserveRaiseRequest{RaiseTerms: client.RaiseTerms{
		Region: "north", ReservePercent: 80, ReadyBy: now.Add(18 * time.Hour), Until: now.Add(20 * time.Hour),
	}}))
	require.InEpsilon(t, int64(before), int64(d.getCapability("", now, 10*time.Minute)), 0.01)

	start := now.Add(time.Minute)
	d.requireSaved(d.sellBlock("", start, 4*time.Hour, d.getCapability("", start, 4*time.Hour)*99/100))
	order := client.OrderRequest{Power: 3_000_000, DurationMS: 55_000}
	require.Contains(t, fmt.Sprint(d.requireSaved(d.api.PlaceOrder(ctx, order)).Warnings), "take_sold_energy")
	d.waitUntil(func(t *assert.CollectT) {
		require.Contains(t, fmt.Sprint(d.getStatus().Orders[0].Delivery.Reasons), "take_sold_energy")
	})
	order.TakesSoldEnergy = true
	d.requireSaved(d.api.PlaceOrder(ctx, order))
	d.waitForPower(order.Power)

	var reserves []client.ClientReserve
	for _, site := range d.sites[:8] {
		reserves = append(reserves, client.ClientReserve{SiteID: site.ID, Reserve: site.Capacity / 2})
	}
	require.Contains(t, fmt.Sprint(d.requireSaved(d.api.SetClientReserves(ctx, reserves)).Warnings), "schedule 1 ")
	d.waitForAlarm("schedule_at_risk")
}

func TestSharesMoveUnderAnOpenOrder(t *testing.T) {
	d, ctx := startTradingFixture(t), t.Context()
	d.requireSaved(d.api.PlaceOrder(ctx, client.OrderRequest{Power: 4_000_000}))
	d.waitForPower(4_000_000)
	raised := client.ClientReserve{SiteID: d.sites[1].ID, Reserve: d.sites[1].Capacity * 8 / 10}
	weights := []client.SiteWeight{{SiteID: d.sites[2].ID}}
	for index, submitChange := range []func() (client.Change, error){
		func() (client.Change, error) { return d.api.SetSiteService(ctx, d.sites[0].ID, false) },
		func() (client.Change, error) { return d.api.SetClientReserves(ctx, []client.ClientReserve{raised}) },
		func() (client.Change, error) { return d.api.Rebalance(ctx, weights) },
	} {
		d.requireSaved(submitChange())
		d.waitUntil(func(t *assert.CollectT) {
			site, err := d.api.GetSite(ctx, d.sites[index].ID)
			require.NoError(t, err)
			require.LessOrEqual(t, site.GrantedShare, client.WattHours(index%2)*(site.Capacity-raised.Reserve))
		})
	}
}
