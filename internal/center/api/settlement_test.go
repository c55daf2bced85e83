package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

func TestRealTimePricesChangeNoDayAheadPriceAndStartNoPlan(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	expected := map[client.Market]float64{client.DayAhead: 40, client.RealTime: 900}
	saveMarketPrice := func(market client.Market) client.Change {
		return requireValue(operator.SetPrices(t.Context(), "north", client.Prices{
			Market: market, Start: apitest.StartTime, IntervalMinutes: 60, PerMWh: []*float64{new(expected[market])},
		}))(t)
	}
	dayAheadChange := saveMarketPrice(client.DayAhead)
	saveMarketPrice(client.RealTime)
	expected[""] = expected[client.DayAhead]
	for market, price := range expected {
		actual := requireValue(operator.GetMarketPrices(t.Context(), "north", market, time.Time{}, time.Time{}))(t)
		assert.Equal(t, price, *actual.PerMWh[0], market)
	}
	cluster.UpdateView(func(view *round.View) {
		assert.Equal(t, dayAheadChange.Version.Index, view.State.Economics.Revision.Index)
	})
}

func TestClosedEarningsShowAClientOnlyItsSites(t *testing.T) {
	cluster, operator := startFleet(t, 3)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	prices := client.Prices{Start: apitest.StartTime, IntervalMinutes: 60, PerMWh: []*float64{new(40.0)}}
	requireValue(operator.SetPrices(t.Context(), "north", prices))(t)
	cluster.AdvanceTime(31 * 24 * time.Hour)
	_, err := operator.CloseMonth(t.Context(), client.CloseMonthRequest{Month: "2027-07"})
	require.ErrorContains(t, err, `the earnings of site "site-0" lack readings`)
	requireValue(
		operator.CloseMonth(t.Context(), client.CloseMonthRequest{Month: "2027-07", AllowsIncomplete: true}),
	)(t)
	secret := cluster.CreateToken(t, config.RoleClient, "site-2")
	_, body := sendRequest(t, cluster, 2, secret, "GET /v1/earnings?month=2027-07&include_sites=true")
	assert.Regexp(t, `"discharged_wh":2500.*"closure".*site-2`, string(body))
	assert.NotRegexp(t, `site-[01]`, string(body))
}

func TestSettlementRefusalsNameTheirCause(t *testing.T) {
	_, operator := startFleet(t, 1)
	for expected, query := range map[string]client.SettlementQuery{
		"needs a trade":                {By: client.BySite},
		`trade "order-9" did not run`:  {Trade: "order-9"},
		`trade "award-1" did not run`:  {Trade: "award-1"},
		"a name such as order-12":      {Trade: "9"},
		"either month, or from and to": {Month: "2027-07", From: apitest.StartTime},
		"the limit is 768h":            {From: apitest.StartTime.AddDate(0, -2, 0)},
	} {
		_, err := operator.GetSettlement(t.Context(), query)
		assert.ErrorContains(t, err, expected)
	}
}
