package economics_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/economicstest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// Operators have reported plans that ignore a changed minimum, and no plan at all below the minimum.
func TestReserveRaisedWithinASlotChangesItsSetpoint(t *testing.T) {
	inputs := economicstest.NewInputs(1)
	inputs.Time, inputs.Saved.Terms[0].Tariff = economicstest.Time.Add(4*time.Minute), ""
	economicstest.SetPrices(inputs, 10, 900)
	var replanner economics.Replanner
	planSetpoint := func(floor units.WattHours) units.Watts {
		inputs.Time, inputs.Sites[0].Floor = inputs.Time.Add(time.Minute), floor
		readUsage := economicstest.NewReader(inputs, func(time.Time) (int64, int64) { return 100, 0 })
		return computeSteps(t, &replanner, inputs, readUsage)[0].Plan.Setpoint
	}
	site := inputs.Sites[0]
	require.Equal(t, site.RatedPower, planSetpoint(site.Floor))
	require.Zero(t, planSetpoint(site.Charge), "at the floor")
	require.Negative(t, planSetpoint(site.Charge+site.Capacity/100), "below the floor")
}

// A site without a plan has no demand limit, so one bad sample could set the peak of the month.
func TestLoneInvalidChargeKeepsThePlan(t *testing.T) {
	state := fleet.NewState()
	state.Sites, state.Ledger.Rows = make([]fleet.Site, 1), make([]escrow.Row, 1)
	state.Economics = economicstest.NewInputs(1).Saved
	state.Economics.Revision.Index = 1
	for held, expected := range map[units.WattHours]bool{100_000: true, 0: false} {
		status := wire.Status{Sequence: 1, Flags: wire.FlagChargeInvalid, Held: held}
		status.Anchor.BootID = 1
		view := &round.View{State: state, Records: []contact.StatusRecord{{Node: 1, Status: status}}}
		require.Equal(t, expected, economics.CopyInputs(view, 0, 1).Sites[0].HasStatus, "Held=%d", held)
	}
}
