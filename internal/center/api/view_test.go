package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/replication/replica"
)

// minorityBackend blocks every read, like a replica without a quorum.
type minorityBackend struct{ controllog.Backend }

func (minorityBackend) WatchStatus() (replica.Status, <-chan struct{}) { return replica.Status{}, nil }

func (minorityBackend) WaitForRead(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestReadWithoutQuorumNamesTheCauseBeforeTheClientTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		require.Equal(t, client.CodeNoQuorum, waitForQuorumRead(t.Context(), minorityBackend{}).Code)
		require.Less(t, time.Since(start), requestTimeout)
	})
}
