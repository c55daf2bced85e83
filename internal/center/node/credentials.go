package node

import (
	"bytes"
	"context"
	"slices"

	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/identity/auth"
)

// startRenewal keeps the node's own certificate valid until ctx ends. It needs no other node.
func startRenewal(ctx context.Context, options Options, credentials *auth.Credentials) {
	auth.Renewal{
		Credentials: credentials, CertificateFile: options.Node.CertificateFile, Logger: options.Logger,
		RequestCertificate: func(context.Context) ([]byte, error) {
			issuer, err := credentials.OpenIssuer()
			if err != nil {
				return nil, err
			}
			return issuer.RenewCertificate(credentials.GetCertificate().Leaf)
		},
	}.Start(ctx)
}

// GetTokens takes no lock, so authentication never waits for a round.
func (b *apiBackend) GetTokens() credential.Tokens {
	tokens, _ := b.tokens.Load().(credential.Tokens)
	return tokens
}

// GetLoggedTokens implements api.Cluster. It lists the entries first, so that it misses none that is applied meanwhile.
func (s *supervisor) GetLoggedTokens() credential.Tokens {
	entries, hasNewestLog := s.log.group.ListUnappliedEntries()
	applied := s.getTokens()
	tokens := applied
	hasSite := func(string) bool { return false } // A client's token may use no path of a node without a quorum.
	for _, entry := range entries {
		if !bytes.Contains(
			entry.Data,
			[]byte(`"Tokens":`),
		) { // Requests are JSON. Decoding a replayed log takes seconds.
			continue
		}
		command, err := fleet.DecodeCommand(entry.Data)
		if err != nil {
			break // Applying it stops the node.
		}
		for _, request := range command.Requests {
			if update := request.Change.Tokens; update != nil {
				_ = tokens.ApplyUpdate(update, command.Time, hasSite, false) // A refused update has no effect.
			}
		}
	}
	// A deposed leader may have logged a creation for a token that its successor had revoked.
	return slices.DeleteFunc(slices.Clone(tokens), func(token credential.Token) bool {
		return !hasNewestLog && !token.IsRevoked && applied.FindName(token.Name) < 0
	})
}
