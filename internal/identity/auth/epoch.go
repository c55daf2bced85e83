package auth

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strconv"
)

// parseEpoch returns the recovery epoch in a subject's serial number. It is 0 before a cluster's first recovery.
func parseEpoch(certificate *x509.Certificate) uint64 {
	epoch, _ := strconv.ParseUint(certificate.Subject.SerialNumber, 10, 64)
	return epoch
}

// getRootSignedCertificate returns the certificate of a verified peer that no node can have issued.
func getRootSignedCertificate(state tls.ConnectionState) *x509.Certificate {
	chain := state.VerifiedChains[0]
	return chain[max(len(chain)-2, 0)]
}

// GetEpoch returns the recovery epoch in a node's own certificate.
func (c *Credentials) GetEpoch() uint64 { return parseEpoch(c.GetCertificate().Leaf) }

// CheckEpoch refuses a verified node from before the recovery that formed this one. Its ID cannot show that, because
// a recovery from an outdated cluster directory may have issued the ID again.
func (c *Credentials) CheckEpoch(state tls.ConnectionState) error {
	certificate := getRootSignedCertificate(state)
	if parseEpoch(certificate) >= c.GetEpoch() {
		return nil
	}
	node, _ := parseNodeName(certificate.Subject.CommonName)
	return fmt.Errorf("node %d was removed from the cluster: its certificate names recovery epoch %d, expected %d",
		node, parseEpoch(certificate), c.GetEpoch())
}
