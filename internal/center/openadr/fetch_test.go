package openadr_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/openadr/openadrtest"
)

// interceptRequests answers each request whose method and path start with prefix. A zero status ends that.
func (f *fixture) interceptRequests(prefix string, status int, body string) {
	f.UpdateState(func(state *openadrtest.State) {
		state.Intercept = func(request *http.Request) (int, any) {
			if !strings.HasPrefix(request.Method+" "+request.URL.Path, prefix) {
				return 0, nil
			}
			return status, json.RawMessage(body)
		}
	})
}

func TestEndedEventThatOnePollOmitsDoesNotRunAgain(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", startNow, "PT1M", 5)
	f.pollAfter(0)
	f.pollAfter(2 * day)
	f.UpdateState(func(s *openadrtest.State) { s.UnlistedID = "a" })
	f.pollAfter(time.Second)
	f.UpdateState(func(s *openadrtest.State) { s.UnlistedID = "" })
	f.requireCallsAfter(time.Second, "completed 5kW 60s")

	f.UpdateState(func(s *openadrtest.State) { s.UnlistedID = "a" })
	require.Len(t, f.pollAfter(time.Second).Events, 1)
	require.Empty(t, f.pollAfter(day).Events, "an ended event is forgotten after a day without being listed")
}

func TestResponseThatIsNotTheEventEndsNoCall(t *testing.T) {
	for _, body := range []string{"null", "[]", "{}"} {
		f := startFixture(t)
		f.SetCall("a", startNow, "PT1H", 5)
		f.pollAfter(0)
		f.interceptRequests("GET /events", http.StatusOK, body)
		require.Equal(t, "failing", f.pollAfter(time.Second).State, body)
		f.interceptRequests("", 0, "")
		f.requireCallsAfter(time.Second, "active 5kW 3600s")
	}
}

func TestShortPagesHideNoCall(t *testing.T) {
	f := startFixture(t)
	f.UpdateState(func(s *openadrtest.State) { s.MaxPageSize = 20 })
	for index := range 24 {
		f.SetEvent(fmt.Sprint(index), `"intervals":[]`)
	}
	f.setValue("call", setpoint, 0, "PT1H", -5, 1)
	f.requireCallsAfter(0, "active 5kW 3600s")
}

func TestListEndsIfTheServerIgnoresSkip(t *testing.T) {
	for eventCount, expected := range map[int]string{3: "connected", 50: "failing"} {
		f := startFixture(t)
		for index := range eventCount {
			f.SetEvent(fmt.Sprint(index), `"intervals":[]`)
		}
		f.UpdateState(func(s *openadrtest.State) {
			s.Intercept = func(request *http.Request) (int, any) {
				query := request.URL.Query()
				query.Del("skip")
				request.URL.RawQuery = query.Encode()
				return 0, nil
			}
		})
		f.UpdateState(func(s *openadrtest.State) { s.FailingURL = "skip=150" }) // A client without the check ends here.
		status := f.pollAfter(0)
		require.Equal(t, expected, status.State)
		require.Len(t, status.Events, eventCount)
		require.Equal(t, expected == "failing", strings.Contains(status.Failure, "does not page"))
	}
}

func TestLargeExpiredEventsHideNoCall(t *testing.T) {
	f := startFixture(t)
	setLargeEvent := func(id string, byteCount int) {
		f.SetEvent(id, `"eventName":"`+strings.Repeat("x", byteCount)+`",
			"intervalPeriod":{"start":"2027-01-01T00:00:00Z","duration":"PT1H"},"intervals":[{"id":0,"payloads":[]}]`)
	}
	for index := range 5 {
		setLargeEvent(fmt.Sprint(index), 1<<20)
	}
	f.setValue("call", setpoint, 0, "PT1H", -5, 1)
	f.requireCallsAfter(0, "active 5kW 3600s")
	require.Equal(t, "connected", f.pollAfter(0).State)

	setLargeEvent("0", 5<<20)
	f.setValue("call", setpoint, 0, "PT1H", -6, 1)
	f.requireCallsAfter(time.Minute, "active 6kW 3540s", "ended_early 5kW 3600s")
	require.Contains(t, f.pollAfter(0).Failure, "an object exceeds the limit")
}

func TestEventThatMovedToAnotherProgramIsCancelled(t *testing.T) {
	f := startFixture(t)
	f.setValue("a", setpoint, day, "PT1H", -5, 1)
	f.pollAfter(0)
	f.UpdateState(func(s *openadrtest.State) {
		s.UnlistedID, s.Events["a"] = "a", []byte(strings.Replace(string(s.Events["a"]), "standby", "other", 1))
	})
	f.requireCallsAfter(time.Second, "cancelled 5kW 3600s")
}

func TestProgramsUnitsApplyWhereAnEventStatesNone(t *testing.T) {
	f := startFixture(t)
	f.interceptRequests("GET /programs/standby", http.StatusOK,
		`{"id":"standby","payloadDescriptors":[{"payloadType":"DISPATCH_SETPOINT","units":"W"}]}`)
	f.setValue("a", setpoint, 0, "PT1H", -5000, 1)
	f.setValue("prices", "PRICE", 0, "PT1H", 1, 1)
	f.requireProblem("a", "units W, which need a scale of ±1,")
	f.requireCallsAfter(0)
	f.requirePricesAfter(0, map[time.Duration]float64{0: 1000})
}

func TestPricesApplyOnceTheProgramsUnitsAreCorrected(t *testing.T) {
	const program = `{"id":"standby","payloadDescriptors":[{"payloadType":"PRICE","units":%q}]}`
	f := startFixture(t)
	f.setValue("base", "PRICE", 0, "PT2H", 1, 5)
	f.pollAfter(0)
	f.interceptRequests("GET /programs/standby", http.StatusOK, fmt.Sprintf(program, "THERMS"))
	f.setValue("peak", "PRICE", time.Hour, "PT1H", 9, 0)
	f.requirePricesAfter(time.Second, map[time.Duration]float64{time.Hour: 1000})
	f.interceptRequests("GET /programs/standby", http.StatusOK, fmt.Sprintf(program, "KWH"))
	f.requirePricesAfter(time.Second, map[time.Duration]float64{time.Hour: 9000})
}

func TestMissingPageBeyondTheEndEndsTheList(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", startNow, "PT1H", 5)
	f.SetCall("b", formatOffset(day), "PT1H", 6)
	f.pollAfter(0)
	f.UpdateState(func(state *openadrtest.State) {
		state.Intercept = func(request *http.Request) (int, any) {
			if request.URL.Query().Get("skip") == "1" {
				return http.StatusNotFound, struct{}{}
			}
			return 0, nil
		}
	})
	f.deleteEvent("a")
	f.requireCallsAfter(time.Second, "scheduled 6kW 3600s", "ended_early 5kW 3600s")
}

func TestProgramIsNotNeededIfEventsStateTheirUnits(t *testing.T) {
	f := startFixture(t)
	f.interceptRequests("GET /programs/standby", http.StatusInternalServerError, "{}")
	f.SetEvent("a", `"intervalPeriod":{"start":"0001-01-01T00:00:00Z","duration":"PT1H"},
		"payloadDescriptors":[{"payloadType":"DISPATCH_SETPOINT","units":"KW"}],
		"intervals":[{"id":0,"payloads":[{"type":"DISPATCH_SETPOINT","values":[-4]}]}]`)
	require.Equal(t, "connected", f.pollAfter(0).State)
	f.setValue("unstated", setpoint, day, "PT1H", -5, 1)
	require.Equal(t, "failing", f.pollAfter(time.Second).State)
}

func TestTransientErrorOfANeededProgramFailsThePoll(t *testing.T) {
	for _, status := range []int{http.StatusRequestTimeout, http.StatusTooManyRequests} {
		f := startFixture(t)
		f.interceptRequests("GET /programs/standby", status, "{}")
		f.setValue("unstated", setpoint, day, "PT1H", -5, 1)
		require.Equal(t, "failing", f.pollAfter(0).State, status)
	}
}

func TestNewEventWithoutUnitsWaitsForTheProgram(t *testing.T) {
	const program = `{"id":"standby","payloadDescriptors":[{"payloadType":"DISPATCH_SETPOINT","units":%q}]}`
	for _, test := range []struct {
		status        int
		units         string
		expectedCalls []string
	}{
		{http.StatusOK, "W", nil},
		{http.StatusOK, "KW", []string{"active 5kW 3540s"}},
		{http.StatusNotFound, "", []string{"active 5kW 3540s"}},
	} {
		f := startFixture(t)
		f.interceptRequests("GET /programs/standby", http.StatusServiceUnavailable, "{}")
		f.setValue("prices", "PRICE", 0, "PT1H", 1, 1)
		for _, value := range []float64{-4, -5} {
			f.setValue("a", setpoint, 0, "PT1H", value, 1)
			f.requireCallsAfter(20 * time.Second)
		}
		require.Contains(t, f.pollAfter(0).Events[0].Problem, "the program has not been read")
		f.interceptRequests("GET /programs/standby", test.status, fmt.Sprintf(program, test.units))
		f.requireCallsAfter(20*time.Second, test.expectedCalls...)
		f.requirePricesAfter(0, map[time.Duration]float64{0: 1000})
	}
}

func TestNewEventRunsWithTheLastAnswerForTheProgram(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusNotFound} {
		f := startFixture(t)
		f.interceptRequests("GET /programs/standby", status, `{"id":"standby"}`)
		f.setValue("prices", "PRICE", 0, "PT1H", 1, 1)
		f.pollAfter(0)
		f.interceptRequests("GET /programs/standby", http.StatusServiceUnavailable, "{}")
		f.SetCall("a", startNow, "PT1H", 5)
		f.requireCallsAfter(time.Second, "active 5kW 3600s")
	}
}

func TestProgramIsReadWithAShortLivedToken(t *testing.T) {
	f := startFixture(t)
	f.UpdateState(func(s *openadrtest.State) { s.TokenLifetimeSeconds = 10 })
	f.SetCall("a", startNow, "PT1H", 5)
	f.requireCallsAfter(0, "active 5kW 3600s")
}
