package telemetry

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatedBacklogLearnsHowFarItsBootIsSaved(t *testing.T) {
	t.Parallel()
	c, readings := startCluster(t, 0), newScriptedSite().takeReadings(30, 0)
	submitBacklog := func(first, last int) uint64 {
		results := make(chan uint64, 1)
		var result error
		c.services[gatewayID].Submit(0, Backlog, readings[first-1:last], func(savedUntil uint64, err error) {
			result = err
			results <- savedUntil
		})
		savedUntil := <-results
		require.NoError(t, result)
		return savedUntil
	}
	require.Zero(t, submitBacklog(1, 10))
	require.Zero(t, submitBacklog(21, 30))
	require.EqualValues(t, 10, submitBacklog(1, 4))
	require.Zero(t, submitBacklog(8, 12), "the last reading is new")
	require.Zero(t, submitBacklog(13, 20))
	require.EqualValues(t, 30, submitBacklog(1, 4))
}

func TestConfirmationCarriesTheBatchResult(t *testing.T) {
	expected := message{kind: messageConfirmation, value: 5, batchResult: batchResult{
		unmatched: []int64{0, 3}, savedRuns: []savedRun{{1, 700}, {2, 1}},
	}}
	actual, err := parseMessage(expected.encode())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
