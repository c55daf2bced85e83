package energyplan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// testProblem has slots of one hour, and batteries whose limits change only as edits says.
type testProblem struct {
	Problem
	ratings []float64
	edits   map[[2]int]func(*Limits) // The key is a slot and a battery.
}

const testScopeCount = 3

func newTestProblem(slotCount int) *testProblem {
	p := &testProblem{edits: map[[2]int]func(*Limits){}}
	for range slotCount {
		p.Slots = append(p.Slots, Slot{Hours: 1, TargetByScope: slices.Repeat([]int{NoTarget}, testScopeCount)})
	}
	p.GetLimits = func(slotIndex, batteryIndex int) Limits {
		rating := p.ratings[batteryIndex]
		limits := Limits{MinPower: -rating, MaxPower: rating, ReserveHeadroom: p.Batteries[batteryIndex].Capacity}
		if edit := p.edits[[2]int{slotIndex, batteryIndex}]; edit != nil {
			edit(&limits)
		}
		return limits
	}
	return p
}

// addBattery adds one without losses. Its parameters are in kW and kWh.
func (p *testProblem) addBattery(scope int, rating, energy, capacity float64) *Battery {
	p.ratings = append(p.ratings, 1000*rating)
	p.Batteries = append(
		p.Batteries,
		Battery{Scope: scope, Energy: 1000 * energy, Capacity: 1000 * capacity, Efficiency: 1},
	)
	return &p.Batteries[len(p.Batteries)-1]
}

// addTarget adds a target that contains the earlier ones of scopes.
func (p *testProblem) addTarget(slotIndex, rank int, powerKW float64, scopes ...int) *Target {
	slot := &p.Slots[slotIndex]
	index := len(slot.Targets)
	slot.Targets = append(slot.Targets, Target{
		Parent: NoTarget, Claims: []Claim{{rank, 1000 * powerKW}}, CarriedPower: 1000 * powerKW,
	})
	for _, scope := range scopes {
		child := slot.TargetByScope[scope]
		if child == NoTarget {
			slot.TargetByScope[scope] = index
		}
		for ; child != NoTarget && child != index; child = slot.Targets[child].Parent {
			if slot.Targets[child].Parent == NoTarget {
				slot.Targets[child].Parent = index
			}
		}
	}
	return &slot.Targets[index]
}

func listMissingKW(plan *Plan) []float64 {
	missingKW := make([]float64, len(plan.Slots))
	for _, found := range plan.Shortfalls {
		missingKW[found.Slot] += found.MissingPower / 1000
	}
	return missingKW
}

// The initial flow draws evenly on both batteries in the first slot.
func TestEarlierClaimMovesToOtherBatteriesForALaterOne(t *testing.T) {
	p := newTestProblem(2)
	p.addBattery(0, 100, 100, 100)
	p.addBattery(1, 100, 100, 100)
	p.addTarget(0, 0, 100, 0, 1)
	p.addTarget(1, 0, 100, 0)
	plan := Solve(&p.Problem, nil)
	require.Empty(t, plan.Shortfalls)
	require.InDelta(t, 100_000, plan.TraceBattery(1, false, nil)[0].Power, 20)
}

func TestLowerRankLacksTheEnergyWhateverItsTime(t *testing.T) {
	for firstRank, expectedKW := range [][]float64{{0, 60}, {0, 60}, {60, 0}} {
		p := newTestProblem(2)
		p.addBattery(0, 100, 100, 100)
		p.addTarget(0, firstRank, 80, 0)
		p.addTarget(1, 1, 80, 0)
		require.InDeltaSlice(t, expectedKW, listMissingKW(Solve(&p.Problem, nil)), 0.02, "first rank %d", firstRank)
	}
}

// Only the innermost of three scopes has energy.
func TestScopeCarriesTheClaimsOfEveryScopeAroundIt(t *testing.T) {
	p := newTestProblem(1)
	p.addBattery(0, 100, 50, 100)
	p.addBattery(1, 100, 0, 100)
	p.addBattery(2, 100, 0, 100)
	p.addTarget(0, 0, 10, 0)
	p.addTarget(0, 0, 20, 0, 1).CarriedPower = 50_000
	p.addTarget(0, 0, 30, 0, 1, 2)
	plan := Solve(&p.Problem, nil)
	require.Len(t, plan.Shortfalls, 1)
	require.Equal(t, 2, plan.Shortfalls[0].Target)
	require.InDelta(t, 10_000, plan.Shortfalls[0].MissingPower, 20)
}

func TestNoScopeDeliversTheClaimOfAnother(t *testing.T) {
	p := newTestProblem(1)
	p.addBattery(0, 100, 0, 100)
	p.addBattery(1, 100, 100, 100)
	p.addTarget(0, 0, 40, 0)
	p.addTarget(0, 0, 10, 0, 1)
	require.InDeltaSlice(t, []float64{40}, listMissingKW(Solve(&p.Problem, nil)), 0.02)
}

// The reserve is complete after 90 minutes, of which the fast battery has charged 150 kWh.
func TestUnplacedReserveTakesAllChargeUntilItIsComplete(t *testing.T) {
	p := newTestProblem(3)
	p.addBattery(0, 100, 0, 500)
	p.addBattery(1, 20, 0, 500)
	p.UnplacedReserve = 180_000
	p.addTarget(2, 0, 100, 0)
	plan := Solve(&p.Problem, nil)
	require.InDeltaSlice(t, []float64{0, 0, 50}, listMissingKW(plan), 0.02)
	require.InDelta(t, 30_000, plan.TraceBattery(1, false, nil)[1].Required.Low, 20, "energy of the slow battery")
}

func TestUnplacedReserveTakesThePresentChargeThatNoClaimNeeds(t *testing.T) {
	for reserveKWh, expectedKW := range map[float64]float64{100: 0, 130: 30} {
		p := newTestProblem(1)
		p.addBattery(0, 100, 100, 500)
		p.addBattery(1, 100, 100, 500)
		p.UnplacedReserve = 1000 * reserveKWh
		p.addTarget(0, 0, 100, 0)
		plan := Solve(&p.Problem, nil)
		require.InDeltaSlice(t, []float64{expectedKW}, listMissingKW(plan), 0.02)
		require.InDelta(t, 100_000, plan.TraceBattery(1, false, nil)[0].ShareChange, 20, "share of the unsold battery")
	}
}

func TestCallSpendsSharesAndItsRefillPrecedesALaterClaim(t *testing.T) {
	for surplusKWh, expectedKW := range map[float64]float64{0: 60, 50: 10} {
		p := newTestProblem(3)
		p.addBattery(0, 100, 0, 500).Share = 200_000
		p.UnplacedReserve = -1000 * surplusKWh
		p.addTarget(0, 0, 80, 0)
		p.Slots[0].CalledReserve, p.Slots[0].EndsCalls = 80_000, true
		p.addTarget(2, 0, 80, 0)
		require.InDeltaSlice(t, []float64{0, 0, expectedKW}, listMissingKW(Solve(&p.Problem, nil)), 0.02)
	}
}

// The second battery needs a tenth of the slot for its floor.
func TestForcedRechargeCountsAtItsPeak(t *testing.T) {
	p := newTestProblem(1)
	p.addBattery(0, 100, 500, 500)
	p.addBattery(0, 50, 0, 500)
	p.edits[[2]int{0, 1}] = func(limits *Limits) { limits.Floor, limits.ForcedFloor, limits.IsRamp = 5_000, 5_000, true }
	p.addTarget(0, 0, 80, 0)
	shortfalls := Solve(&p.Problem, nil).Shortfalls
	require.Len(t, shortfalls, 1)
	require.InDelta(t, 30_000, shortfalls[0].MissingPower, 20)
	require.InDelta(t, 0.9, shortfalls[0].HeldFraction, 0.001)
}

// The first battery lasts longer once it has charged, so the initial flow gives it most of the claim.
func TestYieldingScopeChargesOnlyWhatTheOthersLack(t *testing.T) {
	p := newTestProblem(3)
	p.addBattery(0, 100, 0, 500)
	p.addBattery(1, 100, 70, 70)
	p.Slots[0].YieldingScopes, p.Slots[1].YieldingScopes = []bool{true, false, false}, []bool{true, false, false}
	p.addTarget(2, 0, 100, 0, 1)
	steps := Solve(&p.Problem, nil).TraceBattery(0, true, nil)
	require.InDelta(t, 30_000, steps[1].Required.Low, 20)
	require.Negative(t, steps[0].Required.Low)
}

func TestSparePowerMovesAClaimOffItsBatteries(t *testing.T) {
	for spareKW, expectedKWh := range map[float64]float64{0: 50, 80: 20} {
		p := newTestProblem(2)
		p.addBattery(0, 100, 100, 100)
		p.addBattery(1, 100, 100, 100)
		p.addTarget(0, 0, 0, 0).SparePower = 1000 * spareKW
		p.addTarget(1, 0, 100, 0, 1)
		required := Solve(&p.Problem, nil).TraceBattery(0, false, nil)[0].Required
		require.InDelta(t, expectedKWh, required.Low/1000, 0.02, "spare power of %v kW", spareKW)
	}
}

// Either battery can take the purchase, but only the lossless one gives all of it back.
func TestEfficientBatteryStoresAPurchaseForASale(t *testing.T) {
	p := newTestProblem(2)
	p.addBattery(0, 100, 0, 100)
	p.addBattery(0, 100, 0, 100).Efficiency = 0.9
	p.addTarget(0, 0, -100, 0)
	p.addTarget(1, 0, 99, 0)
	require.Empty(t, Solve(&p.Problem, nil).Shortfalls)
}

// The network ends before the last slot, whose claim needs the energy that the first could otherwise take.
func TestSlotsBeyondTheNetworkKeepTheirEnergy(t *testing.T) {
	const batteryCount = 1000
	p := newTestProblem(maxNetworkSize/batteryCount + 1)
	for index := range batteryCount {
		p.addBattery(index%2, 1, 1, 1)
	}
	p.addTarget(0, 0, 300, 0, 1)
	p.addTarget(1, 0, 500, 0)
	p.addTarget(1, 0, 0, 1)
	for index := 2; index < len(p.Slots)-1; index++ {
		p.addTarget(index, 0, 0, 0, 1)
	}
	p.addTarget(len(p.Slots)-1, 0, 100, 1)
	missingKW := listMissingKW(Solve(&p.Problem, nil))
	require.Zero(t, missingKW[0]+missingKW[len(p.Slots)-1])
	require.InDelta(t, 150, missingKW[1], 0.1)

	p.Slots = p.Slots[:2]
	require.Empty(t, Solve(&p.Problem, nil).Shortfalls)
}

func drawProblem(random *rand.Rand) *testProblem {
	p := newTestProblem(2 + random.IntN(20))
	for range 1 + random.IntN(8) {
		capacity := 20 + 400*random.Float64()
		battery := p.addBattery(
			random.IntN(testScopeCount),
			20+100*random.Float64(),
			capacity*random.Float64(),
			capacity,
		)
		battery.Efficiency = 0.85 + 0.15*random.Float64()
	}
	for slotIndex := range p.Slots {
		for _, scopes := range [][]int{{0}, {1}, {0, 1, 2}} {
			if random.IntN(2) == 0 {
				p.addTarget(slotIndex, random.IntN(3), 70*float64(len(scopes))*(2*random.Float64()-1), scopes...)
			}
		}
	}
	return p
}

// Each battery goes to a random end of its required range whenever it has no target.
func TestBatteriesWithinTheirRequiredRangesDeliverAllButTheShortfalls(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := drawProblem(random)
		plan := Solve(&p.Problem, nil)
		powersKW := listMissingKW(plan)
		for index, battery := range p.Batteries {
			energy := battery.Energy
			for slotIndex, step := range plan.TraceBattery(index, random.IntN(2) == 0, nil) {
				power := step.Power
				if !step.HasTarget {
					goal := []float64{max(step.Required.Low, 0), step.Required.High}[random.IntN(2)]
					power = Clamp(battery.ComputePower(energy-goal, 1), step.MinPower, step.MaxPower)
				}
				energy -= battery.ComputeDrain(power, 1)
				require.LessOrEqual(t, math.Abs(power), p.ratings[index]+0.01, "power in seed %d", seed)
				require.InDelta(t, Clamp(energy, 0, battery.Capacity), energy, 0.01, "energy in seed %d", seed)
				powersKW[slotIndex] += step.Power / 1000
			}
		}
		for slotIndex, slot := range p.Slots {
			var expected float64
			for _, target := range slot.Targets {
				expected += target.GetPower()
			}
			require.InDelta(t, expected/1000, powersKW[slotIndex], 0.1, "sum in slot %d of seed %d", slotIndex, seed)
		}
	}
}

// Without losses the flow is a maximum one, so the lower ranks cannot change what the highest gets.
func TestLowerRanksTakeNoEnergyFromTheHighest(t *testing.T) {
	for seed := range uint64(500) {
		sumMissing := func(keepsLowerRanks bool) (energy float64) {
			p := drawProblem(rand.New(rand.NewPCG(seed, 1)))
			for index := range p.Batteries {
				p.Batteries[index].Efficiency = 1
			}
			for _, slot := range p.Slots {
				for index := range slot.Targets {
					target := &slot.Targets[index]
					if target.CarriedPower = math.Abs(
						target.CarriedPower,
					); target.Claims[0].Rank > 0 &&
						!keepsLowerRanks {
						target.CarriedPower = 0
					}
					target.Claims[0].Power = target.CarriedPower
				}
			}
			for _, found := range Solve(&p.Problem, nil).Shortfalls {
				if p.Slots[found.Slot].Targets[found.Target].Claims[0].Rank == 0 {
					energy += found.MissingPower
				}
			}
			return energy
		}
		require.InDelta(t, sumMissing(false), sumMissing(true), 200, "seed %d", seed)
	}
}

// The middle scope has an order, which nothing carries, or a small sale. In the second slot only the network finds that
// the inner battery must take the first slot's whole sale.
func TestScopeCarriesAnOuterClaimWhateverLiesBetweenThem(t *testing.T) {
	for _, middleKW := range []float64{0, 1} {
		p := newTestProblem(2)
		p.addBattery(0, 100, 81, 100)
		p.addBattery(1, 100, 0, 100)
		p.addBattery(2, 100, 50, 100)
		p.addTarget(0, 0, 0, 0)
		p.addTarget(0, 0, middleKW, 0, 1)
		p.addTarget(0, 0, 80, 0, 1, 2)
		p.addTarget(1, 0, 50, 2)
		require.Empty(t, Solve(&p.Problem, nil).Shortfalls, "middle target of %g kW", middleKW)
	}
}
