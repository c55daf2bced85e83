package openadr_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/openadr/openadrtest"
)

// startFixtureWithoutActiveEvents has a server whose filter for active events omits every event.
func startFixtureWithoutActiveEvents(t *testing.T) *fixture {
	f := startFixture(t)
	f.UpdateState(func(state *openadrtest.State) {
		state.Intercept = func(request *http.Request) (int, any) {
			if request.URL.Query().Get("active") == "true" {
				return http.StatusOK, []any{}
			}
			return 0, nil
		}
	})
	return f
}

// completeScan polls for two queries of at most two pages each.
func (f *fixture) completeScan() {
	for range 4 {
		f.pollAfter(time.Second)
	}
}

func TestPriceOfAnEndedEventIsSavedAndCorrected(t *testing.T) {
	f := startFixtureWithoutActiveEvents(t)
	for _, price := range []float64{1, 2} {
		f.setValue("a", "PRICE", -time.Hour, "PT1H", price, 0)
		f.completeScan()
		f.requirePricesAfter(time.Second, map[time.Duration]float64{-time.Hour: price * 1000})
	}
}

func TestEndedEventTakesTheCurrentUnitsOfTheProgram(t *testing.T) {
	f := startFixture(t)
	for index, unit := range []string{"KWH", "MWH"} {
		f.UpdateState(func(state *openadrtest.State) {
			state.Intercept = func(request *http.Request) (int, any) {
				if strings.HasPrefix(request.URL.Path, "/programs/") {
					descriptor := map[string]string{"payloadType": "PRICE", "units": unit}
					return http.StatusOK, map[string]any{"payloadDescriptors": []any{descriptor}}
				}
				if request.URL.Query().Get("active") == "true" {
					return http.StatusOK, []any{}
				}
				return 0, nil
			}
		})
		f.setValue("a", "PRICE", time.Duration(index-2)*time.Hour, "PT1H", 250, 0)
		f.completeScan()
	}
	f.requireProblem("a", "PRICE has units MWH")
}

func TestCallThatEndedBeforeAnyPollHasAnAlarm(t *testing.T) {
	f := startFixtureWithoutActiveEvents(t)
	f.setValue("a", setpoint, -time.Hour, "PT1M", -5, 0)
	f.completeScan()
	f.requireProblem("a", "without a call")
}

func TestInactiveEventThatStartsOnReceiptDoesNotRun(t *testing.T) {
	f := startFixtureWithoutActiveEvents(t)
	f.SetCall("a", startNow, "PT1H", 5)
	f.completeScan()
	f.requireCallsAfter(0)
}

func TestSlowHistoryDelaysNoCall(t *testing.T) {
	f, release := startFixture(t), make(chan struct{})
	defer close(release)
	f.UpdateState(func(state *openadrtest.State) {
		state.DelayRequest = func(request *http.Request) {
			if request.URL.Path == "/events" && !request.URL.Query().Has("active") {
				<-release
			}
		}
	})
	f.SetCall("a", startNow, "PT1H", 5)
	require.Empty(t, f.pollAfter(0).Failure)
	f.requireCallsAfter(time.Second, "active 5kW 3600s")
}

func TestScanRequestsOnePageLastInAPollAndResumesAfterARateLimit(t *testing.T) {
	f := startFixture(t)
	for index := range 200 {
		f.setValue(fmt.Sprint("old-", index), "PRICE", -9*day, "PT1H", 1, 0)
	}
	f.setValue("recent", "PRICE", -time.Hour, "PT1H", 2, 0)
	var scanCount, skippedCount int
	var isScanLast bool
	f.UpdateState(func(state *openadrtest.State) {
		state.Intercept = func(request *http.Request) (int, any) {
			query := request.URL.Query()
			if isScanLast = request.URL.Path == "/events" && !query.Has("active"); isScanLast {
				if scanCount++; scanCount == 3 {
					return http.StatusTooManyRequests, struct{}{}
				}
			} else if query.Has("active") {
				return http.StatusOK, []any{}
			}
			return 0, nil
		}
	})
	for pollCount := 1; pollCount <= 14; pollCount++ {
		require.Empty(t, f.pollAfter(time.Second).Failure)
		f.UpdateState(func(*openadrtest.State) {
			if !isScanLast {
				skippedCount++
			}
			require.Equal(t, pollCount-skippedCount, scanCount)
		})
	}
	require.Equal(t, 6, skippedCount)
	f.requirePricesAfter(time.Second, map[time.Duration]float64{-time.Hour: 2000})
}

func TestPageFromBeforeAPauseOfThePollsIsDiscarded(t *testing.T) {
	f := startFixtureWithoutActiveEvents(t)
	f.Settings.Targets = nil
	f.saveSettings()
	f.setValue("a", "PRICE", -time.Hour, "PT1H", 1, 0)
	f.pollAfter(0)
	_, err := f.operator.DisableOpenADR(t.Context())
	require.NoError(t, err)
	f.pollAfter(time.Second) // As on a node that has lost the leadership.
	f.deleteEvent("a")
	f.saveSettings()
	f.requirePricesAfter(time.Second, map[time.Duration]float64{-time.Hour: 0})
}

func TestDeletionOfEndedEventsClearsTheirProblemsAtOneRequestAPoll(t *testing.T) {
	f := startFixture(t)
	for _, id := range []string{"a", "b", "c"} {
		f.setValue(id, "UNMAPPED", 0, "PT1M", 1, 0)
	}
	require.Len(t, f.pollAfter(0).Events, 3)
	f.deleteEvent("b")
	f.deleteEvent("c")
	requestCount := 0
	f.UpdateState(func(state *openadrtest.State) {
		state.Intercept = func(request *http.Request) (int, any) {
			if strings.HasPrefix(request.URL.Path, "/events/") {
				requestCount++
			} else if request.URL.Query().Has("active") {
				return http.StatusOK, []any{}
			}
			return 0, nil
		}
	})
	for range 4 {
		f.pollAfter(2 * time.Minute)
	}
	events := f.pollAfter(time.Second).Events
	require.Len(t, events, 1)
	require.Equal(t, "a", events[0].ID)
	f.UpdateState(func(*openadrtest.State) { require.Equal(t, 5, requestCount) })
}

func TestOutrankedCallIsNotReportedAsMissed(t *testing.T) {
	f := startFixture(t)
	f.setValue("high", setpoint, 0, "PT1M", -5, 0)
	f.setValue("low", setpoint, 0, "PT1M", -4, 5)
	f.pollAfter(0)
	f.pollAfter(2 * time.Minute)
	require.NotContains(t, fmt.Sprint(f.pollAfter(time.Second).Events), "without a call")
	f.setValue("longer", setpoint, 0, "PT90S", -4, 5)
	f.requireProblem("longer", "without a call")
}

func TestEventThatEndsInAnOutageIsReportedAsMissedBesideAnotherCall(t *testing.T) {
	f := startFixture(t)
	f.setValue("long", setpoint, time.Minute, "PT1H", -5, 3)
	f.pollAfter(0)
	f.setValue("short", setpoint, 62*time.Second, "PT6S", -4, 0)
	f.pollAfter(70 * time.Second)
	f.requireProblem("short", "without a call")
}

func TestOutrankedCallIsNotMissedAfterACancellation(t *testing.T) {
	for name, deletedKW := range map[string]float64{"lower power": -4, "higher power": -6} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.setValue("high", setpoint, 0, "PT10M", deletedKW, 0)
			f.setValue("low", setpoint, 0, "PT1M", -5, 5)
			f.pollAfter(0)
			require.NotContains(t, fmt.Sprint(f.pollAfter(2*time.Minute).Events), "without a call")
			f.deleteEvent("high")
			for range 4 {
				f.pollAfter(time.Minute)
			}
			events := fmt.Sprint(f.pollAfter(time.Second).Events)
			require.NotContains(t, events, "without a call")
			f.setValue("low", setpoint, 0, "PT90S", -5, 5)
			f.requireProblem("low", "without a call")
		})
	}
}
