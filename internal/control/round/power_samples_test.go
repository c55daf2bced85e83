package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestOrderRunSurvivesAFailoverAndExcludesAnOutage(t *testing.T) {
	const power, duration = 1800 * units.Kilowatt, time.Minute
	for _, outage := range []time.Duration{0, 20 * time.Second} {
		f := newTestFleet(t)
		result := f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Duration: duration}}, "")
		f.advanceTime(40 * time.Second)
		f.now = f.now.Add(outage)
		f.electLeader()
		f.advanceTime(21 * time.Second)

		run := f.State.Orders.Find(result.Order).Run
		require.InDelta(t, duration-outage, run.Observed, float64(2*fleet.PowerSampleInterval))
		require.InEpsilon(t, power.KW(), run.GetMeanPower().KW(), 0.005)
		require.InEpsilon(t, power.KW()*run.Observed.Hours(), run.GetEnergy().KWh(), 0.005)
	}
}
