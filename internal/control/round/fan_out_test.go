package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestSmallOrderChangeMovesOneSite(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 4 * units.Megawatt}}, "")
	movedCount := 0
	f.beforeCommit = func(command *fleet.Command) {
		movedCount += len(command.Setpoints)
	}
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 4008 * units.Kilowatt}}, "")
	var power units.Watts
	for _, site := range f.sites {
		power += site.status.Power
	}
	require.Equal(t, 4008*units.Kilowatt, power)
	require.Equal(t, 1, movedCount)
}

func TestFloodOfOrdersSharesRounds(t *testing.T) {
	f := newTestFleet(t)
	roundCount := 0
	f.beforeCommit = func(command *fleet.Command) {
		if len(command.Requests) > 0 {
			roundCount++
		}
	}
	for index := range units.Watts(100) {
		f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: index * 50 * units.Kilowatt}})
		f.advanceTime(testStep)
	}
	f.advanceTime(2 * minFanOutInterval)
	require.EqualValues(t, 100, f.State.Orders.LastID)
	require.LessOrEqual(t, roundCount, int(100*testStep/minFanOutInterval)+fanOutBurst)
	f.assertPower(len(f.sites), 4950*units.Kilowatt)
}
