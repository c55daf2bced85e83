package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
)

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
