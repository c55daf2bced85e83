package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The call defers the shares of a raised commitment, which outranks the later sale. The clients' reserves hold
// 750 kWh, so only stacked shares need free charge. The order would spend that from 160 s after the call's start.
func TestOrderBesideACallLeavesADeferredCommitmentOnlyTheChargeThatItNeeds(t *testing.T) {
	const commitment, orderPower, callPower = 600 * units.KilowattHour, 24 * units.Megawatt, 1300 * units.Kilowatt
	for accounting, expectedPower := range map[lease.Accounting]units.Watts{
		lease.Stacked: callPower, lease.Overlapping: callPower + orderPower,
	} {
		_, err := runScript(Profile{MaxChargeTime: 10 * time.Minute}, 0, nil, func(s *simulation) {
			r := startSaleRun(s, 3, func(h *siteHost, battery *siteconfig.Battery) {
				h.definition.RatedPower, h.definition.ClientReserve = 10*units.Megawatt, 250*units.KilowattHour
				battery.InitialCharge = 700 * units.KilowattHour
			})
			r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
				Accounting: &accounting, Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
			}})
			start := r.getTime().Add(10 * time.Minute)
			r.submitSale(
				t,
				"sale",
				"",
				fleet.ScheduleInterval{Start: start, End: start.Add(time.Minute), Power: 100_000},
			)
			r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: callPower, Duration: 190 * time.Second}})
			r.runFor(time.Second)
			r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(commitment)}})
			r.runFor(time.Minute)
			r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: orderPower}})
			r.runFor(2 * time.Minute)
			var power units.Watts
			for _, h := range r.sites {
				power += h.battery.ComputeState().Power
			}
			require.InDelta(t, expectedPower.KW(), power.KW(), orderPower.KW()/100, "power under %v", accounting)
			r.runFor(time.Minute)
			require.Equal(t, commitment, r.reserve.published.ActiveCommitment, "commitment under %v", accounting)
		})
		require.NoError(t, err)
	}
}
