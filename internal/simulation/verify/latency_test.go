package verify

import (
	"testing"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

func TestChangedApplyLatencyCountsOnlyTheSitesThatAnOrderMoves(t *testing.T) {
	report := checkScript(t, func(f *scriptedFleet, _ *scriptedSite) {
		// Each order moves one site, and the second site gets no envelope for the first.
		for _, s := range f.sites[:2] {
			f.sendRequest(history.Saved, history.Request{Order: &history.Order{Power: 100 * units.Kilowatt}})
			s.envelope.Setpoint = 100 * units.Kilowatt
			s.applyEnvelope()
		}
		deliverPower(f.sites[:1], 100*units.Kilowatt)
	})
	assertEqual(t, "changed sites", Latency{Count: 2, P50: 100, P99: 100, Max: 100}, report.ChangedApply)
	assertEqual(t, "count of all sites", 2*60, report.Apply.Count)
}
