package verify

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// siteScript adds the events of one test case to a fleet and one of its sites.
type siteScript = func(*scriptedFleet, *scriptedSite)

const testRegionSize = 20

// historyCase is a scripted history. expected is "PROMISE: part of the detail", or empty for no violation.
// The script's site is the last of the fleet.
type historyCase struct {
	name, expected string
	script         func(f *scriptedFleet, s *scriptedSite)
}

func checkScript(t *testing.T, script func(f *scriptedFleet, s *scriptedSite)) *Report {
	t.Helper()
	f := newScriptedFleet(testRegionSize)
	script(f, f.sites[len(f.sites)-1])
	report, err := f.checkHistory()
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func runCases(t *testing.T, cases []historyCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			f := newScriptedFleet(testRegionSize)
			c.script(f, f.sites[len(f.sites)-1])
			exact, err := f.checkHistory()
			if err != nil {
				t.Fatal(err)
			}
			promise, detail, expectsViolation := strings.Cut(c.expected, ": ")
			isExpected := func(v Violation) bool {
				return v.Promise == Promise(promise) && strings.Contains(v.Detail, detail)
			}
			isOtherPromise := func(v Violation) bool { return v.Promise != Promise(promise) }
			for _, report := range []*Report{exact, f.checkOnSkewedClocks(t)} {
				if index := strings.IndexAny(detail, "0123456789"); index >= 0 && report != exact {
					detail = detail[:index] // Durations differ by the clock error.
				}
				if violations := report.Violations; slices.ContainsFunc(violations, isExpected) != expectsViolation ||
					slices.ContainsFunc(violations, isOtherPromise) {
					t.Errorf(
						"violations on %d clocks: expected %q, actual %v",
						report.Clocks.Count,
						c.expected,
						violations[:min(3, len(violations))],
					)
				}
			}
		})
	}
}

func TestSiteFloor(t *testing.T) {
	// 180 kW is 50 Wh a second.
	dischargeThenKill := func(timeout time.Duration) siteScript {
		return func(f *scriptedFleet, s *scriptedSite) {
			s.injectCharge(initialFloor + 251)
			s.commandBattery(180*units.Kilowatt, timeout)
			undoKill := f.startFault(history.Fault{Action: history.KillSites}, s)
			f.advanceTo(10)
			undoKill()
		}
	}
	runCases(t, []historyCase{
		{"killed controller, safe command", "", dischargeThenKill(5 * time.Second)},
		{"killed controller, unsafe command", "P1: below the active floor", dischargeThenKill(5030 * time.Millisecond)},
		{"deficit between two readings", "P1: below the active floor", func(f *scriptedFleet, s *scriptedSite) {
			f.advanceTo(2)
			s.injectCharge(initialFloor + 55)
			s.commandBattery(ratedPower, time.Second)
			f.advanceTo(3)
			s.commandBattery(-ratedPower, time.Second)
		}},
		{"self-discharge without recharge", "P1: below the active floor", func(f *scriptedFleet, s *scriptedSite) {
			dischargeThenKill(5*time.Second)(f, s)
			f.advanceTo(130)
		}},
		{"pending floor during an earlier command", "", func(f *scriptedFleet, s *scriptedSite) {
			s.commandBattery(ratedPower, 5*time.Second)
			s.requestReserve(history.Saved, 700*kWh)
			f.advanceTo(20)
		}},
		{"discharge under a pending floor", "P1: below the active floor", func(f *scriptedFleet, s *scriptedSite) {
			s.requestReserve(history.Saved, 700*kWh)
			s.commandBattery(-ratedPower, 5*time.Second)
			f.advanceTo(8)
			s.commandBattery(ratedPower, time.Second)
		}},
		{"event and command at one instant", "", func(_ *scriptedFleet, s *scriptedSite) {
			s.advanceBattery()
			s.battery.ChargeWh = 1000
			s.recordBattery(history.EventSetCharge)
			s.commandBattery(-ratedPower, time.Second)
		}},
		{"injected charge below the floor", "", func(_ *scriptedFleet, s *scriptedSite) {
			s.commandBattery(ratedPower, 5*time.Second)
			s.injectCharge(1000)
		}},
	})
}

// removeContingency leaves the fleet with exactly its commitment.
func removeContingency(f *scriptedFleet) {
	f.run.Settings.LargestRegion = false
	f.setShares(f.sites, commitmentPerSite)
}

func TestFleetReserve(t *testing.T) {
	changeCommitment := func(outcome history.Outcome, sharePerSite units.WattHours) siteScript {
		return func(f *scriptedFleet, _ *scriptedSite) {
			removeContingency(f)
			f.sendRequest(outcome, history.Request{Commitment: new(sharePerSite * 3 * testRegionSize)})
			f.advanceTo(10)
			f.setShares(f.sites, sharePerSite)
		}
	}
	runCases(t, []historyCase{
		{"raise before lowering", "", func(f *scriptedFleet, _ *scriptedSite) {
			removeContingency(f)
			f.setShares(f.sites[:1], commitmentPerSite+10)
			f.setShares(f.sites[1:2], commitmentPerSite-10)
		}},
		{"lowering before raise", "P2: enforced reserve 5.999990 MWh", func(f *scriptedFleet, _ *scriptedSite) {
			removeContingency(f)
			f.setShares(f.sites[1:2], commitmentPerSite-10)
			f.setShares(f.sites[:1], commitmentPerSite+10)
		}},
		{"share moved onto the client's energy", "P2: enforced reserve", func(f *scriptedFleet, s *scriptedSite) {
			removeContingency(f)
			s.injectCharge(350_000)
			f.setShares([]*scriptedSite{s}, 2*commitmentPerSite)
			f.setShares(f.sites[:1], 0)
		}},
		{"share precedes a pending base", "", func(f *scriptedFleet, s *scriptedSite) {
			removeContingency(f)
			s.requestReserve(history.Saved, 850*kWh)
		}},
		{"failed battery", "", func(f *scriptedFleet, s *scriptedSite) {
			removeContingency(f)
			s.advanceBattery()
			s.battery.Failed = true
			s.recordBattery(history.EventFail)
		}},
		{"pending commitment", "", changeCommitment(history.Saved, 120*kWh)},
		{"commitment lowered with unknown outcome", "", changeCommitment(history.Unknown, 80*kWh)},
		{"raised commitment given up", "P2: commitment of 7.2", func(f *scriptedFleet, s *scriptedSite) {
			changeCommitment(history.Saved, 120*kWh)(f, s)
			f.advanceTo(40)
			f.setShares(f.sites, 110*kWh)
		}},
		{"commitment shown active before it is held", "P2: commitment of 7.0", func(f *scriptedFleet, _ *scriptedSite) {
			removeContingency(f)
			f.sendRequest(history.Saved, history.Request{Commitment: new(7000 * kWh)})
			f.sendRequest(
				history.Answered,
				history.Request{
					Read: &history.Read{Kind: history.ReadFleet, Auxiliary: true, ActiveCommitment: new(7000 * kWh)},
				},
			)
		}},
		{"confirmed contingency given up", "P2: leased reserve", func(f *scriptedFleet, _ *scriptedSite) {
			undoCut := f.cutSites(f.getNorth()...)
			f.setShares(f.getOtherRegions(), 140*kWh)
			f.advanceTo(32)
			undoCut()
		}},
		{"loss beyond the contingency", "", func(f *scriptedFleet, _ *scriptedSite) {
			undoCut := f.cutSites(f.sites[:testRegionSize+2]...)
			f.advanceTo(32)
			undoCut()
		}},
	})
}

// scriptRegionalCut cuts north from 10 s to 70 s, and replaces its shares at replacementTime.
func scriptRegionalCut(replacementTime float64, releasesSurplus bool) siteScript {
	return func(f *scriptedFleet, _ *scriptedSite) {
		f.advanceTo(10)
		undoCut := f.cutSites(f.getNorth()...)
		if replacementTime < 70 {
			f.advanceTo(replacementTime)
			f.setShares(f.getOtherRegions(), 2*initialShare)
		}
		f.advanceTo(70)
		undoCut()
		if releasesSurplus {
			f.setShares(f.sites, initialShare)
		}
	}
}

func TestAllocation(t *testing.T) {
	runCases(t, []historyCase{
		{"replacement after expiry", "", scriptRegionalCut(46, true)},
		{"replacement before expiry", "P2: before the leases of 20 silent sites", scriptRegionalCut(44, true)},
		{"no replacement", "allocation: not reassigned", scriptRegionalCut(100, true)},
		{"surplus kept", "allocation: surplus", scriptRegionalCut(46, false)},
		{"replacement of an earlier cut during a later one", "", func(f *scriptedFleet, s *scriptedSite) {
			undoFirstCut := f.cutSites(f.getNorth()...)
			f.advanceTo(30)
			undoSecondCut := f.cutSites(s)
			f.advanceTo(37)
			f.setShares(f.getOtherRegions(), 2*initialShare)
			undoFirstCut()
			undoSecondCut()
			f.setShares(f.sites, initialShare)
		}},
	})
}

func TestSavedAndOrdered(t *testing.T) {
	saveWithReplicasDown := func(nodes ...int) siteScript {
		return func(f *scriptedFleet, s *scriptedSite) {
			defer f.startFault(history.Fault{Action: history.KillReplica, Nodes: nodes})()
			s.requestReserve(history.Saved, 300*kWh)
		}
	}
	runCases(t, []historyCase{
		{"older version after a restart", "P3: applied version", func(f *scriptedFleet, s *scriptedSite) {
			s.bootController()
			s.addRecord(history.Record{Apply: &history.Apply{Version: history.Version{1, 1}, AnchorSequence: 1}})
		}},
		{"anchor of another boot", "P3: not of this boot", func(f *scriptedFleet, s *scriptedSite) {
			s.bootController()
			s.envelope.Version = f.version
			s.addRecord(history.Record{Apply: new(s.envelope)})
			f.advanceTo(5)
		}},
		{"saved reserve reverted at the site", "P3: not the floors saved", func(f *scriptedFleet, s *scriptedSite) {
			s.requestReserve(history.Saved, 300*kWh)
			s.envelope.ClientReserve = initialReserve
			f.advanceTo(5)
		}},
		{"previous reserve kept beside a lower one", "", keepReserve(300*kWh, 250*kWh, 10)},
		{"previous reserve kept without end", "P3: has kept floors", keepReserve(300*kWh, 250*kWh, 50)},
		{"another reserve kept than the previous one", "P3: not the floors saved", keepReserve(290*kWh, 250*kWh, 10)},
		{"previous reserve kept beside an unsaved one", "P3: not the floors saved", keepReserve(300*kWh, 240*kWh, 10)},
		{"saved reserve absent from a read", "P3: not linearizable", func(_ *scriptedFleet, s *scriptedSite) {
			s.requestReserve(history.Saved, 300*kWh)
			s.readSite(history.Read{ClientReserve: new(initialReserve)})
		}},
		{"unknown change takes effect late", "", func(f *scriptedFleet, s *scriptedSite) {
			s.requestReserve(history.Unknown, 250*kWh)
			s.requestReserve(history.Saved, 300*kWh)
			s.envelope.ClientReserve = 250 * kWh
			s.readSite(history.Read{ClientReserve: new(250 * kWh)})
			f.advanceTo(5)
		}},
		{"reused log index", "P3: was saved before it was sent", func(f *scriptedFleet, _ *scriptedSite) {
			first := f.sendRequest(history.Saved, history.Request{Rebalance: true})
			f.sendRequest(history.Saved, history.Request{Rebalance: true}).Version = first.Version
		}},
		{"saved order never applied", "P3: never applied", func(f *scriptedFleet, _ *scriptedSite) {
			f.sendRequest(history.Saved, history.Request{Order: &history.Order{}}).Version = history.Version{2, 1}
			f.advanceTo(15)
		}},
		{"saved without a voter and a gateway", "", saveWithReplicasDown(0, 3)},
		{"saved without two voters", "P3: without a majority", saveWithReplicasDown(0, 2)},
	})
}

func TestFallback(t *testing.T) {
	duringCut := func(action history.Action, script siteScript) siteScript {
		return func(f *scriptedFleet, s *scriptedSite) {
			defer f.startFault(history.Fault{Action: action}, s)()
			script(f, s)
			f.advanceTo(40)
		}
	}
	commandAt := func(seconds float64, power units.Watts) siteScript {
		return func(f *scriptedFleet, s *scriptedSite) {
			f.advanceTo(seconds)
			s.commandBattery(power, 5*time.Second)
		}
	}
	// shaveLoad runs each of powers in fallback, for timeout or until the next starts a second later.
	shaveLoad := func(load, limit units.Watts, timeout time.Duration, powers ...units.Watts) siteScript {
		return func(f *scriptedFleet, s *scriptedSite) {
			s.load, s.envelope.HasImportLimit, s.envelope.ImportLimit = load, true, limit
			f.advanceTo(6)
			duringCut(history.IsolateSites, func(f *scriptedFleet, s *scriptedSite) {
				for index, power := range powers {
					f.advanceTo(37 + float64(index))
					s.commandBattery(power, timeout)
				}
			})(f, s)
		}
	}
	runCases(t, []historyCase{
		{
			"late fallback",
			"P4: not in fallback",
			duringCut(history.IsolateSites, func(_ *scriptedFleet, s *scriptedSite) { s.leaseEnd = getInstant(30.1) }),
		},
		{"paused controller", "", duringCut(history.PauseSites, commandAt(1, ratedPower))},
		{
			"command outlasts the lease",
			"P4: without a live lease",
			duringCut(history.IsolateSites, commandAt(26, ratedPower)),
		},
		{
			"charge setpoint in fallback",
			"P4: without a live lease",
			duringCut(history.IsolateSites, commandAt(32, -ratedPower)),
		},
		{"peak shaving in fallback", "", shaveLoad(ratedPower*101/100, 0, time.Second, ratedPower)},
		{"export in fallback", "P4: exported in fallback", shaveLoad(ratedPower*99/100, 0, time.Second, ratedPower)},
		{
			"discharge below the limit",
			"P4: traded in fallback: it discharged",
			shaveLoad(2*ratedPower, ratedPower*101/100, time.Second, ratedPower),
		},
		{
			"recharge after peak shaving",
			"",
			shaveLoad(2*ratedPower, ratedPower*99/100, time.Second, ratedPower, -ratedPower/2),
		},
		{
			"charge without peak shaving",
			"P4: traded in fallback: it charged",
			shaveLoad(0, ratedPower, time.Second, -ratedPower),
		},
		{
			"long command in fallback",
			"P4: ran one command",
			shaveLoad(2*ratedPower, ratedPower*99/100, 6*time.Second, ratedPower),
		},
		{"recharge in fallback", "", duringCut(history.IsolateSites, func(f *scriptedFleet, s *scriptedSite) {
			s.injectCharge(initialFloor + 300)
			commandAt(32, -ratedPower)(f, s)
		})},
		{"discharge in hold", "P4: without a live lease", func(f *scriptedFleet, s *scriptedSite) {
			s.bootController()
			commandAt(2, ratedPower)(f, s)
		}},
		{
			"expired envelope",
			"P4: expired envelope",
			duringCut(history.DelaySites, func(f *scriptedFleet, s *scriptedSite) {
				f.advanceTo(31)
				s.envelope.Version = f.version
				s.addRecord(history.Record{Apply: new(s.envelope)})
			}),
		},
		{
			"lease renewed during a cut",
			"P4: after it was cut off",
			duringCut(history.IsolateSites, func(f *scriptedFleet, s *scriptedSite) {
				s.cutCount--
				f.advanceTo(11)
				s.cutCount++
			}),
		},
	})
}

func TestLoweringsAndRefusals(t *testing.T) {
	// The request concerns the last site and is sent at 20 s, while the sites from first to last are cut.
	requestDuringCut := func(first, last int, outcome history.Outcome, reserve units.WattHours) siteScript {
		return func(f *scriptedFleet, s *scriptedSite) {
			defer f.cutSites(f.sites[first:last]...)()
			f.advanceTo(20)
			s.requestReserve(outcome, reserve)
		}
	}
	refuseAfterRestart := func(disk string) siteScript {
		return func(f *scriptedFleet, _ *scriptedSite) {
			defer f.startFault(history.Fault{Action: history.KillReplica, Nodes: []int{0}})()
			f.startFault(history.Fault{Action: history.KillReplica, Nodes: []int{1}, Disk: disk})()
			f.advanceTo(20)
			f.sendRequest(history.Refused, history.Request{Order: &history.Order{}})
			f.advanceTick()
		}
	}
	refuseAfterCut := func(seconds float64) siteScript {
		return func(f *scriptedFleet, s *scriptedSite) {
			requestDuringCut(0, 7, history.Refused, 100*kWh)(f, s)
			f.advanceTo(20 + seconds)
			s.requestReserve(history.Refused, 100*kWh)
		}
	}
	runCases(t, []historyCase{
		{"lowering saved with 10% cut", "", requestDuringCut(0, 6, history.Saved, 100*kWh)},
		{
			"lowering refused with 10% cut",
			"refusal: was refused without",
			requestDuringCut(0, 6, history.Refused, 100*kWh),
		},
		{"lowering saved in a split", "P4: a lowering, was saved", requestDuringCut(0, 7, history.Saved, 100*kWh)},
		{"raise saved in a split", "", requestDuringCut(0, 7, history.Saved, 300*kWh)},
		{"raise refused in a split", "refusal: was refused without", requestDuringCut(0, 7, history.Refused, 300*kWh)},
		{"raise beyond capacity refused", "", requestDuringCut(0, 0, history.Refused, 995*kWh)},
		{
			"lowering of a silent site saved",
			"P4: a lowering, was saved",
			requestDuringCut(59, 60, history.Saved, 100*kWh),
		},
		{"lowering of a silent site refused", "", requestDuringCut(59, 60, history.Refused, 100*kWh)},
		{"refusal 9 s after a split", "", refuseAfterCut(9)},
		{"refusal 11 s after a split", "refusal: was refused without", refuseAfterCut(11)},
		{"lowering saved in a regional split", "P4: a lowering, was saved", func(f *scriptedFleet, s *scriptedSite) {
			f.run.Settings.SplitFleetPercent = 50
			requestDuringCut(0, 11, history.Saved, 100*kWh)(f, s)
		}},
		{"lowering sent before the split", "", func(f *scriptedFleet, s *scriptedSite) {
			defer f.cutSites(f.getNorth()...)()
			s.requestReserve(history.Saved, 100*kWh).SentAt = getInstant(0.99)
		}},
		{"commitment lowered in a split of two cuts", "P4: the commitment", func(f *scriptedFleet, _ *scriptedSite) {
			defer f.cutSites(f.sites[:4]...)()
			defer f.cutSites(f.sites[3:7]...)()
			f.sendRequest(history.Saved, history.Request{Commitment: new(f.run.Commitment - 1)})
		}},
		{"share lowered in a split", "P4: the share was lowered", func(f *scriptedFleet, s *scriptedSite) {
			defer f.cutSites(f.getNorth()...)()
			f.advanceTo(15)
			f.setShares([]*scriptedSite{s}, initialShare-1)
		}},
		{"order refused while an emptied voter waits for a dead one", "", refuseAfterRestart("empty")},
		{"order refused after a voter restarted intact", "refusal: the order", refuseAfterRestart("intact")},
		{"order refused long after one kill", "refusal: the order", func(f *scriptedFleet, _ *scriptedSite) {
			defer f.startFault(history.Fault{Action: history.KillReplica, Nodes: []int{0}})()
			f.advanceTo(20)
			f.sendRequest(history.Refused, history.Request{Order: &history.Order{}})
			f.advanceTick()
		}},
	})
}

func TestStaleness(t *testing.T) {
	// The fault starts at 1 s and the read is sent at 11 s. Reading 2 was produced at 0 s.
	readDuring := func(fault history.Fault, shown ...history.ShownReading) siteScript {
		return func(f *scriptedFleet, s *scriptedSite) {
			defer f.startFault(fault, s)()
			f.advanceTo(10.9)
			s.readSite(history.Read{Shown: append([]history.ShownReading{}, shown...)})
		}
	}
	cut, fresh := history.Fault{
		Action: history.IsolateSites,
	}, history.ShownReading{
		UnixMilli: 1,
		Staleness: time.Second,
	}
	runCases(t, []historyCase{
		{"exact staleness", "", readDuring(cut, history.ShownReading{UnixMilli: 1, Staleness: 10 * time.Second})},
		{"fresh status of a cut site", "P5: at least 10s old", readDuring(cut, fresh)},
		{
			"fresh status in a downlink cut",
			"",
			readDuring(history.Fault{Action: history.IsolateSites, Direction: "downlink"}, fresh),
		},
		{
			"transit delay ignored",
			"P5: at least 3.9s old",
			readDuring(history.Fault{Action: history.DelaySites, Delay: 4 * time.Second}, fresh),
		},
		{
			"understated stored reading",
			"P5: at least 11s old",
			readDuring(cut, history.ShownReading{BootID: 1, Sequence: 2, UnixMilli: 1, Staleness: 10 * time.Second}),
		},
		{
			"unknown reading",
			"P5: never produced",
			readDuring(cut, history.ShownReading{BootID: 9, Sequence: 2, UnixMilli: 1}),
		},
		{"no timestamp", "P5: timestamp 0", readDuring(cut, history.ShownReading{Staleness: time.Minute})},
		{"no observation", "P5: no observation", readDuring(cut)},
	})
}

func TestRegionStaleness(t *testing.T) {
	// The north is cut off at 1 s. The read is sent at 11 s.
	readRegion := func(staleness time.Duration) siteScript {
		return func(f *scriptedFleet, _ *scriptedSite) {
			defer f.startFault(history.Fault{Action: history.IsolateSites}, f.getNorth()...)()
			f.advanceTo(10.9)
			shown := []history.ShownReading{{UnixMilli: 1, Staleness: staleness, ReportingCount: 1, Region: "north"}}
			f.sendRequest(history.Answered, history.Request{Read: &history.Read{Kind: history.ReadFleet, Shown: shown}})
		}
	}
	runCases(t, []historyCase{
		{"exact", "", readRegion(10 * time.Second)},
		{"understated", "P5: a fleet read showed staleness 2s", readRegion(2 * time.Second)},
	})
}

func TestFleetSummaryStaleness(t *testing.T) {
	// One site is cut off at 1 s and another at 8 s. The read is sent at 11 s.
	readSummary := func(omittedCount int, staleness time.Duration) siteScript {
		return func(f *scriptedFleet, s *scriptedSite) {
			defer f.startFault(history.Fault{Action: history.IsolateSites}, s)()
			f.advanceTo(8)
			defer f.startFault(history.Fault{Action: history.IsolateSites}, f.sites[0])()
			f.advanceTo(10.9)
			shown := history.ShownReading{
				UnixMilli:      1,
				Staleness:      staleness,
				ReportingCount: len(f.sites) - omittedCount,
			}
			f.sendRequest(
				history.Answered,
				history.Request{Read: &history.Read{Kind: history.ReadFleet, Shown: []history.ShownReading{shown}}},
			)
		}
	}
	runCases(t, []historyCase{
		{"exact staleness of all sites", "", readSummary(0, 10*time.Second)},
		{"understated for all sites", "P5: a fleet read showed staleness 9.9s", readSummary(0, 9900*time.Millisecond)},
		{"exact staleness without the oldest site", "", readSummary(1, 3*time.Second)},
		{"understated without the oldest site", "P5: a fleet read showed staleness 2s", readSummary(1, 2*time.Second)},
		{"connected sites only", "", readSummary(2, 0)},
	})
}

func TestNoDoubleCount(t *testing.T) {
	editStored := func(edit func(*history.Stored)) siteScript {
		return func(f *scriptedFleet, s *scriptedSite) {
			s.commandBattery(ratedPower, time.Second)
			f.finishRun()
			edit(f.records[len(f.records)-1].Stored)
		}
	}
	// Readings 0 and 1 are confirmed before the cut, and readings 2 to 4 are not.
	loseAtKill := func(disk string, index int) siteScript {
		return func(f *scriptedFleet, s *scriptedSite) {
			defer f.cutSites(s)()
			f.advanceTo(7)
			f.startFault(history.Fault{Action: history.KillSites, Disk: disk}, s)()
			s.readings = slices.Delete(s.readings, index, index+1)
		}
	}
	runCases(t, []historyCase{
		{
			"lost reading",
			"P6: is lost",
			editStored(func(stored *history.Stored) { stored.Readings = stored.Readings[1:] }),
		},
		{
			"duplicated reading",
			"P6: is duplicated",
			editStored(func(stored *history.Stored) { stored.Readings = append(stored.Readings, stored.Readings[0]) }),
		},
		{"altered reading", "P6: differs", editStored(func(stored *history.Stored) { stored.Readings[0].Charge++ })},
		{
			"unknown reading",
			"P6: never produced",
			editStored(func(stored *history.Stored) { stored.Readings[0].BootID++ }),
		},
		{"total off by 1 Wh", "P6: by 1 Wh", editStored(func(stored *history.Stored) { stored.Totals.Discharged++ })},
		{"failed read-back", "convergence: not read back", editStored(func(stored *history.Stored) {
			*stored = history.Stored{}
		})},
		{"no totals", "P6: no energy totals", editStored(func(stored *history.Stored) { stored.Totals = nil })},
		{
			"register differs from the meter",
			"P6: by 40 Wh",
			func(_ *scriptedFleet, s *scriptedSite) { s.battery.ChargedWh += 40 },
		},
		{"meter reset", "", func(f *scriptedFleet, s *scriptedSite) {
			s.commandBattery(ratedPower, 5*time.Second)
			f.advanceTo(3)
			s.advanceBattery()
			s.battery.MeterEpoch, s.battery.DischargedWh = 7, 0
			s.recordBattery(history.EventMeterReset)
		}},
		{"unconfirmed reading on a wiped disk", "", loseAtKill("empty", 3)},
		{"confirmed reading on a wiped disk", "P6: is lost", loseAtKill("empty", 1)},
		{"unconfirmed reading on an intact disk", "P6: is lost", loseAtKill("", 3)},
		{"reading interrupted by the kill", "", loseAtKill("", 4)},
	})
}

func TestLiveness(t *testing.T) {
	withholdRenewal := func(f *scriptedFleet, s *scriptedSite) {
		s.cutCount++
		f.advanceTo(6)
		s.cutCount--
		f.advanceTo(10)
	}
	runCases(t, []historyCase{
		{"one missed renewal", "renewal: not renewed for 10s", withholdRenewal},
		{"one missed renewal in a failover", "", func(f *scriptedFleet, s *scriptedSite) {
			defer f.startFault(history.Fault{Action: history.PauseReplica, Nodes: []int{0}})()
			withholdRenewal(f, s)
		}},
		{
			"no lease at the end",
			"convergence: no live lease",
			func(_ *scriptedFleet, s *scriptedSite) { s.bootController() },
		},
		{"feasible order never delivered", offTarget, func(f *scriptedFleet, _ *scriptedSite) {
			f.placeOrder(history.Order{Power: units.Megawatt})
			f.advanceTo(15)
		}},
		{"order needs charge within the deadband", "", func(f *scriptedFleet, _ *scriptedSite) {
			for _, s := range f.getNorth() {
				s.injectCharge(initialFloor + 560)
			}
			f.placeOrder(history.Order{Region: "north", Power: 500 * units.Kilowatt})
			f.advanceTo(20)
		}},
		{"runner failure", "trigger: never fired", func(f *scriptedFleet, _ *scriptedSite) {
			f.addRecord(history.Record{Failure: &history.Failure{Promise: "trigger", Detail: "never fired"}})
		}},
	})
}

func TestSampleLiesWithinItsStep(t *testing.T) {
	recordedAt := units.Instant(10 * time.Second)
	for stepMillis, expectedStart := range map[int64]units.Instant{
		0: recordedAt, 3000: units.Instant(7 * time.Second),
	} {
		produced := reading{
			Reading:    history.Reading{BootID: 1, Sequence: 1, StepMillis: stepMillis},
			producedAt: recordedAt,
		}
		actual := new(site).getSampleTimes(packReadings([]reading{produced}).unpack().findReading(1, 1))
		require.Equal(t, interval{expectedStart, recordedAt}, actual)
	}
}

// keepReserve lowers a reserve from 300 to 250 kWh. Up to endSecond the site enforces kept, and names stated as the
// saved reserve.
func keepReserve(kept, stated units.WattHours, endSecond float64) func(*scriptedFleet, *scriptedSite) {
	return func(f *scriptedFleet, s *scriptedSite) {
		s.requestReserve(history.Saved, 300*kWh)
		f.advanceTo(5)
		s.envelope.Saved = &history.SavedFloors{MakerMinimum: s.envelope.MakerMinimum, ClientReserve: stated}
		f.sendRequest(history.Saved,
			history.Request{Reserve: &history.ReserveChange{Site: s.id, ClientReserve: 250 * kWh}})
		s.envelope.ClientReserve = kept
		s.applyEnvelope()
		f.advanceTo(endSecond)
		s.envelope.ClientReserve, s.envelope.Saved = 250*kWh, nil
		f.advanceTo(endSecond + 10)
	}
}
