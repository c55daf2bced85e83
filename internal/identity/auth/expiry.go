package auth

import (
	"crypto/x509"
	"time"
)

// renewalGracePeriod is the time for which a renewal may fail before it is overdue. It exceeds expiryCheckInterval.
const renewalGracePeriod = 7 * 24 * time.Hour

// IsRenewalOverdue reports whether the certificate has been due for renewal for renewalGracePeriod.
func (c *Credentials) IsRenewalOverdue() bool {
	return time.Until(c.GetExpiry()) < renewalMargin-renewalGracePeriod
}

// GetExpiry returns the end of the newest certificate's validity.
func (c *Credentials) GetExpiry() time.Time { return c.GetCertificate().Leaf.NotAfter }

// FindRoot returns the trusted root of a node's intermediate authority, and the time from which no certificate of that
// authority is valid. The root is nil if none has signed it.
func (c *Credentials) FindRoot() (root *x509.Certificate, expiry time.Time) {
	issuer, err := c.OpenIssuer()
	if err != nil {
		return nil, expiry
	}
	anchors := c.anchors
	if replacement := c.GetReplacement(); replacement != nil {
		anchors = replacement.EncodeRoot()
	}
	for block := range iterateBlocks(anchors) {
		candidate, err := x509.ParseCertificate(block.Bytes)
		if err == nil && issuer.certificate.CheckSignatureFrom(candidate) == nil && candidate.NotAfter.After(expiry) {
			root, expiry = candidate, candidate.NotAfter
		}
	}
	if root == nil || issuer.certificate.NotAfter.Before(expiry) {
		expiry = issuer.certificate.NotAfter
	}
	return root, expiry
}

// GetAuthorityExpiry returns the time from FindRoot.
func (c *Credentials) GetAuthorityExpiry() time.Time {
	_, expiry := c.FindRoot()
	return expiry
}
