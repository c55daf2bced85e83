package api

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// waitingCluster has a control log that serves, and a telemetry log that waits for voter 3.
type waitingCluster struct {
	Cluster
	controllog.Backend
}

func (waitingCluster) WaitForRead(context.Context) error { return nil }

func (waitingCluster) Progress() replica.Progress { return replica.Progress{} }

func (waitingCluster) ListAwaitedTelemetryVoters() []units.NodeID { return []units.NodeID{3} }

func (waitingCluster) WaitForTelemetryMembership(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestMembershipChangeNamesTheAwaitedVoterBeforeTheClientsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		server := &Server{cluster: waitingCluster{}, backend: waitingCluster{}}
		_, err := server.changeMembers(ctx, nil)
		require.ErrorContains(t, err, "waits for voters [3]")
		require.NoError(t, ctx.Err())
	})
}
