package dst

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
	"zephra.example/zephra/internal/site/siteconfig"
)

// wrongPower replaces the recorded power of the first sites from start to end, which count from the start of the run.
type wrongPower struct {
	start, end time.Duration
	kilowatts  []units.Watts
}

// unchanged, in wrongPower.kilowatts, keeps the recorded power of a site.
const unchanged units.Watts = math.MinInt64

func (w wrongPower) apply(recorder *trackingRecorder) {
	for index, kilowatts := range w.kilowatts {
		var states timeline[tracking.SiteState]
		for t := units.Instant(1); t < recorder.sim.now; t = t.Add(trackingInterval) {
			state := recorder.sites[index].states.getValue(t)
			if kilowatts != unchanged && w.start <= time.Duration(t) && time.Duration(t) < w.end {
				state.Power = kilowatts * units.Kilowatt
			}
			states.setValue(t, state)
		}
		recorder.sites[index].states = states
	}
}

// requireTracking requires that script, on three sites in their own regions, passes the check of tracking, and that it
// fails that check with each of wrongPowers. The script starts at 10 s.
func requireTracking(t *testing.T, script func(*deliveryRun), wrongPowers ...wrongPower) {
	t.Helper()
	check := func(wrong wrongPower) error {
		_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
			recorder := s.startTracking()
			startSaleRun(s, 3, func(*siteHost, *siteconfig.Battery) {})
			script(&deliveryRun{simulation: s, affected: s.sites[:1]})
			wrong.apply(recorder)
			recorder.checkTracking()
		})
		return err
	}
	require.NoError(t, check(wrongPower{}))
	for _, wrong := range wrongPowers {
		require.ErrorContains(t, check(wrong), "was off a feasible target", "%+v", wrong)
	}
}

// From 70 s the call runs on for what a frozen controller has not delivered. It suspends the charge of site-1, which
// absorbs a part of another region's order for the fleet's order (D4, D5). It may not do so once the call has stopped.
func TestRegionThatACallSuspendsHasNoTargetWhileTheCallRunsOn(t *testing.T) {
	requireTracking(t, func(r *deliveryRun) {
		r.setOrder(10 * units.Kilowatt)
		for index, power := range []units.Watts{-50 * units.Kilowatt, 900 * units.Kilowatt} {
			region := r.sites[index+1].definition.Region
			r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: region, Power: power}})
		}
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: time.Minute}})
		r.runFor(5 * time.Second)
		frozen := r.sites[2].controller
		frozen.isPaused = true
		r.scheduleAfter(nil, 14*time.Second, frozen.resumeEvents)
		r.runFor(70 * time.Second)
	}, wrongPower{70 * time.Second, 75 * time.Second, []units.Watts{-495, -395}})
}

// Only the call may spend the charge that two sites have reached for a deferred change to stacked (D1). The order must
// still get all that the first site has left.
func TestOrderGetsOnlyThePowerOfSitesWithoutADeferredStackedFloor(t *testing.T) {
	requireTracking(t, func(r *deliveryRun) {
		r.deferStackedFloors(t)
		r.setOrder(1500 * units.Kilowatt)
		r.runFor(30 * time.Second)
	}, wrongPower{50 * time.Second, 55 * time.Second, []units.Watts{900}})
}

// One site has spare charge beyond what its share can deliver in the call duration. From about 120 s the order would
// spend the call's release at the other sites, so the call suspends it (D5). At 80 s the shares could take back over 10% more.
func TestOrderStopsOnlyBeforeItSpendsAReturnableRelease(t *testing.T) {
	requireTracking(t, func(r *deliveryRun) {
		for index, charge := range []units.WattHours{1000, 305, 305} {
			r.sites[index].injectBatteryEvent(
				siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: charge * units.KilowattHour})
		}
		r.runFor(20 * time.Second)
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
			Commitment: new(920 * units.KilowattHour), Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
			CallDuration: new(20 * time.Minute),
		}})
		r.runFor(20 * time.Second)
		call := &fleet.CallRequest{Power: 300 * units.Kilowatt, Duration: 10 * time.Minute}
		r.submitChange(fleet.Change{PlaceCall: call})
		r.runFor(5 * time.Second)
		r.setOrder(2 * units.Megawatt)
		r.runFor(3 * time.Minute)
	}, wrongPower{80 * time.Second, 85 * time.Second, []units.Watts{100, 100, 100}})
}

// A silent site's timetable returns to its region's charge when a call ends. No site can hear of a second call at 65 s,
// so that charge goes on, but no larger one.
func TestSiteThatMissesASecondCallFollowsItsTimetable(t *testing.T) {
	requireTracking(t, func(r *deliveryRun) {
		r.affected = r.sites[1:]
		r.cutAffectedSites(2*time.Minute, 2*time.Minute)
		r.runFor(40 * time.Second)
		r.setOrder(400 * units.Kilowatt)
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "site-0", Power: -100 * units.Kilowatt}})
		call := fleet.CallRequest{Power: 800 * units.Kilowatt, Duration: 10 * time.Second}
		r.submitChange(fleet.Change{PlaceCall: new(call)})
		r.runFor(8 * time.Second)
		r.affected = r.sites[:1]
		r.cutAffectedSites(time.Minute, 0)
		r.runFor(7 * time.Second)
		r.submitChange(fleet.Change{PlaceCall: new(call)})
		r.runFor(30 * time.Second)
	}, wrongPower{66 * time.Second, 71 * time.Second, []units.Watts{-200}})
}

// A returning site is cut off again between its lease and its first setpoints, so it has no timetable for the end of an
// order at 80 s. One that stays in contact for a further second has that timetable.
func TestReturningSiteNeedsATimetableOnlyAfterItsFirstSetpoints(t *testing.T) {
	cutAfterLease := func(delay time.Duration) func(*deliveryRun) {
		return func(r *deliveryRun) {
			r.cutAffectedSites(time.Minute, time.Minute)
			r.runFor(50 * time.Second)
			r.submitChange(
				fleet.Change{PlaceCall: &fleet.CallRequest{Power: 2500 * units.Kilowatt, Duration: time.Minute}},
			)
			r.submitChange(
				fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt, Duration: 20 * time.Second}},
			)
			for deadline := r.now.Add(18 * time.Second); !r.affected[0].isLeased && r.now < deadline; {
				r.runFor(time.Millisecond)
			}
			require.True(t, r.affected[0].isLeased)
			r.runFor(delay)
			r.cutBothWays()
			r.runFor(30 * time.Second)
		}
	}
	requireTracking(t, cutAfterLease(0))
	requireTracking(t, cutAfterLease(time.Second), wrongPower{81 * time.Second, 86 * time.Second, []units.Watts{0}})
}

// The first site is in a blackout when it is cut off, and its grid returns in the cut. It has no part of an order that
// starts at 30 s, which the others cannot meet alone. They must still deliver all that they can.
func TestSiteThatRecoversInACutNeedsNoTimetable(t *testing.T) {
	requireTracking(t, func(r *deliveryRun) {
		start := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli()).Add(20 * time.Second)
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 2500 * units.Kilowatt, Start: start}})
		r.sites[0].injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionBlackout})
		r.runFor(10 * time.Second)
		r.cutBothWays()
		r.runFor(time.Second)
		r.sites[0].injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionRestoreGrid})
		r.runFor(30 * time.Second)
	}, wrongPower{33 * time.Second, 38 * time.Second, []units.Watts{unchanged, 900}})
}
