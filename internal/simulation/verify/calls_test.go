package verify

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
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

// North gives 1 MW of an order when its fault begins, at 6 s. A call of 3 MW runs from 8 s to 28 s, without that order.
func TestStandbyCallAfterControllersStop(t *testing.T) {
	// The fault ends at returnSeconds. Until then the other regions give otherPower, and the call runs to endSeconds.
	runCall := func(
		action history.Action, otherPower units.Watts, returnSeconds, endSeconds float64,
	) func(*scriptedFleet, *scriptedSite) {
		return func(f *scriptedFleet, _ *scriptedSite) {
			f.placeOrder(history.Order{Power: 3 * megawatt})
			f.holdPower(6, megawatt, 2*megawatt)
			undoFault := f.startFault(history.Fault{Action: action}, f.getNorth()...)
			f.holdPower(8, 0, 2*megawatt)
			f.placeOrder(history.Order{})
			call := &history.Call{Power: 3 * megawatt, Duration: 20 * time.Second}
			f.sendRequest(history.Saved, history.Request{Call: call})
			f.holdPower(min(returnSeconds, endSeconds), 0, otherPower)
			f.holdPower(returnSeconds, 0, -megawatt)
			undoFault()
			f.holdPower(endSeconds, megawatt, 2*megawatt)
			f.holdPower(40, 0, 0)
		}
	}
	for name, test := range map[string]struct {
		script  func(*scriptedFleet, *scriptedSite)
		isShort bool
	}{
		"paused until its end":                  {runCall(history.PauseSites, 2*megawatt, 30, 29), true},
		"more is missing than paused sites had": {runCall(history.PauseSites, megawatt*18/10, 30, 29), true},
		"killed with evidence":                  {runCall(history.KillSites, 2*megawatt, 30, 29), true},
		"back in time, and made up":             {runCall(history.PauseSites, 2*megawatt, 20, 32.5), false},
		"back in time, and not made up":         {runCall(history.PauseSites, 2*megawatt, 20, 29), true},
	} {
		violations := fmt.Sprint(checkScript(t, test.script).Violations)
		require.Equal(t, test.isShort, strings.Contains(violations, "got only"), "%s: %s", name, violations)
	}
}

// The sites have no free charge, and the call asks for 6 kWh.
func TestStandbyCallForTheWholeCommitment(t *testing.T) {
	const power = 2160 * units.Kilowatt
	for _, test := range []struct {
		commitment units.WattHours
		delivered  units.Watts
		isShort    bool
	}{{6 * kWh, power * 995 / 1000, false}, {6 * kWh, power * 985 / 1000, true}, {7 * kWh, power * 995 / 1000, true}} {
		violations := fmt.Sprint(checkScript(t, func(f *scriptedFleet, _ *scriptedSite) {
			f.run.Commitment = test.commitment
			for _, s := range f.sites {
				s.injectCharge(initialFloor + 500)
			}
			f.holdPower(14.9, 0, 0)
			f.sendRequest(history.Saved, history.Request{Call: &history.Call{Power: power, Duration: 10 * time.Second}})
			f.holdPower(25.1, 0, test.delivered)
			f.holdPower(35, 0, 0)
		}).Violations)
		require.Equal(t, test.isShort, strings.Contains(violations, "got only"), "%+v: %s", test, violations)
	}
}

// An order takes 0.2 kWh, of which the call for the whole commitment lacks a tenth.
func TestOrderGetsNothingOfWhatACallForTheWholeCommitmentMayLack(t *testing.T) {
	const power = 2160 * units.Kilowatt
	violations := checkScript(t, func(f *scriptedFleet, _ *scriptedSite) {
		f.run.Commitment = 6 * kWh
		for _, s := range f.sites {
			s.injectCharge(initialFloor + 500)
		}
		f.holdPower(14.9, 0, 0)
		f.sendRequest(history.Saved, history.Request{Call: &history.Call{Power: power, Duration: 10 * time.Second}})
		f.holdPower(17, 0, power*995/1000)
		f.placeOrder(history.Order{Power: 360 * units.Kilowatt})
		f.holdPower(19, 0, power+360*units.Kilowatt)
		f.placeOrder(history.Order{})
		f.holdPower(25.1, 0, power*995/1000)
		f.holdPower(35, 0, 0)
	}).Violations
	require.Contains(t, fmt.Sprint(violations), "orders took")
}

func TestLoweredCommitmentTakesNothingFromARunningCall(t *testing.T) {
	const power = 2160 * units.Kilowatt
	violations := checkScript(t, func(f *scriptedFleet, _ *scriptedSite) {
		f.run.Commitment = 6 * kWh
		for _, s := range f.sites {
			s.injectCharge(initialFloor + 500)
		}
		f.holdPower(14.9, 0, 0)
		f.sendRequest(history.Saved, history.Request{Call: &history.Call{Power: power, Duration: 10 * time.Second}})
		f.holdPower(20, 0, power*985/1000)
		f.sendRequest(history.Saved, history.Request{Commitment: new(3 * kWh)})
		f.holdPower(25.1, 0, power*985/1000)
		f.holdPower(35, 0, 0)
	}).Violations
	require.Contains(t, fmt.Sprint(violations), "got only")
}

// The call's power starts 0.2 s late, under an order that lasts beyond the call and has no energy.
func TestCallRunsOnBesideASuspendedOrder(t *testing.T) {
	const power = 2160 * units.Kilowatt
	for name, test := range map[string]struct {
		lastPower, laterPower units.Watts
		isShort               bool
	}{
		"the call runs on":              {power, power, false},
		"the call stops":                {power, 0, true},
		"the order resumes":             {power, 2 * power, true},
		"the order ran beside the call": {2 * power, power, true},
	} {
		call := checkScript(t, func(f *scriptedFleet, _ *scriptedSite) {
			f.placeOrder(history.Order{Power: 10 * power})
			f.holdPower(15, 0, 0)
			f.sendRequest(history.Saved, history.Request{Call: &history.Call{Power: power, Duration: 10 * time.Second}})
			f.holdPower(15.3, 0, 0)
			f.holdPower(24, 0, power)
			f.holdPower(25.1, 0, test.lastPower)
			f.holdPower(25.5, 0, test.laterPower)
			f.holdPower(35, 0, 0)
		}).Calls[0]
		require.Equal(t, test.isShort, call.MeteredMWh < call.CalledMWh, "%s: %+v", name, call)
	}
}

// The call's power starts 0.4 s late and ends with its duration. All later discharge is that of an order.
func TestOrderAfterACallIsNoEnergyOfTheCall(t *testing.T) {
	const power = 2160 * units.Kilowatt
	for name, test := range map[string]struct {
		earlierOrder, laterOrder, laterPower units.Watts
		endSeconds                           float64
	}{
		"an order starts":                   {0, power, power, 35},
		"a short order starts":              {0, power, power, 27},
		"a smaller order resumes":           {power * 8 / 10, 0, power * 8 / 10, 35},
		"a larger order resumes at a limit": {10 * power, 0, power * 8 / 10, 35},
	} {
		t.Run(name, func(t *testing.T) {
			violations := checkScript(t, func(f *scriptedFleet, _ *scriptedSite) {
				f.placeOrder(history.Order{Power: test.earlierOrder})
				f.holdPower(15, 0, 0)
				call := &history.Call{Power: power, Duration: 10 * time.Second}
				f.sendRequest(history.Saved, history.Request{Call: call})
				f.holdPower(15.5, 0, 0)
				f.holdPower(24.9, 0, power)
				if test.laterOrder != 0 {
					f.placeOrder(history.Order{Power: test.laterOrder})
				}
				f.holdPower(25.1, 0, power)
				f.holdPower(test.endSeconds, 0, test.laterPower)
				f.placeOrder(history.Order{})
				f.holdPower(40, 0, 0)
			}).Violations
			require.Contains(t, fmt.Sprint(violations), "got only")
		})
	}
}

// A failed battery has left a deficit of 100 kWh for over a minute, when a call for 120 kWh arrives.
func TestCallInAnOldDeficitMayLeaveItUnchanged(t *testing.T) {
	for release, isShort := range map[units.WattHours]bool{2_000: false, 2_500: true} {
		violations := fmt.Sprint(checkScript(t, func(f *scriptedFleet, s *scriptedSite) {
			removeContingency(f)
			s.advanceBattery()
			s.battery.Failed = true
			s.recordBattery(history.EventFail)
			f.advanceTo(70)
			call := &history.Call{Power: 7200 * units.Kilowatt, Duration: time.Minute}
			f.sendRequest(history.Saved, history.Request{Call: call})
			f.setShares(f.sites[:len(f.sites)-1], commitmentPerSite-release)
		}).Violations)
		require.Equal(t, isShort, strings.Contains(violations, "enforced reserve"), "%d Wh: %s", release, violations)
	}
}

// Each call has 60 kWh.
func TestOverlappingCallsMayReleaseTheSumOfTheirEnergies(t *testing.T) {
	for release, isExcess := range map[units.WattHours]bool{2_000: false, 3_000: true} {
		violations := fmt.Sprint(checkScript(t, func(f *scriptedFleet, _ *scriptedSite) {
			for range 2 {
				call := &history.Call{Power: 21_600 * units.Kilowatt, Duration: 10 * time.Second}
				f.sendRequest(history.Saved, history.Request{Call: call})
			}
			f.setShares(f.sites, initialShare-release)
		}).Violations)
		require.Equal(t, isExcess, strings.Contains(violations, "MWh of shares"), "%d Wh: %s", release, violations)
	}
}

// Each call has 60 kWh, and the first releases the energy of both.
func TestLaterCallExcusesNoEarlierRelease(t *testing.T) {
	report := checkScript(t, func(f *scriptedFleet, _ *scriptedSite) {
		call := &history.Call{Power: 21_600 * units.Kilowatt, Duration: 10 * time.Second}
		f.sendRequest(history.Saved, history.Request{Call: call})
		f.setShares(f.sites, initialShare-2_000)
		f.sendRequest(history.Saved, history.Request{Call: call})
	})
	require.Contains(t, fmt.Sprint(report.Violations), "MWh of shares")
}

// During a call in a deficit, the other sites replace the failed battery's share and then give it up again.
func TestCallInAnOldDeficitMayNotRestoreIt(t *testing.T) {
	report := checkScript(t, func(f *scriptedFleet, s *scriptedSite) {
		removeContingency(f)
		s.advanceBattery()
		s.battery.Failed = true
		s.recordBattery(history.EventFail)
		f.advanceTo(70)
		call := &history.Call{Power: 7200 * units.Kilowatt, Duration: time.Minute}
		f.sendRequest(history.Saved, history.Request{Call: call})
		for _, release := range []units.WattHours{2_000, 200, 2_000} {
			f.setShares(f.sites[:len(f.sites)-1], commitmentPerSite-release)
		}
	})
	require.Contains(t, fmt.Sprint(report.Violations), "enforced reserve")
}
