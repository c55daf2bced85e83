package runner_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

// The stream starts at the leader, which is killed twice while two clients place orders.
func TestStreamHasEachSavedOrderOnceThroughCrashesOfTheLeader(t *testing.T) {
	f := startRecoveryFixture(t, t.ArtifactDir())
	getLeader := func() uint64 {
		status, err := f.api.GetClusterStatus(t.Context())
		require.NoError(t, err)
		return status.LeaderID
	}
	operator := f.newClient()
	start, err := operator.ListChanges(t.Context(), "")
	require.NoError(t, err)
	var endpoints []string
	for offset := range uint64(3) {
		endpoints = append(endpoints, f.loadNode((getLeader()+offset-1)%3+1).Listen.API)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	orderIDs, result := make(chan uint64, 10_000), make(chan error, 1)
	watcher := f.newClient(endpoints...)
	go func() {
		defer close(orderIDs)
		result <- watcher.WatchEvents(ctx, start.NextCursor, func(event client.Event) error {
			if event.Change != nil && event.Change.Operation == "place_order" {
				orderIDs <- event.Change.OrderID
			}
			return nil
		})
	}()

	var streamed []uint64
	placeOrders := func() {
		var newest client.Change
		for range 20 {
			newest, err = operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 500_000})
			require.NoError(t, err)
		}
		for !slices.Contains(streamed, newest.OrderID) {
			id, isOpen := <-orderIDs
			if !isOpen {
				require.NoError(t, errors.Join(errors.New("the stream has ended"), <-result))
			}
			streamed = append(streamed, id)
		}
	}
	for range 2 {
		placeOrders()
		leader := f.nodes[getLeader()]
		leader.Kill()
		placeOrders()
		require.NoError(t, leader.Restart())
		f.waitForVoters(1, 2, 3)
	}
	require.GreaterOrEqual(t, len(streamed), 80)
	for index, id := range streamed { // Order IDs are consecutive.
		require.Equal(t, streamed[0]+uint64(index), id)
	}
}
