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

func startObservedFleet(t *testing.T) (_ *client.Client, isSubmitted *atomic.Bool) {
	cluster, operator := startFleet(t, 1)
	isSubmitted = new(atomic.Bool)
	cluster.InterceptSubmit = func(context.Context, units.NodeID) error {
		isSubmitted.Store(true)
		return nil
	}
	return operator, isSubmitted
}

// Every voter stores and decodes such a request, so many of them at once would take memory and delay orders.
func TestLargeRequestForUnknownSitesStaysOutOfTheLog(t *testing.T) {
	operator, isSubmitted := startObservedFleet(t)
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

func TestLargeListOfReservesReachesTheLogOnlyWithAKnownSite(t *testing.T) {
	operator, isSubmitted := startObservedFleet(t)
	var reserves []client.ClientReserve
	for index := range 20_000 {
		reserves = append(reserves, client.ClientReserve{SiteID: fmt.Sprint("unknown-", index), Reserve: 1})
	}
	_, err := operator.SetClientReserves(t.Context(), reserves)
	require.ErrorContains(t, err, "unknown-0")
	require.False(t, isSubmitted.Load(), "the request reached the log")

	reserves = append(reserves, client.ClientReserve{SiteID: "site-0", Reserve: 200_000})
	change, err := operator.SetClientReserves(t.Context(), reserves)
	require.NoError(t, err)
	require.Len(t, change.RefusedSites, 20_000)
}
