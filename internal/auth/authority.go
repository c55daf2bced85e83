package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"time"

	"zephra.example/zephra/internal/units"
)

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour
	leafLifetime      = 365 * 24 * time.Hour
	// backdating makes a new certificate valid on a clock that is behind.
	backdating = 7 * 24 * time.Hour
)

// KeyPair is a PEM certificate and its PEM private key.
type KeyPair struct {
	Certificate, Key []byte
}

// Authority issues the certificates of one cluster. It is safe for concurrent use.
type Authority struct {
	KeyPair
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

// NewAuthority creates a self-signed authority.
func NewAuthority() (*Authority, error) {
	template := &x509.Certificate{
		Subject: newSubject("authority", "Zephra cluster"), KeyUsage: x509.KeyUsageCertSign,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	pair, err := new(Authority).issueKeyPair(template, authorityLifetime)
	if err != nil {
		return nil, err
	}
	return ParseAuthority(pair)
}

// ParseAuthority loads an authority from its KeyPair.
func ParseAuthority(pair KeyPair) (*Authority, error) {
	parsed, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w", err)
	}
	return &Authority{KeyPair: pair, certificate: parsed.Leaf, key: parsed.PrivateKey}, nil
}

// IssueNode creates a node's key and certificate. hosts are the names and IP addresses of its HTTPS API.
func (a *Authority) IssueNode(node units.NodeID, hosts []string) (KeyPair, error) {
	template := &x509.Certificate{
		Subject: newSubject(kindNode, FormatNodeName(node)), DNSNames: []string{NodeServerName},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return a.issueKeyPair(template, leafLifetime)
}

// IssueSite creates a site's key and certificate.
func (a *Authority) IssueSite(siteID string) (KeyPair, error) {
	return a.issueKeyPair(&x509.Certificate{
		Subject: newSubject(kindSite, siteID), KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, leafLifetime)
}

// issueKeyPair signs template for a new key. The zero Authority signs with that key itself.
func (a *Authority) issueKeyPair(template *x509.Certificate, lifetime time.Duration) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	parent, signer := a.certificate, a.key
	if parent == nil {
		parent, signer = template, key
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(lifetime)
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return KeyPair{}, fmt.Errorf("issue certificate %q: %w", template.Subject.CommonName, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	}, err
}
