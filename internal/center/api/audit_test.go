package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/audit"
	"zephra.example/zephra/internal/center/recordstore"
	"zephra.example/zephra/internal/platform/expectedfailure"
)

// countingStore supports only SaveRecords.
type countingStore struct {
	RecordStore
	savedCount int
}

func (c *countingStore) SaveRecords(_ context.Context, _ recordstore.Kind, records []recordstore.Item) error {
	c.savedCount += len(records)
	return nil
}

// countRecordsAtAnswer returns the number of audit records that a crash just after the answer would leave.
func countRecordsAtAnswer(t *testing.T, failure *client.Error) int {
	store := &countingStore{}
	server := &Server{auditQueue: &audit.Queue{}, records: store}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, backupPath, nil)
	server.auditRequest(request, "dispatcher", nil, failure)
	return store.savedCount
}

func TestRequestOutsideTheLogIsAuditedBeforeItsAnswer(t *testing.T) {
	require.Equal(t, 1, countRecordsAtAnswer(t, nil))
}

func TestKnownIssueCrashLosesTheAuditRecordOfARefusedRequest(t *testing.T) {
	savedCount := countRecordsAtAnswer(t, newFinalRefusal(client.CodeInvalid, "the body is invalid"))
	expectedfailure.Run(t, "count of saved records", func(t require.TestingT) {
		require.Equal(t, 1, savedCount, "count of saved records")
	})
}
