package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/platform/expectedfailure"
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
		request := &fleet.OrderRequest{Power: -600 * units.Kilowatt, Start: loadStep.Add(10 * time.Second)}
		r.submitChange(fleet.Change{PlaceOrder: request})
		r.cutBeforeChange(loadStep.Add(-2 * time.Second))
		r.runFor(9 * time.Second)
		power = r.readFirstSitePower()
	})
	require.Equal(t, plannedDemandLimit, load-power, "import before the order")
}

// An envelope holds or suspends the demand limit for its whole timetable.
func TestKnownIssueCutOffSiteKeepsItsDemandLimitAtTheStartOfAnOrder(t *testing.T) {
	const power = -600 * units.Kilowatt
	var actual units.Watts
	runWithPlannedCharge(t, []units.Watts{plannedDemandLimit}, func(r *marketRun) {
		start := r.getTime().Add(12 * time.Second)
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Start: start}})
		r.cutBeforeChange(start)
		actual = r.readFirstSitePower()
	})
	expectedfailure.Run(t, "power of the order", func(t require.TestingT) {
		require.Equal(t, power, actual, "power of the order")
	})
}

// The load rises 5 s after the cut, which precedes the order's end by cutLeadTime.
func TestKnownIssueCutOffSiteIgnoresARisingLoadAfterTheEndOfAnOrder(t *testing.T) {
	const load, duration = 4 * plannedDemandLimit, 58 * time.Second
	var power units.Watts
	runWithPlannedCharge(t, []units.Watts{0, 0, load}, func(r *marketRun) {
		end := r.getTime().Add(duration)
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: -600 * units.Kilowatt, Duration: duration}})
		r.cutBeforeChange(end)
		r.runFor(9 * time.Second)
		power = r.readFirstSitePower()
	})
	expectedfailure.Run(t, "import after the order", func(t require.TestingT) {
		require.LessOrEqual(t, load-power, plannedDemandLimit, "import after the order")
	})
}

// Every interval of a timetable is limited to the range that the site reports at its present charge.
func TestKnownIssueCutOffSiteAtItsFloorOmitsTheDischargeAfterACharge(t *testing.T) {
	const power, duration = 300 * units.Kilowatt, 7 * time.Second
	var refusal *fleet.Refusal
	var firstPower, secondPower units.Watts
	configure := func(h *siteHost, battery *siteconfig.Battery) { h.definition.ClientReserve = battery.InitialCharge }
	runSaleScript(t, 1, configure, func(r *marketRun) {
		r.runFor(time.Minute)
		start := r.getTime().Add(10 * time.Second)
		refusal = r.submitSchedule(fleet.ScheduleRequest{Reference: "cycle", Intervals: []fleet.ScheduleInterval{
			{Start: start, End: start.Add(duration), Power: -2 * power},
			{Start: start.Add(duration), End: start.Add(2 * duration), Power: power},
		}})
		r.cutBeforeChange(start)
		firstPower = r.readFirstSitePower()
		r.runFor(duration)
		secondPower = r.readFirstSitePower()
	})
	require.Nil(t, refusal)
	require.Equal(t, -2*power, firstPower)
	expectedfailure.Run(t, "power of the second interval", func(t require.TestingT) {
		require.Equal(t, power, secondPower, "power of the second interval")
	})
}
