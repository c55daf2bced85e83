package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/identity/auth"
)

const ownTokenPath = "/v1/token"

func (s *Server) registerTokens(api huma.API) {
	registerOperation(api, http.MethodGet, ownTokenPath, "get-own-token", "Rights of this token", s.getOwnToken)
	registerOperation(api, http.MethodGet, "/v1/tokens", "list-tokens", "All API tokens", s.listTokens)
	registerOperation(
		api,
		http.MethodPost,
		"/v1/tokens",
		"create-token",
		"Create an API token from the hash of its secret",
		s.createToken,
	)
	registerOperation(api, http.MethodDelete, "/v1/tokens/{name}", "revoke-token", "Revoke an API token", s.revokeToken)
}

// listLocalTokens returns the tokens as of this node's applied index.
func (s *Server) listLocalTokens() credential.Tokens {
	return s.backend.GetTokens().MergeConfigured(s.node.ListTokens())
}

func convertToken(token credential.Token) client.Token {
	converted := client.Token{Name: token.Name, Role: token.Role, SiteIDs: token.Sites, IsRevoked: token.IsRevoked}
	converted.TokenLimits = client.TokenLimits{Scope: token.Scope, MaxPower: token.MaxPower}
	if token.ExpiresAt != 0 {
		converted.ExpiresAt = token.ExpiresAt.Time()
	}
	return converted
}

// acceptToken returns tokens[index], unless index is negative or the token is revoked or expired.
func (s *Server) acceptToken(tokens credential.Tokens, index int) (client.Token, *client.Error) {
	switch {
	case index < 0:
		return client.Token{}, newRefusal(
			client.CodeUnauthenticated,
			"the Authorization header has no valid bearer token",
		)
	case tokens[index].IsRevoked:
		token := tokens[index]
		return convertToken(token), newRefusal(client.CodeUnauthenticated, "token %q is revoked", token.Name)
	case !tokens[index].IsValid(fleet.UnixMilli(s.getCalendarTime().UnixMilli())):
		token := tokens[index]
		return convertToken(token), newRefusal(
			client.CodeUnauthenticated, "token %q expired at %s", token.Name, token.ExpiresAt.FormatRFC3339())
	default:
		return convertToken(tokens[index]), nil
	}
}

// authenticateRequest returns the request's token. Local state may lack a creation or a revocation, so it suffices
// only to refuse a revoked token, to pass a request to the leader, which checks again, and to describe this node
// itself.
func (s *Server) authenticateRequest(request *http.Request) (client.Token, *client.Error) {
	secret := getSecret(request)
	if secret == "" {
		return s.acceptToken(nil, -1)
	}
	// The comparison is of hashes, so its timing reveals nothing about a secret.
	hash, tokens := auth.HashSecret(secret), s.listLocalTokens()
	if s.needsLoggedTokens(request.URL.Path) {
		tokens = s.cluster.GetLoggedTokens().MergeConfigured(s.node.ListTokens())
		if request.Header.Get(headerForwarded) != "" && tokens.FindHash(hash) < 0 { // See checkTokenAtVoters.
			return client.Token{}, newRefusal(client.CodeNoQuorum, "the log of node %d lacks the token", s.node.ID)
		}
	}
	token, failure := s.acceptToken(tokens, tokens.FindHash(hash))
	isRead := request.Method == http.MethodGet || request.URL.Path == backupPath || request.URL.Path == exportPath
	readsReplica := isRead && !s.node.IsGateway() && !isNodeLocalPath(request.URL.Path)
	if token.IsRevoked || failure == nil && !readsReplica {
		return token, failure
	}
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	if s.node.IsGateway() {
		return s.authenticateAtLeader(request.Clone(ctx))
	}
	if failure := waitForQuorumRead(ctx, s.backend); failure != nil {
		return token, failure
	}
	tokens = s.listLocalTokens()
	return s.acceptToken(tokens, tokens.FindHash(hash))
}

// needsLoggedTokens reports whether no leader checks a request for path again, and this voter may not know which of its
// entries are committed. A voter saves its commit index only with its next write, so after a power loss a confirmed
// revocation can be unapplied.
func (s *Server) needsLoggedTokens(path string) bool {
	if s.node.IsGateway() || !isNodeLocalPath(path) && path != trustDisksPath {
		return false
	}
	status, _ := s.backend.WatchStatus()
	return !status.CaughtUp || status.Leader == 0
}

// getSecret returns the bearer token of request, or "".
func getSecret(request *http.Request) string {
	if scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return secret
	}
	return ""
}

// isNodeLocalPath reports whether path describes the responding node, and so must work without a quorum.
func isNodeLocalPath(path string) bool { return path == clusterPath || path == metricsPath }

// authenticateAtLeader overwrites request with a query for its token.
func (s *Server) authenticateAtLeader(request *http.Request) (token client.Token, failure *client.Error) {
	request.Method, request.URL = http.MethodGet, &url.URL{Path: ownTokenPath}
	response, failure := s.routeToLeader(request, nil)
	if failure != nil {
		failure.Outcome = client.OutcomeRefused
	} else if err := json.Unmarshal(response, &token); err != nil {
		failure = newRefusal(client.CodeInternal, "decode the leader's response to %s: %v", ownTokenPath, err)
	}
	return token, failure
}

// checkActor checks the request's token again, because it may have been revoked while the body arrived.
func (s *Server) checkActor(ctx context.Context) (client.Token, *client.Error) {
	actor, _ := ctx.Value(actorKey{}).(string)
	tokens := s.listLocalTokens()
	return s.acceptToken(tokens, tokens.FindName(actor))
}

func (s *Server) getOwnToken(ctx context.Context, _ *struct{}) (client.OwnToken, error) {
	token, failure := s.checkActor(ctx)
	if failure != nil {
		return client.OwnToken{}, failure
	}
	own := client.OwnToken{Token: token, Operations: s.listPermittedOperations(token)}
	s.backend.ReadApplied(func(view *round.View) { own.Time = presenter.ConvertUnixMilli(view.Time.UnixMilli()) })
	return own, nil
}

// listTokens is linearizable, because authenticateRequest has waited for the read index.
func (s *Server) listTokens(context.Context, *struct{}) (client.TokenList, error) {
	return client.TokenList{Tokens: presenter.ConvertAll(s.listLocalTokens(), convertToken)}, nil
}

func (s *Server) createToken(ctx context.Context, input *changeInput[client.TokenRequest]) (client.Change, error) {
	body := input.Body
	if (config.Role(body.Role) == config.RoleClient) != (len(body.SiteIDs) > 0) {
		return client.Change{}, newFinalRefusal(
			client.CodeInvalid,
			"expected sites with role client and with no other, actual role %s with %d sites",
			body.Role,
			len(body.SiteIDs),
		)
	}
	if body.TokenLimits != (client.TokenLimits{}) && config.Role(body.Role) != config.RoleTrader {
		return client.Change{}, newFinalRefusal(client.CodeInvalid,
			"a scope or a maximum power needs role trader, actual role %s", body.Role)
	}
	token := &credential.Token{
		Scope: body.Scope, MaxPower: body.MaxPower,
		Name: body.Name, Role: body.Role, SHA256: body.SHA256, Sites: body.SiteIDs,
		Lifetime: time.Duration(body.LifetimeMS) * time.Millisecond,
	}
	return s.submitTokenUpdate(ctx, input.Key, credential.TokenUpdate{Create: token})
}

func checkNewToken(view *round.View, token *credential.Token) ([]string, error) {
	if token.Lifetime != 0 && !view.State.ExpiresTokens() {
		return nil, newFinalRefusal(
			client.CodeConflict,
			"a token with a lifetime is refused until every voter is upgraded",
		)
	}
	return nil, checkGroupSupport(view.State, token.IsRestricted())
}

// submitTokenUpdate adds the configured tokens, which may differ between nodes, and so do not identify the change.
func (s *Server) submitTokenUpdate(
	ctx context.Context, key string, update credential.TokenUpdate,
) (client.Change, error) {
	ctx = withFingerprint(ctx, update)
	update.Configured = s.node.ListTokens()
	return s.submitChange(ctx, fleet.Change{Key: key, Tokens: &update})
}

type revokeTokenInput struct {
	ChangeHeaders
	Name string `path:"name" maxLength:"64"`
}

func (s *Server) revokeToken(ctx context.Context, input *revokeTokenInput) (client.Change, error) {
	return s.submitTokenUpdate(ctx, input.Key, credential.TokenUpdate{Revoke: input.Name})
}
