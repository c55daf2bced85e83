package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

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
	newest     []recordstore.Item
}

func (c *countingStore) SaveRecords(_ context.Context, _ recordstore.Kind, records []recordstore.Item) error {
	c.savedCount += len(records)
	c.newest = records
	return nil
}

// countRecordsAtAnswer returns the number of audit records that a crash just after the answer would leave.
func countRecordsAtAnswer(t *testing.T, failure *client.Error) int {
	store := &countingStore{}
	server := &Server{auditQueue: &audit.Queue{}, records: store, getCalendarTime: time.Now}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, backupPath, nil)
	server.auditRequest(request, "dispatcher", nil, failure)
	return store.savedCount
}

func TestRequestOutsideTheLogIsAuditedBeforeItsAnswer(t *testing.T) {
	require.Equal(t, 1, countRecordsAtAnswer(t, nil))
}

func TestRequestOutsideTheLogIsAuditedInCalendarTime(t *testing.T) {
	store, calendarTime := &countingStore{}, time.Date(2020, 7, 14, 10, 0, 0, 0, time.UTC)
	server := &Server{auditQueue: &audit.Queue{}, records: store}
	server.getCalendarTime = func() time.Time { return calendarTime }
	server.auditRequest(
		httptest.NewRequestWithContext(t.Context(), http.MethodPost, backupPath, nil),
		"alice",
		nil,
		nil,
	)
	require.Contains(t, string(store.newest[0].Value), calendarTime.Format(time.RFC3339))
}

func TestKnownIssueCrashLosesTheAuditRecordOfARefusedRequest(t *testing.T) {
	savedCount := countRecordsAtAnswer(t, newFinalRefusal(client.CodeInvalid, "the body is invalid"))
	expectedfailure.Run(t, "count of saved records", func(t require.TestingT) {
		require.Equal(t, 1, savedCount, "count of saved records")
	})
}

// The first attempt is interrupted, and two repetitions succeed.
func TestMembershipChangeIsAuditedOnceBeforeItsProposal(t *testing.T) {
	store := &countingStore{}
	server := &Server{records: store, getCalendarTime: time.Now}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, clusterPath+"/members/3", nil)
	keys := map[recordstore.Key]bool{}
	for _, changeErr := range []error{context.Canceled, nil, nil} {
		audited := &auditedRequest{request: request, actor: "alice"}
		err := server.auditMembershipChange(context.WithValue(t.Context(), auditedKey{}, audited), func() error {
			require.Len(t, store.newest, 1, "records before the proposal")
			return changeErr
		})
		require.Equal(t, changeErr, err)
		require.True(t, audited.isAudited)
		var record client.AuditRecord
		require.NoError(t, json.Unmarshal(store.newest[0].Value, &record))
		require.Equal(t, changeErr == nil, record.Outcome == client.OutcomeSaved)
		keys[store.newest[0].Key] = true
	}
	require.Len(t, keys, 1)
}
