package main

import (
	"log/slog"
	"testing"

	"github.com/simonvetter/modbus"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/site/device/sunspec"
	"zephra.example/zephra/internal/site/device/sunspec/sunspectest"
	"zephra.example/zephra/internal/site/siteconfig"
	"zephra.example/zephra/internal/site/siteruntime"
)

// The new process knows no recharge. It must not start, because its status would replace the statement of the old one.
func TestRestartInAModbusCutKeepsARechargeWithinTheShownRange(t *testing.T) {
	inverter := sunspectest.StartServer(t, clock.Now, 100_000, sunspec.ScaleFactors{Setpoint: 1, Percent: -2})
	f, api := newSunSpecFixture(t, &siteconfig.SunSpec{
		Address: inverter.Address, RuntimeDirectory: sunspectest.CreateRuntimeDirectory(t),
	})
	_, err := api.PlaceOrder(t.Context(), client.OrderRequest{})
	require.NoError(t, err)
	var delivery *client.Delivery
	waitForDelivery := func(description string, isExpected func() bool) {
		f.waitUntil(description, func() bool {
			order, err := api.GetOrder(t.Context(), 1)
			delivery = order.Delivery
			return err == nil && delivery != nil && isExpected()
		})
	}
	controllerProcess := f.startProcess()
	waitForDelivery("the site recharges", func() bool { return delivery.Delivered == -sunspectest.RatedPower })

	inverter.SetInterceptor(func(*modbus.HoldingRegistersRequest) ([]uint16, error) {
		return nil, modbus.ErrGWTargetFailedToRespond
	})
	require.NoError(t, controllerProcess.Process.Kill())
	require.ErrorContains(t, controllerProcess.Wait(), "killed")
	_, err = siteruntime.Start(f.config, slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, modbus.ErrGWTargetFailedToRespond)

	waitForDelivery("the site is unreachable", func() bool { return delivery.Coverage.ReportingCount == 0 })
	require.Equal(t, -sunspectest.RatedPower, inverter.ComputeState().Power)
	require.Equal(t, -sunspectest.RatedPower, delivery.UnconfirmedMin)
	require.LessOrEqual(t, delivery.UnconfirmedMax, client.Watts(0))
}
