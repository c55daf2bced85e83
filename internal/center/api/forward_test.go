package api_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/internal/center/api/apitest"
)

func TestForwardedRequestsShareHandshakes(t *testing.T) {
	cluster := apitest.StartCluster(t)
	var dialCount atomic.Int64
	cluster.InterceptDial = func() {
		dialCount.Add(1)
		time.Sleep(200 * time.Millisecond) // A new leader is slow to accept.
	}
	follower := cluster.NewClient(t, 2)
	var group errgroup.Group
	for range 80 {
		group.Go(func() error {
			_, err := follower.ListOrders(t.Context(), 1)
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.LessOrEqual(t, dialCount.Load(), int64(4))
}
