package openadr_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

func formatOffset(offset time.Duration) string {
	return apitest.StartTime.Add(offset).Format(time.RFC3339)
}

// setTwoIntervals sets an event that asks for 4 kW for duration, then for 2 kW for two hours, and for a report.
func (f *fixture) setTwoIntervals(start, duration string) {
	f.SetEvent("a", fmt.Sprintf(`"intervalPeriod":{"start":%q,"duration":%q},
		"reportDescriptors":[{"payloadType":"DELTA_USAGE"}],"intervals":[
		{"id":0,"payloads":[{"type":"DISPATCH_SETPOINT","values":[-4]}]},
		{"id":1,"intervalPeriod":{"duration":"PT2H"},"payloads":[{"type":"DISPATCH_SETPOINT","values":[-2]}]}]`,
		start, duration))
}

func TestCancellationCoversIntervalsWithTheirOwnDuration(t *testing.T) {
	for _, start := range []string{startNow, formatOffset(day)} {
		f := startFixture(t)
		f.setTwoIntervals(formatOffset(day), "PT1H")
		f.pollAfter(0)
		f.setTwoIntervals(start, "PT0S")
		f.requireCallsAfter(time.Second, "cancelled 2kW 7200s", "cancelled 4kW 3600s")
	}
}

func TestCallThatAnOperatorEndedStaysEndedBesideAnotherEvent(t *testing.T) {
	f := startFixture(t)
	f.setValue("a", setpoint, 0, "PT1H", -5, 9)
	f.pollAfter(0)
	_, err := f.operator.EndStandbyCall(t.Context(), 1)
	require.NoError(t, err)
	f.setValue("b", setpoint, 50*time.Minute, "PT10M", -6, 0)
	f.requireCallsAfter(time.Second, "scheduled 6kW 600s", "ended_early 5kW 3600s")
	f.requireProblem("a", "an operator ended its call 1")
}

func TestOverriddenCallReturnsAfterItsResultIsEvicted(t *testing.T) {
	f := startFixture(t)
	f.setValue("a", setpoint, day, "PT1H", -5, 9)
	f.pollAfter(0)
	f.setValue("zero", setpoint, day, "PT1H", 0, 0)
	f.requireCallsAfter(time.Second, "cancelled 5kW 3600s")
	f.cluster.UpdateView(func(view *round.View) { view.State.Results = fleet.ResultLog{} })
	f.deleteEvent("zero")
	f.requireCallsAfter(time.Second, "scheduled 5kW 3600s", "cancelled 5kW 3600s")
}

func TestIntervalThatEndedBeforeItsReceiptIsAProblem(t *testing.T) {
	f := startFixture(t)
	f.setTwoIntervals(formatOffset(-time.Hour), "PT10M")
	f.requireProblem("a", "interval until 2027-07-14T15:10:00Z was over")
	f.requireCallsAfter(0, "active 2kW 4199s")

	f = startFixture(t)
	f.setTwoIntervals(formatOffset(0), "PT10M")
	f.pollAfter(0)
	f.setTwoIntervals(formatOffset(0), "PT600S")
	require.Empty(t, f.pollAfter(time.Hour).Events[0].Problem, "a modification misses no interval that has run")
}

func TestSavingTheSettingsAgainRepeatsNoCall(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"url": func(f *fixture) { f.Settings.URL += "/" },
		"mistyped program": func(f *fixture) {
			expected := f.Settings.ProgramID
			f.Settings.ProgramID = "other"
			f.saveSettings()
			require.Empty(f.t, f.pollAfter(time.Second).Events)
			f.Settings.ProgramID = expected
		},
		"disable": func(f *fixture) {
			_, err := f.operator.DisableOpenADR(f.t.Context())
			require.NoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.SetCall("a", startNow, "PT1M", 5)
			f.pollAfter(0)
			f.pollAfter(time.Hour)
			change(f)
			f.saveSettings()
			f.requireCallsAfter(time.Second, "completed 5kW 60s")
			require.Len(t, f.ListReports(), 1)
		})
	}
}

const released = 5 * units.KilowattHour

// startReleasedCall returns a fixture whose call of 5 kW for an hour has released a quarter of the commitment.
func startReleasedCall(t *testing.T) *fixture {
	f := startFixture(t)
	f.SetCall("a", startNow, "PT1H", 5)
	f.pollAfter(0)
	f.cluster.UpdateView(func(view *round.View) {
		call, ledger := view.State.Calls.GetActive(), &view.State.Ledger
		call.HasSpent, call.Released = true, released
		ledger.Policy.Commitment, ledger.ActiveCommitment = 4*released, 4*released
		ledger.SpendCommitment(released)
	})
	return f
}

func TestCallsAfterAShortInterruptionKeepTheReleasedEnergy(t *testing.T) {
	f := startReleasedCall(t)
	f.setValue("short", setpoint, 0, "PT1M", -6, 0)
	f.requireCallsAfter(time.Second, "scheduled 5kW 3540s", "active 6kW 59s", "ended_early 5kW 3600s")
	f.pollAfter(time.Minute)
	f.cluster.UpdateView(func(view *round.View) {
		require.Equal(t, released-98, view.State.Calls.GetActive().Released)
		require.Equal(t, 3*released, view.State.Ledger.Policy.GetCommitment())
	})
	_, err := f.operator.EndStandbyCall(t.Context(), 3)
	require.NoError(t, err)
	f.cluster.UpdateView(func(view *round.View) { require.Equal(t, released-98, view.State.Calls.Find(3).Returned) })
}

func TestModifiedCallKeepsItsReleasedEnergy(t *testing.T) {
	f := startReleasedCall(t)
	for extensionHours := range 2 {
		f.SetCall("a", startNow, fmt.Sprintf("PT%dH1S", 2+extensionHours), 5)
		f.pollAfter(time.Second)
		f.cluster.UpdateView(func(view *round.View) {
			call := view.State.Calls.GetActive()
			require.EqualValues(t, 2+extensionHours, call.ID)
			require.Equal(t, released, call.Released)
			require.Equal(t, 3*released, view.State.Ledger.Policy.GetCommitment())
			require.Equal(t, call.GetEnergy()-released, view.State.GetCallBacking(call, call.Start))
		})
	}
}

func TestClusterVersion3GetsNoNewerField(t *testing.T) {
	f := startFixture(t)
	f.cluster.UpdateView(func(view *round.View) { view.State.ClusterVersion = 3 })
	f.setTwoIntervals(formatOffset(-time.Hour), "PT10M")
	f.pollAfter(0)
	f.setTwoIntervals(formatOffset(-time.Hour), "PT11M")
	f.pollAfter(time.Second)
	f.cluster.UpdateView(func(view *round.View) {
		require.Equal(t, view.State.OpenADR.Progress.ConvertToVersion3(), view.State.OpenADR.Progress)
		require.Len(t, view.State.Calls, 2)
		require.Zero(t, view.State.Calls[0].EndedBy)
		require.Zero(t, view.State.Calls[1].Replaces)
	})
	_, err := f.operator.SetOpenADR(t.Context(), f.Settings)
	require.ErrorContains(t, err, "until every voter is upgraded")
}

func TestCallThatVersion3CancelledBlocksNoModification(t *testing.T) {
	f := startFixture(t)
	for powerKW := 5; powerKW <= 6; powerKW++ {
		f.SetCall("a", formatOffset(day), "PT1H", powerKW)
		f.pollAfter(time.Second)
	}
	f.cluster.UpdateView(func(view *round.View) {
		view.State.Results, view.State.Calls.Find(1).EndedBy = fleet.ResultLog{}, ""
	})
	f.SetCall("a", formatOffset(day), "PT1H", 7)
	f.requireCallsAfter(time.Second, "scheduled 7kW 3600s", "cancelled 6kW 3600s", "cancelled 5kW 3600s")
}

func TestCarriedEnergyReturnsWithoutAFollowingCall(t *testing.T) {
	for name, loseFollower := range map[string]func(*fixture){
		"cancelled": func(f *fixture) {
			f.deleteEvent("a")
			f.pollAfter(time.Second)
		},
		"never placed": func(f *fixture) {
			_, err := f.operator.PlaceStandbyCall(f.t.Context(), client.StandbyCallRequest{Power: 1, DurationMS: 3_600_000})
			require.NoError(f.t, err)
			f.cluster.UpdateView(func(view *round.View) {
				view.State.Calls = slices.DeleteFunc(view.State.Calls, func(call fleet.Call) bool { return call.ID == 3 })
			})
			f.advanceTime(2 * time.Minute)
		},
	} {
		f := startReleasedCall(t)
		f.setValue("short", setpoint, 0, "PT1M", -6, 0)
		f.pollAfter(time.Second)
		loseFollower(f)
		f.cluster.UpdateView(func(view *round.View) {
			require.Equal(t, 4*released-98, view.State.Ledger.Policy.GetCommitment(), name)
		})
	}
}

func TestResumedCallStaysBeforeAnEntryActivatesIt(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", startNow, "PT1H", 5)
	f.setValue("short", setpoint, 0, "PT1M", -6, 0)
	f.pollAfter(0)
	f.cluster.AdvanceTime(time.Minute)
	require.NoError(t, f.poller.ReconcileCalls(t.Context()))
	f.requireCallsAfter(time.Second, "active 5kW 3540s", "completed 6kW 60s")
}

func TestCarriedEnergySurvivesAFurtherModification(t *testing.T) {
	for name, modifyEvent := range map[string]func(*fixture){
		"deleted interruption":  func(f *fixture) { f.deleteEvent("short") },
		"extended interruption": func(f *fixture) { f.setValue("short", setpoint, 0, "PT65S", -6, 0) },
		"lowered interruption":  func(f *fixture) { f.setValue("short", setpoint, 0, "PT1M", -4, 0) },
		"lowered follower":      func(f *fixture) { f.SetCall("a", startNow, "PT1H", 4) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startReleasedCall(t)
			f.setValue("short", setpoint, 0, "PT1M", -6, 0)
			f.pollAfter(time.Second)
			modifyEvent(f)
			f.pollAfter(time.Second)
			f.pollAfter(70 * time.Second)
			f.cluster.UpdateView(func(view *round.View) {
				const maxInterruptionEnergy = 110 // 6 kW for 65 s
				require.Len(t, view.State.Calls.ListOpen(), 1)
				call := view.State.Calls.GetActive()
				require.GreaterOrEqual(t, call.Released, min(released-maxInterruptionEnergy, call.GetEnergy()))
				require.LessOrEqual(t, call.Released+call.Carried, released)
			})
		})
	}
}

func TestLoweredFollowerReturnsItsCarriedSurplus(t *testing.T) {
	f := startReleasedCall(t)
	f.setValue("short", setpoint, 0, "PT1M", -6, 0)
	f.pollAfter(time.Second)
	f.SetCall("a", startNow, "PT1H", 1)
	f.pollAfter(time.Second)
	f.cluster.UpdateView(func(view *round.View) {
		require.InDelta(t, (4*released).KWh()-1.08, view.State.Ledger.Policy.GetCommitment().KWh(), 0.01)
	})
}
