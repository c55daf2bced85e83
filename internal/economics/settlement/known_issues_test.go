package settlement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
)

// One site charges the 3.6 kW of an order. The other charges 36 kW for its floor, which no reading states.
func TestKnownIssueRechargeOfAFloorCountsForATrade(t *testing.T) {
	f := newFixture(t)
	f.inputs.Trades[0].Spans[0].Power = -3_600
	f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
		value.Net *= []units.WattHours{-1, -10}[site]
	}
	f.recordIntervals()
	row := f.listRows()["order-1"]
	expectedfailure.Run(t, "energy of the order", func(t require.TestingT) {
		require.EqualValues(t, -3_600, row.Metered, "energy of the order")
	})
}

func TestKnownIssueBacklogAfterTheRetentionIsNotSettled(t *testing.T) {
	f := newFixture(t)
	f.silentCount = 1
	f.recordIntervals()
	f.silentCount, f.inputs.Horizon = 0, f.inputs.Horizon.Add(telemetry.DefaultReadingRetention+time.Hour)
	f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
		if site == 1 {
			value.IsKnown, value.IsFinal, value.IsExpired = false, false, true
		}
	}
	f.recordIntervals()
	row := f.listRows()["order-1"]
	require.Equal(t, row.Metered == 7_200, row.Status == client.SettlementComplete)
	expectedfailure.Run(t, "energy of both sites", func(t require.TestingT) {
		require.EqualValues(t, 7_200, row.Metered, "energy of both sites")
	})
}

func TestKnownIssueRowsBySiteAreEstimatesAfterTheRetention(t *testing.T) {
	f := newFixture(t)
	f.recordIntervals()
	f.editValue = func(_ units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
		value.IsKnown, value.IsFinal, value.IsExpired = false, false, true
	}
	f.requireResult(client.SettlementComplete, 7_200)
	row := f.buildReport(client.BySite).Sites[0]
	expectedfailure.Run(t, "status of the site", func(t require.TestingT) {
		require.Equal(t, client.SettlementComplete, row.Status, "status of the site")
	})
}

func TestKnownIssueSignalInRepeatedTimeIsNotSettledDuringAnUpgrade(t *testing.T) {
	f := newStepFixtureAtVersion(t, time.Minute, 3)
	value := fleet.Change{SetSignal: &fleet.SignalValue{Power: 7_200, Timeout: 5 * time.Second}}
	f.runSeconds(30, value)
	f.stepClocks(-20 * time.Second)
	f.runSeconds(16, value)
	f.runSeconds(600)
	row := f.listRows()["signal"]
	expectedfailure.Run(t, "request of both passes", func(t require.TestingT) {
		require.EqualValues(t, 100, row.Requested, "request of both passes")
	})
}

// The north delivers its sale, the call and the signal cancel each other, and the south delivers nothing of the order.
func TestKnownIssueCallTakesARegionalSaleBesideAnOrderAndAnOppositeSignal(t *testing.T) {
	period := Period{tradeStart, tradeStart.Add(time.Hour)}
	newTrade := func(kind Kind, scope int, power units.Watts) Trade {
		return Trade{Kind: kind, ID: 1, Scope: scope, Spans: []Span{{Period: period, Power: power}}}
	}
	meterings := AttributeEnergy([]Trade{
		newTrade(KindSchedule, 0, 200), newTrade(KindOrder, fleetScope, 300),
		newTrade(KindCall, fleetScope, 60), newTrade(KindSignal, fleetScope, -60),
	}, period, []units.WattHours{200, 0})
	expectedfailure.Run(t, "energy of the sale", func(t require.TestingT) {
		require.EqualValues(t, 200, sumEnergy(meterings[0].RegionEnergy), "energy of the sale")
	})
}

// Site a is silent, so the schedule takes all energy of site b from the signal until the backlog arrives.
func TestKnownIssueRowBySiteIsCompleteBesideASignalWhileReadingsAreMissing(t *testing.T) {
	f := newFixture(t)
	spans := []Span{{Period: Period{tradeStart, tradeStart.Add(time.Hour)}, Power: 3_600}}
	f.inputs.Trades = []Trade{
		{Kind: KindSignal, ID: 1, Scope: fleetScope, Spans: spans},
		{Kind: KindSchedule, ID: 2, Scope: fleetScope, Spans: spans},
	}
	readRow := func(silentCount int) client.SiteSettlement {
		f.silentCount = silentCount
		f.recordIntervals()
		query := Query{Period: GetMonthPeriod(tradeStart.Time()), Trade: "schedule-2", By: client.BySite}
		report, err := f.service.BuildReport(t.Context(), f.inputs, query)
		require.NoError(t, err)
		require.Len(t, report.Sites, 2)
		return report.Sites[1]
	}
	before := readRow(1)
	require.NotEqual(t, before.Metered, readRow(0).Metered)
	expectedfailure.Run(t, "status before the backlog", func(t require.TestingT) {
		require.Equal(t, client.SettlementIncomplete, before.Status, "status before the backlog")
	})
}

// Site a is silent, so the call takes all energy of site b from the schedule until the backlog arrives.
func TestKnownIssueRowBySiteIsCompleteBesideACallWhileReadingsAreMissing(t *testing.T) {
	f := newFixture(t)
	spans := []Span{{Period: Period{tradeStart, tradeStart.Add(time.Hour)}, Power: 3_600}}
	f.inputs.Trades = []Trade{
		{Kind: KindCall, ID: 1, Scope: fleetScope, Spans: spans},
		{Kind: KindSchedule, ID: 2, Scope: fleetScope, Spans: spans},
	}
	readRow := func(silentCount int) client.SiteSettlement {
		f.silentCount = silentCount
		f.recordIntervals()
		query := Query{Period: GetMonthPeriod(tradeStart.Time()), Trade: "schedule-2", By: client.BySite}
		report, err := f.service.BuildReport(t.Context(), f.inputs, query)
		require.NoError(t, err)
		require.Len(t, report.Sites, 2)
		return report.Sites[1]
	}
	before := readRow(1)
	require.NotEqual(t, before.Metered, readRow(0).Metered)
	expectedfailure.Run(t, "status before the backlog", func(t require.TestingT) {
		require.Equal(t, client.SettlementIncomplete, before.Status, "status before the backlog")
	})
}
