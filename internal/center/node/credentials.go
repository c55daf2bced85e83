package node

import (
	"context"
	"errors"
	"fmt"

	"zephra.example/zephra/internal/center/gateway"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/enrollment"
)

var (
	errKeyRefused = fmt.Errorf("%w: the site's certificate is revoked or replaced; enroll the site with a new token", gateway.ErrRevoked)
	errDismissed  = fmt.Errorf("%w: the site is retired, or its certificate is revoked or replaced", gateway.ErrRevoked)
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

// CheckSiteKey implements enrollment.Registry. An outdated node refuses, because it may have missed the removal of key.Issuer.
func (n *node) CheckSiteKey(siteID string, key auth.SiteKey) error {
	if status, _ := n.WatchStatus(); !status.CaughtUp {
		return errors.New("the node has not caught up")
	}
	_, err := n.AdmitSite(siteID, key)
	return err
}

// GetTokens implements api.Backend. It takes no lock, so authentication never waits for a round.
func (n *node) GetTokens() fleet.Tokens {
	tokens, _ := n.tokens.Load().(fleet.Tokens)
	return tokens
}
