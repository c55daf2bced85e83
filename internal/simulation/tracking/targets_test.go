package tracking

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// newClaim returns a claim that is requested at 1 s, and runs from start to end seconds.
func newClaim(region string, kind ClaimKind, power units.Watts, start, end float64) Claim {
	claim := newOrder(start, power)
	claim.Region, claim.Kind, claim.ID = region, kind, uint64(power.Abs())
	claim.Request, claim.End = Interval{getInstant(1), getInstant(1)}, Interval{getInstant(end), getInstant(end)}
	return claim
}

func TestTargetsFollowFromTheRequests(t *testing.T) {
	const none = units.Watts(1)
	for name, c := range map[string]struct {
		claims []Claim
		// expectedNorth is the least power of the north, and expectedAddition what it may carry on top.
		expectedFleet, expectedNorth, expectedAddition units.Watts
	}{
		"a region alone": {[]Claim{newClaim("north", Sale, 100, 1, 9)}, none, 100, 0},
		"schedules add up across scopes": {
			[]Claim{newClaim("", Sale, 200, 1, 9), newClaim("", Sale, 20, 1, 9), newClaim("north", Sale, 100, 1, 9)},
			320, 100, 220,
		},
		"an order displaces its scope's schedules, not its signal": {
			[]Claim{newClaim("", Sale, 200, 1, 9), newClaim("", Order, 30, 1, 9), newClaim("", Signal, 5, 1, 9)}, 35, none, 0,
		},
		"a fleet order includes the regions": {
			[]Claim{newClaim("", Order, 300, 1, 9), newClaim("north", Signal, 100, 1, 9)}, 300, 100, 0,
		},
		"a call adds to discharge": {
			[]Claim{newClaim("", Call, 1000, 1, 9), newClaim("", Sale, 200, 1, 9), newClaim("north", Sale, 100, 1, 9)},
			1300, 100, 1200,
		},
		"a call suspends the fleet's charging": {
			[]Claim{newClaim("", Call, 1000, 1, 9), newClaim("", Order, -200, 1, 9), newClaim("north", Order, 100, 1, 9)},
			1100, 100, 1000,
		},
		"a call suspends a region's charging": {
			[]Claim{newClaim("", Call, 1000, 1, 9), newClaim("north", Sale, -100, 1, 9)}, 1000, none, 0,
		},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := Fleet{End: Never, Scopes: []*Scope{{}, {Region: "north"}}}
			fleet.SetClaims(c.claims)
			getPower := func(scope *Scope) units.Watts {
				if target := scope.FindTarget(getInstant(5)); target.Kind == Active {
					return target.Power
				}
				return none
			}
			assert.Equal(t, c.expectedFleet, getPower(fleet.Scopes[0]))
			assert.Equal(t, c.expectedNorth, getPower(fleet.Scopes[1]))
			assert.Equal(t, c.expectedAddition, fleet.Scopes[1].FindTarget(getInstant(5)).addition.High)
		})
	}
}

// editStates applies edit to every state of the one site of fleet.
func editStates(fleet *Fleet, edit func(units.Instant, *SiteState)) *Result {
	getState := fleet.Sites[0].GetState
	fleet.Sites[0].GetState = func(t units.Instant) SiteState {
		state := getState(t)
		edit(t, &state)
		return state
	}
	return fleet.Evaluate()
}

func TestTradesYieldOnlyTheEnergyThatHigherClaimsNeed(t *testing.T) {
	// The higher claim needs 10 Wh, and the order gets nothing.
	for kind, claims := range map[ClaimKind][]Claim{
		Call: {newClaim("", Order, 1000, 1, 11), newClaim("", Call, 3600, 11, 21)},
		Sale: {newClaim("", Order, 1000, 1, 11), newClaim("", Sale, 3600, 11, 21)},
	} {
		for deliverableWh, expectedCount := range map[float64]int{11: 0, 12: 1} {
			result := editStates(newFleet(claims, [2]float64{11, 3600}), func(_ units.Instant, state *SiteState) {
				state.DeliverableWh = deliverableWh
			})
			assert.Len(t, result.Violations, expectedCount, "kind %d with %.0f Wh", kind, deliverableWh)
		}
	}
}

func TestCallRunsOnOnlyWhileItIsBehind(t *testing.T) {
	claims := []Claim{newClaim("", Call, 1000, 1, 11), newClaim("", Order, 0, 1, 21)}
	late := newFleet(claims, [][2]float64{{3.5, 1000}, {14.5, 0}}...).Evaluate()
	assert.Empty(t, late.Violations)
	assert.Equal(t, 6*time.Second, late.Summarize(wholeRun).OffTarget)
	assert.Len(t, newFleet(claims, [][2]float64{{1, 1000}, {14.5, 0}}...).Evaluate().Violations, 1)
}

func TestNewRequestInAStallExcusesNoKnownStep(t *testing.T) {
	signal := newOrder(6, 100)
	signal.Kind = Signal
	claims := []Claim{newClaim("", Sale, 1000, 1, 10), newClaim("", Sale, 2000, 10, 21), signal}
	for power, expectedCount := range map[float64]int{2000: 0, 1000: 1} {
		fleet := newFleet(claims, [][2]float64{{1, 1000}, {10, power}}...)
		result := editStates(fleet, func(t units.Instant, state *SiteState) {
			if t >= getInstant(5) {
				state.SilentSince = getInstant(5)
			}
		})
		assert.Len(t, result.Violations, expectedCount, "at %.0f W", power)
	}
}

func TestLapseInAnOutageOfTheCenterIsFeasible(t *testing.T) {
	for isOutage, expected := range map[bool]time.Duration{true: 0, false: 11 * time.Second} {
		fleet := newFleet([]Claim{newOrder(1, 1000)}, [][2]float64{{1, 1000}, {10, 0}}...)
		result := editStates(fleet, func(t units.Instant, state *SiteState) {
			if t >= getInstant(10) {
				state.IsLeased, state.HasLapsedInOutage, state.SilentSince = false, isOutage, getInstant(10)
			}
		})
		assert.Empty(t, result.Violations)
		assert.Equal(t, expected, result.Summarize(wholeRun).Infeasible)
	}
}

func TestUnknownOrderCountsAsTheTarget(t *testing.T) {
	unknown := newOrder(11, 2000)
	unknown.IsUnknown = true
	result := newFleet([]Claim{newOrder(1, 1000), unknown}, [2]float64{1, 1000}).Evaluate()
	assert.Equal(t, 10*time.Second, result.Summarize(wholeRun).OffTarget)
	assert.Equal(t, []Excuse{{Interval{getInstant(11), getInstant(21)}, "", UnknownOutcome}}, result.Excuses)
}

func TestRepeatedValueIsNoChange(t *testing.T) {
	fleet := newFleet([]Claim{newOrder(1, 1000), newOrder(3, 1000)}, [][2]float64{{1.1, 1000}, {5, 0}, {6, 1000}}...)
	assert.Equal(t, []time.Duration{5 * time.Second}, fleet.Evaluate().Summarize(wholeRun).Settling)
}

func TestSaleOutcome(t *testing.T) {
	// The sale is 1 Wh a second. It lacks half for 4 s beyond what the signal lacks, and is displaced for 5 s.
	claims := []Claim{newClaim("", Sale, 3600, 1, 21), newClaim("", Signal, 400, 1, 21), newClaim("", Order, 0, 16, 21)}
	sales := newFleet(claims, [][2]float64{{1, 4000}, {5, 1800}, {9, 3600}, {16, 400}}...).Evaluate().Sales
	require.Len(t, sales, 1)
	assert.InDelta(t, 20, sales[0].SoldWh, 1e-6)
	assert.InDelta(t, 2, sales[0].MissingWh, 1e-6)
	assert.InDelta(t, 5, sales[0].DisplacedWh, 1e-6)
	assert.True(t, sales[0].IsShort() && sales[0].NeedsAlarm())
}

func TestRegionsCarryTheFleetsAdditionOnlyOnce(t *testing.T) {
	getState := func(units.Instant) SiteState { return SiteState{Range: PowerRange{-1000, 1000}, IsLeased: true} }
	fleet := Fleet{
		End: Never, Scopes: []*Scope{{}, {Region: "north"}, {Region: "south"}},
		Sites: []Site{{Region: "north", GetState: getState}, {Region: "south", GetState: getState}},
	}
	fleet.SetClaims([]Claim{
		newClaim("", Order, 500, 1, 9), newClaim("", Signal, 200, 1, 9),
		newClaim("north", Order, 10, 1, 9), newClaim("south", Order, 20, 1, 9),
	})
	assert.EqualValues(t, 230, fleet.ComputeFeasiblePower(fleet.Scopes[0], getInstant(5), 700))

	// The north lacks 500 W of its own order, and the south may add no more than the fleet's sale.
	fleet.SetClaims([]Claim{
		newClaim("", Sale, 200, 1, 9), newClaim("north", Order, 1500, 1, 9), newClaim("south", Order, 20, 1, 9),
	})
	assert.EqualValues(t, 1220, fleet.ComputeFeasiblePower(fleet.Scopes[0], getInstant(5), 1720))
}

func TestOverrunOfOneCallIsNoEnergyOfAnother(t *testing.T) {
	// Both calls lack 4 s of their power, and each makes up for that after its end.
	claims := []Claim{newClaim("", Call, 6000, 1, 9), newClaim("", Call, 4000, 1, 14), newClaim("", Order, 0, 1, 21)}
	fleet := newFleet(claims, [][2]float64{{1, 5000}, {9, 10_000}, {13, 4000}, {18, 0}}...)
	start, end := getInstant(1), getInstant(14)
	assert.InDelta(t, 8*6000.0/3600, fleet.MeasureCallEnergy(6000, Interval{start, getInstant(9)}, end), 1e-6)
	assert.InDelta(t, 9*4000.0/3600, fleet.MeasureCallEnergy(4000, Interval{start, end}, end), 1e-6)
}

// The north can deliver 1,000 of its 4,600 W.
func TestOnlyAFleetOrderAsksOtherRegionsForARegionalShortfall(t *testing.T) {
	for _, c := range []struct {
		fleetClaim  Claim
		southPower  units.Watts
		isViolation bool
	}{
		{newClaim("", Sale, 500, 1, 30), 500, false},
		{newClaim("", Sale, 500, 1, 30), 300, true},
		{newClaim("", Sale, 500, 1, 30), 2000, true},
		{newClaim("", Sale, 500, 1, 30), 4100, true},
		{newClaim("", Sale, -2000, 1, 30), -2000, false},
		{newClaim("", Order, 5100, 1, 30), 4100, false},
		{newClaim("", Order, 5100, 1, 30), 500, true},
	} {
		claims := []Claim{c.fleetClaim, newClaim("north", Order, 4600, 1, 30)}
		fleet := newRegionalFleet(claims, 1000, c.southPower)
		fleet.Sites[1].GetState = func(units.Instant) SiteState {
			return SiteState{
				Power: c.southPower, Range: PowerRange{-10_000, 10_000}, IsLeased: true,
				DeliverableWh: 1000, FreeCapacityWh: 1000,
			}
		}
		violations := fleet.Evaluate().Violations
		hasFleetViolation := slices.ContainsFunc(violations, func(violation Violation) bool {
			return strings.HasPrefix(violation.Detail, "the fleet")
		})
		assert.Equal(t, c.isViolation, hasFleetViolation, "%+v", c)
	}
}
