package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

func TestOverlappingAttemptsToCloseAMonthHaveOneResult(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	prices := client.Prices{Start: apitest.StartTime, IntervalMinutes: 60, PerMWh: []*float64{new(40.0)}}
	requireValue(operator.SetPrices(t.Context(), "north", prices))(t)
	cluster.AdvanceTime(31 * 24 * time.Hour)
	ctx := client.WithIdempotencyKey(t.Context(), "close")
	request := client.CloseMonthRequest{Month: "2027-07", AllowsIncomplete: true}
	first := requireValue(operator.CloseMonth(ctx, request))(t)
	// The second attempt reads the state before the first is applied, and computes a record with another staleness.
	cluster.UpdateView(func(view *round.View) { view.State.ClosedMonths = nil })
	cluster.AdvanceTime(time.Second)
	require.Equal(t, first, requireValue(operator.CloseMonth(ctx, request))(t))
}

func TestRepeatedSignalValueIsIdentifiedWithoutItsSequence(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	ctx := client.WithIdempotencyKey(t.Context(), "first")
	first := requireValue(operator.SendSignal(ctx, client.SignalValue{Power: 600}))(t)
	requireValue(operator.SendSignal(t.Context(), client.SignalValue{Power: -300}))(t)
	require.Equal(t, first, requireValue(operator.SendSignal(ctx, client.SignalValue{Power: 600}))(t))
	require.Equal(t, client.StateSuperseded, requireValue(operator.GetChange(ctx, "first"))(t).State)
	_, err := operator.SendSignal(ctx, client.SignalValue{Power: 1})
	assertRefused(t, client.CodeConflict, err)
}

func TestValueOfARestartedSequenceIsAnsweredAsSuperseded(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	sendValue := func(sequence uint64) client.Change {
		value := client.SignalValue{Power: 600, Source: "regulator", Sequence: sequence}
		return requireValue(operator.SendSignal(t.Context(), value))(t)
	}
	require.Equal(t, client.StateSaved, sendValue(5000).State)
	restarted := sendValue(1)
	require.Equal(t, client.StateSuperseded, restarted.State)
	require.Len(t, restarted.Warnings, 1)
	require.Contains(t, restarted.Warnings[0], "needs a new source")
}

func TestFingerprintEntersTheLogFromVersion4(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	for _, version := range []fleet.ClusterVersion{3, 4} {
		cluster.ApplyCommand(fleet.Command{ClusterVersion: version})
		ctx := client.WithFingerprint(t.Context(), []byte("inputs"))
		change := requireValue(operator.PlaceOrder(ctx, client.OrderRequest{Power: 1}))(t)
		cluster.UpdateView(func(view *round.View) {
			assertEqual(t, "has a fingerprint", version == 4, view.State.Results.Find(change.Key).Fingerprint != 0)
		})
	}
}
