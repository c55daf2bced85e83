package settlement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// North rests for an hour, and south discharges 3.6 kW. North is stopped for the first 22 minutes, and then carries
// the signal.
func TestSaleGetsNoEnergyWhileItsScopeCannotDeliverIt(t *testing.T) {
	f := newFixture(t)
	hour := f.inputs.Trades[0].Spans[0].Period
	f.inputs.Regions, f.inputs.Sites[1].Region = []string{"north", "south"}, 1
	f.inputs.Trades = []Trade{
		{Kind: KindOrder, ID: 1, Scope: fleetScope, Spans: []Span{{Period: hour, Power: 9_600}}},
		{Kind: KindSignal, Scope: fleetScope, Spans: []Span{{Period: hour, Power: -6_000}}},
		{Kind: KindSchedule, ID: 1, Scope: 0, Spans: []Span{{Period: hour, Power: 6_000}}},
	}
	stop := fleet.ReachBound{Start: hour.Start, End: hour.Start.Add(22 * time.Minute)}
	f.inputs.reachBounds = groupReachBounds([]fleet.ReachBound{stop})
	f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
		value.Net *= units.WattHours(site)
	}
	requireSale := func(expected units.WattHours) {
		query := Query{Period: hour, Trade: "schedule-1"}
		report, err := f.service.BuildReport(t.Context(), f.inputs, query)
		require.NoError(t, err)
		require.Equal(t, []units.WattHours{6_000, expected}, []units.WattHours{report.Requested, report.Metered})
	}
	f.silentCount = 1
	f.recordIntervals()
	f.inputs.Trades, f.inputs.reachBounds, f.silentCount = nil, nil, 0
	f.recordIntervals()
	requireSale(3_800)
}
