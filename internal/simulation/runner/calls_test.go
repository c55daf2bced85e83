package runner_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

// launchTradingFleet starts the fleet of a scenario's text, and runs none of its events.
func launchTradingFleet(t *testing.T, scenarioText string) settlementFixture {
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	require.NoError(t, os.WriteFile(path, []byte(scenarioText), 0o600))
	f := settlementFixture{outputDirectory: t.ArtifactDir()}
	f.recoveryFixture = launchFleet(t, path, f.outputDirectory)
	f.calendar, f.api = f.target.NewCalendar(), f.target.Client
	return f
}

func (f settlementFixture) placeCall(request client.StandbyCallRequest) client.Change {
	change, err := f.api.PlaceStandbyCall(f.t.Context(), request)
	require.NoError(f.t, err)
	return change
}

func (f settlementFixture) waitForCall(id uint64, isReached func(client.StandbyCall) bool) (call client.StandbyCall) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		var err error
		call, err = f.api.GetStandbyCall(f.t.Context(), id)
		require.NoError(t, err)
		require.True(t, isReached(call), "%+v", call)
	})
	return call
}

func (f settlementFixture) waitForAlarm(pattern string) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) { require.Regexp(t, pattern, f.runCommand(0, "alarms")) })
}

func (f settlementFixture) getStatus() client.FleetStatus {
	status, err := f.api.GetFleetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func (f settlementFixture) sumBatteryEnergy(start, end time.Time) (energyWh float64) {
	for _, siteWh := range f.readBatteryEnergy(start, end) {
		energyWh += siteWh
	}
	return energyWh
}

func hasReleased(call client.StandbyCall) bool { return call.Released > 0 }

func isMetered(call client.StandbyCall) bool { return call.IsMetered }

func TestLongCallBesideAnAnnouncedOneReleasesOnlyTheCommitment(t *testing.T) {
	f := launchTradingFleet(t, "{duration: 5m, commitment_mwh: 0.6, fleet: {regions: {a: 4, b: 4, c: 4}}}")
	hourMS := time.Hour.Milliseconds()
	tomorrow := time.Now().Add(24 * time.Hour)
	f.placeCall(client.StandbyCallRequest{Power: 500_000, DurationMS: hourMS, Start: tomorrow})
	sale := client.ScheduleInterval{
		Start: tomorrow, End: tomorrow.Add(time.Minute), Power: f.getStatus().RatedPower - 400_000,
	}
	_, err := f.api.SubmitSchedule(t.Context(), client.ScheduleRequest{
		Reference: "sale", Intervals: []client.ScheduleInterval{sale},
	})
	require.ErrorContains(t, err, "would fit", "a sale of the announced call's power")
	change := f.placeCall(client.StandbyCallRequest{Power: 1_000_000, DurationMS: 10 * hourMS})
	require.Regexp(t, `asks for 10000.000 kWh and can spend 600.000 kWh`, change.Warnings)
	f.waitForCall(2, func(call client.StandbyCall) bool { return call.Delivered > 1_000 })

	list, err := f.api.ListStandbyCalls(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 600_000, list.Calls[0].Released)
	require.Equal(t, client.CallScheduled, list.Calls[1].State)
	status := f.getStatus()
	require.InEpsilon(t, 1000, status.Power.KW(), 0.01)
	require.Zero(t, status.Callable)
	require.GreaterOrEqual(t, status.Contingency.Required, client.WattHours(0))
	f.waitForAlarm("standby call 2 will be")
}

func TestCallableEnergyExcludesSharesUnderTheSitesFloors(t *testing.T) {
	f := launchTradingFleet(t, `{duration: 5m, commitment_mwh: 0.3, settings: {reserve_accounting: overlapping},
  fleet: {regions: {a: 6, b: 6}, maker_minimum_percent: 5, client_reserve_percent: 20, initial_soc_percent: 20.1}}`)
	status := f.getStatus()
	require.EqualValues(t, 300_000, status.ActiveCommitment)
	require.Zero(t, status.Callable)
	change := f.placeCall(client.StandbyCallRequest{Power: 2_000_000, DurationMS: 30_000})
	require.Regexp(t, `can spend 0.000 kWh of the commitment`, change.Warnings)
}

func TestOverdueRefillStaysOverdueAfterASmallCall(t *testing.T) {
	f := launchTradingFleet(t, `{duration: 5m, commitment_mwh: 0.04, settings: {contingency: none},
  fleet: {regions: {a: 6, b: 6}, capacity_kwh: {mean: 600, sigma: 0}, duration_hours: 2,
    client_reserve_percent: 20, initial_soc_percent: 20.7}}`)
	f.placeCall(client.StandbyCallRequest{Power: 3_600_000, DurationMS: 20_000, RefillMS: 1_000})
	f.waitForAlarm("refill_overdue")
	deadline := f.getStatus().Refill.Deadline
	f.placeCall(client.StandbyCallRequest{Power: 100_000, DurationMS: 2_000})
	f.waitForCall(2, hasReleased)
	f.waitForCall(2, func(call client.StandbyCall) bool { return call.State == client.CallCompleted })
	require.Equal(t, deadline, f.getStatus().Refill.Deadline)
	require.Contains(t, f.runCommand(0, "alarms"), "refill_overdue")
}

// The sites deliver until their leases end, about 20 s after the quorum.
func TestCallThatEndsWithoutAQuorumGetsItsShortfallFromTheMeters(t *testing.T) {
	f := launchTradingFleet(t, "{duration: 5m, replicas: 3, commitment_mwh: 1, fleet: {regions: {a: 6, b: 6}}}")
	f.placeCall(client.StandbyCallRequest{Power: 2_000_000, DurationMS: 30_000})
	call := f.waitForCall(1, hasReleased)
	for _, node := range f.target.Nodes[1:] {
		node.Kill()
	}
	time.Sleep(call.End.Sub(f.calendar.ReadWall()))
	for _, node := range f.target.Nodes[1:] {
		require.NoError(t, node.Restart())
	}
	call = f.waitForCall(1, isMetered)
	expected := float64(call.Called) - f.sumBatteryEnergy(call.Start, call.End)
	require.Greater(t, expected, 0.1*float64(call.Called))
	require.InDelta(t, expected, float64(call.Shortfall), 0.04*float64(call.Called))
	f.waitForAlarm(`standby_call_missed.*standby call 1 ended`)
}

func TestSettlementShowsTheEnergyThatACallTookFromASchedule(t *testing.T) {
	f := launchTradingFleet(t, `{duration: 5m, commitment_mwh: 1,
  fleet: {regions: {a: 6, b: 6}, capacity_kwh: {mean: 600, sigma: 0}, duration_hours: 2}}`)
	start := f.calendar.ReadWall().Add(2 * time.Second)
	_, err := f.api.SubmitSchedule(t.Context(), client.ScheduleRequest{
		Reference: "sale",
		Intervals: []client.ScheduleInterval{{Start: start, End: start.Add(20 * time.Second), Power: 1_800_000}},
	})
	require.NoError(t, err)
	f.placeCall(client.StandbyCallRequest{Power: 3_600_000, Start: start.Add(5 * time.Second), DurationMS: 9_000})
	f.waitUntil(func(t *assert.CollectT) {
		report, err := f.api.GetSettlement(f.t.Context(), client.SettlementQuery{Trade: "schedule-1"})
		require.NoError(t, err)
		require.Len(t, report.Rows, 1)
		require.Equal(t, client.SettlementComplete, report.Rows[0].Status)
		require.InEpsilon(t, 5, report.Rows[0].Displaced.KWh(), 0.15, "1.8 MW for the call's 10 s")
	})
}

func TestMonthWithTradesClosesAtSeparateRealTimePrices(t *testing.T) {
	f := launchTradingFleet(t, `{duration: 5m, commitment_mwh: 0.5, start_time: 2027-07-31T23:59:25Z,
  fleet: {regions: {north: 4, south: 4, east: 4}, capacity_kwh: {mean: 600, sigma: 0}, duration_hours: 2}}`)
	f.setPrices(client.DayAhead, 1_000)
	f.setPrices(client.RealTime, 3_000)
	start := f.calendar.ReadWall().Add(2 * time.Second)
	_, err := f.api.SubmitSchedule(t.Context(), client.ScheduleRequest{
		Reference: "sale",
		Region:    "north",
		Intervals: []client.ScheduleInterval{{Start: start, End: start.Add(10 * time.Second), Power: 720_000}},
	})
	require.NoError(t, err)
	// The south has 1.2 MW, so half of this order is an imbalance.
	_, err = f.api.PlaceOrder(t.Context(), client.OrderRequest{
		Region: "south", Power: 2_400_000, Start: start, DurationMS: 10_000, PricePerMWh: new(2_000.0),
	})
	require.NoError(t, err)
	time.Sleep(time.Date(2027, 8, 1, 0, 0, 0, 0, time.UTC).Sub(f.calendar.ReadWall()))
	f.waitUntil(func(t *assert.CollectT) {
		_, err := f.api.CloseMonth(f.t.Context(), client.CloseMonthRequest{Month: settledMonth})
		require.NoError(t, err)
	})
	f.setPrices(client.RealTime, 10)

	report, err := f.api.GetSettlement(t.Context(), client.SettlementQuery{Month: settledMonth})
	require.NoError(t, err)
	require.NotNil(t, report.Closure)
	require.Len(t, report.Rows, 2)
	for index, expected := range []struct{ requestedKWh, meteredKWh, contractPerKWh float64 }{
		{2400.0 / 360, 1200.0 / 360, 2}, {2, 2, 1},
	} {
		row := report.Rows[index]
		require.Equal(t, client.SettlementComplete, row.Status, row.Trade)
		require.InEpsilon(t, expected.meteredKWh, row.Metered.KWh(), 0.05, row.Trade)
		require.InDelta(t, expected.requestedKWh*expected.contractPerKWh, row.ContractAmount, 0.01, row.Trade)
		require.InDelta(t, (row.Metered.KWh()-expected.requestedKWh)*3, row.ImbalanceAmount, 0.01, row.Trade)
	}
}
