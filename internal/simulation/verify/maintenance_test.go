package verify

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

func TestMaintenance(t *testing.T) {
	drainAt := func(seconds float64) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, s *scriptedSite) {
			f.advanceTo(12)
			f.sendRequest(history.Saved, history.Request{Service: &history.ServiceChange{Site: s.id}})
			f.advanceTo(seconds)
			f.setShares([]*scriptedSite{s}, 0)
			f.advanceTo(50)
		}
	}
	// A read shows the site as out of service at 13 s, and it charges from 16 s, after a return if isReturned.
	chargeAfterRead := func(isReturned bool) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, s *scriptedSite) {
			f.advanceTo(12)
			f.sendRequest(history.Saved, history.Request{Service: &history.ServiceChange{Site: s.id}})
			f.advanceTo(13)
			s.readSite(history.Read{IsOutOfService: true})
			f.advanceTo(15)
			if isReturned {
				change := history.ServiceChange{Site: s.id, IsInService: true}
				f.sendRequest(history.Saved, history.Request{Service: &change})
			}
			f.advanceTo(16)
			deliverPower([]*scriptedSite{s}, -units.Kilowatt)
			f.advanceTo(17)
			deliverPower([]*scriptedSite{s}, 0)
		}
	}
	// The raise is to 400 kWh from 12 s to 25 s. The site has reserve from the request until seconds.
	raiseUntil := func(reserve units.WattHours, seconds float64) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, s *scriptedSite) {
			raise := history.Raise{Sites: []string{s.id}, Percent: 40, ReadyBy: getInstant(12), Until: getInstant(25)}
			f.sendRequest(history.Saved, history.Request{Raise: &raise})
			s.envelope.ClientReserve = reserve
			f.advanceTo(seconds)
			s.envelope.ClientReserve = initialReserve
			f.advanceTo(62)
		}
	}
	// Every site charges for a raise to 900 kWh against an order. That takes over an hour at rated power.
	chargeForRaise := func(readyIn time.Duration) func(*scriptedFleet, *scriptedSite) {
		return scriptHeldOrder(func(f *scriptedFleet) {
			raise := history.Raise{Percent: 90, ReadyBy: f.now.Add(readyIn), Until: f.now.Add(2 * readyIn)}
			for _, s := range f.sites {
				raise.Sites, s.envelope.ClientReserve = append(raise.Sites, s.id), 660*kWh
			}
			f.sendRequest(history.Saved, history.Request{Raise: &raise})
			f.setShares(f.sites, initialShare)
			f.holdPower(12, -5*megawatt, -10*megawatt)
			for _, s := range f.sites {
				s.envelope.ClientReserve = initialReserve
			}
			deliverPower(f.sites, 0)
		})
	}
	runCases(t, []historyCase{
		{"drained in time", "", drainAt(40)},
		{
			"runs while shown out of service",
			"maintenance: after a read showed it out of service",
			chargeAfterRead(false),
		},
		{"runs after its return", "", chargeAfterRead(true)},
		{"drained late", "maintenance: still has a share", drainAt(44)},
		{"charging for a raise that is due", "", chargeForRaise(time.Hour)},
		{"charging for a raise long before", "tracking: imported", chargeForRaise(18 * time.Hour)},
		{"raised", "", raiseUntil(400*kWh, 26)},
		{"raised too little", "maintenance: expected 399999 Wh", raiseUntil(390*kWh, 26)},
		{"raised too far", "P3: are not the floors saved", raiseUntil(410*kWh, 26)},
		{"raise does not end", "maintenance: after its raise ended", raiseUntil(400*kWh, 58)},
	})
}
