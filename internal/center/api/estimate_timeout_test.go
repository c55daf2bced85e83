package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"zephra.example/zephra/internal/control/fleet"
)

func TestAbandonedComputationKeepsItsSlotUntilItEnds(t *testing.T) {
	slot, finish := semaphore.NewWeighted(1), make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	require.True(t, slot.TryAcquire(1))
	_, err := computeWithDeadline(ctx, slot, func() int { cancel(); <-finish; return 1 })
	require.ErrorIs(t, err, context.Canceled)
	require.False(t, slot.TryAcquire(1))

	close(finish)
	require.NoError(t, slot.Acquire(t.Context(), 1))
	require.Panics(t, func() { _, _ = computeWithDeadline(t.Context(), slot, func() int { panic("fault") }) })
	require.True(t, slot.TryAcquire(1))
}

func TestTimeoutDoesNotBlameThePresentMajority(t *testing.T) {
	failure := convertBackendError(context.DeadlineExceeded)
	require.Equal(t, "the request did not finish before its timeout: context deadline exceeded", failure.Reason)
}

func TestOnlyOrdersWithManyTimesAndScopesAreTooManyForAnEstimate(t *testing.T) {
	for startCount, isEstimated := range map[int]bool{2: true, 990: false} {
		var orders fleet.OrderBook
		for index := range 990 {
			order := fleet.Order{State: fleet.OrderScheduled, Scope: index % 500}
			order.Start = fleet.UnixMilli(1 + index%startCount)
			orders.Open = append(orders.Open, order)
		}
		require.Equal(t, isEstimated, estimatePlanSize(&orders) <= maxEstimatedPlanSize, "%d starts", startCount)
	}
}
