package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/control/fleet"
)

func TestLookupShowsNoOtherActorsChangeAsOwn(t *testing.T) {
	const key = "trade-17"
	cluster := apitest.StartCluster(t)
	placeOrder := func(actor string) uint64 {
		change := fleet.Change{Key: key, Actor: actor, PlaceOrder: &fleet.OrderRequest{Power: 1000}}
		effect := cluster.ApplyCommand(fleet.Command{
			Kind:           fleet.KindDispatch,
			ClusterVersion: fleet.SupportedVersion,
			Requests:       []fleet.Request{{Change: change}},
		})
		require.Nil(t, effect.Results[0].Refusal)
		return uint64(effect.Results[0].Order)
	}
	createClient := func(token string) *client.Client {
		profile := cluster.Profile
		profile.Token = token
		return requireValue(client.New(profile))(t)
	}
	operator, reader := cluster.NewClient(t, 1), createClient(cluster.ReadOnlyToken)
	trader := createClient(cluster.CreateToken(t, config.RoleTrader))

	traderOrder := placeOrder("trader")
	_, err := operator.GetChange(t.Context(), key)
	require.ErrorContains(t, err, "no recent result")
	require.Equal(t, traderOrder, requireValue(reader.GetChange(t.Context(), key))(t).OrderID)

	operatorOrder := placeOrder("dispatcher")
	require.NotEqual(t, traderOrder, operatorOrder)
	require.Equal(t, traderOrder, requireValue(trader.GetChange(t.Context(), key))(t).OrderID)
	require.Equal(t, operatorOrder, requireValue(operator.GetChange(t.Context(), key))(t).OrderID)
}
