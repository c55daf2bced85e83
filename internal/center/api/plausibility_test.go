package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

func TestRetirementWarnsOfARefusedBacklog(t *testing.T) {
	f := startAlarmFixture(t)
	f.runSeconds(1)
	_, err := f.operator.AddSites(t.Context(), []client.SiteSpec{
		{ID: "added", Region: "north", Capacity: 500_000, RatedPower: 250_000},
	})
	require.NoError(t, err)
	for id, expectedCount := range map[string]int{"added": 0, "site-0": 1} {
		change, err := f.operator.RetireSite(t.Context(), id)
		require.NoError(t, err)
		require.Len(t, change.Warnings, expectedCount, id)
		for _, warning := range change.Warnings {
			require.Contains(t, warning, `backlog of readings that site "site-0" still holds is refused`)
		}
	}
}

func TestImplausibleValuesAreSavedWithAWarning(t *testing.T) {
	f := startAlarmFixture(t)
	api, ctx := f.operator, t.Context()
	listWarnings := func(change client.Change, err error) []string {
		require.NoError(t, err)
		return change.Warnings
	}
	require.Empty(t, listWarnings(api.SendSignal(ctx, client.SignalValue{Region: "north", Power: 200_000})))
	require.Equal(t, []string{"the signal of -500 MW exceeds its scope's rated power of 0.2 MW"},
		listWarnings(api.SendSignal(ctx, client.SignalValue{Region: "north", Power: -500 * units.Megawatt})))

	require.Empty(t, listWarnings(api.EditSite(ctx, "site-0", client.SiteEdit{RatedPower: 260_000, Region: "south"})))
	require.Equal(t, []string{
		`region "west" is new, and has no other site`,
		`site "site-0": a rated power of 150000 kW is implausible for a capacity of 600 kWh; check the units`,
	}, listWarnings(api.EditSite(ctx, "site-0", client.SiteEdit{RatedPower: 150 * units.Megawatt, Region: "west"})))
	added := client.SiteSpec{ID: "added", Region: "west", Capacity: 500_000, RatedPower: 150 * units.Megawatt}
	require.Len(t, listWarnings(api.AddSites(ctx, []client.SiteSpec{added})), 1)

	raise := client.ReserveRaiseRequest{RaiseTerms: client.RaiseTerms{
		ReservePercent: 50, ReadyBy: apitest.StartTime.Add(time.Minute), Until: apitest.StartTime.Add(time.Hour),
	}}
	require.Empty(t, listWarnings(api.StartReserveRaise(ctx, raise)))
	raise.ReadyBy = apitest.StartTime.Add(-time.Hour)
	require.Equal(t, []string{"ready_by 2027-07-14T15:00:00Z has passed, so the sites charge at once, at full power"},
		listWarnings(api.StartReserveRaise(ctx, raise)))
}

func TestAnotherSpellingOfARegionIsRefused(t *testing.T) {
	f := startAlarmFixture(t)
	const expected = `region "North" differs from the existing region "north"`
	_, err := f.operator.EditSite(t.Context(), "site-1", client.SiteEdit{Region: "North"})
	require.ErrorContains(t, err, expected)
	_, err = f.operator.AddSites(t.Context(),
		[]client.SiteSpec{{ID: "added", Region: "North", Capacity: 500_000, RatedPower: 250_000}})
	require.ErrorContains(t, err, expected)
}

func TestAmendmentNamesTheSalesThatItOmits(t *testing.T) {
	f := startAlarmFixture(t)
	f.runSeconds(1)
	newRequest := func(startHour, endHour time.Duration) client.ScheduleRequest {
		return client.ScheduleRequest{Reference: "DA", Intervals: []client.ScheduleInterval{{
			Start: apitest.StartTime.Add(startHour * time.Hour), End: apitest.StartTime.Add(endHour * time.Hour),
			Power: 10_000,
		}}}
	}
	id := requireValue(f.operator.SubmitSchedule(t.Context(), newRequest(2, 4)))(t).ScheduleID
	require.Empty(t, requireValue(f.operator.AmendSchedule(t.Context(), id, newRequest(1, 5)))(t).Warnings)
	require.Equal(t, []string{
		"the amendment omits 30 kWh sold between 2027-07-14T17:00:00Z and 2027-07-14T21:00:00Z, " +
			"which will not be delivered",
	}, requireValue(f.operator.AmendSchedule(t.Context(), id, newRequest(2, 3)))(t).Warnings)
}

func TestLateRaiseHasAnAlarmWhoseHistoryKeepsLaterMessages(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	startRaise := func(readyIn time.Duration) {
		requireValue(f.operator.StartReserveRaise(t.Context(), client.ReserveRaiseRequest{RaiseTerms: client.RaiseTerms{
			ReservePercent: 90, ReadyBy: apitest.StartTime.Add(readyIn), Until: apitest.StartTime.Add(time.Hour),
		}}))(t)
	}
	startRaise(3 * time.Second)
	startRaise(6 * time.Second)
	f.runSeconds(2)
	require.Empty(t, f.listActive())
	f.runSeconds(20)
	requireValue(f.operator.EndReserveRaise(t.Context(), 1))(t)
	f.runSeconds(1)
	alarms := f.searchHistory("Raise late")
	require.Len(t, alarms, 2)
	const firstMessage = "raise 1 was due at 2027-07-14T16:00:03Z, and 2 of its 2 sites lack their reserve"
	const secondMessage = "raise 2 was due at 2027-07-14T16:00:06Z, and 2 of its 2 sites lack their reserve"
	require.Equal(t, firstMessage, alarms[1].Message)
	require.Equal(t, firstMessage+"; "+secondMessage, alarms[0].Message)
	require.Equal(
		t,
		[]client.AlarmRevision{
			{Time: apitest.StartTime.Add(22 * time.Second), Message: secondMessage},
		},
		alarms[0].Revisions,
	)
}

func TestChargeLevelRefersToTheInstalledBattery(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.ReportSite(0, 600_000, 0)
	for installed, expectedPercent := range map[units.WattHours]float64{800_000: 75, 0: 100} {
		f.cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Capacity = installed })
		require.Equal(
			t,
			expectedPercent,
			requireValue(f.operator.GetSite(t.Context(), "site-0"))(t).Reading.Level.Percent,
		)
	}
}
