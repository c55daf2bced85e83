package openadr_test

import (
	"net/http"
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

func TestPriceOfAnEndedEventIsSavedAndCorrected(t *testing.T) {
	f := startFixtureWithoutActiveEvents(t)
	for _, price := range []float64{1, 2} {
		f.setValue("a", "PRICE", -time.Hour, "PT1H", price, 0)
		f.requirePricesAfter(time.Second, map[time.Duration]float64{-time.Hour: price * 1000})
	}
}

func TestCallThatEndedBeforeAnyPollHasAnAlarm(t *testing.T) {
	f := startFixtureWithoutActiveEvents(t)
	f.setValue("a", setpoint, -time.Hour, "PT1M", -5, 0)
	f.requireProblem("a", "without a call")
}

func TestInactiveEventThatStartsOnReceiptDoesNotRun(t *testing.T) {
	f := startFixtureWithoutActiveEvents(t)
	f.SetCall("a", startNow, "PT1H", 5)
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
