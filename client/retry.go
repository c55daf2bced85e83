package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// hedgeDelay is the time without a response after which the request also goes to the next endpoint.
	hedgeDelay = 250 * time.Millisecond
	// hedgeDelayPerByte extends hedgeDelay by 1 s for each MB of body, because bulk requests are slow to parse.
	hedgeDelayPerByte = time.Microsecond
)

type request struct {
	method, path   string
	body           []byte
	idempotencyKey string
	fingerprint    string
	lastEventID    string
	// mayBeRepetition is set if an earlier call may have sent idempotencyKey.
	mayBeRepetition bool
}

type attemptResult struct {
	endpointIndex int
	leaderAddress string
	body          []byte
	failure       *Error
	retryable     bool
	// isUntrusted is set if the endpoint's certificate was refused.
	isUntrusted bool
}

// sendWithRetries sends r until a node gives a definite response or the timeout ends.
// Each endpoint has at most one attempt in flight.
func (c *Client) sendWithRetries(ctx context.Context, r request) ([]byte, *Error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	var (
		results   = make(chan attemptResult, len(c.endpoints))
		inFlight  = make([]bool, len(c.endpoints))
		nextIndex = int(c.preferredIndex.Load())
		timer     = time.NewTimer(0)
		failure   = &Error{
			Code:    CodeTimeout,
			Reason:  fmt.Sprintf("no response from %v before the timeout or cancellation", c.endpoints),
			Outcome: OutcomeRefused,
		}
		failureCount int
		mayBeSaved   = r.mayBeRepetition
		isUntrusted  = make([]bool, len(c.endpoints))
		isOutdated   = make([]bool, len(c.endpoints))
	)
	defer timer.Stop()
	for retryable := true; retryable; {
		select {
		case <-ctx.Done():
			retryable = false
		case <-timer.C:
			for range c.endpoints {
				index := nextIndex
				nextIndex = (nextIndex + 1) % len(c.endpoints)
				if !inFlight[index] {
					inFlight[index] = true
					go func() { results <- c.sendAttempt(ctx, index, r) }()
					break
				}
			}
			timer.Reset(hedgeDelay + time.Duration(len(r.body))*hedgeDelayPerByte)
		case result := <-results:
			if result.failure == nil {
				c.updatePreferredEndpoint(result, inFlight)
				return result.body, nil
			}
			inFlight[result.endpointIndex] = false
			isOutdated[result.endpointIndex] = isOutdated[result.endpointIndex] || result.failure.IsUnknownToNode()
			if result.failure.IsUnknownToNode() && slices.Contains(isOutdated, false) {
				result.failure.Final, result.retryable = false, true
			}
			mayBeSaved = mayBeSaved || result.failure.Outcome != OutcomeRefused
			// A node's response, and then a refused certificate, explains more than a failed connection to another node.
			isLessInformative := result.failure.Status == 0 &&
				(failure.Status != 0 || ctx.Err() != nil || !result.isUntrusted && slices.Contains(isUntrusted, true))
			isUntrusted[result.endpointIndex] = result.isUntrusted
			retryable = result.retryable && slices.Contains(isUntrusted, false)
			if !retryable || !isLessInformative {
				failure = result.failure
			}
			failureCount++
			if failureCount == len(c.endpoints) {
				defer c.retries.addRequest(r)()
			}
			if failureCount%len(c.endpoints) == 0 {
				timer.Reset(c.retries.drawDelay(r))
			} else {
				timer.Reset(0)
			}
		}
	}
	if !failure.Final && (mayBeSaved || slices.Contains(inFlight, true)) {
		failure.Outcome = OutcomeUnknown
	}
	return nil, failure
}

// IsUnknownToNode reports whether a node lacks the request's operation or one of its fields. It marks that refusal as
// final, but during an upgrade another node may accept the same request.
func (e *Error) IsUnknownToNode() bool {
	return e.Status == http.StatusNotFound && strings.HasPrefix(e.Reason, "no operation ") ||
		e.Status == http.StatusUnprocessableEntity && strings.Contains(e.Reason, ": unexpected property")
}

// updatePreferredEndpoint selects the leader for later calls, unless the leader has not answered this one.
func (c *Client) updatePreferredEndpoint(result attemptResult, inFlight []bool) {
	index := slices.Index(c.endpoints, result.leaderAddress)
	if index < 0 || inFlight[index] {
		index = result.endpointIndex
	}
	c.preferredIndex.Store(int64(index))
}

// sendAttempt sends r to one endpoint. The Outcome of its failure describes this attempt only.
func (c *Client) sendAttempt(ctx context.Context, endpointIndex int, r request) attemptResult {
	result := attemptResult{endpointIndex: endpointIndex}
	endpoint := c.endpoints[endpointIndex]
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(
		ctx,
		&httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }},
	)
	response, err := c.sendHTTPRequest(ctx, c.transport, endpoint, r)
	if err == nil {
		result.body, err = io.ReadAll(response.Body)
		_ = response.Body.Close()
	}
	if err != nil {
		result.failure = &Error{
			Code:    CodeUnreachable,
			Reason:  fmt.Sprintf("endpoint %s: %v", endpoint, err),
			Outcome: OutcomeRefused,
		}
		if connected.Load() {
			result.failure.Outcome = OutcomeUnknown
		}
		result.retryable, result.isUntrusted = true, errors.As(err, new(*tls.CertificateVerificationError))
		return result
	}
	result.leaderAddress = response.Header.Get(HeaderLeader)
	if response.StatusCode != http.StatusOK {
		result.failure = ParseError(response.StatusCode, result.body)
		result.retryable = response.StatusCode >= http.StatusInternalServerError && !result.failure.Final
	}
	return result
}

func (c *Client) sendHTTPRequest(
	ctx context.Context,
	transport *http.Transport,
	endpoint string,
	r request,
) (*http.Response, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, "https://"+endpoint+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.token)
	if r.idempotencyKey != "" {
		httpRequest.Header.Set(HeaderIdempotencyKey, r.idempotencyKey)
		httpRequest.Header.Set("Content-Type", "application/json")
	}
	if r.lastEventID != "" {
		httpRequest.Header.Set("Last-Event-ID", r.lastEventID)
	}
	if r.fingerprint != "" {
		httpRequest.Header.Set(HeaderFingerprint, r.fingerprint)
	}
	response, err := transport.RoundTrip(httpRequest)
	if err == nil {
		c.observeRecoveryEpoch(response.TLS)
	}
	return response, err
}
