package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

func TestDelayedOrderDoesNotReplaceAStartedOrderWithAHigherSequence(t *testing.T) {
	const savedAt = 10_000
	for _, test := range []struct {
		name                  string
		newerStart, delayedAt UnixMilli
		expectedPower         units.Watts
	}{
		{name: "calendar time advances", delayedAt: savedAt + 1, expectedPower: 200},
		{name: "calendar time steps back", delayedAt: savedAt - 1, expectedPower: 200},
		{name: "the newer order is scheduled", newerStart: 2 * savedAt, delayedAt: savedAt + 1, expectedPower: 100},
	} {
		state := NewState()
		placeOrder := func(key string, at UnixMilli, order OrderRequest) {
			state.Apply(
				state.Version.Index+1,
				1,
				&Command{
					Kind:     KindDispatch,
					Time:     at,
					Requests: []Request{{Change: Change{Key: key, PlaceOrder: &order}}},
				},
			)
		}
		placeOrder("newer", savedAt, OrderRequest{Power: 200, Source: "trader", Sequence: 2, Start: test.newerStart})
		placeOrder("delayed", test.delayedAt, OrderRequest{Power: 100, Source: "trader", Sequence: 1})
		require.Equal(
			t,
			[]dispatch.Target{{Region: dispatch.FleetRegion, Power: test.expectedPower}},
			state.Orders.GetTargets(),
			test.name,
		)
	}
}
