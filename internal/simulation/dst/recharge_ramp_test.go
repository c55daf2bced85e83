package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/siteconfig"
)

// A site of 300 kW recharges for a raised reserve, and would end that with a ramp. It loses its grid shortly before or
// during the ramp. Once it has reported that, the others must no longer offset the ramp.
func TestRampEndsWhenItsSiteLosesTheGrid(t *testing.T) {
	const order = 1500 * units.Kilowatt
	configure := func(h *siteHost, _ *siteconfig.Battery) {
		if h.definition.ID == "site-0" {
			h.definition.RatedPower = 300 * units.Kilowatt
		}
	}
	for delay := 14 * time.Second; delay < 20*time.Second; delay += 500 * time.Millisecond {
		runSaleScript(t, 3, configure, func(run *marketRun) {
			r, h := &stepRun{deliveryRun: &deliveryRun{simulation: run.simulation}}, run.sites[0]
			r.setOrder(order)
			r.runFor(2 * time.Second)
			reserve := &fleet.Amount{Energy: units.WattHours(h.battery.ComputeState().ChargeWh) + 1000}
			r.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{{Site: "site-0", ClientReserve: reserve}}})
			r.runFor(delay)
			h.recordEnergyLoss()
			h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionBlackout})
			for r.findLeader().control.GetPresentView().Records[0].Status.Flags&wire.FlagIslanded == 0 {
				r.runFor(deliverySampleInterval)
			}
			r.runFor(2 * slowOneWayDelay)
			for range 2 * time.Second / deliverySampleInterval {
				r.runFor(deliverySampleInterval)
				require.InEpsilon(t, order.KW(), r.sumPower().KW(), 0.01, "power after a blackout at %v", delay)
			}
		})
	}
}
