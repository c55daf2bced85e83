package round

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
)

func TestKnownIssueOrderUnderALowLimitMovesMostSites(t *testing.T) {
	f := newPooledFleet(t)
	limit := units.Watts(len(f.sites)) * testRatedPower * 15 / 100
	f.assertOutcome(newFleetLimit(limit), "")
	f.advanceTime(2 * time.Second)
	movedCount := f.countSetpoints(newFleetOrder(limit * 2 / 3))
	f.assertPower(len(f.sites), limit*2/3)
	expectedfailure.Run(t, "moved sites", func(t require.TestingT) {
		require.Less(t, movedCount, len(f.sites)/2, "moved sites, for a tenth of the rated power")
	})
}

func TestKnownIssueNewLimitOfOneSiteCopiesTheRowsOfAllSites(t *testing.T) {
	f := newScaledFleet(t, 25)
	f.assertOutcome(newFleetLimit(4*units.Megawatt), "")
	change := newLimit(testRatedPower/2, testRatedPower/2)
	change.Key, change.SetLimit.Name, change.SetLimit.Scope = "one", "one", scopetree.Scope{SiteID: "site-0"}
	command := newCommand(fleet.KindOperator, f.GetView(f.getTime()))
	command.Requests = []fleet.Request{{Change: change}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.State.Apply(f.index+1, f.term, command)
	runtime.ReadMemStats(&after)
	require.Len(t, f.State.Limits.Limits, 2)
	expectedfailure.Run(t, "allocated bytes", func(t require.TestingT) {
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<10), "allocated bytes")
	})
}
