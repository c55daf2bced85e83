package openadr_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/openadr"
	"zephra.example/zephra/internal/center/openadr/openadrtest"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

const startNow = "0001-01-01T00:00:00Z"

type fixture struct {
	*openadrtest.Server
	t        *testing.T
	cluster  *apitest.Cluster
	operator *client.Client
	poller   *openadr.Client
	// missingSiteCount is the number of sites whose readings each metering lacks.
	missingSiteCount int
	// uncertainty is that of each metering.
	uncertainty units.WattHours
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{Server: openadrtest.StartServer(t), t: t, cluster: apitest.StartCluster(t)}
	f.operator, f.poller = f.cluster.NewClient(t, 1), f.cluster.NewOpenADRClient(1)
	sites := []fleet.SiteDefinition{{ID: "a", Region: "north", Capacity: 1000, RatedPower: 1000}}
	f.cluster.ApplyCommand(fleet.Command{
		ClusterVersion: fleet.SupportedVersion,
		Requests:       []fleet.Request{{Change: fleet.Change{Key: "a", AddSites: sites}}},
	})
	f.saveSettings()
	return f
}

func (f *fixture) saveSettings() {
	_, err := f.operator.SetOpenADR(f.t.Context(), f.Settings)
	require.NoError(f.t, err)
}

// advanceTime also meters each call that has closed, at 1 kWh times its ID.
func (f *fixture) advanceTime(delay time.Duration) {
	f.cluster.AdvanceTime(delay)
	f.cluster.ApplyCommand(fleet.Command{Kind: fleet.KindDispatch})
	var command fleet.Command
	f.cluster.UpdateView(func(view *round.View) {
		for _, call := range view.State.Calls {
			if !call.IsOpen() && !call.IsMetered() {
				update := &fleet.CallMeteringUpdate{ID: call.ID}
				update.Energy, update.MissingSiteCount = units.WattHours(call.ID)*units.KilowattHour, f.missingSiteCount
				update.Uncertainty = f.uncertainty
				command.Requests = append(command.Requests, fleet.Request{Change: fleet.Change{MeterCall: update}})
			}
		}
	})
	f.cluster.ApplyCommand(command)
}

func (f *fixture) pollAfter(delay time.Duration) client.OpenADRStatus {
	f.advanceTime(delay)
	require.NoError(f.t, f.poller.PollServer(f.t.Context()))
	require.NoError(f.t, f.poller.ReconcileCalls(f.t.Context()))
	status, err := f.operator.GetOpenADRStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

// requireCallsAfter polls, and compares the calls, newest first.
func (f *fixture) requireCallsAfter(delay time.Duration, expected ...string) {
	f.t.Helper()
	f.pollAfter(delay)
	list, err := f.operator.ListStandbyCalls(f.t.Context())
	require.NoError(f.t, err)
	var actual []string
	for _, call := range list.Calls {
		actual = append(actual, fmt.Sprintf("%s %gkW %ds", call.State, call.Power.KW(), call.DurationMS/1000))
	}
	require.Equal(f.t, expected, actual)
}

func TestConsecutivePricesFillConsecutiveHours(t *testing.T) {
	f := startFixture(t)
	var intervals []string
	for hour := range 24 {
		intervals = append(intervals, fmt.Sprintf(
			`{"id":%d,"payloads":[{"type":"PRICE","values":[%[1]d]},{"type":"EXPORT_PRICE","values":[%d]}]}`,
			hour, -hour))
	}
	f.SetEvent("prices", `"intervalPeriod":{"start":"2027-07-14T16:00:00Z","duration":"PT1H"},
		"intervals":[`+strings.Join(intervals, ",")+"]")
	require.Equal(t, "connected", f.pollAfter(0).State)
	f.cluster.UpdateView(func(view *round.View) {
		for market, step := range map[commercial.Market]int{commercial.DayAhead: 1000, commercial.RealTime: -1000} {
			for hour := range 24 {
				start := apitest.StartTime.Add(time.Duration(hour) * time.Hour)
				actual, _ := view.State.Economics.GetMarketPrices(0, market).GetPrice(start, time.Hour)
				require.InDelta(t, hour*step, actual, 1e-6)
			}
		}
	})
}

func TestZeroAbsentAndEndlessDurationsDiffer(t *testing.T) {
	for duration, expected := range map[string][]string{
		"PT0S": nil, "P0Y0M0DT1H0M0S": {"active 5kW 3600s"},
		"P9999Y": {"scheduled 5kW 604800s", "scheduled 5kW 604800s", "active 5kW 604800s"},
	} {
		f := startFixture(t)
		f.SetCall("a", startNow, duration, 5)
		f.SetEvent("b", `"intervalPeriod":{"start":"`+startNow+`"},"intervals":[{"id":0,"payloads":[]}]`)
		f.requireCallsAfter(0, expected...)
		events := f.pollAfter(0).Events
		require.Empty(t, events[0].Problem)
		require.Contains(t, events[1].Problem, `interval 0: duration is ""`)
	}
}

func TestInvalidTokenIsRenewedOnce(t *testing.T) {
	f := startFixture(t)
	f.pollAfter(0)
	for _, status := range []int{401, 403} {
		f.UpdateState(func(s *openadrtest.State) { s.TokenCount, s.InvalidTokenStatus = status, status })
		require.Equal(t, "connected", f.pollAfter(time.Second).State)
		f.UpdateState(func(s *openadrtest.State) { require.Equal(t, status+1, s.TokenCount) })
	}
}

func TestOnlyAConfirmedDeletionEndsACall(t *testing.T) {
	f := startFixture(t)
	for index := range 60 {
		f.SetEvent(fmt.Sprint(index), `"intervals":[]`)
	}
	f.SetCall("a", startNow, "PT1H", 5)
	f.requireCallsAfter(0, "active 5kW 3600s")
	f.UpdateState(func(s *openadrtest.State) { s.FailingURL = "skip=50" })
	f.requireCallsAfter(time.Second, "active 5kW 3600s")
	require.Contains(t, f.pollAfter(0).Failure, "HTTP status 500")
	f.UpdateState(func(s *openadrtest.State) { s.FailingURL, s.UnlistedID = "", "a" })
	f.requireCallsAfter(time.Second, "active 5kW 3600s")
	f.UpdateState(func(s *openadrtest.State) { clear(s.Events) })
	f.requireCallsAfter(time.Second, "ended_early 5kW 3600s")
	require.Empty(t, f.pollAfter(time.Second).Events)
}

func TestModificationReplacesAndCancelsACall(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", startNow, "PT1H", 5)
	f.pollAfter(0)
	f.SetCall("a", startNow, "PT1H", 6)
	f.requireCallsAfter(time.Minute, "active 6kW 3540s", "ended_early 5kW 3600s")
	f.SetCall("a", startNow, "PT0S", 6)
	f.requireCallsAfter(time.Minute, "ended_early 6kW 3540s", "ended_early 5kW 3600s")
}

func TestPreemptedCallResumesUnlessAnOperatorEndsIt(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", startNow, "PT1H", 5)
	f.pollAfter(0)
	f.SetCall("b", startNow, "PT10S", 6)
	f.pollAfter(time.Minute)
	f.requireCallsAfter(time.Minute, "active 5kW 3530s", "completed 6kW 10s", "ended_early 5kW 3600s")
	_, err := f.operator.EndStandbyCall(t.Context(), 3)
	require.NoError(t, err)
	f.requireCallsAfter(time.Minute, "ended_early 5kW 3530s", "completed 6kW 10s", "ended_early 5kW 3600s")
	f.requireProblem("a", "an operator ended its call 3")
}

func TestSavedEventRunsDuringAnOutageAndIsReportedAfterIt(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", "2027-07-14T17:00:00Z", "PT1M", 5)
	f.requireCallsAfter(0, "scheduled 5kW 60s")
	f.UpdateState(func(s *openadrtest.State) { s.FailingURL = "/" })
	f.requireCallsAfter(time.Hour, "active 5kW 60s")
	f.requireCallsAfter(time.Hour, "completed 5kW 60s")
	f.UpdateState(func(s *openadrtest.State) { s.FailingURL, s.UnlistedID = "", "a" })
	f.pollAfter(time.Second)
	require.Len(t, f.ListReports(), 1)
}

func TestRestartAfterEveryChangeRepeatsNothing(t *testing.T) {
	f := startFixture(t)
	f.cluster.InterceptSubmit = func(context.Context, units.NodeID) error { return errors.New("leadership lost") }
	f.SetCall("a", startNow, "PT5S", 5)
	for range 15 {
		restarted := f.cluster.NewOpenADRClient(1)
		_ = errors.Join(restarted.PollServer(t.Context()), restarted.ReconcileCalls(t.Context()))
		f.advanceTime(time.Second)
	}
	f.cluster.InterceptSubmit = nil
	// The client stopped between saving its attempt and sending the report, so its successor waits for the request.
	for range 3 {
		f.requireCallsAfter(2*time.Minute, "completed 5kW 5s")
		require.Len(t, f.ListReports(), 1)
	}
}

func TestErrorsOmitTheSecret(t *testing.T) {
	f := startFixture(t)
	f.Settings.ClientSecret = "incorrect value"
	_, err := f.operator.SetOpenADR(t.Context(), f.Settings)
	require.NoError(t, err)
	require.Contains(t, f.pollAfter(0).Failure, "refused with HTTP status 400")
	require.NotContains(t, f.pollAfter(0).Failure, "incorrect")
	address := strings.TrimPrefix(f.Settings.URL, "https://")
	for _, prefix := range []string{"http://", "https://fleet:incorrect@"} {
		f.Settings.URL = prefix + address
		_, err = f.operator.SetOpenADR(t.Context(), f.Settings)
		require.ErrorContains(t, err, "url must be an https URL")
		require.NotContains(t, err.Error(), "incorrect")
	}
}

func TestTrafficMatchesTheSchema(t *testing.T) {
	if os.Getenv(openadrtest.SchemaVariable) == "" {
		t.Skip(openadrtest.SchemaVariable + " is not set")
	}
	// This test uses every operation of the client.
	TestSavedEventRunsDuringAnOutageAndIsReportedAfterIt(t)
}
