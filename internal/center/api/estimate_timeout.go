package api

import (
	"context"
	"fmt"
	"runtime/debug"
	"time"

	"golang.org/x/sync/semaphore"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

const (
	// minEstimateTimeout and estimateTimeoutPerSite give the time for which a saved change waits for an estimate.
	minEstimateTimeout     = 1500 * time.Millisecond
	estimateTimeoutPerSite = 20 * time.Microsecond
	// responseMargin is the time before a request's deadline at which it stops waiting, so that its answer arrives.
	responseMargin = time.Second
	// maxEstimatedPlanSize is the result of estimatePlanSize from which an estimate would exceed its timeout.
	maxEstimatedPlanSize = 100_000
)

// computeWithDeadline returns the result of compute, unless ctx ends first. The caller has acquired slot, which is
// released once compute returns, so abandoned computations do not accumulate.
func computeWithDeadline[T any](ctx context.Context, slot *semaphore.Weighted, compute func() T) (result T, _ error) {
	results, panics := make(chan T, 1), make(chan string, 1)
	go func() {
		defer func() {
			if cause := recover(); cause != nil {
				panics <- fmt.Sprintf("%v\n%s", cause, debug.Stack())
			}
		}()
		results <- func() T {
			defer slot.Release(1)
			return compute()
		}()
	}()
	select {
	case result = <-results:
		return result, nil
	case cause := <-panics:
		panic(cause) // The HTTP server logs it, and ends only this request.
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

// estimatePlanSize returns the number of times at which the open orders start or end, times that of their scopes.
func estimatePlanSize(orders *fleet.OrderBook) int {
	times, scopes := map[fleet.UnixMilli]bool{}, map[int]bool{}
	for index := range orders.Open {
		order := &orders.Open[index]
		if order.State == fleet.OrderScheduled {
			times[order.Start] = true
		}
		times[order.GetEnd()], scopes[order.Scope] = true, true
	}
	return len(times) * len(scopes)
}

// runEstimate returns the result of compute for a change that is already saved, unless it would delay the answer.
func runEstimate[T any](ctx context.Context, s *Server, compute func() T) (result T, isComplete bool) {
	timeout, planSize := minEstimateTimeout, 0
	s.backend.ReadApplied(func(view *round.View) {
		timeout += estimateTimeoutPerSite * time.Duration(len(view.State.Sites))
		planSize = estimatePlanSize(&view.State.Orders)
	})
	if planSize > maxEstimatedPlanSize {
		return result, false
	}
	if deadline, exists := ctx.Deadline(); exists {
		timeout = min(timeout, time.Until(deadline)-responseMargin)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if !s.capabilityLimiter.startEstimate(ctx) {
		return result, false
	}
	result, err := computeWithDeadline(ctx, s.capabilityLimiter.estimates, compute)
	return result, err == nil
}

// computeQuery calls compute for one query at a time. It returns shortly before the request's deadline at the latest.
func computeQuery[T any](ctx context.Context, s *Server, compute func() (T, error)) (empty T, _ error) {
	if deadline, exists := ctx.Deadline(); exists {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-responseMargin/4))
		defer cancel()
	}
	if s.capabilityLimiter.queries.Acquire(ctx, 1) != nil {
		return empty, newRefusal(client.CodeTimeout, "the query waited too long behind others of the energy plan")
	}
	var computeErr error
	result, err := computeWithDeadline(ctx, s.capabilityLimiter.queries, func() (result T) {
		result, computeErr = compute()
		return result
	})
	if err != nil {
		return empty, newRefusal(client.CodeTimeout, "the energy plan of the open trades took too long to compute")
	}
	return result, computeErr
}
