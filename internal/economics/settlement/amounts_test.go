package settlement

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestImbalanceInAGapOfTheRealTimePricesLacksAPrice(t *testing.T) {
	start := time.Date(2027, time.July, 14, 0, 0, 0, 0, time.UTC)
	for _, test := range []struct {
		dayOfJuly  int64
		price      float64
		metered    units.WattHours
		lacksPrice bool
	}{
		{14, 900, 500, false},
		{1, 900, 500, true},
		{31, 900, 500, true},
		{1, 900, 1_000, false},
		{1, math.NaN(), 500, false},
		{0, 900, 500, false},
		{32, 900, 500, false},
	} {
		line := Line{Requested: 1_000, Metering: Metering{RegionEnergy: []units.WattHours{test.metered}}}
		line.Price = fleet.TradePrice{IsSet: true, PerMWh: 100}
		line.Spans = []Span{{Period: Period{Start: fleet.UnixMilli(start.UnixMilli())}}}
		day := commercial.PriceDay{
			Day: start.Unix()/86400 - 14 + test.dayOfJuly, PerMWh: slices.Repeat([]float64{test.price}, 288),
		}
		amounts := computeAmounts(&line, &commercial.Inputs{RealTimePrices: []commercial.PriceBook{{day}}})
		require.Equal(t, test.lacksPrice, amounts.LacksPrice, "%+v", test)
	}
}
