package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/stretchr/testify/require"
)

// stalledWriter is a client that reads nothing until ctx ends.
type stalledWriter struct {
	http.ResponseWriter
	ctx context.Context
}

func (w stalledWriter) Write(data []byte) (int, error) {
	<-w.ctx.Done()
	return len(data), nil
}

func TestConcurrentReadsAreBoundedByOperationAndToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int64
		server, mux, finished := &Server{}, http.NewServeMux(), make(chan struct{})
		api := humago.New(mux, huma.DefaultConfig("test", "1"))
		api.UseMiddleware(server.admitRead)
		handle := func(context.Context, *struct{}) (int, error) {
			startedCount.Add(1)
			<-finished
			return 1, nil
		}
		registerOperation(api, http.MethodGet, "/report", "report", "", handle)
		registerOperation(api, http.MethodGet, "/status", "status", "", handle)
		registerOperation(api, http.MethodPost, "/orders", "order", "", handle)
		slotCount := getTokenSlotCount()
		countStartedRequests := func(actor, method, path string) int64 {
			before, ctx := startedCount.Load(), context.WithValue(t.Context(), actorKey{}, actor)
			for range 3 * slotCount {
				writer := stalledWriter{httptest.NewRecorder(), ctx}
				go mux.ServeHTTP(writer, httptest.NewRequestWithContext(ctx, method, path, nil))
			}
			synctest.Wait()
			return startedCount.Load() - before
		}
		require.Equal(t, slotCount, countStartedRequests("alice", http.MethodGet, "/report"))
		require.Equal(t, slotCount, countStartedRequests("bob", http.MethodGet, "/report"))
		require.Zero(t, countStartedRequests("carol", http.MethodGet, "/report"))
		require.Equal(t, slotCount, countStartedRequests("alice", http.MethodGet, "/status"))
		require.Equal(t, 3*slotCount, countStartedRequests("alice", http.MethodPost, "/orders"))

		ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), actorKey{}, "alice"), requestTimeout)
		defer cancel()
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, "/report", nil))
		require.Contains(t, response.Body.String(), `"code":"overloaded"`)

		close(finished)
		synctest.Wait()
		require.Equal(t, 5*3*slotCount, startedCount.Load(), "stalled clients hold slots")
	})
}

func TestReadsThatShareTheFleetStatusWaitTogether(t *testing.T) {
	var admission readAdmission
	ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
	defer cancel()
	for range sharedResultSlotCount {
		_, err := admission.acquireSlot(ctx, "get-fleet-status", "alice")
		require.NoError(t, err)
	}
	require.False(t, admission.getSlots(readQueue{"get-fleet-status", "alice"}, 0).TryAcquire(1))
}

// closedWriter is a client that has left.
type closedWriter struct{ http.ResponseWriter }

func (closedWriter) Write([]byte) (int, error) { return 0, http.ErrHandlerTimeout }

func TestReadOfAClientThatLeftAfterTheTimeoutDoesNotPanic(t *testing.T) {
	mux := http.NewServeMux()
	api := humago.New(mux, huma.DefaultConfig("test", "1"))
	api.UseMiddleware(new(Server).admitRead)
	synctest.Test(t, func(t *testing.T) {
		registerOperation(
			api,
			http.MethodGet,
			"/slow",
			"slow",
			"",
			func(ctx context.Context, _ *struct{}) (int, error) {
				<-ctx.Done()
				return 1, nil
			},
		)
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/slow", nil)
		require.NotPanics(t, func() { mux.ServeHTTP(closedWriter{httptest.NewRecorder()}, request) })
	})
}

func TestOnlySmallPagesOfReadingsHaveManySlots(t *testing.T) {
	for query, expected := range map[string]int64{
		"": smallPageSlotCount, "?limit=1000": smallPageSlotCount, "?limit=1001": getTokenSlotCount(),
	} {
		synctest.Test(t, func(t *testing.T) {
			var startedCount atomic.Int64
			mux, finished := http.NewServeMux(), make(chan struct{})
			api := humago.New(mux, huma.DefaultConfig("test", "1"))
			api.UseMiddleware(new(Server).admitRead)
			registerOperation(
				api,
				http.MethodGet,
				"/page",
				"list-readings",
				"",
				func(context.Context, *struct{}) (int, error) {
					startedCount.Add(1)
					<-finished
					return 1, nil
				},
			)
			ctx := context.WithValue(t.Context(), actorKey{}, "alice")
			for range 2 * expected {
				request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/page"+query, nil)
				go mux.ServeHTTP(httptest.NewRecorder(), request)
			}
			synctest.Wait()
			require.Equal(t, expected, startedCount.Load(), query)
			close(finished)
			synctest.Wait()
		})
	}
}
