package center

import (
	"context"
	"errors"

	"zephra.example/zephra/internal/auth"
	"zephra.example/zephra/internal/enrollment"
	"zephra.example/zephra/internal/fleet"
)

var (
	errKeyRefused = errors.New("the site's certificate is revoked or replaced; enroll the site with a new token")
	errDismissed  = errors.New("the site is retired, or its certificate is revoked or replaced")
)

// startRenewal keeps the node's own certificate valid until ctx ends. It needs no other node.
func (n *node) startRenewal(ctx context.Context, credentials *auth.Credentials, issuer *auth.Authority) {
	auth.Renewal{
		Credentials: credentials, CertificateFile: n.Node.CertificateFile, Logger: n.Logger,
		RequestCertificate: func(context.Context) ([]byte, error) {
			return issuer.RenewCertificate(credentials.GetCertificate().Leaf)
		},
	}.Start(ctx)
}

// RedeemToken implements enrollment.Registry.
func (n *node) RedeemToken(ctx context.Context, token enrollment.Token, keyHash string) error {
	return n.operatorAPI.RedeemToken(ctx, token, keyHash)
}

// CheckSiteKey implements enrollment.Registry. Outdated state is harmless: a certificate for a revoked key admits nobody.
func (n *node) CheckSiteKey(siteID, keyHash string) error {
	_, err := n.AdmitSite(siteID, keyHash)
	return err
}

// GetTokens implements api.Backend. It takes no lock, so authentication never waits for a round.
func (n *node) GetTokens() fleet.Tokens {
	tokens, _ := n.tokens.Load().(fleet.Tokens)
	return tokens
}
