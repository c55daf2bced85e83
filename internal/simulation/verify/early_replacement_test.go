package verify

import (
	"testing"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// scriptRaiseInCut cuts one site off, and then requests reserve for each site in the north, whose charge is 800 kWh.
// The share of every other site rises by raise before the north has that reserve.
func scriptRaiseInCut(outcome history.Outcome, reserve, raise units.WattHours) func(*scriptedFleet, *scriptedSite) {
	return func(f *scriptedFleet, s *scriptedSite) {
		f.advanceTo(12)
		undoCut := f.cutSites(s)
		f.advanceTick()
		sentAt, others := f.now, f.getOtherRegions()[:2*testRegionSize-1]
		f.setShares(others, initialShare+raise)
		f.advanceTick()
		for _, raised := range f.getNorth() {
			f.addRecord(history.Record{Request: &history.Request{
				ScheduledAt: sentAt, SentAt: sentAt, Outcome: outcome, Version: f.version,
				Reserve: &history.ReserveChange{Site: raised.id, ClientReserve: reserve},
			}})
		}
		f.advanceTo(14)
		undoCut()
		f.setShares(others, initialShare)
	}
}

func TestReplacementOfDisplacedSharesIsNotEarly(t *testing.T) {
	const (
		early = "P2: shares rose by an unexplained"
		// Each share then lacks 54.5 kWh of charge, and still fits the capacity.
		displacingReserve = 700 * kWh
	)
	runCases(t, []historyCase{
		{"displaced shares move", "", scriptRaiseInCut(history.Unknown, displacingReserve, 54*kWh)},
		{"more than those move", early, scriptRaiseInCut(history.Unknown, displacingReserve, 70*kWh)},
		{"the reserve fits beside the share", early, scriptRaiseInCut(history.Unknown, 600*kWh, 54*kWh)},
	})
}
