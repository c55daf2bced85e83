package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
)

// Credentials are the certificate of a node or site, and the authority that it trusts.
type Credentials struct {
	Roots *x509.CertPool
	// key is in PEM.
	key         []byte
	certificate atomic.Pointer[tls.Certificate]
}

// GetCertificate returns the newest certificate. Each handshake calls it, so a renewal needs no restart.
func (c *Credentials) GetCertificate() *tls.Certificate { return c.certificate.Load() }

// ParseCredentials builds Credentials from PEM data.
func ParseCredentials(authorityCertificate []byte, pair KeyPair) (*Credentials, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorityCertificate) {
		return nil, errors.New("the CA data holds no PEM certificate")
	}
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{Roots: roots, key: pair.Key}
	credentials.certificate.Store(&certificate)
	return credentials, nil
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

// NewClientConfig returns the TLS configuration with which a site or a node connects to any node.
func (c *Credentials) NewClientConfig() *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		RootCAs:          c.Roots,
		ServerName:       NodeServerName,
		VerifyConnection: c.CheckEpoch,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.GetCertificate(), nil
		},
	}
}

// NewAPIServerConfig returns the TLS configuration of the HTTPS API, whose clients present tokens.
func (c *Credentials) NewAPIServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.GetCertificate(), nil },
	}
}

// NewMutualServerConfig returns the TLS configuration of a site or peer listener.
// The caller identifies each client with GetSiteID or GetNodeID.
func (c *Credentials) NewMutualServerConfig() *tls.Config {
	config := c.NewAPIServerConfig()
	config.ClientAuth, config.ClientCAs, config.SessionTicketsDisabled = tls.RequireAndVerifyClientCert, c.Roots, true
	return config
}
