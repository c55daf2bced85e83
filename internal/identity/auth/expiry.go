package auth

import (
	"crypto/x509"
	"encoding/pem"
	"os"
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

// ReadExpiry returns the time from which no certificate of a node's authority is valid under the roots in caFile.
func (a *Authority) ReadExpiry(caFile string) (time.Time, error) {
	roots, err := os.ReadFile(caFile)
	var expiry time.Time
	for block, rest := pem.Decode(roots); block != nil; block, rest = pem.Decode(rest) {
		root, parseErr := x509.ParseCertificate(block.Bytes)
		if parseErr == nil && a.certificate.CheckSignatureFrom(root) == nil && root.NotAfter.After(expiry) {
			expiry = root.NotAfter
		}
	}
	if expiry.IsZero() || a.certificate.NotAfter.Before(expiry) {
		expiry = a.certificate.NotAfter
	}
	return expiry, err
}
