package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"zephra.example/zephra/internal/identity/auth"
)

// GenerateSecret returns the secret of a new token, and the hash with which to create the token.
// The caller generates it so that a lost response loses no secret.
func GenerateSecret() (secret, sha256 string) {
	secret = auth.GenerateSecret()
	return secret, auth.HashSecret(secret)
}

// TokenLimits restricts the changes of a token with role trader. A zero field restricts nothing.
type TokenLimits struct {
	Scope    string `json:"scope,omitempty" maxLength:"259" doc:"The region or group in which the token may trade and set prices."`
	MaxPower Watts  `json:"max_power_w,omitempty" minimum:"0" maximum:"1000000000000" doc:"Bounds the sum of the token's trades at any time, in each direction."`
}

// TokenRequest describes an API token to create.
type TokenRequest struct {
	TokenLimits
	Name       string   `json:"name" pattern:"^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"`
	Role       string   `json:"role" enum:"operator,read-only,trader,client"`
	SHA256     string   `json:"sha256" pattern:"^[0-9a-f]{64}$" doc:"Hash of a secret with at least 128 random bits."`
	SiteIDs    []string `json:"site_ids,omitempty" maxItems:"1000" doc:"Required for role client, and refused otherwise."`
	LifetimeMS int64    `json:"lifetime_ms,omitempty" minimum:"0" maximum:"315360000000" doc:"Up to 10 years. Without it the token never expires."`
}

// Token describes an API token.
type Token struct {
	TokenLimits
	Name      string    `json:"name"`
	Role      string    `json:"role" enum:"operator,read-only,trader,client"`
	IsRevoked bool      `json:"revoked"`
	SiteIDs   []string  `json:"site_ids,omitempty" doc:"The sites that a token with role client may read."`
	ExpiresAt time.Time `json:"expires_at,omitzero" doc:"Absent if the token never expires."`
}

// OwnToken describes the token of a request.
type OwnToken struct {
	Token
	Operations []string  `json:"operations" doc:"IDs of the operations that the token may use."`
	Time       time.Time `json:"time" doc:"The center's calendar time."`
}

// TokenList holds all API tokens, oldest first.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}

// EnrollmentToken is the hash of one site's one-time secret.
type EnrollmentToken struct {
	SiteID string `json:"site_id" maxLength:"64"`
	SHA256 string `json:"sha256" pattern:"^[0-9a-f]{64}$" doc:"Hash of a secret with at least 128 random bits."`
}

// EnrollmentTokensRequest is the body of Client.CreateEnrollmentTokens.
type EnrollmentTokensRequest struct {
	Tokens     []EnrollmentToken `json:"tokens" minItems:"1" maxItems:"100000" nullable:"false"`
	LifetimeMS int64             `json:"lifetime_ms" minimum:"1" maximum:"7776000000" doc:"At most 90 days."`
}

// SiteCredential is the enrollment state of a site.
type SiteCredential struct {
	State          string    `json:"state" enum:"unenrolled,enrolled,revoked" doc:"An unenrolled site may connect with a certificate that was issued offline."`
	KeySHA256      string    `json:"key_sha256,omitempty" doc:"Fingerprint of the enrolled key."`
	TokenExpiresAt time.Time `json:"token_expires_at,omitzero" doc:"Set while the site has an unused enrollment token."`
}

// GetOwnToken returns the name and the rights of this client's token.
func (c *Client) GetOwnToken(ctx context.Context) (OwnToken, error) {
	return getResource[OwnToken](ctx, c, "/v1/token", nil)
}

// ListTokens returns the API tokens, without secrets or hashes.
func (c *Client) ListTokens(ctx context.Context) (TokenList, error) {
	return getResource[TokenList](ctx, c, "/v1/tokens", nil)
}

// CreateToken creates an API token.
func (c *Client) CreateToken(ctx context.Context, token TokenRequest) (Change, error) {
	return c.submitChange(ctx, http.MethodPost, "/v1/tokens", token)
}

// RevokeToken revokes an API token permanently, unless it is the last valid one with role operator.
func (c *Client) RevokeToken(ctx context.Context, name string) (Change, error) {
	return c.submitChange(ctx, http.MethodDelete, "/v1/tokens/"+url.PathEscape(name), nil)
}

// CreateEnrollmentTokens replaces the enrollment tokens of up to 100,000 sites: all of them or none.
func (c *Client) CreateEnrollmentTokens(
	ctx context.Context,
	tokens []EnrollmentToken,
	lifetime time.Duration,
) (Change, error) {
	return c.submitChange(
		ctx,
		http.MethodPost,
		"/v1/enrollment-tokens",
		EnrollmentTokensRequest{Tokens: tokens, LifetimeMS: lifetime.Milliseconds()},
	)
}

// RevokeCertificate disconnects a site, and refuses its certificates and its enrollment token. It can enroll with a new
// token.
func (c *Client) RevokeCertificate(ctx context.Context, siteID string) (Change, error) {
	return c.submitChange(ctx, http.MethodDelete, getSitePath(siteID)+"/certificate", nil)
}
