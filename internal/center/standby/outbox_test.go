package standby

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/storage/recordstore"
)

type spanStore struct {
	err    error
	starts []int64
}

func (s *spanStore) SaveRecords(_ context.Context, _ recordstore.Kind, records []recordstore.Item) error {
	for index := 0; s.err == nil && index < len(records); index++ {
		var span Span
		span, s.err = DecodeSpan(records[index].Value)
		s.starts = append(s.starts, span.StartUnixMilli)
	}
	return s.err
}

func TestOutboxKeepsConfirmedSpansAndDeficitsOfAnEndedTerm(t *testing.T) {
	spans := []Span{{StartUnixMilli: 1}, {StartUnixMilli: 2}, {StartUnixMilli: 3}}
	spans[1].MaxDeficit = 5
	outbox, store := &Outbox{}, &spanStore{err: context.DeadlineExceeded}
	outbox.AddSpans(spans[:1], 1, 7)
	require.Error(t, outbox.SaveRecords(t.Context(), store))
	outbox.AddDeficits(spans[1:], 1, 7)
	store.err = nil
	for range 2 {
		require.NoError(t, outbox.SaveRecords(t.Context(), store))
		require.ElementsMatch(t, []int64{1, 2}, store.starts)
	}
}
