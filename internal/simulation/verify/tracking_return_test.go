package verify

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/simulation/tracking"
)

// scriptLongOutage keeps every site from the center from 6 s to 44 s, so all leases end. The sites are leased again one
// tick later, but deliver no power until idleUntilS.
func scriptLongOutage(action history.Action, idleUntilS float64) func(*scriptedFleet, *scriptedSite) {
	return scriptHeldOrder(func(f *scriptedFleet) {
		undoFaults := []func(){f.cutSites(f.sites...)}
		if action == history.PauseReplica {
			undoFaults = append(undoFaults, f.startFault(history.Fault{Action: action, Nodes: []int{0, 1, 2}}))
		}
		for f.now < f.sites[0].leaseEnd.Add(-tickInterval) {
			for _, s := range f.sites {
				s.commandBattery(3*megawatt/60, f.sites[0].leaseEnd.Sub(f.now))
			}
			f.advanceTick()
		}
		f.advanceTo(44)
		for _, undoFault := range undoFaults {
			undoFault()
		}
		f.advanceTo(idleUntilS)
		f.holdPower(52, megawatt, 2*megawatt)
	})
}

func TestTrackingAfterALongOutage(t *testing.T) {
	runCases(t, []historyCase{
		{"power returns 2.5 s after a cut", "", scriptLongOutage(history.IsolateSites, 46.5)},
		{"power returns 3.5 s after a cut", offTarget, scriptLongOutage(history.IsolateSites, 47.5)},
		{"power returns 2.5 s after the election", "", scriptLongOutage(history.PauseReplica, 48.5)},
		{"power returns 3.5 s after the election", offTarget, scriptLongOutage(history.PauseReplica, 49.5)},
	})
}

func TestReturnFromALongOutageIsExcusedOnlyByTheLapse(t *testing.T) {
	for _, action := range []history.Action{history.IsolateSites, history.PauseReplica} {
		for _, excused := range checkScript(t, scriptLongOutage(action, 45)).Tracking.Excused {
			assert.Equal(t, tracking.LapsedLease, excused.Reason, "%s, from %.1f s", action, excused.StartS)
		}
	}
}
