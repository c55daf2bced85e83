package settlement

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// One site charges the 3.6 kW of an order. The other charges 36 kW for its floor, which no reading states.
func TestTradeIsSettledOnTheNetEnergyOfItsScope(t *testing.T) {
	f := newFixture(t)
	f.inputs.Trades[0].Spans[0].Power = -3_600
	f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
		value.Net *= []units.WattHours{-1, -10}[site]
	}
	f.recordIntervals()
	row := f.listRows()["order-1"]
	require.EqualValues(t, -3_600-36_000, row.Metered)
}

func TestRowsBySiteAreIncompleteAfterTheRetention(t *testing.T) {
	f := newFixture(t)
	f.recordIntervals()
	f.editValue = func(_ units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
		value.IsKnown, value.IsFinal, value.IsExpired = false, false, true
	}
	f.requireResult(client.SettlementComplete, 7_200)
	row := f.buildReport(client.BySite).Sites[0]
	require.Equal(t, client.SettlementIncomplete, row.Status)
	require.EqualValues(t, 3_600, row.Metered)
}

// The north delivers its sale, the call and the signal cancel each other, and the south delivers nothing of the order.
func TestCallOutranksARegionalSaleBesideAnOrderAndAnOppositeSignal(t *testing.T) {
	period := Period{tradeStart, tradeStart.Add(time.Hour)}
	newTrade := func(kind Kind, scope int, power units.Watts) Trade {
		return Trade{Kind: kind, ID: 1, Scope: scope, Spans: []Span{{Period: period, Power: power}}}
	}
	meterings := AttributeEnergy([]Trade{
		newTrade(KindSchedule, 0, 200), newTrade(KindOrder, fleetScope, 300),
		newTrade(KindCall, fleetScope, 60), newTrade(KindSignal, fleetScope, -60),
	}, period, scopetree.ByRegion([]units.WattHours{200, 0}))
	require.EqualValues(t, 140, sumEnergy(meterings[0].RegionEnergy), "energy of the sale")
	require.EqualValues(t, 60, sumEnergy(meterings[2].RegionEnergy), "energy of the call")
}

// edgeErrorStore adds the energy of 5 s to both ends of each range, like the start and the end of a real one.
type edgeErrorStore struct{ *fakeStore }

func (s edgeErrorStore) OpenRangeReader(ctx context.Context) (telemetry.RangeReader, error) {
	readRanges, err := s.fakeStore.OpenRangeReader(ctx)
	return func(query telemetry.RangeQuery) ([]telemetry.EnergyRange, error) {
		ranges, err := readRanges(query)
		for index := range ranges {
			ranges[index].Low, ranges[index].High = ranges[index].Low-5, ranges[index].High+5
		}
		return ranges, err
	}, err
}

func TestKnownIssueRangeOfACallGrowsWithEachMeanOfASignal(t *testing.T) {
	f, period := newFixture(t), Period{tradeStart, tradeStart + intervalLength}
	f.service = NewService(edgeErrorStore{f.fakeStore}, f.fakeStore)
	signal := Trade{Kind: KindSignal, Scope: fleetScope}
	for start := period.Start; start < period.End; start = start.Add(10 * time.Second) {
		signal.Spans = append(signal.Spans, Span{Period: Period{start, start.Add(10 * time.Second)}, Power: 1_800})
	}
	f.inputs.Trades = []Trade{
		signal, {Kind: KindCall, ID: 1, Scope: fleetScope, Spans: []Span{{Period: period, Power: 5_400}}},
	}
	row := f.listRows()["call-1"]
	require.EqualValues(t, 450, row.Metered)
	expectedfailure.Run(t, "width of the range", func(t require.TestingT) {
		require.Less(t, *row.MeteredHigh-*row.MeteredLow, row.Metered/5, "width of the range")
	})
}
