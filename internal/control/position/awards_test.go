package position

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// measureDeviation returns the deviation of scope while region 0 has the target regionalTarget and reaches 100 W in each
// direction, and the fleet has onTop on top of that. A negative regionalTarget is an order, and a positive one a sale.
func measureDeviation(scope int, regionalTarget, onTop, regionalPower, otherPower units.Watts) AwardDeviation {
	targets := []dispatch.Target{
		{Region: 0, Power: regionalTarget, Optional: min(regionalTarget, 0)},
		{Region: scopetree.Fleet, Power: regionalTarget + onTop, OnTop: onTop, AddsToRegions: true},
	}
	powers := map[int]units.Watts{0: regionalPower, scopetree.Fleet: regionalPower + otherPower}
	return MeasureAwardDeviation(targets, scope, ScopePowers{
		GetPower: func(scope int) units.Watts { return powers[scope] },
		GetReach: func(int) lease.PowerRange { return lease.PowerRange{Min: -100, Max: 100} },
	})
}

func TestAwardAnswersForEachErrorOfItsScopeOnce(t *testing.T) {
	for _, test := range []struct {
		name                                                       string
		scope                                                      int
		regionalTarget, onTop, regionalPower, otherPower, expected units.Watts
	}{
		{"carried sale", 0, 10, 50, 60, 0, 0},
		{"sale that the others also deliver", 0, 10, 50, 60, 20, 20},
		{"power beyond the carried sale", 0, 10, 50, 65, 0, 5},
		{"region at its limit", scopetree.Fleet, -500, 50, -100, 50, 0},
		{"missed value beside a region at its limit", scopetree.Fleet, -500, 50, -100, 0, -50},
		{"missed value beside a sale beyond the reach", scopetree.Fleet, 150, -50, 100, 0, 50},
		{"followed value beside a sale beyond the reach", scopetree.Fleet, 150, -50, 100, -50, 0},
		{"own target beyond the reach", 0, 150, -50, 100, 0, -50},
		{"region that lacks energy", scopetree.Fleet, -80, 50, 0, 50, 0},
		{"region that carries the value", scopetree.Fleet, -80, 50, -30, 0, 0},
		{"region that charges against its sale", scopetree.Fleet, 20, 50, -70, 50, -70},
	} {
		deviation := measureDeviation(test.scope, test.regionalTarget, test.onTop, test.regionalPower, test.otherPower)
		assert.Equal(t, test.expected, deviation.ComputeError(0, 0), test.name)
	}
}

// The fleet's sale has reversed from 50 W to -50 W, and the statuses still show the previous powers.
func TestBackdatedStepOfCarriedPowerLeavesNoError(t *testing.T) {
	deviation := measureDeviation(0, 10, -50, 40, 20)
	assert.EqualValues(t, 30, deviation.ComputeError(0, 0))
	assert.Zero(t, deviation.ComputeError(-60, -40))
}

// Region 0 reaches 100 W, and its target is the signal of its award.
func TestSignalThatCarriedPowerAbsorbsIsAnError(t *testing.T) {
	for _, test := range []struct {
		name                                               string
		signal, onTop, regionalPower, otherPower, expected units.Watts
	}{
		{"discharge at the limit", 30, 500, 100, 200, -30},
		{"charge at the limit", -30, 500, 100, 200, 30},
		{"discharge that reaches the limit", 30, 280, 100, 200, -10},
		{"discharge below the limit", 30, 250, 80, 200, 0},
		{"charge below the limit", -30, 250, 20, 200, 0},
		{"outer claim that dispatch withholds", 30, 500, 30, 0, 0},
	} {
		deviation := measureDeviation(0, test.signal, test.onTop, test.regionalPower, test.otherPower)
		deviation.AbsorbedSignal = deviation.ComputeAbsorbedSignal(test.signal)
		assert.Equal(t, test.expected, deviation.ComputeError(0, 0), test.name)
	}
}
