package api_test

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/control/fleet"
)

func newTokenClient(t *testing.T, cluster *apitest.Cluster, secret string) *client.Client {
	profile := cluster.Profile
	profile.Token, profile.Endpoints = secret, profile.Endpoints[apitest.GatewayID-1:]
	api := requireValue(client.New(profile))(t)
	t.Cleanup(api.Close)
	return api
}

func TestTraderSeesOnlyTheSavedChangesOfTrades(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	cursor := requireValue(operator.ListChanges(t.Context(), ""))(t).NextCursor
	trader := newTokenClient(t, cluster, cluster.CreateToken(t, config.RoleTrader))
	placed := requireValue(operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 1_000}))(t)
	_, err := operator.CancelOrder(t.Context(), placed.OrderID+1)
	require.Error(t, err)

	all := requireValue(operator.ListChanges(t.Context(), cursor))(t)
	require.Len(t, all.Changes, 2)
	require.Equal(t, "create_token", all.Changes[0].Operation)
	expected := client.SavedChange{
		Cursor: all.Changes[1].Cursor, Version: placed.Version, Time: apitest.StartTime,
		Operation: "place_order", Actor: "dispatcher", Key: placed.Key, OrderID: placed.OrderID,
	}
	require.Equal(t, expected, all.Changes[1])
	expected.Key = ""
	require.Equal(t, []client.SavedChange{expected}, requireValue(trader.ListChanges(t.Context(), cursor))(t).Changes)
	require.Empty(t, requireValue(operator.ListChanges(t.Context(), all.NextCursor))(t).Changes)
}

func TestStreamRefusesAnUnknownCursor(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	for cursor, expected := range map[string]int{"7.1.0": http.StatusGone, "1.1.x": http.StatusUnprocessableEntity} {
		status, _ := sendRequest(t, cluster, apitest.GatewayID, cluster.ReadOnlyToken, "GET /v1/events?cursor="+cursor)
		require.Equal(t, expected, status)
	}
	assertRefused(t, client.CodeCursorExpired, operator.WatchEvents(t.Context(), "7.1.0", nil))
}

func TestStreamSendsABacklogOfSeveralPagesAndEndsWithItsToken(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	watcher := newTokenClient(t, cluster, cluster.CreateToken(t, config.RoleReadOnly))
	cursor := requireValue(operator.ListChanges(t.Context(), ""))(t).NextCursor
	var expected, actual []string
	for range 260 {
		expected = append(expected, requireValue(operator.PlaceOrder(t.Context(), client.OrderRequest{}))(t).Key)
	}
	var hasAlarms, isRevoked bool
	err := watcher.WatchEvents(t.Context(), cursor, func(event client.Event) (err error) {
		switch {
		case event.Change != nil:
			actual = append(actual, event.Change.Key)
		case event.Alarms != nil:
			hasAlarms = true
		case event.Totals != nil && !isRevoked:
			require.Equal(t, 1, event.Totals.Fleet.Coverage.SiteCount)
			require.Equal(t, "north", event.Totals.Regions[0].Name)
			isRevoked = true
			_, err = operator.RevokeToken(t.Context(), string(config.RoleReadOnly))
		}
		return err
	})
	assertRefused(t, client.CodeUnauthenticated, err)
	require.Equal(t, expected, actual)
	require.True(t, hasAlarms)
}

func TestOneTokenHasAtMost16StreamsAtANode(t *testing.T) {
	cluster, _ := startFleet(t, 1)
	watcher := newTokenClient(t, cluster, cluster.ReadOnlyToken)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan error, 16)
	for range cap(results) {
		go func() {
			err := watcher.WatchEvents(ctx, "", func(event client.Event) error {
				if event.Name == client.EventReady {
					results <- nil
				}
				return nil
			})
			if !errors.Is(err, context.Canceled) {
				results <- err
			}
		}()
		require.NoError(t, <-results)
	}
	for secret, expected := range map[string]int{
		cluster.ReadOnlyToken: http.StatusServiceUnavailable, cluster.Profile.Token: http.StatusOK,
	} {
		status, _ := sendRequest(t, cluster, apitest.GatewayID, secret, "GET /v1/events")
		require.Equal(t, expected, status)
	}
}
