package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/replication/replica"
)

// leaderBackend is a leader that keeps its quorum.
type leaderBackend struct{ controllog.Backend }

func (leaderBackend) WatchStatus() (replica.Status, <-chan struct{}) {
	return replica.Status{Leader: 1, IsLeader: true, HasQuorum: true}, nil
}

// An attempt is canceled when the node that forwards it gives up, or when its connection ends.
func TestRequestThatTimesOutBesideAQuorumIsNotRefusedAsNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &Server{backend: leaderBackend{}, operations: http.NewServeMux()}
		server.members.Store(&[]replica.Member{{ID: 1}})
		server.operations.HandleFunc(clientReservesPath, func(writer http.ResponseWriter, _ *http.Request) {
			writeError(writer, convertBackendError(context.Canceled))
		})
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, clientReservesPath, nil)
		_, failure := server.routeToLeader(request, nil)
		require.Equal(t, client.CodeTimeout, failure.Code)
		require.Equal(t, http.StatusGatewayTimeout, failure.Status)
		require.Equal(t, client.OutcomeUnknown, failure.Outcome)
		require.Contains(t, failure.Reason, context.Canceled.Error())
	})
}
