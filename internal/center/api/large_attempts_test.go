package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func TestHedgedLargeRequestWaitsForTheEarlierAttemptAndKeepsItsReason(t *testing.T) {
	timeout, conflict := newRefusal(client.CodeTimeout, "too slow"), newFinalRefusal(client.CodeConflict, "refused")
	for earlierFailure, expectedReason := range map[*client.Error]string{
		nil: "another attempt", conflict: "another attempt", timeout: "too slow",
	} {
		synctest.Test(t, func(t *testing.T) {
			var attempts largeAttempts
			request, content := newBodyRequest(maxMediumBodySize+1, true)
			request.Header.Set(client.HeaderIdempotencyKey, "key")
			finish, start := attempts.startAttempt(request, "operator"), time.Now()
			require.Nil(t, attempts.waitForEarlierAttempt(request, "other operator"))
			time.AfterFunc(5*time.Second, func() { finish(earlierFailure) })

			failure := attempts.waitForEarlierAttempt(request, "operator")
			require.Equal(t, 5*time.Second, time.Since(start))
			require.Contains(t, failure.Reason, expectedReason)
			require.Equal(t, client.OutcomeUnknown, failure.Outcome)
			require.False(t, failure.Final)
			require.Zero(t, content.Len(), "unread bytes")
			require.Nil(t, attempts.waitForEarlierAttempt(request, "operator"), "after the earlier attempt")
		})
	}
}
