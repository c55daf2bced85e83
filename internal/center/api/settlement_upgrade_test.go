package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

func TestEditThatSettlementMustRecordAwaitsTheUpgrade(t *testing.T) {
	cluster, operator := startFleet(t, 2)
	cluster.ReportSite(0, 400_000, 0)
	cluster.UpdateView(func(view *round.View) {
		view.State.ClusterVersion, view.State.Ledger.Rows[0].Service = 3, escrow.OutOfService
		view.State.Ledger.Rows[1].State = escrow.NeverLeased
	})
	edits := []client.SiteEdit{{Region: "south"}, {RatedPower: 1_000}}
	for _, edit := range edits {
		_, err := operator.EditSite(t.Context(), "site-0", edit)
		require.ErrorContains(t, err, "is refused until every voter is upgraded")
		requireValue(operator.EditSite(t.Context(), "site-1", edit))(t)
	}
	requireValue(operator.EditSite(t.Context(), "site-0", client.SiteEdit{Region: "north", RatedPower: 900_000}))(t)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: 4})
	for _, edit := range edits {
		requireValue(operator.EditSite(t.Context(), "site-0", edit))(t)
	}
}

func TestStepIntoAClosedMonthIsRefusedDuringAnUpgrade(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	acceptStep := func(step time.Duration) error {
		cluster.UpdateView(func(view *round.View) {
			view.State.ClusterVersion, view.HeldStep = 3, step
			view.State.ClosedMonths = commercial.ClosedMonths{{MonthClosure: commercial.MonthClosure{Month: "2027-06"}}}
		})
		_, err := operator.AcceptClockStep(t.Context(), step)
		return err
	}
	require.ErrorContains(t, acceptStep(-20*24*time.Hour), "the closed month 2027-06")
	require.ErrorContains(t, acceptStep(-time.Hour), "a step back is refused until every voter is upgraded")
	require.NoError(t, acceptStep(time.Hour))
}

func TestSecondStepBackWaitsUntilTheRepeatedTimeIsSettled(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	acceptStep := func(key string, step time.Duration) error {
		cluster.UpdateView(func(view *round.View) { view.HeldStep = step })
		_, err := operator.AcceptClockStep(client.WithIdempotencyKey(t.Context(), key), step)
		return err
	}
	require.NoError(t, acceptStep("first", -time.Minute))
	applyStep := func(view *round.View) {
		calendar := &view.State.Calendar
		calendar.NewestStepBack.At = fleet.UnixMilli(view.Time.Add(time.Minute).UnixMilli())
		calendar.Steps.Accepted = calendar.AcceptedSteps
	}
	cluster.UpdateView(applyStep)
	require.NoError(t, acceptStep("first", -time.Minute), "a repeated request")
	cluster.UpdateView(applyStep) // The fixture's entries include no accepted step.
	cluster.AdvanceTime(7*time.Minute - time.Second)
	require.ErrorContains(t, acceptStep("second", -time.Minute), "once calendar time has passed 2027-07-14T16:07:00")
	cluster.AdvanceTime(time.Second)
	require.NoError(t, acceptStep("second", -time.Minute))
}

func TestAlarmKeepsItsAcknowledgementAtTheUpgrade(t *testing.T) {
	for name, test := range map[string]struct {
		acknowledgedCount, addedCount, expectedAlarmCount int
	}{
		"one call":                  {1, 0, 1},
		"two calls":                 {2, 0, 1},
		"an unacknowledged subject": {1, 1, 2},
	} {
		f, lastID := startAlarmFixture(t), fleet.CallID(0)
		addCalls := func(version fleet.ClusterVersion, count int) {
			for range count {
				lastID++
				f.addMissedCall(version, lastID)
			}
			f.runSeconds(1)
		}
		addCalls(3, test.acknowledgedCount)
		id := f.searchHistory("standby_call_missed")[0].ID
		requireValue(f.operator.AcknowledgeAlarm(t.Context(), id, "known"))(t)
		addCalls(3, test.addedCount)
		f.cluster.ApplyCommand(fleet.Command{ClusterVersion: 4})
		f.runSeconds(12)
		alarms := f.searchHistory("standby_call_missed")
		require.Len(t, alarms, test.expectedAlarmCount, name)
		require.Equal(t, test.addedCount == 0, alarms[0].Acknowledgement != nil, name)
		addCalls(4, 1)
		require.Len(t, f.searchHistory("standby_call_missed"), test.expectedAlarmCount+1, "%s, and a later one", name)
	}
}
