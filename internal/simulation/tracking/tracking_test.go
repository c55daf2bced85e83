package tracking

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

var wholeRun = Interval{0, Never}

func getInstant(seconds float64) units.Instant {
	return units.Instant(time.Duration(seconds * float64(time.Second)).Round(time.Microsecond))
}

func newOrder(seconds float64, power units.Watts) Claim {
	t := getInstant(seconds)
	return Claim{Power: power, Request: Interval{t, t}, Start: Interval{t, t}, End: Interval{Never, Never}}
}

// newFleet returns 20 s of one leased site that is rated at 10,000 W. Each of steps is a time in seconds and a power.
func newFleet(orders []Claim, steps ...[2]float64) *Fleet {
	scope := &Scope{RatedPower: 10_000}
	for _, step := range steps {
		scope.Power = append(scope.Power, Step{getInstant(step[0]), units.Watts(step[1])})
	}
	getState := func(t units.Instant) SiteState {
		rated := PowerRange{-scope.RatedPower, scope.RatedPower}
		return SiteState{Power: scope.getPower(t), Range: rated, IsLeased: true}
	}
	returnFalse := func(units.Instant) bool { return false }
	fleet := &Fleet{
		End: getInstant(21), Scopes: []*Scope{scope}, Sites: []Site{{Region: "north", GetState: getState}},
		ResponseTime: 100 * time.Millisecond, LacksQuorum: returnFalse,
		GetSpareEnergy: func(units.Instant) float64 { return math.Inf(1) },
	}
	fleet.SetClaims(orders)
	return fleet
}

func TestFigures(t *testing.T) {
	orders := []Claim{newOrder(1, 1000), newOrder(11, 12_000), newOrder(16, 2000)}
	power := [][2]float64{{1.1, 1000}, {1.2, 1500}, {2, 1005}, {11, 10_000}, {16.5, 2000}}
	result := newFleet(orders, power...).Evaluate()
	figures := result.Summarize(wholeRun)
	assert.Empty(t, result.Violations)
	assert.Equal(t, []time.Duration{500 * time.Millisecond, time.Second}, figures.Settling)
	assert.InDelta(t, 6.4/20, figures.OffTargetFraction, 1e-9)
	assert.Equal(t, 5500*time.Millisecond, figures.LongestOffTarget)
	assert.InDelta(t, (100+400+45+10_000+4000)/80_000.0, figures.ErrorEnergyFraction, 1e-9)
	assert.EqualValues(t, 500, figures.WorstOvershoot)
	assert.Equal(t, 5*time.Second, figures.Infeasible)
	assert.Equal(t, 2*time.Second, result.Summarize(Interval{getInstant(5), getInstant(13)}).LongestOffTarget)
}

func TestSettlingEndsAtTheNextEvent(t *testing.T) {
	fleet := newFleet([]Claim{newOrder(1, 1000)}, [][2]float64{{1.1, 1000}, {9, 0}, {10, 1000}}...)
	assert.Equal(t, []time.Duration{9 * time.Second}, fleet.Evaluate().Summarize(wholeRun).Settling)
	fleet.Events = []units.Instant{getInstant(1.05), getInstant(8)}
	assert.Equal(t, []time.Duration{100 * time.Millisecond}, fleet.Evaluate().Summarize(wholeRun).Settling)
}

func TestUnsettledChangeRunsOnUntilItsSuccessorIsMet(t *testing.T) {
	fleet := newFleet([]Claim{newOrder(1, 1000), newOrder(2, 2000)}, [2]float64{3, 2000})
	assert.Equal(t, []time.Duration{time.Second, 2 * time.Second}, fleet.Evaluate().Summarize(wholeRun).Settling)
}

func TestKnownChangeCountsEarlyLikeLate(t *testing.T) {
	order := newOrder(5, 1000)
	order.Request = Interval{getInstant(2), getInstant(2)}
	order.End = Interval{getInstant(10), getInstant(10)}
	fleet := newFleet([]Claim{newOrder(1, 3000), order}, [][2]float64{{1.1, 3000}, {4.8, 1000}, {10.3, 0}}...)
	figures := fleet.Evaluate().Summarize(wholeRun)
	assert.Equal(t, []time.Duration{200 * time.Millisecond, 300 * time.Millisecond}, figures.KnownSettling)
	assert.Equal(t, 100*time.Millisecond, figures.Settling[0])
}

// GetSpareEnergy costs a pass over the whole fleet, also for the span of one region.
func TestOnlyLongExcursionReadsSpareEnergy(t *testing.T) {
	for settledS, isReadExpected := range map[float64]bool{3.9: false, 4.1: true} {
		var isRead atomic.Bool
		fleet := newFleet([]Claim{newOrder(1, 1000)}, [2]float64{settledS, 1000})
		fleet.GetSpareEnergy = func(units.Instant) float64 { isRead.Store(true); return -1 }
		result := fleet.Evaluate()
		assert.Empty(t, result.Violations)
		assert.Equal(t, isReadExpected, isRead.Load(), "settled at %v s", settledS)
	}
}

func TestViolations(t *testing.T) {
	held := []Claim{newOrder(1, 1000)}
	limited, unknown, refused := newOrder(1, 1000), newOrder(5, 2000), newOrder(5, 2000)
	limited.End = Interval{getInstant(5), getInstant(8)}
	unknown.Request.End, unknown.IsUnknown = getInstant(6), true
	refused.Request.End, refused.IsRefused = getInstant(6), true
	for name, c := range map[string]struct {
		expected string
		orders   []Claim
		power    [][2]float64
	}{
		"off for 3 s":               {"", held, [][2]float64{{4, 990}}},
		"off for over 3 s":          {"off a feasible", held, [][2]float64{{4.01, 1000}}},
		"just outside tolerance":    {"off a feasible", held, [][2]float64{{1, 989}}},
		"passes through the target": {"off a feasible", held, [][2]float64{{3, 1000}, {3.01, 2000}, {5, 1000}}},
		"infeasible target":         {"", []Claim{newOrder(1, 12_000)}, [][2]float64{{1, 10_000}}},
		"import":                    {"imported", held, [][2]float64{{1, 1000}, {9, -100}, {9.2, 1000}}},
		"import while infeasible":   {"imported", []Claim{newOrder(1, 12_000)}, [][2]float64{{9, -100}, {10, 0}}},
		"import of the previous order": {
			"", []Claim{newOrder(1, -1000), newOrder(9, 1000)}, [][2]float64{{1, -1000}, {11, 1000}},
		},
		"ends within its bounds":      {"", []Claim{limited}, [][2]float64{{1, 1000}, {5, 0}}},
		"outlasts its end":            {"off a feasible", []Claim{limited}, [][2]float64{{1, 1000}, {11.1, 0}}},
		"unknown order never applies": {"", []Claim{held[0], unknown}, [][2]float64{{1, 1000}}},
		"unknown order applies late":  {"", []Claim{held[0], unknown}, [][2]float64{{1, 1000}, {12, 2000}}},
		"neither order applies": {
			"off a feasible", []Claim{held[0], unknown}, [][2]float64{{1, 1000}, {12, 1500}},
		},
		"refused order applies anyway": {
			"off a feasible", []Claim{held[0], refused}, [][2]float64{{1, 1000}, {12, 2000}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			violations := newFleet(c.orders, c.power...).Evaluate().Violations
			if c.expected == "" {
				require.Empty(t, violations)
				return
			}
			require.Len(t, violations, 1)
			assert.Contains(t, violations[0].Detail, c.expected)
		})
	}
}

func TestFiguresEqualThoseOfSampling(t *testing.T) {
	const sampleInterval = 10 * time.Millisecond
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var orders []Claim
		var steps [][2]float64
		var target, power units.Watts
		var offTarget time.Duration
		var errorWh float64
		for now := time.Second; now < 21*time.Second; now += sampleInterval {
			if len(orders) == 0 || random.IntN(100) == 0 {
				target = units.Watts(1000 * (random.IntN(9) - 4))
				orders = append(orders, newOrder(now.Seconds(), target))
			}
			if random.IntN(30) == 0 {
				power = target + units.Watts(random.IntN(60))
				steps = append(steps, [2]float64{now.Seconds(), float64(power)})
			}
			errorWh += float64((power - target).Abs()) * sampleInterval.Hours()
			if (power - target).Abs() > max(target.Abs()/100, 5) {
				offTarget += sampleInterval
			}
		}
		figures := newFleet(orders, steps...).Evaluate().Summarize(wholeRun)
		require.Equal(t, offTarget, figures.OffTarget, "seed %d", seed)
		require.InDelta(t, errorWh, figures.ErrorWh, 1e-9, "seed %d", seed)
	}
}

func TestSignalBesideACallFollowsItsOrder(t *testing.T) {
	for _, c := range []struct{ order, signal, expectedAddition units.Watts }{{500, -200, 800}, {-500, 200, 1000}} {
		fleet := Fleet{End: Never, Scopes: []*Scope{{}, {Region: "north"}}}
		fleet.SetClaims([]Claim{
			newClaim("", Call, 1000, 1, 9), newClaim("", Order, c.order, 1, 9), newClaim("", Signal, c.signal, 1, 9),
			newClaim("north", Order, 100, 1, 9),
		})
		assert.Equal(t, c.expectedAddition, fleet.Scopes[1].FindTarget(getInstant(5)).addition.High)
	}
}
