package enrollment

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"zephra.example/zephra/internal/identity/auth"
)

// Registry is the replicated record of the sites' keys. keyHash comes from auth.HashPublicKey.
type Registry interface {
	// RedeemToken binds a site to a key. It succeeds again for the same secret and key.
	RedeemToken(ctx context.Context, token Token, keyHash string) error
	// CheckSiteKey fails unless the site may connect with the key.
	CheckSiteKey(siteID string, key auth.SiteKey) error
}

// Server issues site certificates on one node.
type Server struct {
	Credentials     *auth.Credentials
	Registry        Registry
	GetCalendarTime func() time.Time
}

// NewListenerConfig returns the TLS configuration of a site listener. A connection that negotiates
// an application protocol belongs to ServeConnection.
func NewListenerConfig(credentials *auth.Credentials) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config := credentials.NewMutualServerConfig()
		config.NextProtos = []string{protocolRenew}
		if slices.Contains(hello.SupportedProtos, protocolEnroll) {
			config.NextProtos, config.ClientAuth = []string{protocolEnroll}, tls.RequireAnyClientCert
		}
		return config, nil
	}}
}

// ServeConnection answers one request after the handshake. It may wait for a commit until ctx ends.
func (s Server) ServeConnection(ctx context.Context, connection *tls.Conn) error {
	defer context.AfterFunc(ctx, func() { _ = connection.NetConn().Close() })()
	replacement := s.Credentials.GetReplacement() // The chain is then from this root or a later one.
	chain, err := s.issueCertificate(ctx, connection)
	reply := response{Certificate: string(chain)}
	if replacement.IsForSites() {
		reply.Replacement = replacement.Encode()
	}
	if err != nil {
		reply = response{Error: err.Error(), IsFinal: errors.As(err, new(RefusalError))}
	}
	return errors.Join(err, json.NewEncoder(connection).Encode(reply))
}

func (s Server) issueCertificate(ctx context.Context, connection *tls.Conn) (chain []byte, err error) {
	var message request
	if err := readMessage(connection, &message); err != nil {
		return nil, err
	}
	state := connection.ConnectionState()
	leaf, replacement := state.PeerCertificates[0], s.Credentials.GetReplacement()
	if state.NegotiatedProtocol == protocolEnroll {
		err = s.Registry.RedeemToken(ctx, Token(message), auth.HashPublicKey(leaf))
	} else {
		message.SiteID, err = auth.GetSiteID(state)
		if err == nil {
			err = s.Registry.CheckSiteKey(message.SiteID, auth.GetSiteKey(state, replacement))
		}
	}
	if err != nil {
		return nil, err
	}
	issuer, err := s.Credentials.OpenIssuer()
	if err != nil {
		return nil, err
	}
	chain, err = issuer.CertifySiteKey(message.SiteID, leaf.PublicKey, s.GetCalendarTime())
	return append(chain, auth.EncodeOfflineCertificate(state, replacement)...), err
}
