package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
)

// The released energy is free charge, so the higher reserves are active at once, and outrank the call (D1).
func TestKnownIssueReserveRaisedDuringACallTakesItsEnergy(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration / 10}).ID
	m.runFor(5 * time.Second)
	var change fleet.Change
	for _, site := range m.sites {
		reserve := &fleet.Amount{Energy: site.ClientReserve + 2*units.KilowattHour}
		change.SetReserves = append(change.SetReserves, fleet.ReserveUpdate{Site: site.ID, ClientReserve: reserve})
	}
	m.submitChange(change)
	m.runFor(callTestDuration/10 + time.Minute)
	shortfall := m.State.Calls.Find(call).GetFinalShortfall()
	expectedfailure.Run(t, "shortfall of the call", func(t require.TestingT) {
		require.Less(t, shortfall, callTestCommitment/1000, "shortfall of the call")
	})
}
