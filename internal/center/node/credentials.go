package node

import (
	"context"

	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/identity/auth"
)

// startRenewal keeps the node's own certificate valid until ctx ends. It needs no other node.
func startRenewal(ctx context.Context, options Options, credentials *auth.Credentials, issuer *auth.Authority) {
	auth.Renewal{
		Credentials: credentials, CertificateFile: options.Node.CertificateFile, Logger: options.Logger,
		RequestCertificate: func(context.Context) ([]byte, error) {
			return issuer.RenewCertificate(credentials.GetCertificate().Leaf)
		},
	}.Start(ctx)
}

// GetTokens takes no lock, so authentication never waits for a round.
func (b *apiBackend) GetTokens() credential.Tokens {
	tokens, _ := b.tokens.Load().(credential.Tokens)
	return tokens
}
