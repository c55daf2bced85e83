package telemetry

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

const startInstant = units.Instant(1)

func collectHeaders(t *testing.T, o *outbox, elapsed time.Duration) []batchHeader {
	t.Helper()
	var headers []batchHeader
	for _, data := range o.collectDue(startInstant.Add(elapsed)) {
		entry, err := parseBatch(data)
		require.NoError(t, err)
		headers = append(headers, entry.batchHeader)
	}
	return headers
}

func TestOutboxResendsUntilTimeout(t *testing.T) {
	o := &outbox{origin: 7}
	readings := newReadingGenerator(1).generateReadings(largeBatchSize)
	require.NoError(t, o.addSubmission(startInstant, 0, Live, readings, nil))
	for _, step := range []struct {
		elapsed       time.Duration
		leader        leadership
		expectedCount int
		expectsQuery  bool
	}{
		{0, leadership{}, 0, true},
		{0, leadership{1, 1}, 1, false},
		{999 * time.Millisecond, leadership{1, 1}, 0, true},
		{time.Second, leadership{1, 1}, 1, true},
		{2 * time.Second, leadership{1, 1}, 0, true},
		{2 * time.Second, leadership{1, 2}, 1, true},
	} {
		o.leader = step.leader
		requireEqual(
			t,
			"batches sent at "+step.elapsed.String(),
			step.expectedCount,
			len(collectHeaders(t, o, step.elapsed)),
		)
		requireEqual(
			t,
			"leader query at "+step.elapsed.String(),
			step.expectsQuery,
			o.needsLeaderQuery(startInstant.Add(step.elapsed)),
		)
	}
	requireEqual(t, "callbacks of an unknown batch", 0, len(o.confirmBatch(message{value: 2})))
	requireEqual(t, "callbacks before the timeout", 0, len(o.expireBatches(startInstant.Add(submitTimeout-1))))
	requireEqual(t, "callbacks at the timeout", 1, len(o.expireBatches(startInstant.Add(submitTimeout))))
	requireEqual(t, "callbacks of an expired batch", 0, len(o.confirmBatch(message{value: 1})))
}

func TestOutboxConfirmsOnlySentReadings(t *testing.T) {
	o, generator := &outbox{leader: leadership{1, 1}}, newReadingGenerator(1)
	require.NoError(t, o.addSubmission(startInstant, 0, Live, generator.generateReadings(1), nil))
	collectHeaders(t, o, liveFillTime)
	require.NoError(t, o.addSubmission(startInstant, 0, Live, generator.generateReadings(1), nil))
	requireEqual(t, "callbacks of the sent batch", 1, len(o.confirmBatch(message{value: 1})))
}

func TestFullBacklogQueueDoesNotDelayLiveReadings(t *testing.T) {
	o := &outbox{leader: leadership{1, 1}}
	readings := newReadingGenerator(1).generateReadings(fullBatchSize)
	for range queueCapacity / fullBatchSize {
		require.NoError(t, o.addSubmission(startInstant, 0, Backlog, readings, nil))
	}
	if err := o.addSubmission(startInstant, 0, Backlog, readings[:1], nil); !errors.Is(err, ErrOverloaded) {
		t.Fatalf("submission to a full queue: expected ErrOverloaded, actual %v", err)
	}
	require.NoError(t, o.addSubmission(startInstant, 0, Live, readings[:1], nil))
	headers := collectHeaders(t, o, liveFillTime)
	requireEqual(t, "priority of the first batch", Live, headers[0].priority)
	requireEqual(t, "batches sent", 1+windowSizes[Backlog], len(headers))

	o.confirmBatch(message{value: headers[1].id})
	requireEqual(t, "batches sent after one confirmation", 1, len(collectHeaders(t, o, liveFillTime)))
	require.NoError(t, o.addSubmission(startInstant, 0, Backlog, readings, nil))
}

func TestSmallLiveBatchWaitsForMoreReadings(t *testing.T) {
	o := &outbox{leader: leadership{1, 1}}
	require.NoError(t, o.addSubmission(startInstant, 0, Live, newReadingGenerator(1).generateReadings(1), nil))
	require.Empty(t, collectHeaders(t, o, liveFillTime-1))
	require.Len(t, collectHeaders(t, o, liveFillTime), 1)
	require.False(t, o.needsLeaderQuery(startInstant.Add(liveFillTime)))
}

func TestBacklogWaitsWhileALiveBatchIsLate(t *testing.T) {
	o, readings := &outbox{leader: leadership{1, 1}}, newReadingGenerator(1).generateReadings(largeBatchSize)
	require.NoError(t, o.addSubmission(startInstant, 0, Live, readings, nil))
	live := collectHeaders(t, o, 0)[0]
	require.NoError(t, o.addSubmission(startInstant, 0, Backlog, readings, nil))
	require.Empty(t, collectHeaders(t, o, lateConfirmationDelay))
	o.confirmBatch(message{value: live.id})
	require.Len(t, collectHeaders(t, o, lateConfirmationDelay), 1)
}
