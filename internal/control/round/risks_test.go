package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// The sites report their whole range and charge, so the forecast finds no shortfall.
func TestSaleIsAtRiskWhileTheReportedPowerFallsShort(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newBlockSale("a", f.getTime().Wall.Add(time.Second), time.Minute, 20*testRatedPower), "")
	f.beforeCommit = func(command *fleet.Command) { require.Empty(t, command.Risks, "the sale's step is no risk") }
	f.advanceTime(5 * time.Second)
	f.beforeCommit = nil
	deliverPercent := func(percent units.Watts) {
		for range 3 * time.Second / testStep {
			for index := range units.SiteIndex(len(f.sites)) {
				f.sendStatus(index, func(status *wire.Status) { status.Power = status.Setpoint * percent / 100 })
			}
			f.advanceTime(testStep)
		}
	}
	deliverPercent(75)
	require.Len(t, f.State.Schedules.Risks, 1)
	require.InEpsilon(t, 5*testRatedPower.KW(), f.State.Schedules.Risks[0].Shortfall.KW(), 0.01)
	deliverPercent(100)
	require.Empty(t, f.State.Schedules.Risks)
}
