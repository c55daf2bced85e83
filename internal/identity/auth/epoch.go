package auth

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"strconv"

	"zephra.example/zephra/internal/platform/atomicfile"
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

// CheckEpoch refuses a verified node from before the recovery that formed this one, or that this site has reached. Its
// ID cannot show that, because a recovery from an outdated cluster directory may have issued the ID again.
func (c *Credentials) CheckEpoch(state tls.ConnectionState) error {
	certificate, expected := getRootSignedCertificate(state), max(c.GetEpoch(), c.observedEpoch.Load())
	if parseEpoch(certificate) >= expected {
		return nil
	}
	node, _ := parseNodeName(certificate.Subject.CommonName)
	return fmt.Errorf("node %d was removed from the cluster: its certificate names recovery epoch %d, expected %d",
		node, parseEpoch(certificate), expected)
}

// ObserveEpoch makes a site refuse the nodes from before the recovery that formed the peer of a complete handshake. Only
// the root can state an epoch, so no node's key can lock the site out. It does not block.
func (r Renewal) ObserveEpoch(state tls.ConnectionState) {
	c, certificate := r.Credentials, getRootSignedCertificate(state)
	epoch := parseEpoch(certificate)
	for previous := c.observedEpoch.Load(); previous < epoch; previous = c.observedEpoch.Load() {
		c.observedEpoch.CompareAndSwap(previous, epoch)
	}
	if epoch > c.savedEpoch.Load() {
		go func() {
			if err := c.saveObservedEpoch(r.CertificateFile, certificate); err != nil {
				r.Logger.Warn("cannot save the recovery epoch in certificate_file", "epoch", epoch, "error", err)
			}
		}()
	}
}

func (c *Credentials) saveObservedEpoch(certificateFile string, certificate *x509.Certificate) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	if parseEpoch(certificate) <= c.savedEpoch.Load() {
		return nil
	}
	previous, err := os.ReadFile(certificateFile)
	if err != nil {
		return err
	}
	content := append(removeBlocks(previous, blockRecoveredNode), encodeBlock(blockRecoveredNode, certificate.Raw)...)
	if err := atomicfile.Replace(certificateFile, content); err != nil {
		return err
	}
	c.savedEpoch.Store(parseEpoch(certificate))
	return nil
}

// readObservedEpoch returns the epoch that saveObservedEpoch wrote to the PEM data. It is 0 unless one of roots has
// stated it, so that a controller can be enrolled in another cluster.
func readObservedEpoch(data []byte, roots *x509.CertPool) uint64 {
	certificate, err := x509.ParseCertificate(findBlock(data, blockRecoveredNode))
	if err == nil {
		_, err = certificate.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: certificate.NotBefore})
	}
	if err != nil {
		return 0
	}
	return parseEpoch(certificate)
}
