package openadr_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

// The interval has run for its whole hour, so an extension by one minute must not run for over 40.
func TestKnownIssueExtensionRepeatsACompletedIntervalAfterAStepBack(t *testing.T) {
	f, start := startSteppedCall(t, -45*time.Minute)
	f.requireCallsAfter(32*time.Minute, "completed 5kW 3600s")
	f.SetCall("a", start, "PT61M", 5)
	f.pollAfter(time.Minute)
	calls, err := f.operator.ListStandbyCalls(t.Context())
	require.NoError(t, err)
	var duration time.Duration
	for _, call := range calls.Calls {
		duration += time.Duration(call.DurationMS) * time.Millisecond
	}
	expectedfailure.Run(t, "duration of all calls", func(t require.TestingT) {
		require.LessOrEqual(t, duration, 61*time.Minute, "duration of all calls")
	})
}
