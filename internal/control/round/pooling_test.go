package round

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// At this size the block of a small step is a whole site.
	pooledScale      = 110
	pooledSiteCount  = pooledScale * testRegionCount * testRegionSize
	pooledRatedPower = pooledSiteCount * testRatedPower
)

func (f *testFleet) setRampless(isRampless bool) {
	for index := range f.sites {
		f.sites[index].status.IsRampless = isRampless
	}
	f.advanceTime(3 * time.Second)
}

func newPooledFleet(t *testing.T) *testFleet {
	t.Helper()
	f := newScaledFleet(t, pooledScale)
	f.setRampless(true)
	return f
}

// countSetpoints saves change, and returns the number of sites that get a setpoint within 2 s.
func (f *testFleet) countSetpoints(change fleet.Change) int {
	moved := map[units.SiteIndex]bool{}
	f.beforeCommit = func(command *fleet.Command) {
		for _, setpoint := range command.Setpoints {
			moved[setpoint.Site] = true
		}
	}
	f.submitChange(change)
	f.advanceTime(2 * time.Second)
	f.beforeCommit = nil
	return len(moved)
}

// sumSetpoints returns the saved power of the fleet at delay from now.
func (f *testFleet) sumSetpoints(delay time.Duration) (sum units.Watts) {
	at := fleet.UnixMilli(f.getTime().Wall.Add(delay).UnixMilli())
	for index := range f.State.Sites {
		sum += f.State.Sites[index].GetSetpoint(at)
	}
	return sum
}

func newFleetOrder(power units.Watts) fleet.Change {
	return fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}}
}

// reachOrder places orders of up to power in steps that are small enough for whole blocks.
func (f *testFleet) reachOrder(power units.Watts) {
	for reached := units.Watts(0); reached < power; {
		reached = min(reached+100*testRatedPower, power)
		f.submitChange(newFleetOrder(reached))
		f.advanceTime(100 * time.Millisecond)
	}
}

func TestEachKindOfTargetMovesOnlyTheSitesThatItNeeds(t *testing.T) {
	const power = 100 * testRatedPower
	for name, test := range map[string]struct {
		newChange func(now time.Time) fleet.Change
		maxCount  int
		// laterPower is the power 12 s after the change.
		laterPower units.Watts
	}{
		"first order": {func(time.Time) fleet.Change { return newFleetOrder(power) }, 100, power},
		"order with a duration": {func(time.Time) fleet.Change {
			return fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Duration: 10 * time.Second}}
		}, 100, 0},
		"signal": {func(time.Time) fleet.Change {
			return fleet.Change{SetSignal: &fleet.SignalValue{Power: power, Timeout: 10 * time.Second}}
		}, 100, 0},
		"schedule": {func(now time.Time) fleet.Change {
			return newBlockSale("sale", now.Add(1500*time.Millisecond), time.Minute, power)
		}, 100, power},
		// The blocks of a region are a quarter of those of the fleet.
		"regional order": {func(time.Time) fleet.Change {
			return fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-1", Power: power / 4}}
		}, 100, power / 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newPooledFleet(t)
			count := f.countSetpoints(test.newChange(f.getTime().Wall))
			require.Positive(t, count)
			require.LessOrEqual(t, count, test.maxCount, "number of setpoints")
			require.Positive(t, f.sumSetpoints(0), "present power")
			require.Equal(t, test.laterPower, f.sumSetpoints(10*time.Second), "later power")
		})
	}
}

func TestSignalBesideAnOrderReachesOnlyTheSitesOfItsOwnPower(t *testing.T) {
	f := newPooledFleet(t)
	f.reachOrder(1000 * testRatedPower)
	for _, siteCount := range []units.Watts{50, 100, -20, -100} {
		value := &fleet.SignalValue{Power: siteCount * testRatedPower, Timeout: 10 * time.Second}
		require.LessOrEqual(t, f.countSetpoints(fleet.Change{SetSignal: value}), 120, "setpoints for %d W", value.Power)
		require.Equal(t, (1000+siteCount)*testRatedPower, f.sumSetpoints(0))
		require.Equal(t, 1000*testRatedPower, f.sumSetpoints(10*time.Second))
	}
}

func TestSitesWithARampKeepTheirProportionalParts(t *testing.T) {
	f := newScaledFleet(t, pooledScale)
	require.Equal(t, pooledSiteCount, f.countSetpoints(newFleetOrder(pooledRatedPower/10)))
}

func TestOrderVisitsFewIdleSitesAndEqualsTheSplitOfAll(t *testing.T) {
	f := newPooledFleet(t)
	f.setCut(30, true)
	f.advanceTime(5 * time.Second)
	state := &f.leader.dispatch
	for _, percent := range []units.Watts{2, 4, 10, 3, -2, 0} {
		view, power := f.GetView(f.getTime()), pooledRatedPower*percent/100
		f.leader.planDispatch(view)
		f.leader.selectSites(view, 0, state.getNow(), func(*zoneState) int { return pooledSiteCount })
		targets := []dispatch.Target{{Region: dispatch.FleetRegion, Power: power}}
		dispatch.SplitPooled(state.sites, targets, state.setpoints, state.sumRatedPower)
		expected := slices.Clone(state.setpoints)
		f.submitChange(newFleetOrder(power))
		f.commitCommand(f.leader.planDispatch(view))
		require.Less(t, state.visitCount, pooledSiteCount/2, "sites visited for %d%%", percent)
		for index, setpoint := range expected {
			require.Equal(t, setpoint, f.State.Sites[index].Setpoint, "setpoint of site %d for %d%%", index, percent)
		}
		f.advanceTime(time.Second)
	}
}

// holdOrder lets duration pass, and requires that no entry moves enough power between sites to leave the tolerance.
// It returns the number of setpoints.
func (f *testFleet) holdOrder(power units.Watts, duration time.Duration) (count int) {
	f.beforeCommit = func(command *fleet.Command) {
		var raised units.Watts
		later := command.Time.Add(time.Second)
		for _, setpoint := range command.Setpoints {
			timetable, _ := appliedRound{command: command}.findSetpoints(setpoint.Site)
			raised += max(timetable.GetPower(later.GetOffset())-f.State.Sites[setpoint.Site].GetSetpoint(later), 0)
		}
		require.LessOrEqual(f.t, raised, power/200, "power that one entry moves")
		count += len(command.Setpoints)
	}
	for range duration / time.Second {
		f.advanceTime(time.Second)
		require.Equal(f.t, power, f.sumSetpoints(0), "power of the fleet")
	}
	f.beforeCommit = nil
	return count
}

func TestHeldOrderRotatesAfterOneTurnWithinTheTolerance(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 20 s")
	}
	t.Parallel()
	const power, minuteCount = pooledRatedPower / 4, 20
	f := newPooledFleet(t)
	f.reachOrder(power)
	energies := make([]units.WattHours, pooledSiteCount)
	for range minuteCount {
		f.holdOrder(power, time.Minute)
		now := fleet.UnixMilli(f.getTime().Wall.UnixMilli())
		for index := range energies {
			energies[index] += f.State.Sites[index].GetSetpoint(now).For(time.Minute)
		}
	}
	// All first turns end together, and passing their blocks on takes nearly as long again.
	require.LessOrEqual(t, slices.Max(energies), testRatedPower.For(2*turnDuration-rotationInterval))
}

// endTurns makes the turn of every discharging site end in the next rotation.
func (f *testFleet) endTurns() {
	for index := range f.leader.dispatch.rotation.turns {
		f.leader.dispatch.rotation.turns[index][dispatch.Discharge].progress = 0.95
	}
}

func TestNewLeaderKeepsTheDivisionOfAHeldOrder(t *testing.T) {
	t.Parallel()
	const power = pooledRatedPower / 4
	f := newPooledFleet(t)
	f.reachOrder(power)
	f.endTurns()
	require.Positive(t, f.holdOrder(power, 80*time.Second), "setpoints of the rotation")
	f.electLeader()
	require.Zero(t, f.holdOrder(power, 50*time.Second), "setpoints of the new leader")
}

func TestUpgradedSitesKeepTheProportionalDivisionOfAHeldOrder(t *testing.T) {
	t.Parallel()
	const power = pooledRatedPower / 4
	f := newScaledFleet(t, pooledScale)
	f.countSetpoints(newFleetOrder(power))
	f.setRampless(true)
	require.Less(t, f.holdOrder(power, 75*time.Second), pooledSiteCount/10, "setpoints after the upgrade")
}

func TestRanksPreferLargeSitesAndPutTheSmallestLast(t *testing.T) {
	l := &leader{Engine: &Engine{}}
	state := &l.dispatch
	state.inputs, state.zones = make([]siteInput, 1024), []*zoneState{{}}
	for index := range state.inputs {
		state.inputs[index].ratedPower = []units.Watts{4000, 2000, 100, 100}[index%4]
		state.zones[0].add(&state.inputs[index], 1)
	}
	l.rotateSites(&View{Now: 1})
	state.rotation.turns[0][dispatch.Discharge].count = 3
	l.rankSites()
	getRank := func(index int) uint8 { return state.rotation.pooling[index].Ranks[dispatch.Discharge] }
	require.Less(t, getRank(4), getRank(1), "a large site precedes a medium one")
	require.Less(t, getRank(1), getRank(0), "a site with fewer turns precedes a larger one")
	require.Less(t, getRank(0), getRank(2), "the smallest sites follow whatever the turns")
	require.Less(t, state.rotation.pooling[0].Ranks[dispatch.Charge], getRank(1), "turns count in one direction")
}

func TestTurnsThatEndTogetherPassTheirBlocksWithinTheTolerance(t *testing.T) {
	t.Parallel()
	const power = pooledRatedPower / 4
	f := newPooledFleet(t)
	f.reachOrder(power)
	f.endTurns()
	require.Greater(t, f.holdOrder(power, 70*time.Second), 100, "setpoints of the rotation")
}

func TestSignalOfZeroMovesNoSiteForTheShortfallOfARegion(t *testing.T) {
	const scale, readyCount = 8, 10
	f := newScaledFleet(t, scale)
	for index := readyCount; index < len(f.sites); index++ {
		f.sites[index].isEmpty = index < scale*testRegionSize || index%2 == 0
	}
	f.setRampless(true)
	order := &fleet.OrderRequest{Region: "region-0", Power: 4 * readyCount * testRatedPower}
	f.assertOutcome(fleet.Change{PlaceOrder: order}, "")
	f.assertOutcome(fleet.Change{SetSignal: &fleet.SignalValue{Timeout: 10 * time.Second}}, "")
	f.advanceTime(time.Second)
	require.Equal(t, readyCount*testRatedPower, f.sumSetpoints(0), "power of the fleet")
	for index := readyCount; index < len(f.sites); index++ {
		require.Zero(t, f.State.Sites[index].Setpoint, "setpoint of site %d", index)
	}
}

func TestHeldOrderPassesBlocksToTheSitesWhoseEnergyWouldOutlastIt(t *testing.T) {
	t.Parallel()
	const power = pooledRatedPower / 4
	f := newPooledFleet(t)
	// The fleet's energy lasts for about 75 minutes, and that of every tenth site for 90 at its rated power.
	isFull := func(index int) bool { return index%10 == 0 }
	for index := range f.sites {
		if f.sites[index].freeEnergy = testRatedPower.For(11 * time.Minute); isFull(index) {
			f.sites[index].freeEnergy = testRatedPower.For(90 * time.Minute)
		}
	}
	f.reachOrder(power)
	f.holdOrder(power, rotationInterval)
	previous := slices.Clone(f.sites)
	f.endTurns()
	f.holdOrder(power, 70*time.Second)
	startedCount := 0
	for index := range f.sites {
		if previous[index].status.Setpoint == 0 && f.sites[index].status.Setpoint > 0 {
			require.True(t, isFull(index), "site %d has started", index)
			startedCount++
		}
	}
	require.Greater(t, startedCount, 100, "sites that have started")
}

func TestSmallStepMovesFewSitesThatReportTheirRamp(t *testing.T) {
	f := newScaledFleet(t, pooledScale)
	for index := range f.sites {
		f.sites[index].status.RampPercent = 50
	}
	f.advanceTime(3 * time.Second)
	require.Equal(t, pooledSiteCount, f.countSetpoints(newFleetOrder(pooledRatedPower/10)))
	require.Less(t, f.countSetpoints(newFleetOrder(pooledRatedPower*105/1000)), pooledSiteCount/4)
	require.Equal(t, pooledRatedPower*105/1000, f.sumSetpoints(0))
}
