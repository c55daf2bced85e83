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

func TestKnownIssueRaisedCommitmentStaysPendingUnderAContinuousOrder(t *testing.T) {
	m := newTightModel(0)
	m.placeOrder(units.Megawatt)
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(2 * m.State.Ledger.Policy.Commitment)})
	m.runFor(commitmentChargeTime + time.Hour)
	expectedfailure.Run(t, "active commitment", func(t require.TestingT) {
		require.Equal(t, m.State.Ledger.Policy.Commitment, m.State.Ledger.ActiveCommitment, "active commitment")
	})
}

// The commitment returns only once no call is active, and no site charges against a call.
func TestKnownIssueLongCallSuspendsTheRefillOfAnother(t *testing.T) {
	m, _, second := newOverlappedRefillModel(t)
	expectedfailure.Run(t, "called energy", func(t require.TestingT) {
		require.LessOrEqual(t, m.State.GetCalledEnergy(), second.GetEnergy(), "called energy")
	})
}

// The first release leaves the lowered commitment met by silent sites, and no later one may cause a deficit (P2).
func TestKnownIssueCallInADeficitLacksItIfSitesWereSilentAtItsStart(t *testing.T) {
	m := newDeficitModel(t)
	m.updateSettings(fleet.SettingsUpdate{AllowsCallInSplit: new(true)})
	m.runFor(3 * time.Second)
	m.setRegionCut(1, true)
	m.setRegionCut(2, true)
	m.runFor(8 * time.Second)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower * 2 / 3, Duration: callTestDuration})
	m.runFor(3 * time.Second)
	m.setRegionCut(1, false)
	m.setRegionCut(2, false)
	m.runFor(callTestDuration + time.Minute)
	expectedfailure.Run(t, "shortfall of the call", func(t require.TestingT) {
		require.Less(t, call.GetFinalShortfall(), call.GetEnergy()/50, "shortfall of the call")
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

// A recovery keeps the higher of the saved and the enforced share, and lowers none until the commitment is set.
func TestKnownIssueSitesChargeAfterARestoreDuringACall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	start := fleet.UnixMilli(m.getTime().Wall.Add(10 * time.Second).UnixMilli())
	m.placeCall(fleet.CallRequest{Power: callTestPower / 2, Duration: callTestDuration, Start: start})
	backup := m.State.Clone()
	m.runFor(callTestDuration / 2)
	for index := range units.SiteIndex(len(m.sites)) {
		m.sites[index].status.InheritedFloors = m.State.GetFloors(index)
	}
	backup.StartEpoch(backup.Version.Epoch + 1)
	m.Restore(backup, m.now)
	m.StartLeading(1, 2, m.now)
	m.runFor(20 * time.Second)
	require.NotNil(t, m.State.Calls.GetActive())
	expectedfailure.Run(t, "power during the call", func(t require.TestingT) {
		require.GreaterOrEqual(t, m.sumPower((*modelSite).getPower), units.Watts(0), "power during the call")
	})
}

// A call gets its own deadline only if that arrives during another call.
func TestKnownIssueOverlappingCallThatEndsBeforeARefillDeadlineMovesIt(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: 20 * time.Second})
	m.placeCall(fleet.CallRequest{Power: units.Kilowatt, Duration: time.Minute})
	m.runFor(2 * time.Minute)
	first, parts := m.State.Calls.Find(1), m.State.ListRefills()
	require.NotEmpty(t, parts)
	expectedfailure.Run(t, "refill deadline", func(t require.TestingT) {
		require.Equal(t, first.End.Add(first.RefillTime), parts[0].Deadline, "refill deadline")
	})
}

// Draining waits only for the site's share, which the call has released.
func TestKnownIssueSiteLeavesServiceWithTheReleaseOfACall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration}).ID
	m.runFor(5 * time.Second)
	m.submitChange(newServiceChange(0, false))
	m.runFor(10 * time.Second)
	expectedfailure.Run(t, "shortfall of the call", func(t require.TestingT) {
		require.Zero(t, m.GetView(m.getTime()).ForecastCalls()[call].Shortfall, "shortfall of the call")
	})
}

// Site 0 has the free charge for the call, but its export limit keeps it from holding the returned shares.
func TestKnownIssueOrderSellsAReleaseThatFreeChargeCannotReplace(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.sites[0].RatedPower = m.State.Ledger.Rows[0].GetReserve().Over(fleet.DefaultCallDuration)
	m.setExportLimit(t, 0, m.sites[0].RatedPower)
	m.sites[0].chargeWh = float64(m.sites[0].Capacity)
	call := *m.placeCall(fleet.CallRequest{Power: m.sites[0].RatedPower / 2, Duration: 12 * time.Hour})
	m.runFor(2 * time.Minute)
	m.submitChange(fleet.Change{EndCall: call.ID})
	m.runFor(time.Minute)
	expectedfailure.Run(t, "called energy", func(t require.TestingT) {
		require.Less(t, m.State.GetCalledEnergy(), call.GetEnergy()/10, "called energy")
	})
}
