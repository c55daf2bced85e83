package telemetry

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/replication/consensus"
)

func TestVoterAnswersNoQueryBeforeItHasStarted(t *testing.T) {
	service, err := New(Config{ID: 1, Members: []consensus.Member{{ID: 1}}})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = service.GetSiteSummary(ctx, 0)
	require.ErrorIs(t, err, context.Canceled)
	require.False(t, service.IsCaughtUp())
	require.NoError(t, service.Close())
}
