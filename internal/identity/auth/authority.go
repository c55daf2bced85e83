package auth

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"zephra.example/zephra/internal/protocol/units"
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
	// RecoveryEpoch, unless 0, is named in the certificates of new nodes. Set it before any concurrent use.
	RecoveryEpoch uint64
	certificate   *x509.Certificate
	key           crypto.PrivateKey
	// chain follows each issued certificate. It is empty for the root, and the issuer's own certificates on a node.
	chain []byte
	// replacement and secretKey are set in a root that has replaced another, and previous until that is finished.
	replacement *Replacement
	secretKey   []byte
	previous    *Authority
}

// NewAuthority creates a self-signed authority.
func NewAuthority() (*Authority, error) { return newAuthority(time.Time{}) }

// newAuthority returns one that is valid from start or earlier, unless that is zero.
func newAuthority(start time.Time) (*Authority, error) {
	template := &x509.Certificate{
		Subject: newSubject(kindAuthority, "Zephra cluster"), KeyUsage: x509.KeyUsageCertSign,
		IsCA: true, BasicConstraintsValid: true, MaxPathLen: 1, NotBefore: start,
	}
	pair, err := new(Authority).issueKeyPair(template)
	if err != nil {
		return nil, err
	}
	return ParseAuthority(pair)
}

// ParseAuthority loads an authority from its KeyPair. One that has replaced another needs only pair.Key.
func ParseAuthority(pair KeyPair) (*Authority, error) {
	switch replacement, err := readReplacement(pair.Key); {
	case err != nil:
		return nil, err
	case replacement != nil:
		return parseSuccessor(pair.Key, replacement)
	default:
		return parseRoot(pair)
	}
}

func parseRoot(pair KeyPair) (*Authority, error) {
	parsed, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w", err)
	}
	return &Authority{KeyPair: pair, certificate: parsed.Leaf, key: parsed.PrivateKey}, nil
}

// IsTrustedBy reports whether the PEM certificates in roots include this authority, or one that it has replaced.
func (a *Authority) IsTrustedBy(roots []byte) bool {
	return containsCertificate(roots, a.certificate) || a.replacement != nil && a.replacement.IsTrustedBy(roots)
}

// IssueNode creates a node's key and certificate. hosts are the names and IP addresses of its HTTPS API.
// A second certificate for the same key makes the node an intermediate authority; see Credentials.OpenIssuer.
func (a *Authority) IssueNode(node units.NodeID, hosts []string) (KeyPair, error) {
	return a.issueNodeKeyPair(node, hosts, nil)
}

// IssueGateway is IssueNode for a node that does not vote.
func (a *Authority) IssueGateway(node units.NodeID, hosts []string) (KeyPair, error) {
	return a.issueNodeKeyPair(node, hosts, []string{gatewayOrganization})
}

func (a *Authority) issueNodeKeyPair(node units.NodeID, hosts, organization []string) (KeyPair, error) {
	subject, issuer := newSubject(kindNode, FormatNodeName(node)), newSubject(kindIssuer, FormatNodeName(node))
	subject.Organization, issuer.Organization = organization, organization
	if a.RecoveryEpoch != 0 {
		subject.SerialNumber = strconv.FormatUint(a.RecoveryEpoch, 10)
		issuer.SerialNumber = subject.SerialNumber
	}
	template := &x509.Certificate{
		Subject:     subject,
		DNSNames:    []string{NodeServerName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	pair, err := a.issueKeyPair(template, &x509.Certificate{
		Subject: issuer, KeyUsage: x509.KeyUsageCertSign,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	})
	if err != nil || a.replacement == nil {
		return pair, err
	}
	return a.extendNodeChain(pair)
}

// OpenIssuer returns a node's intermediate authority, which certifies sites and that node itself.
func (c *Credentials) OpenIssuer() (*Authority, error) {
	own := c.GetCertificate()
	if len(own.Certificate) < 2 {
		return nil, errors.New("certificate_file has no issuer certificate after the node's own")
	}
	certificate, err := x509.ParseCertificate(own.Certificate[1])
	chain := encodeCertificates(own.Certificate[1:])
	return &Authority{certificate: certificate, key: own.PrivateKey, chain: chain}, err
}

func newSiteTemplate(siteID string) *x509.Certificate {
	return &x509.Certificate{
		Subject: newSubject(
			kindSite,
			siteID,
		),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
}

// IssueSite creates a site's key and certificate. That includes any replacement, because the site's ca_file may hold an
// earlier root.
func (a *Authority) IssueSite(siteID string) (KeyPair, error) {
	if a.replacement.GetPhase() == PhasePreparing { // Some node may not accept a yet.
		return a.previous.IssueSite(siteID)
	}
	pair, err := a.issueKeyPair(newSiteTemplate(siteID))
	pair.Certificate = append(pair.Certificate, EncodeReplacementBlock(a.replacement.Encode())...)
	return pair, err
}

// GenerateSelfSignedPair creates a key, and a certificate that serves only to prove possession of it in a handshake.
func GenerateSelfSignedPair() (KeyPair, error) { return new(Authority).IssueSite("unenrolled") }

// CertifySiteKey returns the PEM chain for a key that a site generated. It has its full lifetime after calendarTime,
// also if the wall clock is behind that.
func (a *Authority) CertifySiteKey(siteID string, key crypto.PublicKey, calendarTime time.Time) ([]byte, error) {
	template := newSiteTemplate(siteID)
	template.NotAfter = calendarTime.Add(leafLifetime)
	return a.signCertificate(template, key)
}

// RenewCertificate returns a PEM chain with the key, names and usages of previous, and a longer validity period.
func (a *Authority) RenewCertificate(previous *x509.Certificate) ([]byte, error) {
	return a.signCertificate(&x509.Certificate{
		Subject: previous.Subject, DNSNames: previous.DNSNames, IPAddresses: previous.IPAddresses,
		KeyUsage: previous.KeyUsage, ExtKeyUsage: previous.ExtKeyUsage, NotAfter: previous.NotAfter,
	}, previous.PublicKey)
}

// issueKeyPair signs each template for one new key. The zero Authority signs with that key itself.
func (a *Authority) issueKeyPair(templates ...*x509.Certificate) (KeyPair, error) {
	key, encodedKey, err := generateKey()
	if err != nil {
		return KeyPair{}, err
	}
	signer, pair := a, KeyPair{Key: encodedKey}
	if a.certificate == nil {
		signer = &Authority{certificate: templates[0], key: key}
	}
	for _, template := range templates {
		certificate, err := signer.signCertificate(template, key.Public())
		if err != nil {
			return KeyPair{}, err
		}
		pair.Certificate = append(pair.Certificate, certificate...)
	}
	return pair, nil
}

// signCertificate lets the wall clock only extend the validity period: it starts no later than the authority's own, and
// ends no earlier than template.NotAfter. A certificate from a wrong clock therefore stays valid after its correction.
func (a *Authority) signCertificate(template *x509.Certificate, key crypto.PublicKey) ([]byte, error) {
	lifetime := leafLifetime
	if template.IsCA {
		lifetime = authorityLifetime
	}
	start := time.Now().Add(-backdating)
	if own := a.certificate.NotBefore; !own.IsZero() && own.Before(start) {
		start = own
	}
	template.NotBefore = start
	if expiry := time.Now().Add(lifetime); expiry.After(template.NotAfter) {
		template.NotAfter = expiry
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, a.certificate, key, a.key)
	if err != nil {
		return nil, fmt.Errorf("issue certificate %q: %w", template.Subject.CommonName, err)
	}
	return append(encodeCertificate(certificate), a.chain...), nil
}
