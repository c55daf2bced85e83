package verify

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/history"
)

func TestStandbyCalls(t *testing.T) {
	// The call asks each site for sitePower for 10 s, which is siteEnergy.
	const sitePower, siteEnergy = 36 * units.Kilowatt, 100
	// runCall lowers each share in contact by release, and makes those sites deliver factor times the call for seconds.
	runCall := func(
		f *scriptedFleet, sites []*scriptedSite, release units.WattHours, factor units.Watts, seconds float64,
	) {
		power := sitePower * units.Watts(len(f.sites))
		f.sendRequest(history.Saved, history.Request{Call: &history.Call{Power: power, Duration: 10 * time.Second}})
		f.setShares(sites, initialShare-release)
		for start, elapsed := f.now.Sub(runStart).Seconds(), 1.0; elapsed <= seconds; elapsed++ {
			for _, s := range sites {
				s.commandBattery(factor*power/units.Watts(len(sites)), time.Second)
			}
			f.advanceTo(start + elapsed)
		}
		f.setShares(sites, initialShare)
		f.advanceTo(f.now.Sub(runStart).Seconds() + 16 - seconds)
	}
	callFleet := func(release units.WattHours, seconds float64) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, _ *scriptedSite) { runCall(f, f.sites, release, 1, seconds) }
	}
	callInSplit := func(isAllowed bool) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, _ *scriptedSite) {
			f.run.Settings.AllowsCallInSplit = isAllowed
			defer f.cutSites(f.getNorth()...)()
			f.advanceTo(f.now.Sub(runStart).Seconds() + 8)
			runCall(f, f.getOtherRegions(), siteEnergy, 1, 11)
		}
	}
	runCases(t, []historyCase{
		{"delivered", "", callFleet(siteEnergy, 11)},
		{"too much released", "P6: released 0.060000 MWh of shares for 0.006000", callFleet(10*siteEnergy, 11)},
		{"ended early", "P2: got only 0.005400 of its 0.006000 MWh", callFleet(siteEnergy, 9)},
		{"traded", "P6: orders took", func(f *scriptedFleet, _ *scriptedSite) {
			f.placeOrder(history.Order{Power: sitePower * units.Watts(len(f.sites)), Duration: 9 * time.Second})
			runCall(f, f.sites, siteEnergy, 2, 9)
		}},
		{"in a split", "P4: during a split", callInSplit(false)},
		{"in a split with the setting", "", callInSplit(true)},
	})
}
