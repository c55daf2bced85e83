package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
)

func newFleetLimit(power units.Watts) fleet.Change {
	change := newLimit(power, power)
	change.SetLimit.Scope.Path = ""
	return change
}

// newSlicedFleet returns 160 sites, with one in each part of a pass.
func newSlicedFleet(t *testing.T) *testFleet {
	f := newScaledFleet(t, 4)
	f.ScanLimits = ScanLimits{SiteCount: 1, RoutineInterval: defaultScanLimits.RoutineInterval}
	return f
}

func TestKnownIssueEntriesOfALargeDivisionAreBounded(t *testing.T) {
	f := newSlicedFleet(t)
	var maxGrantCount, maxConfirmationCount int
	f.beforeCommit = func(command *fleet.Command) {
		maxGrantCount = max(maxGrantCount, len(command.Allowances.Grants))
		maxConfirmationCount = max(maxConfirmationCount, len(command.Allowances.Confirmations))
	}
	f.assertOutcome(newFleetLimit(4*units.Megawatt), "")
	f.assertOutcome(newFleetOrder(8*units.Megawatt), "")
	f.advanceTime(3 * time.Second)
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
	f.assertPower(len(f.sites), 4*units.Megawatt)
	expectedfailure.Run(t, "grants", func(t require.TestingT) {
		require.LessOrEqual(t, maxGrantCount, 8, "grants")
	})
}
