package openadr_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/openadr/openadrtest"
	"zephra.example/zephra/internal/control/fleet"
)

// requireReports compares the payloads of each stored report's intervals, and requires unique names.
func (f *fixture) requireReports(expected ...string) {
	f.t.Helper()
	var actual, names []string
	for _, encoded := range f.ListReports() {
		var report struct {
			ReportName string
			Resources  [1]struct {
				Intervals []struct{ Payloads []struct{ Values [1]any } }
			}
		}
		require.NoError(f.t, json.Unmarshal(encoded, &report))
		require.NotContains(f.t, names, report.ReportName)
		var values []any
		for _, current := range report.Resources[0].Intervals {
			for _, payload := range current.Payloads {
				values = append(values, payload.Values[0])
			}
		}
		actual, names = append(actual, fmt.Sprint(values)), append(names, report.ReportName)
	}
	require.Equal(f.t, expected, actual)
}

func TestReportWaitsForTheMeters(t *testing.T) {
	f := startFixture(t)
	f.missingSiteCount = 1
	f.SetCall("a", startNow, "PT1M", 5)
	f.pollAfter(0)
	f.pollAfter(2 * time.Minute)
	f.requireReports()
	f.missingSiteCount = 0
	f.pollAfter(time.Second)
	f.requireReports("[-1]")

	f.missingSiteCount = 1
	f.SetCall("b", startNow, "PT1M", 5)
	f.pollAfter(time.Second)
	f.pollAfter(2 * time.Hour)
	f.requireReports("[-1]", "[-2 ESTIMATED]")
}

func TestReportOfInterpolatedEnergyIsEstimated(t *testing.T) {
	f := startFixture(t)
	f.uncertainty = 500
	f.SetCall("a", startNow, "PT1M", 5)
	f.pollAfter(0)
	f.pollAfter(2 * time.Minute)
	f.requireReports("[-1 ESTIMATED]")
}

func TestExtensionOfAReportedEventIsReportedOnce(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", formatOffset(0), "PT1M", 4)
	f.pollAfter(0)
	f.pollAfter(2 * time.Minute)
	f.setTwoIntervals(formatOffset(0), "PT1M")
	f.pollAfter(time.Second)
	f.pollAfter(3 * time.Hour)
	f.setTwoIntervals(formatOffset(0), "PT60S")
	require.True(t, f.pollAfter(time.Second).Events[0].IsReported)
	f.requireReports("[-1]", "[-2]")
}

func TestReportWithoutAnAnswerIsNotRepeatedWhileItMayBeStored(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", startNow, "PT1M", 5)
	f.pollAfter(0)
	f.interceptRequests("POST /reports", http.StatusGatewayTimeout, "{}")
	f.pollAfter(2 * time.Minute)
	f.interceptRequests("", 0, "")
	f.poller = f.cluster.NewOpenADRClient(1) // A new leader waits too.
	require.Contains(t, f.pollAfter(time.Minute).Failure, "had no answer")
	f.requireReports()
	require.Equal(t, "connected", f.pollAfter(time.Minute).State)
	f.requireReports("[-1]")
}

func TestReportOfAnEventThatWasDeletedAtItsEndIsGivenUp(t *testing.T) {
	for _, code := range []int{http.StatusNotFound, http.StatusForbidden} {
		f := startFixture(t)
		f.SetCall("a", formatOffset(0), "PT1M", 5)
		f.pollAfter(0)
		f.deleteEvent("a")
		f.interceptRequests("POST /reports", code, "{}")
		status := f.pollAfter(2 * time.Minute)
		require.Equal(t, "connected", status.State)
		require.Empty(t, status.Events)
	}
}

func TestReportsUnitsMustMatchTheScale(t *testing.T) {
	f := startFixture(t)
	f.SetEvent("a", fmt.Sprintf(`"intervalPeriod":{"start":%q,"duration":"PT1M"},
		"reportDescriptors":[{"payloadType":"DELTA_USAGE","units":"WH"}],
		"intervals":[{"id":0,"payloads":[{"type":"DISPATCH_SETPOINT","values":[-4]}]}]`, formatOffset(0)))
	f.requireProblem("a", "units WH, which need a scale of ±1,")
	f.pollAfter(time.Hour)
	f.requireReports()
	f.Settings.Mappings[3].Scale = -1
	f.saveSettings()
	f.pollAfter(time.Second)
	f.requireReports("[-1000]")
}

// evictCalls places and ends more calls than the call log keeps, and lets settlement remove the old ones.
func (f *fixture) evictCalls(lastID fleet.CallID) {
	applyChange := func(change fleet.Change) {
		f.cluster.ApplyCommand(fleet.Command{Requests: []fleet.Request{{Change: change}}})
	}
	for id := lastID + 1; id <= lastID+1100; id++ {
		request := &fleet.CallRequest{Power: 1, Duration: time.Minute}
		applyChange(fleet.Change{Key: fmt.Sprint("place-", id), PlaceCall: request})
		applyChange(fleet.Change{Key: fmt.Sprint("end-", id), EndCall: id})
	}
	update := &fleet.SettlementUpdate{}
	update.StoredUntil = 1 << 50
	applyChange(fleet.Change{UpdateSettlement: update})
	list, err := f.operator.ListStandbyCalls(f.t.Context())
	require.NoError(f.t, err)
	require.Less(f.t, len(list.Calls), 1100)
}

func TestCallLogKeepsCallsThatAreUnreportedOrEndedByAnOperator(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", startNow, "PT1M", 5)
	f.setValue("b", setpoint, day, "PT1H", -5, 1)
	f.pollAfter(0)
	_, err := f.operator.EndStandbyCall(t.Context(), 2)
	require.NoError(t, err)
	f.UpdateState(func(s *openadrtest.State) { s.FailingURL = "/reports" })
	f.pollAfter(2 * time.Minute)
	f.evictCalls(2)
	f.UpdateState(func(s *openadrtest.State) { s.FailingURL = "" })
	events := f.pollAfter(time.Second).Events
	f.requireReports("[-1]")
	require.Contains(t, fmt.Sprint(events), "an operator ended its call 2")
}
