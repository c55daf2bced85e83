package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

func TestMissedOrderNamesTheCauseThatBinds(t *testing.T) {
	t.Run("regional order", func(t *testing.T) {
		f := startDeliveryFixture(t)
		f.placeOrder("north", 50_000)
		order := f.placeOrder("", 500_000)
		f.deliverPowers(50_000, 200_000)
		require.Regexp(t, "^a regional order takes precedence.* in north$", f.getDelivery(order).Cause)
	})
	t.Run("maximum power of its token", func(t *testing.T) {
		f := startDeliveryFixture(t)
		order := f.placeOrder("", 10_000)
		f.placeOrder("north", 15_000)
		f.cluster.UpdateView(func(view *round.View) {
			view.State.Tokens = append(view.State.Tokens, credential.Token{Name: "desk", MaxPower: 20_000})
			view.State.Orders.Open[0].Actor = "desk"
		})
		f.deliverPowers(-50_000, 20_000)
		require.Regexp(t, "^it would replace a trade .* of its token$", f.getDelivery(order).Cause)
		f.placeOrder("north", 100_000)
		f.deliverPowers(100_000, -20_000)
		require.Regexp(t, "^it would offset the trades .* of its token$", f.getDelivery(order).Cause)
	})
	t.Run("commitment", func(t *testing.T) {
		f := startDeliveryFixture(t)
		order := f.placeOrder("", 100_000)
		f.deliverPowers(0, 0)
		require.NotContains(t, f.getDelivery(order).Reasons[0], "regional")
		f.cluster.UpdateView(func(view *round.View) { view.State.Ledger.ActiveCommitment = 5_000_000 })
		require.Equal(t, []string{"the standby commitment needs the remaining charge, and takes precedence"},
			f.getDelivery(order).Reasons)
	})
	t.Run("signal beyond the rated power", func(t *testing.T) {
		f := startDeliveryFixture(t)
		f.submitSchedule("", 5*24*time.Hour, 1_000)
		order := f.placeOrder("", 100_000)
		signal := requireValue(f.operator.SendSignal(t.Context(), client.SignalValue{Power: 900_000}))(t)
		require.Equal(t, []string{"the signal of 0.9 MW exceeds its scope's rated power of 0.4 MW"}, signal.Warnings)
		f.deliverPowers(200_000, 200_000)
		require.Contains(t, f.getDelivery(order).Cause, "exceeds the rated power")
		require.Contains(t, f.getDelivery(order).Reasons[0], "with any signal, exceeds the rated power")
	})
}

// The south recharges without a setpoint, and the north offsets that for the fleet's sale.
func TestOffsetOfARechargeIsNoPartOfARegionsOrder(t *testing.T) {
	f := startDeliveryFixture(t)
	f.submitSchedule("", time.Second, 20_000)
	order := f.placeOrder("north", 50_000)
	f.cluster.AdvanceTime(2 * time.Second)
	f.deliverPowers(170_000, 0)
	f.cluster.UpdateView(func(view *round.View) {
		status := &view.Records[1].Status
		status.Power, status.Available.Min, status.Available.Max = -100_000, -100_000, -100_000
	})
	delivery := f.getDelivery(order)
	require.EqualValues(t, 50_000, delivery.Delivered)
	require.False(t, delivery.IsMissed)
}

func TestEndedOrderIsMissedOnlyIfItsMeanIsShort(t *testing.T) {
	for meanPower, isMissed := range map[units.Watts]bool{0: true, 499_000: false} {
		f := startAlarmFixture(t)
		f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
		change := requireValue(f.operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 500_000}))(t)
		for range 5 {
			f.runSeconds(1)
			f.cluster.ApplyCommand(fleet.Command{RegionPower: []units.Watts{meanPower, 0}})
		}
		requireValue(f.operator.CancelOrder(t.Context(), change.OrderID))(t)
		run := requireValue(f.operator.GetOrder(t.Context(), change.OrderID))(t).Run
		require.Equal(t, isMissed, run.IsMissed)
		require.Equal(t, isMissed, run.Cause == "the target, with any signal, exceeds the rated power of the sites")
	}
}

func TestNothingIsCallableInASplit(t *testing.T) {
	f := startDeliveryFixture(t)
	requireValue(
		f.operator.UpdateSettings(t.Context(), client.SettingsUpdate{Commitment: new(client.WattHours(50_000))}),
	)(
		t,
	)
	f.cluster.ApplyCommand(fleet.Command{Shares: fleet.SiteValues[units.WattHours]{{Site: 0, Value: 100_000}}})
	f.deliverPowers(0, 0)
	require.EqualValues(t, 50_000, requireValue(f.operator.GetFleetStatus(t.Context()))(t).Callable)
	f.cluster.AdvanceTime(10 * time.Second)
	f.cluster.ReportSite(0, 500_000, 0)
	status := requireValue(f.operator.GetFleetStatus(t.Context()))(t)
	require.True(t, status.Split)
	require.Zero(t, status.Callable)
}

func TestMissCauseIsNotSavedBeforeVersion6(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: 5})
	change := requireValue(f.operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 500_000}))(t)
	for range 5 {
		f.runSeconds(1)
	}
	require.NotEmpty(t, requireValue(f.operator.GetOrder(t.Context(), change.OrderID))(t).Delivery.Cause)
	f.cluster.UpdateView(func(view *round.View) { require.Empty(t, view.State.Orders.Open[0].MissCause) })
}
