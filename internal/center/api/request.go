package api

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/web"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/identity/auth"
)

// actorKey is the context key of the name of the request's token.
type actorKey struct{}

// handleRequest authorizes a request, then serves it on this node or on the leader.
func (s *Server) handleRequest(writer http.ResponseWriter, request *http.Request) {
	if web.IsAssetRequest(request) {
		web.ServeAsset(writer, request)
		return
	}
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	if request.URL.Path == openAPIPath+".json" {
		s.operations.ServeHTTP(writer, request)
		return
	}
	if request.URL.Path == healthPath || request.URL.Path == readinessPath {
		s.serveProbe(writer, request)
		return
	}
	if request.Header.Get(headerForwarded) != "" && !isFromNode(request) {
		request = request.Clone(request.Context())
		request.Header.Del(headerForwarded)
	}
	if request.Method == http.MethodHead { // It is a read, and the server omits the body of the response.
		request = request.Clone(request.Context())
		request.Method = http.MethodGet
	}
	actor, failure := s.authorizeRequest(request)
	if failure != nil {
		s.auditRequest(request, actor, nil, failure)
		refuseRequest(writer, request, failure)
		return
	}
	if request.Method == http.MethodGet && request.URL.Path == metricsPath {
		s.metrics.handler.ServeHTTP(writer, request)
		return
	}
	if request.Method == http.MethodPost && request.URL.Path == backupPath {
		s.serveBackup(writer, request, actor)
		return
	}
	if request.Method == http.MethodGet && request.URL.Path == eventsPath {
		s.serveEvents(writer, request, actor)
		return
	}
	_, pattern := s.operations.Handler(request)
	if pattern == "" {
		writeError(
			writer,
			newFinalRefusal(
				client.CodeNotFound,
				"no operation %s %.200q; see %s.json",
				request.Method,
				request.URL.Path,
				openAPIPath,
			),
		)
		return
	}
	var body requestBody
	defer body.releaseMemory()
	if failure := s.largeAttempts.waitForEarlierAttempt(request, actor); failure != nil {
		writeError(writer, failure)
		return
	}
	failure = s.bodies.readBody(request, getBodyLimit(actor), &body)
	if failure != nil {
		s.discardBody(writer, request)
		s.auditRequest(request, actor, nil, failure)
		writeError(writer, failure)
		return
	}
	ctx, cancel := context.WithTimeout(context.WithValue(request.Context(), actorKey{}, actor), requestTimeout)
	defer cancel()
	if fingerprint := request.Header.Get(client.HeaderFingerprint); fingerprint != "" {
		ctx = withFingerprint(ctx, request.Method, request.URL.Path, fingerprint)
	}
	if request.Header.Get(headerShed) != "" {
		ctx = context.WithValue(ctx, shedKey{}, true)
	}
	request = request.Clone(ctx)
	status, _ := s.backend.WatchStatus() // Only the leader has the sites' statuses and plans.
	if request.Method == http.MethodGet && (status.IsLeader || request.URL.Path == clusterPath) {
		s.setLeaderHeader(writer)
		// authenticateRequest has waited for a read index, except on a node-local path.
		s.operations.ServeHTTP(writer, request)
		return
	}
	if request.Header.Get(client.HeaderIdempotencyKey) == "" {
		// routeToLeader may send the change twice, so it needs a key.
		request.Header.Set(client.HeaderIdempotencyKey, rand.Text())
	}
	if request.Header.Get(headerForwarded) != "" {
		writer.Header().Set(headerSupportedVersion, fmt.Sprint(fleet.SupportedVersion))
	}
	route := s.routeWithAudit
	switch request.URL.Path {
	case trustDisksPath: // No node leads.
		route = s.executeWithAudit
	case exportPath:
		route = s.routeExport
	}
	finishAttempt := s.largeAttempts.startAttempt(request, actor)
	defer func() { finishAttempt(failure) }()
	response, failure := route(request, actor, body.Bytes())
	body.isRefused = failure != nil && failure.Final
	s.setLeaderHeader(writer)
	if failure != nil {
		writeError(writer, failure)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	if strings.HasSuffix(pattern, ".csv") {
		writer.Header().Set("Content-Type", csvMediaType)
	} else if request.URL.Path == exportPath {
		writer.Header().Set("Content-Type", parquetMediaType)
	}
	_, _ = writer.Write(response)
}

func (s *Server) authorizeRequest(request *http.Request) (actor string, failure *client.Error) {
	if request.Method == http.MethodPost && request.URL.Path == enrollmentPath {
		return enrollmentActor, nil
	}
	// Shedding precedes the round trip to a majority that authenticates a read. A forbidden request takes no turn.
	tokens := s.listLocalTokens()
	token, failure := s.acceptToken(tokens, tokens.FindHash(auth.HashSecret(getSecret(request))))
	if failure == nil && s.checkRole(token, request) == nil {
		if failure := s.shedder.admitRequest(request); failure != nil {
			return token.Name, failure
		}
	}
	token, failure = s.authenticateRequest(request)
	if failure == nil {
		failure = s.checkRole(token, request)
	}
	return token.Name, failure
}

// getBodyLimit keeps a request without a token from reserving memory.
func getBodyLimit(actor string) int64 {
	if actor == enrollmentActor {
		return maxEnrollmentBodySize
	}
	return maxBodySize
}

func (s *Server) setLeaderHeader(writer http.ResponseWriter) {
	status, _ := s.backend.WatchStatus()
	if leader := s.findMember(status.Leader); leader != nil {
		writer.Header().Set(client.HeaderLeader, leader.APIAddress)
	}
}

func writeError(writer http.ResponseWriter, failure *client.Error) {
	if failure.Code == client.CodeUnauthenticated {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(failure.Status)
	_ = json.NewEncoder(writer).Encode(failure)
}
