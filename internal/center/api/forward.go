package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	// headerForwarded marks a forwarded request, which is never forwarded again or shed. Only a node may set it.
	headerForwarded = "Zephra-Forwarded"
	// headerSupportedVersion is fleet.SupportedVersion of the node that answers a forwarded request. a6bdb883 omits it.
	headerSupportedVersion = "Zephra-Supported-Version"
	// resendInterval is the delay between attempts while the node's view of the leader does not change.
	resendInterval = 50 * time.Millisecond
)

// routeToLeader executes request on the leader, which may be this node, and returns the response body.
// It repeats the request when the leader changes; the idempotency key makes that safe (R3).
func (s *Server) routeToLeader(request *http.Request, body []byte) (response []byte, failure *client.Error) {
	ctx := request.Context()
	isForwarded := request.Header.Get(headerForwarded) != ""
	for mayBeSaved := false; ; {
		status, changed := s.backend.WatchStatus()
		leader := s.findMember(status.Leader)
		switch {
		case status.IsLeader:
			response, failure = s.executeLocally(request, body)
		case leader != nil && leader.ID != s.node.ID && !isForwarded:
			response, failure = s.forwardRequest(request, body, leader)
		default:
			failure = newRefusal(client.CodeNoQuorum, "node %d has no contact with a leader", s.node.ID)
		}
		if failure == nil || failure.Final {
			return response, failure
		}
		if failure.Code == client.CodeTimeout {
			if present, _ := s.backend.WatchStatus(); !present.HasQuorum {
				failure.Reason += "; the node has no contact with a majority of the replicas"
			}
		}
		mayBeSaved = mayBeSaved || failure.Outcome == client.OutcomeUnknown
		if mayBeSaved {
			failure.Outcome = client.OutcomeUnknown
		}
		if failure.Code != client.CodeNoQuorum || !status.HasQuorum || isForwarded && status.Leader != s.node.ID {
			return nil, failure
		}
		select {
		case <-changed:
		case <-time.After(resendInterval):
		case <-ctx.Done():
			return nil, s.convertLastFailure(failure)
		}
	}
}

// convertLastFailure takes the CodeNoQuorum of the last attempt before a request's deadline. Beside a quorum, that
// attempt has only lost its connection or its leader, and the request has timed out.
func (s *Server) convertLastFailure(last *client.Error) *client.Error {
	if status, _ := s.backend.WatchStatus(); !status.HasQuorum {
		return last
	}
	failure := newRefusal(client.CodeTimeout,
		"the request did not finish before its timeout; its last attempt failed: %s", last.Reason)
	failure.Outcome = last.Outcome
	return failure
}

// bufferedResponse holds a local response until routeToLeader has decided not to repeat the request.
type bufferedResponse struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *bufferedResponse) Header() http.Header { return r.header }

func (r *bufferedResponse) WriteHeader(status int) { r.status = status }

func (s *Server) executeLocally(request *http.Request, body []byte) ([]byte, *client.Error) {
	request.Body = io.NopCloser(bytes.NewReader(body))
	// Bodies are always JSON, whatever type a tool such as curl declares by default.
	request.Header.Set("Content-Type", "application/json")
	response := bufferedResponse{header: http.Header{}, status: http.StatusOK}
	s.operations.ServeHTTP(&response, request)
	return parseResponse(response.status, response.Bytes())
}

func (s *Server) forwardRequest(request *http.Request, body []byte, leader *replica.Member) ([]byte, *client.Error) {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	go func() {
		defer cancel()
		s.waitForLeaderChange(ctx, leader)
	}()
	status, header, response, err := s.sendToNode(ctx, leader.ID, request, body)
	if err != nil {
		return nil, convertBackendError(err)
	}
	return parseLeaderResponse(ctx, status, header, response)
}

// parseLeaderResponse clears Final if a leader of an earlier release lacks the request's operation or a field,
// because the same idempotency key can be saved after that leader's upgrade.
func parseLeaderResponse(ctx context.Context, status int, header http.Header, body []byte) ([]byte, *client.Error) {
	body, failure := parseResponse(status, body)
	if failure == nil || failure.Final {
		markAudited(ctx)
	}
	version, _ := strconv.Atoi(header.Get(headerSupportedVersion)) // A missing header gives 0.
	if failure != nil && failure.IsUnknownToNode() && version < int(fleet.SupportedVersion) {
		failure.Final = false
	}
	return body, failure
}

// sendToNode sends request, with its token, to another node.
func (s *Server) sendToNode(
	ctx context.Context, id units.NodeID, request *http.Request, body []byte,
) (status int, header http.Header, responseBody []byte, _ error) {
	url := formatForwardingOrigin(id) + request.URL.RequestURI()
	forwarded, err := http.NewRequestWithContext(ctx, request.Method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, nil, fmt.Errorf("forward to node %d: %w", id, err)
	}
	for _, name := range []string{"Authorization", client.HeaderIdempotencyKey, client.HeaderFingerprint} {
		forwarded.Header.Set(name, request.Header.Get(name))
	}
	forwarded.Header.Set(headerForwarded, "true")
	forwarded.Header[headerShed] = request.Header[headerShed]
	transport := s.transport
	if len(body) > maxSmallBodySize {
		transport = s.bulkTransport
	}
	response, err := transport.RoundTrip(forwarded)
	if err != nil {
		return 0, nil, nil, fmt.Errorf("forward to node %d: %w", id, err)
	}
	defer response.Body.Close()
	responseBody, err = io.ReadAll(response.Body)
	if err != nil {
		return 0, nil, nil, fmt.Errorf("read the response of node %d: %w", id, err)
	}
	return response.StatusCode, response.Header, responseBody, nil
}

// waitForLeaderChange returns when ctx ends or leader is deposed. A paused leader resets no connection.
func (s *Server) waitForLeaderChange(ctx context.Context, leader *replica.Member) {
	for {
		status, changed := s.backend.WatchStatus()
		if status.Leader != leader.ID {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func parseResponse(status int, body []byte) ([]byte, *client.Error) {
	if status == http.StatusOK {
		return body, nil
	}
	return nil, client.ParseError(status, body)
}
