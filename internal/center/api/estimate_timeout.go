package api

import (
	"context"
	"fmt"
	"runtime/debug"
	"time"

	"golang.org/x/sync/semaphore"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/round"
)

const (
	// minEstimateTimeout and estimateTimeoutPerSite give the time for which a saved change waits for an estimate.
	minEstimateTimeout     = 1500 * time.Millisecond
	estimateTimeoutPerSite = 20 * time.Microsecond
	// responseMargin is the time before a request's deadline at which it stops waiting, so that its answer arrives.
	responseMargin = time.Second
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

// runEstimate returns the result of compute for a change that is already saved, unless it would delay the answer.
func runEstimate[T any](ctx context.Context, s *Server, compute func() T) (result T, isComplete bool) {
	timeout := minEstimateTimeout
	s.backend.ReadApplied(func(view *round.View) {
		timeout += estimateTimeoutPerSite * time.Duration(len(view.State.Sites))
	})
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
