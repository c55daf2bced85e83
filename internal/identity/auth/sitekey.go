package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"

	"zephra.example/zephra/internal/protocol/units"
)

// SiteKey describes the key in a verified site certificate.
type SiteKey struct {
	// Hash comes from HashPublicKey.
	Hash string
	// Issuer is the node that certified the key. It is zero if the root authority has certified it.
	Issuer units.NodeID
	// IssuerEpoch is the recovery epoch in the certificate of Issuer.
	IssuerEpoch uint64
}

// GetSiteKey returns the key of a peer for which GetSiteID has succeeded.
func GetSiteKey(state tls.ConnectionState) SiteKey {
	leaf := state.PeerCertificates[0]
	key := SiteKey{Hash: HashPublicKey(leaf)}
	if findOfflineCertificate(state) == nil {
		key.Issuer, _ = parseNodeName(leaf.Issuer.CommonName) // Every intermediate authority has a node's name.
		key.IssuerEpoch = parseEpoch(getRootSignedCertificate(state))
	}
	return key
}

// EncodeOfflineCertificate returns, in PEM, the root authority's certificate for a verified site's key, or nil.
// A renewed chain ends with it, so that the key remains valid after the removal of the node that renewed it.
func EncodeOfflineCertificate(state tls.ConnectionState) []byte {
	if certificate := findOfflineCertificate(state); certificate != nil {
		return encodeCertificate(certificate.Raw)
	}
	return nil
}

// findOfflineCertificate returns the peer's last certificate if the root issued it for the leaf's name and key. It may
// have expired.
func findOfflineCertificate(state tls.ConnectionState) *x509.Certificate {
	if len(state.VerifiedChains) == 0 {
		return nil
	}
	chain := state.VerifiedChains[0]
	leaf, root, last := chain[0], chain[len(chain)-1], state.PeerCertificates[len(state.PeerCertificates)-1]
	if len(chain) == 2 {
		return leaf
	}
	if bytes.Equal(last.RawSubject, leaf.RawSubject) &&
		bytes.Equal(last.RawSubjectPublicKeyInfo, leaf.RawSubjectPublicKeyInfo) &&
		last.CheckSignatureFrom(root) == nil {
		return last
	}
	return nil
}
