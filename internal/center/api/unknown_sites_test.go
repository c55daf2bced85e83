package api_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/protocol/units"
)

// Every voter stores and decodes such a request, so many of them at once would take memory and delay orders.
func TestLargeRequestForUnknownSitesStaysOutOfTheLog(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	var isSubmitted atomic.Bool
	cluster.InterceptSubmit = func(context.Context, units.NodeID) error {
		isSubmitted.Store(true)
		return nil
	}
	request := client.ReserveRaiseRequest{
		RaiseTerms: client.RaiseTerms{
			ReservePercent: 50,
			ReadyBy:        apitest.StartTime,
			Until:          apitest.StartTime.Add(time.Hour),
		},
	}
	for index := range 100_000 {
		request.SiteIDs = append(request.SiteIDs, fmt.Sprint("unknown-", index))
	}
	_, err := operator.StartReserveRaise(t.Context(), request)
	require.ErrorContains(t, err, "unknown-0")
	require.Equal(t, client.OutcomeRefused, client.GetOutcome(err))
	require.False(t, isSubmitted.Load(), "the request reached the log")
}
