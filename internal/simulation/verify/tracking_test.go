package verify

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

const (
	megawatt  = units.Megawatt
	offTarget = "tracking: off a feasible target"
)

// holdPower runs north at northPower, and the other regions at otherPower together, until seconds.
func (f *scriptedFleet) holdPower(seconds float64, northPower, otherPower units.Watts) {
	for f.now < getInstant(seconds) {
		deliverPower(f.getNorth(), northPower)
		deliverPower(f.getOtherRegions(), otherPower)
		f.advanceTick()
	}
}

// scriptHeldOrder meets an order of 3 MW until 6 s, runs script, and meets it again.
func scriptHeldOrder(script func(*scriptedFleet)) func(*scriptedFleet, *scriptedSite) {
	return func(f *scriptedFleet, _ *scriptedSite) {
		f.placeOrder(history.Order{Power: 3 * megawatt})
		f.holdPower(6, megawatt, 2*megawatt)
		script(f)
		f.placeOrder(history.Order{Power: 3 * megawatt})
		deliverPower(f.sites, 3*megawatt)
	}
}

// scriptFault applies action to north, or to two voters, from 6 s to 16 s. A nonzero order is sent at its start.
func scriptFault(action history.Action, order, northPower, otherPower units.Watts) func(*scriptedFleet, *scriptedSite) {
	return scriptHeldOrder(func(f *scriptedFleet) {
		outcome := history.Saved
		if action == history.PauseReplica {
			outcome = history.Refused
			defer f.startFault(history.Fault{Action: action, Nodes: []int{0, 1}})()
		} else {
			defer f.startFault(history.Fault{Action: action}, f.getNorth()...)()
		}
		sent := history.Request{
			ScheduledAt: f.now, SentAt: f.now, Outcome: outcome, Version: f.version,
			Order: &history.Order{Power: order},
		}
		f.holdPower(16, northPower, otherPower)
		if order != 0 {
			f.addRecord(history.Record{Request: &sent})
		}
	})
}

// scriptKill kills the north, whose power no other site takes. part is its offline timetable, or nil.
func scriptKill(hasProxy bool, part *history.OfflineTimetable) func(*scriptedFleet, *scriptedSite) {
	return func(f *scriptedFleet, first *scriptedSite) {
		f.sendRequest(history.Unknown, history.Request{Schedule: &history.Schedule{
			Start: getInstant(900), Interval: time.Minute, Powers: []units.Watts{1}, OfflineDuration: time.Minute,
		}})
		for _, s := range f.getNorth() {
			s.envelope.Offline, s.hasProxy = part, hasProxy
			s.bootController()
			s.applyEnvelope()
		}
		scriptFault(history.KillSites, 0, 0, 2*megawatt)(f, first)
	}
}

func TestTrackingInFaults(t *testing.T) {
	offlinePart := &history.OfflineTimetable{End: 59 * time.Second, MaxPower: megawatt}
	runCases(t, []historyCase{
		{"cut sites keep their power", "", scriptFault(history.IsolateSites, 0, megawatt, 2*megawatt)},
		{"cut sites drop their power", offTarget, scriptFault(history.IsolateSites, 0, 0, 2*megawatt)},
		{"cut sites are replaced early", offTarget, scriptFault(history.IsolateSites, 0, megawatt, 3*megawatt)},
		{"new order needs the cut sites", "", scriptFault(history.IsolateSites, 14*megawatt, megawatt, 10*megawatt)},
		{"other sites could do more", offTarget, scriptFault(history.IsolateSites, 14*megawatt, megawatt, 9*megawatt)},
		{"power drops without a quorum", offTarget, scriptFault(history.PauseReplica, 0, 0, 0)},
		{"new order without a quorum", "", scriptFault(history.PauseReplica, 5*megawatt, megawatt, 2*megawatt)},
		{"paused sites stop", "", scriptFault(history.PauseSites, 0, 0, 2*megawatt)},
		{"more is missing than paused sites had", offTarget, scriptFault(history.PauseSites, 0, 0, megawatt*19/10)},
		{"killed sites are not replaced", offTarget, scriptFault(history.KillSites, 0, 0, 2*megawatt)},
		{"killed sites behind a proxy are not replaced", offTarget, scriptKill(true, nil)},
		{"killed sites with offline parts are not replaced", offTarget, scriptKill(false, offlinePart)},
		{"killed sites behind a proxy keep their offline parts", "", scriptKill(true, offlinePart)},
		{"sites are killed behind a cut", "", scriptHeldOrder(func(f *scriptedFleet) {
			defer f.startFault(history.Fault{Action: history.KillSites}, f.getNorth()...)()
			defer f.cutSites(f.getNorth()...)()
			f.holdPower(16, 0, 2*megawatt)
		})},
		{"paused sites are not replaced after their leases", offTarget, scriptHeldOrder(func(f *scriptedFleet) {
			defer f.startFault(history.Fault{Action: history.PauseSites}, f.getNorth()...)()
			f.holdPower(38, 0, 2*megawatt)
		})},
		{"known start is missed without a quorum", offTarget, scriptHeldOrder(func(f *scriptedFleet) {
			f.placeOrder(history.Order{Power: 6 * megawatt, Start: getInstant(12)})
			f.holdPower(10, megawatt, 2*megawatt)
			defer f.startFault(history.Fault{Action: history.PauseReplica, Nodes: []int{0, 1}})()
			f.holdPower(16, megawatt, 2*megawatt)
		})},
	})
}

func TestTrackingWithAReceiptInTransit(t *testing.T) {
	// North steps by 0.5 MW at 7 s. From the cut on, the fleet misses its order by shortfall.
	cutAfterStep := func(seconds float64, shortfall units.Watts) func(*scriptedFleet, *scriptedSite) {
		return scriptHeldOrder(func(f *scriptedFleet) {
			f.holdPower(7, megawatt, 2*megawatt)
			f.holdPower(seconds, 3*megawatt/2, 3*megawatt/2)
			defer f.cutSites(f.getNorth()...)()
			f.holdPower(16, 3*megawatt/2, 3*megawatt/2-shortfall)
		})
	}
	runCases(t, []historyCase{
		{"error of that step", "", cutAfterStep(7.1, megawatt/2)},
		{"larger error", offTarget, cutAfterStep(7.1, megawatt*6/10)},
		{"cut after one round trip", offTarget, cutAfterStep(7.3, megawatt/2)},
	})
}

// scriptRaisedCommitment runs each region at regionPower, under an order and a commitment above all free charge.
func scriptRaisedCommitment(regionPower units.Watts) func(*scriptedFleet, *scriptedSite) {
	return scriptHeldOrder(func(f *scriptedFleet) {
		f.sendRequest(history.Saved, history.Request{Commitment: new(42_000 * kWh)})
		f.setShares(f.sites, 700*kWh)
		f.holdPower(12, regionPower, 2*regionPower)
		f.sendRequest(history.Saved, history.Request{Commitment: new(f.run.Commitment)})
		deliverPower(f.sites, 0)
		f.setShares(f.sites, initialShare)
	})
}

func TestTrackingAtFloors(t *testing.T) {
	runCases(t, []historyCase{
		{"charging for a share that the center raised", "tracking: imported", scriptHeldOrder(func(f *scriptedFleet) {
			f.setShares(f.sites, 700*kWh)
			f.holdPower(8, -5*megawatt, -10*megawatt)
			f.setShares(f.sites, initialShare)
		})},
		{"idling under a share that is not reached", offTarget, scriptHeldOrder(func(f *scriptedFleet) {
			f.setShares(f.sites, 700*kWh)
			f.holdPower(12, 0, 0)
			f.setShares(f.sites, initialShare)
		})},
		{"idling for a commitment above all free charge", "", scriptRaisedCommitment(0)},
		{"charging for that commitment", "tracking: charged for a pending", scriptRaisedCommitment(-5 * megawatt)},
		{"charging for clients' floors", "", func(f *scriptedFleet, _ *scriptedSite) {
			for _, s := range f.getNorth() {
				s.requestReserve(history.Saved, 800*kWh)
			}
			f.placeOrder(history.Order{Power: 8 * megawatt})
			f.holdPower(15, -5*megawatt, 10*megawatt)
		}},
	})
}

func TestReportListsExcusedIntervals(t *testing.T) {
	report := checkScript(t, scriptFault(history.PauseSites, 0, 0, 2*megawatt))
	assert.Equal(t, []ExcusedInterval{{StartS: 6, EndS: 16.1, Reason: tracking.HiddenStop}}, report.Tracking.Excused)
	assert.InDelta(t, 10.3, report.Windows[0].Tracking.LongestOffTargetS, 1e-9)
}

// A raised commitment may charge against an order once it has been pending for fleet.MaxCommitmentWait (D1).
func TestTrackingWithAnOverdueCommitment(t *testing.T) {
	const overdue, violation = fleet.MaxCommitmentWait + time.Minute, "tracking: charged for a pending"
	const uncovered = 42_000 * kWh
	// Each raise is saved at its age, and the fleet charges for 7 s.
	chargeAfterRaises := func(ages []time.Duration, commitments ...units.WattHours) func(*scriptedFleet, *scriptedSite) {
		return scriptHeldOrder(func(f *scriptedFleet) {
			for index, age := range ages {
				raisedAt := f.now.Add(-age)
				f.records = append(f.records, history.Record{Time: raisedAt, Request: &history.Request{
					ScheduledAt: raisedAt,
					SentAt:      raisedAt,
					Outcome:     history.Saved,
					Version: history.Version{
						1,
						uint64(1 + index),
					},
					Commitment: new(cmp.Or(commitments[index], f.run.Commitment)),
				}})
			}
			f.setShares(f.sites, 700*kWh)
			f.holdPower(12, -5*megawatt, -10*megawatt)
			f.sendRequest(history.Saved, history.Request{Commitment: new(f.run.Commitment)})
			deliverPower(f.sites, 0)
			f.setShares(f.sites, initialShare)
		})
	}
	runCases(t, []historyCase{
		{"overdue", "", chargeAfterRaises([]time.Duration{overdue}, uncovered)},
		{
			"overdue in 5 s",
			violation,
			chargeAfterRaises([]time.Duration{fleet.MaxCommitmentWait - 5*time.Second}, uncovered),
		},
		{
			"withdrawn and raised again", violation,
			chargeAfterRaises([]time.Duration{overdue, 2 * time.Hour, time.Hour}, uncovered, 0, uncovered),
		},
		{
			"after an earlier raise that is covered",
			violation,
			chargeAfterRaises([]time.Duration{overdue, time.Hour}, 0, uncovered),
		},
	})
}
