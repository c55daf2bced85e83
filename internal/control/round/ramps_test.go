package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestRechargeEndsWithoutARampIfItsScopeLacksThePower(t *testing.T) {
	for power, hasRamp := range map[units.Watts]bool{units.Megawatt: true, 100 * units.Megawatt: false} {
		m := newSeededModel(modelFleet{siteCounts: []int{10}, minCharge: 0.6, maxCharge: 0.6})
		m.placeOrder(power)
		m.runFor(3 * modelStep)
		state := &m.leader.dispatch
		require.Equal(t, power, dispatch.FindTarget(state.intervals[0].Targets, dispatch.FleetRegion).Power)
		require.Equal(t, hasRamp, state.countRampSteps(0, power/10, maxEndStepCount) > 0, "order of %d W", power)
	}
}

func TestRechargeEndsWithoutARampDuringACall(t *testing.T) {
	for _, hasCall := range []bool{false, true} {
		m := newSeededModel(modelFleet{siteCounts: []int{10}, minCharge: 0.6, maxCharge: 0.6})
		m.placeOrder(units.Megawatt)
		m.runFor(3 * modelStep)
		state := &m.leader.dispatch
		state.policy.hasCall = hasCall
		state.fixRechargeEnd(0, state.getNow()+anticipationHorizon, -100*units.Kilowatt, 0)
		require.Equal(t, !hasCall, state.inputs[0].isRamping)
	}
}

// getLargestStep returns the largest future change in the saved timetable of a site.
func (f *testFleet) getLargestStep(index units.SiteIndex) (largest units.Watts) {
	saved := f.State.Sites[index].GetTimetable()
	rest := saved.MoveOrigin(time.Duration(f.getTime().Wall.UnixNano()))
	for _, change := range rest.Changes {
		largest = max(largest, (change.Power - rest.GetPower(change.Offset-1)).Abs())
	}
	return largest
}

func TestRampOfARaiseEndsWithAnOrderOfLessTolerance(t *testing.T) {
	f := newScaledFleet(t, 5)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 20 * units.Megawatt}}, "")
	f.submitChange(newReserveChange(95, "site-7"))
	f.advanceTime(5 * testStep)
	require.Greater(t, f.getLargestStep(7), 20*units.Kilowatt)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt}}, "")
	require.Equal(t, lease.Timetable{Initial: -testRatedPower}, f.State.Sites[7].GetTimetable())
	f.assertPower(len(f.sites), units.Megawatt)
}

func TestRampAfterARechargeGetsSmallerStepsWithAnOrderOfLessTolerance(t *testing.T) {
	f := newScaledFleet(t, 5)
	f.assertOutcome(newReserveChange(95, "site-7"), "")
	f.sites[7].isRecharging = true
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 20 * units.Megawatt}}, "")
	f.advanceTime(3 * time.Second)
	f.assertOutcome(newReserveChange(0, "site-7"), "")
	require.Equal(t, 50*units.Kilowatt, f.getLargestStep(7))
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 3 * units.Megawatt}}, "")
	require.InDelta(t, 7, f.getLargestStep(7).KW(), 3, "a third of the tolerance is 10 kW")
}

func TestRechargeEndsWithoutARampIfItsRequestStartsLargerOnes(t *testing.T) {
	f := newScaledFleet(t, 5)
	f.assertOutcome(newReserveChange(95, "site-7"), "")
	f.sites[7].isRecharging = true
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 20 * units.Megawatt}}, "")
	f.advanceTime(3 * time.Second)
	change := newReserveChange(95, "site-8", "site-9", "site-10")
	change.SetReserves = append(change.SetReserves, newReserveChange(0, "site-7").SetReserves...)
	f.assertOutcome(change, "")
	require.Zero(t, f.getLargestStep(7))
}

func TestCorrectionKeepsTheLaterStepsOfASite(t *testing.T) {
	state := dispatchState{
		intervals: []fleet.TargetInterval{{Start: 1000}},
		inputs:    []siteInput{{fixedFrom: lease.Never, zone: &zoneState{}}},
	}
	newTimetable := func(powers ...units.Watts) lease.Timetable {
		timetable := lease.Timetable{Initial: powers[0]}
		for position, power := range powers[1:] {
			timetable.SetPowerFrom(time.Duration(position+2)*time.Second, power)
		}
		return timetable
	}
	state.setTimetable(0, newTimetable(10, 30, 90, 0))
	state.shiftPower(0, time.Second, 4*time.Second, 25, lease.PowerRange{Min: -100, Max: 100})
	require.Equal(t, newTimetable(25, 45, 100, 0), state.inputs[0].timetable)
}

func TestSlicesOfANewSplitAreTimedAhead(t *testing.T) {
	const power = 2 * units.Megawatt
	f := newTestFleet(t)
	f.setCut(testRegionSize, true)
	f.advanceTime(3 * time.Second)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}}, "")
	f.setCut(testRegionSize, false)
	f.beforeCommit = func(command *fleet.Command) {
		for _, item := range command.Setpoints {
			require.Equal(t, f.State.Sites[item.Site].GetSetpoint(command.Time), item.Value, "present setpoint")
		}
	}
	f.advanceTime(sustainHorizon + splitDuration + time.Second)
	f.assertPower(testRegionSize, power/testRegionCount)
}

func TestNewLeaderTimesNoSliceFromAnAnchorThatItHasNotDated(t *testing.T) {
	f := newTestFleet(t)
	f.setCut(testRegionSize, true)
	f.advanceTime(3 * time.Second)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 2 * units.Megawatt}}, "")
	f.setCut(testRegionSize, false)
	f.advanceTime(3 * time.Second)
	f.electLeader()
	f.beforeCommit = func(command *fleet.Command) { require.Empty(t, command.SetpointChanges) }
	f.advanceTime(3 * time.Second)
	require.Positive(t, f.State.Sites[0].Setpoint, "a site that only the new split includes")
}

func TestSlicesBeyondTheToleranceAreFewer(t *testing.T) {
	for cutCount, expected := range map[int]int{testRegionSize: 50, 3 * testRegionSize: 17} {
		const power = units.Megawatt
		f := newTestFleet(t)
		f.setCut(cutCount, true)
		f.advanceTime(3 * time.Second)
		f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}}, "")
		f.setCut(cutCount, false)
		f.advanceTime(sustainHorizon - time.Second)
		sliceTimes := map[time.Duration]bool{}
		f.beforeCommit = func(command *fleet.Command) {
			for _, item := range command.SetpointChanges {
				sliceTimes[item.Value[len(item.Value)-1].Offset] = true
			}
		}
		f.advanceTime(splitDuration + 2*time.Second)
		require.InDelta(t, expected, len(sliceTimes), 1, "slices after %d sites have returned", cutCount)
		f.assertPower(testRegionSize, power/testRegionCount)
	}
}
