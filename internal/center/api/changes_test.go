package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
)

func TestOverwrittenChangeIsSuperseded(t *testing.T) {
	setReserves := func(sites ...string) (change fleet.Change) {
		for _, site := range sites {
			update := fleet.ReserveUpdate{Site: site, ClientReserve: &fleet.Amount{Energy: 150_000}}
			change.SetReserves = append(change.SetReserves, update)
		}
		return change
	}
	setSettings := func(update fleet.SettingsUpdate) fleet.Change { return fleet.Change{SetSettings: &update} }
	setTerms := func(update commercial.TermsUpdate) fleet.Change {
		update.Region = "north"
		return fleet.Change{Economics: &commercial.Update{SetTerms: &update}}
	}
	setPrices := func(prices ...*float64) fleet.Change {
		return fleet.Change{Economics: &commercial.Update{SetPrices: &commercial.PriceUpdate{
			Region: "north", Start: fleet.UnixMilli(apitest.StartTime.UnixMilli()), Interval: time.Hour, PerMWh: prices,
		}}}
	}
	setTariff := func(name string) fleet.Change {
		return fleet.Change{Economics: &commercial.Update{SetTariff: &commercial.Tariff{Name: name}}}
	}
	value := new(0.9)
	for name, test := range map[string]struct {
		changes             [3]fleet.Change
		expectedAfterSecond client.ChangeState
	}{
		"reserves": {
			[...]fleet.Change{setReserves("site-0", "site-1"), setReserves("site-1", "absent"), setReserves("site-0")},
			client.StatePartlySuperseded,
		},
		"settings": {[...]fleet.Change{
			setSettings(fleet.SettingsUpdate{SplitFleetPercent: value}),
			setSettings(fleet.SettingsUpdate{SplitRegionPercent: value}),
			setSettings(fleet.SettingsUpdate{SplitFleetPercent: new(0.0)}),
		}, client.StateEnforced},
		"terms": {[...]fleet.Change{
			setTerms(commercial.TermsUpdate{Efficiency: value, WearPerKWh: value}),
			setTerms(commercial.TermsUpdate{Efficiency: value}), setTerms(commercial.TermsUpdate{WearPerKWh: value}),
		}, client.StatePartlySuperseded},
		"prices":  {[...]fleet.Change{setPrices(value), setPrices(nil, value), setPrices(value)}, client.StateEnforced},
		"tariffs": {[...]fleet.Change{setTariff("a"), setTariff("b"), setTariff("a")}, client.StateEnforced},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, operator := startFleet(t, 2)
			expected := []client.ChangeState{client.StateEnforced, test.expectedAfterSecond, client.StateSuperseded}
			for index, change := range test.changes {
				change.Key = []string{"first", "second", "third"}[index]
				cluster.ApplyCommand(fleet.Command{Requests: []fleet.Request{{Change: change}}})
				cluster.ReportSite(0, 500_000, 0)
				cluster.ReportSite(1, 500_000, 0)
				require.Equal(t, expected[index], requireValue(operator.GetChange(t.Context(), "first"))(t).State)
			}
			require.Contains(t, requireValue(operator.GetChange(t.Context(), "first"))(t).Warnings[0], "change third")
		})
	}
}

func TestOrderIsEnforcedOnlyWhileSitesOfItsScopeFollowIt(t *testing.T) {
	cluster, operator := startFleet(t, 2)
	requireState := func(expected client.ChangeState, change client.Change, expectedWarnings ...string) {
		t.Helper()
		actual := requireValue(operator.GetChange(t.Context(), change.Key))(t)
		require.Equal(t, expected, actual.State)
		require.Equal(t, expectedWarnings, actual.Warnings)
	}
	cluster.ReportSite(1, 500_000, 0)
	request := client.OrderRequest{Power: 1_000, Region: "south"}
	first := requireValue(operator.PlaceOrder(t.Context(), request))(t)
	requireState(client.StateSaved, first)
	cluster.AdvanceTime(contact.Timeout)
	cluster.ReportSite(0, 500_000, 0)
	requireState(client.StateSaved, first, "no site in the order's scope is in contact")
	cluster.ReportSite(1, 500_000, 0)
	requireState(client.StateEnforced, first)

	second := requireValue(operator.PlaceOrder(t.Context(), request))(t)
	requireState(client.StateSuperseded, first)
	cancellation := requireValue(operator.CancelOrder(t.Context(), second.OrderID))(t)
	requireState(client.StateCancelled, second)
	requireState(client.StateSaved, cancellation)
	cluster.ReportSite(1, 500_000, 0)
	requireState(client.StateEnforced, cancellation)
}

func TestOrdersReportWhenTheyRan(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	getTime := func(minute time.Duration) time.Time { return apitest.StartTime.Add(minute * time.Minute) }
	placeOrder := func(startMinute, endMinute time.Duration) client.Change {
		request := client.OrderRequest{Start: getTime(startMinute), DurationMS: int64(endMinute-startMinute) * 60_000}
		return requireValue(operator.PlaceOrder(t.Context(), request))(t)
	}
	getOrder := func(change client.Change) client.Order {
		return requireValue(operator.GetOrder(t.Context(), change.OrderID))(t)
	}
	last, interrupted, late := placeOrder(2, 3), placeOrder(1, 5), placeOrder(-10, 1)
	require.Equal(t, []string{"scheduled order 1 will replace this order early, at 2027-07-14T16:02:00Z"},
		interrupted.Warnings)
	require.Equal(t, &client.Interruption{OrderID: last.OrderID, At: getTime(2)}, getOrder(interrupted).Interruption)
	require.Empty(t, late.Warnings)
	require.Equal(t, getTime(0), getOrder(late).Start)
	require.EqualValues(t, 60_000, getOrder(late).DurationMS)

	for range 2 {
		cluster.AdvanceTime(time.Minute + 5*time.Millisecond)
		cluster.ApplyCommand(fleet.Command{Kind: fleet.KindDispatch})
	}
	require.Equal(t, client.OrderCompleted, getOrder(late).State)
	require.Equal(t, getTime(1), getOrder(late).EndedAt)
	require.Nil(t, getOrder(late).Run, "no power was observed")
	require.Equal(t, client.StateCompleted, requireValue(operator.GetChange(t.Context(), late.Key))(t).State)
	require.Equal(t, client.OrderReplaced, getOrder(interrupted).State)
}

func TestAuditRecordsHavePreviousValues(t *testing.T) {
	const intervals = `"intervals":[{"start":"2027-07-14T18:00:00Z","end":"2027-07-14T19:00:00Z","power_w":0}]}`
	const powers = " start=2027-07-14T18:00:00Z interval=1h0m0s powers_w=0"
	cluster, operator := startFleet(t, 4)
	for _, test := range []struct{ request, expected string }{
		{`POST /v1/client-reserves {"reserves":[{"site_id":"site-1","client_reserve_wh":0}]}`, "client_reserve=100000Wh"},
		{`POST /v1/client-reserves {"reserves":[{"site_id":"site-1","client_reserve_wh":1}]}`, "client_reserve=0Wh"},
		{`PATCH /v1/settings {"commitment_wh":5,"split_fleet_percent":5}`, "commitment_wh=0 split_fleet_percent=10"},
		{`PATCH /v1/settings {"contingency":{"mode":"none"}}`, "contingency=largest_region"},
		{`POST /v1/rebalance {"weights":[{"site_id":"site-0","weight":2}]}`, "weight=1"},
		{`PATCH /v1/terms {"site_ids":["site-0"],"export_limit_w":7}`, "export_limit_w=none"},
		{`PATCH /v1/terms {"region":"north","export_limit_w":8}`, "export_limit_w=7 or export_limit_w=none"},
		{`POST /v1/orders {"power_w":5}`, ""},
		{`POST /v1/orders {"power_w":6}`, "order_id=1 power_w=5 start=2027-07-14T16:00:00Z"},
		{`DELETE /v1/orders/2`, "order_id=2 power_w=6 start=2027-07-14T16:00:00Z"},
		{`POST /v1/standby-calls {"power_w":7,"duration_ms":60000}`, ""},
		{`DELETE /v1/standby-calls/1`, "call_id=1 power_w=7 start=2027-07-14T16:00:00Z duration=1m0s refill=12h0m0s"},
		{`POST /v1/schedules {"reference":"a","price_per_mwh":1,` + intervals, ""},
		{`PUT /v1/schedules/1 {"price_per_mwh":2,` + intervals, "schedule_id=1 reference=a price_per_mwh=1" + powers},
		{`DELETE /v1/schedules/1`, "schedule_id=1 reference=a price_per_mwh=2" + powers},
	} {
		sendRequest(t, cluster, 1, cluster.Profile.Token, test.request)
		record := requireValue(operator.ListAuditRecords(t.Context(), client.AuditQuery{}))(t).Records[0]
		require.Equal(t, test.expected, record.Previous, test.request)
	}
}

func TestAuditRecordsOfUndecidedRequestsNameSiteAndValue(t *testing.T) {
	const request = `POST /v1/client-reserves {"reserves":[{"site_id":"site-0","client_reserve_wh":7,"secret":"x"}]}`
	cluster, operator := startFleet(t, 1)
	sendRequest(t, cluster, 2, cluster.ReadOnlyToken, request)
	sendRequest(t, cluster, 2, cluster.ReadOnlyToken, "DELETE /v1/sites/site-0")
	cluster.SetLeader(0)
	sendRequest(t, cluster, 3, cluster.Profile.Token, request)
	cluster.SetLeader(1)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		query := client.AuditQuery{SiteID: "site-0", Outcome: client.OutcomeRefused}
		page, err := operator.ListAuditRecords(t.Context(), query)
		assert.NoError(collector, err)
		var actual []string
		for _, record := range page.Records {
			actual = append(actual, string(record.Code)+":"+record.Detail)
		}
		expected := []string{"forbidden:client_reserve_wh=7", "forbidden:", "no_quorum:client_reserve_wh=7"}
		assert.ElementsMatch(collector, expected, actual)
	}, 30*time.Second, 100*time.Millisecond)
}
