package node

import (
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/feed"
	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
)

func TestGatewayServesOnlyWhileItReachesTheLeader(t *testing.T) {
	sites := session.NewTable(session.Config{FlushOutput: func() {}})
	follower := &feedFollower{
		admission: &siteAdmission{sites: sites}, logger: slog.New(slog.DiscardHandler), tokens: &atomic.Value{},
		statusChanged: make(chan struct{}),
	}
	requireServing := func(leader units.NodeID, expected bool) {
		follower.HandleView(feed.View{Header: feed.Header{
			Status: consensus.Status{Leader: leader, HasQuorum: true, CaughtUp: true},
		}})
		status, _ := follower.WatchStatus()
		_, isServing := sites.GetLoad()
		require.Equal(t, []bool{expected, expected}, []bool{status.CaughtUp, isServing}, "leader %d", leader)
	}
	requireServing(1, true)
	follower.setUnreachableVoters([]units.NodeID{1})
	requireServing(1, false)
	requireServing(2, true)
}
