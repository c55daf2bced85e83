package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/scopetree"
)

func TestCopiesOfTheStateSharePricesAndKeepTheirValues(t *testing.T) {
	state, start, group := NewState(), UnixMilli(1_800_000_000_000), scopetree.NewGroup(0, 1)
	setPrice := func(price float64) {
		for _, scope := range []int{0, group} {
			update := &commercial.PriceUpdate{Start: start, Interval: time.Hour, PerMWh: []*float64{&price}}
			require.NoError(t, state.Economics.SetPrices(update, scope, 1, start))
		}
	}
	setPrice(10)
	copied, encode, expected := state.Clone(), state.PrepareSnapshot(), state.EncodeSnapshot()
	require.Same(t, &state.Economics.Prices[0][0].PerMWh[0], &copied.Economics.Prices[0][0].PerMWh[0])
	require.Same(t, &state.Economics.GroupPrices[0], &copied.Economics.GroupPrices[0])

	setPrice(20)
	require.Equal(t, expected, encode())
	require.Equal(t, expected, copied.EncodeSnapshot())
}
