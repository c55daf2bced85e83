package api

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/audit"
	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/replication/replica"
	"zephra.example/zephra/internal/storage/recordstore"
)

// countingStore supports only SaveRecords, and ScanRecords of the newest write.
type countingStore struct {
	RecordStore
	errAfterSave error
	savedCount   int
	newest       []recordstore.Item
}

func (c *countingStore) SaveRecords(_ context.Context, _ recordstore.Kind, records []recordstore.Item) error {
	c.savedCount += len(records)
	c.newest = records
	return c.errAfterSave
}

func (c *countingStore) ScanRecords(
	_ context.Context, _ recordstore.Kind, from, to recordstore.Key, visit func(recordstore.Item) bool,
) error {
	for _, item := range c.newest {
		if item.Key.Compare(from) >= 0 && item.Key.Compare(to) < 0 && !visit(item) {
			break
		}
	}
	return nil
}

// countRecordsAtAnswer returns the number of audit records that a crash just after the answer would leave.
func countRecordsAtAnswer(t *testing.T, failure *client.Error) int {
	store := &countingStore{}
	server := newAuditServer(store)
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

func TestRefusedRequestIsAuditedBeforeItsAnswer(t *testing.T) {
	for _, failure := range []*client.Error{
		newFinalRefusal(client.CodeInvalid, "the body is invalid"),
		newRefusal(client.CodeForbidden, "the role does not permit it"),
		newRefusal(client.CodeUnauthenticated, "the token is revoked"),
	} {
		require.Equal(t, 1, countRecordsAtAnswer(t, failure), "count of saved records")
	}
}

// deadlineStore supports only SaveRecords, and notes its deadline.
type deadlineStore struct {
	RecordStore
	deadline time.Time
}

func (d *deadlineStore) SaveRecords(ctx context.Context, _ recordstore.Kind, _ []recordstore.Item) error {
	d.deadline, _ = ctx.Deadline()
	return context.DeadlineExceeded
}

func TestRefusalWaitsForItsRecordForLessThanTheClientsHedgeDelay(t *testing.T) {
	store := &deadlineStore{}
	server := newAuditServer(store)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/orders", nil)
	server.auditRequest(request, "alice", nil, newRefusal(client.CodeForbidden, "the role does not permit it"))
	require.Less(t, time.Until(store.deadline), 250*time.Millisecond)
}

// A node without a quorum can save no record, and a slow log none in time.
func TestUnsavedAuditRecordIsInTheNodesLogBeforeTheAnswer(t *testing.T) {
	for _, failure := range []*client.Error{
		newRefusal(client.CodeNoQuorum, "the node has no contact with a leader"),
		newRefusal(client.CodeForbidden, "the role does not permit it"),
		nil,
	} {
		var output bytes.Buffer
		server := newAuditServer(&deadlineStore{})
		server.logger = slog.New(slog.NewJSONHandler(&output, nil))
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/orders", nil)
		request.Header.Set(client.HeaderIdempotencyKey, "key-1")
		for range 2 { // The retry adds no line.
			server.auditRequest(request, "alice", []byte(`{"power_w":5}`), failure)
			var line struct{ Record client.AuditRecord }
			require.NoError(t, json.Unmarshal(output.Bytes(), &line), "%v", failure)
			require.Equal(t, "alice", line.Record.Actor)
			require.Equal(t, "key-1", line.Record.Key)
			require.Equal(t, "power_w=5", line.Record.Detail)
		}
	}
}

func TestSavedAuditRecordIsNotLogged(t *testing.T) {
	var output bytes.Buffer
	server := newAuditServer(&countingStore{})
	server.logger = slog.New(slog.NewJSONHandler(&output, nil))
	server.auditRequest(httptest.NewRequestWithContext(t.Context(), http.MethodPost, backupPath, nil), "bob", nil, nil)
	server.auditQueue.LogUnsavedRecords(server.logger)
	require.Empty(t, output.String())
}

func newAuditServer(store RecordStore) *Server {
	return &Server{
		auditQueue: &audit.Queue{}, records: store, getCalendarTime: time.Now, logger: slog.New(slog.DiscardHandler),
	}
}

// The first attempt is interrupted, and two repetitions succeed.
func TestMembershipChangeIsAuditedOnceBeforeItsProposal(t *testing.T) {
	requireOneMembershipRecord(t, &countingStore{}, context.Canceled, nil, nil)
}

func TestMembershipChangeIsAuditedOnceIfItsWritesTimeOut(t *testing.T) {
	requireOneMembershipRecord(t, &countingStore{errAfterSave: context.DeadlineExceeded}, nil, nil)
}

func TestMembershipChangeIsAuditedOnceAcrossLeaders(t *testing.T) {
	store, now := &countingStore{}, time.Now()
	auditAtNewLeader := func(nodeID string, changeErr error) recordstore.Item {
		now = now.Add(time.Second)
		server := &Server{auditQueue: &audit.Queue{}, records: store, getCalendarTime: func() time.Time { return now }}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, clusterPath+"/members/"+nodeID, nil)
		ctx := context.WithValue(t.Context(), auditedKey{}, &auditedRequest{request: request, actor: "alice"})
		require.Equal(t, changeErr, server.auditMembershipChange(ctx, func() error { return changeErr }))
		return store.newest[0]
	}
	first, saved := auditAtNewLeader("3", context.Canceled), auditAtNewLeader("3", nil)
	require.Equal(t, first.Key, saved.Key)
	require.Contains(t, string(saved.Value), `"outcome":"saved"`)
	require.Equal(t, saved, auditAtNewLeader("3", context.Canceled))
	require.NotEqual(t, first.Key, auditAtNewLeader("4", nil).Key)
}

func requireOneMembershipRecord(t *testing.T, store *countingStore, changeErrs ...error) {
	server := newAuditServer(store)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, clusterPath+"/members/3", nil)
	keys := map[recordstore.Key]bool{}
	for _, changeErr := range changeErrs {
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

// leadingBackend supports only WatchStatus.
type leadingBackend struct{ controllog.Backend }

func (leadingBackend) WatchStatus() (replica.Status, <-chan struct{}) {
	return replica.Status{IsLeader: true}, nil
}

func TestAttemptThatItsClientCancelledHasNoRecordOfItsOwn(t *testing.T) {
	for isCancelled, expectedCount := range map[bool]int{false: 1, true: 0} {
		ctx, cancel := context.WithCancel(t.Context())
		server := &Server{
			backend:         leadingBackend{},
			operations:      http.NewServeMux(),
			auditQueue:      &audit.Queue{},
			getCalendarTime: time.Now,
			logger:          slog.New(slog.DiscardHandler),
		}
		server.SetMembers(nil)
		server.operations.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
			if isCancelled {
				cancel()
			}
			writeError(writer, &client.Error{Code: client.CodeTimeout, Outcome: client.OutcomeUnknown})
		})
		_, failure := server.routeWithAudit(
			httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/orders", nil),
			"alice",
			nil,
		)
		cancel()
		require.Equal(t, client.OutcomeUnknown, failure.Outcome)
		store := &countingStore{}
		require.NoError(t, server.auditQueue.SaveRecords(t.Context(), store))
		require.Equal(t, expectedCount, store.savedCount)
	}
}
