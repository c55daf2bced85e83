package settlement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// Site a has sent the first 22 minutes when the month is closed. Site c is in another region.
func TestSiteWithReadingsKeepsItsEnergyInAMonthThatIsClosedWithAGap(t *testing.T) {
	for otherScope, expected := range map[int]units.WattHours{1: 3_600, 0: 1_800} {
		f, cutAt := newFixture(t), tradeStart.Add(22*time.Minute)
		f.inputs.Regions, f.inputs.Sites = []string{"north", "south"}, append(f.inputs.Sites, Site{ID: "c", Region: 1})
		order := &f.inputs.Trades[0]
		order.Scope = 0
		f.inputs.Trades = append(f.inputs.Trades, Trade{Kind: KindSignal, Scope: otherScope, Spans: order.Spans})
		f.editValue = func(site units.SiteIndex, at fleet.UnixMilli, value *telemetry.MeterValue) {
			if site == 0 && at > cutAt {
				*value = telemetry.MeterValue{Net: units.WattHours(cutAt / 1000)}
			}
		}
		prepared, err := f.service.PrepareMonth(t.Context(), f.inputs, GetMonthPeriod(tradeStart.Time()), true)
		require.NoError(t, err)
		record := MonthRecord{Lines: prepared.Lines, Sites: prepared.Sites}
		closure, err := f.service.SaveMonthRecord(t.Context(), "2027-07", record)
		require.NoError(t, err)
		f.inputs.ClosedMonths = commercial.ClosedMonths{{MonthClosure: closure}}
		actual := f.buildReport(client.BySite).Sites[1].Metered
		require.InDelta(t, float64(expected), float64(actual), 6, "energy of site b")
	}
}

func TestAwardIsInProgressBetweenItsIntervals(t *testing.T) {
	f, state := newFixture(t), fleet.NewState()
	state.Regions = f.inputs.Regions
	state.Awards.Open = []fleet.Award{{ID: 1, Scope: fleetScope, Intervals: []fleet.AwardInterval{
		{Start: tradeStart, End: tradeStart.Add(time.Minute), Up: 1},
		{Start: tradeStart.Add(11 * time.Minute), End: tradeStart.Add(12 * time.Minute), Up: 1},
	}}}
	listStatuses := func(elapsed time.Duration) []client.SettlementStatus {
		inputs := CopyInputs(state, tradeStart.Add(elapsed))
		inputs.Sites = f.inputs.Sites
		extent, _ := inputs.FindExtent("award-1")
		query := Query{Period: extent.Align(), Trade: "award-1", By: client.BySite}
		report, err := f.service.BuildReport(t.Context(), inputs, query)
		require.NoError(t, err)
		return []client.SettlementStatus{report.Rows[0].Status, report.Sites[0].Status}
	}
	require.Equal(t, []client.SettlementStatus{"complete", "complete"}, listStatuses(3*time.Hour))
	expected := []client.SettlementStatus{"in_progress", "in_progress"}
	require.Equal(t, expected, listStatuses(8*time.Minute), "statuses in the gap")
}

// restoreSites sets the inputs to those of a cluster that is restored, after an hour, from a backup of tradeStart.
// Only the first of backupIDs has had a lease.
func (f fixture) restoreSites(backupIDs, addedIDs []string) {
	state := fleet.NewState()
	addSites := func(at fleet.UnixMilli, ids []string) {
		command := &fleet.Command{ClusterVersion: fleet.SupportedVersion, Time: at}
		for _, id := range ids {
			site := fleet.SiteDefinition{ID: id, Region: "north", Capacity: 10_000, RatedPower: 3_600}
			change := fleet.Change{Key: id, AddSites: []fleet.SiteDefinition{site}}
			command.Requests = append(command.Requests, fleet.Request{Change: change})
		}
		state.Apply(state.Version.Index+1, 1, command)
	}
	addSites(tradeStart, backupIDs)
	state.StartEpoch(2)
	addSites(tradeStart.Add(time.Hour), addedIDs)
	inputs := CopyInputs(state, f.inputs.Horizon)
	inputs.Trades, inputs.Sites[0].IsInactive = f.inputs.Trades, false
	*f.inputs = *inputs
}

func TestSiteThatRanOnlyAfterTheBackupIsSettled(t *testing.T) {
	f := newFixture(t)
	f.restoreSites([]string{"a"}, nil)
	f.recordIntervals()
	f.requireResult(client.SettlementComplete, 3_600)
	f.restoreSites([]string{"a"}, []string{"b"})
	f.inputs.Sites[1].IsInactive, f.backlogCount = false, 150
	f.recordIntervals()
	require.EqualValues(t, 7_200, f.buildReport(client.ByTrade).Metered, "energy with the added site")
}

func TestSiteWithoutALeaseInTheBackupIsAwaited(t *testing.T) {
	f := newFixture(t)
	f.restoreSites([]string{"a", "b"}, nil)
	f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
		if site == 1 {
			*value = telemetry.MeterValue{}
		}
	}
	progress := f.recordIntervals()
	require.Equal(t, client.SettlementIncomplete, f.buildReport(client.ByTrade).Rows[0].Status)
	require.Equal(t, Period{tradeStart, tradeStart.Add(time.Hour)}, progress.Awaited)
	later := Span{Period: Period{tradeStart.Add(70 * time.Minute), tradeStart.Add(80 * time.Minute)}, Power: 1}
	f.inputs.Trades = append(f.inputs.Trades, Trade{Kind: KindOrder, ID: 2, Scope: fleetScope, Spans: []Span{later}})
	require.Equal(t, client.SettlementComplete, f.listRows()["order-2"].Status)
}

// The first order starts at the backup. The second ends then, in the same interval.
func TestTradeBeforeTheBackupAwaitsNoSiteWithoutALease(t *testing.T) {
	f, backupAt := newFixture(t), tradeStart.Add(time.Minute)
	f.restoreSites([]string{"a", "b"}, nil)
	f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
		value.IsKnown, value.IsFinal = site == 0, site == 0
	}
	f.inputs.lostPeriods[0].Start, f.inputs.Trades[0].Spans[0].Start = backupAt, backupAt
	earlier := Span{Period: Period{tradeStart, backupAt}, Power: 1}
	f.inputs.Trades = append(f.inputs.Trades, Trade{Kind: KindOrder, ID: 2, Scope: fleetScope, Spans: []Span{earlier}})
	f.recordIntervals()
	rows := f.listRows()
	require.Equal(t, client.SettlementIncomplete, rows["order-1"].Status)
	require.Equal(t, client.SettlementComplete, rows["order-2"].Status)
}
