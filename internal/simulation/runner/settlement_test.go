package runner_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/simulation/relay"
)

const settledMonth = "2027-07"

type settlementFixture struct {
	*recoveryFixture
	outputDirectory string
	calendar        *clock.Clock
}

// readBatteryEnergy returns the net energy of each battery from start to end, from the batteries' own history.
func (f settlementFixture) readBatteryEnergy(start, end time.Time) map[string]float64 {
	now, wallTime := clock.Now(), f.calendar.ReadWall()
	readRegisters := func(calendarTime time.Time) map[string]float64 {
		at, registers := now.Add(calendarTime.Sub(wallTime)), map[string]float64{}
		scanHistory(f.t, f.outputDirectory, func(record history.Record) {
			if battery := record.Battery; battery != nil && record.Time <= at {
				hours := max(min(at, battery.Until).Sub(record.Time), 0).Hours()
				registers[record.Site] = battery.DischargedWh - battery.ChargedWh + float64(battery.Power)*hours
			}
		})
		return registers
	}
	energies := readRegisters(end)
	for site, register := range readRegisters(start) {
		energies[site] -= register
	}
	return energies
}

// waitForSettlement returns the first report in which the standby call, the last of five trades, has ended.
func (f settlementFixture) waitForSettlement(expected client.SettlementStatus) (report client.SettlementReport) {
	f.waitUntil(func(t *assert.CollectT) {
		var err error
		report, err = f.api.GetSettlement(f.t.Context(), client.SettlementQuery{Month: settledMonth})
		require.NoError(t, err)
		require.Len(t, report.Rows, 5)
		require.Greater(t, report.MeteredUntil, report.Rows[4].End)
		require.Equal(t, []any{expected, expected}, []any{report.Rows[0].Status, report.Rows[4].Status})
	})
	return report
}

func (f settlementFixture) listSites(trade string) []client.SiteSettlement {
	report, err := f.api.GetSettlement(f.t.Context(), client.SettlementQuery{Trade: trade, By: client.BySite})
	require.NoError(f.t, err)
	return report.Sites
}

// runOverlappingTrades runs a schedule with four other trades on top, of which two start during a cut of the south.
// The first and the last step of power are each alone between two readings, which cannot resolve two steps.
func (f settlementFixture) runOverlappingTrades() client.SettlementReport {
	t, ctx, start := f.t, f.t.Context(), f.calendar.ReadWall().Add(2*time.Second)
	getTime := func(seconds time.Duration) time.Time { return start.Add(seconds * time.Second) }
	requireSaved := func(_ client.Change, err error) { require.NoError(t, err) }
	requireSaved(f.api.SubmitSchedule(ctx, client.ScheduleRequest{
		Reference: "=1+1", Intervals: []client.ScheduleInterval{{Start: start, End: getTime(15), Power: 600_000}},
	}))
	requireSaved(f.api.PlaceOrder(ctx, client.OrderRequest{
		Region: "north", Power: 100_000, Start: getTime(3), DurationMS: 4_000,
	}))
	f.runCommand(0, "orders", "place", "--power", "900kW", "--for", "4s", "--price", "4000", "--wait", "0s",
		"--start", getTime(8).Format(time.RFC3339Nano))
	requireSaved(f.api.PlaceStandbyCall(ctx, client.StandbyCallRequest{
		Power: 300_000, Start: getTime(12), DurationMS: 5_000,
	}))
	time.Sleep(getTime(3).Sub(f.calendar.ReadWall()))
	requireSaved(f.api.SendSignal(ctx, client.SignalValue{Power: -200_000, TimeoutMS: 3_000}))
	time.Sleep(getTime(7).Sub(f.calendar.ReadWall()))
	undo, err := f.target.ImpairSites(f.plan.EventSites[1], relay.Rule{CutUplink: true, CutDownlink: true})
	require.NoError(t, err)

	require.Equal(t, 3, f.waitForSettlement(client.SettlementIncomplete).Rows[4].MissingSiteCount)
	// The call shares each battery with the schedule, so the south's backlog changes the rows of all sites.
	for _, site := range f.listSites("call-1") {
		require.Equal(t, client.SettlementIncomplete, site.Status, site.SiteID)
	}
	require.NoError(t, undo.Run())
	return f.waitForSettlement(client.SettlementComplete)
}

// requireBatteryTotals compares the sum of each site's parts of all trades with its battery's history.
func (f settlementFixture) requireBatteryTotals(report client.SettlementReport) {
	// Each end of the period has a truncated register and a rounded interpolation.
	const toleranceWh = 3
	attributed := map[string]float64{}
	for _, row := range report.Rows {
		var sum client.WattHours
		for _, site := range f.listSites(row.Trade) {
			require.Equal(f.t, client.SettlementComplete, site.Status)
			attributed[site.SiteID] += float64(site.Metered)
			sum += site.Metered
		}
		require.Equal(f.t, row.Metered, sum, row.Trade)
		require.Positive(f.t, row.Metered*row.Requested, "%s has energy in its own direction", row.Trade)
	}
	expected := f.readBatteryEnergy(report.Rows[0].Start, report.Rows[4].End)
	f.t.Logf("batteries %v\nsettled %v", expected, attributed)
	require.InDeltaMapValues(f.t, expected, attributed, toleranceWh)
}

// advanceToNextMonth steps the clocks past an order of six intervals. A report meters only three itself, so the
// leader must record the others. The registers around the skipped time bound its energy.
func (f settlementFixture) advanceToNextMonth() {
	f.runCommand(0, "orders", "place", "--power", "1kW", "--start", "2027-08-01T00:00:00Z", "--for", "30m")
	for _, node := range f.target.Nodes {
		require.NoError(f.t, node.StepClock(time.Hour))
	}
	f.waitForAlarm("1h0m0s ahead of calendar time")
	f.runCommand(0, "clock", "accept", "--step", "1h")
	f.waitUntil(func(t *assert.CollectT) {
		query := client.SettlementQuery{Trade: "order-3", By: client.ByInterval, IntervalMinutes: 5}
		report, err := f.api.GetSettlement(f.t.Context(), query)
		require.NoError(t, err)
		require.Len(t, report.Rows, 6)
		require.NotEqual(t, client.SettlementIncomplete, report.Rows[0].Status)
		require.Equal(t, report.Rows[0].Uncertainty > 0, report.Rows[0].Status == client.SettlementEstimated)
	})
}

func (f settlementFixture) setPrices(market client.Market, perMWh float64) {
	for _, region := range []string{"north", "south", "east"} {
		f.waitUntil(func(t *assert.CollectT) {
			_, err := f.api.SetPrices(f.t.Context(), region, client.Prices{
				Market:          market,
				Start:           f.plan.StartTime.Truncate(time.Hour),
				IntervalMinutes: 60,
				PerMWh:          []*float64{&perMWh},
			})
			require.NoError(t, err)
		})
	}
}

func (f settlementFixture) readMonthRecord() (rows [][]string) {
	f.waitUntil(func(t *assert.CollectT) {
		trades, err := f.api.GetSettlement(f.t.Context(), client.SettlementQuery{Month: settledMonth})
		require.NoError(t, err)
		earnings, err := f.api.GetEarnings(f.t.Context(), client.EarningsQuery{Month: settledMonth, IncludeSites: true})
		require.NoError(t, err)
		require.Positive(t, earnings.Revenue)
		rows = slices.Concat(trades.ListRows(), earnings.ListRows())
	})
	return rows
}

func TestSettlementMatchesTheBatteriesAndStaysClosed(t *testing.T) {
	f := settlementFixture{outputDirectory: t.ArtifactDir()}
	f.recoveryFixture = launchFleet(t, moduleRoot+"/scenarios/small/settlement.yaml", f.outputDirectory)
	f.calendar, f.api = f.target.NewCalendar(), f.target.Client
	f.requireBatteryTotals(f.runOverlappingTrades())

	require.Contains(t, f.runCommand(1, "settlement", "close", settledMonth), "has not ended")
	f.advanceToNextMonth()
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.api.CloseMonth(t.Context(), client.CloseMonthRequest{Month: settledMonth})
		require.ErrorContains(c, err, "lacks a price")
	})
	f.setPrices(client.DayAhead, 1_000)
	f.setPrices(client.RealTime, 2_000)
	t.Log(f.runCommand(0, "settlement", "show", "--month", settledMonth))
	exported := f.runCommand(0, "settlement", "show", "--month", settledMonth, "--csv")
	require.Regexp(t, `schedule-1,'=1\+1,,[^,]*,[^,]*,2.500,[^,]*,[^,]*,2.50,-`, exported)
	require.Regexp(t, `order-2,,,[^,]*,[^,]*,1.000,[^,]*,[^,]*,4.00,`, exported)

	expected := f.readMonthRecord()
	closeArguments := strings.Fields("settlement close " + settledMonth + " --allow-incomplete --idempotency-key")
	f.runCommand(0, append(closeArguments, "first")...)
	f.runCommand(0, append(closeArguments, "first")...)
	require.Contains(t, f.runCommand(1, append(closeArguments, "second")...), "was closed at")
	f.waitUntil(func(t *assert.CollectT) { // The leader writes the audit log in the background.
		require.Regexp(t, "close_month .*saved .*month="+settledMonth, f.runCommand(0, "audit"))
	})
	status, err := f.api.GetClusterStatus(t.Context())
	require.NoError(t, err)
	f.nodes[status.LeaderID].Kill()
	f.setPrices(client.DayAhead, 30)
	f.setPrices(client.RealTime, 40)
	require.Equal(t, expected, f.readMonthRecord(), "after a failover and new prices")

	backupPath := filepath.Join(f.outputDirectory, "backup.zip")
	f.runCommand(0, "cluster", "backup", backupPath)
	for _, node := range f.nodes {
		node.Kill()
	}
	f.runRecoveryCommand(0, "restore", backupPath)
	f.startNodes(4, 5, 6)
	f.api = f.newNodeClient(4)
	require.Equal(t, expected, f.readMonthRecord(), "after a restore")
	require.Contains(t, f.runCommand(0, "settlement", "months"), settledMonth)
}
