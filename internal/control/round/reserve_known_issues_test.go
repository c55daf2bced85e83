package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
)

// Serving the call would lower reserves in a split (P4), which only standby_call_in_split permits.
func TestKnownIssueCallInASplitGetsNoShare(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	m.setRegionCut(0, true)
	m.runFor(time.Minute)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower / 4, Duration: callTestDuration})
	m.runFor(10 * time.Second)
	expectedfailure.Run(t, "power of the call", func(t require.TestingT) {
		require.InEpsilon(t, call.Power.KW(), m.sumPower((*modelSite).getPower).KW(), 0.01, "power of the call")
	})
}

// The commitment returns only once no call is active, and no site charges against a call.
func TestKnownIssueLongCallSuspendsTheRefillOfAnother(t *testing.T) {
	m, _, second := newOverlappedRefillModel(t)
	expectedfailure.Run(t, "called energy", func(t require.TestingT) {
		require.LessOrEqual(t, m.State.GetCalledEnergy(), second.GetEnergy(), "called energy")
	})
}

// The commitment outranks a call (D1), so no allocation meets both.
func TestKnownIssueFailedBatteryIsReplacedFromTheEnergyOfACall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	share := m.State.Ledger.Rows[0].GetReserve()
	call := m.placeCall(fleet.CallRequest{Power: callTestPower / 4, Duration: callTestDuration})
	m.runFor(5 * time.Second)
	lostRelease := share - m.State.Ledger.Rows[0].GetReserve()
	m.sites[0].chargeWh, m.sites[0].RatedPower = float64(m.sites[0].ClientReserve), 0
	m.runFor(callTestDuration + time.Minute)
	expectedfailure.Run(t, "shortfall of the call", func(t require.TestingT) {
		require.LessOrEqual(t, call.GetFinalShortfall(), lostRelease, "shortfall of the call")
	})
}
