package load

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/simulation/verify"
)

func TestOrderThatIsSentLateDoesNotReplaceItsSuccessor(t *testing.T) {
	operator := Operator{Client: apitest.StartCluster(t).NewClient(t, 1), Recorder: &verify.Checker{}}
	operator.PlaceOrder(t.Context(), 2, history.Order{Power: 2000})
	operator.PlaceOrder(t.Context(), 1, history.Order{Power: 1000})
	successor, err := operator.Client.GetOrder(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, client.OrderActive, successor.State)
}
