package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"slices"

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

// GetSiteKey returns the key of a peer for which GetSiteID has succeeded. replacement is that of this node.
func GetSiteKey(state tls.ConnectionState, replacement *Replacement) SiteKey {
	leaf := state.PeerCertificates[0]
	key := SiteKey{Hash: HashPublicKey(leaf)}
	if findOfflineCertificate(state, replacement) == nil {
		key.Issuer, _ = parseNodeName(leaf.Issuer.CommonName) // Every intermediate authority has a node's name.
		key.IssuerEpoch = parseEpoch(getRootSignedCertificate(state))
	}
	return key
}

// EncodeOfflineCertificate returns, in PEM, the root authority's certificate for a verified site's key, or nil.
// A renewed chain ends with it, so that the key remains valid after the removal of the node that renewed it.
func EncodeOfflineCertificate(state tls.ConnectionState, replacement *Replacement) []byte {
	if certificate := findOfflineCertificate(state, replacement); certificate != nil {
		return encodeCertificate(certificate.Raw)
	}
	return nil
}

// findOfflineCertificate returns the peer's last certificate if the root issued it for the leaf's name and key. It may
// have expired, and may be from a replaced root, because the leaf itself is valid under a present one.
func findOfflineCertificate(state tls.ConnectionState, replacement *Replacement) *x509.Certificate {
	if len(state.VerifiedChains) == 0 {
		return nil
	}
	chain := state.VerifiedChains[0]
	leaf, root, last := chain[0], chain[len(chain)-1], state.PeerCertificates[len(state.PeerCertificates)-1]
	if len(chain) == 2 {
		return leaf
	}
	hasSigned := func(root *x509.Certificate) bool { return last.CheckSignatureFrom(root) == nil }
	if bytes.Equal(last.RawSubject, leaf.RawSubject) && haveSameKey(last, leaf) &&
		(hasSigned(root) || slices.ContainsFunc(replacement.listRoots(), hasSigned)) {
		return last
	}
	return nil
}
