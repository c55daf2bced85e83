package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	plannedDemandLimit = 200 * units.Kilowatt
	// cutLeadTime is the time from the start of a cut to a change of target that is known in advance.
	cutLeadTime = 3 * time.Second
)

// runWithPlannedCharge runs script on one site of 1 MW, whose plan charges as far as plannedDemandLimit allows.
// The site's load takes each of loads for a minute. script starts as the second minute does.
func runWithPlannedCharge(t *testing.T, loads []units.Watts, script func(*marketRun)) {
	t.Helper()
	profile := &siteconfig.LoadProfile{StepSeconds: 60, Loads: loads}
	configure := func(h *siteHost, battery *siteconfig.Battery) {
		profile.Start = calendarOrigin.Add(time.Duration(h.sim.now)).Truncate(time.Second)
		h.load, battery.LoadProfile = slices.Max(loads), profile
	}
	runSaleScript(t, 1, configure, func(r *marketRun) {
		leader, limit := r.findLeader(), lease.MeterLimit{IsSet: true, Power: plannedDemandLimit}
		plan := commercial.SavedPlan{Setpoint: -units.Megawatt, Demand: limit, FallbackDemand: limit}
		steps := []round.Step{{End: r.getTime().Add(time.Hour), Plan: plan}}
		leader.control.SetSitePlans(leader.status.Term, []round.SitePlan{{Steps: steps}})
		r.runFor(profile.Start.Add(time.Minute).Sub(calendarOrigin.Add(time.Duration(r.now))))
		script(r)
	})
}

// cutBeforeChange cuts every site off from cutLeadTime before at, and runs until a second after at.
func (r *marketRun) cutBeforeChange(at fleet.UnixMilli) {
	r.runFor((at - r.getTime()).GetOffset() - cutLeadTime)
	(&deliveryRun{simulation: r.simulation, affected: r.sites}).cutBothWays()
	r.runFor(cutLeadTime + time.Second)
}

func (r *marketRun) readFirstSitePower() units.Watts { return r.sites[0].battery.ComputeState().Power }

func TestCutOffSiteReturnsBelowItsDemandLimitAtTheEndOfAnOrder(t *testing.T) {
	const power, duration = -600 * units.Kilowatt, 12 * time.Second
	for _, load := range []units.Watts{plannedDemandLimit / 2, plannedDemandLimit, 2 * plannedDemandLimit} {
		var orderedPower, laterPower, plannedPower units.Watts
		runWithPlannedCharge(t, []units.Watts{load}, func(r *marketRun) {
			end := r.getTime().Add(duration)
			r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Duration: duration}})
			r.runFor(duration / 2)
			orderedPower = r.readFirstSitePower()
			r.cutBeforeChange(end)
			laterPower = r.readFirstSitePower()
			r.runFor(deliveryPeriod + lease.Duration)
			plannedPower = r.readFirstSitePower()
		})
		require.Equal(t, power, orderedPower)
		require.LessOrEqual(t, load-laterPower, plannedDemandLimit, "import after the order, at a load of %d W", load)
		require.Equal(t, plannedDemandLimit, load-plannedPower, "import after the cut, at a load of %d W", load)
	}
}

// The load rises 5 s after the cut, and 10 s before the start of an order that exceeds the limit.
func TestCutOffSiteHoldsItsDemandLimitUntilTheStartOfAnOrder(t *testing.T) {
	const load = 4 * plannedDemandLimit
	var power units.Watts
	runWithPlannedCharge(t, []units.Watts{0, 0, load}, func(r *marketRun) {
		loadStep := r.getTime().Add(time.Minute)
		// The load follows true time, and the order the voters' calendar, which is seconds ahead.
		start := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli()).Add(70 * time.Second)
		request := &fleet.OrderRequest{Power: -600 * units.Kilowatt, Start: start}
		r.submitChange(fleet.Change{PlaceOrder: request})
		r.cutBeforeChange(loadStep.Add(-2 * time.Second))
		r.runFor(9 * time.Second)
		power = r.readFirstSitePower()
	})
	require.Equal(t, plannedDemandLimit, load-power, "import before the order")
}

func TestCutOffSiteSuspendsItsDemandLimitAtTheStartOfAnOrder(t *testing.T) {
	const power = -600 * units.Kilowatt
	var actual units.Watts
	runWithPlannedCharge(t, []units.Watts{plannedDemandLimit}, func(r *marketRun) {
		start := r.getTime().Add(12 * time.Second)
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Start: start}})
		r.cutBeforeChange(start)
		actual = r.readFirstSitePower()
	})
	require.Equal(t, power, actual, "power of the order")
}

// The load rises 5 s after the cut, which precedes the order's end by cutLeadTime.
func TestCutOffSiteFollowsARisingLoadAfterTheEndOfAnOrder(t *testing.T) {
	const load, duration = 4 * plannedDemandLimit, 58 * time.Second
	var power units.Watts
	runWithPlannedCharge(t, []units.Watts{0, 0, load}, func(r *marketRun) {
		end := r.getTime().Add(duration)
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: -600 * units.Kilowatt, Duration: duration}})
		r.cutBeforeChange(end)
		r.runFor(9 * time.Second)
		power = r.readFirstSitePower()
	})
	require.LessOrEqual(t, load-power, plannedDemandLimit, "import after the order")
}

// The site returns to its plan's setpoint, which relies on the limit that the order had suspended.
func TestLapseOfAnOrderRestoresTheDemandLimit(t *testing.T) {
	runWithPlannedCharge(t, []units.Watts{0}, func(r *marketRun) {
		const power = -600 * units.Kilowatt
		cut := &deliveryRun{simulation: r.simulation, affected: r.sites}
		cut.cutAffectedSites(deliveryPeriod, 0)
		cut.setOrder(power)
		r.runFor(300 * time.Millisecond)
		require.Equal(t, power, r.readFirstSitePower(), "power before the lapse")
		cut.cutBothWays()
		r.runFor(3 * time.Second)
		require.Equal(t, -plannedDemandLimit, r.readFirstSitePower(), "power after the lapse")
	})
}

// runCycleInACut sells two intervals of 7 s at sites that are all cut off before the first. It returns the fleet's power
// in each.
func runCycleInACut(
	t *testing.T, siteCount int, configure func(*siteHost, *siteconfig.Battery), first, second units.Watts,
) (powers []units.Watts) {
	t.Helper()
	const duration = 7 * time.Second
	runSaleScript(t, siteCount, configure, func(r *marketRun) {
		r.runFor(time.Minute)
		start := r.getTime().Add(10 * time.Second)
		require.Nil(t, r.submitSchedule(fleet.ScheduleRequest{Reference: "cycle", Intervals: []fleet.ScheduleInterval{
			{Start: start, End: start.Add(duration), Power: first},
			{Start: start.Add(duration), End: start.Add(2 * duration), Power: second},
		}}))
		r.cutBeforeChange(start)
		for range 2 {
			powers = append(powers, (&stepRun{deliveryRun: &deliveryRun{simulation: r.simulation}}).sumPower())
			r.runFor(duration)
		}
	})
	return powers
}

func TestCutOffSiteAtItsFloorDischargesAfterACharge(t *testing.T) {
	const power = 300 * units.Kilowatt
	configure := func(h *siteHost, battery *siteconfig.Battery) { h.definition.ClientReserve = battery.InitialCharge }
	require.Equal(t, []units.Watts{-2 * power, power}, runCycleInACut(t, 1, configure, -2*power, power))
}

func TestCutOffSiteThatIsFullChargesAfterADischarge(t *testing.T) {
	const power = 300 * units.Kilowatt
	configure := func(h *siteHost, battery *siteconfig.Battery) { battery.InitialCharge = h.definition.Capacity }
	require.Equal(t, []units.Watts{2 * power, -power}, runCycleInACut(t, 1, configure, 2*power, -power))
}

// The range of a site at its floor does not show its export limit.
func TestSiteAtItsFloorGetsNoLaterDischargeBeyondItsExportLimit(t *testing.T) {
	const power = 300 * units.Kilowatt
	configure := func(h *siteHost, battery *siteconfig.Battery) {
		h.load, h.definition.ClientReserve = 0, battery.InitialCharge
		h.definition.Terms.Export = &lease.MeterLimit{IsSet: h.definition.ID == "site-0"}
	}
	require.Equal(t, []units.Watts{-6 * power, power}, runCycleInACut(t, 2, configure, -6*power, power))
}

// The other sites' timetables must make up for the end of the silent site's lease before the outage begins.
func TestLeaseThatEndsInALaterOutageIsReplaced(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder := s.startTracking()
		startSaleRun(s, 3, func(*siteHost, *siteconfig.Battery) {})
		r := &deliveryRun{simulation: s, affected: s.sites[:1]}
		start := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli()).Add(20 * time.Second)
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{
			Power: 900 * units.Kilowatt, Duration: 30 * time.Second, Start: start,
		}})
		r.runFor(2 * time.Second)
		r.pauseControllers()
		r.scheduleAfter(nil, 16*time.Second, r.affected[0].controller.resumeEvents)
		r.runFor(6 * time.Second)
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Start: start.Add(time.Hour)}})
		r.runFor(9 * time.Second)
		r.stopVoters(r.voters, true)
		r.runFor(time.Minute)
		recorder.checkTracking()
	})
	require.NoError(t, err)
}

// The first site is in contact until the outage, and has stated the end of its recharge, which the others offset.
func TestRechargeThatEndsInALaterOutageIsOffset(t *testing.T) {
	const power, rechargeDuration = 300 * units.Kilowatt, 18 * time.Second
	for _, outageDelay := range []time.Duration{5 * time.Second, 12 * time.Second, 16500 * time.Millisecond} {
		runSaleScript(t, 3, func(*siteHost, *siteconfig.Battery) {}, func(r *marketRun) {
			fleetRun := &stepRun{deliveryRun: &deliveryRun{simulation: r.simulation, affected: r.sites}}
			r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}})
			floor := 500*units.KilowattHour + units.Megawatt.For(rechargeDuration)
			r.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{
				{Site: "site-0", ClientReserve: &fleet.Amount{Energy: floor}},
			}})
			r.runFor(outageDelay)
			require.Equal(t, -units.Megawatt, r.readFirstSitePower(), "recharge before the outage")
			fleetRun.cutBothWays()
			r.runFor(rechargeDuration - outageDelay + 2*time.Second)
			require.Zero(t, r.readFirstSitePower(), "power after the recharge")
			require.InEpsilon(t, float64(power), float64(fleetRun.sumPower()), 0.01, "outage after %v", outageDelay)
		})
	}
}
