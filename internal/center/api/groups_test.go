package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestGroupsAreRefusedUntilEveryVoterIsUpgraded(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: 5})
	_, hash := client.GenerateSecret()
	_, setErr := operator.SetGroups(t.Context(), []client.GroupAssignment{{SiteID: "site-0", Group: "a"}})
	_, importErr := operator.ImportGroups(t.Context(), []byte("site_id,group\nsite-0,a"))
	_, editErr := operator.EditSite(t.Context(), "site-0", client.SiteEdit{Group: new("a")})
	_, addErr := operator.AddSites(t.Context(),
		[]client.SiteSpec{{ID: "new", Region: "north", Group: "a", Capacity: 600_000, RatedPower: 200_000}})
	_, tokenErr := operator.CreateToken(
		t.Context(),
		client.TokenRequest{
			Name:        "desk",
			Role:        "trader",
			SHA256:      hash,
			TokenLimits: client.TokenLimits{Scope: "north"},
		},
	)
	for _, err := range []error{setErr, importErr, editErr, addErr, tokenErr} {
		require.ErrorContains(t, err, "until every voter is upgraded")
	}
}

// startRestrictedTrader returns a trader that may trade 100 kW in north/a. That group has the group north/a/f.
func startRestrictedTrader(t *testing.T) (operator, trader *client.Client, _ client.Config) {
	cluster, operator := startFleet(t, 5)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	requireValue(operator.ImportGroups(t.Context(), []byte("site_id,group\nsite-0,a/f\nsite-2,a\nsite-4,ab")))(t)
	for site := range 5 {
		cluster.ReportSite(units.SiteIndex(site), 400_000, 0)
	}
	limits := client.TokenLimits{Scope: "north/a", MaxPower: 100_000}
	return operator, createTrader(t, operator, cluster.Profile, limits), cluster.Profile
}

func createTrader(
	t *testing.T, operator *client.Client, profile client.Config, limits client.TokenLimits,
) *client.Client {
	request := client.TokenRequest{
		Name:        fmt.Sprint("desk-", int64(limits.MaxPower)),
		Role:        "trader",
		TokenLimits: limits,
	}
	profile.Token, request.SHA256 = client.GenerateSecret()
	requireValue(operator.CreateToken(t.Context(), request))(t)
	trader := requireValue(client.New(profile))(t)
	t.Cleanup(trader.Close)
	return trader
}

func newGroupSale(scope string, power client.Watts, start time.Duration) client.ScheduleRequest {
	at := apitest.StartTime.Add(start)
	return client.ScheduleRequest{
		Reference: scope + start.String() + fmt.Sprint(power), Region: scope,
		Intervals: []client.ScheduleInterval{{Start: at, End: at.Add(5 * time.Minute), Power: power}},
	}
}

func requireForbidden(t *testing.T) func(client.Change, error) {
	return func(_ client.Change, err error) {
		t.Helper()
		var failure *client.Error
		require.ErrorAs(t, err, &failure)
		require.Equal(t, client.CodeForbidden, failure.Code, err)
	}
}

func TestRestrictedTokenChangesNothingOutsideItsScope(t *testing.T) {
	operator, trader, profile := startRestrictedTrader(t)
	ctx, prices := t.Context(), client.Prices{
		Start:           apitest.StartTime,
		IntervalMinutes: 60,
		PerMWh:          []*float64{new(50.0)},
	}
	for _, scope := range []string{"", "north", "north/ab", "south"} {
		requireForbidden(t)(trader.PlaceOrder(ctx, client.OrderRequest{Region: scope, Power: 1000}))
		requireForbidden(t)(trader.SendSignal(ctx, client.SignalValue{Region: scope, Power: 1000}))
		sale := newGroupSale(scope, 1000, time.Hour)
		requireForbidden(t)(trader.SubmitSchedule(ctx, sale))
		saleID := requireValue(operator.SubmitSchedule(ctx, sale))(t).ScheduleID
		sale.Region = "north/a"
		requireForbidden(t)(trader.AmendSchedule(ctx, saleID, sale))
		requireForbidden(t)(trader.WithdrawSchedule(ctx, saleID))
		order := requireValue(operator.PlaceOrder(ctx, client.OrderRequest{Region: scope, DurationMS: 1000}))(t)
		requireForbidden(t)(trader.CancelOrder(ctx, order.OrderID))
	}
	requireForbidden(t)(trader.SetPrices(ctx, "north", prices))
	requireForbidden(t)(trader.SetPrices(ctx, "north/a", prices)) // The sites' plans would ignore its maximum power.
	realTime := prices
	realTime.Market = "real_time"
	requireForbidden(t)(trader.SetPrices(ctx, "north", realTime))
	requireValue(trader.SetPrices(ctx, "north/a", realTime))(t)
	trader = createTrader(t, operator, profile, client.TokenLimits{Scope: "north/a"})
	requireForbidden(t)(trader.SetPrices(ctx, "north", prices))
	requireValue(trader.SetPrices(ctx, "north/a", prices))(t)
	for scope, expected := range map[string]*float64{"north/a/f": new(50.0), "north/ab": nil, "north": nil} {
		require.Equal(
			t,
			expected,
			requireValue(trader.GetPrices(ctx, scope, time.Time{}, time.Time{}))(t).PerMWh[0],
			scope,
		)
	}
}

func TestRestrictedTokenBoundsTheSumOfItsTrades(t *testing.T) {
	operator, trader, _ := startRestrictedTrader(t)
	ctx := t.Context()
	requireValue(operator.SubmitSchedule(ctx, newGroupSale("north/a", 90_000, time.Hour)))(t)
	saleID := requireValue(trader.SubmitSchedule(ctx, newGroupSale("north/a", 70_000, time.Hour)))(t).ScheduleID
	requireForbidden(t)(trader.SubmitSchedule(ctx, newGroupSale("north/a/f", 30_001, time.Hour+time.Minute)))
	requireValue(trader.SubmitSchedule(ctx, newGroupSale("north/a/f", 100_000, time.Hour+5*time.Minute)))(t)
	amendment := client.ScheduleRequest{Intervals: newGroupSale("north/a", 100_000, time.Hour).Intervals}
	requireValue(trader.AmendSchedule(ctx, saleID, amendment))(t)

	order := client.OrderRequest{Region: "north/a", Power: 1}
	requireForbidden(t)(trader.PlaceOrder(ctx, order)) // It has no end.
	order.Power, order.DurationMS = 80_000, 60_000
	requireValue(trader.PlaceOrder(ctx, order))(t)
	requireValue(trader.PlaceOrder(ctx, order))(t)
	requireForbidden(t)(trader.SendSignal(ctx, client.SignalValue{Region: "north/a", Power: 20_001}))
	requireForbidden(t)(trader.SendSignal(ctx, client.SignalValue{Region: "north/a", Power: -100_001}))
	for _, power := range []client.Watts{20_000, 20_000, -100_000} {
		requireValue(trader.SendSignal(ctx, client.SignalValue{Region: "north/a", Power: power}))(t)
	}
}

func TestMoveWarnsOfTheStopsThatASiteLeavesOrJoins(t *testing.T) {
	operator, _, _ := startRestrictedTrader(t)
	requireValue(operator.Stop(t.Context(), client.StopRequest{Scope: "north/a", Reason: "fault"}))(t)
	for _, test := range []struct {
		move     client.GroupAssignment
		expected []string
	}{
		{client.GroupAssignment{SiteID: "site-0", Group: "a"}, nil},
		{client.GroupAssignment{SiteID: "site-2", Group: "ab"}, []string{"stop 1 (north/a) ends for the sites that leave it"}},
		{client.GroupAssignment{SiteID: "site-4", Group: "a/f"}, []string{"stop 1 (north/a) sets the sites that join it to 0 W"}},
	} {
		request := client.GroupAssignmentsRequest{Sites: []client.GroupAssignment{test.move}, FreesSites: true}
		change := requireValue(operator.SubmitGroupAssignments(t.Context(), request))(t)
		require.Equal(t, test.expected, change.Warnings)
	}
}
