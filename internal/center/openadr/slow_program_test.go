package openadr_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/openadr/openadrtest"
)

// The server answers for the program only after the polls, so a poll that waits for it fails with a timeout.
func TestSlowProgramDelaysNoEventThatNeedsNoAnswer(t *testing.T) {
	f := startFixture(t)
	f.setValue("tomorrow", setpoint, day, "PT1H", -7, 1)
	f.requireCallsAfter(0, "scheduled 7kW 3600s")
	release := make(chan struct{})
	defer close(release)
	f.UpdateState(func(state *openadrtest.State) {
		state.DelayRequest = func(request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/programs/") {
				<-release
			}
		}
	})
	f.SetEvent("now", `"intervalPeriod":{"start":"`+startNow+`","duration":"PT1H"},
		"payloadDescriptors":[{"objectType":"EVENT_PAYLOAD_DESCRIPTOR","payloadType":"DISPATCH_SETPOINT","units":"KW"}],
		"intervals":[{"id":0,"payloads":[{"type":"DISPATCH_SETPOINT","values":[-5]}]}]`)
	require.Empty(t, f.pollAfter(time.Second).Failure)
	f.deleteEvent("tomorrow")
	require.Empty(t, f.pollAfter(time.Second).Failure)
	f.requireCallsAfter(0, "active 5kW 3600s", "cancelled 7kW 3600s")
}
