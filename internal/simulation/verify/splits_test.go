package verify

import (
	"testing"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

func TestSplitByShare(t *testing.T) {
	// Three of 60 sites are cut off. With 400 kWh each they hold 12% of all shares, and with 300 kWh 9.3%.
	lowerDuringCut := func(share units.WattHours, outcome history.Outcome) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, s *scriptedSite) {
			f.setShares(f.sites[:3], share)
			f.advanceTo(12)
			undoCut := f.cutSites(f.sites[:3]...)
			f.advanceTo(13)
			s.requestReserve(outcome, 100*kWh)
			f.advanceTo(14)
			undoCut()
			f.setShares(f.sites[:3], initialShare)
		}
	}
	runCases(t, []historyCase{
		{"saved above 10%", "P4: a lowering, was saved", lowerDuringCut(400*kWh, history.Saved)},
		{"refused above 10%", "", lowerDuringCut(400*kWh, history.Refused)},
		{"refused above 10%, just after the start", "", func(f *scriptedFleet, s *scriptedSite) {
			f.setShares(f.sites[:3], 400*kWh)
			defer f.setShares(f.sites[:3], initialShare)
			defer f.cutSites(f.sites[:3]...)()
			f.advanceTo(13)
			s.requestReserve(history.Refused, 100*kWh)
		}},
		{"saved below 10%", "", lowerDuringCut(300*kWh, history.Saved)},
		{"refused below 10%", "refusal: was refused without", lowerDuringCut(300*kWh, history.Refused)},
	})
}

func TestDecommissions(t *testing.T) {
	retireSite := func(f *scriptedFleet, s *scriptedSite) {
		f.sendRequest(
			history.Saved,
			history.Request{Decommission: &history.Decommission{Site: s.id, IsRetirement: true}},
		)
		s.cutCount++
		f.advanceTo(40)
	}
	runCases(t, []historyCase{
		{"retired site stays without a lease", "", retireSite},
		{"retirement gives up the commitment", "P2: enforced reserve", func(f *scriptedFleet, s *scriptedSite) {
			removeContingency(f)
			retireSite(f, s)
		}},
		{"leased site retired in a split", "P4: a lowering, was saved", func(f *scriptedFleet, s *scriptedSite) {
			defer f.cutSites(f.sites[:7]...)()
			retireSite(f, s)
		}},
		{"revocation refused", "refusal: was refused without", func(f *scriptedFleet, s *scriptedSite) {
			f.sendRequest(history.Refused, history.Request{Decommission: &history.Decommission{Site: s.id}})
		}},
	})
}
