package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The check of P1 pauses for one command after each injected loss. It must still see the envelope that releases the
// share of an islanded site in that time (S4), because no later one repeats it.
func TestCheckSeesTheReleaseOfAShareRightAfterALoss(t *testing.T) {
	runSaleScript(t, 3, func(*siteHost, *siteconfig.Battery) {}, func(r *marketRun) {
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(300 * units.KilowattHour)}})
		r.runFor(10 * time.Second)
		h := r.sites[0]
		h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionBlackout, Load: units.Kilowatt})
		for deadline := r.now.Add(10 * time.Second); !h.applied.IsIslandLossSaved && r.now < deadline; {
			require.False(t, h.isShareReleased)
			h.recordEnergyLoss()
			r.runFor(10 * time.Millisecond)
		}
		r.runFor(time.Second)
		require.True(t, h.isShareReleased)
	})
}
