package verify

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

func hasSettlementViolation(t *testing.T, f *scriptedFleet) bool {
	report, err := f.checkHistory()
	require.NoError(t, err)
	return slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Promise == Settlement })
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
