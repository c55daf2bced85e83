package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
)

// The goals are saved once, and a site that is silent at that time keeps its share until the next rebalance.
func TestKnownIssueRebalanceSkipsASiteThatWasSilentAtItsStart(t *testing.T) {
	f := newTestFleet(t)
	const expensiveSite = 1
	f.setSitePlans(time.Hour)
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment / 2)}}, "")
	f.sites[expensiveSite].isCut = true
	f.advanceTime(6 * time.Second)
	f.assertOutcome(fleet.Change{Rebalance: &fleet.RebalanceStart{}}, "")
	f.advanceTime(time.Second)
	f.sites[expensiveSite].isCut = false
	f.advanceTime(time.Minute)
	require.False(t, f.State.Rebalance.Running)
	expectedfailure.Run(t, "share of the expensive site", func(t require.TestingT) {
		require.Zero(t, f.State.Ledger.Rows[expensiveSite].Granted, "share of the expensive site")
	})
}

// A SunSpec device states no self-discharge, and no sample reveals a loss of less than minReleaseTime.
func TestKnownIssueCallForWholeCommitmentLacksUnstatedSelfDischarge(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	for index := range m.sites {
		m.sites[index].exportedWh = 0
	}
	m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration})
	m.runFor(callTestDuration / 2)
	for index := range m.sites {
		m.sites[index].chargeWh -= 2
	}
	m.runFor(callTestDuration)
	var exportedWh float64
	for _, site := range m.sites {
		exportedWh += site.exportedWh
	}
	expectedfailure.Run(t, "exported energy", func(t require.TestingT) {
		require.GreaterOrEqual(t, exportedWh, float64(callTestCommitment), "exported energy")
	})
}
