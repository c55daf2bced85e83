package verify

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/simulation/history"
)

func hasSettlementViolation(t *testing.T, f *scriptedFleet) bool {
	report, err := f.checkHistory()
	require.NoError(t, err)
	return slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Promise == Settlement })
}

// The sale of 30 kWh is settled twice.
func TestKnownIssueSettlementIsUncheckedAfterAClockStep(t *testing.T) {
	isReported := func(stepsClock bool) bool {
		f := newScriptedFleet(testRegionSize)
		saleScript{trades: listTrades(60*kWh, 10*kWh)}.run(f, nil)
		if stepsClock {
			f.startFault(history.Fault{Action: history.StepClock, Offset: time.Second, Nodes: []int{0}})()
		}
		return hasSettlementViolation(t, f)
	}
	require.True(t, isReported(false))
	actual := isReported(true)
	expectedfailure.Run(t, "violation of the settlement", func(t require.TestingT) {
		require.True(t, actual, "violation of the settlement")
	})
}

// The sale of 30 kWh gets 570 Wh of the signal's energy.
func TestKnownIssueSaleThatIsSettledTwoPercentOffPasses(t *testing.T) {
	f := newScriptedFleet(testRegionSize)
	saleScript{trades: listTrades(30*kWh+570, 10*kWh-570)}.run(f, nil)
	actual := hasSettlementViolation(t, f)
	expectedfailure.Run(t, "violation of the settlement", func(t require.TestingT) {
		require.True(t, actual, "violation of the settlement")
	})
}
