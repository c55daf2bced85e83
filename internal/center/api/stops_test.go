package api_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/wire"
)

// confirmStop makes site-0 report a rest under its newest envelope.
func (f alarmFixture) confirmStop() {
	f.cluster.ReportSite(0, 400_000, 0)
	f.cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Limit = wire.LimitOperatorStop })
}

func TestStopListsItsUnreachedSitesAndItsTrades(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.runSeconds(1)
	var anchor fleet.Command
	anchor.AnchorTimes.Add(1, fleet.UnixMilli(apitest.StartTime.UnixMilli()))
	f.cluster.ApplyCommand(anchor)
	order := requireValue(f.operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 10_000}))(t)
	f.cluster.AdvanceTime(10 * time.Second)

	change := requireValue(f.operator.Stop(t.Context(), client.StopRequest{Reason: "fire"}))(t)
	require.Equal(t, client.StatePending, change.State)
	require.Len(t, change.Stop.RunningSites, 2)
	require.Len(t, change.Stop.Trades, 1)
	require.Equal(t, []any{"order", order.OrderID, "suspended"},
		[]any{change.Stop.Trades[0].Kind, change.Stop.Trades[0].ID, change.Stop.Trades[0].Effect})

	f.confirmStop()
	running := requireValue(f.operator.GetChange(t.Context(), change.Key))(t).Stop.RunningSites
	require.Len(t, running, 1)
	require.Equal(t, []string{"site-1", "no_contact"}, []string{running[0].SiteID, running[0].Cause})
	require.WithinDuration(t, apitest.StartTime.Add(30*time.Second), running[0].TradesUntil, 0)

	f.cluster.ReportSite(1, 400_000, 0)
	require.Equal(
		t,
		"old_release",
		requireValue(f.operator.GetStop(t.Context(), change.StopID))(t).RunningSites[0].Cause,
	)
	f.cluster.UpdateView(func(view *round.View) {
		view.Records[1].Status.Limit, view.Records[1].Status.Power = wire.LimitOperatorStop, 50_000
	})
	require.Equal(
		t,
		"not_at_rest",
		requireValue(f.operator.GetStop(t.Context(), change.StopID))(t).RunningSites[0].Cause,
	)
	f.cluster.UpdateView(func(view *round.View) { view.Records[1].Status.Power = 0 })
	require.Equal(t, client.StateEnforced, requireValue(f.operator.GetChange(t.Context(), change.Key))(t).State)

	later := requireValue(f.operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 20_000}))(t)
	require.Contains(t, later.Warnings, "stop 1 (fleet) holds sites of this scope at 0 W")
	requireValue(f.operator.Resume(t.Context(), change.StopID))(t)
	require.Equal(t, client.StateSuperseded, requireValue(f.operator.GetChange(t.Context(), change.Key))(t).State)
	require.Empty(t, requireValue(f.operator.ListStops(t.Context()))(t).Stops)
}

func TestStoppedReserveIsShownAsUndeliverable(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.runSeconds(1)
	requireValue(
		f.operator.UpdateSettings(t.Context(), client.SettingsUpdate{Commitment: new(client.WattHours(50_000))}),
	)(
		t,
	)
	var shares fleet.Command
	shares.Shares.Add(0, 100_000)
	f.cluster.ApplyCommand(shares)
	f.runSeconds(1)
	before := requireValue(f.operator.GetFleetStatus(t.Context()))(t)
	require.Positive(t, before.Callable)

	requireValue(f.operator.Stop(t.Context(), client.StopRequest{Scope: "site:site-0", Reason: "fire"}))(t)
	requireValue(
		f.operator.SetClientReserves(t.Context(), []client.ClientReserve{{SiteID: "site-0", Reserve: 450_000}}),
	)(
		t,
	)
	f.runSeconds(7)
	status := requireValue(f.operator.GetFleetStatus(t.Context()))(t)
	require.Equal(t, before.EnforcedReserve, status.EnforcedReserve)
	require.Equal(t, before.EnforcedReserve, status.Undeliverable)
	require.EqualValues(t, 50_000, status.UndeliverableCommitment)
	require.Zero(t, status.Callable)
	require.Len(t, status.Stops, 1)
	for _, name := range []string{
		"stop_in_force", "stop_unconfirmed", "stop_delays_charging", "reserve_undeliverable", "commitment_undeliverable",
	} {
		require.Contains(t, fmt.Sprint(f.listActive()), name)
	}

	f.cluster.ObserveReserve(time.Minute)
	report := requireValue(f.operator.GetStandbyReport(t.Context(), apitest.StartTime, time.Time{}, 0))(t)
	var output bytes.Buffer
	require.NoError(t, report.WriteCSV(&output))
	require.Contains(t, output.String(), fmt.Sprintf(",undeliverable,%d,50000\n", int64(status.Undeliverable)))
}

func TestStopIsRefusedOnlyForBadInputAndDuringAnUpgrade(t *testing.T) {
	f := startAlarmFixture(t)
	for expected, request := range map[string]client.StopRequest{
		"reason is blank":                       {Reason: " "},
		`no region is named "moon"`:             {Scope: "moon", Reason: "fire"},
		`group "north/node-11" does not exist`:  {Scope: "north/node-11", Reason: "fire"},
		"the scope of that site is site:site-0": {Scope: "site-0", Reason: "fire"},
		`site "x" does not exist`:               {Scope: "site:x", Reason: "fire"},
		`has the invalid name "a b"`:            {Scope: "a b", Reason: "fire"},
	} {
		_, err := f.operator.Stop(t.Context(), request)
		require.ErrorContains(t, err, expected)
	}
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: 5})
	_, err := f.operator.Stop(t.Context(), client.StopRequest{Reason: "fire"})
	require.ErrorContains(t, err, "needs every voter upgraded")
	_, err = f.operator.Resume(t.Context(), 1)
	require.ErrorContains(t, err, "needs every voter upgraded")
	require.Empty(t, requireValue(f.operator.ListStops(t.Context()))(t).Stops)
}

func TestStopListsEachAwardOnceWithItsEnd(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.runSeconds(1)
	expectedEnds := map[uint64]time.Time{}
	for index, delay := range []time.Duration{10 * time.Second, 5 * time.Hour} {
		start := apitest.StartTime.Add(delay)
		middle, end := start.Add(time.Hour), start.Add(2*time.Hour)
		requireValue(f.operator.SubmitAward(t.Context(), client.AwardRequest{
			Name:       fmt.Sprint("award-", index),
			DurationMS: 60_000,
			Intervals: []client.AwardInterval{
				{Start: start, End: middle, Up: 2000},
				{Start: middle, End: end, Up: 1000},
			},
		}))(t)
		expectedEnds[uint64(index+1)] = end
	}
	f.runSeconds(15)
	trades := requireValue(f.operator.Stop(t.Context(), client.StopRequest{Reason: "fire"}))(t).Stop.Trades
	require.Len(t, trades, len(expectedEnds))
	for _, trade := range trades {
		require.Equal(t, []string{"award", "suspended"}, []string{trade.Kind, trade.Effect})
		require.WithinDuration(t, expectedEnds[trade.ID], trade.End, 0)
	}
}
