package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
)

// Credentials are the certificate of a node or site, and the authority that it trusts. Each handshake uses the newest of
// both, so neither a renewal nor a replacement needs a restart.
type Credentials struct {
	// anchors is the content of ca_file, and key is in PEM too.
	anchors, key []byte
	state        atomic.Pointer[credentialState]
	// observedEpoch is the newest recovery epoch that a site has reached, and savedEpoch the one in its file.
	observedEpoch, savedEpoch atomic.Uint64
	// updateMutex serializes the changes of state and of its file.
	updateMutex sync.Mutex
}

// credentialState is the immutable content of a certificate file.
type credentialState struct {
	certificate tls.Certificate
	replacement *Replacement
	roots       *x509.CertPool
}

// GetCertificate returns the newest certificate.
func (c *Credentials) GetCertificate() *tls.Certificate { return &c.state.Load().certificate }

// GetRoots returns the roots under which a peer is valid now.
func (c *Credentials) GetRoots() *x509.CertPool { return c.state.Load().roots }

// GetReplacement returns the newest one that c has adopted, or nil. c may be nil.
func (c *Credentials) GetReplacement() *Replacement {
	if c == nil {
		return nil
	}
	return c.state.Load().replacement
}

// ParseCredentials builds Credentials from PEM data. A replacement in pair.Certificate overrides authorityCertificate,
// unless that is unrelated to it.
func ParseCredentials(authorityCertificate []byte, pair KeyPair) (*Credentials, error) {
	replacement, err := readReplacement(pair.Certificate)
	if err != nil {
		return nil, err
	}
	if replacement != nil && !replacement.IsTrustedBy(authorityCertificate) {
		replacement = nil
	}
	credentials := &Credentials{anchors: authorityCertificate, key: pair.Key}
	state, err := credentials.buildState(pair.Certificate, replacement)
	if err != nil {
		return nil, err
	}
	credentials.state.Store(state)
	epoch := readObservedEpoch(pair.Certificate, state.roots)
	credentials.observedEpoch.Store(epoch)
	credentials.savedEpoch.Store(epoch)
	return credentials, nil
}

func (c *Credentials) buildState(chain []byte, replacement *Replacement) (state *credentialState, err error) {
	state = &credentialState{replacement: replacement, roots: x509.NewCertPool()}
	if replacement == nil && !state.roots.AppendCertsFromPEM(c.anchors) {
		return nil, errors.New("the CA data holds no PEM certificate")
	}
	state.certificate, err = tls.X509KeyPair(chain, c.key)
	switch {
	case err != nil || replacement == nil:
	case !hasKind(state.certificate.Leaf, kindSite):
		for _, root := range replacement.listNodeRoots() {
			state.roots.AddCert(root)
		}
	case replacement.IsForSites():
		state.roots.AddCert(replacement.GetRoot())
	default:
		err = errors.New("the replacement of the authority has not reached every node")
	}
	return state, err
}

// LoadCredentials reads Credentials from PEM files.
func LoadCredentials(authorityPath, certificatePath, keyPath string) (*Credentials, error) {
	authority, authorityErr := os.ReadFile(authorityPath)
	certificate, certificateErr := os.ReadFile(certificatePath)
	key, keyErr := os.ReadFile(keyPath)
	if err := errors.Join(authorityErr, certificateErr, keyErr); err != nil {
		return nil, err
	}
	credentials, err := ParseCredentials(authority, KeyPair{Certificate: certificate, Key: key})
	if err != nil {
		return nil, fmt.Errorf("load %s, %s and %s: %w", authorityPath, certificatePath, keyPath, err)
	}
	return credentials, nil
}

// NewClientConfig returns the TLS configuration for one connection of a site or a node to any node.
func (c *Credentials) NewClientConfig() *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		RootCAs:          c.GetRoots(),
		ServerName:       NodeServerName,
		VerifyConnection: c.CheckEpoch,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.GetCertificate(), nil
		},
	}
}

// NewAPIServerConfig returns the TLS configuration of the HTTPS API, whose clients present tokens. A node that forwards
// requests also presents its certificate. Only a client that names NodeServerName is asked for one, so no browser is.
func (c *Credentials) NewAPIServerConfig() *tls.Config {
	config := c.newServerConfig()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		selected := c.newServerConfig()
		selected.NextProtos = []string{"h2", "http/1.1"}
		if hello.ServerName == NodeServerName {
			selected.ClientAuth, selected.ClientCAs = tls.VerifyClientCertIfGiven, c.GetRoots()
		}
		return selected, nil
	}
	return config
}

func (c *Credentials) newServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.GetCertificate(), nil },
	}
}

// NewMutualServerConfig returns the TLS configuration for one connection of a site or peer listener.
// The caller identifies each client with GetSiteID or GetNodeID.
func (c *Credentials) NewMutualServerConfig() *tls.Config {
	config := c.newServerConfig()
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, c.GetRoots()
	config.SessionTicketsDisabled = true
	return config
}
