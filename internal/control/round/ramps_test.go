package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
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
