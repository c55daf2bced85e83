package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestShareOfASiteWhoseTimerTestALimitBlocksIsReplaced(t *testing.T) {
	f := newTestFleet(t)
	setChargeLimit := func(power units.Watts) {
		change := newLimit(power, power)
		change.SetLimit.Base[allowance.Discharge] = allowance.Unlimited
		change.SetLimit.Default = change.SetLimit.Base
		f.assertOutcome(change, "")
	}
	setChargeLimit(0)
	row, deliverable := &f.State.Ledger.Rows[0], f.State.Ledger.GetDeliverable()
	f.sites[0].status.Faults = wire.FaultTimerUntested
	f.advanceTime(time.Minute)
	require.True(t, f.GetView(f.getTime()).IsTestLimited(0))
	require.Positive(t, row.GetUndeliverable())
	require.Equal(t, row.GetReserve(), f.State.GetUndeliverableReserve(0))
	require.InDelta(t, float64(deliverable), float64(f.State.Ledger.GetDeliverable()), float64(row.GetReserve())/10)

	setChargeLimit(testRatedPower / lease.TimerTestDivisor)
	f.advanceTime(3 * time.Second)
	require.Zero(t, f.State.GetUndeliverableReserve(0), "while the test can run")
}
