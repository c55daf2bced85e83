package commercial

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/scopetree"
)

func newConstantBook(firstDay, dayCount int64, price float64) (book PriceBook) {
	for day := range dayCount {
		book = append(book, PriceDay{Day: firstDay + day, PerMWh: slices.Repeat([]float64{price}, int(pricesPerDay))})
	}
	return book
}

func TestMergedPricesShareCompleteDays(t *testing.T) {
	group, region, own := scopetree.NewGroup(0, 1), newConstantBook(1, 700, 10), newConstantBook(2, 700, 20)
	own[0].PerMWh[5] = math.NaN()
	inputs := Inputs{Prices: []PriceBook{region}, GroupPrices: []GroupPrices{{Scope: group, Prices: own}}}
	merged := inputs.GetPrices(group)
	require.Len(t, merged, 701)
	require.Equal(t, region[0], merged[0])
	require.Equal(t, []float64{20, 10, 20}, merged[1].PerMWh[4:7])
	require.Equal(t, own[1:], merged[2:])
	require.Equal(t, newConstantBook(1, 700, 10), region, "the saved prices")
	require.Less(t, testing.AllocsPerRun(1, func() { inputs.GetPrices(group) }), 10.0)
}
