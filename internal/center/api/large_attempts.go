package api

import (
	"context"
	"io"
	"net/http"
	"sync"

	"zephra.example/zephra/client"
)

// largeAttempts holds the requests in progress whose bodies exceed maxMediumBodySize. A client hedges a slow request
// through each node, and those attempts would otherwise fill the budget of large bodies and repeat the decoding.
type largeAttempts struct {
	// running maps an attemptKey to its *runningAttempt.
	running sync.Map
}

type attemptKey struct{ actor, idempotencyKey string }

type runningAttempt struct {
	// failure is valid once done is closed.
	done    chan struct{}
	failure *client.Error
}

func getAttemptKey(request *http.Request, actor string) (key attemptKey, isLarge bool) {
	key = attemptKey{actor, request.Header.Get(client.HeaderIdempotencyKey)}
	return key, request.ContentLength > maxMediumBodySize && key.idempotencyKey != ""
}

// startAttempt must follow the reading of the body, so that a stalled upload blocks no other attempt.
func (a *largeAttempts) startAttempt(request *http.Request, actor string) (finish func(*client.Error)) {
	key, isLarge := getAttemptKey(request, actor)
	if !isLarge {
		return func(*client.Error) {}
	}
	attempt := &runningAttempt{done: make(chan struct{})}
	a.running.Store(key, attempt)
	return func(failure *client.Error) {
		attempt.failure = failure
		a.running.CompareAndDelete(key, attempt)
		close(attempt.done)
	}
}

// waitForEarlierAttempt returns nil unless a request with the same key is in progress. It then discards the body, and
// returns a refusal that is not final when that request ends.
func (a *largeAttempts) waitForEarlierAttempt(request *http.Request, actor string) *client.Error {
	key, isLarge := getAttemptKey(request, actor)
	if !isLarge {
		return nil
	}
	stored, isRunning := a.running.Load(key)
	if !isRunning {
		return nil
	}
	earlier := stored.(*runningAttempt)
	_, _ = io.CopyN(io.Discard, request.Body, maxBodySize)
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	failure := newRefusal(client.CodeOverloaded,
		"another attempt with key %q was in progress; repeat the request for its result", key.idempotencyKey)
	select {
	case <-earlier.done:
		if first := earlier.failure; first != nil && first.Status >= http.StatusInternalServerError && !first.Final {
			failure = new(*first)
		}
	case <-ctx.Done():
	}
	failure.Outcome = client.OutcomeUnknown
	return failure
}
