package verify

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// scriptRequestInCut cuts one site off, and then sends a request for each site in the north, whose charge is 800 kWh.
// The share of every other site rises by raise before the north has the requested reserve.
func scriptRequestInCut(
	newRequest func(site string) history.Request,
	raise units.WattHours,
) func(*scriptedFleet, *scriptedSite) {
	return func(f *scriptedFleet, s *scriptedSite) {
		f.advanceTo(12)
		undoCut := f.cutSites(s)
		f.advanceTick()
		sentAt, others := f.now, f.getOtherRegions()[:2*testRegionSize-1]
		f.setShares(others, initialShare+raise)
		f.advanceTick()
		for _, raised := range f.getNorth() {
			request := newRequest(raised.id)
			request.ScheduledAt, request.SentAt, request.Outcome, request.Version = sentAt, sentAt, history.Unknown, f.version
			f.addRecord(history.Record{Request: &request})
		}
		f.advanceTo(14)
		undoCut()
		f.setShares(others, initialShare)
	}
}

func requestReserve(reserve units.WattHours) func(string) history.Request {
	return func(site string) history.Request {
		return history.Request{Reserve: &history.ReserveChange{Site: site, ClientReserve: reserve}}
	}
}

func requestRaise(percent float64, dueIn time.Duration) func(string) history.Request {
	return func(site string) history.Request {
		readyBy := getInstant(12).Add(dueIn)
		return history.Request{
			Raise: &history.Raise{
				Sites:   []string{site},
				Percent: percent,
				ReadyBy: readyBy,
				Until:   readyBy.Add(time.Hour),
			},
		}
	}
}

func TestReplacementOfDisplacedSharesIsNotEarly(t *testing.T) {
	const (
		early = "P2: shares rose by an unexplained"
		// Each share then lacks 54.5 kWh of charge, and still fits the capacity.
		displacingReserve = 700 * kWh
	)
	runCases(t, []historyCase{
		{"displaced shares move", "", scriptRequestInCut(requestReserve(displacingReserve), 54*kWh)},
		{"more than those move", early, scriptRequestInCut(requestReserve(displacingReserve), 70*kWh)},
		{"the reserve fits beside the share", early, scriptRequestInCut(requestReserve(600*kWh), 54*kWh)},
		{"a temporary raise is due", "", scriptRequestInCut(requestRaise(70, time.Minute), 54*kWh)},
		{"a temporary raise is due tomorrow", early, scriptRequestInCut(requestRaise(70, 24*time.Hour), 54*kWh)},
	})
}
