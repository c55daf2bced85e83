package settlement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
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

func TestOppositeTradesOfOneScopeCancelOnlyReachableEnergy(t *testing.T) {
	hour := Period{End: 3_600_000}
	type energyByKind = map[Kind]units.WattHours
	saleAndSignal := energyByKind{KindSchedule: 180, KindSignal: -180}
	for name, test := range map[string]struct {
		reach               lease.PowerRange
		requested, expected energyByKind
		metered             units.WattHours
	}{
		"stopped":       {requested: saleAndSignal},
		"empty":         {reach: lease.PowerRange{Min: -500}, requested: saleAndSignal},
		"full":          {reach: lease.PowerRange{Max: 500}, requested: saleAndSignal, expected: saleAndSignal},
		"stopped award": {requested: energyByKind{KindOrder: -100, KindAward: 100}},
		"three trades":  {requested: energyByKind{KindSchedule: 100, KindSignal: -200, KindAward: 100}},
		"partly stopped": {
			reach: lease.PowerRange{Min: -90, Max: 90}, requested: energyByKind{KindSchedule: 180, KindSignal: -150},
			metered: 30, expected: energyByKind{KindSchedule: 90, KindSignal: -60},
		},
	} {
		for _, scope := range []int{fleetScope, 0} {
			inputs := Inputs{reachBounds: groupReachBounds([]fleet.ReachBound{{
				Scope: scope, End: hour.End, Range: test.reach,
				Physical: position.PhysicalReach{PowerRange: test.reach, IsBounded: true},
			}})}
			var trades []Trade
			for kind, energy := range test.requested {
				trade := Trade{Kind: kind, Scope: scope, Spans: []Span{{Period: hour, Power: units.Watts(energy)}}}
				trade.Spans = inputs.AddReach(&trade)
				trades = append(trades, trade)
			}
			for index, metering := range AttributeEnergy(trades, hour, scopetree.ByRegion([]units.WattHours{test.metered})) {
				kind := trades[index].Kind
				require.Equal(
					t,
					test.expected[kind],
					metering.RegionEnergy[0],
					"%s: scope %d, kind %v",
					name,
					scope,
					kind,
				)
			}
		}
	}
}

func TestOppositeSchedulesCancelEachOtherOnlyIfTheirScopeCanRun(t *testing.T) {
	hour := Period{End: 3_600_000}
	for name, test := range map[string]struct {
		reach        lease.PowerRange
		maxScheduled units.Watts
		metered      units.WattHours
		expected     [2]units.WattHours
	}{
		"stopped":                       {},
		"empty":                         {lease.PowerRange{Min: -500}, 0, 20, [2]units.WattHours{200, -180}},
		"limited":                       {lease.PowerRange{Min: -50, Max: 50}, 0, 20, [2]units.WattHours{200, -180}},
		"limited later":                 {lease.PowerRange{Min: -50, Max: 50}, 50, 20, [2]units.WattHours{50, -30}},
		"limited later below their sum": {lease.PowerRange{Min: -10, Max: 10}, 10, 10, [2]units.WattHours{10, 0}},
	} {
		inputs := Inputs{reachBounds: groupReachBounds([]fleet.ReachBound{{
			End: hour.End, Range: test.reach,
			Physical: position.PhysicalReach{PowerRange: test.reach, IsBounded: true, MaxScheduled: test.maxScheduled},
		}})}
		var trades []Trade
		for index, power := range []units.Watts{200, -180} {
			trade := Trade{Kind: KindSchedule, ID: uint64(index + 1), Spans: []Span{{Period: hour, Power: power}}}
			trade.Spans = inputs.AddReach(&trade)
			trades = append(trades, trade)
		}
		for index, metering := range AttributeEnergy(trades, hour, scopetree.ByRegion([]units.WattHours{test.metered})) {
			require.Equal(t, test.expected[index], metering.RegionEnergy[0], "%s: schedule %d", name, index+1)
		}
	}
}

func TestSpansWithAReachFitTheirRecords(t *testing.T) {
	const start, power = fleet.UnixMilli(1_800_000_000_000), 1_000_000 * units.Kilowatt
	powers := lease.PowerRange{Min: -power, Max: power}
	reach := position.Reach{
		PowerRange: powers, IsBounded: true,
		Physical: position.PhysicalReach{PowerRange: powers, IsBounded: true, MaxScheduled: power},
	}
	line := Line{Trade: Trade{Kind: KindSignal}}
	for index := range fleet.UnixMilli(2 * continuationLength) {
		period := Period{start + 2*index, start + 2*index + 1}
		line.Spans = append(line.Spans, Span{Period: period, Power: -power, Reach: reach})
		line.Applied = append(line.Applied, period)
	}
	items, err := encodeLine(line, false)
	require.NoError(t, err)
	for _, item := range items {
		require.LessOrEqual(t, len(item.Value), recordstore.MaxValueSize)
	}
}
