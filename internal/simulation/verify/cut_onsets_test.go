package verify

import (
	"testing"

	"zephra.example/zephra/internal/history"
)

func TestSlowlyInjectedCutStartsAfterItsLastEnvelope(t *testing.T) {
	// The injection starts at 6.5 s. North steps by 0.5 MW at stepTime, and applies its last envelope at cutTime.
	cutAfterStep := func(stepTime, cutTime float64) func(*scriptedFleet, *scriptedSite) {
		return scriptHeldOrder(func(f *scriptedFleet) {
			f.holdPower(stepTime, megawatt, 2*megawatt)
			f.holdPower(cutTime, 3*megawatt/2, 3*megawatt/2)
			for _, s := range f.getNorth() {
				s.applyEnvelope()
			}
			defer f.startFault(history.Fault{Action: history.IsolateSites, Start: getInstant(6.5)}, f.getNorth()...)()
			f.holdPower(16, 3*megawatt/2, megawatt)
		})
	}
	runCases(t, []historyCase{
		{"step in the last round trip", "", cutAfterStep(7.4, 7.5)},
		{"step at the start of the injection", offTarget, cutAfterStep(6.4, 7.5)},
	})
}
